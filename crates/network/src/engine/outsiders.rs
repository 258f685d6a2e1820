//! The limit on accepted connections that are not part of the mesh.

use std::time::Instant;

use super::{ConnectionKey, Engine, connection::CloseReason};

impl Engine {
    /// Counts the connection as an outsider's, and closes the least useful one if there are too many.
    pub(super) fn admit_outsider(&mut self, key: ConnectionKey, now: Instant) {
        self.outsiders.insert(key);
        self.set_account_kind(key, true);
        if self.outsiders.len() <= self.settings.get_config().outsider_limits.max_connections {
            return;
        }
        let evicted_key = self.outsiders.iter().copied().min_by_key(|&candidate| {
            let connection = &self.connections[candidate];
            (candidate == key, !connection.streams.is_empty(), connection.liveness.used_at)
        });
        self.close_connection(evicted_key.unwrap_or(key), CloseReason::OverLimit, now);
    }
}
