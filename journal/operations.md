# Operations

## A listing of one core was unbounded work

The store's index is ordered by slot, so a request for one core scans the rows of all cores until it has 4,096 matches. For an idle core at full load that is the whole window: 403,200 slots at about 40 µs, or 16 s of one of the two bulk read threads (computed, not run), for a client that gives up after 5 s.

| Option | Verdict |
|---|---|
| A third index table, by core | Fastest to list, but every append pays for a rare recovery command, and the disk format changes. Not built. |
| A partial page with a resume position | Changes the response, and the client would have to merge listers that stop at different positions. Not built. |
| Limit the range of a request to 2^20 / cores slots | Chosen. The wire format is unchanged, and one request scans about 0.12 s of full slots. A small network still lists its whole window at once. |

The total is unchanged: a full window at full load is 132 requests per lister. Other readers now get a turn between them.

## Bootstrap peers

Records certify themselves, so a bootstrap peer needs no trust and gets no role: it is only asked for records.

Wrong guess: that opening a stream to the named address was enough for a node. The endpoint dials a mesh member at its mesh address, so an original validator that had moved stayed unreachable. The test found it. While no record covers the current epoch, the named address now replaces the record's.

The client searched six validators at a time with a 4 s failure each, so a dead network of 1,023 would have taken 11 minutes to report (computed). The number asked now doubles every 750 ms.

## One validator per group is one too many

V/3 validators down leaves 2V/3, one below the quorum, so a rolling restart of one member of every group would stop all receipts. `status --groups` prints six batches instead of three.

## Found by following the guide

- `data_directory = ""` put the store beside the configuration file.
- `receipt` after the end of the schedule blamed the quorum.
- `submit` retried a dead network until its 90 s timeout. It now fails in 4 s.
- A desired-state file accepted `0.0.0.0` and duplicate addresses, which `network.json` would have kept for a whole horizon.
