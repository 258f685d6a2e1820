//! An allocator that keeps freed memory for the next slot.
//!
//! A maximum package takes 110 MB of buffers. If they go back to the kernel, the next package
//! faults them in again, which on a virtual machine can cost more than encoding it.
//! `journal/fresh-memory.md` has the measurements.

/// The type for a binary's `#[global_allocator]`.
pub use mimalloc::MiMalloc as Allocator;

/// Makes [`Allocator`] keep all freed memory, so the resident size stays at its peak, which the
/// byte budgets bound. Call it before any thread starts.
pub fn configure_allocator() {
    // A finite delay is a period at which all free memory is purged, however recently it was used.
    const NEVER: std::ffi::c_long = -1;
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, NEVER);
}
