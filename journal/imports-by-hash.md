# Imports by package hash

## Problem
In `imports-by-hash.toml`, 297 healthy validators gave 544 receipts for 2,700 packages, and none within 1 s. By segments root, all were on time.

Each guarantor asked 128 random validators for a hash, on streams: 24,000 lookups per second. That filled the host's CPUs. A late reply then doubled the sample, and after 900 ms the guarantor surveyed all validators, so the lookups rose to 134,000 per second, beside 149,000 surveys.

The poll cannot simply go. A report with a receipt may be unknown to the importer and to the ledger, and only answers that follow the child's arrival show it (`repeated-keys.md`).

## What changed
| Change | Effect |
|---|---|
| The sample grows only for validators that are unreachable, or silent after half have answered and the replies have stopped. A poll that reaches its deadline is refused, and starts no survey. A poll of all validators also waits while replies arrive. | With replies after 0.6 to 3.5 s, a poll costs 35, 80 and 96 lookups among 36, 297 and 1,023 validators, and no survey. |
| The first sample is the smallest of eight sizes that tolerates two slow validators: 80, and 96 among 1,023. | It was 128. The bound of 2^-40 is the same. |
| The parent's package and segments are fetched during the poll, from the stored guarantee. They are used only after it. | One round trip instead of three. From the end of the poll to the imports, the median is 0.1 ms, against 38 ms by root. |
| The poll uses calls. One datagram names the known report of each hash, and the peer answers from a table in memory, on its executor. Any other case is a refusal, and then a stream. | See the table below. |
| No poll for a closed slot whose certified reports are stored, unless a pending report of that hash is absent. | No request. The scenario's parents are too young to gain from it. |

## Results
One host with 32 cores and nothing else, without LTO, `--mtu 1452`. The first row is the earlier single run of e94e9b63. The rows with calls also have that day's changes to pushes and commits, which did not alter the run by root.

| Imports | Within 1 s, at least 99% | p99, ms | CE 205 per second | Executor, ms per validator and second |
|---|---|---|---|---|
| By hash, before | 0% | None | 24,000 to 134,000 | |
| By hash, all changes but calls | 1.5%, 1.4%, 2.9% | 2,860, 2,428, 2,070 | 10,000 to 17,000 | 60 |
| By root, beside those | 100% | 617 | | 42 |
| **By hash, with calls** | **93.6%, 99.5%, 99.95%** | 1,205, 973, 881 | 14,000 to 16,000 | 52, 50, 50 |
| By root, beside those | 100% | 629 | | 42 |

With calls, all 2,700 packages got a receipt in each run. **The scenario passed in two runs of three**, so it stays a known issue. The first three changes were not measured apart.

In the simulation, an import costs 240 lookups among 90 and among 135 validators. Before, it cost 294 among 99 and 384 among 198. With ten importers at once and one CPU for all validators, it costs 275 and 573, and with 0.7 CPUs 616 and 618, with no survey. Those counts include the calls that streams repeat, and any further attempts of the builders, which were not counted apart.

## What stands in the way
The host is nearly full by root already: the validators take 24.4 CPUs, and get at most about 26. The poll adds 190 ms to each package, because a random sample includes the farthest region, and 8 ms of executor time to each validator's second. The run that failed had the same lookups, and its shards took longer: 394 ms to the quorum against 320.

Still there to remove: the third guarantor's poll, and up to 900 requests per second with which 16 validators copy each parent's package (CE 247).

## Options that were not built
| Option | Why not |
|---|---|
| One request for the keys of all waiting imports | A guarantor of this scenario has one import per second. One invented hash could also delay the others. |
| One poll for the group | One faulty guarantor could then mislead a second, and two signatures suffice. |
| Trust the ledger's head for an open slot | Colluders get the false report certified first, and give out the true one's receipt later. |
| Assurers refuse a child whose mapping conflicts with their store | It needs no message, but the guarantors have signed by then, and an assurer cannot tell another core's forgery. |

## Costs
- Among 1,023 validators, the first sample tolerates about three slow ones, where it tolerated nine. More mute validators than that cost an import about 0.7 s for the calls, and as much for the streams.
- If over half of a sample is silent for 5 s, the import is refused, and the builder retries.
- The table has up to 32,768 reports, in about 3 MB. It covers no slot of an earlier process.
- Release 0.4.0 refuses the call, so its peers use streams during an upgrade.
- A call asks about one anchor slot. A guarantor that has only a forgery with another anchor refuses the import until it has copied the true report.

## Wrong guess
That the widening was the whole cause. Without it the network no longer collapsed, but 14,000 streams per second still saturated the host.

## The merged code fails
e29aff99, which also has the [shard claims](shard-claims.md) and the ledger's changes, **failed three runs of three** on another host of 32 CPUs. 911, 156 and 89 of 2,700 packages got no receipt, and 0, 21 and 12% took under 1 s. The validators used 24 CPUs, and the host's CPUs waited 210, 125 and 64 s for the hypervisor in those runs, each of which also had other scenarios.

The control by root did not run there, so the cause is open: that host may have been too slow for either, or the claims may move shards in vain near saturation. Either way an overload of this scenario still feeds itself. Next, run root and hash in turn on one host, with and without the claims.

On a host that lost about a quarter of its CPU time, the run by hash got 10 receipts, with up to 49,000 lookups per second, and the control did not start. So each retry of a package still adds its polls to an overload.

## The claims are not the cause
6e374812 ran on one steady host of 32 CPUs, without LTO, in this order. Every package got a receipt.

| Imports | Within 1 s, at least 99% | p99, ms | Executor, ms per validator and second |
|---|---|---|---|
| By root | 100% | 572 | 38 |
| By hash | 98.8% | 1,009 | 52 |
| By hash, without claims | 95.8% | 1,086 | 52 |
| By hash | 99.75% | 962 | 51 |
| By hash, without claims | 99.9% | 890 | 51 |

So the merged code is as good as the fix alone, and the scenario is at the host's limit. With LTO, on a host whose CPUs waited 477 s during the three runs, 19, 15 and 23% took under 1 s, and all got a receipt.
