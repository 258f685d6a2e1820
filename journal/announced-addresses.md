# Announced addresses

## Problem

An address is part of a signed schedule record, and records are signed a horizon ahead. A validator that moved
could still dial its peers, but no client could reach it until the next unsigned epoch.

## Decision

A validator signs `(network, sequence, address)`, and the transport dials that address in place of the schedule's.
Records, `network.json` and receipts are unchanged, and no caller of the transport knows of it.

| Question | Chosen | Rejected, by reasoning alone |
|---|---|---|
| Which address | An explicit `public_address` | `listen_address`, which is private behind NAT; the source address of a dial, which nobody signs |
| Replay | The sequence is the time in milliseconds, or one more than the newest known. A validator signs again if a peer shows it a newer announcement of its own with another address. | The time alone fails after a clock that was ahead, and a counter alone after a lost disk. The test has both at once. |
| Spreading | The announcer tells every validator. Each that knows an announcement also offers one to a random peer every 5 s, and compares digests. | Fetching the whole list in each push costs V cubed entries when all validators start with a name. |
| When a client asks | Once a dial has had no answer for 300 ms, of three validators that it prefers to be connected to | Before each first call, which costs every healthy command a round trip |
| DNS | The announcement has the name, and a reader resolves it while the validator does not answer. The authority resolves the desired state's names into records. | Names in records would change a released format. |

A client first asked only after a dial. The transport probes a silent address for 300 s without dialing again, so an announcement
that came after that one question was missed for as long. The client now asks again, at intervals that grow to 10 s, while the
validator is silent. Asking whenever a caller fails would cost three requests per second and client for as long as one validator is down.

## Limits

- Earlier releases use only the schedule.
- A client whose first roster is all IPv4 cannot dial an announced IPv6 address.
- A faulty validator can direct its peers' paced handshakes at any address, as a DNS name in the desired state could.
- It was tested with six validators on one host, and with `localhost` as the only name.
