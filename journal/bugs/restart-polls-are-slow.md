# A restarted validator's polls outlast two slots on busy machines (open)

The testbed's check of restarts showed it in `repair-full-count` of af91460f, on 32 machines. These are the slots from a validator's connection to a quorum, as median and maximum:

| Restart | Until it assures | Until it signs |
|---|---|---|
| 340 return | 1.1; 2.0 | 1.6; 2.6 |
| 337 lose their disks | 1.0; 3.8 | 1.9; 3.9 |
| 4 more do, on machines that repair saturates | 3.2; 3.7 | 3.2; 6.2 |

**Causes,** from the code. The run did not time the steps.

- The poll of heads had 32 requests open and that of floors 64, so a quorum took 22 and 11 round trips. On a saturated machine, each is hundreds of milliseconds.
- A round of floors ends after 300 ms without a reply. The pause before the next was that for asking all pending peers *again*, 5 to 20 s, although most had never been asked.

**Change.** Both polls and the clock's keep 128 requests open. The pause counts only the requests that the next round repeats, so the rate of repeated requests has the same bound as before.

**Test.** No test in CI shows the gain: the pause grows with the square of the number of validators, and is 55 ms at 105. The testbed's check at 1,023 is the test.

**Cost.** A poll cancels up to 128 requests when it has its quorum.

## Not fixed
The next run, with these changes and with a repair that kept the machines saturated, failed the check more often: 183 of 1,362 items, against 144. So **no gain is shown**.

| Restart | Until it assures | Until it signs |
|---|---|---|
| 340 return | 1.0; 5.9 | 1.9; 6.0 |
| 337 lose their disks | 0.7; 3.7 | 1.7; 17.2 |
| 4 more do | 3.3; 3.4 | 3.3; 4.1 |

No validator of a mass restart signed within a slot of its quorum, and the median signed 0.9 slots after its first assurance. These leads are from the code:

- The poll of floors starts only with two thirds of the connections, while the poll of heads follows each connection. It could collect readings as early.
- A third of those peers have restarted too, so a quorum of floors needs further rounds, with pauses of 1 to 5 s.
- Every seventh round without effect discards all readings. On a starved machine, short rounds may reach that count before they have asked a quorum.
