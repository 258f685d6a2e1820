//! Low-rate Reed-Solomon over GF(2^16), on the library's SIMD transforms.
//!
//! With `K` the recovery threshold rounded up to a power of two, a codeword is a polynomial of
//! degree below `K`. Its values are the original shards at the first points, zeros up to `K`, and
//! the parity shards from `K` on. A *coset* is an aligned run of `K` points, which one additive FFT
//! covers.
//!
//! A JAM shard is a sequence of little-endian 16-bit words, whereas the library works on 64-byte
//! chunks of 32 low bytes and then 32 high bytes. Every word position is an independent codeword,
//! so long shards are converted and coded in column blocks that stay in the L2 cache.

use std::ops::Range;

use bytes::Bytes;
#[cfg(target_arch = "x86_64")]
use commonware_cryptography::reed_solomon::engine::{Avx2, Scalar};
use commonware_cryptography::reed_solomon::engine::{
    DefaultEngine, Engine, GF_MODULUS, ShardsRefMut, tables, utils,
};

use crate::matrix::{BlockWriter, Shape};
use crate::simd::prefetch_bytes;
use crate::{Code, SimdLevel};

pub(crate) const WORD_LEN: usize = 2;
const CHUNK_LEN: usize = 64;
/// Target size in bytes of one column block of one coset. Coding holds two.
const COSET_BLOCK_LEN: usize = 256 * 1024;
/// Small codes gain nothing from wider blocks.
const MAX_BLOCK_LEN: usize = 16 * 1024;

type Chunk = [u8; CHUNK_LEN];

/// Returns the shards from index `first_row` on, and the distance between them.
/// `read_original(row, columns, buffer)` fills `buffer` with those columns of an original shard.
pub(crate) fn encode_rows(
    code: Code,
    shard_len: usize,
    first_row: usize,
    read_original: impl Fn(usize, Range<usize>, &mut [u8]) + Sync,
) -> (Bytes, usize) {
    let original_count = code.recovery_threshold();
    let coset_size = original_count.next_power_of_two();
    let encode_block = |Workspace { engine, words, cosets }: Workspace,
                        output: &mut BlockWriter| {
        let [coefficients, values] = cosets;
        let mut rows = view_rows(coefficients, coset_size);
        for row in 0..original_count {
            read_original(row, output.columns(), words);
            deinterleave_words(words, &mut rows[row]);
            if row >= first_row {
                output.push_row(words);
            }
        }
        rows.zero(original_count..);
        engine.ifft(&mut rows, 0, coset_size, original_count, 0);

        for (coset, start) in (1..).zip((original_count..code.shard_count()).step_by(coset_size)) {
            let row_count = coset_size.min(code.shard_count() - start);
            let mut rows = if start + row_count == code.shard_count() {
                view_rows(coefficients, coset_size)
            } else {
                values.copy_from_slice(coefficients);
                view_rows(values, coset_size)
            };
            engine.fft(&mut rows, 0, coset_size, row_count, coset * coset_size);
            for row in 0..row_count {
                interleave_words(&rows[row], words);
                output.push_row(words);
            }
        }
    };
    let shape = choose_shape(code.shard_count() - first_row, shard_len, coset_size);
    let rows = shape.fill_aligned(|| attach_workspace(coset_size, shape, &encode_block));
    (rows, shape.get_aligned_stride())
}

/// Returns the concatenated original shards, given exactly `recovery_threshold` equal-length
/// shards in ascending index order.
pub(crate) fn decode_originals(code: Code, shards: &[(usize, &[u8])]) -> Vec<u8> {
    if shards.iter().all(|&(index, shard)| index < code.recovery_threshold() || shard.is_empty()) {
        return Vec::from_iter(shards.iter().map(|&(_, shard)| shard)).concat();
    }
    restore_originals(shards)
}

