//! A test program that uses the whole `refine` API of `jam-pvm-common`, and outputs what it read.
//!
//! It must be item 1 of its package. Its payload is the code of an inner machine that loads the
//! `u64` at `ADDRESS`, makes host call 7, stores register 7 at `ADDRESS` and returns.
#![no_std]

extern crate alloc;

use jam_pvm_common::{InvokeOutcome, Service, declare_service, refine::*};
use jam_types::*;

const ADDRESS: u64 = 0x2_0000;
const PAGE: u64 = ADDRESS / PAGE_SIZE as u64;
const RETURN_ADDRESS: u64 = 0xffff_0000;

pub struct HostCalls;
declare_service!(HostCalls);

impl Service for HostCalls {
    fn refine(
        core: CoreIndex,
        item_index: usize,
        service: ServiceId,
        payload: WorkPayload,
        package_hash: WorkPackageHash,
    ) -> WorkOutput {
        assert!(gas() > gas());
        assert!(lookup(&[1; 32]).is_none() && !is_foreign_available(1, &[1; 32]));
        assert!(entropy() == [0; 32] && auth_trace().is_empty());
        assert_eq!(protocol_parameters().max_exports, 3_072);
        check_package(&work_package());
        run_inner_machine(&payload);

        assert!(import(1).is_none() && any_import(2, 0).is_none() && extrinsic(2).is_none());
        let export_indices =
            [any_import(0, 0), import(0)].map(|segment| export(&segment.unwrap()).unwrap());
        let extrinsics = [any_extrinsic(0, 0), extrinsic(0), extrinsic_slice(0, 2, 3)];
        let arguments = (core, item_index as u8, service, package_hash);
        (arguments, export_indices, extrinsics.map(Option::unwrap)).encode().into()
    }

    fn accumulate(_: Slot, _: ServiceId, _: usize) -> Option<Hash> {
        None
    }
}

fn check_package(package: &WorkPackage) {
    assert_eq!(auth_config(), package.authorizer.config);
    assert_eq!(auth_token(), package.authorization);
    assert_eq!(refine_context(), package.context);
    let summaries = work_items_summary();
    assert_eq!(summaries.len(), package.items.len());
    for (index, item) in package.items.iter().enumerate() {
        let expected = WorkItemSummary::from(item).encode();
        assert_eq!(summaries[index].encode(), expected);
        assert_eq!(work_item_summary(index).unwrap().encode(), expected);
        assert_eq!(work_item_payload(index).unwrap(), item.payload.0);
    }
}

fn run_inner_machine(code: &[u8]) {
    let handle = machine(code, 0).unwrap();
    let (outcome, gas, registers) = invoke(handle, 10_000, [RETURN_ADDRESS; 13]).unwrap();
    assert!(matches!(outcome, InvokeOutcome::PageFault(ADDRESS)));

    zero(handle, PAGE, 1, PageMode::ReadWrite).unwrap();
    poke_value(handle, &21_u64, ADDRESS).unwrap();
    let (outcome, gas, mut registers) = invoke(handle, gas, registers).unwrap();
    assert!(matches!(outcome, InvokeOutcome::HostCallFault(7)));

    registers[7] *= 2;
    assert!(matches!(invoke(handle, gas, registers).unwrap().0, InvokeOutcome::Halt));
    assert_eq!(peek_value::<u64>(handle, ADDRESS).unwrap(), 42);
    void(handle, PAGE, 1).unwrap();
    assert!(peek(handle, ADDRESS, 1).is_err());
    assert_eq!(expunge(handle).unwrap(), 0);
}
