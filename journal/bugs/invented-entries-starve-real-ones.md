# Invented entries kept real ones from being certified and repaired

An independent tester of the core found it with mocks that lead their own rounds (`ledger/test_lying_leaders_starve_certification.py`). With 4 liars of 15, about 1% of the receipts stayed out of the final order, and 78,774 entries were pending after 145 s. By reading, the same flood kept such a package from being repaired, while a refilled validator called itself complete. That loss was never shown.

**Causes.**

- An invented entry can be dropped only once its slot is settled, but correct leaders listed it again five times or more before that. They preferred low retry counts, so the high ones were never listed again.
- Any voter could have correct leaders register 32 invented entries per block, of any open slot.
- A validator polled its candidates for repair by core and slot, and all new ones before any retry. It omitted those beyond 65,536, and then stayed incomplete until a restart.

**Fix.** No rule of validity changes.

- A leader has two queues for each core, which share the list equally. One has the pending entries that it holds or that more than a third claim. The other has the rest, only of settled slots, most overdue first. With a third of the leaders faulty, 4 in 9 blocks then drop a full list, and 3 in 9 invent one.
- It lists a forwarded entry only if its slot is settled, and only while the core's due entries fit in the block. Correct voters forward no other.
- Candidates are polled in the order in which they became due, and one with a receipt first. So a real one waits only for earlier ones, which the ledger drops meanwhile.
- No candidate with an event is omitted, since the ledger's state bounds them. The limit remains for those of listings. Their slots are open, and so incomplete anyway, which made the mark of the overflow needless.
- A validator is among the `incomplete_validators` until it has polled each candidate from before its start once.

**Cost.** A pending entry that the leader lacks waits for a leader that holds it, or for its slot's settlement. Candidates can take about as much memory as the ledger's pending entries. Liars can keep a restarted validator incomplete until their earlier entries are dropped.

**What remains.** A core keeps at most its share of 2^20 pending entries of closed slots, which is 3,075 at 1,023 validators, and the oldest are never decided or repaired. By calculation, 340 liars that all flood one core have about 2,200 pending there with the default times, and more with shorter blocks or longer slots. A real entry is exposed only if it still lacks 683 holders that say so when its slot has closed. Removing that limit changes which blocks are valid.

**Tests.** `invented_entries_neither_delay_a_held_one_nor_accumulate` and `forwarded_entries_of_unsettled_slots_are_not_listed` fail without the fix. The three tests of `custody/candidates.rs` cover the order, the overflow and the backlog, and were not run against the old code. The system test passed once. So did `listing/test_one_lying_voter_stops_listing.py`, whose entries leaders now ignore. By reading, `list` still fails while an invented entry is pending in a closed slot, but two floods by lying leaders did not show that. The tester's draft for the loss of data was not run.

**A changed test.** `invented_entry_does_not_list_the_package_of_another_core` had a voter forward its invented entry before the slot was settled, which leaders now ignore. Half of the validators now claim it instead. Its assertions are unchanged.
