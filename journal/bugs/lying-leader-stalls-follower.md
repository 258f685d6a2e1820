# One lying leader stops `follow` for as long as it lies, and for a while afterwards

**Open.** An independent tester of the core found it, with `test_lying_leader_stalls_follower.py`.

**Class:** hang. **Promises:** FOLLOW-1, CORE-7, with 1 liar of 6.

**Trigger:** A mock with one validator's key leads its own rounds with valid blocks. Each lists 2,048 invented entries of the followed core, which the rules allow. Default `block_ms`, 1 s slots.

**Expected:** `follow` returns each certified package within seconds, as `follow --final` does in the same run.

**Got:** Once the first invented entries' slot has closed, `follow` returns nothing, and prints no warning. In one run it had returned 96 of 390 packages, and none for 98 s, although the liar had stopped 60 s earlier and the ledger had dropped all invented entries 30 s earlier. `status` names only the liar, as unreachable.

**Runs:** 4 of 5: two exploratory runs (1 liar of 6, and 4 of 15), and two of three runs of the test, including the one of its final form. An earlier form, in which the liar stopped after six blocks, passed once. The control passed.

**Cause (by reading, not profiled):** Each invented entry that is pending when its slot closes leaves an `Undecided` event, and `run_complete_poll` (`client/src/follow/polls.rs`) handles all of them before it returns any package.
- `fetch_late_decisions` (`client/src/ledger/events.rs`) asks for them in sequential batches of `MAX_READ_ENTRIES` = 8, of up to three validators each. The validators' encoder gets a quarter of a thread. `read_closed_slots` and `revisit_undecided` both repeat this in each poll.
- `search_guarantees` runs twice per poll, on up to 4,096 hashes. Validators answer `NotSynced` for candidates, so each chunk of 1,024 can take the whole 5 s timeout.
- During a long poll more slots close, so the next poll has more.

**Elsewhere (by reading):** Python's `follow_packages` and `subscribePackages` use the same follower. `fetch_slot_events` also serves `list` and `check_certified`. The cursor keeps each such position (72 characters), and `check_waiting` gives `ExpiredCursor` if one is still undecided when it expires. A fix of C14 does not cover this.
