//! The validator set, and the choice of one connection per peer.

use std::{
    collections::BTreeSet,
    net::SocketAddr,
    task::{Context, Poll},
    time::{Duration, Instant},
};

use super::{ConnectionKey, Engine, connection::CloseReason, get_now, peer_table::Peer};
use crate::{Error, PeerDetails, PeerId, PeerState, Result, Role, congestion::Path};

/// A validator whose connection has ended is dialed again no sooner than this after the last dial.
const MIN_REDIAL_INTERVAL: Duration = Duration::from_secs(1);

/// Returns whether JAMNP-S prefers `a` over `b` as the initiator of their connection.
pub(super) fn is_preferred_initiator(a: &PeerId, b: &PeerId) -> bool {
    let (a, b) = (a.0.as_bytes(), b.0.as_bytes());
    (a[31] > 127) ^ (b[31] > 127) ^ (a < b)
}

impl Engine {
    pub fn set_validators(&mut self, validators: Vec<PeerDetails>) {
        if self.is_closed {
            return;
        }
        let now = get_now();
        let ids: BTreeSet<_> = validators.iter().map(|validator| validator.id.0).collect();
        for id in self.peers.get_validators() - &ids {
            self.peers.update_status(&id, |status| status.is_validator = false);
        }
        let mut added = Vec::new();
        for validator in validators {
            let address = validator.addr.into();
            let was_validator =
                self.peers.get_or_insert(&validator.id.0, address, now).is_validator;
            self.peers.update_status(&validator.id.0, |status| status.is_validator = true);
            if self.update_address(validator.id, address, now) || !was_validator {
                added.push(validator.id);
            }
        }
        for key in self.connections.keys().collect::<Vec<_>>() {
            let connection = &self.connections[key];
            if connection.is_established && connection.error.is_none() {
                if !connection.is_dialed() {
                    self.classify_accepted(key, now);
                }
                self.update_deadline(key);
            }
        }
        self.queue_mesh_dials(added, now);
        self.wake_driver();
    }

    /// Stores the peer's address and returns whether it changed. A working connection is kept.
    fn update_address(&mut self, id: PeerId, address: SocketAddr, now: Instant) -> bool {
        let Some(peer) = self.peers.get_mut(&id.0) else { return false };
        if std::mem::replace(&mut peer.address, address) == address {
            return false;
        }
        self.abandon_old_address(id, now);
        true
    }

    pub fn override_address(&mut self, id: PeerId, address: Option<SocketAddr>) {
        let previous = match address {
            Some(address) => self.address_overrides.insert(id.0, address),
            None => self.address_overrides.remove(&id.0),
        };
        if previous != address && !self.is_closed {
            let now = get_now();
            self.abandon_old_address(id, now);
            if self.is_validator(&id) {
                self.queue_mesh_dials(vec![id], now);
            }
            self.wake_driver();
        }
    }

    /// Returns whether `id` was dialed or is a validator, and is silent. A slow handshake is not.
    pub fn is_awaiting_answer(&self, id: &PeerId) -> bool {
        let is_silent = |key| self.connections[key].quic.stats().frame_rx.crypto == 0;
        (self.peers.get(&id.0))
            .is_some_and(|peer| peer.is_unreachable || peer.connection.is_none_or(is_silent))
    }

    fn abandon_old_address(&mut self, id: PeerId, now: Instant) {
        let Some(peer) = self.peers.get_mut(&id.0) else { return };
        let (was_unreachable, connection) = (peer.is_unreachable, peer.connection);
        peer.dialed_at = None;
        self.peers.update_status(&id.0, |status| status.is_unreachable = false);
        if let Some(key) = connection
            && (was_unreachable || !self.connections[key].is_established)
        {
            self.close_connection(key, CloseReason::Replaced, now);
        }
    }

