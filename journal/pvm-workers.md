# PVM programs in worker processes

## The problem

A review of 6912f48 found five faults with one cause: programs ran in `polkavm`'s own sandbox, or on the validator's threads.

- The interpreter and the recompiler gave different reports for a stack that is not a power of two, and elapsed time chose between them.
- A SIGSEGV or SIGILL from outside became a certified `Panic`.
- A killed sandbox left a thread spinning, and a host call needed a second CPU.
- The timeout was per item, and nothing could pause or cancel a program.
- The validator's allocator kept 1.7 GB of a program's memory.

## One report

`polkavm` 0.38.1 fixes `stack_resize`. `jam-program-blob-common` depends on 0.37 only through a default feature, which converts a blob in ten lines, so the feature is off. The other changes from 0.37.0, all read:

| Part | Change | Effect here |
|---|---|---|
| Interpreter | A branch's targets are compiled when first taken | None on results |
| Interpreter | Fixes to the cache's size limit, and to an entry inside an instruction | Neither is used |
| Recompiler | Tolerates offline CPUs, and CPUs without an L3 cache | Only the sandbox that is no longer used |
| Linker | No longer folds a load from relocated read-only data | `cargo-jam-build` 0.1.29 keeps 0.37. A wrong blob is wrong on every backend. |

The seeded programs had 4 KiB of data and no stack, so they could not find the fault. They now vary all four regions, and access their ends and the powers of two, also through host calls and an inner machine. On 0.37.0, seed 0 fails, as does seed 3 of the corrupted programs; in a test build the fault is an overflow in the interpreter's stack arithmetic.

The hashes in `seeded.rs` come from the recompiler of 6912f48. With `PVM_SEED_COUNT=50000`, all 100,000 programs, half of them corrupted, had the same result, gas and exports on that recompiler, in a worker and in the interpreter. One of them had first found an overflow in the in-process sandbox's check of a range that ends at 2^32.

A wrong guess: the interpreter has a path from a refused allocation to a trap. Only its configured limits reach it, and none is set; a failed allocation aborts the worker.

## Starting a worker

Library users must not have to change their `main`.

| Option | Verdict |
|---|---|
| `fork` alone | The child would hold the key. Not built. |
| A second executable | Every user would have to install it, or a build script to embed it. Not built. |
| `/proc/self/exe`, and a constructor in `.init_array` | Chosen. From a shared library it would start the wrong program, so that case interprets in process. |

Each item has its own worker. A pool would save a few milliseconds and the compilation, but would need a protocol for resets, and would keep memory. The module caches went with it.

The filter is installed with `prctl`, because systemd 252 kills a process under `@system-service` that calls `seccomp`. No namespaces are needed. `MemoryDenyWriteExecute` had to go, because this recompiler makes its code executable with `mprotect`.

## Host calls

The first version ("Run PVM programs in confined worker processes") used `polkavm`'s standard layout. Its in-process sandbox changes the protection of the 16 MiB argument region three times per host call. A test of 2^21 calls took 19.3 s. With dynamic paging and the same addresses mapped by hand it took 1.3 s, half of that in the interpreter (one run each, on a loaded shared host). The interpreter keeps the standard layout, since its pages would be a `BTreeMap`.

## Memory

The largest program that could be constructed has 3.55 million one-byte basic blocks, runs 3.5 million more in an inner machine, and fills 254 MiB. Its worker peaked at 762 MiB, before `peek` copied in parts. The limit is 1 GiB, so that no package of an earlier release fails its audit. A limit nearer to the 256 MiB of ordinary programs would need a limit on basic blocks, which would change reports.

## The systemd unit

The host does not boot with systemd. `systemd-analyze verify` accepts the unit. `@system-service` and the namespace restriction were applied with `libseccomp`, as `nobody`: a devnet certified a program of 3,072 exports with no warning. With `mprotect(PROT_EXEC)` denied too, `coreguard run` logged the warning and used the same gas. The unit's mount restrictions were not applied.

## The testbed's program

