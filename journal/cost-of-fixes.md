# What the fixes to 5c6e8ca cost

## Without faults

5c6e8ca and 7414cc3 ran alternately, three times each, on one otherwise idle host with 32 AMD EPYC cores and 126 GiB. The command was `coreguard-testbed run scenarios/NAME.toml`, in a release build.

| Scenario | Figure | 5c6e8ca | 7414cc3 |
|---|---|---|---|
| `full-size` | p99 minus refine, ms | 668, 692, 726 | 643, 698, 704 |
| | CPU-seconds per slot | 32.6, 31.3, 30.6 | 30.9, 30.9, 31.0 |
| | Peak mean memory, MB | 598, 597, 600 | 600, 603, 603 |
| | Written, GB | 12.4 each | 12.4 each |
| `full-count` | p99 minus refine, ms | 522, 573, 600 | 559, 550, 610 |
| | CPU-seconds per slot | 91.5, 88.2, 84.8 | 87.7, 89.5, 89.9 |
| | Peak mean memory, MB | 63.8, 63.8, 63.7 | 65.7 each |
| | Written, GB | 31.9 each | 34.2 each |

Every invariant held, and every package was inside its slot. Both commits missed the 570 ms bound of `full-size` in every run. Only two differences exceed the spread: at full count, validators write 7% more and use 3% more memory.

The same measurement of 9b7e9ea, which has most of the later fixes, ran on a host with more contention.

| Scenario | Figure | 5c6e8ca | 9b7e9ea |
|---|---|---|---|
| `full-size` | p99 minus refine, ms | 638, 724, 697 | 781, 1,009, 839 |
| | CPU-seconds per slot | 32.7, 31.5, 30.7 | 31.5, 31.6, 31.6 |
| | Peak mean memory, MB | 591, 607, 597 | 609, 608, 610 |
| `full-count` | p99 minus refine, ms | 1,791, 2,904, 616 | 640, 561, 735 |
| | CPU-seconds per slot | 93.3, 97.2, 87.6 | 90.8, 87.1, 98.1 |
| | Peak mean memory, MB | 63.8, 63.8, 63.6 | 67.1, 67.0, 67.2 |
| Both | Wait for the hypervisor, s | 341, 653, 80 | 114, 40, 84 |

Again every invariant held, and every package was inside its slot. The median p99 of `full-size` is 20% higher, and every run exceeds all of 5c6e8ca's. Which fix causes that is not known. At full count, validators use 5% more memory. The two slow runs of 5c6e8ca had the longest waits, and show no gain.

## After an outage

`outage.toml` ran in the same way, against 247f241 with the paced listings of 4c5b269. It shows the cost of [shedding load for slow relays](bugs/overload-outlasts-outage.md), together with all earlier fixes. The restart is in slot 26.

| Figure | 5c6e8ca | With the fixes |
|---|---|---|
| Outcome | Fails, passes, passes | Passes three times |
| Wait for the hypervisor, s | 262, 14, 9 | 36, 10, 5 |
| Eligible light packages inside their slot, whole run | 55%, 68%, 65% | 68%, 70%, 72% |
| Light packages with a receipt, of 14,080 | 10,805, 11,718, 11,707 | 11,207, 11,305, 11,466 |
| First slot by which 6,000 receipts exist | 30, 28, 28 | 30 each |

Every invariant held. Against the two undisturbed runs of 5c6e8ca, receipts resume two slots later, and 2 to 4% fewer light packages get one. Which fix causes that is not known.