    /// Returns the established connection to `details`, or starts a dial and waits for it.
    ///
    /// A new request fails at once for an unreachable peer. One that was already waiting gives a
    /// slow handshake more time.
    pub fn poll_connect(
        &mut self,
        context: &Context,
        details: &PeerDetails,
        is_new_request: bool,
    ) -> Poll<Result<ConnectionKey>> {
        if self.is_closed {
            return Poll::Ready(Err(Error::Closed));
        }
        if let Some(peer) = self.peers.get(&details.id.0)
            && let Some(key) = peer.connection
            && self.connections[key].is_established
            && !peer.is_unreachable
        {
            return Poll::Ready(Ok(key));
        }
        let (now, address) = (get_now(), details.addr.into());
        if is_new_request && !self.is_validator(&details.id) {
            self.update_address(details.id, address, now);
        }
        let peer = self.peers.get_or_insert(&details.id.0, address, now);
        peer.needed_at = now;
        if peer.is_unreachable {
            let connection = peer.connection.map(|key| &self.connections[key]);
            if is_new_request || connection.is_none_or(|c| c.liveness.has_failed_callers()) {
                return Poll::Ready(Err(Error::Unreachable(details.id)));
            }
        }
        peer.waiters.register(context.waker());
        if peer.connection.is_none() && !std::mem::replace(&mut peer.is_in_demand_queue, true) {
            self.dialer.queue_demand(details.id);
            self.wake_driver();
        }
        Poll::Pending
    }

    pub fn get_peer_state(&self, id: &PeerId) -> PeerState {
        self.peers.get(&id.0).map(Peer::get_state).unwrap_or_default()
    }

    pub fn list_unreachable_peers(&self) -> Vec<(PeerId, tokio::time::Instant)> {
        let peers = self.peers.list_unreachable();
        peers.map(|(id, peer)| (PeerId(id), peer.unreachable_at.into())).collect()
    }

    pub fn get_connectivity_version(&self) -> u64 {
        self.peers.get_version()
    }

    /// Returns the path to `id`, if it is connected and reachable.
    pub fn find_path(&self, id: &PeerId) -> Option<&Path> {
        let peer = self.peers.get(&id.0).filter(|peer| peer.get_state().is_connected)?;
        Some(&self.connections[peer.connection?].path)
    }

    pub fn get_peer_address(&self, id: &PeerId) -> Option<SocketAddr> {
        let connection = self.peers.get(&id.0).and_then(|peer| peer.connection);
        let established = connection.map(|key| &self.connections[key]).filter(|c| c.is_established);
        let address = established.map(|connection| connection.quic.remote_address());
        let address = address.or_else(|| self.address_overrides.get(&id.0).copied())?;
        Some(SocketAddr::new(address.ip().to_canonical(), address.port()))
    }

    pub(super) fn is_validator(&self, id: &PeerId) -> bool {
        self.peers.get(&id.0).is_some_and(|peer| peer.is_validator)
    }

    /// Returns whether `id` and this endpoint are validators, so that each dials after a restart.
    pub(super) fn is_mesh_peer(&self, id: &PeerId) -> bool {
        self.settings.get_config().role == Role::Validator && self.is_validator(id)
    }

    /// Returns the peer for whose new streams the connection is used.
    pub(super) fn get_primary_peer(&self, key: ConnectionKey) -> Option<PeerId> {
        let id = self.connections[key].peer?;
        (self.peers.get(&id.0)?.connection == Some(key)).then_some(id)
    }

    /// Returns whether the connection is closed once idle: all are but the one to each validator.
    pub(super) fn should_close_when_idle(&self, key: ConnectionKey) -> bool {
        let peer = self.connections[key].peer.and_then(|id| self.peers.get(&id.0));
        !peer.is_some_and(|peer| peer.is_validator && peer.connection == Some(key))
    }

    pub(super) fn wake_peer_waiters(&mut self, key: ConnectionKey) {
        if let Some(peer) = self.connections[key].peer.and_then(|id| self.peers.get_mut(&id.0)) {
            peer.waiters.wake_all();
        }
    }

    /// Makes an accepted connection part of the mesh, or subjects it to the limits on non-validators.
    pub(super) fn classify_accepted(&mut self, key: ConnectionKey, now: Instant) {
        let connection = &self.connections[key];
        let Some(id) = connection.peer else { return };
        // Builders accept no streams, and several of them may share a key.
        let is_mesh_connection = self.is_validator(&id)
            && id != self.settings.get_local_id()
            && connection.get_handshake().is_some_and(|handshake| !handshake.is_builder);
        if is_mesh_connection {
            self.non_validators.remove(&key);
            self.set_account_kind(key, false);
            self.attach_accepted(id, key, now);
        } else {
            self.admit_non_validator(key, now);
        }
    }

