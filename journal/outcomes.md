# The outcome of a submission

## Problem
The client reported `Rejected` after two permanent refusals. A refusal says what one guarantor does now, and nothing
about what an earlier attempt, group or process achieved. A certified package that was resubmitted after its signing
window was "rejected", with the advice to anchor it again, which published its block twice. Every obstacle that lasted a
whole window also ended in `StaleAnchor`, which hid the rate limit, full disks, a wrong clock and unavailable imports.

## Options for the verdict
Only the chosen option was built. The others fail by the counterexamples given.

| Option | Result |
|---|---|
| `Rejected` if a lookup then finds nothing | A lookup proves only that there is no certificate now. Two guarantors behind a partition hold a guarantee and all its shards, and an unknown import can appear within the window. |
| `Rejected` if every validator denies it after the last push | With full disks, a guarantee reaches the builder and no store. Denials can prove "no receipt", but never "no guarantee". |
| Ask guarantors for their signing logs | Needs a new stream, and a log that is pruned or on a replaced disk proves nothing. |
| Three outcomes | Chosen |

- `Rejected` rests on no validator's word. The client checks the bytes and the rosters of the whole window itself.
- `Expired` claims only that there is no receipt, which is what anchoring again needs. It takes denials from a quorum
  that includes all guarantors of the window, each made after the last push and before the end of retention by that
  validator's own clock. Two of each group would not do: the third can hold another's signature, and with it a guarantee.
- Everything else is unknown.

The cost is time. An unsent package expires 20 slots after its anchor with JAM's parameters, and not at all while one of
its guarantors is down. An unknown import and a wrong extrinsic still fail within seconds, but as unknown outcomes.

## Options for resuming
| Option | Result |
|---|---|
| Search the core's listing for equal work | Cannot tell a retry from a deliberate second publication, and misses a package in flight |
| Treat an existing receipt file as done | Misses the crash before it is written, and a run that renews retention would silently do nothing |
| Save the package's bytes | 12 MB and an fsync per package |
| Save core, anchor slot and hash | Chosen: signing is deterministic, so one line restores the bytes |

A journalled package is anchored only once two guarantors answer that they sign, which costs one round trip. Otherwise a
run against a stopped network, or with a clock an hour ahead, would leave an entry that blocks the next run until it expires.

## Anchoring again after a restart
Two `AnchoredBeforeStart` refusals were taken as proof that no pair had signed. If both signers lose their disks during the
submission, they refuse a package that they have certified, and the simulation then published the block twice.

| Option | Result |
|---|---|
| Look the package up first | The third guarantor may hold a guarantee that it has not scattered yet. |
| Never anchor again before expiry | Chosen for `submit_resumable`, which must also withstand a guarantor that lies. A package in flight during a restart of all validators then takes 20 slots. |
| Ask the group before every anchor | Costs each package a round trip, and leaves the same case open |
| Require that both processes are older than the first attempt that may have been admitted (CE 249) | Chosen for `submit_work` |

## The journal's cost
A small `submit` of a development build once took 37 to 43 ms where 0.1.0 took 20 to 25. That was not reproduced, and 0.1.0
was not run again. With release builds on a shared host, the median of 41 runs was 18 ms, and 15 to 17 ms with the journal on a
tmpfs. A duplicate probe, a custody request in each probe and the fsync after the removal were not needed. Removing them
changed nothing on loopback, and saves one round trip elsewhere.

## Measured
In the simulation, with 9 validators, 100 ms slots, a 50 ms round trip and 150 packages in 1.5 s, the old client
reported a failure for 2 packages that were guaranteed, and the new one for none.

## Wrong guesses
- Without added delay that overload did not reproduce the fault: an attempt has to be in flight when the window ends.
- The latest specific refusal was first taken as the cause. With full disks, each retry creates a new job, so the retries
  exceeded the admission rate and the builder was told about the rate limit.
- The first resume continued every journal entry. An entry that was abandoned for a later anchor could then be certified
  by the next group, beside its replacement.
