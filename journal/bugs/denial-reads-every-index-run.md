# Each denial read every run of the index

A review of the design found it by reading. For each absent entry of a settled slot, a voter asked whether a damaged record has its report hash. That lookup reads every run, about 20 with a full history, inside the consensus step. One block of 4,096 invented entries could stall every voter for 8 s.

**Fix.** An entry names its anchor slot, so `Store::has_damaged_head_at` reads only the runs that cover that slot, as the preceding lookup does.

**Cost.** None. The lookups are still sequential, but each reads pages that its neighbours share.

**Test.** `denial_at_a_position_reads_no_other_run_and_sees_a_damaged_head` bounds the reads of the new method at 3 with over 20 runs. No test counts the reads of a whole statement.
