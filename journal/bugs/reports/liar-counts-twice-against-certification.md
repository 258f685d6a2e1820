# A lying validator counts twice when validators record which packages are certified

- **Kind:** followers stall in an outage of a third. At 1,023 validators, 171 liars suffice by calculation.
- **Promise:** with a third down, followers return the packages whose slots had closed before the outage (docs/guarantees.md, and CE 243 in docs/protocol.md).
- **Trigger:** five honest validators of six, a quorum, hold their shards. The sixth omits the report from its seal, and also names it as missing over CE 239. After 100 slots, it and one other validator stop.

**Got:** `follow` does not print the package within 45 s, and `list` has `is_certified: null`. With an empty CE 239 reply, it prints the package.

**Cause:** `find_certified` in crates/node/src/custody/certification.rs subtracts each CE 239 entry from the number of `Held` statements, even if its sender made no such statement. A liar thus cancels an honest holder's vote.
