# Puts that share a package

## Problem

Each put was one package, so 48 puts of 1 KB took 102 s on a core that admits two per slot. The target is 1,000 per second on one core.

## When a package starts

Only the chosen variant was built.

| Option | Verdict |
|---|---|
| At once, and puts wait only while a core refuses | A burst starts all its packages before the first refusal arrives. |
| One package in progress per core | At 15 ms each, that is 65 per second against a rate of 8, so most would be refused and back off for up to 2 s. |
| **At 8/9 of the rate in the schedule, with everything that waits** | Chosen. A refusal, as on a core that others share, still holds back the next package. |

Small packages are at least 100 ms apart. With 100 cores the schedule would otherwise allow one package for each put, and each costs every validator a write.

A shared package has at most 4 MiB, and at most what the quota admits. The full 12 MB would time out on an uplink that can carry each of its puts.

A put now waits for the ledger, so 1,000 per second are about 2,100 open connections. The limits of 32 puts and 1,024 connections became 8,192 puts with the same 403 MB.

## Measurements

`examples/gateway_benchmark.rs`: 1,000 puts of 1 KB per second for 18 s, each on its own connection, with every hundredth read back. One core of 24 validators, 6 s slots, the dev profile, one host with a load average of 75 to 96. One run each.

| `packages_per_slot` | Packages | Median | Slowest | Gateway's CPU time | Its memory |
|---|---|---|---|---|---|
| 48 | About 130 | 2.1 s | 2.7 s | 5 s | 132 MB |
| 2 | 7 | 3.8 s | 5.7 s | 5 s | 239 MB |

No put failed. The highest rate was not searched for.

## A repetition

Three more runs of that benchmark, on a host with a load average of 200 to 700. The first ended with a reset connection: the listen backlog was Tokio's 128, which a stall of 130 ms fills. It is now 8,192. The second, beside six tests on processes, reached the limit of 8,192 waiting puts and got 429. The third carried all 18,000 puts with a median of 2.4 s, a maximum of 5.0 s and 184 MB.
