//! Shards whose bundle shard ends with their shards of the exports.
//!
//! The code treats each column of 16-bit words alike. So if each original row of a bundle ends with that
//! row's part of every export, the same holds for all shards, and those bytes need only one copy.

use bytes::Bytes;

use crate::{Code, SEGMENTS_PER_PAGE};

/// A shorter overlap saves little, and arises by chance between runs of zeros.
pub const MIN_OVERLAP_LEN: usize = 4 << 10;

impl Code {
    /// Returns the length of the exports' shards, with which `segment_shards` start, if `bundle_shard`
    /// ends with them and they have at least [`MIN_OVERLAP_LEN`] bytes. Otherwise it returns 0.
    pub fn measure_overlap(&self, bundle_shard: &[u8], segment_shards: &[u8]) -> usize {
        let segment_count = segment_shards.len() / self.segment_shard_len();
        let export_count = segment_count - segment_count.div_ceil(SEGMENTS_PER_PAGE + 1);
        let len = export_count * self.segment_shard_len();
        if len >= MIN_OVERLAP_LEN && bundle_shard.ends_with(&segment_shards[..len]) {
            len
        } else {
            0
        }
    }
}

/// Returns the `expected_len` bytes of segment shards whose overlap `received` may omit. The arguments
/// may be untrusted, and the result must be verified as any other shard.
pub fn restore_overlap(bundle_shard: &[u8], received: Bytes, expected_len: usize) -> Bytes {
    let omitted_len = expected_len.saturating_sub(received.len());
    match bundle_shard.len().checked_sub(omitted_len) {
        Some(start) if omitted_len > 0 => [&bundle_shard[start..], &received].concat().into(),
        _ => received,
    }
}
