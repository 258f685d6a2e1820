# Followers, listings and disputed hashes after their fixes

All runs used unchanged processes of commit 2135ca9, or of 5c6e8ca where stated. The five finds are in `checks/system/` (`test_false_mapping_disables_python_read`, `test_follow_order_with_two_expired_states`, `test_slow_lister_expires_python_follower`, `test_withheld_bundle_disables_python_read`, `test_withheld_bundles_disable_import`).

## What held

| Tried | Result |
|---|---|
| A chain of imports over two cores, with 0, 4 and 6 of six validators upgraded from 5c6e8ca, and paused in turn. `follow` was paused and restarted, and Python's follower resumed. | Of 1,886 packages, none was skipped, repeated or misordered |
| New followers of those histories with two validators down | Complete if all were upgraded. Otherwise they returned nothing in 60 s, which fits the absence of CE 243 in 5c6e8ca. |
| New followers while history expires under load and one validator is paused, on either release | Complete, in both clients |
| `follow` beside a validator that invents pages, delays lookups and claims repetitions on CE 219 | Complete |
| 4,400 packages of one core, also at 1 Mbit/s | `list` of both clients and Python's follower are complete, within 39 s |
| Certified forgeries of a hash in its own and in a later slot, with bundles of 1 byte and 4 MB of zeros | Both followers omit them and mark the correct reports. Reads and imports succeed. |
| One false mapping, with or without a readable bundle | Rust's reads and imports succeed |

## Untried leads

1. RPC subscriptions, `include_idle_cursors` and full pipes were only read. `wait_for_capacity` assumes a pipe of the default size, so a smaller one may still cut a line that fits it.
2. `resolve_dispute` shares its budget of 8 ancestors among all candidates. False reports may spend it before the correct one of a short chain is checked.
3. With validators of 5c6e8ca, one failed fetch in Rust's `check_repetitions` discards the results of a whole poll. Large bundles on a slow link, with the holder of shard 0 down, may keep a follower from starting.
4. Rust's `count_denials` waits 5 s for a silent validator whenever fewer than two thirds answer CE 219, which would delay each live package during an upgrade.
5. A forgery with an earlier anchor may be returned before the real package exists. In a mixed network, too few validators may then confirm the repetition for the real one to get `is_disputed`.
6. Honest surveys of over 256 exporters of one root were not run.
