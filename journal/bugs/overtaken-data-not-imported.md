# A package that a clock jump has overtaken cannot be imported

It is open, and was left by `bugs/overtaken-data-not-copied.md`. Guarantors refuse the importer with `Expired`, although the parent is listed and readable. The expected failure is `overtaken_package_is_imported`.

**Cause.** `find_retained_guarantees` and `check_readable` decide expiry by the slot.

**Attempt.** Guarantors accepted every parent that was not deletable by their own running time. The importer was then certified in the simulation. But with 150 slots of retention and an import 90 slots after the jump, its audit reported an unverified mapping at the ages of 0, 80, 100, 120 and 140 slots. It was complete only at 20, 40 and 60.

Validators keep an expired parent's root and package for one more retention period of *slots*, since no later package can import it. When the running time catches up with the jump, they delete that evidence together with the parent. An honest, retained package then cannot be verified for the rest of its life. Followers also rank exporters by the slot's window.

**Why it was dropped.** A complete fix must keep that evidence by running time too, which changes the store's expiry. Running times also differ between validators, so guarantors, auditors and followers would have no common rule for a valid import. A refusal loses nothing: the builder can read the parent and submit it again.

**Also by the slot.** [`receipt`](overtaken-package-has-no-receipt.md) fails for an overtaken package. [Followers](follower-skips-overtaken-data.md) omit it.

**Since the ledger.** Its head alone decides when retention ends, which closes this: see [retention](../retention.md).