/// As [`decode_originals`], if some of `shards` are parity shards.
///
/// Let `f` be the codeword and `L` the locator polynomial, which vanishes at every unknown point.
/// Then `F = f L` is known everywhere, and `f = F' / L'` at the missing points. The library's
/// decoder transforms the whole domain to get `F'`. But if `P_i` interpolates `F` on coset `i`,
/// then at the missing points of coset 0, `F' = P_0' + sum(P_i / i)` over `i > 0`: in the Cantor
/// basis, coset 0's vanishing polynomial has derivative 1 and takes the value `i` on coset `i`.
/// So one `K`-point inverse transform per occupied coset and one forward transform suffice.
fn restore_originals(shards: &[(usize, &[u8])]) -> Vec<u8> {
    let log = &tables::get_exp_log().log;
    let (original_count, shard_len) = (shards.len(), shards[0].1.len());
    let coset_size = original_count.next_power_of_two();
    let zero_points = original_count..coset_size;
    let get_point = |index| if index < original_count { index } else { index + zero_points.len() };
    let shards: Vec<_> = shards.iter().map(|&(index, shard)| (get_point(index), shard)).collect();
    let domain_size = (shards[original_count - 1].0 + 1).next_power_of_two();
    let known_points = shards.iter().map(|&(point, _)| point).chain(zero_points.clone());
    let inverse_locator_logs = sum_difference_logs(known_points, domain_size);

    let decode_block = |Workspace { engine, words, cosets }: Workspace,
                        output: &mut BlockWriter| {
        let ([derivative, coefficients], columns) = (cosets, output.columns());
        derivative.fill([0; CHUNK_LEN]);
        for coset_shards in shards.chunk_by(|a, b| a.0 / coset_size == b.0 / coset_size) {
            let coset = coset_shards[0].0 / coset_size;
            let divisor_log = if coset == 0 { 0 } else { log[coset] };
            coefficients.fill([0; CHUNK_LEN]);
            let mut rows = view_rows(coefficients, coset_size);
            let mut row_count = 0;
            for (position, &(point, shard)) in coset_shards.iter().enumerate() {
                if let Some((_, later_shard)) = coset_shards.get(position + 2) {
                    prefetch_bytes(later_shard[columns.clone()].as_ptr(), columns.len());
                }
                let row = point - coset * coset_size;
                let total_log = u32::from(inverse_locator_logs[point]) + u32::from(divisor_log);
                deinterleave_words(&shard[columns.clone()], &mut rows[row]);
                engine.mul(&mut rows[row], GF_MODULUS - (total_log % u32::from(GF_MODULUS)) as u16);
                row_count = row + 1;
            }
            engine.ifft(&mut rows, 0, coset_size, row_count, coset * coset_size);
            if coset == 0 {
                add_derivative(derivative, coefficients, coset_size);
            } else {
                utils::xor(derivative, coefficients);
            }
        }
        let mut rows = view_rows(derivative, coset_size);
        engine.fft(&mut rows, 0, coset_size, original_count, 0);
        let mut known_rows = shards.iter().peekable();
        for (row, &inverse_locator_log) in inverse_locator_logs[..original_count].iter().enumerate()
        {
            if let Some((_, shard)) = known_rows.next_if(|&&(point, _)| point == row) {
                output.push_row(&shard[columns.clone()]);
            } else {
                engine.mul(&mut rows[row], inverse_locator_log);
                interleave_words(&rows[row], words);
                output.push_row(words);
            }
        }
    };
    let shape = choose_shape(original_count, shard_len, coset_size);
    shape.fill_packed(|| attach_workspace(coset_size, shape, &decode_block))
}

/// Adds the formal derivative of a polynomial with `row_count` coefficient rows to `sum`. In the
/// FFT's basis, it moves each coefficient to every index that differs by clearing one bit.
fn add_derivative(sum: &mut [Chunk], coefficients: &[Chunk], row_count: usize) {
    if row_count > 1 {
        let (low_sum, high_sum) = sum.split_at_mut(sum.len() / 2);
        let (low, high) = coefficients.split_at(low_sum.len());
        utils::xor(low_sum, high);
        add_derivative(low_sum, low, row_count / 2);
        add_derivative(high_sum, high, row_count / 2);
    }
}

/// Returns, for each `x` below the power of two `domain_size`, the logarithm of the product of
/// `x - p` over the `known_points` `p != x`. The product over the whole domain is 1, so this is
/// `1 / L(x)` for a known `x` and `1 / L'(x)` for any other.
fn sum_difference_logs(known_points: impl Iterator<Item = usize>, domain_size: usize) -> Vec<u16> {
    // Subtraction is XOR, so the sums are a convolution, which the Walsh transform diagonalizes.
    // With `domain_size <= 2^11`, no intermediate value exceeds 2^27.
    let reduce = |value: i32| value.rem_euclid(GF_MODULUS.into());
    let mut sums = vec![0; domain_size];
    known_points.for_each(|point| sums[point] = 1);
    // The table's entry for `log(0)` is the modulus, which removes the term for `p == x`.
    let mut logs: Vec<i32> =
        tables::get_exp_log().log[..domain_size].iter().map(|&log| log.into()).collect();
    apply_walsh_transform(&mut sums);
    apply_walsh_transform(&mut logs);
    for (sum, log) in sums.iter_mut().zip(logs) {
        *sum = reduce(*sum * reduce(log));
    }
    apply_walsh_transform(&mut sums);
    // Modulo 2^16 - 1, the normalizing division by `domain_size` is a rotation.
    sums.into_iter().map(|sum| (reduce(sum) as u16).rotate_right(domain_size.ilog2())).collect()
}

