//! Integration tests of the transport. All but `sockets` run on a simulated network in virtual time.

mod batch_streams;
mod buffers;
mod calls;
mod congestion;
mod echo;
mod failures;
mod fixtures;
mod handshakes;
mod missing_resets;
mod mtu;
mod non_validators;
mod parity;
mod rebinding;
mod reordering;
mod resets;
mod scheduling;
mod slow_peers;
mod sockets;
mod stalls;
mod starvation;
mod streams;
mod tampering;
mod validators;

use coreguard_network::simulation;
