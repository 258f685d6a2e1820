# The dashboard counted validators with wrong clocks as working

Found by an independent tester of the dashboard (D3, no script). With two or four of 12 validators restarted 10 s ahead, a core or all receipts stalled, while the page said "Healthy, 12 of 12 work" and `status` said `has_quorum`.

**Cause.** The survey asked only about disks, so any peer that answered was working. `status` counted answers.

**Fix.** The survey also asks for each peer's `NodeStatus`. A syncing validator is faulty, and the page names it. If its time also differs from this validator's confirmed clock, the page says so. A plain "syncing" counts for 15 s and is then unknown, because the surveys of a closed page are minutes apart in a large network. `status` derives `has_quorum` from `assuring_count`.

**Test.** In `crates/rpc/dashboard/test/verdicts.test.js`: "validators with wrong clocks are named, and stall a core and then the quorum" and "coreguard status has no quorum while a third of the disks fail". Both fail at 5c6e8ca.

**Cost and limits.** One more small request per peer and survey, which was not measured at 1,023 validators. The tests need `faketime`. A peer's word is not verified.
