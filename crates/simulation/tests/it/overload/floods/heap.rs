//! Measures the heap of each thread, and thus of each simulation, apart from any node's accounting.

#![allow(unsafe_code, reason = "`GlobalAlloc` is an unsafe trait")]

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::Cell,
};

struct CountingAllocator;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

thread_local! {
    /// The current and the highest growth since [`reset_peak_growth`], in bytes.
    static GROWTH: Cell<(isize, isize)> = const { Cell::new((0, 0)) };
}

fn record_growth(byte_count: isize) {
    let (current, peak) = GROWTH.get();
    GROWTH.set((current + byte_count, peak.max(current + byte_count)));
}

pub fn reset_peak_growth() {
    GROWTH.set((0, 0));
}

pub fn get_peak_growth() -> usize {
    GROWTH.get().1.unsigned_abs()
}

// SAFETY: Each method passes its arguments to `System` unchanged, and counting does not allocate.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        record_growth(layout.size() as isize);
        unsafe { System.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        record_growth(layout.size() as isize);
        unsafe { System.alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        record_growth(new_size as isize - layout.size() as isize);
        unsafe { System.realloc(pointer, layout, new_size) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        record_growth(-(layout.size() as isize));
        unsafe { System.dealloc(pointer, layout) }
    }
}
