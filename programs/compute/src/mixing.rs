//! The arithmetic of `compute`. The testbed's checker derives exports from outputs with it.

pub fn mix_word(state: u64, word: u64) -> u64 {
    (state ^ state >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_add(word)
}

/// Writes the incompressible export `index` of the run whose output is `output`.
pub fn fill_segment(output: u64, index: u16, segment: &mut [u8]) {
    let mut state = mix_word(output, index.into());
    for word in segment.as_chunks_mut().0 {
        state = mix_word(state, output | 1);
        *word = state.to_le_bytes();
    }
}
