# The ledger's state, and the work of one block, had no bound

A review of the design found both by reading, and `crates/ledger/tests/it/backlogs.rs` then showed them.

**Causes.**

- A certified entry stays in the state until its slot closes, and slots close in order. Leaders listed new reports first, so all that arrived during a drain stayed. If too few voters could seal, they stayed without end.
- The block that closed those slots removed all of their entries at once, on the leader and then on each voter.

**Fix.** No rule of validity changes.

- Once the settled, open slots have over 2^20 certified entries, a core lists no slot beyond the one in which it reaches its share. Only certified entries count, since liars can add the others. The state then has at most 2^21 of them beside the unsettled slots, and about 2^20 with an even load.
- Voters seal at most 32,768 entries for one block, or one slot. A limit in the leader would not bind a lying one. It depends only on the head, because a core closes only if two thirds choose it. A statement has one end for all lagging cores, so the cores with the fewest entries go first, and one stuck core does not stop the others.
- Reports that wait for their turn filled the holdings, which paused the scan for the older ones that they waited for. The scan now counts only entries of scanned slots, and forgets later ones if it needs their room.
- A backlog now drains at up to four [full lists](accepted-budget-outruns-ledger.md) per second.

**Options that failed.** A bound for each core alone would be 3,075 entries, so any delay of one core's closure would soon stop its finality. With a total of 2^18, an upgrade with 28 days of history would stop new certifications after about an hour of its drain.

**Figures.** Six replicas ran in one thread of the dev profile, with 680 reports per second and no network delay. The host had a load of 60 to 190, so the wall times are upper bounds, and each is the sum for all six.

| 3 million reports arrive | Drain, in virtual time | Largest state | Largest snapshot | Most closed by one block | Slowest block |
|---|---|---|---|---|---|
| during a halt | 241 s, 782 blocks | 160,560 | 17 MB | 21,760 | 2.6 s, and 6.5 s in a busier run |
| while half of the voters seal nothing | 162 s | 1,060,800 | 110 MB | 27,880 | 7.9 s |

Six real processes were also upgraded from 0.4.0 one at a time under load. Final followers of both releases had one order of 5,303 packages, with all 5,260 receipts. That load of 30 per second filled no list and reached no bound.

**Cost.** Above the bound, new packages get receipts but are certified only in their turn. If slots cannot close at all, that starts after 26 minutes at 680 packages per second.

**What remains.** Lying leaders, and those of 0.4.0, can list reports beyond the bound. The drain was not run on real processes.

**Tests.** `state_stays_bounded_while_no_slot_closes_and_each_block_closes_a_part` has small bounds. Without the fixes it had 30,000 entries in place of 13,000, and one block closed 28,100 in place of 900. `scan_continues_although_later_entries_fill_the_holdings` also fails without its fix. The two ignored tests give the figures.
