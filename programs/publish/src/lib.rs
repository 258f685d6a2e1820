//! Exports extrinsic 0 as the native `publish` does. Its output is the length, as 4 bytes.
#![no_std]

extern crate alloc;

use jam_pvm_common::{Service, declare_service, refine};
use jam_types::*;

/// Reading in parts keeps the buffer in the CPU's cache, and saves a page fault per 4 KiB.
const PART_LEN: usize = 16 * SEGMENT_LEN;

pub struct Publish;
declare_service!(Publish);

impl Service for Publish {
    fn refine(_: u16, _: usize, _: ServiceId, _: WorkPayload, _: WorkPackageHash) -> WorkOutput {
        let mut offset = 0;
        loop {
            let part = refine::extrinsic_slice(0, offset, PART_LEN).expect("extrinsic 0 exists");
            for segment in part.chunks(SEGMENT_LEN) {
                refine::export_slice(segment).expect("the exports are within the limit");
            }
            offset += part.len();
            if part.len() < PART_LEN {
                return (offset as u32).encode().into();
            }
        }
    }

    fn accumulate(_: Slot, _: ServiceId, _: usize) -> Option<Hash> {
        None
    }
}
