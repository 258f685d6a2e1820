# Closed slots

## The problem

Four answers are final: "expired", "nothing more in this slot", "this history is complete" and "this
late guarantee was received in time". Each was inferred from a poll, a sample or a clock, and six
simulation tests made them false (`history_admission.rs`, `final_answers.rs`). The common cause was
that no answer bound its author. A validator that denied a report could store it a minute later, on
the word of a third of the keys that had held an index during the last 28 days.

## The design

With V = 3f, a validator *seals* an anchor slot when its distribution windows have ended, and refuses
its pushes from then on. It *closes* the slot once it has read the sealed lists of 2f current
validators, itself included. Each report that it lacks then gets one of three results (`Votes::decide`).

| Answers | Result |
|---|---|
| 2f hold it | Stored, always |
| f + 1 have excluded it, or 2f sealed without it | Excluded |
| f + 1 hold it, 2f have not excluded it, and this validator has not | Stored, within its group's quota |
| Anything else | Unsure: recorded, listed, and asked about again |

The durable state is one slot number and the unsure positions. Everything else that a closed slot
lacks is excluded, so an exclusion takes no message, signature or record of its own.

A quorum of exclusions has f + 1 honest authors. They store the report only if 2f others hold it, and
at most 2f - 1 can, so it never gets a certificate. `Expired` and a follower's boundary are that
quorum. A wiped validator or a successor reads f + 1 exclusions and joins them, so the argument
survives any number of wipes and replacements, as long as at most f indices are lying or undecided at
one time. A retired key speaks for its index only about what no later holder has decided.

## Options

| Option | Why not |
|---|---|
| Signed seals, and signed exclusions that a client collects and a quorum stores | By calculation, each expired package makes every validator verify 683 signatures and store 44 KB. It also gives a follower nothing: a report with one honest holder outside its quorum of seals can be admitted later, and the follower cannot ask to exclude a report that it has never seen. |
| Admit late reports only at 2f holders | Safe, but a certificate of exactly a quorum that loses two disks could never be collected or followed again. |
| Close after a sample of peers, as the settled pass did | Final answers stay true. But an honest validator can then exclude a certified report, and with two liars a wiped disk never gets it back. |
| Leave a slot open while any of its reports is undecided | One faulty pair and one validator that is down would block every builder and follower. |
| Signed seals that spread by gossip | Perhaps a fifth of the CPU time of a round, for a collector, a certificate and their storage. Not built. |

## The model

`protocol/tests/it/seal_model.rs` enumerates one report among six validators with the production
`Votes`: 638 states. Validators may be silent, lie, start to lie, be wiped or be replaced. It checks
that a late report is never stored, that one certified in time is never excluded and always
admissible, and that an expired one is never certified. Five mutations each break one of these,
among them the old rule and the rule that silence means absence. It treats a reading of seals as
atomic, and has no quota.

Its first version failed. It let a successor's retired key *exclude* a report, and the successor then
admitted it. So a client never asks a retired key, and a validator takes only holdings from one.

## Cost

A round asks 2f validators, which per slot would be 700,000 streams at 1,023. So one round closes
max(4, V / 8) slots, at a random phase: 5.4 requests per validator and slot, where the settled pass had
1.4 and live traffic has 52. A request and its reply have 54 bytes together if the lists are equal,
and the acceptor answers from cached digests without leaving its executor. Otherwise each distinct
list is fetched once. A builder that waits for an outcome starts the round early, at most eight times
per interval.

`NotSynced` and `Unknown` are not final, so they still rest on samples. After a start, a validator
counts as synced if 48 seals show nothing that it lacks, and closes those slots in its turn.

On a shared 32-CPU host, 192 validators ran `full-count` scaled to 62 rollups and 40 slots of 1.5 s.
In three alternating runs they took 12.8, 12.4 and 12.1 CPU-seconds per slot before seals, and 12.7,
12.6 and 11.4 with them, at twice today's rate of rounds.

A backfill takes one round per 768 slots at 1,023 validators, so 525 for 28 days, each of at least
14 s. The confirmation poll took 7 s for each of 33,600 pages, two at a time. These are calculations.

## Wrong guesses

- I consulted a predecessor only while its successor had not closed the slot. A successor that closed
  it as unsure then stopped hearing the one key that could decide it.
- The digest cache was invalidated at the end of a round. A round that failed after its commit would
  have left a validator stating an exclusion of a report that it held. Ingest now invalidates it.
- The sweep's sample ended at its first answers. Peers that agree need no list fetched, so a third that
  lacked a report only ever heard each other. One of 490 seeds found that.
- A validator that had closed a slot called every key that it lacked unknown, also that of a report of
  which it was unsure. It now fetches the keys of unsure reports, and answers `NotSynced` for those.
- I counted a successor whose predecessor was silent among the two thirds that close a slot, so that a
  stopped predecessor could block nothing. Those two thirds could then miss every holder.
- I took a round after each start for negligible, and one round covered 192 slots. The testbed starts
  in epoch 1, so in one run of `full-count` on 32 cores all validators ran three rounds at once: more
  than 1.2 million streams, 270,000 per slot with all CPUs busy, until well after slot 0. That is
  about 0.7 ms per stream between idle processes, several times my estimate. So a round now covers 768
  slots, a start runs one only if a sample shows a need, and the interval has doubled.
- A follower let the (f + 1)th highest slot of the seals decide what had expired. Seals state wall clocks, and an honest one can be wrong:
  with three and four of six far ahead, seeds 5584 and 3573 got a false `ExpiredCursor`, and the next cursor skipped its first slot for good.
  A poll that would expire an unfinished position now also reads the floors, as those need two thirds. The two-thirds highest clock
  would have let liars stop every expiry. I thought the Python follower safe, because it takes the minimum with its own clock, but that can be
  ahead too. It now reads floors in place of wall clocks. The Rust `list` used only its own clock, and now reads them too.
  That fix missed the command's own clamp, and reads that said "expired", which the black-box profile `client-clocks` found. Whenever the local
  clock calls an anchor expired, the client now reads the floors and keeps its lead over them, which every check of retention subtracts.
  The exception is an audit's dependencies: a lead that outlasted a correction of the clock made it blame honest guarantors for an expired one.
  Lowering the client's whole clock would let liars and one empty disk move its anchors into the past.

## What remains

- A history is complete for the reports that were certified in their distribution window. One that
  repair certifies later is found by the sweep, once two thirds hold it.
- A report that a third or more hold, and that gets no certificate, was never excluded by a quorum.
  [Withdrawal](withdrawal.md) decides it, and changes the first two rows of the table.
- An exclusion needs a disk that accepts writes. With a third of the disks full, nothing expires.
- A full set of unsure reports kept a slot open, and that kept them from being asked about again. Each failed round now does.
- A liar can send 2 MiB of lists per round. A reader keeps at most 64 MiB of the lists that a third or fewer have sent.
- The Python client's `list_packages` still merges 16 listings for old slots. Its follower and its
  `ExpiredError` use seals.
