# JSON-RPC returned the data of a package that then expired

An independent tester of the builder's tools found it (A26), with `rpc/test_rpc_read_returns_uncertified_package.py`, which runs in CI and fails on e94e9b63.

**Cause.** The four JIP-2 reads accepted any guarantee, and their replies have no field for certification.

**Fix.** They serve a package only if it is certified, or if it is undecided and R assurers' shards rebuild it. At 1,023 validators, the other 681 are then too few to drop it. It can still expire if some of those holders lie or lose their disks, or in a network whose R is a third or less. The second promise permits nothing stricter, since R holders must suffice for a read.

**What failed.** Certification alone. An independent tester of the fix crashed a third just after a receipt, and no read succeeded (`rpc/test_rpc_reads_fail_with_a_third_down.py`, in CI). Confirmations from two thirds then failed the black-box check, which reads with only R validators.

**The same mistake elsewhere.** `fetch` now refuses a package that is known not to be certified, unless it has `--allow-uncertified`. If too few validators answer to tell, it still writes the data, with a warning and `is_certified: null`. Refusing that case would break the second promise: with a third down just after a receipt, neither a quorum nor the halted ledger can confirm the package. So `fetch` without a receipt can still return a package that later expires, but never silently.

**Cost.** A read of another validator's submission needs a lookup of its event or a poll of the holders.
