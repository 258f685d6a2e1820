# An independent check of the promises

## Problem

The testbed, its checker and the simulation use the node's own types to decide what is valid. A
mistake in assignment, receipt verification or the Merkle trees would be shared by the system and its
judge. None of them drove the `coreguard` binary, the authority or JSON-RPC under faults.

## Design

The check was written from docs/ and the Gray Paper, by a model that had written none of the code,
before it read any test. Seed 1 ran twice before the fixes below, and seed 2 once after them.

| Question | Choice | Rejected |
|---|---|---|
| Who verifies receipts? | Under 200 lines of Python from docs/protocol.md. It accepted real receipts on its first run. | `coreguard verify` alone, which is the code under test |
| When must a read succeed? | If R signers of its certificate were up and undamaged for the whole call | "At most quorum − R faulty validators": the promise, but weaker, and silent around a restart of all |
| Network sizes | 9, 15 and 24, where R = V/3 + 1 as at 1,023 | 12 and 18, whose smaller R would hide a lost shard |
| How is repair observed? | Kill all but R validators, keeping the damaged ones, and read everything | The nodes' own counters |
| How is equivocation observed? | A guarantor that was down when a package was first sent must not sign it after starting | Comparing reports only: refine is deterministic, so that cannot fail |

## What the runs found

No violation, in the five scenarios or the four profiles, on a shared host with a load average of 10
to 300. The first black-box run reported two kinds, and both were errors in the check:

- **28 valid packages were "rejected".** The 12 that the report quoted had outlived their signing
  window, most across a restart of every validator, and `StaleAnchor` is the documented answer. The check now allows that reason
  only, and only once the window has ended.
- **A restarted guarantor "signed an old anchor"** (2 receipts of one package). The check had merged a
  series of kills during start-up into one outage. The node's log showed a process that started in
  slot 63 and so could sign slot 66. Each process now has its own outage, which is stricter.

With the same change, disk faults began to take turns, because two profiles had drawn no bit flip.
That changed the fault schedule of seed 1.

## What reading the code found

Four wrong answers, all in lookups and listings, and none reachable by those runs. Each has a test that
failed before its fix.

1. **A client called a certified package unknown.** A lookup settled for 32 denials, argued to be wrong
   with probability 2^-32. But peers are asked nearest first, not at random, and validators on the
   small side of a partition count as synced for six more slots. From 99 validators up, a client on
   that side was told "it was never guaranteed". Clients now need V − quorum + 1 denials, so an unknown
   hash costs about 380 requests at full count instead of 61 (computed, not measured). Validators keep the cap: their
   `UnknownRoot` is not final, and any builder can trigger that lookup.
2. **`fetchSegments` failed for a certified segments root.** It tried only the newest guarantee with
   that root. Fallback cores make a second one, which may never get its shards. It now tries each, as
   imports already did.
3. **An import was rejected for good as `Expired`** if a lookup by root found an old guarantee and
   timed out before it could find a newer one with the same exports. That is now `NotSynced`.
4. **`list` omitted certified packages**, for the reason of (1): it merged at most 16 listings. With 51
   validators and 16 cut off, it returned an empty list. The last three signing windows now take
   V − quorum + 1 listings, which are short. Older ranges keep the cap, since their pages reach 147 KB.

Wrong guess: the bugs would be in signing, expiry or crash recovery. Those had the most tests already.

Not fixed then, and stated in docs/guarantees.md (`specification-review.md` narrows the first):

- A retired authority key can forge a receipt that verifies offline, by omitting the handover.
- Two colluding guarantors can sign a report for any package hash, and a lookup ends at the first match.

## A second check: recovery, and scenarios from outside

The first scenarios only required progress. A second tester, who had written none of the code, wrote 14
from the scenario format alone: 6 to 150 validators, slots of 0.6 to 6 s, lossy regions, several packages
per slot, and mostly a bound of 95% inside the slot from one or two slots after each fault. A generator
drew 16 more, with two overlapping series of random faults. Invariants 1, 2, 3 and 5 held in all 30.

