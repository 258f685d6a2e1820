# One liar makes two unverified successors quarantine a certified report

- **Kind:** no receipt for a package that a quorum of honest validators store. It came with "Fix inheritance, release and readiness of successors".
- **Promise:** a receipt can be collected throughout retention (RUST-8).
- **Trigger:** two successors copy a certified package before their terms, and are down at their takeovers. The authority runs with `--ignore-incomplete-successors`. They return after their predecessors have stopped, and one validator states that it has excluded the report.

**Got:** 30 s later, `receipt` does not end within 15 s, although five honest validators store their shards.

With `--two-liars`, `list` exits with 0 and omits the package. That also shows on 2135ca9, and exceeds the fault limit only because docs/guarantees.md counts the second predecessor. In both forms, `list` called the package certified after the lies had ended.

**Repeats:** two of two runs with one liar, and one run on each build with two. The control passed, and one liar passed on 2135ca9.

**Cause:** `verify_held_reports` in crates/node/src/custody/inheritance.rs counts three `Held` and one `Excluded`. Those are two thirds of answers, so it quarantines the report on one validator's word. Its statement becomes `Absent`, which counts towards `Votes::is_uncertified`.
