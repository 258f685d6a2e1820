//! An allocator that keeps a package's large buffers for the next slot.
//!
//! A maximum package takes 110 MB of buffers. If they go back to the kernel, the next package
//! faults them in again, which on a virtual machine can cost more than encoding it. Retaining small
//! blocks too would nearly double the memory of a validator with small packages.
//! `journal/fresh-memory.md` has the measurements.

#![allow(unsafe_code, reason = "GlobalAlloc is an unsafe trait")]

use std::{
    alloc::{GlobalAlloc, Layout, System},
    ops::Range,
    ptr::{self, NonNull},
    sync::{Mutex, OnceLock},
};

use linked_list_allocator::Heap;
use rustix::mm::{MapFlags, ProtFlags, mmap_anonymous};

const MIN_RETAINED_SIZE: usize = 1 << 20;
/// Address space only. Blocks that do not fit come from [`System`].
const ARENA_SIZE: usize = if usize::BITS > 32 { 8 << 30 } else { 1 << 30 };
const ARENA_ALIGNMENT: usize = 4096;

static ARENA: OnceLock<Arena> = OnceLock::new();

/// Gives each block the lowest address at which it fits, so a new page is touched only when no gap
/// among the earlier ones is large enough.
struct Arena {
    addresses: Range<usize>,
    heap: Mutex<Heap>,
}

/// The type for a binary's `#[global_allocator]`. It equals [`System`] until [`configure_allocator`].
pub struct Allocator;

/// Makes [`Allocator`] keep all freed large blocks, so their memory stays at its peak, which the
/// byte budgets bound. If the operating system refuses, allocation is only slower.
pub fn configure_allocator() {
    // Huge pages would multiply the resident memory of a lightly loaded validator.
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::disable_transparent_huge_pages(true);
    create_arena();
}

/// As [`configure_allocator`], for a process that handles one package and exits. Huge pages spare it
/// most of its page faults.
pub fn configure_short_lived_allocator() {
    create_arena();
    #[cfg(target_os = "linux")]
    if let Some(Arena { heap, .. }) = ARENA.get()
        && let Ok(heap) = heap.lock()
    {
        use rustix::mm::{Advice, madvise};
        /// Holds the coding tables, so a small package never waits for a huge page to be zeroed.
        const SMALL_PAGES_SIZE: usize = 4 << 20;
        let start = heap.bottom().wrapping_add(SMALL_PAGES_SIZE).cast();
        // SAFETY: the range is in the arena's mapping, whose contents this advice does not change.
        let _ = unsafe { madvise(start, ARENA_SIZE - SMALL_PAGES_SIZE, Advice::LinuxHugepage) };
    }
}

fn create_arena() {
    let (protection, flags) =
        (ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE | MapFlags::NORESERVE);
    // SAFETY: the mapping is new, is never unmapped, and belongs to the heap alone.
    unsafe {
        if let Ok(start) = mmap_anonymous(ptr::null_mut(), ARENA_SIZE, protection, flags) {
            let heap = Mutex::new(Heap::new(start.cast(), ARENA_SIZE));
            let _ = ARENA.set(Arena { addresses: start.addr()..start.addr() + ARENA_SIZE, heap });
        }
    }
}

fn allocate_retained(layout: Layout) -> Option<NonNull<u8>> {
    if layout.size() < MIN_RETAINED_SIZE {
        return None;
    }
    ARENA.get()?.heap.lock().ok()?.allocate_first_fit(pad_layout(layout)?).ok()
}

fn pad_layout(layout: Layout) -> Option<Layout> {
    Some(layout.align_to(ARENA_ALIGNMENT).ok()?.pad_to_align())
}

fn find_arena(block: *mut u8) -> Option<&'static Arena> {
    ARENA.get().filter(|arena| arena.addresses.contains(&block.addr()))
}

// SAFETY: a block's address tells which allocator made it, and it returns there with the layout
// that it was made with. Each call forwards the caller's guarantees unchanged.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        allocate_retained(layout).map_or_else(|| unsafe { System.alloc(layout) }, NonNull::as_ptr)
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        allocate_retained(layout)
            .inspect(|block| unsafe { block.write_bytes(0, layout.size()) })
            .map_or_else(|| unsafe { System.alloc_zeroed(layout) }, NonNull::as_ptr)
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let Some(arena) = find_arena(block) else {
            return unsafe { System.dealloc(block, layout) };
        };
        if let (Ok(mut heap), Some(layout)) = (arena.heap.lock(), pad_layout(layout)) {
            unsafe { heap.deallocate(NonNull::new_unchecked(block), layout) }
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        if find_arena(block).is_none() && (new_size < MIN_RETAINED_SIZE || ARENA.get().is_none()) {
            return unsafe { System.realloc(block, layout, new_size) };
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
    fn blocks_keep_their_contents_and_are_reused_zeroed() {
        let early_block = vec![1u8; MIN_RETAINED_SIZE];
        configure_allocator();
        drop(early_block);

        let expected: Vec<u8> = (0..=250).cycle().take(MIN_RETAINED_SIZE - 1).collect();
        let mut buffer = expected.clone();
        for extra_capacity in [1, 3 * MIN_RETAINED_SIZE] {
            buffer.reserve_exact(extra_capacity);
            assert!(buffer == expected && find_arena(buffer.as_mut_ptr()).is_some());
        }
        buffer.shrink_to_fit();
        assert!(buffer == expected && find_arena(buffer.as_mut_ptr()).is_none());

        let zeros = std::hint::black_box(vec![0u8; 2 * MIN_RETAINED_SIZE]);
        assert_eq!(zeros.as_ptr().addr(), ARENA.get().unwrap().addresses.start);
        assert!(zeros.iter().all(|&byte| byte == 0));
    }
}
