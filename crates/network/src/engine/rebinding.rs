//! Keeps a connection working when a NAT gives one side a new source address.
//!
//! QUIC's migration covers one case: the dialing side was rebound, and it sends first. This module
//! covers the other two, without keep-alives or handshakes. See `journal/nat-rebinding.md`.

use std::{net::SocketAddr, time::Instant};

use quinn_proto::DatagramEvent;

use super::{ConnectionKey, Engine};

impl Engine {
    /// If the connection has left `previous_address`, sends a ping before any of its timers runs.
    ///
    /// quinn keeps the former path's loss timer until it sends an ack-eliciting packet. If that
    /// timer fires first, a debug assertion fails.
    pub(super) fn check_migration(
        &mut self,
        key: ConnectionKey,
        previous_address: SocketAddr,
        now: Instant,
    ) {
        let connection = &mut self.connections[key];
        if connection.quic.remote_address() != previous_address {
            connection.send_ping(now);
            self.deadlines.replace_entry(key, &mut connection.deadline, None);
        }
    }

    /// Returns the dialed address, if `event` belongs to an established connection that this
    /// endpoint dialed.
    ///
    /// quinn discards a datagram from any other source, so one from a rebound acceptor is attributed
    /// to this address. It is authenticated either way, and it cannot redirect what is sent.
    pub(super) fn find_dialed_address(&self, event: &DatagramEvent) -> Option<SocketAddr> {
        let DatagramEvent::ConnectionEvent(handle, _) = event else { return None };
        let connection = &self.connections[self.find_connection(*handle)?];
        (connection.is_dialed() && connection.is_established)
            .then(|| connection.quic.remote_address())
    }

    /// Returns the peer's published address, if the peer dialed the connection from another one.
    ///
    /// A rebound dialer no longer receives at its former source address. A copy of a ping to the
    /// published address draws an acknowledgement from the new one, and the connection migrates.
    pub(super) fn find_fallback_address(&self, key: ConnectionKey) -> Option<SocketAddr> {
        let (connection, id) = (&self.connections[key], self.get_primary_peer(key)?.0);
        let address =
            self.peers.get(&id)?.get_destination(self.address_overrides.get(&id), self.is_ipv6);
        (!connection.is_dialed() && address != connection.quic.remote_address()).then_some(address)
    }
}