| Finding | Cause | Outcome |
|---|---|---|
| Without faults, at 8 packages per slot, an eligible package got no receipt (invariant 6), and 40% were inside the slot. | A slot's first package competed with its rollup's backlog for two admissions per slot. | Fixed by "Admit a slot's first package whatever the backlog". `bursts` keeps it. |
| After a restart, packages waited up to 6 s on idle CPUs, and 1.7 s even at one package per slot. | The same limiter: resends, failover and fallback copies had used its burst. | The same fix. `six-validators` keeps it. |
| Three tickets had no outcome at the half-lottery point (invariant 4). | Their senders' clocks were 2 s behind, and the checker used true time. | The checker now times an outcome, but not a delivery, by the sender's clock. |
| Five tickets counted as delivered, but a validator throttled to 1 Mbit/s lacked each (invariant 4). | Its link was below its package load for the whole window, and tickets have the lowest priority. | Not fixed: now a condition of P4. The testbed still reports it. |
| A package due in the slot of one guarantor's restart, with a second one dead, waited 9.6 s or was given up. Two scenarios missed: 94% for 95%, and 77% for 80% with 600 ms slots. | The restarted one refuses that anchor. Anchoring again is safe only after two such refusals. | Not fixed: now a stated limit. |
| With 15 of 48 validators delayed by 1.5 s or throttled, and 3 s slots, 60% and 77% were inside the slot, for 85%. | A delayed lead advances often enough to be kept, and its delays add up to 6.8 s. | Not fixed. |

Wrong guess: the new bugs would be in the store, whose caching had just changed. Power loss, full disks
and altered shards under 3 MB records found nothing. The admission limiter looked too simple to test.

**Telling a busy host from a slow product.** In one batch, 13 of 14 independent networks missed their
bound in the same last 25 s, while the host had no idle CPU and logging a signature took up to 3 s. Four
of them ran again unchanged at a load average under 65, and passed; the other nine were not repeated.
With all 16 runs of `checks/run-all` side by side, two bounds missed by about 10% (a p99 of 616 ms for
550, and a package of 2.2 s for 2 s), with every CPU-bound stage slow. The scenarios that bound latency
therefore run in a second batch. No bound, workload or seed changed.

**Promises without a black-box check** were the rolling upgrade, the authority's horizon, revocation,
the exact thresholds, the file limit and directory ownership. The `procedures` profile has them, and 78
forged receipts for the batch verifier, including pairs of errors that cancel in a sum. It found nothing.

After the last fix, `checks/run-all 37` passed on its first run with the final binaries. Its counts
are in docs/guarantees.md.

## A third check: batch streams, bundle parts and clients' clocks

A tester who had written none of the code compared the changes since `2f5afbf` with the profiles. No profile lost a
datagram or dropped a page cache. The mocks did not offer `/batch`, so they never received a batch, and they
sent no bundle part. Every client had the correct time.

| Profile | Fault | How it shows that the fault happened |
|---|---|---|
| `links`, `links-relays` | A UDP proxy before each validator loses, duplicates, replays, reorders and corrupts datagrams, drops long ones and changes source ports. Validators are paused and killed meanwhile. | It counts each fault on batch datagrams, by their first two bits. |
| `mtu`, `mtu-loopback` | The interface's MTU changes between 65,536 and 1,280, so sends fail. | |
| `power` | Each data directory is ext4 on a loop device, which is remounted from a copy of the device. | A file that was not synced loses its content. |
| `floors` | With wall clocks 40 s behind the network, all floor files get a torn append, and a third are truncated or overwritten. | |
| `liars-batches` | Mocks send gaps, overlaps, conflicts and malformed frames in sealed datagrams, false parts on CE 244 and 245, key updates and late session tickets. | True requests in the same encoding are answered and signed. |
| `deferral` | One member is killed or paused while only two compute. | It reads the state of the PVM workers. |
| `outputs` | `fetch` writes 14 sizes to files, a tmpfs, pipes and full disks, and is killed. | It counts the failures for lack of space. |
| `client-clocks` | Readers' clocks are 5 s to a month ahead while packages expire. | An offset of 0 is the control. |

