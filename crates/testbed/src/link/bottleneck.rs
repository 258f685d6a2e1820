//! A rate-limited link behind a drop-tail router queue.

use std::time::Duration;

use tokio::time::Instant;

/// The IPv4 and UDP headers, which count against the rate.
const HEADER_LEN: usize = 28;
/// The queue holds this much sending time, about one bandwidth-delay product of a continental path.
const QUEUE_DURATION: Duration = Duration::from_millis(50);
/// A slow link still queues two offloaded batches.
const MIN_QUEUE_BYTES: usize = 128 << 10;

/// The queue is virtual: it is the time until the accepted datagrams have been transmitted.
#[derive(Debug)]
pub(super) struct Bottleneck {
    pub idle_at: Instant,
}

impl Bottleneck {
    pub fn new(now: Instant) -> Self {
        Self { idle_at: now }
    }

    /// Offers `len` bytes in datagrams of `stride` bytes. Returns the length of the prefix that
    /// fits the queue, and the time at which its last datagram has been transmitted.
    pub fn admit(
        &mut self,
        rate_mbit: Option<f64>,
        len: usize,
        stride: usize,
        now: Instant,
    ) -> (usize, Instant) {
        let Some(rate_mbit) = rate_mbit else { return (len, now) };
        let bytes_per_second = rate_mbit * 125_000.0;
        let start = self.idle_at.max(now);
        let capacity =
            (QUEUE_DURATION.as_secs_f64() * bytes_per_second).max(MIN_QUEUE_BYTES as f64);
        let free_bytes = (capacity - (start - now).as_secs_f64() * bytes_per_second) as usize;
        let datagram_count = len.div_ceil(stride).min(free_bytes / (stride + HEADER_LEN));
        let accepted_len = len.min(datagram_count * stride);
        let wire_len = accepted_len + datagram_count * HEADER_LEN;
        self.idle_at = start + Duration::from_secs_f64(wire_len as f64 / bytes_per_second);
        (accepted_len, self.idle_at)
    }
}
