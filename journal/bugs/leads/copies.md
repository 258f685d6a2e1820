# Runs and leads of an independent tester of four late fixes

The fixes are 53ae80e3 (replaced guarantees), 50091d29 (missing subdirectories), 58bff950 (listing after a jump) and 7035f0b6 (imports from slow holders). All runs used six or nine processes of a debug build. None showed a regression, lost data or a wrong answer. The one find is `listing/test_quorum_after_jump_stops_listing.py`, which the code before the fixes has too.

## What held

| Runs | Faults | Checked |
|---|---|---|
| 2 under load, with 2,585 certified packages | 44 kills, pauses, wipes, lost `index` or `logs` directories, and damaged sections | No submission failed. 187 listings were complete, each validator had every guarantee, and 24 sampled files were intact with two down. The follower returned each of 1,023 packages once; the first run's count of its lines was faulty, and is not evidence. |
| 4 repaired splits, with 50 certified packages | Kills during the replacement, damaged sections, a lost index, two down, two refills, and expiry of the copies | Every fetch by hash and every listing |
| 16 starts of two or six validators without subdirectories | Read-only and full disks, each subdirectory alone and in combinations | Reads worked. Where probed, no validator called a certified package unknown. After the disk accepted writes, each served every shard, also after a kill. |
| 6 jumps with a third down | Killed, paused and wiped validators, a jump of about the retention period, and two jumps | No listing omitted a retained package. Python's listing worked in three of three. |
| 2 with invented imports, and 2 before the fix | Two of nine paused or killed | A refusal took about 2.8 s, against 1.9 to 3.0 s before. Another builder's imports took 0.1 s. |

## Leads, from reading

- `copy_batch` checks that a record is current before it appends its copy. If `replace_entries` runs in between, the invalid guarantee may be the newest again until the next start.
- `scan_guarantees` stops at a page that fails, for example with an unknown epoch, and reaches no older one meanwhile.
- A replacement copies the shard, so a nearly full disk may fill after the repair of a long split.
- `replace_invalid` retries reports without a valid guarantee until they expire, and marks each honest peer that has the same invalid one as a bad responder. A run in which every report had a valid guarantee counted no bad reply.
- Not run: more than nine validators, liars, tickets without `logs`, and the slow links of 7035f0b6.