    /// Uses the accepted connection for new streams at once, since the peer may have restarted.
    fn attach_accepted(&mut self, id: PeerId, key: ConnectionKey, now: Instant) {
        let Some(peer) = self.peers.get_mut(&id.0) else { return };
        if [peer.connection, peer.spare_connection].contains(&Some(key)) {
            return;
        }
        let previous_keys = [peer.connection.replace(key), peer.spare_connection.take()];
        for previous_key in previous_keys.into_iter().flatten() {
            let previous = &mut self.connections[previous_key];
            if previous.is_dialed() && previous.is_established {
                // After a restart the ping draws a stateless reset. After simultaneous dials it is
                // acknowledged, and `prefer_connection` makes both sides agree.
                previous.send_ping(now);
                self.mark_dirty(previous_key);
                if let Some(peer) = self.peers.get_mut(&id.0) {
                    peer.spare_connection = Some(previous_key);
                }
            } else {
                // Either the peer has given it up, or it is a dial that carries no streams yet.
                self.close_connection(previous_key, CloseReason::Replaced, now);
            }
        }
        self.mark_reachable(key, id, now);
        self.wake_peer_waiters(key);
    }

    /// Switches to a spare connection that proved alive, if the preferred initiator dialed it.
    pub(super) fn prefer_connection(&mut self, key: ConnectionKey) {
        let connection = &self.connections[key];
        let Some(id) = connection.peer else { return };
        let Some(peer) = self.peers.get_mut(&id.0) else { return };
        if peer.spare_connection == Some(key)
            && connection.is_dialed() == is_preferred_initiator(&self.settings.get_local_id(), &id)
        {
            std::mem::swap(&mut peer.connection, &mut peer.spare_connection);
            if let Some(demoted_key) = peer.spare_connection {
                self.mark_dirty(demoted_key);
            }
        }
    }

    /// Finds a successor for a connection that has ended.
    pub(super) fn detach_from_peer(&mut self, key: ConnectionKey, is_unusable: bool, now: Instant) {
        let Some(id) = self.connections[key].peer else { return };
        let Some(peer) = self.peers.get_mut(&id.0) else { return };
        peer.spare_connection.take_if(|spare| *spare == key);
        if peer.connection != Some(key) {
            return;
        }
        peer.connection = peer.spare_connection.take();
        peer.waiters.wake_all();
        let (successor, is_validator, dialed_at) =
            (peer.connection, peer.is_validator, peer.dialed_at);
        // A spare connection is established.
        let rtt = successor.map(|key| self.connections[key].quic.rtt());
        self.peers.update_status(&id.0, |status| status.rtt = rtt);
        if self.is_closed {
            return;
        }
        if let Some(successor_key) = successor {
            self.connections[successor_key].send_ping(now);
            self.mark_dirty(successor_key);
        } else if is_unusable {
            self.mark_unreachable(id, now);
        } else if !is_validator {
            self.peers.remove(&id.0);
        } else {
            // A stateless reset proves that the peer is back.
            self.peers.update_status(&id.0, |status| status.is_unreachable = false);
            match dialed_at.map(|time| time + MIN_REDIAL_INTERVAL).filter(|&due| now < due) {
                Some(due) => self.dialer.queue_delayed(id, due),
                None => self.queue_mesh_dials(vec![id], now),
            }
        }
    }

    /// Returns whether this endpoint dials `id` without first waiting to be dialed.
    pub(super) fn should_dial_first(&self, id: &PeerId) -> bool {
        self.settings.get_config().role == Role::Builder
            || is_preferred_initiator(&self.settings.get_local_id(), id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn preferred_initiator_follows_the_specification() {
        let create_id = |first: u8, last: u8| {
            let mut key = [first; 32];
            key[31] = last;
            PeerId(key.into())
        };
        for (last_a, last_b, expected) in
            [(0, 127, true), (128, 255, true), (128, 0, false), (0, 128, false)]
        {
            let (a, b) = (create_id(1, last_a), create_id(2, last_b));
            assert_eq!(is_preferred_initiator(&a, &b), expected);
            assert_eq!(is_preferred_initiator(&b, &a), !expected);
        }
    }
}
