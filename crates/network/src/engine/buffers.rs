//! Limits on the stream data that peers make this endpoint hold.
//!
//! QUIC cannot retract flow-control credit, and an upload needs a large window from its first
//! byte. So every peer gets the full window, and the limits apply to what is actually buffered.
//! Non-validators have a limit of their own, so that they cannot displace validators.

use std::time::{Duration, Instant};

use super::{ConnectionKey, Engine, StreamKey, connection::CloseReason, get_now};

/// Datagrams are charged whole, so reads are credited with an allowance for packet overhead.
const OVERHEAD_DIVISOR: usize = 16;
/// What a buffered frame of a non-validator costs at least: its entries in quinn or in `Reassembly`.
const MIN_FRAME_BYTES: usize = 128;
/// What a stream of a non-validator costs besides its data: its state here and in quinn, and the task
/// of its handler.
pub(super) const STREAM_BYTES: usize = 16 << 10;
/// How long a stream that no caller holds, and no caller's timeout covers, may make no progress.
const UNOWNED_STREAM_TIMEOUT: Duration = Duration::from_secs(30);
/// A busy client always has some request in progress, which must not make it rank as stalled.
const MAX_HANDLER_AGE: Duration = Duration::from_secs(15);

/// The bytes that one connection buffers.
#[derive(Default)]
pub(super) struct Account {
    is_non_validator: bool,
    /// An estimate of the stream data that quinn holds for this connection.
    pub unread_bytes: usize,
    /// Data of finished streams that their callers have dropped, and so no longer account for.
    undelivered_bytes: usize,
    /// The unread blocks of batch streams.
    block_bytes: usize,
    /// Since when the sum of these is above zero.
    buffering_since: Option<Instant>,
    /// Requests and replies that the callers of the connection's streams hold.
    handler_bytes: usize,
    /// Since when `handler_bytes` is above zero.
    handling_since: Option<Instant>,
    stream_frame_count: u64,
}

impl Account {
    fn get_buffered_bytes(&self) -> usize {
        self.unread_bytes + self.undelivered_bytes + self.block_bytes
    }

    fn get_total_bytes(&self) -> usize {
        self.get_buffered_bytes() + self.handler_bytes
    }

    /// A large transfer in progress ranks below many small ones that are stalled.
    fn get_eviction_rank(&self, now: Instant) -> (u128, usize) {
        let age = self.buffering_since.map_or(0, |since| (now - since).as_millis());
        let handler_age =
            self.handling_since.map_or(0, |since| (now - since).min(MAX_HANDLER_AGE).as_millis());
        let handler_rank = handler_age * self.handler_bytes as u128;
        (age * self.get_buffered_bytes() as u128 + handler_rank, self.get_total_bytes())
    }
}

impl Engine {
    /// Charges received datagrams of `len` bytes if they carried stream data or parity.
    pub(super) fn charge_unread(&mut self, key: ConnectionKey, len: usize, now: Instant) {
        let connection = &mut self.connections[key];
        let frames = connection.quic.stats().frame_rx;
        let frame_count = frames.stream + frames.datagram;
        let old_count = std::mem::replace(&mut connection.account.stream_frame_count, frame_count);
        // quinn also counts the frames that a closed connection discards.
        if frame_count != old_count && connection.error.is_none() {
            let len = match connection.account.is_non_validator {
                true => len.max((frame_count - old_count) as usize * MIN_FRAME_BYTES),
                false => len,
            };
            self.update_account(key, |account| account.unread_bytes += len);
            self.enforce_buffer_limit(key, now);
        }
    }

    /// Credits `len` bytes of stream data that were read or discarded.
    pub(super) fn credit_unread(&mut self, key: ConnectionKey, len: usize) {
        let credit = len.saturating_add(len / OVERHEAD_DIVISOR);
        self.update_account(key, |account| {
            account.unread_bytes -= credit.min(account.unread_bytes)
        });
    }

    /// Credits the error of a non-validator's estimate, if all its streams have been read to their end.
    pub(super) fn settle_unread(&mut self, key: ConnectionKey) {
        let connection = &self.connections[key];
        if connection.account.is_non_validator
            && !connection.has_deferred_streams
            && connection.streams.iter().all(|&(_, key)| self.streams[key].receive.has_ended())
        {
            self.credit_unread(key, usize::MAX);
        }
    }

    /// Charges `len` bytes that a dropped stream still has to deliver.
    pub(super) fn charge_undelivered(&mut self, key: ConnectionKey, len: usize) {
        self.update_account(key, |account| account.undelivered_bytes += len);
        self.enforce_buffer_limit(key, get_now());
    }

    /// Credits `len` bytes that [`Self::charge_undelivered`] charged.
    pub(super) fn credit_undelivered(&mut self, key: ConnectionKey, len: usize) {
        self.update_account(key, |account| {
            account.undelivered_bytes -= len.min(account.undelivered_bytes);
        });
    }

    /// Charges a block of `len` bytes, from its first datagram on.
    pub(super) fn charge_blocks(&mut self, key: ConnectionKey, len: usize, now: Instant) {
        self.update_account(key, |account| account.block_bytes += len);
        self.enforce_buffer_limit(key, now);
    }

