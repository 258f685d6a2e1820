# A sender without spare CPU time was told late, or not at all

A developer found it while examining why `tickets-starved --slot-ms 1000` violates invariant 4. The testbed reported "its sender has no outcome at the half-lottery point", and 14 of 96 tickets became `SenderDown` on running validators, up to seconds after the window.

**Cause.** The verification of a submission and the ownership signature run at a low priority, and the sender waited for them without a deadline. A supervision that started late counted as a restart.

**Fix.** Both end at the decision time: the submission is refused as `LateTicket`, or the ticket fails as `NoProxy`. Only a ticket that an earlier process submitted counts as resumed.

**Test.** `sender_whose_background_jobs_starve_is_told_before_the_half_lottery_point`.

**Cost.** None.

## Open: the scenario still violates invariant 4

The runs used 48 validators instead of 99, a build with `opt-level = 1`, and 32 CPUs that other work kept at a load average of 50 to 120. Each row is one run of 28 slots.

| Slot | CPUs | Version | CPU seconds used | Pooled, of 4,608 | Outcomes of 96 tickets |
|---|---|---|---|---|---|
| 3 s | 1 | Before this fix | 61.5 | 4,608 | All delivered; invariant 4 holds |
| 1 s | 1 | Before | 21.6 | 0 | No submission was answered |
| 1 s | 1 | After | 24.6 | 0 | All refused as `LateTicket` |
| 1 s | 2 | Before | 40.3 | 527 | All failed, 21 of them after the window |
| 1 s | 2 | After | 52.1 | 4,102 | 44 `NoQuorum`, 52 `Unacknowledged` |
| 1 s | 8 | Before | 63.1 | 4,608 | 6 delivered |
| 1 s | 32 | After | 58.4 | 4,608 | 90 delivered, 6 `Unacknowledged` |

The other load varied between the runs, so the pooled counts do not measure the fix.

A complete run needs about 60 CPU seconds, of which packages and the mesh take over 20. One CPU has 84 at 3 s slots, but 28 at 1 s slots. Tickets yield to packages by design, so they go without. The pooling work grows with the square of the validator count, so 99 validators on two CPUs have less for it still. With more CPUs, other processes probably starve the idle-priority batches of a few validators, and one late validator fails a ticket.

P4 permits these failures, because the sender is told. The testbed is stricter: without an injected fault, every failure is a violation. That check is unchanged. Passing it at 1 s slots needs cheaper proofs or packages, or tickets that delay packages. None of the violations that the testbed printed was a false `Delivered`.
