//! Limits on accepted connections that are not part of the mesh.
//!
//! QUIC cannot retract flow-control credit, and an upload needs a large window from its first
//! byte. So outsiders get the full window, and the limit applies to what they actually buffer.

use std::{collections::BTreeMap, time::Instant};

use super::{ConnectionKey, Engine, connection::CloseReason};

/// Datagrams are charged whole, so reads are credited with an allowance for packet overhead.
const OVERHEAD_DIVISOR: usize = 16;

#[derive(Default)]
pub(super) struct Outsiders {
    accounts: BTreeMap<ConnectionKey, Account>,
    unread_bytes: usize,
}

#[derive(Default)]
struct Account {
    /// An estimate of the stream data that quinn holds for this connection.
    unread_bytes: usize,
    stream_frame_count: u64,
}

impl Outsiders {
    pub fn get_connection_count(&self) -> usize {
        self.accounts.len()
    }

    pub fn contains(&self, key: ConnectionKey) -> bool {
        self.accounts.contains_key(&key)
    }

    pub fn remove(&mut self, key: ConnectionKey) {
        self.unread_bytes -= self.accounts.remove(&key).map_or(0, |account| account.unread_bytes);
    }

    /// Credits `byte_count` bytes of stream data that were read or discarded.
    pub fn credit(&mut self, key: ConnectionKey, byte_count: usize) {
        if let Some(account) = self.accounts.get_mut(&key) {
            let credit = byte_count.saturating_add(byte_count / OVERHEAD_DIVISOR);
            let credit = credit.min(account.unread_bytes);
            account.unread_bytes -= credit;
            self.unread_bytes -= credit;
        }
    }
}

impl Engine {
    /// Counts the connection as an outsider's, and closes the least useful one if there are too many.
    pub(super) fn admit_outsider(&mut self, key: ConnectionKey, now: Instant) {
        self.outsiders.accounts.entry(key).or_default();
        let max_connections = self.settings.get_config().outsider_limits.max_connections;
        if self.outsiders.accounts.len() <= max_connections {
            return;
        }
        let evicted_key = self.outsiders.accounts.keys().copied().min_by_key(|&candidate| {
            let connection = &self.connections[candidate];
            (candidate == key, !connection.streams.is_empty(), connection.liveness.used_at)
        });
        self.close_connection(evicted_key.unwrap_or(key), CloseReason::OverLimit, now);
    }

    /// Charges a received datagram of `len` bytes if it carried an outsider's stream data.
    pub(super) fn charge_outsider(&mut self, key: ConnectionKey, len: usize, now: Instant) {
        let Some(account) = self.outsiders.accounts.get_mut(&key) else { return };
        let frame_count = self.connections[key].quic.stats().frame_rx.stream;
        if std::mem::replace(&mut account.stream_frame_count, frame_count) == frame_count {
            return;
        }
        account.unread_bytes += len;
        self.outsiders.unread_bytes += len;
        if self.outsiders.unread_bytes > self.settings.get_config().outsider_limits.max_unread_bytes
        {
            let largest = self.outsiders.accounts.iter().max_by_key(|(_, a)| a.unread_bytes);
            let evicted_key = largest.map_or(key, |(key, _)| *key);
            self.discard_unread(evicted_key);
            self.close_connection(evicted_key, CloseReason::OverLimit, now);
        }
    }
}
