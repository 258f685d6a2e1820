# Independent clients

Two clients check the system from its documents: `checks/alt_da.py` for the gateway, and the Python
client for the wire format. Both were written or reviewed here without reading the Rust source.

## The gateway

`checks/alt_da.py` follows the OP Stack's specification and its Go client. Each row is one run with
a release build on a shared, loaded host. Throughput is for 16 concurrent puts of 130,672 bytes
through one gateway for 10 s.

| Validators | Cores | Slot | Inputs | Violations | Puts per second | Two per core and slot |
|---|---|---|---|---|---|---|
| 12 | 4 | 6,000 ms | 73 | 0 | 2.6 | 1.3 |
| 12 | 4 | 1,000 ms | 153 | 0 | 9.2 | 8 |
| 9 | 3 | 250 ms | 326 | 0 | 22.0 | 24 |

The rate follows the cores' admission limit, plus an initial burst, so it is no measure of the
gateway's own capacity. With 250 ms slots, 5 puts got 503 although no process had been killed.

An earlier run reported a broken pipe for an oversized put. The fault was in the check: the gateway
answers 413 before it has read the body, and Python's client did not read that response.

## The Python client

The changes for seals had been made by the authors of the Rust code. A comparison with
docs/protocol.md found the encodings and the exclusion thresholds right, and these faults:

- `list_packages` read no seals, and only 16 listers for history. Those listers could hide a package.
  It now merges a quorum's seals, and asks V/3 + 1 listers wherever those do not reach.
- The listing and a new cursor took the start of retention from the local clock, so a clock that was
  ahead skipped packages. Both now use a slot that a quorum's clocks confirm.
- `fetch_bundle` did not encode the bundle again, so readers of a false encoding could disagree.
- Seals could be read from a replaced roster, if the schedule was unreachable just before the poll.

It was given announced addresses (CE 224) from docs/protocol.md, and the first version read a validator's reply correctly. The
hedge that it already had does the work: after 0.5 s without a handshake, or a failed one, it asks nine random validators and
dials a newer address beside the old one. The test moves all three guarantors of a core, two of them to a DNS name. Writing it
showed that the operator guide did not say that `public_address` belongs under `[settings]`.

The Python client still waits for the settled slot before it reports `Expired`, and without a quorum
its listing rests on the local clock and on V/3 + 1 listers.
