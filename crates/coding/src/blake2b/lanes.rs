//! The vector operations that Blake2b needs, with the scalar and the interleaved implementation.
//!
//! Everything is `#[inline(always)]`, and no closure contains an intrinsic, so that all vector code
//! is compiled inside the `#[target_feature]` function that calls it.

use super::kernel;
use crate::Hash;

pub const BLOCK_LEN: usize = 128;
pub const MAX_LANE_COUNT: usize = 16;
pub const ZERO_BLOCK: Block = [0; BLOCK_LEN];

pub const QUAD_LEN: usize = 32;

pub type Block = [u8; BLOCK_LEN];
/// Four words: a digest, or a quarter of a block.
pub type Quad = [u8; QUAD_LEN];

/// `COUNT` independent 64-bit words.
///
/// # Safety
/// The `unsafe` functions create values, and require the implementing type's CPU features. A
/// value therefore proves that the features exist, which makes the methods safe.
pub trait Lanes: Copy {
    const COUNT: usize;

    unsafe fn splat(word: u64) -> Self;

    /// Loads `words[..COUNT]`.
    unsafe fn load(words: &[u64]) -> Self;

    /// Loads `get_quad(i)` into lane `i` as little-endian words.
    unsafe fn load_quads<'a>(get_quad: impl Fn(usize) -> &'a Quad) -> [Self; 4];

    /// As [`Self::load_quads`], for `blocks[i]`.
    #[inline(always)]
    unsafe fn load_blocks(blocks: &[&Block]) -> [Self; 16] {
        // SAFETY: the caller guarantees the CPU features.
        unsafe {
            let mut words = [[Self::splat(0); 4]; 4];
            for index in 0..4 {
                words[index] = Self::load_quads(|lane| &blocks[lane].as_chunks().0[index]);
            }
            words.as_flattened().try_into().expect("a block has four quads")
        }
    }

    /// Loads bytes `offset..offset + BLOCK_LEN` of `inputs[i]` into lane `i`, with zeros for the
    /// bytes outside an input. `offset` is above `-BLOCK_LEN`.
    #[inline(always)]
    unsafe fn load_padded_blocks(inputs: &[&[u8]], offset: isize) -> [Self; 16] {
        // SAFETY: the caller guarantees the CPU features.
        unsafe { copy_padded_blocks(inputs, offset) }
    }

    /// Writes lane `i` of `words` to `digests[i]`.
    fn store_digests(words: [Self; 4], digests: &mut [Hash]);

    fn add(self, other: Self) -> Self;

    fn xor(self, other: Self) -> Self;

    fn and(self, other: Self) -> Self;

    /// `BITS` is 16, 24, 32 or 63.
    fn rotate_right<const BITS: i32>(self) -> Self;

    /// `bits` is at most 64, here and in [`Self::shift_right`].
    fn shift_left(self, bits: u32) -> Self;

    fn shift_right(self, bits: u32) -> Self;

    /// Returns `self`. Vectors pass through an empty assembly block, which the optimizer cannot
    /// look through.
    #[inline(always)]
    fn apply_barrier(self) -> Self {
        self
    }

    /// Applies all rounds to the working state `v`. Message words beyond `block` are zero.
    #[inline(always)]
    fn apply_rounds<const WORD_COUNT: usize>(v: &mut [Self; 16], block: &[Self; WORD_COUNT]) {
        kernel::apply_rounds(v, block);
    }

    /// [`Self::apply_rounds`] for [`Pair<Self>`].
    #[cfg(target_arch = "x86_64")]
    #[inline(always)]
    fn apply_paired_rounds<const WORD_COUNT: usize>(
        v: &mut [Pair<Self>; 16],
        block: &[Pair<Self>; WORD_COUNT],
    ) {
        kernel::apply_rounds(v, block);
    }
}

/// The default for [`Lanes::load_padded_blocks`], with the same requirement.
#[inline(always)]
pub unsafe fn copy_padded_blocks<L: Lanes>(inputs: &[&[u8]], offset: isize) -> [L; 16] {
    let padding_len = offset.min(0).unsigned_abs();
    let mut buffers = [ZERO_BLOCK; MAX_LANE_COUNT];
    let mut blocks = [&ZERO_BLOCK; MAX_LANE_COUNT];
    for (lane, buffer) in buffers[..L::COUNT].iter_mut().enumerate() {
        let remainder = inputs[lane].get(offset.max(0) as usize..).unwrap_or_default();
        let len = remainder.len().min(BLOCK_LEN - padding_len);
        buffer[padding_len..][..len].copy_from_slice(&remainder[..len]);
        blocks[lane] = buffer;
    }
    // SAFETY: the caller guarantees the CPU features.
    unsafe { L::load_blocks(&blocks) }
}

impl Lanes for u64 {
    const COUNT: usize = 1;

