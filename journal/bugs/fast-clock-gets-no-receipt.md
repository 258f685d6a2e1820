# A reader whose clock was ahead got no receipt of a retained package

An independent tester of consumers found it with `clocks/test_fast_clock_gets_no_receipt.py`. With a clock 300 slots ahead, both clients rejected the certificate that they had just collected, and blamed the data.

**Cause.** They took the certificate's epoch from the local clock, and that epoch was past the package's retention.

**Fix.** In that case the validators' floors give the epoch, in `Recovery::collect_certificate` and in Python's `collect_receipt`. RPC, resubmissions and `wait_for_receipt` call those. If the floors are past retention too, Python raises `UnavailableError`, and Rust fails as before.

Limiting the epoch to the last one of retention would be simpler. But for an expired package it would ask that epoch's keys, which may be retired, without a check by their successors. A third of liars cannot lower the floors' slot below that of every honest validator, because a slot below the local one needs a quorum's answers.

**Tests.** The simulation's `fast_client_clock_gets_the_receipt_of_a_retained_package`, and Python's `test_fast_clock_does_not_choose_the_epoch_of_a_certificate`.

**Cost.** Python polls the floors once if its clock is past the last epoch of retention. Rust already did.
