# The transfer of a long snapshot

## Problem
A snapshot was one message of at most 256 MiB, which the sender ended after 15 s and the receiver after 30 s. [A retry began at the first byte](bugs/large-snapshot-blocks-rejoin.md), and two tasks downloaded at once.

**A second cause, which the report lacked.** Peers kept 32 blocks. After any transfer of over 32 block intervals, the validator would have needed the next snapshot.

## Design
| Question | Choice | What lost |
|---|---|---|
| What follows the download? | Each validator keeps recent blocks up to the length of its snapshot. A download takes length / link, in which the ledger adds less than that length if the link is faster than the ledger. Any slower link could not follow anyway. | Blocks that belong to a pin: only that one peer would have them. |
| What does the sender keep? | One encoded snapshot for all peers, until the blocks after it are gone. Each request copies 1 MiB. | One for each peer: 341 liars could each hold another. |
| What bounds the length? | Twice the length that more than a third report, plus 4 MiB. They are asked after the first part, so a liar pays 1 MiB for that poll. | A constant, which a state can exceed. The header, which does not commit to a count. |
| When does it end? | After 60 s without 16 KB. A lost connection continues at its offset. | |
| What about a slow liar? | Another validator is tried for 4 s, at intervals from 4 to 64 s. It takes over if it would finish in half the remaining time. | Comparing the two rates during the probe only: a liar that floods the link would displace a correct sender. |

A validator of 0.4.0 refuses the new request, and is asked for one message as before. It still ends that after 15 s, and the validator then asks another. It gets at most 1 MiB of blocks in a reply.

## Measurements
Virtual time in the simulation, for a snapshot of 3.9 MB that needs 31 s at 1 Mbit/s, with two blocks per second. Each is the time until the head is current.

| Case | Before | After |
|---|---|---|
| No fault | No head after 80 s | 45.6 s, with the probes and the blocks |
| The link is cut for 20 s, after 31 s | No head | 11.1 s after its return |
| The sender stalls after its first part | No head | 40.9 s after the stall was set |

With real processes on a saturated host, the reproduction's validator rejoined after 66 and 89 s, for a snapshot of 26 s. By reading, the guarantees of open slots took the rest of its link. Their comparison now waits for the download while the head is unconfirmed.

## Cost
The recent blocks take up to as much memory as the state, and a pin as much again. Probes take up to half of the link for 4 s each.

**Not run:** a snapshot above 256 MiB. Only a unit test covers that limit.
