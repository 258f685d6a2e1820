# A chain waited for a computation that nobody polled

An independent tester of clients' records found it twice. In `chains/test_resumed_chain_waits_for_abandoned_download.py`, a resumed block waited 120 s for a download of its own stale package. In `chains/test_abandoned_computation_keeps_schedule_lock.py`, a chain that resumed during an outage of the authority never issued a package again.

**Cause.** The driver kept each package's `Computation`, a shared future, for that package's children. Only the submission polled it. Once that had ended, the future kept its claim on a download, its memory and its turn at the schedule's lock. A child likewise awaited its possible parents one by one, and held the others unpolled.

**Fix.** Whoever holds a computation polls it. The driver does so until the computation ends or its package is dropped, and a child polls all its parents together.

Dropping the computation with its submission was rejected. A resumed child whose parent is stale would lose the parent's exports, and be audited from the network. An audit yields no exports, so the same would happen to each descendant in flight.

The other shared futures were read. Those in `guarantor/compute.rs`, `bundle/imports.rs` and `submit_package` are polled by each holder until they end. The rest wrap a channel's receiver, which claims nothing.

**Cost.** The computation of a replaced package runs on until the next block is confirmed. It shares its downloads with the replacement.

**Test.** `resumed_block_does_not_wait_for_the_download_of_its_stale_package` fails without the fix.
