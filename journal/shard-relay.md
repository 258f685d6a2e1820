# Push, and relays for small shards

## Push in place of pull
JAMNP-S announces a guarantee (CE 135), lets each assurer pull its shard (CE 137) and sends the
assurance separately (CE 141): three streams and two round trips per shard. One push whose reply is
the assurance is one stream and one round trip. Pull was built later and lost; see
`push-or-pull.md`. CE 135 and
137 remain for standard peers and for repair.

## Problem
The first run of `scenarios/full-count.toml` (commit `577dcc5`, one 32-core host, 8 slots) collapsed:
309 of 2,720 packages got a receipt. All 32 cores were busy, with 1,340 runnable threads and 600
waiting for the disk. The profile was flat: quinn, malloc, page faults, curve arithmetic.

A slot is 340 x 1,023 = 348,000 pushes, and the host has 192 CPU-seconds for them: 550 us each. The
transport's own benchmark needs 133-142 CPU-seconds for that many bare exchanges, mostly to wake a
process whose caches are cold. A light package's shard is about 100 bytes. The message was the cost.

## Options
| Option | Exchanges per slot | Result |
|---|---|---|
| One push per shard | 348,000 | Collapses, as above |
| The same, each process waking at most every 25 ms | 348,000 | 66 CPU-s in the transport benchmark. It delays every thread hand-over and caps bulk transfers, so it could not be a default. Not tried in the node. |
| Persistent streams | 348,000 | 137 CPU-s in the transport benchmark, the same as a stream per request (`persistent-streams.md`) |
| A relay per row, chosen per package | 359,000 | Not built: a relay would see 11 packages per slot and have nothing to batch |
| One relay per row for all cores, forwarding at most every 1/40 slot | at most 52,000 | Chosen |

The first run with relays (commit `aaeaefd`, same host, 7 slots): every package inside its slot, p99
346 ms, 99 CPU-seconds per slot and 41 MB per validator, against 188 and 77.

Alternately, three runs each, on an idle 32-core machine without AVX-512 (`--slots 6`, 2,040 packages):

| | Direct (`3814098`) | Relayed (`aaeaefd`) |
|---|---|---|
| Receipts | 198, 457, 417 | 2,040 in each |
| Inside the slot | 5, 16, 16% | 100% |
| p99 minus refine, slots 3-5 | Unbounded | 526, 621, 609 ms |
| CPU-seconds per slot | 191, 184, 186 | 112, 110, 105 |
| Memory per validator | 69, 67, 70 MB | 46 MB |

## What it costs
- Latency: `assured` takes 121 ms at the median for a light package, most of it waiting for the
  relay's next round. So relays are used only from 300 validators, and `shard_relay = "never"` turns
  them off where validators have machines to themselves.
- Shards over 4 KiB with their guarantee go directly. That bounds a relay at 43 MB per slot, and
  means that maximum packages never use one.
- A dead relay holds up 31 shards until the transport notices, about 1.3 s, once per guarantor.
- Trust: none. A relay can drop shards or return false assurances; both end in another relay.

## What is left
After relays, curve arithmetic is the largest item: about a third of the busy time, in verifying two
guarantor signatures and making one assurance per shard. One signature per batch of assurances would
remove the second part, at the price of a Merkle path per assurance in every receipt. It saved 5% of
the CPU time and was rejected; see `batch-signatures.md`.

## Wrong guesses
- "Whatever a relay misses is pushed directly." That fallback is the design that had just collapsed,
  and an overload triggers it for everything at once. See `overload.md`.
