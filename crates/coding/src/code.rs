//! Code parameters, and the mapping between segments and shards.

use crate::error::{check_len, count_items};
use crate::parallel::{count_threads, run_workers};
use crate::reed_solomon::{self, WORD_LEN};
use crate::{Error, SEGMENT_LEN};

const MAX_SHARD_COUNT: usize = 1023;
/// One cache line of each of these segments stays in L1 from one row to the next.
const SEGMENTS_PER_TILE: usize = 32;
/// The decoded rows of this many segments stay in the cache, and the next batch reuses their memory.
const SEGMENTS_PER_BATCH: usize = 192;

/// A systematic Reed-Solomon code: any `recovery_threshold` of `shard_count` shards give the data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Code {
    shard_count: usize,
    recovery_threshold: usize,
}

impl Code {
    /// Checks that the threshold splits a segment into shards of whole 16-bit words.
    pub fn new(shard_count: usize, recovery_threshold: usize) -> Result<Self, Error> {
        let is_valid = shard_count <= MAX_SHARD_COUNT
            && (2..shard_count).contains(&recovery_threshold)
            && SEGMENT_LEN.is_multiple_of(WORD_LEN * recovery_threshold);
        if !is_valid {
            return Err(Error::InvalidCode { shard_count, recovery_threshold });
        }
        Ok(Self { shard_count, recovery_threshold })
    }

    /// Builds the tables that all codes share. Otherwise the first encoding or decoding does, which
    /// takes it a few milliseconds longer.
    pub fn initialize_tables() {
        reed_solomon::create_engine();
    }

    /// The number of shards, one per validator.
    pub fn shard_count(&self) -> usize {
        self.shard_count
    }

    /// The number of shards that decoding needs. Shards below this index are the original data.
    pub fn recovery_threshold(&self) -> usize {
        self.recovery_threshold
    }

    /// The length in bytes of one shard of one segment.
    pub fn segment_shard_len(&self) -> usize {
        SEGMENT_LEN / self.recovery_threshold
    }

    /// The length in bytes of one shard of a `bundle_len`-byte bundle.
    pub fn bundle_shard_len(&self, bundle_len: usize) -> usize {
        bundle_len.div_ceil(WORD_LEN * self.recovery_threshold) * WORD_LEN
    }

    /// Returns the concatenated original shards: the data followed by its zero padding.
    ///
    /// `shards` holds `recovery_threshold` or more `(index, shard)` pairs with distinct indices
    /// and equal lengths. The lowest indices are used. Corrupt shards are not detected.
    pub fn decode(&self, shards: &[(u16, &[u8])]) -> Result<Vec<u8>, Error> {
        let shards = self.select_shards(shards, WORD_LEN)?;
        Ok(reed_solomon::decode_originals(*self, &shards))
    }

    /// Decodes many segments with one erasure pattern, and returns them concatenated.
    ///
    /// Each element of `shards` concatenates one validator's shards of the same segments, in the
    /// same order. Otherwise as [`Code::decode`].
    pub fn decode_segments(&self, shards: &[(u16, &[u8])]) -> Result<Vec<u8>, Error> {
        let shard_len = self.segment_shard_len();
        let shards = self.select_shards(shards, shard_len)?;
        let mut segments = vec![0; shards[0].1.len() * self.recovery_threshold];
        let thread_count = count_threads(segments.len());
        let batches = segments.chunks_mut(SEGMENTS_PER_BATCH * SEGMENT_LEN).enumerate();
        run_workers(thread_count, batches, |batches| {
            for (batch_index, batch) in batches {
                let start = batch_index * SEGMENTS_PER_BATCH * shard_len;
                let row_len = batch.len() / self.recovery_threshold;
                let columns = shards.iter().map(|&(index, row)| (index, &row[start..][..row_len]));
                let rows = reed_solomon::decode_originals(*self, &Vec::from_iter(columns));
                let rows: Vec<_> = rows.chunks_exact(row_len).collect();
                let tiles = batch.chunks_mut(SEGMENTS_PER_TILE * SEGMENT_LEN);
                for (first_segment, tile) in (0..).step_by(SEGMENTS_PER_TILE).zip(tiles) {
                    // A constant length replaces `memcpy` calls with moves for the shortest shards.
                    match shard_len {
                        12 => join_shards(&rows, 12, first_segment, tile),
                        _ => join_shards(&rows, shard_len, first_segment, tile),
                    }
                }
            }
        });
        Ok(segments)
    }

    pub(crate) fn check_index(&self, index: u16) -> Result<usize, Error> {
        if usize::from(index) >= self.shard_count {
            return Err(Error::ShardIndexOutOfRange { index, shard_count: self.shard_count });
        }
        Ok(index.into())
    }

    /// Validates `shards` and returns the `recovery_threshold` lowest, in ascending index order.
    fn select_shards<'a>(
        &self,
        shards: &[(u16, &'a [u8])],
        unit_len: usize,
    ) -> Result<Vec<(usize, &'a [u8])>, Error> {
        let recovery_threshold = self.recovery_threshold;
        if shards.len() < recovery_threshold {
            return Err(Error::TooFewShards { actual: shards.len(), recovery_threshold });
        }
        let shard_len = count_items("shard", shards[0].1, unit_len)? * unit_len;
        let mut by_index = vec![None; self.shard_count];
        for &(index, shard) in shards {
            check_len("shard", shard, shard_len)?;
            if by_index[self.check_index(index)?].replace(shard).is_some() {
                return Err(Error::DuplicateShard { index });
            }
        }
        let present = by_index.into_iter().enumerate().filter_map(|(i, shard)| Some((i, shard?)));
        Ok(present.take(recovery_threshold).collect())
    }
}

/// Fills `segments`, which start at `first_segment`. Row `i` concatenates shard `i` of all segments.
#[inline(always)]
fn join_shards(rows: &[&[u8]], shard_len: usize, first_segment: usize, segments: &mut [u8]) {
    for (index, row) in rows.iter().enumerate() {
        let shards = row[first_segment * shard_len..].chunks_exact(shard_len);
        for (segment, shard) in segments.chunks_exact_mut(SEGMENT_LEN).zip(shards) {
            segment[index * shard_len..][..shard_len].copy_from_slice(shard);
        }
    }
}
