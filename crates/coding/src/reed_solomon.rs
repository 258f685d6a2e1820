//! Runs the library's low-rate Reed-Solomon code over JAM's shard layout.
//!
//! A JAM shard is a sequence of little-endian 16-bit words, whereas the library works on 64-byte
//! chunks of 32 low bytes and then 32 high bytes. Every word position is an independent codeword,
//! so long shards are converted and coded in column blocks that stay in the L2 cache.

use std::ops::Range;

#[cfg(target_arch = "x86_64")]
use commonware_cryptography::reed_solomon::engine::{Avx2, Scalar};
use commonware_cryptography::reed_solomon::engine::{DefaultEngine, Engine, ShardsRefMut};
use commonware_cryptography::reed_solomon::rate::{LowRateDecoder, RateDecoder};

use crate::{Code, SimdLevel};

pub(crate) const WORD_LEN: usize = 2;
const CHUNK_LEN: usize = 64;
/// Target size in bytes of one column block across all rows of a transform.
const WORKING_SET_LEN: usize = 512 * 1024;

type Chunk = [u8; CHUNK_LEN];

/// Calls `$function` with the current SIMD level's engine as its first argument.
macro_rules! call_with_engine {
    ($function:ident($($argument:expr),*)) => {
        match SimdLevel::get_current() {
            #[cfg(target_arch = "x86_64")]
            SimdLevel::Avx2 => $function(Avx2::new(), $($argument),*),
            #[cfg(target_arch = "x86_64")]
            SimdLevel::Portable => $function(Scalar::new(), $($argument),*),
            _ => $function(DefaultEngine::new(), $($argument),*),
        }
    };
}

/// Writes the concatenated parity shards of the equal-length `originals` to `parity`.
pub(crate) fn encode_parity(code: Code, originals: &[&[u8]], parity: &mut [u8]) {
    call_with_engine!(encode_blocks(code, originals, parity));
}

/// Returns the concatenated original shards, given exactly `recovery_threshold` equal-length
/// shards in ascending index order.
pub(crate) fn decode_originals(code: Code, shards: &[(usize, &[u8])]) -> Vec<u8> {
    let original_count = code.recovery_threshold();
    let shard_len = shards[0].1.len();
    let mut originals = vec![0; original_count * shard_len];
    let present_count = shards.partition_point(|&(index, _)| index < original_count);
    for &(index, shard) in &shards[..present_count] {
        originals[index * shard_len..][..shard_len].copy_from_slice(shard);
    }
    if present_count < original_count && shard_len > 0 {
        call_with_engine!(restore_blocks(code, shards, &mut originals))
            .expect("`Code` validated the counts, indices and lengths");
    }
    originals
}

/// Interpolates the originals, zero-extended to a power of two, and evaluates the polynomial on
/// each following coset. This is `LowRateEncoder` without its copies and unaligned buffer.
fn encode_blocks(engine: impl Engine, code: Code, originals: &[&[u8]], parity: &mut [u8]) {
    let shard_len = originals[0].len();
    let coset_size = code.recovery_threshold().next_power_of_two();
    let block_len = choose_block_len(shard_len, 2 * coset_size);
    let mut buffer = vec![0; 2 * coset_size * block_len + CHUNK_LEN];
    let alignment_offset = buffer.as_ptr().align_offset(CHUNK_LEN);
    let chunks = buffer[alignment_offset..].as_chunks_mut().0;

    for columns in split_columns(shard_len, block_len) {
        let row_width = columns.len().div_ceil(CHUNK_LEN);
        let (coefficients, values) = chunks.split_at_mut(coset_size * row_width);
        let mut rows = ShardsRefMut::new(coset_size, row_width, coefficients);
        for (row, original) in originals.iter().enumerate() {
            deinterleave_words(&original[columns.clone()], &mut rows[row]);
        }
        rows.zero(originals.len()..);
        engine.ifft(&mut rows, 0, coset_size, originals.len(), 0);

        for (coset, shards) in parity.chunks_mut(coset_size * shard_len).enumerate() {
            values[..coefficients.len()].copy_from_slice(coefficients);
            let mut rows = ShardsRefMut::new(coset_size, row_width, values);
            let first_point = (coset + 1) * coset_size;
            engine.fft(&mut rows, 0, coset_size, shards.len() / shard_len, first_point);
            for (row, shard) in shards.chunks_exact_mut(shard_len).enumerate() {
                interleave_words(&rows[row], &mut shard[columns.clone()]);
            }
        }
    }
}

/// Writes the original shards that are missing from `shards` to their rows of `originals`.
fn restore_blocks(
    engine: impl Engine,
    code: Code,
    shards: &[(usize, &[u8])],
    originals: &mut [u8],
) -> Result<(), commonware_cryptography::reed_solomon::Error> {
    let original_count = code.recovery_threshold();
    // The transform only has to reach the highest index that is present.
    let parity_count = shards[original_count - 1].0 + 1 - original_count;
    let shard_len = shards[0].1.len();
    let row_count = (original_count.next_power_of_two() + parity_count).next_power_of_two();
    let block_len = choose_block_len(shard_len, row_count);
    let mut decoder = LowRateDecoder::new(original_count, parity_count, block_len, engine, None)?;
    let mut row = vec![[0; CHUNK_LEN]; block_len / CHUNK_LEN];

    for columns in split_columns(shard_len, block_len) {
        for &(index, shard) in shards {
            deinterleave_words(&shard[columns.clone()], &mut row);
            match index.checked_sub(original_count) {
                None => decoder.add_original_shard(index, row.as_flattened())?,
                Some(parity_index) => {
                    decoder.add_recovery_shard(parity_index, row.as_flattened())?
                }
            }
        }
        let result = decoder.decode(false)?.expect("an original shard is missing");
        for (index, restored) in result.original_iter() {
            let original = &mut originals[index * shard_len..][columns.clone()];
            interleave_words(restored.as_chunks().0, original);
        }
    }
    Ok(())
}

/// Returns a whole number of chunks, in bytes, that splits `shard_len` into near-equal blocks.
fn choose_block_len(shard_len: usize, row_count: usize) -> usize {
    let block_count = shard_len.div_ceil(WORKING_SET_LEN / row_count).max(1);
    shard_len.div_ceil(block_count).max(1).next_multiple_of(CHUNK_LEN)
}

fn split_columns(shard_len: usize, block_len: usize) -> impl Iterator<Item = Range<usize>> {
    (0..shard_len).step_by(block_len).map(move |start| start..shard_len.min(start + block_len))
}

/// Converts little-endian `words` to chunks. Columns past the end of `words` keep their values.
fn deinterleave_words(words: &[u8], chunks: &mut [Chunk]) {
    for (words, chunk) in words.chunks(CHUNK_LEN).zip(chunks) {
        let (low_bytes, high_bytes) = chunk.split_at_mut(CHUNK_LEN / 2);
        for ((word, low), high) in words.as_chunks().0.iter().zip(low_bytes).zip(high_bytes) {
            [*low, *high] = *word;
        }
    }
}

/// The inverse of [`deinterleave_words`].
fn interleave_words(chunks: &[Chunk], words: &mut [u8]) {
    for (words, chunk) in words.chunks_mut(CHUNK_LEN).zip(chunks) {
        let (low_bytes, high_bytes) = chunk.split_at(CHUNK_LEN / 2);
        for ((word, low), high) in words.as_chunks_mut().0.iter_mut().zip(low_bytes).zip(high_bytes)
        {
            *word = [*low, *high];
        }
    }
}
