# Tests of withdrawals, runs in memory, ticket probes and `status` on 0.1.0

An independent tester ran these on ae564a9. The finds are in `checks/system/` (`test_certified_package_is_withdrawn`, `test_lost_index_directory_blocks_read_only_start`, `test_package_of_both_sides_is_unreadable`, `test_repair_with_one_down_stops_listing`).

**No find, in one run each.**

- Index: damaged pages on a full disk while running, and on a read-only disk at the start; a lost index on a full disk; freeing that disk. All sampled shards were served within 3 s.
- Tickets: four lotteries of nine validators, with two killed or paused at different times. The live validators' pools had equal sizes, and all their tickets were delivered.
- 0.1.0: the new `status`, `list` and `fetch` after 80 epochs, and `status` after each step of an upgrade. `fewest_holders` counts only upgraded validators, so it is 1 in a healthy network after the first step.

**Not tried.**

- Imports by hash, Python's lookups and resumed submissions of a package that both sides of a split guaranteed. A resumed one may be called expired after its withdrawal.
- The same packages after an automatic repair, or with more than six validators.
- Ticket probes with one-way packet loss, or during a replacement.
- A rotated authority key behind CE 210.
- Expiry and relocation while a run is in memory.
- Random faults under load with a history checker.
