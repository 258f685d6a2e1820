# A follower returned a package hash twice if the forged report had another anchor

Found by an independent tester of the clients' recorded histories, with `follow/test_follow_repeats_hash_of_earlier_slot.py`. Two colluding guarantors had a report certified that has an earlier package's hash and a new anchor slot.

**Cause.** Followers compared package hashes only within one anchor slot.

| Option | Verdict |
|---|---|
| Remember the returned hashes | A cursor cannot hold a retention period of them. |
| Compare every report with its package | With the holder of shard 0 down, a follower would decode every old bundle. |
| Look each hash up over CE 205 | Two thirds of the validators would send each guarantee. |
| Ask for one flag per package (CE 219), and fetch the package unless two thirds deny a repetition | Chosen. |

**Fix.** Both followers omit a report that its package contradicts, and mark the other as disputed if more than a third confirm the repetition. Liars can cause only a fetch. Validators also search their expired roots, to which relocation no longer adds retained packages.

**Tests.** `report_that_repeats_the_hash_of_another_slots_package_is_not_returned` and `test_follower_omits_a_report_with_the_hash_of_an_earlier_slots_package`. `false_claims_of_a_repeated_hash_neither_hide_nor_dispute_a_package` covers liars.

**Cost and limits.** One more round trip to the validators per 512 followed packages, or per live one, and two index searches per package on each validator. It was not measured. While over a third run an earlier release, followers fetch every package. Nobody knows a hash whose package expired more than one retention period ago, so its forgery is a sole false report, which only an audit exposes.
