# The authority kept a record that every validator had dropped

An independent tester of the schedule's fixes found it with `authority/test_authority_keeps_replaced_record.py`. An authority without a records file started while only a validator with a second record ran. It never reached a quorum again, and the schedule ended.

**Cause.** A client never compared a record that it had fetched, and counted validators that contradicted it as silent.

**Fix.** `Client::wait_for_contradiction` compares each new record over CE 233 until more than a third of the current validators have shown it. If two thirds show one different, validly signed record, the authority exits, and its service manager restarts it. If its records file has the record, the error asks the operator to move the file away.

**Test.** The simulation's `authority_exits_once_two_thirds_contradict_a_fetched_record`.

**Cost.** Each record costs one request to a third of the validators, and so does each page of 128 old records after a start. A repair costs one restart.

**What remains.** If the false record is current and replaces more than a third of the validators, too few of its own validators contradict it, as in `bugs/lying-validator-serves-retired-keys-record.md`. A restarted authority can take the record again from a validator that still has it.
