//! Makes the mistake that its payload names, for tests.
#![no_std]

extern crate alloc;

use alloc::{vec, vec::Vec};
use core::hint::black_box;

use jam_pvm_common::{Service, declare_service, info, refine};
use jam_types::*;

pub struct Mistakes;
declare_service!(Mistakes);

impl Service for Mistakes {
    fn refine(
        _: u16,
        _: usize,
        _: ServiceId,
        payload: WorkPayload,
        _: WorkPackageHash,
    ) -> WorkOutput {
        info!("payload of {} bytes\x1b[2J", payload.len());
        let output: Vec<u8> = match &payload[..] {
            b"index" => vec![payload[black_box(9)]],
            b"recursion" => vec![recurse(black_box(1 << 20))],
            b"allocation" => black_box(vec![1; 300 << 20]),
            // SAFETY: none; the access must fail.
            b"pointer" => vec![unsafe { (black_box(0x7000_0000) as *const u8).read_volatile() }],
            b"output" => vec![0; 1 << 16],
            b"pages" => {
                // The inner machine's code is one `trap`.
                let machine = refine::machine(&[0, 0, 1, 0, 1], 0).expect("the code is valid");
                loop {
                    refine::zero(machine, 16, 1 << 12, PageMode::ReadWrite).expect("they fit");
                }
            }
            _ => payload.take(),
        };
        output.into()
    }

    fn accumulate(_: Slot, _: ServiceId, _: usize) -> Option<Hash> {
        None
    }
}

fn recurse(depth: u32) -> u8 {
    if depth == 0 { 0 } else { black_box(recurse(depth - 1)) ^ 1 }
}
