# The cost of a seed

## Problem
Once the random scenario checked final answers, a seed took 6.6 CPU-seconds in place of 3.2, or 180 core-hours for 100,000.

## Where the time went
In seeds 0 to 31, the follower's polls for live packages were 56% of all streams: 24 per slot, each to three validators per core.
Ring proofs, which 8% of the seeds make, were 13% of the CPU time, `malloc` 10%, and Ed25519 checks 4%.

| Change | Gain by itself, from `perf` shares unless stated |
|---|---|
| 31 seeds in 32 draw a poll interval of half a slot to two slots | About a quarter, estimated as the remainder |
| Ring commitments and proofs are cached per process (`protocol::memo`) | 13% to 2.4% in a long run |
| Signature checks are cached | 4.1% to 0.8% |
| mimalloc | 10.5% to 7% |
| Profile-guided optimization, which is not in the repository | 17 to 26%, measured, with equal digests |

A validator that proves a ticket again must get other bytes, as it does in production. The cache therefore keys a proof by how often
the run has asked for it. Cached signatures are checked singly, so the simulation no longer runs the batch equation, which has unit tests.

These are CPU-seconds per seed without LTO, in three runs of 24 to 40 seeds. The three builds ran at the same time on a loaded 32-CPU host.

| Before | After | With profile-guided optimization |
|---|---|---|
| 8.6, 9.0, 7.1 | 5.5, 5.0, 5.2 | 4.1, 4.3, 4.0 |

## Wrong guesses
- I expected signatures to dominate, and a gain of several times. The rest is flat: QUIC and the transport take 30%, and no function more than 5%.
- I then suspected the large packages or the reads. Without large packages, 32 seeds took 117 s in place of 124; without medium ones 115;
  without the reads that must succeed 117; without the others 110; without the follower 103; and without all five 88. A seed sends about
  150,000 datagrams, and fewer would mean fewer simulated slots.

A TLS provider without cryptography could save 10%, and was not built.
