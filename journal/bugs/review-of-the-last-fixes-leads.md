# Review of dadbd192..2ec5c106

All of this was found by reading. There was no data loss, panic or deadlock.

| Finding | Outcome |
|---|---|
| The manual's shares of timely blocks omitted the slowest machine. | It now gives bounds. |
| A dial to a dead guarantor counted as a fast path, so a slow builder sent copies again. | Fixed. The slow link's test has that case. |
| If a new client's comparison of clocks failed, its concurrent reads each repeated it in turn. | Fixed, without a test. |
| The black box's networks omit `publish-transposed` (`checks/blackbox/cluster.py`), so its transposition never runs. | Open |
| `chain_leaves_a_pair_with_a_slow_member` got 50 ms more delay, so no simulation shows the lower quartile fixing the earlier case. | Open |
