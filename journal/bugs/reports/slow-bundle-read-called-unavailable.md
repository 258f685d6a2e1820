# A bundle that takes over 120 s is called unavailable once it has arrived

- **Kind:** wrong answer, in plain use on a healthy network.
- **Promise:** RUST-7: "A read lasts for 120 s, and beyond that until it has received nothing for 30 s." Also BRIEF-2.
- **Trigger:** `fetch bundle` or `audit` of a package with exports, whose bundle needs more than 120 s. For 12.6 MB that is one reader at 700 kbit/s, or 28 concurrent readers that share 38 Mbit/s.

**Got:** the whole bundle is downloaded, and the command then exits with "package … is unavailable: 0 of the 3 required shards were received". Every retry does the same.

**Repeats:** `fetch bundle` and `audit` on one slow link, and 28 of 28 concurrent readers in two runs. At 1,200 kbit/s the read succeeds after 188 s. 5c6e8ca fails too.

**Cause:** `download_and_check` (crates/recovery/src/bundle.rs) downloads the exports after the bundle, with the same `fetch.deadline`. `Hedge::extend_deadline` (crates/request/src/gather) knows only the progress of its own transfers, so the second `gather` finds the deadline passed and returns before it sends a request.

**Elsewhere (read only):** every later step that uses `fetch.deadline`: the second `decode_bundle` after a false bundle, the guarantors after failed shards, further rounds and error correction of segments (segments/assurers.rs, correction.rs), and the waits for memory and for a shared download (recovery.rs, segments/mod.rs). `follow --audit` would retry such a package until it expires.
