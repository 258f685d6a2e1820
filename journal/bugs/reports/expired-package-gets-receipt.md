# A package that was reported as expired gets a receipt after one refill

**Kind:** wrong final answer. **Promise:** "A package that is reported as expired never gets a receipt", if at most a third lie "or have not caught up after losing their data" (docs/guarantees.md).

**Trigger:** The split of `outcomes/test_undecided_without_liar.py`: two of three holders run without their volumes, and get them back. The builder is told `Expired` meanwhile. Later, when all six are ready and `incomplete_validators` is empty, one other validator restarts on an empty disk. Nobody lies, and no clock is wrong.

**Got:** `list` gives `is_certified: true`, and `receipt` writes a valid receipt, in 3 of 3 runs, and in one run of 5c6e8ca. If that validator keeps its disk, `receipt` fails (2 of 2). A builder that has submitted the work again now has it twice.

**Cause:** The two returned volumes lack the exclusions that their keys have stated, and never regain them, although those validators count as caught up. With the refilled one, two thirds have not excluded the report, so `Votes::decide` admits it (crates/node/src/custody/admission.rs). Four holders then reverse the last two exclusions.

At most two validators are catching up at any time, but three lose an exclusion in total. If the limit means that total, the promise and the known issue must say so.
