# NAT rebinding

## Problem

Connections had QUIC migration disabled, and an unanswered connection is probed for 300 s before it
is replaced. A NAT that gave a flow a new source port therefore cut off its host for five minutes.
The simulated network now models this (`Network::rebind_flows`): established flows get new source
ports, the former ones close, and the published port stays forwarded.

## Cases

| Rebound side | Sends first | What goes wrong | Remedy |
|---|---|---|---|
| Dialer | Dialer | The acceptor discards the new source | QUIC migration |
| Dialer | Acceptor | It sends to a closed port, and the idle dialer never reveals the new one | Copy probes to the published address |
| Acceptor | Either | A QUIC client discards every datagram from another source | Attribute them to the dialed address |

Enabling migration looks like the whole fix, and it is for builders, which always send first. In the
mesh each validator accepts half of its connections, so the other two cases are as common.

## Options

These were compared by reasoning; only the last was built.

- **Keep-alives from the dialer** cover the second case only. To recover within a slot at 1,023
  validators, each would send 511 pings per slot, more than its 341 shard exchanges.
- **Redialing an unreachable peer** covers all cases, but fails open streams, and turns every
  overload into a storm of handshakes. Avoiding that is why connections are probed and not replaced.
- **Keeping the connection** costs nothing where source and published addresses are equal. It departs
  from RFC 9000, which has a client discard packets from an unknown server address. Ours accepts them
  only after the handshake, when they are authenticated, and never changes where it sends.

## A stale timer in quinn

quinn-proto 0.11.19 keeps the former path's loss timer when it migrates, or reverts after a failed path
validation. If that timer fires before the next ack-eliciting packet, a debug assertion fails. The first
tests missed this; an unrelated change of timing exposed it. Random rebindings at 20% loss reproduce it at
seed 42. The engine now pings after every change of path, and 5,000 seeds pass.

## Limits

A rebinding during a handshake stalls it until the 15 s handshake timeout. A validator without a
working published address is reached again only once it sends.

## On processes

Six validators on one host, each behind a UDP proxy on loopback that replaced all its upstream
sockets 0.1 s before a submission of 50 KB (development build). Before, both submissions timed out
after 12 s. Now four took 25 to 128 ms over IPv4, and four took 62 to 101 ms over IPv6.
