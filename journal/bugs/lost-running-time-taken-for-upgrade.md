# A lost running time was taken for an upgrade

An independent tester of the fix in `bugs/lost-running-time-deletes-overtaken-data.md` found it: `clocks/test_lost_running_time_taken_for_upgrade.py`. After a jump, two of six validators lacked the file and two were down. One of the former deleted all overtaken shards.

**Cause.** Any two thirds of answers confirmed an upgrade, including those whose time showed the jump.

**Fix.** An answer counts only if it has no time, or one that is at most 1/64 of retention before the floor. Counting only those without a time was rejected: with one validator down, an upgrade of all at once would stop after the first few.

**Test.** `lost_running_time_is_no_upgrade_while_a_third_is_down`.

**Cost.** Such a validator deletes nothing until more than a third state a time, or for one retention period.
