# Deterministic simulation and fuzzing

## Problem

P1 and P2 depend on what happens when a crash, a wrong clock and a partition coincide. Real
processes reach few such states, slowly, and cannot replay one. The node had just been written and
had hardly run.

## Design

- **Network.** The transport's own in-memory network (about 200 lines), now a cargo feature. turmoil
  was not tried: it would need the same `AsyncUdpSocket` adapter and would replace nothing else.
- **Blocking jobs** run inline, and their results arrive after a random 0-3 ms (short pool) or
  0-30 ms. Without the delay no other task could run during a refine or an fsync.
- **Oracle.** Each package's report is computed before it is submitted, so "one report per package"
  becomes "only that report". Refine is deterministic, which would make the check unfailable, so
  half of the restarts alter the result of every package that the host refined before.
- **`--cfg tokio_unstable`.** `watch` puts each waiter on one of eight lists at random, and only an
  unstable builder method seeds that generator. The alternative was our own `watch`, which any later
  use of Tokio's generator would have defeated silently. TLS keys and connection IDs stay random;
  they change no length or time. The digest covers time, ends, kind and content of each message.

## Bugs found

Each has a behaviour test. Those for 1-5 and 7 were seen to fail before the fix; the one for 6 was
written with it.

| | Bug | Fix | Commit |
|---|---|---|---|
| 1 | **P1.** A guarantor 490 ms fast signed a package, restarted on an empty disk 490 ms slow, and admitted it again. Both clocks were within the allowed skew. | The first signable anchor allows for two skews | 2115208 |
| 2 | **Data loss.** Seven of 15 clocks jumped a day forward together. R is 6, so they confirmed each other and expired everything. | Disagreeing peers count against a clock, and each one widens the poll | 2115208 |
| 3 | **Wrong answer.** Five of 12 validators, four with empty disks, reached only each other, called their history synced, and answered `Unknown` for a certified package. "R peers include a holder" is false once disks can be lost. | Passes advance only while two thirds are connected | 576756d |
| 4 | With no builder watching, a lying shard relay ended the scatter with unverified assurances. A builder that asked later waited 23 s for the next rotation. | The job fails with `NoQuorum`, and the resubmission scatters again | 85f51da |
| 5 | A clock that jumped and came back between two polls stopped the sync passes until a restart: they waited for a confirmation that was no longer needed. Seed 975. | The wait has a timeout | 8aecaaa |
| 6 | After all clocks went forward and back, the passes' positions stayed in the future. | They follow the time back | 576756d |
| 7 | A client's unknown stream kind got `Forbidden`. | `Unsupported` | 01cecc6 |

What remains of 2 and 3: more than R validators that are partitioned *and* share a wrong clock still
confirm it (which no longer deletes data: see `specification-review.md`). And a connection counts until traffic on it goes unanswered, so an idle minority takes a
while to notice a partition; the sweep repairs what it missed.

## Wrong guesses

- I expected the random scenario to find most bugs. It found one, in one seed of 1,300. The rest
  came from reading the code and then writing the exact sequence. Independent random faults almost
  never produce correlated ones, such as equal clock errors.
- The first fix of 2 only compared the two counts, and the test still failed: the poll stopped at
  the first R agreeing replies, and the hosts that shared the error answered first. Near peers share
  a time source in reality too, so a poll now lasts at least 300 ms unless all have answered.
- Seed 222 reported a lost shard that was the observer's mistake: a retried group update repeats an
  assurance from before the injected damage. With that corrected, the same digest passed.

## Can the checks fail?

One deliberate bug at a time, seeds 0-23:

| Change | Seeds that fail | Reported as |
|---|---|---|
| No fsync after an append | 24 | P2 |
| Signatures may leave two slots after a rotation | 22 | P1 |
| A starting node signs any anchor | 13 | P1, P2, P5 |
| Segment proofs are not checked | 10 | P1, P2, P3, P5 |
| Repair never reconstructs | 6 | P2 |
| The signing log accepts a second report | 3 | P1 |

## Results

One shared and heavily loaded host, development profile.

Seeds 0-999 at 17c5b61: seed 653 reported that a validator had assured a shard that it lacked. The
observer was wrong. An outgoing guarantor had forwarded the assurance of the new key at its own index,
and the observer attributed it by index. It now checks the signature; the seed replays with the same
message digest and no violation. Seeds 0-999 at f7f4ee6 then had none either.

Seeds 0-999 at 8aecaaa: no violation. They made 114,600 submissions, got 102,232 receipts, made
60,473 reads that had to succeed and 13,313 past P2's bound, and injected each of the 16 faults
1,642 to 2,380 times. One batch hit its time limit on the loaded host and was run again; the 174
seeds that thus ran twice had equal digests.

The 70 tests of the crate take 21 s on two cores.

Each fuzz target ran under AddressSanitizer for four runs of 150 s at low priority, and after a
rebuild for five more with the same corpus: 22 minutes in all. The last five used 529-544 CPU-seconds
per target. Nothing failed. The two targets that run QUIC and the two that open a store are slow, so
they are the least explored.

| Target | Inputs | Target | Inputs |
|---|---|---|---|
| `frames` | 49,000 | `receipts` | 1,901,000 |
| `streams` | 118,000 | `network_files` | 4,599,000 |
| `messages` | 1,968,000 | `disk_records` | 151,000 |
| `bundles` | 1,993,000 | `data_directories` | 203,000 |
| `proofs` | 2,572,000 | `tickets` | 229,000 |
