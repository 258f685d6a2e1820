# A read by segments root failed with a third of the validators faulty

The random simulation found it at 817f829, with seed 742912: of six validators, one was mute and one corrupted its replies, and a read failed with "too few validators answered the lookup". The script `seeds/forged_reports_fail_read_by_root` replayed that seed. Any change to the Rust code can hide a bug from a seed, so the tests below replace it.

**Cause.** A client fetches the schedule record that a guarantee names before it verifies the guarantee, and all such searches queued on one lock. A flipped bit turned a guarantee's slot 78 into 65,614, for which no record exists. A search for such a record waits for six answers, and so 5 s for the mute validator. Honest replies that needed another record waited behind it until the lookup's own timeout of 5 s.

The first guess, that the survey of the forged reports waited for the mute validator, was wrong. The forgeries had no part in it, and neither had the kind of key.

**Fix.** `RecordSearchLock` has three queues: for epochs before the end of the known records, for the epoch at that end, and for later ones. The client's own lock had the same mistake, because a guarantor's status or a validator's time can name any epoch, and now has the same queues. Python shares no lock between searches.

**Why liars gain nothing.** The rules for accepting a record are unchanged. Each epoch of the first queue has a record, so a search there ends as soon as a few honest validators have sent it, whoever named the epoch. The same holds for the second queue unless the schedule ends there, and then no honest guarantee has that epoch. An honest guarantee is in the third queue only if the client's clock is slow, and such a client repeats a failed read after it has taken the network's time. Liars can still name real records that the client lacks, which costs one round of requests per record, once.

Skipping epochs beyond the client's clock was rejected: it misses the past epochs of a schedule that has ended. One lock per epoch would let liars start one search each at the same time.

**Cost.** Up to three searches run at once per lock, instead of one.

**Test.** `guarantee_of_an_unscheduled_epoch_and_a_mute_validator_fail_no_read` and `search_for_an_unscheduled_epoch_does_not_delay_an_existing_record`.
