//! Reverses its payload, through a jump table whose index the linker knows and the compiler does not.
#![no_std]

extern crate alloc;

use jam_pvm_common::{Service, declare_service};
use jam_types::*;

static OPERATION: u8 = 0;

pub struct JumpTable;
declare_service!(JumpTable);

impl Service for JumpTable {
    fn refine(_: u16, _: usize, _: u32, payload: WorkPayload, _: WorkPackageHash) -> WorkOutput {
        let mut output = payload.to_vec();
        // SAFETY: the pointer comes from a reference.
        match unsafe { core::ptr::read_volatile(&OPERATION) } % 8 {
            0 => output.reverse(),
            1 => output.push(1),
            2 => output.truncate(2),
            3 => output.clear(),
            4 => output.make_ascii_uppercase(),
            5 => output.rotate_left(1),
            6 => output.fill(3),
            _ => output.dedup(),
        }
        output.into()
    }

    fn accumulate(_: Slot, _: ServiceId, _: usize) -> Option<Hash> {
        None
    }
}
