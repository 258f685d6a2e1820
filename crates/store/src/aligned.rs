//! The alignment that direct I/O requires.

/// Divides the address, the length and the file offset of a direct read or write.
pub const DIRECT_ALIGNMENT: usize = 4096;

/// Empties `buffer` and pads it to an aligned address, after which `capacity` bytes fit.
pub fn reset_aligned(buffer: &mut Vec<u8>, capacity: usize) {
    buffer.clear();
    buffer.reserve(capacity + DIRECT_ALIGNMENT);
    buffer.resize(buffer.as_ptr().addr().wrapping_neg() % DIRECT_ALIGNMENT, 0);
}

/// Returns the distance from the preceding aligned file offset to `offset`.
pub fn get_misalignment(offset: u64) -> usize {
    (offset % DIRECT_ALIGNMENT as u64) as usize
}
