# Checking the promises against validators that lie

## Problem

The [black-box check](scripted-checks.md) stopped, paused and wiped validators, but each one that answered told the truth. Only the
simulation and the testbed sent false messages, and both are built from the node's own types. No run had more than a few dozen
schedule records, a quota or an announced address.

## What is promised, and what was unchecked

| Promise in the design or the manual | Profile |
|---|---|
| P1: no signature on an unauthorized package; no assurance of a guarantee without two current guarantors | `liars`, `liars-relays`, `liars-third`, `liars-retired` |
| P2: exact reads with a third of the assurers lying; `list` and `follow` omit nothing; certified data is never unknown | The same |
| P3: false shards, proofs, imports and mappings are never used | The same; `liars-retired` has a lying predecessor |
| P4: a delivered ticket is in every pool, although proxies drop it and forge acknowledgements | `liars-lottery` |
| P5: false statuses, certificates and refusals change no outcome; colluders get `ReportMismatch` | `liars` and its variants |
| An expired package gets no receipt, although a group withholds its guarantee and releases it while the slot closes | `liars-expiry` |
| A retired key's statement does not count; a retired authority key is rejected by `verify --online` and `--records` | `liars-retired`, `years` |
| Old receipts verify, and new clients and wiped validators catch up, after 4,400 records and about 400 replacements | `years` |
| No command overwrites a key, a network file or its input; invalid configurations and edits are refused; a quorum survives any edit | `slips` |
| A validator moves with `public_address`, also after a wipe, and can withdraw it | `addresses` |
| A builder stores at most 1.7 quotas, and leaves its neighbor the core | `quotas` |

## Design

`checks/blackbox/mock` was written from docs/protocol.md and JAMNP-S, without reading the Rust source. One process holds all the
mocks' keys and an authorized builder's key.

| Question | Choice | Rejected |
|---|---|---|
| Where do plausible answers come from? | A mock asks a real validator, and alters the reply. | A real validator behind a proxy. It dials its peers itself, so their streams would bypass the proxy. |
| Which lie is sent? | All mocks send one variant for five slots, and a quarter of the replies take the rarest variant. | Independent choices, which almost never add up to a threshold |
| How do colluders get a false report certified? | Random shards under a correct erasure tree, offered over CE 135 and 137, which are fixed. | An erasure coder in the check |
| What counts as sent? | A reply that was written while the peer still read, or a request that the peer ended. A false bundle counts only with the expected reason. | Counting attempts |
| How can three years pass? | The network is created under libfaketime, and gives real receipts. The check then signs the records that lead to today. | Signing all old receipts in the check, which would not test the real ones |

A run fails if one of 16 to 18 streams carried no false message. In `liars-control` seven of nine validators are mocks, and the check
must report a wrong result, a denial, a failed read and an omission.

## What the runs found

**Retired keys gave final answers.** In `years`, five of the six keys in `network.json` belong to mocks, which say that a year has
passed and that there are no further records. With the sixth validator paused or wiped:

- `list` exited with 0 and omitted every certified package, and `fetch` said that certified packages were never guaranteed.
- `follow --cursor` exited because its cursor had supposedly left retention.
- A wiped validator called itself synced in a slot of the next year. It signed none of the next 650 receipts, and `status` showed
  no fault.

The cause was one: a quorum was counted in the last known roster, although its records had ended years before the local time.
Two retired keys beside two current ones (`liars-retired`) could do none of this, so a bound of a third on all keys hides the fault.
`years` passes since final answers need a record that covers the local time. Its wiped validators are complete in 3 to 4 s.

**Long-lived clients keep silent connections.** A real validator that restarts resets its old connections, which hid this. When mocks
replaced killed validators, `follow` and the authority sent them no stream for 85 s. When the mocks in turn vanished, `follow` saw
six of nine validators for over 200 s, although all were back, and in one run the authority let the schedule end. The second fault came
in 2 of 7 such runs: a silent connection was kept for 300 s. A client now closes it when its streams fail (4da637f).
`liars-vanish` has the steps that led to it.
The other profiles stop a validator with SIGTERM, so that those clients do hear its mock.

No profile fails reliably without that fix: `liars-vanish` also passed on a binary that lacked it.

**Open: a read by package hash can fail beside colluders.** On 0.2.0 with seed 19, `liars-retired` failed 1 of its 580 final reads with
"too few validators answered the lookup", after 2.3 s. All seven real validators were up, and two current mocks had distributed two
reports that repeated the hash. The manual says that such a read only takes longer. No answer was wrong. The validators logged overload
at about that time, since twelve profiles shared the host, but no experiment shows that to be the cause. The run before it passed.

One cause of that error was then reproduced in the simulation: a second report that few validators hold, beside silent validators that
might hold it. The client gave up after one survey. It now repeats an undecided survey until its timeout. The trace does not show whether that was this run's cause.

## Wrong guesses

- I expected the faults in seals and listings, which had changed most. Thousands of false ones per run changed no answer.
- The first run served only 15 false statuses, because clients choose the guarantor that answers first. The script now pauses the
  mock's co-guarantors while builders start.
- The mock's first CE 134 lacked the shard count, and every false bundle was refused as malformed. The check passed on that until it
  required the reason.
- `follow` printed two reports that the mocks had only listed and never pushed. They were validly signed within their window, and
  syncing validators had pulled their shards, which is a distribution. The check now counts that, and still forbids later ones.
- In the first whole run on 0.2.0, three profiles failed their own control. The falsified history removed the receipt of the work
  whose abandoned package it also called certified, and the two cancelled. Each falsification now has a work of its own, and the
  three saved traces passed when they were judged again.

## Not covered

Mocks never sign a true report, so they cannot withhold a guarantee that an honest guarantor has co-signed. They send no false parts
within a group (CE 202, 245 and 246), no false parity, and nothing to the Python client or over JSON-RPC. Networks have 6 to 12
validators, so sampled lookups are not reached.
