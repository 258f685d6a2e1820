# Recovering from overload

## Problem
`scenarios/outage.toml` stops certificates for seven slots and then restarts 340 of 1,023 validators.
Every invariant held in every run, but after the restart the network made no more receipts at all.
Normal load takes a little over half of the machines' CPU time. The restart adds 290,000 handshakes and a
five-slot backlog, replies become late, late replies look like failures, and the retries keep the
machines saturated after the cause has gone.

## Runs
One run each, so small differences mean nothing. Receipt rates are from the progress lines of one
runner.

| Commit | Change | Machines | Light packages in slot with 340 down | After the restart |
|---|---|---|---|---|
| `b8cab6b` | Relays, with direct retries; repair capped in bytes only | 8 x 8 cores | 97.7% | No receipts from slot 31 on |
| `f6c674c` | Retries stay on relays and back off; takeover is timed by the own third only; a lost relay's successors are probed at once; repair is capped in requests | 1 x 32 cores | 100% | No receipts from slot 33 on |
| `0f5ced1` | Load shedding | 8 x 8 cores | 100% | Receipts resume in slot 37 at 70-130% of the offered rate, but none is inside its slot by slot 43 |

The second change fixed the slots with 340 down: a dead relay had cost a 6 s timeout. It did not stop
the collapse, although it removed the two amplifiers that arithmetic had pointed to (a million direct
retries, and 64,000 repair requests per second). Many small amplifiers remained: each timeout, each
false "unreachable", and the builders' resubmission to the next group.

## Choice
Detect the cause instead of tuning each timeout. A node measures how late its timers fire. Above a
mean of 30 ms it admits one package at a time, postpones retries and takeovers, makes relay rounds
and timeouts four times longer, and defers anti-entropy and repair.

Rejected without a run: refusing packages while an older one lacks a quorum. It needs no clock, but
it would delay the first slot after every short outage of a network that is not overloaded at all.

## Still open
The scenario's `in_slot_min` and `stall_max` for slots 34-43 fail. With about 45% of the CPU time
spare, the restart takes some four slots and the backlog five more, so even a perfect drain would end
near slot 35. Meeting the bound needs a cheaper slot (cheaper handshakes; one signature per batch of
assurances saves only 5%, see `batch-signatures.md`), or serving the newest package first.

A profile during the collapse was flat: 41% in the short pool (signatures, 20% of all samples) and 55%
in the executors (allocation, copies, QUIC).