    /// Credits `len` bytes of blocks that were read or discarded.
    pub(super) fn credit_blocks(&mut self, key: ConnectionKey, len: usize) {
        self.update_account(key, |account| account.block_bytes -= len.min(account.block_bytes));
    }

    /// Charges `len` bytes that the caller has read, until it drops the receiving half.
    pub fn charge_request(&mut self, key: StreamKey, len: usize) {
        self.streams[key].request_bytes += len;
        self.replace_handler_bytes(key, 0, len);
    }

    /// Credits all that [`Self::charge_request`] charged.
    pub(super) fn credit_request(&mut self, key: StreamKey) {
        let old_len = std::mem::take(&mut self.streams[key].request_bytes);
        self.replace_handler_bytes(key, old_len, 0);
    }

    /// Charges `len` bytes in place of the previous call's, until the sending half is dropped.
    pub fn charge_reply(&mut self, key: StreamKey, len: usize) {
        let old_len = std::mem::replace(&mut self.streams[key].reply_bytes, len);
        self.replace_handler_bytes(key, old_len, len);
    }

    fn replace_handler_bytes(&mut self, key: StreamKey, old_len: usize, new_len: usize) {
        let key = self.streams[key].connection;
        if old_len == new_len || self.connections[key].error.is_some() {
            return;
        }
        self.update_account(key, |account| {
            account.handler_bytes = account.handler_bytes.saturating_sub(old_len) + new_len;
        });
        if new_len > old_len {
            self.enforce_buffer_limit(key, get_now());
        }
    }

    /// Selects the limit that the connection's bytes count against.
    pub(super) fn set_account_kind(&mut self, key: ConnectionKey, is_non_validator: bool) {
        self.update_account(key, |account| account.is_non_validator = is_non_validator);
    }

    /// Credits all bytes of a connection that has ended.
    pub(super) fn clear_account(&mut self, key: ConnectionKey) {
        self.update_account(key, |account| {
            (account.unread_bytes, account.undelivered_bytes, account.block_bytes) = (0, 0, 0);
            account.handler_bytes = 0;
        });
    }

    fn update_account(&mut self, key: ConnectionKey, update: impl FnOnce(&mut Account)) {
        let account = &mut self.connections[key].account;
        self.buffered_bytes[usize::from(account.is_non_validator)] -= account.get_total_bytes();
        update(account);
        self.buffered_bytes[usize::from(account.is_non_validator)] += account.get_total_bytes();
        account.handling_since =
            (account.handler_bytes > 0).then(|| account.handling_since.unwrap_or_else(get_now));
        account.buffering_since = (account.get_buffered_bytes() > 0)
            .then(|| account.buffering_since.unwrap_or_else(get_now));
    }

    /// Closes connections until the limit that `charged_key` counts against holds.
    fn enforce_buffer_limit(&mut self, charged_key: ConnectionKey, now: Instant) {
        let (config, is_non_validator) =
            (self.settings.get_config(), self.connections[charged_key].account.is_non_validator);
        let max_bytes = match is_non_validator {
            true => config.non_validator_limits.max_buffered_bytes,
            false => config.max_validator_buffered_bytes,
        };
        while self.buffered_bytes[usize::from(is_non_validator)] > max_bytes
            && let Some((key, _)) = (self.connections.iter())
                .filter(|(_, connection)| connection.account.is_non_validator == is_non_validator)
                .max_by_key(|(_, connection)| connection.account.get_eviction_rank(now))
        {
            self.evict_connection(key, now);
        }
    }

    /// Closes a connection that buffers too much, and frees its data.
    pub(super) fn evict_connection(&mut self, key: ConnectionKey, now: Instant) {
        self.clear_account(key);
        self.discard_unread(key);
        self.close_connection(key, CloseReason::OverLimit, now);
    }

    /// Limits the time for which the stream may await its kind byte, or deliver after its release.
    pub(super) fn start_unowned_timeout(&mut self, key: StreamKey) {
        let deadline = get_now() + UNOWNED_STREAM_TIMEOUT;
        self.streams[key].unowned_deadline = Some(deadline);
        self.unowned_streams.insert((deadline, key));
    }

    /// Restarts the timeout of an unowned stream whose connection has taken more of its data.
    pub(super) fn extend_unowned_timeout(&mut self, key: StreamKey, now: Instant) {
        if let Some(deadline) = &mut self.streams[key].unowned_deadline {
            *deadline = now + UNOWNED_STREAM_TIMEOUT;
        }
    }

    /// Resets the unowned streams that have timed out. They need no timer, because a connection
    /// with streams is pinged.
    pub(super) fn expire_unowned_streams(&mut self, now: Instant) {
        while let Some(&(deadline, key)) = self.unowned_streams.first() {
            match self.streams.get(key).and_then(|stream| stream.unowned_deadline) {
                Some(current) if current != deadline => {
                    self.unowned_streams.insert((current, key));
                }
                Some(_) if now < deadline => return,
                Some(_) => self.cancel_unowned_stream(key),
                None => {}
            }
            self.unowned_streams.remove(&(deadline, key));
        }
    }
}