The kernel had no netem, which is why the proxy exists. The mock's batch streams were written from docs/protocol.md, and its
bundle parts from the message definitions that the page links. Both worked on their first run. Four details had to be
guessed, and the page now has them: the mask's bit order, the absence of associated data, how blocks and directions
form a stream, and when an acknowledgement is due.

| Finding at `80444d6`, and also at `2f5afbf` | Cause | Outcome |
|---|---|---|
| With its clock 20 s ahead and a retention of 34 s, `list` omitted 26 certified packages and exited with 0. At 60 s it printed none. | The command clamped its range by the local clock before it called the library, which had just been fixed. | Fixed in `77918e9` |
| With the clock 60 s ahead, `fetch` and `audit` said in slot 84 that retention had ended at slot 150. | Reads compared the local slot. | The same fix |
| With a loopback MTU of 1,280 or 1,420, a new client's package of 1.5 to 10 KB took 1 to 5 s, as at `6912f48`. With rotations of 2 s, one phase of the load waited 150 s. | Loopback connections started with 16,000 bytes, whatever the route allowed. Larger packages recovered in 0.1 s. | Fixed. `mtu-loopback` keeps it. |

Wrong guess: the bugs would be in the batch streams, which were the largest and newest change. All three were older, and
in the client.

Four failures were errors in the new checks, and were corrected before the final run:

- **2 of the mock's 31 true batch requests had no reply in 2 s.** In a larger experiment, its socket had dropped 90 to 492 datagrams in each slow
  case, and it had itself closed the connection in each that took over 9 s. It now has a larger buffer and waits 8 s, and it
  does not judge a connection that it closed.
- **`fetch` refuses a named pipe**, with an error. The check now accepts that if the pipe is intact and empty.
- **Deferral was seen in 5 of 40 packages.** A deferring member mostly has a stopped worker, which the check had counted as computing.
- **Readers fail or wait when their clock is past the end of the schedule.** They name the cause and give no answer, which the check now accepts.

**The final run** had the release binaries of `75e3cba` and the new seed 83, and ran once. All 41 profile runs passed, with upgrades from
`e1ce96c`, `6912f48` and `2f5afbf`. They verified 10,709 receipts and 26,441 reads. Their data was on a tmpfs, so `disks` and `outputs`
also ran on ext4, and passed, as did `alt_da.py` and `ledger.py`. The testbed's scenarios were not part of this run.

In `liars-batches`, one of 387 works got no receipt, and the run took 446 slots where others took about 180. The check permits that only
if colluding mocks had a false report distributed for the package. A passing run deletes its trace, so this was not examined further.

## A fourth check: the ledger, chains, commitments and the archive

A tester who had written none of the code compared the documents with the promises of 0.2.0 and 0.3.0. The brief's five
promises had no new condition. Three others were weaker without a line in the changelog: a starting validator assures only
with a quorum, a jump of the monotonic clocks can shorten retention, and a validator that is rolled back counts as faulty.

### What the check gained

Every scripted profile with load now also has these clients.

| Client | What is compared |
|---|---|
| Four `follow --final`: live, killed at random, late, and late on some cores | One report per position, no gap, no repeat, each receipt present, and no expired package |
| `proof` | An own verifier with arkworks, since coreguard uses blst. Its position must be the followers', and each height has one hash. |
| The gateway | Ranges, the event behind each commitment, and 418 for a false one with a valid checksum |

The verifier was written from `crates/ledger`, because no document has the header's bytes. So it is independent in its
libraries, and not in its reading of the format. After a passing run, 28 checks must fail on a falsified copy of the trace. That
shows that the checker sees a wrong answer. No defect was planted in the binary.

| Profile | Fault |
|---|---|
| `leaders` | It computes the leaders of the next rounds, and kills, pauses, isolates, wipes or rolls them back, or splits the network. Two `ChainSubmitter`s are killed meanwhile, and caches are off. At the end, R validators with all restored disks must supply the data. |
| `leaders-liars` | The same beside two mocks, which now also lie on CE 216, 252 and 255 |
| `leaders-old` | The same with 105 validators, whose first packages are three years old |
| `lost-keys` | A third of the keys are lost, and the guide's recovery runs under load. |
| `refills` | Each validator is wiped in turn after two retention periods, beside an idle core and two archive writers that are killed. |
| `upgrade-guide`, `upgrade-expiry` | The changelog's steps from 7ca1b54f with 24 validators, and with 12 while packages expire |

