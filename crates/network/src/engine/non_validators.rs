//! The limit on accepted connections that are not part of the mesh.

use std::time::Instant;

use super::{ConnectionKey, Engine, connection::CloseReason, get_now, liveness::Usage};
use crate::PeerId;

impl Engine {
    /// Reserves half of the connections for the peers of the latest calls.
    pub fn reserve_connection(&mut self, peer: PeerId) {
        self.reserved_peers.insert(peer.0, get_now());
        if self.reserved_peers.len()
            > self.settings.get_config().non_validator_limits.max_connections / 2
            && let Some((&oldest, _)) = self.reserved_peers.iter().min_by_key(|(_, time)| **time)
        {
            self.reserved_peers.remove(&oldest);
        }
    }

    /// Counts the connection as a non-validator's, and closes the least useful one if there are too many.
    pub(super) fn admit_non_validator(&mut self, key: ConnectionKey, now: Instant) {
        self.non_validators.insert(key);
        self.set_account_kind(key, true);
        if self.non_validators.len()
            <= self.settings.get_config().non_validator_limits.max_connections
        {
            return;
        }
        let evicted_key = self.non_validators.iter().copied().min_by_key(|&candidate| {
            let connection = &self.connections[candidate];
            let is_reserved =
                connection.peer.is_some_and(|id| self.reserved_peers.contains_key(&id.0));
            // A long poll must not outrank a new connection that has yet to open its stream.
            let is_active = self.get_usage(candidate) == Usage::Active;
            (candidate == key, is_reserved, is_active, connection.liveness.used_at)
        });
        self.close_connection(evicted_key.unwrap_or(key), CloseReason::OverLimit, now);
    }
}
