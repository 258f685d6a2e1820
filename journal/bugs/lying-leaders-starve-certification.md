# Fewer than a third of lying leaders keep packages with a receipt out of the ledger, and grow its state without bound

**Open.** An independent tester of the core found it, with `test_lying_leaders_starve_certification.py`.

**Class:** hang (finality). **Promises:** LEDGER-12, FOLLOW-5, and the comment of `get_core_list_limit`: "Faulty leaders thus invent entries no faster than correct ones drop them."

**Trigger:** Mocks with 4 of 15 keys lead their own rounds with valid blocks. Each has no statements, and lists 819 invented entries of one core. All 11 correct validators run, and the packages are within their quota and keep all holders.

**Expected:** Each receipt is certified within seconds. The pending entries stay bounded.

**Got:** About 1% of the receipts do not enter the final order while the liars continue (the oldest waited 92 s, until the run ended), although later packages of the core take 2 s. `ledger_pending_entries` rose to 78,774 within 145 s. No follower gets an error.

**Runs:** 3 of 7 runs with this flood had such a package: an exploratory run, an earlier form of the test (5 of 589 packages, 69 to 78 s), and the first draft of the repair test. The control passed. **The test in its final form has not failed yet:** at a host load of about 250, one run ended with a `SetupError` (the mocks led 4 blocks), and one was stopped after 200 s without a result. It depends on the order of leaders and on the mocks' CPU time, so run it on idle CPUs. The growth of `ledger_pending_entries` is the steadier sign: it also reached 93,400 with 2 s slots, but drained in two runs on saturated CPUs.

**Cause:** An invented entry can be denied only once its slot is settled, but is due again after 1, 2, 4, 8 and 16 blocks. So it takes at least five listings (eleven with 6 s slots), while correct leaders have fewer than three per invented entry. `Entries::iterate_due` (`ledger/src/state/entries.rs`) strictly prefers low retry counts, so the counts from about 3 on are never listed again, and those entries are neither dropped nor certified. A real entry reaches such a count if a liar's block without statements follows a few of its listings, since `register_entries` counts listings, not tallies.

A fix could list an entry that the leader holds before all others, and list none that it lacks again until its slot is settled.

**Elsewhere (by reading):**
- From 192 validators on, a core's limit is 64 pending entries per block, and two lying voters forward up to 64 new ones without leading (`MAX_FORWARDED_ENTRIES`). Then only retry count 0 is served.
- `close_slots` removes a core's oldest pending entries beyond its share of 2^20, also those with a receipt, which are then never decided. At 1,023 validators the share is 3,075, or 48 lying blocks.
- A package that should become `Expired` waits in the same queue. The snapshot grows towards R1's limit.