`publish-transposed` is listed again. The reference refiner already had its layout.

### What it found

No run gave a wrong answer or lost data.

| Finding | Cause | Outcome |
|---|---|---|
| After the schedule had ended, one validator that was down made every get of the gateway 503. 0.3.0 served them. | A commitment of version 1 needs a trusted head, and that needed every validator to confirm the end. | Fixed in `9d25cc52` |
| At a restart of the old network, each validator went from 40 to 625 MB. With 105 of them, the host ran out of memory. | The inventory kept one element for each slot between its oldest and newest anchor. A halt does not count for retention, so that span has no bound. | Fixed in `593c1e17`: 66 MB at most |

The first was no violation of any check. It showed as eight failed reads in `lost-keys`, once the summary printed the
causes of failed reads. Wrong guess: the bugs would be in the rounds or in the followers' cursors, which were read most closely.

The upgrade's steps worked as written. A batch was ready within 2.5 s. Three things are not in them: how to see that no
replacement is in progress, that the long horizon of step 3 also delays every later edit, and that a reshuffle can make
more than six batches. These experiments ran once each, and passed: a rolling rollback and a second upgrade under load, a
schedule that ends with four of nine validators upgraded, and a file of 90 MB that was changed and cut between killed submissions.

### Errors of the check

| Failure | Change |
|---|---|
| `liars-expiry` and `floors` abandoned no package. Builders were killed at a fixed time or at a warning about their clock, before they had sent. | The timer starts at the first log line that names a package. `liars-expiry` then had 1 to 3 contested packages, which is still few. |
| The `liars` profiles sent no lie on CE 200 once mocks served CE 252. | A phase kills a mock's co-guarantors and sends long packages. |
| `client-clocks` failed a listing that was complete and then ended with the error of a clock that is a month ahead. It had passed whenever the poll came before the exit. | It accepts that error after all packages or none. |
| The falsified anchor of `leaders-old` was within its 47 million slots. | It adds 2^32. |
| In `upgrade-expiry`, one package's retention of 60 s ended before the first block, so it never got `Expired`. The changelog says so. | Retention is 150 s. |

The first five runs had a load average of 400 to 1,000 and no scheduler group of their own. Blocks took several seconds,
the schedule ended, and their checks of liveness failed, as did two followers whose cursors expired. Their other checks held.
In `liars-batches`, one of 35 requests had no reply within 8 s at a load average of 300, which was not traced.

### The final runs

All used release builds without LTO, on a shared host with a load average of 50 to 800, and data on a tmpfs.

```sh
checks/install && cd checks
../.venv/bin/python -m blackbox ../target/release/coreguard PROFILE --seed 31
../.venv/bin/python -m blackbox ../target/release/coreguard upgrade-guide --seed 31 --previous-binary ../target/releases/7ca1b54f/coreguard
```

| Commit | Seed | Profiles | Result |
|---|---|---|---|
| `93be63f2`, `3f54e06d` | 11, 21, 22 | All that the rows below do not name, apart from `links-relays`, `mtu` and `mtu-loopback`, which did not run | Passed, some after the changes above |
| `79075a36` | 31 | `leaders`, `leaders-liars`, `leaders-old`, `lost-keys`, `refills`, `upgrade-guide`, `liars-third`, `liars-batches` | All passed in their first run, with 5,070 receipts. 12,451 of 12,454 reads succeeded. |
| `c53d2f76` | 41 | `years`, `refills` | Both passed. In `years`, 8 of 570 reads failed for lack of a schedule record, which was not traced. |

The upgrades ran only from 7ca1b54f. `ledger.py` and `alt_da.py` did not run.

## Not covered

Power loss of a real device, which may tear or reorder writes, more than 150 validators, and several hosts. No mock takes
part in the ledger's rounds, so only the simulation has leaders and voters that lie. The black box does not check S3, the
EVM contract, Nitro, the strict rules, or chains of PVM programs.
