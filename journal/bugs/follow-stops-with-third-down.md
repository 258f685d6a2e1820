# With a third down, a follower returned nothing

An independent tester of the known issues found it, with `follow/test_follow_stops_with_third_down.py`. Reads still worked then.

**Cause.** Validators keep no certificates, so a follower needed a quorum of live holders.

**Failed attempts.** No rule of the client alone can return the package. Of 2f claims of a shard, f may be lies, which fits a package that has expired. Seals do not help either: all validators can hold the guarantee of such a package.

**Fix.** After closing a slot, each validator counts the holders of its reports once (`custody/certification.rs`). It reads every seal, and then asks each validator which shards of those slots it lacks (CE 239). A report with a quorum is confirmed. The state file `certified-reports` has the end of the counted slots and the unconfirmed exceptions, which are counted again later. A report becomes an exception before a late admission stores it. If a client cannot count a quorum for a settled package, it asks over CE 243, and more than a third of confirmations include an honest count. Both followers and `is_certified` use that.

Asking for every shard over CE 251 was rejected. By calculation it takes about 450 requests per slot on each of 1,023 validators at full load.

**Tests.** `certified_package_is_confirmed_with_a_third_down_and_an_uncertified_one_is_not`, `report_that_is_admitted_after_the_count_of_its_slot_is_not_confirmed`, and `follower_returns_closed_history_with_a_third_down` in Rust and Python. Two older tests of followers had liars that denied their shards only to clients, so those now deny them to validators too.

**Cost.** Two requests to each validator per round interval with packages, and one small sync. After an upgrade or on an empty disk, a validator counts its whole history once. The cost was not measured at 1,023 validators.

**What remains.** A package whose slot had not closed before the outage waits for a quorum. So does the cursor's boundary, because 2f exclusions are not final (`model_detects_a_final_answer_from_two_thirds`). Each returned package therefore enlarges the cursor, and the Rust follower pauses after about 4,096 of them.
