# Faulty peers and long histories in the simulation

## Problem

At e1ce96c a thousand random seeds were clean, yet five reproducible faults hid certified packages.
The scenario drew crashes and flipped bits. A flipped bit fails a signature, so no false message was
ever stored, and no index changed hands twice.

## Options

| Option | Result |
|---|---|
| A generator for each stream kind | Not built. Seven kinds were added or changed while this was written, and a generator covers only the kinds that it knows. |
| Replay what an honest host sent at the same position of another stream | Chosen. It is well-formed and validly signed for every kind, new ones included. Only unsigned replies (refusals, listings, denials, claims to hold a shard) also have typed false versions. |
| Make a real node sign false reports | Not built: it needs a switch in the node. |
| A bare endpoint with a validator's key | Chosen for forgeries. It pushes, announces, lists, serves and confirms what a pair has signed. The behaviour tests use it too. |

The faulty hosts are exactly a third, which is P2's bound. That exposed a threshold that was off by one.

## Without the fixes

The scenario of 7451c93 ran against the other crates of e1ce96c, for seeds 0 to 399.

| Fault | Seeds that fail | Examples |
|---|---|---|
| A repeated erasure root hides shards | 20 | 20, 65 |
| A read by segments root fails | 32 as unavailable, 11 as an invalid encoding | 72, 96; 50 |
| A late guarantee gets a certificate | 17 | 16, 24 |
| A second report disputes a package | 62 | 3, 8 |
| An audit accuses an honest importer | 17 | 15, 43 |
| Nobody asks the second of three holders | 3 | 92, 170, 354 |
| `missing_shard_count` differs from the disk | 111 | 11, 12 |
| A guaranteed package is reported as rejected | 400 | 0 |

Every unavailable read by segments root followed a forgery or a double replacement. Honest copies
alone caused none, so only a behaviour test covers that case.

## Faults found in the fixes

| Seeds that fail | Fault |
|---|---|
| 39 of 3,600 | "More than a third" was computed as V − quorum + 1, which is exactly a third. Two of six validators confirmed their own late guarantee. |
| 1 of 3,600 | With the same threshold, two of six made a client call a certified package unknown. |
| 1 of 3,600 | **P3.** A guarantor whose disk had failed held only a forged report of a package, and imported from it. |
| 1 of 3,600 | Repair scheduled its next poll by a clock that was ahead, and then never ran it. |
| 5 of 10,000 | A ticket delegation that named a validator index of V or more made its proxy panic. |
| 34 of 10,000 | A replaced validator was not allowed to ask for confirmations, so it never finished syncing. |
| 2 of 10,000 | While a third of the validators were silent, an uncertified second report counted as possibly certified and disputed its package. |

The next 10,000 seeds had two failures. One peer that withheld a schedule record failed a lookup (seed 7459), and
the observer took an assurance of a forged report for one of the real package (seed 6143). Seeds 0 to 9,999 are
clean at cf5d8b1.

## Wrong guesses

- The lottery was at first left out as too expensive. It runs in about one seed in twelve, and found the panic.
- One of the 10,000 seeds reported a lost shard, and the observer was wrong. A killed process ran one
  task once more, and its assurance was recorded although its socket was gone. In another run,
  a shard was damaged in the 3 ms between its verification and the reply with its assurance.
- The goal was 10,000 seeds in ten minutes on 32 cores, or 1.9 CPU-seconds each. They take about 3.
  The profile is flat: QUIC and the transport 26%, allocation 16%, Ed25519 10%, Tokio 8%.
