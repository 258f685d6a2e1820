# After a clock jump in an outage, the return of a quorum stops `list` for a time

**Promise.** Reads continue with a third of the validators down, and `list` has each retained, certified package (`docs/guarantees.md`).

**Trigger.** Two of six validators are down, and the clocks jump by more than retention. `list` works during the outage. After about 130 slots, one of the two returns.

**Seen.** `list` failed, last 33 to 44 slots after the fifth validator was ready, in four of four runs, and then recovered. In other runs its error was "2 synced validators sent a listing, but 4 are required", and the validators that had stayed up called their listings unsynced. The duration depends on the length of the outage: with `OUTAGE_SLOTS` at 150 it was 0, 11 and 11 slots. Without the jump, the script passes. Before 58bff950, `list` failed during the outage too, and for 44 slots after it. In release 5c6e8ca, it did not recover in the time of the script.

**Cause, from reading.** With a quorum the gap closes, so `get_compared_start` returns `None`. `check_list_request` then counts the slots that expired undecided during the outage, although they were compared. They stay unanswered until the next pass of `copy_overtaken_reports`, whose backoff has grown to 16 round intervals, and which nothing wakes. That is up to 64 slots with six validators, and 2,032 with 1,023.
