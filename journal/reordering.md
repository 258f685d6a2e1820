# Reordered packets

## Problem
`scenarios/jitter.toml` with `--mtu 1452` delays each datagram by up to 10 ms and drops none at random. Validators
declared 30% of their bytes lost, and 77 of 80 packages got no receipt. The emulation is not the cause: on the network
crate's separate simulator, the same jitter made one 12 MB transfer take 26 s in virtual time.

## Cause
At 500 Mbit/s, 10 ms is over 400 packets. The source of quinn-proto 0.11.19 has these limits. Their separate effects were not measured.

| Limit | Where | Configurable |
|---|---|---|
| A packet is lost once one 3 numbers later is acknowledged, or any later one after 9/8 of the RTT. | `detect_lost_packets` | Before the handshake only |
| The receiver discards a packet that is over 128 numbers late. | `Dedup` | No |
| An acknowledgement keeps only the newest 64 ranges. | `MAX_ACK_BLOCKS` | No |
| A stream with over 1,024 gaps closes its connection. | `Assembler` | No |

Our congestion controller cannot tell these losses from real ones, and lowers its rate.

## Options
- **Higher loss thresholds** (not built) leave the receiver's limits, and delay every real retransmission.
- **A fork of quinn** (not built) needs a wider window and adaptive thresholds; see its issues 2710 and 2711.
- **A reorder buffer before quinn** (chosen) avoids all four limits and changes nothing on the wire.

Packets that follow a gap wait until it is filled or times out. The timeout is zero until a connection sees a gap filled late.
It is then twice the longest such delay, from 2 to 50 ms, and returns to zero after a minute without similar reordering.
A wrapper of the packet key supplies the packet numbers, so only authenticated packets are buffered or change the timeout.

## Measurements
`examples/wan.rs --slots 5` in virtual time, with `--loss` and `--jitter-ms`. Median milliseconds and bytes declared lost,
as ranges over seeds 1-3.

| Link | Transfer | Without the buffer | With it |
|---|---|---|---|
| 10 ms jitter | 12 MB, 15 ms | 36,103-37,042, 17-18% | 233-235, 0.00% |
| 10 ms jitter | 12 MB, 85 ms | Fails: "too many gaps in stream buffer" | 303-304, 0.00% |
| 10 ms jitter | 341 x 77 KB, 3 regions | Not reached | 643-644, 3.4-3.7% |
| 10 ms jitter, 1% loss | 12 MB, 15 ms | 36,525-38,205, 17-18% | 277-283, 1.0-1.1% |
| 1% loss | 12 MB, 15 ms | 233-236, 1.0% | The same |
| 1% loss | 12 MB, 180 ms | 609-650, 1.0% | The same |

Without jitter, at 0.01% and at 1% loss, the output for all 11 cases is identical for each seed.

`jitter.toml` with the buffer: one host at full size, a development build, 32 CPUs shared with other work. Lost bytes and
packages inside the slot are for slots 2 to 8. **Only the last of five runs met both bounds.** A run on an idle
host has yet to show whether the wait for the CPU is the only reason.

| Load average at the end | Receipts | Declared lost | Inside the slot | Median data package's wait for the CPU to refine |
|---|---|---|---|---|
| 158 | 80 of 80 | 1.99% | 17 of 56 | 2,251 ms |
| 88 | 80 of 80 | 1.00% | 28 of 56 | 1,718 ms |
| 77 | 80 of 80 | 1.69% | 54 of 56 | 1,290 ms |
| 90 | 80 of 80 | 3.06% | 41 of 56 | 1,210 ms |
| 63 | 80 of 80 | 0.90% | 56 of 56 | 430 ms |

## Costs
- A buffered packet is copied and decrypted twice. `network-cpu.md` has the cost.
- A connection's first reordered packets are still declared lost. This probably explains the loss on 341 new connections.
- On a path that both reorders and loses, a retransmission is later by up to the timeout.
- The buffer protects only data sent to this implementation, and only against reordering of up to 50 ms.
