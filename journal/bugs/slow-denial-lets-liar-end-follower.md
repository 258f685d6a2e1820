# A liar and a slow validator ended a Rust follower

An independent tester of the fix in `bugs/failed-lookup-skips-waiting-package.md` found this regression, with `follow/test_slow_denial_lets_liar_end_follower.py`. One of six validators was down, one invented a report and claimed its shard, and an honest one had a round trip of 700 ms. The follower ended with a false `ExpiredCursor`.

**Cause.** `select_denied` waited about 500 ms after two thirds had answered, and the liar's claim counted as an answer. The last denial came later.

**Fix.** That wait starts only after two thirds have denied every position.

**Cost.** If a report is held but not found while a validator is silent, each complete poll waits for that validator's timeout.

**Test.** The case with a liar in `waiting_package_expires_silently_only_if_its_shards_are_denied`.
