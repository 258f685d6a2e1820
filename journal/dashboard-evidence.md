# What the dashboard may claim

## Problem

The page inferred more than a validator knows. On devnets of six validator processes:

- A validator that was not a guarantor showed a green "On time" for any guarantee that it stored within
  the slot. It never sees assurances, so it did the same for a package without a quorum.
- After a restart, a package that was certified during the outage showed as "Late by 1.37 s".
- A core with two dead guarantors looked idle.

## Options for learning whether a package is certified

The counts are computed for 1,023 validators and 341 busy cores. Only the last option was built.

| Option | Cost |
|---|---|
| Guarantors send each certificate to all validators | 341 receipts of 141 KB, or 48 MB per validator and slot, and a protocol change |
| The page checks every package in the grid | At least 341 × 683 = 233,000 requests per slot for each open page |
| The page checks the cell that the operator selects | At least 683 requests per package and selection |

## First decision

A cell is green only with evidence: the validator's own timeline as a guarantor, or a certificate that it
collected on request. Most cells of a healthy network are therefore blue, "Guaranteed, not confirmed".
A failed check is shown with its slot and is not stored, because the quorum may come a moment later.

A core is stalled if two guarantors are unreachable, not merely disconnected: a starting validator is
disconnected from everyone. Stalled cells count against the on-time ratio.

The history is not rebuilt from the store after a restart, since the store has no arrival times. Earlier
cells are "Not observed", and selecting one lists its packages through the client.

## Wrong guess

A guarantee's `slot` looked like the time of signing, which would have dated a backfill. It only
identifies the group's term. An arrival counts as backfilled if that slot precedes the end of the
validator's last sync, or if the guarantee's distribution window has ended.

## Second decision: one state, one verdict, and surveys

An operator's trial found the page wrong again: "On time 100%" without a quorum, green with a third of the
disks failing, and one package as Failed, Late and Certified at once. The causes were common to all of them.
Four functions each derived a state from part of the evidence, unconfirmed packages counted as on time, and a
check on request came too late: in an outage, no quorum is left to ask.

Now `Evidence::derive_state` and `Health::assess` are the only places that decide, one call returns the grid
and the details from one locked history, and the page only words the result. Three RPC methods and the page's
queue of lookups are gone. The new evidence is the validator's own store, and a survey of the peers (CE 230
and 232) over its existing connections. The costs below are computed, not measured.

| When to survey | Cost at 1,023 validators | Result |
|---|---|---|
| Every package, every slot | 12 MB per validator and slot | Not built |
| Only while the page is open | None otherwise | Not built: an operator opens the page after the outage has begun |
| 64 packages every 6 s while it is open, and otherwise every V/2 seconds | 2.4 MB per survey; 2 peers a second while closed | Chosen. It covers every package of a small network, and a sample of a large one. |

Four holders and two silent validators of six look the same for a package that was certified before an outage
and for one that was sent during it. The state is therefore "No quorum" only if enough validators deny the
shard, if the guarantee arrived in a known outage, or if the validator's own attempt ended without one.
Otherwise it is unknown, and a later confirmation does not count as on time.

Behind a proxy, `Origin` cannot be compared with `Host`. `Sec-Fetch-Site` is sent only to HTTPS and localhost,
and accepting a listed name on any port would admit other origins. A JSON content type needs a CORS preflight,
so it proves the same origin, and the listed name excludes DNS rebinding.

Wrong guesses:

- That only calls carry `Origin`. Chromium sends it for module scripts too, so the page stayed blank behind nginx.
- That killing two guarantors yields a package that the next group signs. The builder waits for the rotation and
  anchors there. The test makes their disks fail instead, with `prlimit --fsize=0`.

## On a real network of 341 cores

One run: 1,023 `coreguard node` processes of a release build on four 8-core VMs, with 6 s slots and no lottery, and headless
Chromium on validator 0. The CLI submitted up to 172 packages of 1 KB per slot. The mesh took over a minute to form, and the
validators used about 25 MB each. The table has validator 0's QUIC traffic and CPU time per 6 s, over 24 s after the load.

| Page | Sent | Received | CPU time |
|---|---|---|---|
| Closed, between two idle surveys | 2 kB | 2 kB | 25 ms |
| Open, with more unconfirmed packages than a survey covers | 1,858 kB | 134 kB | 178 ms |

The page rendered in 0.5 to 1.0 s, and a lookup took 0.2 to 0.3 s. Each of its calls returned 93 kB in 9 ms, and 188 kB in an outage.
With 199 validators killed it said *Degraded* and named the stalled cores with their slot of resumption. With 363 killed it said
*No quorum* and *Halted*. Nothing overflowed at 390 px, and there was no script error. As computed, the surveys do not keep up
with a loaded network: 773 of 1,176 cells were still "Guaranteed, quorum unknown".
