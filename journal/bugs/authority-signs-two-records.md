# A moved authority signed a second record for an epoch

An independent tester of the operator's tools found it, with `authority/test_authority_signs_two_records.py`. A record had reached only one validator, which failed together with the authority. The moved authority signed another one, and the validators stayed split.

**Cause.** The authority signed once a quorum lacked a record, which says nothing about the other validators.

**Fix.** A quorum stores each record as a `Proposal` (CE 227) before it is signed. Before that, the authority asks a quorum for stored proposals (CE 229), and takes the one with the highest sequence. The sequence exceeds every one that it saw, and is at least the validators' median time, so it also exceeds that of a proposal which only silent validators store. This is Paxos with one proposer at a time.

**Test.** `moved_authority_signs_the_record_that_only_a_stopped_validator_holds`.

**Cost and limits.** Each record needs two more round trips, one more copy of the roster and one more durable write per validator. A proposal that was interrupted is signed even if its edit was reverted since. A validator of an earlier release counts as one that stores the proposal, or the schedule would end during an upgrade, so the protection starts once a quorum has upgraded. Validators that an earlier release has already split are neither detected nor repaired.
