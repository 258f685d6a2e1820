//! The testbed's stand-in for a rollup, as the native `compute`: it reads all its input, runs the
//! number of rounds in the payload's first 8 bytes, and then exports. Its output is 8 bytes.
//!
//! It must be its package's first item. 3,072 imports leave only 4 KiB of a package for the program,
//! so it does without `jam-pvm-common` and a heap.
#![no_std]
#![cfg(target_arch = "riscv64")]

mod mixing;

use crate::mixing::{fill_segment, mix_word};

const SEGMENT_LEN: usize = 4_104;
/// Reading in parts keeps the buffer in the CPU's cache.
const PART_LEN: usize = 32 << 10;
/// Each basic block costs gas of its own, so a round has many dependent steps.
const STEPS_PER_ROUND: u64 = 32;

/// The kinds of `fetch`, and its result for a value that does not exist.
const EXTRINSIC: u64 = 4;
const IMPORT: u64 = 6;
const ITEM_SUMMARY: u64 = 12;
const PAYLOAD: u64 = 13;
const NONE: u64 = u64::MAX;
/// In an item's summary, after its service, its code hash and its two gas limits.
const EXPORT_COUNT_OFFSET: u64 = 52;

polkavm_derive::min_stack_size!(64 * 1024);

static mut OUTPUT: u64 = 0;

#[polkavm_derive::polkavm_import]
extern "C" {
    #[polkavm_import(index = 2)]
    fn fetch(buffer: *mut u8, offset: u64, len: u64, kind: u64, first: u64, second: u64) -> u64;
    #[polkavm_import(index = 8)]
    fn export(segment: *const u8, len: u64) -> u64;
}

#[polkavm_derive::polkavm_export]
extern "C" fn refine_ext(_: u32, _: u32) -> (u64, u64) {
    let mut buffer = [0; PART_LEN];
    let mut state = absorb_value(0, PAYLOAD, 0, &mut buffer).unwrap_or(0);
    for kind in [EXTRINSIC, IMPORT] {
        let mut index = 0;
        while let Some(next_state) = absorb_value(state, kind, index, &mut buffer) {
            (state, index) = (next_state, index + 1);
        }
    }

    let (mut round_count, mut export_count) = ([0; 8], [0; 2]);
    fetch_part(PAYLOAD, 0, 0, &mut round_count);
    fetch_part(ITEM_SUMMARY, 0, EXPORT_COUNT_OFFSET, &mut export_count);
    for round in 0..u64::from_le_bytes(round_count) {
        state = (0..STEPS_PER_ROUND).fold(state, |state, _| mix_word(state, round));
    }

    for index in 0..u16::from_le_bytes(export_count) {
        fill_segment(state, index, &mut buffer[..SEGMENT_LEN]);
        // SAFETY: the buffer is longer than a segment.
        unsafe { export(buffer.as_ptr(), SEGMENT_LEN as u64) };
    }
    // SAFETY: there is only one thread.
    unsafe { OUTPUT = state };
    (&raw const OUTPUT as u64, 8)
}

#[polkavm_derive::polkavm_export]
extern "C" fn accumulate_ext(_: u32, _: u32) -> (u64, u64) {
    (0, 0)
}

/// Reads a value from `offset`, and returns its whole length.
fn fetch_part(kind: u64, index: u64, offset: u64, buffer: &mut [u8]) -> Option<u64> {
    // SAFETY: the host writes at most `buffer.len()` bytes.
    let len = unsafe { fetch(buffer.as_mut_ptr(), offset, buffer.len() as u64, kind, index, 0) };
    (len != NONE).then_some(len)
}

#[inline(never)]
fn absorb_value(mut state: u64, kind: u64, index: u64, buffer: &mut [u8; PART_LEN]) -> Option<u64> {
    let len = fetch_part(kind, index, 0, &mut [])?;
    for offset in (0..len).step_by(PART_LEN) {
        let part = &mut buffer[..PART_LEN.min((len - offset) as usize)];
        fetch_part(kind, index, offset, part);
        let (words, rest) = part.as_chunks();
        let words = words.iter().map(|word| u64::from_le_bytes(*word));
        state = words.chain(rest.iter().map(|&byte| byte.into())).fold(state, mix_word);
    }
    Some(state)
}

#[panic_handler]
fn handle_panic(_: &core::panic::PanicInfo) -> ! {
    // SAFETY: the instruction traps.
    unsafe { core::arch::asm!("unimp", options(noreturn)) }
}
