# An authority that started in an outage signed a first address

An independent tester of the schedule's fixes found it with `addresses/test_moved_authority_signs_first_address.py`. Without a records file, it returned a validator with a DNS name to its address in `network.json`.

**Cause.** The loader needed a quorum's records only if a lookup had failed, but IP versions and removals depend on the last record too.

**Fix.** No target is accepted before a quorum has supplied its records. An invalid file is still reported first.

**Test.** The simulation's `authority_that_starts_in_an_outage_keeps_the_last_records_ip_version`.

**Cost.** If the authority starts in an outage, the records that are due when the quorum returns can repeat the last roster, which delays a pending change.
