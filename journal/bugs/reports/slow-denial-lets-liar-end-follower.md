# One liar ends a Rust follower if an honest validator is slow

- **Kind:** a follower ends with a false `ExpiredCursor`, with a third of the validators faulty. Nothing is lost.
- **Promise:** `follow` returns each certified package, with a third of the validators down or lying (docs/guarantees.md).
- **Trigger:** of six validators, one is down, and one lists an invented report and claims its shard. One of the four honest ones has a round trip of 700 ms.

**Got:** when the invented report expires, a follower that ran all the time exits with 1 and "packages may have expired unseen". The liar can invent one in every slot.

**Repeats:** 3 of 3 runs. The control, without a slow link, passes 2 of 2. The code before 8f4a5fde passes 3 of 3.

**Cause:** `select_denied` (crates/client/src/holders.rs) needs denials from two thirds, but `ask_all` ends about 500 ms after two thirds have *answered*. The liar's claim counts as an answer, so the fourth denial is never awaited.

**Elsewhere:** by the code, `poll_holders` ends in the same way once no quorum of holders is possible, so the same faults can leave a real, abandoned report without a denial.
