//! Blake2b-256 of many messages at once, one message per 64-bit SIMD lane.
//!
//! Blake2b is sequential within a message, and its four `G` chains leave most of a vector unit
//! idle. [`kernel`] is written once over the [`Lanes`](lanes::Lanes) trait and instantiated for a
//! scalar, one vector and two AVX-512 vectors; this module picks the narrowest that fits.
#![allow(unsafe_code, reason = "SIMD intrinsics")]
#![allow(clippy::needless_range_loop, reason = "loops of constant length unroll into registers")]

#[cfg(target_arch = "x86_64")]
mod assembly;
#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
mod kernel;
mod lanes;
mod tree;

use std::cmp::Reverse;

use crate::parallel::{count_threads, run_workers};
use crate::{Hash, SimdLevel, ZERO_HASH};
use lanes::{BLOCK_LEN, MAX_LANE_COUNT};
pub(crate) use tree::TreeStep;

/// A domain separator that precedes every message of a batch.
pub(crate) type Prefix = Option<[u8; 4]>;

/// The prefix of a Merkle node's preimage.
pub(crate) const NODE_PREFIX: [u8; 4] = *b"node";

/// Returns the Blake2b-256 digest of each input. The inputs can have any lengths.
pub fn hash_many(inputs: &[&[u8]]) -> Vec<Hash> {
    let mut order: Vec<usize> = (0..inputs.len()).collect();
    order.sort_by_key(|&index| Reverse(inputs[index].len()));
    let mut digests = vec![ZERO_HASH; inputs.len()];
    let mut pending = &order[..];
    while let [longest, ..] = *pending {
        // A batch costs as much as its longest input, so much shorter inputs start the next one.
        let min_len = (inputs[longest].len() / 2).saturating_sub(BLOCK_LEN);
        let batch;
        (batch, pending) =
            pending.split_at(pending.partition_point(|&index| inputs[index].len() >= min_len));
        let batch_digests =
            hash_all(None, &Vec::from_iter(batch.iter().map(|&index| inputs[index])));
        for (&index, digest) in batch.iter().zip(batch_digests) {
            digests[index] = digest;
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

/// As [`hash_into`], on several threads if `inputs` are long enough.
pub(crate) fn hash_all(prefix: Prefix, inputs: &[&[u8]]) -> Vec<Hash> {
    let thread_count = count_threads(inputs.iter().map(|input| input.len()).sum());
    map_batches(thread_count, inputs, |batch, digests| {
        hash_into(prefix, batch.iter().copied(), digests)
    })
}

/// Runs `program` on each of `trees`, and returns their roots.
pub(crate) fn hash_trees(trees: &[&[u8]], program: &[TreeStep]) -> Vec<Hash> {
    let level = SimdLevel::get_current();
    let hashed_len: usize = program.iter().map(|step| step.leaves_len.max(BLOCK_LEN)).sum();
    // SAFETY: the CPU supports the current level, and `u64` lanes need no CPU feature.
    map_batches(count_threads(trees.len() * hashed_len), trees, |trees, roots| unsafe {
        match level {
            #[cfg(target_arch = "x86_64")]
            SimdLevel::Avx512 => avx512::hash_trees(trees, program, roots),
            #[cfg(target_arch = "x86_64")]
            SimdLevel::Avx2 => avx2::hash_trees(trees, program, roots),
            SimdLevel::Portable => tree::hash_trees::<u64>(trees, program, roots),
        }
    })
}

/// Returns one digest per input. `hash_batch` gets at most as many inputs as there are lanes.
fn map_batches(
    thread_count: usize,
    inputs: &[&[u8]],
    hash_batch: impl Fn(&[&[u8]], &mut [Hash]) + Sync,
) -> Vec<Hash> {
    let mut digests = vec![ZERO_HASH; inputs.len()];
    let batch_len =
        inputs.len().div_ceil(thread_count).clamp(1, count_lanes(SimdLevel::get_current()));
    // Tasks are short enough to end together, and few enough not to contend for their queue.
    let task_len = batch_len * inputs.len().div_ceil(32 * thread_count * batch_len).max(1);
    run_workers(thread_count, inputs.chunks(task_len).zip(digests.chunks_mut(task_len)), |tasks| {
        for (inputs, digests) in tasks {
            let batches = inputs.chunks(batch_len).zip(digests.chunks_mut(batch_len));
            batches.for_each(|(batch, digests)| hash_batch(batch, digests));
        }
    });
    digests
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
