//! An allocator that keeps a package's large buffers for the next slot.
//!
//! A maximum package takes 110 MB of buffers. If they go back to the kernel, the next package
//! faults them in again, which on a virtual machine can cost more than encoding it. Retaining small
//! blocks too would nearly double the memory of a validator with small packages.
//! `journal/fresh-memory.md` has the measurements.

#![allow(unsafe_code, reason = "GlobalAlloc is an unsafe trait")]

use std::{
    alloc::{GlobalAlloc, Layout, System},
    ptr,
};

use mimalloc::MiMalloc;

/// From this size on, mimalloc gives a block pages of its own, which any thread can reuse.
const MIN_RETAINED_SIZE: usize = 1 << 20;

/// The type for a binary's `#[global_allocator]`.
pub struct Allocator;

/// Makes [`Allocator`] keep all freed large blocks, so their memory stays at its peak, which the
/// byte budgets bound. Call it before any thread starts.
pub fn configure_allocator() {
    // A finite delay is a period at which all free memory is purged, however recently it was used.
    const NEVER: std::ffi::c_long = -1;
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, NEVER);
}

/// Makes [`Allocator`] return freed blocks at once. A process that computes one package then does
/// not pay for that at its exit. Call it before any thread starts.
pub fn disable_retention() {
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, 0);
}

fn is_retained(size: usize) -> bool {
    size >= MIN_RETAINED_SIZE
}

#[inline(always)]
fn select_allocator(size: usize) -> &'static dyn GlobalAlloc {
    if is_retained(size) { &MiMalloc } else { &System }
}

// SAFETY: callers pass a block's current size, so it always returns to the allocator that made it.
// Each call forwards the caller's guarantees unchanged.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { select_allocator(layout.size()).alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { select_allocator(layout.size()).alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { select_allocator(layout.size()).dealloc(block, layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        if is_retained(layout.size()) == is_retained(new_size) {
            return unsafe { select_allocator(new_size).realloc(block, layout, new_size) };
        }
        // SAFETY: the caller guarantees that `new_size` is valid for this alignment. The blocks are
        // distinct, and both hold the copied bytes.
        unsafe {
            let new_block = self.alloc(Layout::from_size_align_unchecked(new_size, layout.align()));
            if !new_block.is_null() {
                ptr::copy_nonoverlapping(block, new_block, layout.size().min(new_size));
                self.dealloc(block, layout);
            }
            new_block
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[global_allocator]
    static ALLOCATOR: Allocator = Allocator;

    #[test]
    fn contents_survive_moves_between_the_allocators() {
        let expected: Vec<u8> = (0..=250).cycle().take(MIN_RETAINED_SIZE - 1).collect();
        let mut buffer = expected.clone();
        for extra_capacity in [1, 3 * MIN_RETAINED_SIZE] {
            buffer.reserve_exact(extra_capacity);
            assert!(buffer == expected);
        }
        buffer.shrink_to_fit();
        assert!(buffer == expected);
    }
}
