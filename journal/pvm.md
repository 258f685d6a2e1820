# PVM programs

[Workers](pvm-workers.md) have since replaced the tiers, the overrun lock and the unit's namespaces that this entry describes.

All figures are from one shared 32-core host with a load average of 40 to 100, and single runs unless a range is given.

## Where the dispatch is

The first idea was to extend `BuiltinRefiner`. But `has_program` sees only a code hash, and PVM programs have arbitrary ones, so it would have had to answer true for everything. A stock builder would then have run a custom native program as `BadCode` and reported a false `ReportMismatch`.

Passing the whole item would have changed the trait, and left a second fault: a builder could attach the preimage of a native program's code hash, and stock auditors would have disagreed with honest custom validators. So `refine_bundle` decides from the package alone, before it asks a `Refiner`.

## Which backend

The first version ("Run PVM programs in refine") always used the recompiler where it was available. It passed every test, because the host had spare CPUs.

`polkavm` 0.37.0 runs native code in another process, and both sides spin without yielding while they wait. On one CPU, each host call waits for two time slices. Starting a sandbox took 117 ms, of which 100 ms is a futex wait that times out, and each further instance took 35 ms.

| Program | Recompiler, 2 CPUs | Recompiler, 1 CPU | Interpreter | Tiered, 2 CPUs | Tiered, 1 CPU |
|---|---|---|---|---|---|
| `hello`, cached | 36 ms | 36 ms | 0.3 ms | 0.2 ms | 0.2 ms |
| `publish`, 12 MB | 218 ms | over 15 s | 26-45 ms | 38 ms | 37 ms |
| 10^9 arithmetic instructions | | | 2.7-3.1 s | 0.41 s | 0.58 s |
| The same after 100 host calls | | | 2.9-3.3 s | 0.28 s | 3.4 s |
| Endless `jump`, all gas | 0.22 s | 1.2 s | 1.6-1.7 s | 0.25 s | 0.45 s |
| Endless `gas` calls | 0.31 s | over 15 s | 0.13-0.28 s | 0.39 s | 0.36 s |
| Growing the heap page by page | 0.80 s | | 0.27-0.37 s | 0.81 s | 0.48 s |
| A 3.9 MB blob of one-byte basic blocks | 1.4 s | | 1.4-1.7 s | 2.0 s | 1.7 s |

The recompiler's columns used gas slices of 2^24, and the tiered ones 2^27. The peak resident memory of the calling process over all rows was 396 MB.

The options were:

- **The interpreter only.** It is 20 times slower on computation.
- **`polkavm`'s in-process sandbox.** It does not spin, but the library calls it possibly insecure, and a validator's memory holds its key. It was not tried.
- **Both backends at once, on two threads.** That needs no heuristic, but three CPUs per program. It was not tried.
- **Tiers**, which were chosen. A program is interpreted for 100 ms, about the cost of starting a sandbox. It then restarts on the recompiler, which is abandoned once it has lost as much time as the interpreter had used. The next attempt comes after four times as long.

Two weaknesses remain. A program with much computation and thousands of host calls runs at the interpreter's speed on a busy validator. And by its source, `polkavm` never checks whether the sandbox is alive while it spins, so killing one costs a thread. A futex wait after a short spin, in `polkavm`, would fix both.

## Bounds

Gas does not bound time well. At the Gray Paper's prices, 5 * 10^9 gas buys 30 million host calls, 160 GB of zeroed pages, or 11,000 calls of `machine` with 4 MB of code each. It also buys 4 GB of heap, and 63 inner machines.

Memory, host calls and inner code got deterministic limits, so that the usual faults still give a JAM error. The rest is left to a local timeout, which is checked between slices of gas and never enters a report. One timeout could not be both short enough to protect the thread pool and long enough for an interpreted program that uses all its gas. So one program at a time may run from 6 s to 60 s.

To test that, core 0 of a devnet got one package per slot for 12 slots, each with a program that zeroes 64 MiB of an inner machine in a loop. The six validators shared six CPUs, slots had 3 s, and guarantors rotated every two slots. The guarantors refused those packages, and 1 MB files on core 1 got their receipts in 89 to 250 ms. No validator exceeded 723 MB.

A wrong guess: a jump table with entries of 0 bytes seemed to let a tiny blob allocate a 256 MB native table. `polkavm` treats that table as empty, and the check was removed.

## On a devnet

Release builds without LTO ran six validators and the builder, with its report check. A file of 12,607,488 bytes was published alternately by the native program and by `programs/publish`, eight times each. The table has the median and range of `elapsed_ms`.

| CPUs for all processes | Native | PVM |
|---|---|---|
| 6 | 268 (216-380) | 332 (287-449) |
| 2 | 357 (280-599) | 464 (359-714) |

On two CPUs, the four runs of the program cannot all overlap. `--file` is also one extrinsic, whose hash is sequential, where native `publish` has 16.

`checks/ledger.py` ran seeds 1 to 3 with 12 validators and 500 ms slots on two CPUs. Each run ended with exactly 100 packages and equal states, in 57 to 65 s, after 6 or 7 kills of the sequencer, 6 to 12 of the follower and 18 to 24 of validators.

## The specification and the library

`fetch` with selector 8 returns the raw authorizer configuration in Gray Paper 0.8.0, but `jam-pvm-common` 0.1.29 decodes a length prefix. The host follows the library, because programs are built with it.

## The systemd unit

`MemoryDenyWriteExecute` was expected to block the recompiler, but the sandbox maps code that is only executable, and the setting stays. `RestrictNamespaces=yes` did block it, and `strace` showed six calls outside `@system-service`.

The host does not boot with systemd. The unit's system call, namespace and memory restrictions were therefore applied with `libseccomp`, as `nobody` and without capabilities. The PVM tests fell back to the interpreter under the old unit, and passed with `REQUIRE_RECOMPILER=1` under the new one. A devnet under the same restrictions started its sandboxes and certified an endless loop. The unit's mount restrictions were not applied.
