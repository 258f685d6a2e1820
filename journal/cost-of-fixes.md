# What the fixes to 5c6e8ca cost without faults

5c6e8ca and 7414cc3 ran alternately, three times each, on one otherwise idle host with 32 AMD EPYC cores and 126 GiB. The command was `coreguard-testbed run scenarios/NAME.toml`, in a release build. Later fixes are not measured.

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
