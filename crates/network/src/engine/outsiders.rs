//! Limits on accepted connections that are not part of the mesh.
//!
//! QUIC cannot retract flow-control credit, and an upload needs a large window from its first
//! byte. So outsiders get the full window, and the limit applies to what they actually buffer.

use std::{collections::BTreeMap, time::Instant};

use super::{ConnectionKey, Engine, connection::CloseReason, get_now};

/// Datagrams are charged whole, so reads are credited with an allowance for packet overhead.
const OVERHEAD_DIVISOR: usize = 16;

#[derive(Default)]
pub(super) struct Outsiders {
    accounts: BTreeMap<ConnectionKey, Account>,
    buffered_bytes: usize,
}

#[derive(Default)]
struct Account {
    /// An estimate of the stream data that quinn holds for this connection.
    unread_bytes: usize,
    /// Data of finished streams that their callers have dropped, and so no longer account for.
    undelivered_bytes: usize,
    stream_frame_count: u64,
}

impl Account {
    fn get_buffered_bytes(&self) -> usize {
        self.unread_bytes + self.undelivered_bytes
    }
}

impl Outsiders {
    pub fn get_connection_count(&self) -> usize {
        self.accounts.len()
    }

    pub fn contains(&self, key: ConnectionKey) -> bool {
        self.accounts.contains_key(&key)
    }

    pub fn remove(&mut self, key: ConnectionKey) {
        self.buffered_bytes -=
            self.accounts.remove(&key).as_ref().map_or(0, Account::get_buffered_bytes);
    }

    /// Credits `byte_count` bytes of stream data that were read or discarded.
    pub fn credit(&mut self, key: ConnectionKey, byte_count: usize) {
        if let Some(account) = self.accounts.get_mut(&key) {
            let credit = byte_count.saturating_add(byte_count / OVERHEAD_DIVISOR);
            let credit = credit.min(account.unread_bytes);
            account.unread_bytes -= credit;
            self.buffered_bytes -= credit;
        }
    }

    /// Credits `byte_count` bytes that [`Engine::charge_undelivered`] charged.
    pub fn credit_undelivered(&mut self, key: ConnectionKey, byte_count: usize) {
        if let Some(account) = self.accounts.get_mut(&key) {
            let credit = byte_count.min(account.undelivered_bytes);
            account.undelivered_bytes -= credit;
            self.buffered_bytes -= credit;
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
        self.outsiders.buffered_bytes += len;
        self.enforce_buffer_limit(now);
    }

    /// Charges `len` bytes that a dropped stream still has to deliver, if they go to an outsider.
    pub(super) fn charge_undelivered(&mut self, key: ConnectionKey, len: usize) {
        let Some(account) = self.outsiders.accounts.get_mut(&key) else { return };
        account.undelivered_bytes += len;
        self.outsiders.buffered_bytes += len;
        self.enforce_buffer_limit(get_now());
    }

    fn enforce_buffer_limit(&mut self, now: Instant) {
        let max_bytes = self.settings.get_config().outsider_limits.max_buffered_bytes;
        while self.outsiders.buffered_bytes > max_bytes
            && let Some((&key, _)) =
                self.outsiders.accounts.iter().max_by_key(|(_, a)| a.get_buffered_bytes())
        {
            self.outsiders.remove(key);
            self.discard_unread(key);
            self.close_connection(key, CloseReason::OverLimit, now);
        }
    }
}
