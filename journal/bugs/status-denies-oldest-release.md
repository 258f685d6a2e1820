# `status` denied a healthy network of 0.1.0

An independent tester of the operator's tools found it with `upgrade/test_status_denies_oldest_release.py`. `status` said that no validator answered, and after one upgrade that there was no quorum.

**Cause.** 0.1.0 lacks CE 230 and 233. The client counted a refusal of CE 233 as no answer, and `count_assuring` omitted a validator without a custody status. The fallback of `bugs/first-upgraded-validator-loses-schedule.md` was only in the node.

**Fix.** That fallback is now in `ScheduleFetcher::request_page`, which nodes and clients share. It converts the reply of CE 210 to a page, so the same code verifies the records and counts their senders. A validator that refuses CE 230 as `Unsupported` counts as assuring. One whose request fails otherwise still does not.

**Test.** `validators_of_the_oldest_release_answer_and_have_a_quorum`.

**Cost and limits.** From such a peer, a client fetches every record since its last one, 32 at a time, each time after a refused request. 0.1.0 cannot report a failing disk, so its disk counts as working, and it stays in `incomplete_validators`. Python has no `status`, and still needs validators with CE 233.
