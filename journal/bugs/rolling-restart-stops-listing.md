# A rolling restart stopped listings

An independent tester of the limits found it, with `listing/test_rolling_restart_stops_listing.py`. After three batches of the guide's rolling restart, `/ready` was 200 everywhere, and `list` found only three synced validators. A reviewer had predicted it: a start reads the whole slot index, which takes about 190 s at the full retention.

**Cause.** The first refresh of the inventory counted every retained slot. The comparison with peers, the event walk, the store's maintenance and repair all waited for it. `/ready` did not.

**Fix.** A refresh counts the slots that have changed, and one scan of 256 uncounted ones. A service repeats it until none is left. Listings, repair and maintenance therefore continue after a start. Until the count ends, the custody status calls every slot incomplete, as before, and `/ready` is 503.

**Test.** `validator_is_synced_but_not_ready_while_it_counts_a_long_history`, in the simulation, with 36 scans and 200 ms for each blocking job. The validator answers listings 2.1 s after its start, and the count ends after 14.7 s. Without the fix both took 14.4 s, and it was ready meanwhile.

**Cost.** Each batch of a rolling restart waits for the count. During the count, every refresh waits for one further scan.

**Still open.** A start still reads the whole slot index, now in the background. Stored counts would avoid that. They would have to be invalidated by a crash, a restored backup, a lost section, a rebuilt index and a new validator index, and a mistake would hide missing shards for good. That was not attempted.

**Failed attempts.** None. Changing only `/ready` was rejected: after an unplanned restart of a third, listings and repair would still stop for the whole count.

**The reproduction** ran twice with the debug binary, at load averages of 100 to 200 on 32 CPUs. It passed once. In the other run each batch waited 25 s for `/ready`, but four validators were unsynced at the end, of which three had not restarted. The likely cause is that their comparisons with peers were more than six slots of 500 ms late, which was not confirmed. The control's one run failed in its setup. Both must be repeated on an idle host.

An independent tester ran the reproduction and its control on faf2d890, and both passed.
