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
Not found: the tripled quota, the skipped page (it needs 42 validators), the invalid forwarded assurances, and the
failing commits after an unreadable last block as distinct from a failing start.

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
