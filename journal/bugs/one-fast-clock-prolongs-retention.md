# One validator with a fast clock made every package expire late

An independent tester of the ledger found it in e94e9b63. With one clock of six 30 s ahead and 500 ms slots, a retention of 300 slots ended 24 slots late, although the ledger never paused.

**Cause.** That validator has no network time, so its blocks keep their parent's time. The next leader's step then spans two intervals. It counted only the raw time since its last sample of the clocks, plus one interval, and it had taken a new sample at the block that advanced nothing.

**Fix.** A voter keeps its sample until a head's time has reached it. That also covers the blocks that keep their parent's time after the schedule's end. No rule of validity has changed, and the fix has no cost.

**What remains.** A lying leader can still count only the least that the rules allow, which is seven eighths of one slot or block interval. With a third of such leaders and regular blocks, retention is about 4% longer (calculated). Voters could refuse such a step only by comparing it with their own raw clocks, and a correct leader must discount a slewed clock by up to a twelfth.

**Tests.** `correct_leaders::leader_without_the_time_does_not_prolong_retention`, and `expiry/test_one_fast_clock_prolongs_retention.py`.
