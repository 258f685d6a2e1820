# One request layer, backoff, rate limiter and fan-out

## The problem

Each caller and each handler named a stream kind, an encoding and a length limit by itself, and nothing checked that
they agreed. Retry delays, token buckets and loops over peers were written again in each module, and no backoff had jitter.

## Decisions

| Piece | Choice | Rejected |
|---|---|---|
| Requests | A `Method` type per kind, whose formats carry the limits. The server's table gives each handler a `Call` of its method. | Typing the streams that carry bundles and pushes: their recipients act on each message before the next arrives. |
| Backoff | A stateless function of the retry index and a seed | `backon`. It can be seeded, but it is an iterator per operation, where our state machines keep a count per peer. Its jitter also adds up to the whole delay. |
| Rate limiter | The generic cell rate algorithm, with costs as durations and time as an argument | `governor`, which the RPC server used. Pacing and repair refund costs that were not incurred, and admission charges without asking. |
| Asking peers | `Fanout`: a bounded number in flight, optionally doubled at an interval | Doubling only after an interval without results, as two of the loops did. Peers that fail slowly would keep the width low. |

`Fanout` is for small queries. Fetches of data go through `Recovery::gather`, which also decides how many bytes to
risk. The waves of a guarantee lookup and the weighted comparison of listings keep their own loops, because they ask
peers again or choose the next by earlier answers. The transport paces packets by itself.
