//! Blake2b-256 of many messages at once, one message per 64-bit SIMD lane.
//!
//! Blake2b is sequential within a message, and its four `G` chains leave most of a vector unit
//! idle. [`kernel`] is written once over the [`Lanes`](lanes::Lanes) trait and instantiated for a
//! scalar, one vector and two interleaved vectors; this module picks the narrowest that fits.
#![allow(unsafe_code, reason = "SIMD intrinsics")]
#![allow(clippy::needless_range_loop, reason = "loops of constant length unroll into registers")]

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
mod kernel;
mod lanes;

use std::cmp::Reverse;

use crate::{Hash, SimdLevel, ZERO_HASH};
use lanes::{BLOCK_LEN, MAX_LANE_COUNT};

/// A domain separator that precedes every message of a batch.
pub(crate) type Prefix = Option<[u8; 4]>;

/// The prefix of a Merkle node's preimage.
pub(crate) const NODE_PREFIX: [u8; 4] = *b"node";

/// One instruction of a stack machine that hashes a tree: pops `digest_count` digests, and pushes
/// `hash("node" ++ digests ++ tree[leaf_offset..][..leaves_len])`.
pub(crate) struct TreeStep {
    pub digest_count: usize,
    pub leaf_offset: usize,
    pub leaves_len: usize,
}

/// Returns the Blake2b-256 digest of each input. The inputs can have any lengths.
pub fn hash_many(inputs: &[&[u8]]) -> Vec<Hash> {
    let mut order: Vec<usize> = (0..inputs.len()).collect();
    order.sort_by_key(|&index| Reverse(inputs[index].len()));
    let mut digests = vec![ZERO_HASH; inputs.len()];
    let mut pending = &order[..];
    while let [longest, ..] = *pending {
        // A batch costs as much as its longest input, so much shorter inputs start the next one.
        let min_len = (inputs[longest].len() / 2).saturating_sub(BLOCK_LEN);
        let candidates = pending.iter().take(MAX_LANE_COUNT);
        let batch_len = candidates.take_while(|&&index| inputs[index].len() >= min_len).count();
        let batch;
        (batch, pending) = pending.split_at(batch_len);
        let batch_digests = &mut [ZERO_HASH; MAX_LANE_COUNT][..batch_len];
        hash_into(None, batch.iter().map(|&index| inputs[index]), batch_digests);
        for (&index, digest) in batch.iter().zip(batch_digests) {
            digests[index] = *digest;
        }
    }
    digests
}

/// Returns the digest of `prefix ++ input`.
pub(crate) fn hash_one(prefix: Prefix, input: &[u8]) -> Hash {
    let mut digest = [ZERO_HASH];
    hash_scalar(prefix, &[input], &mut digest);
    digest[0]
}

/// Writes the digest of `prefix ++ input` for each input. Fastest for similar lengths.
///
/// # Panics
/// If there are fewer `inputs` than `digests`.
pub(crate) fn hash_into<'a>(
    prefix: Prefix,
    inputs: impl IntoIterator<Item = &'a [u8]>,
    digests: &mut [Hash],
) {
    let level = SimdLevel::get_current();
    let mut inputs = inputs.into_iter();
    let mut batch: [&[u8]; MAX_LANE_COUNT] = Default::default();
    for digests in digests.chunks_mut(count_lanes(level)) {
        let batch = &mut batch[..digests.len()];
        batch.fill_with(|| inputs.next().expect("every digest has an input"));
        match level {
            // SAFETY: the CPU supports the current level.
            #[cfg(target_arch = "x86_64")]
            SimdLevel::Avx512 if batch.len() > 1 => unsafe {
                avx512::hash_batch(prefix, batch, digests)
            },
            // SAFETY: the CPU supports the current level.
            #[cfg(target_arch = "x86_64")]
            SimdLevel::Avx2 if batch.len() > 1 => unsafe {
                avx2::hash_batch(prefix, batch, digests)
            },
            _ => hash_scalar(prefix, batch, digests),
        }
    }
}

/// Runs `program` on each of the concatenated `tree_len`-byte trees, and returns their roots.
/// Stops at the last multiple of the lane count, leaving the other trees to the caller.
pub(crate) fn hash_trees(trees: &[u8], tree_len: usize, program: &[TreeStep]) -> Vec<Hash> {
    let level = SimdLevel::get_current();
    let lane_count = count_lanes(level);
    let mut roots = vec![ZERO_HASH; trees.len() / tree_len / lane_count * lane_count];
    for (trees, roots) in trees.chunks(lane_count * tree_len).zip(roots.chunks_mut(lane_count)) {
        // SAFETY: the CPU supports the current level, and `u64` lanes need no CPU feature.
        unsafe {
            match level {
                #[cfg(target_arch = "x86_64")]
                SimdLevel::Avx512 => avx512::hash_trees(trees, program, roots),
                #[cfg(target_arch = "x86_64")]
                SimdLevel::Avx2 => avx2::hash_trees(trees, program, roots),
                SimdLevel::Portable => kernel::hash_trees::<u64>(trees, program, roots),
            }
        }
    }
    roots
}

fn count_lanes(level: SimdLevel) -> usize {
    match level {
        #[cfg(target_arch = "x86_64")]
        SimdLevel::Avx512 => avx512::LANE_COUNT,
        #[cfg(target_arch = "x86_64")]
        SimdLevel::Avx2 => avx2::LANE_COUNT,
        SimdLevel::Portable => 1,
    }
}

fn hash_scalar(prefix: Prefix, inputs: &[&[u8]], digests: &mut [Hash]) {
    // SAFETY: `u64` lanes need no CPU feature.
    unsafe { kernel::hash_batch::<u64>(prefix, inputs, digests) }
}
