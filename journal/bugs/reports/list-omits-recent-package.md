# A listing of recent slots omits a certified package if its only honest lister missed the push

- **Kind:** wrong answer. A builder that lost its state can publish its last block twice.
- **Promise:** a retained certified package is never called unknown, and `list` has it, if at most a third of the validators lie or lag after data loss (docs/guarantees.md).
- **Trigger:** of six validators, an honest one is cut off from its peers, but not from clients. The other five certify a package. Two of them are then replaced by mocks that send synced, empty CE 208 pages. The three honest holders stay reachable.

**Expected:** the package, or an error.

**Got:** Python's `list_packages` returned an empty list, in the fifth and the sixth call of two runs. In one further run with the three holders paused, `coreguard list` printed `{"packages":[]}` and exited with 0.

**Repeats:** 2 of 2 runs. In the control, without the cut, all 120 listings have the package.

**Cause:** unsettled slots are listed from V/3 + 1 validators (crates/client/src/listing.rs:43, python/src/coreguard/listing.py:171). Those include a holder and an honest validator, but not necessarily an honest holder. A validator that missed a push still calls itself synced for `MAX_RECENT_LAG_SLOTS` (crates/node/src/custody/progress.rs:102). Lookups wait for two thirds for this reason.

**Elsewhere:** docs/protocol.md specifies the same count.
