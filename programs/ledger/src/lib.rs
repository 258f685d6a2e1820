//! A token ledger. One work item is one block.
//!
//! - The imports are the parent block's [`State`]. The first block has none.
//! - The payload is the issuer's address, which only the first block reads.
//! - Extrinsic 0 is the list of signed transfers.
//! - The exports are the new state, and the output is its height.
#![no_std]

extern crate alloc;

mod state;

use alloc::vec::Vec;

use ed25519_dalek::{Signature, VerifyingKey};
use jam_pvm_common::{Service, declare_service, refine};
use jam_types::*;

use crate::state::{SignedTransfer, State};

// The default of 8 KiB leaves little margin for signature verification.
#[cfg(target_arch = "riscv64")]
polkavm_derive::min_stack_size!(64 * 1024);

pub struct Ledger;
declare_service!(Ledger);

impl Service for Ledger {
    fn refine(_: u16, _: usize, _: u32, payload: WorkPayload, _: WorkPackageHash) -> WorkOutput {
        let mut state = import_state().unwrap_or_else(|| {
            State::new(payload[..].try_into().expect("the payload is an address"))
        });
        let extrinsic = refine::extrinsic(0).expect("extrinsic 0 exists");
        let mut transfers = Vec::decode(&mut &extrinsic[..]).expect("extrinsic 0 lists transfers");
        transfers.retain(|transfer| has_valid_signature(&state, transfer));
        state.apply_block(&transfers);

        for segment in state.encode().chunks(SEGMENT_LEN) {
            refine::export_slice(segment).expect("the state is within the export limit");
        }
        state.height.encode().into()
    }

    fn accumulate(_: Slot, _: ServiceId, _: usize) -> Option<Hash> {
        None
    }
}

fn import_state() -> Option<State> {
    let mut bytes = Vec::new();
    for segment in (0..).map_while(refine::import) {
        bytes.extend_from_slice(segment.as_slice());
    }
    (!bytes.is_empty()).then(|| State::decode(&mut &bytes[..]).expect("the imports are a state"))
}

fn has_valid_signature(state: &State, signed: &SignedTransfer) -> bool {
    let (message, signature) =
        (state.encode_message(&signed.transfer), Signature::from_bytes(&signed.signature));
    VerifyingKey::from_bytes(&signed.transfer.sender)
        .is_ok_and(|key| key.verify_strict(&message, &signature).is_ok())
}
