//! The vector operations that Blake2b needs, with the scalar and the interleaved implementation.
//!
//! Everything is `#[inline(always)]` and free of closures, so that it is compiled inside the
//! `#[target_feature]` function that calls it.

use crate::Hash;

pub const BLOCK_LEN: usize = 128;
pub const MAX_LANE_COUNT: usize = 16;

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

    /// Loads bytes `offset..offset + BLOCK_LEN` of `inputs[i]` into lane `i` as little-endian
    /// words. Bytes outside an input are zero, and `offset` is above `-64`.
    unsafe fn load_block(inputs: &[&[u8]], offset: isize) -> [Self; 16];

    /// Writes lane `i` of `words` to `digests[i]`.
    fn store_digests(words: [Self; 4], digests: &mut [Hash]);

    fn add(self, other: Self) -> Self;

    fn xor(self, other: Self) -> Self;

    /// `BITS` is 16, 24, 32 or 63.
    fn rotate_right<const BITS: i32>(self) -> Self;
}

/// Returns bytes `offset..offset + BLOCK_LEN` of `input`. If some are outside `input`, copies
/// the others to `zeroed_block`.
#[inline(always)]
pub fn get_block<'a>(
    input: &'a [u8],
    offset: isize,
    zeroed_block: &'a mut [u8; BLOCK_LEN],
) -> &'a [u8; BLOCK_LEN] {
    let padding_len = offset.min(0).unsigned_abs();
    let remainder = input.get(offset.max(0) as usize..).unwrap_or_default();
    if let (0, Some(block)) = (padding_len, remainder.first_chunk()) {
        return block;
    }
    let len = remainder.len().min(BLOCK_LEN - padding_len);
    zeroed_block[padding_len..][..len].copy_from_slice(&remainder[..len]);
    zeroed_block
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
    unsafe fn load_block(inputs: &[&[u8]], offset: isize) -> [Self; 16] {
        let mut zeroed_block = [0; BLOCK_LEN];
        let block = get_block(inputs[0], offset, &mut zeroed_block);
        let mut words = [0; 16];
        for (word, bytes) in words.iter_mut().zip(block.as_chunks().0) {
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
    fn rotate_right<const BITS: i32>(self) -> Self {
        u64::rotate_right(self, BITS as u32)
    }
}

/// Two vectors whose dependency chains overlap, for CPUs on which one is bound by latency.
#[cfg(target_arch = "x86_64")]
#[derive(Clone, Copy)]
pub struct Pair<L>(L, L);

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
    unsafe fn load_block(inputs: &[&[u8]], offset: isize) -> [Self; 16] {
        // SAFETY: `Pair<L>` requires the features of `L`.
        let (low, high) =
            unsafe { (L::load_block(inputs, offset), L::load_block(&inputs[L::COUNT..], offset)) };
        let mut words = [Self(low[0], high[0]); 16];
        for index in 1..16 {
            words[index] = Self(low[index], high[index]);
        }
        words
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
    fn rotate_right<const BITS: i32>(self) -> Self {
        Self(self.0.rotate_right::<BITS>(), self.1.rotate_right::<BITS>())
    }
}
