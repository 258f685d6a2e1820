# JSON-RPC returned the data of a package that then expired

An independent tester of the builder's tools found it (A26), with `rpc/test_rpc_read_returns_uncertified_package.py`, which runs in CI and fails on e94e9b63.

**Cause.** The four JIP-2 reads accepted any guarantee, and their replies have no field for certification.

**Fix.** They serve a package only if it is certified, or if it is undecided and R assurers' shards rebuild it. At 1,023 validators, the other 681 are then too few to drop it. It can still expire if some of those holders lie or lose their disks, or in a network whose R is a third or less. The second promise permits nothing stricter, since R holders must suffice for a read.

**What failed.** Certification alone. An independent tester of the fix crashed a third just after a receipt, and no read succeeded (`rpc/test_rpc_reads_fail_with_a_third_down.py`, in CI). Confirmations from two thirds then failed the black-box check, which reads with only R validators.

**The same mistake elsewhere.** `fetch` now refuses a package that is known not to be certified, unless it has `--allow-uncertified`. If too few validators answer to tell, it still writes the data, with a warning and `is_certified: null`. Refusing that case would break the second promise: with a third down just after a receipt, neither a quorum nor the halted ledger can confirm the package. So `fetch` without a receipt can still return a package that later expires, but never silently.

**Cost.** A read of another validator's submission needs a lookup of its event or a poll of the holders.

## A partition alone no longer suffices

Two cases needed no liar. R is only a third with 12 or 342 validators, so the other two thirds could drop a package that one side had rebuilt. And `fetch` read from a guarantor's cache, with any number of holders.

Both now require a verified shard from more than a third of the validators (`confirm_shard_holders`). Those neither deny the entry nor seal its slot without it, so the package is not dropped, and repair completes it. A receipt's quorum less a third is still more than a third, so the second promise holds. `fetch` with a receipt or `--allow-uncertified` needs only R. The check decodes nothing, and a busy network gives `Busy` instead of an unavailable report, which were two further leads.

`side_of_a_partition_serves_a_package_only_if_it_cannot_expire` in the simulation fails without the fix. The cost is one more download of the bundle's shards for `fetch` while the ledger cannot tell.

**No fix exists for the rest.** Let a reader reach exactly 342 holders and no decision. In one history, the package has a receipt, 341 of its assurers are cut off, and the other 340 validators never got a shard. The second promise requires the read. In another, it has no receipt, and one of the 342 later lies or loses its disk, so that 682 deny it. The reader sees the same replies in both. Only the receipt tells them apart, and the JIP-2 reads have no parameter for it.
