# A tester's runs against the fixes of the authority and of upgrades

An independent tester read four fixes and ran them on six validator processes: `bugs/authority-keeps-ended-offset.md`, `bugs/dry-run-reads-pipe-twice.md`, `bugs/slow-authority-stays-ready.md` and `bugs/upgrade-with-jump-deletes-data.md`. No run lost data or gave a wrong answer.

## What held

| Runs | Cases | Result |
|---|---|---|
| 2 with a time offset | Outages that shorten or end it, with one validator down or fast. Two wiped validators with slow clocks. A slow or fast authority. | The schedule continued. The fast authority named its clock, and resumed after the correction. |
| 2 with a piped desired state | A start in an outage with a replacement, a named pipe that becomes a file, `-`, and dry runs of empty and missing input | The schedule continued, and invalid input was refused. |
| 4 with the authority's clock set back | Three, five or six predecessors stopped, a further step during an outage, and a successor that never starts | The schedule continued. |
| 17 upgrades from 0.1.0, 6912f48 or 5c6e8ca, 7 of them with the final fix | Rolling, staggered and at once, five crashes in the first seconds, two wiped disks, a rollback, and an earlier outage. Eleven had a jump of 400 s. | No package was deleted early, and all were deleted later. The same check fails on the code before the fix. |

Thirteen scripts of `checks/bugs` about upgrades and the authority passed with a draft of the fix, and the four that its last change could affect passed again.

## A cost of the fix for upgrades

A validator of 5c6e8ca was down for 55 slots, and returned upgraded while its peers ran the old release. It deleted 55 slots later than before the fix, in two of two runs. In a third run its peers were then upgraded, and it deleted on time.

## Leads

- After a long outage, such a validator keeps expired sections beside the ones that it refills, until its peers are upgraded. A disk without that margin was not tried.
- After a first run of one second, or beside two wiped disks, most upgraded validators waited a whole retention period before they deleted. The code before the fix was not compared.
- If no validator answers and the newest record names others, `sync_clock` makes one more round of requests. The longer time to a read's error was not measured.
