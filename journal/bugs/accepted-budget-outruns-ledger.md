# Accepted settings admitted more than blocks could list

A review of the design predicted it, and an independent tester of the limits showed it with `ledger/test_accepted_budget_outruns_ledger.py`. With `block_ms = 10000` and 300 packages per second on one core, a fifth of the receipts stayed out of the final order, and no slot closed.

**Causes.** A block lists 4,096 entries and came only every `block_ms`, whatever the admission budget. New reports could also take a core's whole limit, so its backlog got nothing.

**Fix.**

- A block is due 250 ms after its parent if the leader's new entries fill the list or one core's limit. Voters of 0.4.0 accept it, since they never checked the interval. So `block_ms` no longer limits the rate, also in stored schedules.
- New reports leave a quarter of each core's limit to its backlog.
- A round across three regions takes most of a second, so the ledger lists about 4,096 entries per second at best. A new network or a changed desired state is refused if all cores together admit more than that: above 72 packages per slot at 1,023 validators. The default and the value of the last record stay valid, since a refusal would end the schedule of a running network.

**Options that failed.** Refusing packages while the ledger is behind would make a receipt wait for a block. Refusing a long `block_ms` would not help stored schedules.

**Cost.** A flood of guarantors or a backlog now causes up to four blocks per second. A stored budget above the limit, or the default with slots below 4 s at 1,023 validators, can still exceed the ledger if the machines carry over 4,096 packages per second. [The state stays bounded](unbounded-ledger-state.md) then, and finality is late.

**Tests.** `full_lists_make_blocks_due_early_so_that_admission_does_not_outrun_them` and `new_reports_of_a_core_leave_room_for_its_backlog` fail without their fixes. `new_package_budget_beyond_the_ledger_is_refused_but_a_stored_one_is_kept` covers the refusal.
