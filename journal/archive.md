# History beyond retention

## Problem

After 28 days a rollup's first blocks are gone, so a new node cannot sync. An archive has to be a store that nobody trusts, although the voters that signed its proofs retire.

## What makes an old event true

Only the chosen variant was built.

| Option | Verdict |
|---|---|
| Its finality proof, as `verify` checks it | 683 retired keys and the store could forge the order, and so fork a late node. |
| Only a Merkle path to the present head | No keys, but an archive that stops for two retention periods loses the path, even if no validator has changed. |
| The writer signs all events again after each replacement | Validators no longer have old events, so they cannot prove them. |
| **The stored signatures while 683 signers are present validators, and otherwise the path** | Chosen. It is the rule for every other head. Falling back from a missing path to retired signatures would let the store force that. |

The path needs no inner nodes. Each record has the peaks before its event, so the last event of a trusted peak authenticates the peaks inside it, and at most one record for each bit of the count leads to any event. That makes event 2^k − 1 a single point of failure for all earlier ones, so each record repeats its predecessor's event.

The cost is a limit: after a pause of two retention periods and a replacement, earlier packages can be read only by receipt.

## Objects

One record for each event, and one object for each package, which any writer may repeat. Pages of events would save puts, but a slow writer could replace a page by a shorter one. The progress is only a hint with a checksum, and is rebuilt if it is damaged.

A published file's bundle repeats its exports. The writer keeps only the package if it can restore the bundle from them, so 1,025.6 MB of inputs in 1,663 packages took 1,053.7 MB, and their records 3.2 MB.

## What `object_store` 0.14.3 does

Read in its source.

| Assumption | Fact |
|---|---|
| A put to a directory is durable | Only `with_fsync(true)`. The root's own creation is ours to sync. |
| No credentials mean no signature | It asks the instance-metadata address. We send unsigned requests instead, unless `AWS_METADATA_ENDPOINT` is set. |
| The timeout measures silence | It is 30 s for the whole request, which 25 MB exceed below 7 Mbit/s. |
| A range after the end is empty | It is a generic error, so a truncated object would look like an outage. We then ask for the size. |
| `aws-core` is the smallest S3 feature | It does not compile. `aws-base` does, and `aws` would add a second provider to rustls. |

Only `coreguard-archive` depends on it, so the testbed, the Python module and the node's library do not link it. The `coreguard` binary does, and that is also the validator.

## Faults found

- The search for a follower's start took an unreadable event as early. One gap then hid all the history before it, which the test of expired history showed. The search now tries both sides.
- On paper: any validator may skip the events of expired packages, and the writer believed the first. That would have unlinked all earlier history. It now needs 16 refusals, or those of all validators.
- On paper: `--verify` replaced a damaged record by a fresh one without the report, which had expired. It now keeps such a record.
- On paper: asking the archive before the strict rules would have turned a 418 for an ancient event into a 404 that stalls the chain.
- A second reader found four more: `proof` trusted retired signatures, a validator one block behind looked like a fork, a real fork went unnoticed because only counts were compared, and a store could invent a dispute.
- An independent test found that every get of version 1 failed once the schedule had ended and one validator was down, because a read of the ledger needs all of them to confirm that end. Gets, proofs and the writer now use the last roster for one retention period, as a count of holders does, and take only "certified" from it. Retired keys could then have an input served that others reject, which version 0 always allowed. The final order still waits.

## Times

One host with a load average of 90 to 800, the dev profile, six validators with slots of 500 ms. S3 is MinIO behind a proxy that adds 20 ms. Reads are after the events were deleted and a validator was replaced. Ranges are over the medians of two or three runs.

| Call | Directory, first version | Now | S3, first version | Now |
|---|---|---|---|---|
| Get of 1 KB | 2 to 5 ms | 2 to 8 | 202 to 211 | 106 to 121 |
| Get of 12 MB | 18 to 24 ms | 19 to 35 | 163 to 166 | 144 to 162 |
| `fetch file --package`, 1 KB | 944 to 957 ms | 57 to 71 | 1,082 to 1,089 | 165 to 198 |
| The same, 12 MB | 964 to 972 ms | 82 to 115 | 1,112 to 1,126 | 225 to 273 |
| `fetch file --receipt`, 1 KB; 12 MB | 12; 35 ms | 12; 34 | 41; 66 | 49; 101 |
| `fetch bundle`, 12 MB | 70 ms | 72 | 96 | 120 |
| `proof` | 45 ms | 73 | 116 | 144 |
| `follow` of 1,580 packages | 0.3 s | 0.4 | 3.9 to 4.2 | 4.2 to 5.8 |
| `fetch file`, 1 GB | 0.6 s | 0.6 to 0.8 | 1.7 to 2.1 | 2.8 to 4.9 |

The worst gap was the second that validators take to deny a hash, so the lookups now race. The other was one round trip for each step of the path, whose indices are known in advance. Each change affects its own rows. The later runs shared the host with a build, and the last four rows, whose data path did not change, are slower in them. Three alternating runs on S3, on a still busier host, gave 355, 375 and 393 ms against 196, 185 and 153 for the get, and 1.7, 2.6 and 1.5 s against 0.47, 0.33 and 0.46 for the fetch.

Copying 1,580 packages of 1 KB took 1.6 s to a directory in memory and 5.4 s to MinIO, and 1 GB took 9.5 and 9.6 s in at most 151 MB. With the delay, those 1,580 and two packages of 12 MB took 19 s. Each is one run. On that network, `submit` of 1 GB to one core took 29 s and 202 MB, and reading it from the validators 3.3 s and 115 MB.

Nothing was run against AWS, over TLS, or with 1,023 validators.