Its first version used `jam-pvm-common`, and had 7,969 bytes. 3,072 imports leave 4,224 bytes of a package for everything else, so `full-size-pvm` could not be built. With raw host calls it has 1,399 bytes.

## Measurements

On one CPU of a 32-core VM, `coreguard run` took these times, with the worker's start, in three alternating runs. Gas was equal on both backends.

| Program | Recompiler | Interpreter |
|---|---|---|
| 690 million instructions, which is nearly all gas, and 3,072 exports | 187, 93, 102 ms | 1,779, 1,748, 1,878 ms |
| `publish`, 12.6 MB | 39, 45, 37 ms | 52, 59, 62 ms |
| `hello` | 4, 3, 3 ms | 2, 2, 2 ms |

`full-size-pvm` ran on one host at full size, the same VM. Its limit is 700 ms of p99 beyond the planned 500 ms of refine. Every package was inside its slot in every run.

| Build | `data` | `imports` | Verdict |
|---|---|---|---|
| Before the CPU queue | 686 | 669 | Passed |
| With it | 654 | 698 | Passed |
| With it | 645 | 655 | Passed |
| With it | 728 | 692 | Failed |

So it has no margin. A refine took about 577 ms of CPU time at the median, and up to 645 ms in the slowest packages. Sharing the bundle and the exports costs about 23 ms, of which 14 are the kernel's allocation of 25 MB. Populating the mapping first, or writing the exports with `pwrite`, changed that by under 3 ms in a microbenchmark, and neither was adopted. The rest was not separated: the program reads and writes 25 MB, and its rounds are calibrated on an idle host but run beside 23 others. The next thing to try is to keep the memory file between packages, or to receive the bundle into it.

## Under a real systemd

systemd 252 ran as PID 1 of private PID, mount, network and cgroup namespaces, with both units of `deploy/`: the validator's
unchanged, and five copies with other paths. A PVM publish of 12 MB and a `compute` program were certified, each guarantor had a
worker with native code mapped, no log said that the recompiler is unavailable, and all seven services stopped cleanly.

## Keeping the memory file
The validator now keeps one memory file, of 26 MB at most, for the next package, and the worker maps its exports in groups of pages. A worker can thus see an earlier package's bundle and exports, which are public.

With six validators on an 8-core machine, the kept file cut the validator's own CPU time for a maximum package from 49, 49 and 51 ms to 39, 38 and 38, in alternating runs. The p99 did not change beyond its spread:
505, 505 and 527 ms before, and 534, 565 and 460 after. A worker with no rounds then took 35 ms, of which the kernel had 15. The gain of mapping in groups was not measured by itself.

The rounds are calibrated once per run, which moves a refine's CPU time between 450 and 580 ms. That is as much as the margin of `full-size-pvm`, and a run that calibrates on a busy host passes too easily.

## Nothing of an earlier package
No program could read the kept file's old bytes: an export overwrites its whole segment, and the bundle is a slice. But `polkavm`'s sandbox is not the boundary, and code that escaped it had the last package's exports
and the rest of its bundle in its mapping. Those are not public if that package was never certified.

Zeroing them would cost a further pass over 12 MB. Instead the worker maps only the bundle, privately, and the file is cut to the bundle's end. It writes its exports to the descriptor, which seccomp keeps it from reading and
`RLIMIT_FSIZE` keeps below the bundle. The parent reads no further than the worker wrote.

## What a worker costs
Six validators on a busy host ran maximum packages with no rounds, under `perf`. Before the change above, a refine took 38 ms of CPU time, and 8 ms with the native program. The guest's own code had about 9 of those ms, the copies in the worker 6,
those in the validator 8, and the kernel's mapping, start and exit the rest. Compilation was below 1 ms.

In three simultaneous pairs, a refine took 33 to 41 ms before the change and 35 to 39 after it, so it costs nothing and gains nothing. With `--slots 9`, one run each in sequence on a busy host and a tmpfs,
`full-size-pvm` had a median of 563 ms beyond its refine and a p99 of 694, and `full-size` 552 and 761. So the PVM is no longer what decides that scenario's verdict.
