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

## What remains

- A false report for a package hash of which no other report is retained is believed until someone fetches
  the bundle. That is the trust in two guarantors that every report needs.
- A client waits for two thirds of the validators, which is sound: a faulty third plus one honest holder of only
  the false report defeated "more than a third". A guarantor that resolves an import cannot ask 1,023 validators
  each time, and accepts a sample of 16 or more near peers. It is misled if it and all of those lack the certified
  report or lie. Always fetching the package would close this for other cores' reports, at the cost of a bundle
  per import unless assurers can serve the package alone.
- Conflicts cost time: a survey of V requests and one bundle for each read by package hash. Nothing caches
  the result.
