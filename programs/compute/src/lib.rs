//! The testbed's stand-in for a rollup, as the native `compute`: it reads all its input, runs the
//! number of rounds in the payload's first 8 bytes, and then exports. Its output is 8 bytes.
#![no_std]

extern crate alloc;

mod mixing;

use jam_pvm_common::{Service, declare_service, refine};
use jam_types::*;

use crate::mixing::{fill_segment, mix_word};

/// Reading in parts keeps the buffer in the CPU's cache.
const PART_LEN: usize = 64 << 10;
/// Each basic block costs gas of its own, so a round has many dependent steps.
const STEPS_PER_ROUND: u64 = 32;

pub struct Compute;
declare_service!(Compute);

impl Service for Compute {
    fn refine(
        _: u16,
        item_index: usize,
        _: u32,
        payload: WorkPayload,
        _: WorkPackageHash,
    ) -> WorkOutput {
        let item = refine::work_item_summary(item_index).expect("the item exists");
        let mut state = absorb_bytes(0, &payload);
        for index in 0..item.extrinsics_count.into() {
            for offset in (0..).step_by(PART_LEN) {
                let part = refine::extrinsic_slice(index, offset, PART_LEN).expect("it exists");
                state = absorb_bytes(state, &part);
                if part.len() < PART_LEN {
                    break;
                }
            }
        }
        for segment in (0..).map_while(refine::import) {
            state = absorb_bytes(state, segment.as_ref());
        }

        let round_count = u64::from_le_bytes(*payload.first_chunk().expect("it has a round count"));
        for round in 0..round_count {
            state = (0..STEPS_PER_ROUND).fold(state, |state, _| mix_word(state, round));
        }

        let mut segment = [0; SEGMENT_LEN];
        for index in 0..item.export_count {
            fill_segment(state, index, &mut segment);
            refine::export_slice(&segment).expect("the exports are within the limit");
        }
        state.encode().into()
    }

    fn accumulate(_: Slot, _: ServiceId, _: usize) -> Option<Hash> {
        None
    }
}

fn absorb_bytes(state: u64, bytes: &[u8]) -> u64 {
    let (words, rest) = bytes.as_chunks();
    let words = words.iter().map(|word| u64::from_le_bytes(*word));
    words.chain(rest.iter().map(|&byte| byte.into())).fold(state, mix_word)
}
