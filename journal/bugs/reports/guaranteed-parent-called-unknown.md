# An import by root from a guaranteed parent gets an unknown outcome at once

**Promise:** `Unknown` comes at once when waiting would not help (FINAL-7). Here waiting would help. Nothing is lost, and the builder guide names only a receipt as the source of a root, so the severity is low.

**Trigger:** Nine validators have uplinks of 30 Mbit/s. A builder imports by root from a parent of 12 MB on another core as soon as that is guaranteed.

**Got:** Python raises `OutcomeUnknownError` with `UNKNOWN_ROOT` within 3 s: 9 of 24 importers, in 3 of 3 runs. An earlier form of the script imported by hash in every other pair. None of those 8 failed, and its control passed.

**Probable cause, from reading:** `search_peers` (crates/recovery/src/guarantees.rs) accepts denials after 900 ms, while the parent's signers have saturated uplinks. `_is_refused_permanently` (python/src/coreguard/failover.py) then ends the submission.
