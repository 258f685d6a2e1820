# A restarted validator's polls outlast two slots on busy machines

The testbed's check of restarts showed it in `repair-full-count` of af91460f, on 32 machines. These are the slots from a validator's connection to a quorum, as median and maximum:

| Restart | Until it assures | Until it signs |
|---|---|---|
| 340 return | 1.1; 2.0 | 1.6; 2.6 |
| 337 lose their disks | 1.0; 3.8 | 1.9; 3.9 |
| 4 more do, on machines that repair saturates | 3.2; 3.7 | 3.2; 6.2 |

**Causes,** from the code. The run did not time the steps.

- The poll of heads had 32 requests open and that of floors 64, so a quorum took 22 and 11 round trips. On a saturated machine, each is hundreds of milliseconds.
- A round of floors ends after 300 ms without a reply. The pause before the next was that for asking all pending peers *again*, 5 to 20 s, although most had never been asked.

**Fix.** Both polls and the clock's keep 128 requests open. The pause counts only the requests that the next round repeats, so the rate of repeated requests has the same bound as before.

**Test.** No test in CI shows the gain: the pause grows with the square of the number of validators, and is 55 ms at 105. The testbed's check at 1,023 is the test.

**Cost.** A poll cancels up to 128 requests when it has its quorum.
