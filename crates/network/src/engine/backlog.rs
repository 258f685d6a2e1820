//! Datagrams that have left the socket, and that the engine has not processed yet.
//!
//! On a fast link, a bundle arrives sooner than one CPU decrypts it, and is longer than the socket's
//! buffer. Its sender would take the overflow for a slow path. Reading alone is several times faster
//! than processing, so a driver that is behind empties the socket into this queue.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use quinn::udp::RecvMeta;

/// Two bundles, and the shards that arrive with them.
const MAX_BYTES: usize = 32 << 20;
/// Bounds the time that a flood of short datagrams takes to read.
pub(super) const MAX_BATCH_COUNT: usize = 4_096;
/// A queue that is this old is overload and no burst, so the socket drops what it cannot hold.
const MAX_DELAY: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Backlog {
    /// With the time at which each was read.
    batches: VecDeque<(Instant, RecvMeta, Vec<u8>)>,
    byte_count: usize,
}

impl Backlog {
    pub fn has_capacity(&self, now: Instant) -> bool {
        self.byte_count < MAX_BYTES
            && self.batches.len() < MAX_BATCH_COUNT
            && self.batches.front().is_none_or(|(read_at, ..)| now < *read_at + MAX_DELAY)
    }

    pub fn push_batch(&mut self, meta: RecvMeta, batch: &[u8], now: Instant) {
        if !batch.is_empty() {
            self.byte_count += batch.len();
            self.batches.push_back((now, meta, batch.to_vec()));
        }
    }

    pub fn pop_batch(&mut self) -> Option<(RecvMeta, Vec<u8>)> {
        let (_, meta, batch) = self.batches.pop_front()?;
        self.byte_count -= batch.len();
        Some((meta, batch))
    }
}
