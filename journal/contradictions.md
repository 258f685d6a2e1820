# Contradictions between the documents of 0.4.0

A reader who had written none of them listed fifteen pairs of sentences that disagree. Each was compared with today's documents, and the seventh also with the code. None was run.

| No. | The two claims | Verdict |
|---|---|---|
| 1 | Anyone verifies a receipt offline, but `verify` needs the network after a replacement. | Both hold. `verify --offline` checks every receipt's signatures. Only the question whether keys have retired needs the present, and docs/cli.md says so. No change. |
| 2 | A resubmission returns the receipt throughout retention, but a fresh one needs a quorum and a schedule. | Both hold. The lack of either is a fault, which may delay or refuse a request. No change. |
| 3 | *Certified* means a receipt, or the ledger's decision. | The glossary gave only the first sense, and now links the second. A receipt without a position is an open bug in the README. |
| 4 | `--strict-from` prevents a malicious stall, but three stalls remain. | docs/gateway.md names each on the same page. Upstream's `op-node` and Nitro's `MaxTimestamp` are outside the gateway. False encodings are an open bug in the README. No change. |
| 5 | Only proxies learn a ticket's maker, but RPC reveals it. | The sentence was about peers. Corrected, with a link to the port. |
| 6 | The schedule can no longer split, but branches can have different records. | Different records need a fork of the ledger, which docs/guarantees.md has as that promise's condition. The changelog of 0.4.0 is history. No change. |
| 7 | After a conflicting block a validator only continues, or moves to the longer branch. | It does both. "Longer" was wrong: heads are ordered by their voters' epoch first, as a tester had seen. Both pages corrected. |
| 8 | A workaround sets `lost_predecessor` on more than a third, but safety allows a third. | Real. That network is outside the ledger's limit for undecided reports of that time, which is part of why its row is an open bug. No change. |
| 9 | Listings continue in an upgrade, but some upgraded networks cannot list. | The second is an open bug in the README, and the promise stays. |
| 10 | A package is certified up to 20 slots after its anchor, or much later. | The bound is that of the receipt. The builder guide is corrected. |
| 11 | 96.7% "with 200 validators down" was also the figure without faults. | Already corrected: the README gives both runs, and the miss. |
| 12 | Repair "can take over a minute to start", but had never started at full size. | Already corrected: that sentence is gone, and docs/performance.md has a run. |
| 13 | Two items are both open bugs and accepted limits. | They are bugs. docs/guarantees.md now says so beside each. |
| 14 | The network "ends" after the authority stops, but it resumes. | The alert's text was wrong, and now says that signing pauses. |
| 15 | Python and the command line behave the same as Rust, but lack some options. | The builder guide now says that they have fewer options. |
