//! The machine of a work item's program, with the Gray Paper's standard memory layout.
//!
//! The recompiler gets that layout page by page. With `polkavm`'s own, it would zero 16 MiB at the
//! start, and change their protection at every host call, which takes 9 µs.

use polkavm::{
    MemoryMap, MemoryMapBuilder,
    MemoryProtection::{Read, ReadWrite},
    ModuleConfig, ProgramBlob, ProgramCounter, RawInstance, Reg,
};

use super::{MAX_PAGE_COUNT, PAGE_LEN, backend::Backend};
use crate::RefineFailure;

/// The Gray Paper's `Z_I`. It determines the addresses of the arguments and the stack.
const ARGUMENT_REGION_LEN: u32 = 1 << 24;

pub struct OuterMachine {
    pub instance: RawInstance,
    pub blob: ProgramBlob,
    pub map: MemoryMap,
    /// The length that the heap would have, if the last request to grow it was refused.
    pub refused_heap_len: Option<u64>,
    is_paged: bool,
    heap_end: u32,
}

impl OuterMachine {
    /// Performs the standard program initialization. Returns `None` if `blob` declares more than
    /// `MAX_PAGE_COUNT` pages.
    pub fn new(
        backend: &Backend,
        blob: ProgramBlob,
        arguments: &[u8],
    ) -> Result<Option<Self>, RefineFailure> {
        let map = MemoryMapBuilder::new(PAGE_LEN as u32)
            .ro_data_size(blob.ro_data_size())
            .rw_data_size(blob.rw_data_size())
            .stack_size(blob.stack_size())
            .aux_data_size(ARGUMENT_REGION_LEN)
            .build()
            .expect("the lengths that a `.jam` file can declare fit the address space");
        let heap_end = map.heap_base();
        if count_pages(&map, heap_end) > MAX_PAGE_COUNT {
            return Ok(None);
        }
        let is_paged = backend.is_recompiler();
        let mut config = ModuleConfig::new();
        config.set_dynamic_paging(is_paged).set_aux_data_size(if is_paged {
            0
        } else {
            ARGUMENT_REGION_LEN
        });
        let mut instance = backend.compile_blob(blob.clone(), &mut config)?.instantiate()?;
        let (argument_address, argument_len) = (map.aux_data_address(), arguments.len() as u32);
        if is_paged {
            for (address, len, bytes, protection) in [
                (map.ro_data_address(), map.ro_data_size(), blob.ro_data(), Read),
                (map.rw_data_address(), map.rw_data_size(), blob.rw_data(), ReadWrite),
                (map.stack_address_low(), map.stack_size(), &[], ReadWrite),
                (argument_address, argument_len.next_multiple_of(PAGE_LEN as u32), arguments, Read),
            ] {
                instance.zero_memory_with_memory_protection(address, len, ReadWrite)?;
                instance.write_memory(address, bytes)?;
                if protection == Read {
                    instance.protect_memory(address, len)?;
                }
            }
        } else {
            instance.set_accessible_aux_size(argument_len)?;
            instance.write_memory(argument_address, arguments)?;
            instance.set_host_side_aux_write_protect(true)?;
        }
        instance.prepare_call_untyped(
            ProgramCounter(0),
            &[argument_address.into(), argument_len.into()],
        );
        instance.set_reg(Reg::SP, map.stack_address_high().into());
        Ok(Some(Self { instance, blob, map, refused_heap_len: None, is_paged, heap_end }))
    }

    /// Returns the number of pages of data, heap and stack.
    pub fn count_pages(&self) -> u64 {
        count_pages(&self.map, self.heap_end)
    }

    /// Returns the index of the first page after the heap.
    pub fn get_heap_end_page(&self) -> u64 {
        u64::from(self.heap_end) / PAGE_LEN
    }

    pub fn grow_heap(&mut self, page_count: u64) -> Result<(), RefineFailure> {
        let len = (page_count * PAGE_LEN) as u32;
        if self.is_paged {
            self.instance.zero_memory_with_memory_protection(self.heap_end, len, ReadWrite)?;
        } else if self.instance.sbrk(len)?.is_none() {
            return Err(RefineFailure(format!("cannot allocate {page_count} heap pages")));
        }
        self.heap_end += len;
        Ok(())
    }
}

fn count_pages(map: &MemoryMap, heap_end: u32) -> u64 {
    u64::from(map.ro_data_size() + (heap_end - map.rw_data_address()) + map.stack_size()) / PAGE_LEN
}
