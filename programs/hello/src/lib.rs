//! The example service of `jam-pvm-common`'s documentation. Its output is "Hello " and the payload.
#![no_std]

extern crate alloc;

use jam_pvm_common::{
    Service,
    accumulate::{accumulate_items, set_storage},
    declare_service,
};
use jam_types::*;

pub struct MyService;
declare_service!(MyService);

impl Service for MyService {
    fn refine(
        _core_index: CoreIndex,
        _item_index: usize,
        _service_id: ServiceId,
        payload: WorkPayload,
        _package_hash: WorkPackageHash,
    ) -> WorkOutput {
        [&b"Hello "[..], payload.take().as_slice()].concat().into()
    }

    fn accumulate(_slot: Slot, _service_id: ServiceId, _item_count: usize) -> Option<Hash> {
        for item in accumulate_items() {
            if let AccumulateItem::WorkItem(record) = item
                && let Ok(data) = record.result
            {
                set_storage(record.package.as_slice(), &data).expect("the balance is sufficient");
            }
        }
        None
    }
}
