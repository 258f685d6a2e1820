# Uploads collapsed on a slow uplink

**Found by** an independent tester of the builder's tools. A file of two parts got no receipt in 90 s at 2.5 Mbit/s, where one part takes 42 s. A chain on a third of the rate that it needs confirmed 9 to 21 of the 66 blocks that the link carried, with up to five packages for one.

**Cause.** The number of concurrent uploads was fixed, each was judged as if it had the link alone, and the timeout included the client's own queue.

**Fix, options and cost.** See [flow control](../flow-control.md).

**Tests.** `parts_of_a_file_take_turns_on_a_slow_uplink`, the simulation's module `chains::slow_uplink`, `files/test_file_upload_fails_on_slow_uplink.py` and `chains/test_chain_collapses_on_slow_uplink.py`. The case of 1 Mbit/s first required 65% of the link too. The fix does not reach that, so that requirement is now an expected failure of its own.