    #[inline(always)]
    unsafe fn splat(word: u64) -> Self {
        word
    }

    #[inline(always)]
    unsafe fn load(words: &[u64]) -> Self {
        words[0]
    }

    #[inline(always)]
    unsafe fn load_quads<'a>(get_quad: impl Fn(usize) -> &'a Quad) -> [Self; 4] {
        let mut words = [0; 4];
        for (word, bytes) in words.iter_mut().zip(get_quad(0).as_chunks().0) {
            *word = u64::from_le_bytes(*bytes);
        }
        words
    }

    #[inline(always)]
    fn store_digests(words: [Self; 4], digests: &mut [Hash]) {
        digests[0].copy_from_slice(words.map(u64::to_le_bytes).as_flattened());
    }

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        self.wrapping_add(other)
    }

    #[inline(always)]
    fn xor(self, other: Self) -> Self {
        self ^ other
    }

    #[inline(always)]
    fn and(self, other: Self) -> Self {
        self & other
    }

    #[inline(always)]
    fn rotate_right<const BITS: i32>(self) -> Self {
        u64::rotate_right(self, BITS as u32)
    }

    #[inline(always)]
    fn shift_left(self, bits: u32) -> Self {
        self.unbounded_shl(bits)
    }

    #[inline(always)]
    fn shift_right(self, bits: u32) -> Self {
        self.unbounded_shr(bits)
    }
}

/// Two vectors whose dependency chains overlap, for CPUs on which one is bound by latency.
#[cfg(target_arch = "x86_64")]
#[derive(Clone, Copy)]
#[repr(C)]
pub struct Pair<L>(pub L, pub L);

#[cfg(target_arch = "x86_64")]
impl<L: Lanes> Lanes for Pair<L> {
    const COUNT: usize = 2 * L::COUNT;

    #[inline(always)]
    unsafe fn splat(word: u64) -> Self {
        // SAFETY: `Pair<L>` requires the features of `L`.
        unsafe { Self(L::splat(word), L::splat(word)) }
    }

    #[inline(always)]
    unsafe fn load(words: &[u64]) -> Self {
        // SAFETY: `Pair<L>` requires the features of `L`.
        unsafe { Self(L::load(words), L::load(&words[L::COUNT..])) }
    }

    #[inline(always)]
    unsafe fn load_quads<'a>(get_quad: impl Fn(usize) -> &'a Quad) -> [Self; 4] {
        // SAFETY: `Pair<L>` requires the features of `L`.
        unsafe {
            zip_words(L::load_quads(&get_quad), L::load_quads(|lane| get_quad(L::COUNT + lane)))
        }
    }

    #[inline(always)]
    unsafe fn load_padded_blocks(inputs: &[&[u8]], offset: isize) -> [Self; 16] {
        // SAFETY: `Pair<L>` requires the features of `L`.
        unsafe {
            let low = L::load_padded_blocks(inputs, offset);
            zip_words(low, L::load_padded_blocks(&inputs[L::COUNT..], offset))
        }
    }

    #[inline(always)]
    fn store_digests([a, b, c, d]: [Self; 4], digests: &mut [Hash]) {
        L::store_digests([a.0, b.0, c.0, d.0], digests);
        L::store_digests([a.1, b.1, c.1, d.1], &mut digests[L::COUNT..]);
    }

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        Self(self.0.add(other.0), self.1.add(other.1))
    }

    #[inline(always)]
    fn xor(self, other: Self) -> Self {
        Self(self.0.xor(other.0), self.1.xor(other.1))
    }

    #[inline(always)]
    fn and(self, other: Self) -> Self {
        Self(self.0.and(other.0), self.1.and(other.1))
    }

    #[inline(always)]
    fn rotate_right<const BITS: i32>(self) -> Self {
        Self(self.0.rotate_right::<BITS>(), self.1.rotate_right::<BITS>())
    }

    #[inline(always)]
    fn shift_left(self, bits: u32) -> Self {
        Self(self.0.shift_left(bits), self.1.shift_left(bits))
    }

    #[inline(always)]
    fn shift_right(self, bits: u32) -> Self {
        Self(self.0.shift_right(bits), self.1.shift_right(bits))
    }

    #[inline(always)]
    fn apply_barrier(self) -> Self {
        Self(self.0.apply_barrier(), self.1.apply_barrier())
    }

    #[inline(always)]
    fn apply_rounds<const WORD_COUNT: usize>(v: &mut [Self; 16], block: &[Self; WORD_COUNT]) {
        L::apply_paired_rounds(v, block);
    }
}

#[cfg(target_arch = "x86_64")]
#[inline(always)]
fn zip_words<L: Lanes, const N: usize>(low: [L; N], high: [L; N]) -> [Pair<L>; N] {
    let mut words = [Pair(low[0], high[0]); N];
    for index in 1..N {
        words[index] = Pair(low[index], high[index]);
    }
    words
}
