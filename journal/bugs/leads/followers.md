# Clients, gateway, lottery and dashboard after their fixes

All runs used unchanged processes of commit 940aae5. The finds are in `checks/system/` (`test_follow_order_after_exporter_expired`, `test_follow_order_with_repeated_states`, `test_new_follower_expires_in_outage`).

## What held

| Tried | Result |
|---|---|
| Five runs of 130 to 150 s with a chain of imports over two cores, 6 or 9 validators, kills, pauses, wipes and replacements. Python's follower and `follow --audit` were often resumed. | Of 1,272 packages, none was skipped, repeated or misordered, and every audit was valid |
| `follow` and `list` of both clients with a third down, after a full restart and after two refills | Complete, and all certified |
| Audits of importers by root and by hash, across the parent's expiry, a full restart and a third down | Valid. With half of the disks wiped after the parent's deletion they are incomplete, as documented. |
| `submit --program` with an unknown import and 12 MB of input | The right error within 5 s |
| Gateway puts and gets of 1 to 12,607,488 bytes, around a segment's length | Equal bytes |
| 22 lotteries with a kill, stop, pause or wipe, many near the window's end, and 4 with one validator down | In the 22, every delivered ticket was in every pool. In the 4, each outcome named the stopped validator. |
| `coreguard_dashboard` with 1 s and 6 s slots, two and four of six down, and clock steps | Right verdicts and causes |

In 8 of those 26 lotteries some validators made fewer than their two tickets. Several networks shared six CPUs, so late proofs are the likely cause, but the logs were not checked.

## Leads

Those without a result are untried.

1. A status subscription now retries every error of its lookup, also one that lasts, such as a disputed hash. It may stay silent forever. Fixed: `bugs/rpc-status-subscription-hides-dispute.md`.
2. After three of six disks were wiped, an audit of an import by hash took 9 s instead of 1 s once the parent had expired. `follow --audit` would pay that for each such package.
3. A syncing validator whose clock is 5,000 s ahead showed its newest cell as empty, and not as unknown. Fixed: `bugs/dashboard-empty-cell-while-syncing.md`.
4. The dashboard's page in a browser, the lottery on full disks and under clock steps, and DNS names in the Python client were not tried.
5. Both clients count a successor without the shard as a denial if its predecessor does not answer. With over a third in a handover, that could give `is_certified: false` for a certified package.
