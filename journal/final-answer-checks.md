# The random scenario checks final answers

Random crashes no longer broke anything, yet hand-written tests made several final answers false. The scenario never
resumed a package, kept no follower, stopped replaced validators by looking at their disks, and gave retired keys no voice.

It now does all of these, and has four more faults and two *episodes* (`random/episodes.rs`). An episode is a sequence that
independent draws would almost never produce. Both were written with the known faults in mind, so finding those is weaker
evidence than the new faults below.

## On 6912f48
The same scenario, without the streams that 6912f48 lacks. 278 of seeds 0 to 399 fail.

| Fault | Seeds | First |
|---|---|---|
| An unreadable block fails the start, or a check of the disk | 144 | 0 |
| A read gives up while a required holder is silent | 80 | 12 |
| A second report after a wipe and a clock correction | 71 | 8 |
| `follow` skips a certified package | 68 | 11 |
| A late guarantee of retired keys is assured | 45 | 3 |
| A builder accepts a false mapping | 15 | 34 |
| A replaced validator may stop too early | 13 | 15 |
| An expired package gets a receipt | 10 | 15 |
| A history is called complete without a certified package | 6 | 33 |

The last check then also counted packages that were certified after their slot was sealed, which it now omits.

That version did not find four faults. Later ones do, each in a build of the current code that has the fault again.

| Fault | How it was restored | Failing seeds |
|---|---|---|
| Invalid forwarded assurances stop a scatter | No audit of forwarded assurances | 8 of 0 to 59, of which 18 drew the episode |
| Confirmation multiplies a quota | No quota in a round | 2 of 0 to 59, of which 3 drew it |
| A backfill skips a page | 14 peers close a slot, as they ended a page in 6912f48 | 10 of the first 24 with 42 validators; the first is 447 |
| Commits fail after an unreadable last block, while a start succeeds | `append_direct` and `trim` do not skip that block | 31 of 0 to 99 |

The slow reads beside a silent third are no wrong answer, so only `simulation::silent_holders` checks them.

## New faults that it found
Seed numbers name other runs after any change of the protocol, so the tests in the last column replace them.

| Seeds | Fault | Test |
|---|---|---|
| 17, 912 | Old floors took the time back (`slots-never-repeat.md`) | `old_floors_and_empty_disks_…`, for the first |
| 409, 784, 873 | A validator with a wrong floor never signed again | `floors_that_differ_…`, for the first |
| 743 | A slot closed by a successor whose predecessor was silent, which excluded a certified report | `successor_of_a_silent_holder_…` |
| 400 | The sweep's sample ended at the peers that agreed | |
| 836 | A client whose clock was behind the network asked a replaced holder | |

Two of my own checks were too strict: a release cannot be required while a withheld report is undecided (271), and a claim to be
complete does not cover a later certificate (485).

## Later additions
Two episodes of faulty guarantors (`random/faulty_guarantors.rs`) and `mislead_backfill` were written for three of those faults. One seed
in 64 has 42 validators and a single round of faults, and costs about twice an ordinary one. The first `mislead_backfill` found its fault
in only 1 of 20 tries. It now lasts 16 slots in place of 1 to 10, and more often has a long outage and no honest answer.

Five checks were weaker than they had to be.

| Check | Before | Now |
|---|---|---|
| A signer was current | One more slot for any host whose wall clock is behind | Only after a start with more than a third of the clocks behind, when floors come from disks |
| A complete history | Omitted a package whose first *receipt* was late | Omits it only if no quorum had assured it in time either. A validator may rightly have excluded that one. |
| A replaced validator is released | Skipped if any guarantee was withheld | Always made, unless the disks show a report that [no rule decides](withdrawal.md#what-remains), and that the host has a shard of and its successor lacks. That covers forged reports too. |
| `ExpiredCursor` | Always accepted | The cursor's slot must have expired by the network's true time. With 78b632a reverted, 1 of about 210 seeds failed on that (3154). |
| A follower after an expired cursor | Skipped all earlier slots | Starts again from slot 0, and must return every retained package. |
