# Reports that repeat another package's keys

## The problem

Two guarantors of any core can sign a report with any package hash, segments root or erasure root, and
assurers cannot tell. In e1ce96c the store returned the newest 16 records of a key and CE 205 the newest
four, and the filtering came afterwards. So 16 reports with a package's erasure root made its shards
unreadable, four honest but uncertified copies of a segments root broke reads by that root, and any second
report made a package hash `Disputed`. `simulation::repeated_keys` has each case, with 200 reports.

## Options

| Option | Verdict |
|---|---|
| Raise the caps | Moves the number at which it fails. |
| Tell assurers which reports were certified, and look only at those | A certificate is 45 KB at 1,023 validators, more than half a maximum shard, and needs 683 signature checks on each of them. A false report can be certified too. Not built. |
| Put the package into each shard, so that assurers check hash and core | Changes every push for a rare case, and does nothing for segments roots. Not built. |
| Keep the cheap lookup, and do complete work only when it shows a conflict | Chosen. |

A cap is harmless if all that a reader concludes from a full reply is that there is a conflict. The
complete work is a survey of all validators. Data under a segments root verifies itself, so any holder's
copy will do. A package hash does not, but the package does, and it names its core.

## Details that mattered

- **Oldest first.** A forger has to see a key before it can repeat it, and can backdate its anchor by one
  signing window at most. The original is therefore on the survey's first page or close to it.
- **The page boundary.** Ending a page at the shortest reply lets one peer make the survey endless with
  invented hashes. It ends at the R-th shortest instead: up to there, a report with R holders has been listed
  by at least one.
- **An import's length.** The lead announces the bundle's length before it has the imports, and took the
  proof depth from the exporter's report. With conflicting reports it now fetches one segment first.
- **A wrong guess:** that conflicts were the only danger. The simulation showed one faulty validator that
  answered CE 205 first with only the false report, so there was no conflict to see and the reader got wrong
  data. Clients now wait for 16 answers where they sent 3 requests.
- **A second wrong guess:** that a synced validator could trust its own store, and spare imports the round
  trip. Seed 736 of the simulation had a guarantor whose fsync had failed until three slots earlier sign a
  false mapping. A package hash now always needs peers' answers. A segments root does not, since its data
  verifies itself. The cost to an import by hash is one round trip on each guarantor, not measured at scale.

## What a separate test of the result found

`simulation::faulty_third` has these, at nine validators with three faulty.

- I counted any answer towards the 16, and computed the odds as for a random sample. But liars answer first,
  and `Unknown` proves nothing. Only peers that return the report count now, against the requests still pending.
- I dropped a report that too many validators denied to have a quorum. Denials can be lies, so that returned
  the false report where e1ce96c said `Disputed`. Only a report that at most a third can hold is dropped now.
- The survey stopped 1.5 s after R answers, which could all be false. It now waits for two thirds.
- Thirty backdated reports, each with one holder that stalls, used up an import's timeout at one attempt per
  500 ms. Candidates are now ordered by holders, and the attempts double.

## The Python client

It follows the same rules with two differences.

- **It waits for two thirds, not for a third.** A faulty third plus one honest validator that holds only a
  false report satisfies the shorter rule. Any two thirds include an honest holder of the certified report.
  The cost is twice the handshakes, not measured at scale. If fewer are reachable, the shorter rule applies.
- **Each validator has its own survey cursor.** There is then no page boundary to choose. Once the package
  is rebuilt, the cursors skip to its anchor slot and stop after it.

Its first tests pushed false reports under a running validator's key, and that validator's reconnection closed
the test's connection. The tests now run eight of nine validators and use the ninth key.

## Two wrong answers that were left

- **A sole false report was believed.** With no conflict, nobody looked at the package, so a reader of exports got the
  forged ones. Every lookup by package hash now fetches the package. CE 247 makes that one small request: guarantors
  cache the package as long as its exports, and the code is systematic, so shard 0 starts with it. Only if both fail
  is the bundle decoded, and never the exports.
- **A guarantor trusted its 16 nearest peers.** At 27 validators, 9 faulty ones and 7 that missed the push are enough.
  The package alone refutes another core's report, but not a second report of its own core.

| Option for the second | Verdict |
|---|---|
| Wait for two thirds, as clients do | Sound, but 1,022 requests per guarantor and import. |
| Fetch the certificate | 683 signature checks, and both reports may have one. Not built. |
| Use the guarantor's own result, and otherwise a random sample | Chosen. |

A rollup usually imports its own last package, which the same guarantors refined in nine slots of ten. That now takes no
request, where it took 24. Otherwise it takes 128 plus one. A certified report has 342 honest holders, and liars control
who answers first but not who is drawn. So the sample misleads only if all its holders are among its silent members, and
the hypergeometric tail bounds that. At 2^-43 per sample size, 9 of 128 may be silent, 80 of 402, and 341 of all. The
price is that the lookup waits for distant peers too. Its latency was not measured at scale.

Candidates for a segments root are raced in order of their holder counts, so the winner need not be the oldest.

## What remains

- Conflicts cost time: a survey of V requests and one bundle for each read by package hash. Nothing caches
  the result.
