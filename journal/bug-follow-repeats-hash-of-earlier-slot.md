Status: open

# A follower returns a package hash twice if the forged report has another anchor

Found by an independent tester of the clients' recorded histories, with `recorded/follow_repeats_hash_of_earlier_slot`. Two colluding guarantors had a report certified that has an earlier package's hash and a new anchor slot.

**Cause.** Followers compare package hashes only within one anchor slot.

**Open.** No fix was built. Remembering the returned hashes fails after a restart, since a cursor cannot hold a retention period of them. A stateless fix has to fetch each package and compare it with its report, or look each hash up on two thirds of the validators. An audit exposes the forged report, as it does any other sole false report.
