//! Run-time selection of the instruction set, and prefetching.

use std::cell::Cell;

pub(crate) const CACHE_LINE_LEN: usize = 64;
/// The hardware continues a longer sequential access by itself.
#[cfg(target_arch = "x86_64")]
const MAX_PREFETCH_LEN: usize = 1024;

/// An instruction set for hashing and coding. The best one that the CPU supports is the default.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SimdLevel {
    /// AVX-512F and AVX-512BW. Reed-Solomon also needs GFNI, and uses AVX2 without it.
    #[cfg(target_arch = "x86_64")]
    Avx512,
    /// AVX2.
    #[cfg(target_arch = "x86_64")]
    Avx2,
    /// The target's baseline instructions.
    Portable,
}

thread_local! {
    /// Invariant: the CPU supports this level. The kernels' `unsafe` calls depend on it.
    static CURRENT_LEVEL: Cell<SimdLevel> = Cell::new(SimdLevel::list_supported()[0]);
}

impl SimdLevel {
    /// Returns the levels that this CPU supports, fastest first.
    pub fn list_supported() -> &'static [SimdLevel] {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") {
            if is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512bw") {
                return &[Self::Avx512, Self::Avx2, Self::Portable];
            }
            return &[Self::Avx2, Self::Portable];
        }
        &[Self::Portable]
    }

    /// Runs `operation` with this level selected on the calling thread, for tests and benchmarks.
    ///
    /// # Panics
    /// If the level is not in [`SimdLevel::list_supported`].
    pub fn run_with<T>(self, operation: impl FnOnce() -> T) -> T {
        assert!(Self::list_supported().contains(&self), "this CPU does not support {self:?}");
        let previous = CURRENT_LEVEL.replace(self);
        let output = operation();
        CURRENT_LEVEL.set(previous);
        output
    }

    /// Returns the calling thread's level, which the CPU supports.
    pub(crate) fn get_current() -> Self {
        CURRENT_LEVEL.get()
    }
}

/// Starts loading the `len` bytes from `address`, which need not be valid, into the cache.
#[inline(always)]
#[allow(unsafe_code, unused_variables, reason = "an intrinsic of x86-64")]
pub(crate) fn prefetch_bytes(address: *const u8, len: usize) {
    #[cfg(target_arch = "x86_64")]
    for offset in (0..len.min(MAX_PREFETCH_LEN)).step_by(CACHE_LINE_LEN) {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // SAFETY: SSE is part of x86-64, and a prefetch never faults.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(address.wrapping_add(offset).cast()) };
    }
}