/// Every pass has the same shape (Pease's ordering), so that all of them vectorize.
fn apply_walsh_transform(values: &mut Vec<i32>) {
    let mut output = vec![0; values.len()];
    for _ in 0..values.len().ilog2() {
        let (sums, differences) = output.split_at_mut(values.len() / 2);
        for (([a, b], sum), difference) in values.as_chunks().0.iter().zip(sums).zip(differences) {
            (*sum, *difference) = (a + b, a - b);
        }
        std::mem::swap(values, &mut output);
    }
}

pub(crate) fn create_engine() -> Box<dyn Engine> {
    match SimdLevel::get_current() {
        #[cfg(target_arch = "x86_64")]
        SimdLevel::Avx2 => Box::new(Avx2::new()),
        #[cfg(target_arch = "x86_64")]
        SimdLevel::Portable => Box::new(Scalar::new()),
        _ => Box::new(DefaultEngine::new()),
    }
}

/// Splits `row_len` into near-equal column blocks of whole chunks.
fn choose_shape(row_count: usize, row_len: usize, coset_size: usize) -> Shape {
    let block_count = row_len.div_ceil(MAX_BLOCK_LEN.min(COSET_BLOCK_LEN / coset_size)).max(1);
    // An odd number of chunks per row spreads a butterfly's rows over the cache sets.
    let chunk_count = row_len.div_ceil(block_count).div_ceil(CHUNK_LEN) | 1;
    let block_len = chunk_count.min(row_len.div_ceil(CHUNK_LEN)).max(1) * CHUNK_LEN;
    Shape { row_count, row_len, block_len }
}

/// What one thread codes a block with. The buffers have the block's width and unspecified contents.
struct Workspace<'a> {
    engine: &'a dyn Engine,
    /// One row.
    words: &'a mut [u8],
    /// Cache-aligned, with one row per point.
    cosets: [&'a mut [Chunk]; 2],
}

/// Allocates a [`Workspace`], and returns a function that calls `code_block` with it.
fn attach_workspace(
    coset_size: usize,
    shape: Shape,
    code_block: impl Fn(Workspace, &mut BlockWriter),
) -> impl FnMut(&mut BlockWriter) {
    let engine = create_engine();
    let mut buffer = vec![0; (2 * coset_size + 1) * shape.block_len + CHUNK_LEN];
    move |output| {
        let width = output.columns().len();
        let alignment_offset = buffer.as_ptr().align_offset(CHUNK_LEN);
        let (words, chunks) = buffer[alignment_offset..].split_at_mut(shape.block_len);
        let chunk_count = coset_size * width.div_ceil(CHUNK_LEN);
        let cosets = chunks.as_chunks_mut().0[..2 * chunk_count].split_at_mut(chunk_count).into();
        code_block(Workspace { engine: &*engine, words: &mut words[..width], cosets }, output);
    }
}

fn view_rows(chunks: &mut [Chunk], row_count: usize) -> ShardsRefMut<'_> {
    ShardsRefMut::new(row_count, chunks.len() / row_count, chunks)
}

/// Converts little-endian `words` to chunks. Columns past the end of `words` keep their values.
fn deinterleave_words(words: &[u8], chunks: &mut [Chunk]) {
    #[inline(always)]
    fn convert_chunk(words: &[u8], chunk: &mut Chunk) {
        for (index, &word) in words.as_chunks().0.iter().enumerate() {
            let word = u16::from_le_bytes(word);
            (chunk[index], chunk[CHUNK_LEN / 2 + index]) = (word as u8, (word >> 8) as u8);
        }
    }
    // Whole chunks have their own loop, because a constant length lets the compiler vectorize.
    let (whole, remainder) = words.as_chunks::<CHUNK_LEN>();
    whole.iter().zip(&mut *chunks).for_each(|(words, chunk)| convert_chunk(words, chunk));
    if let Some(chunk) = chunks.get_mut(whole.len()) {
        convert_chunk(remainder, chunk);
    }
}

/// The inverse of [`deinterleave_words`].
fn interleave_words(chunks: &[Chunk], words: &mut [u8]) {
    #[inline(always)]
    fn convert_chunk(chunk: &Chunk, words: &mut [u8]) {
        for (index, word) in words.as_chunks_mut().0.iter_mut().enumerate() {
            *word = [chunk[index], chunk[CHUNK_LEN / 2 + index]];
        }
    }
    let (whole, remainder) = words.as_chunks_mut::<CHUNK_LEN>();
    chunks.iter().zip(&mut *whole).for_each(|(chunk, words)| convert_chunk(chunk, words));
    if let Some(chunk) = chunks.get(whole.len()) {
        convert_chunk(chunk, remainder);
    }
}
