//! A machine that a program creates with the `machine` host call.
//!
//! It is always interpreted. The recompiler needs a kernel mapping for each range of pages, and the
//! host's limit on those would decide which programs can run.

use std::{collections::BTreeSet, ops::Range};

use jam_types::{InvokeOutcomeCode, PAGE_SIZE, PageMode, PageOperation, SimpleResultCode as Code};
use polkavm::{InterruptKind, MemoryProtection, ModuleConfig, ProgramCounter, RawInstance, Reg};

use super::{
    backend::{Backend, parse_code},
    deadline::Deadline,
    instance::run_metered,
};
use crate::RefineFailure;

pub type Registers = [u64; Reg::ALL.len()];

pub struct InnerMachine {
    pub instance: RawInstance,
    accessible_pages: BTreeSet<u32>,
    /// After a halt or a panic, the Gray Paper restarts at 0 with that basic block already paid for.
    is_restarting: bool,
}

impl InnerMachine {
    /// Returns `None` if `code` is invalid, or no instruction starts at `program_counter`.
    pub fn new(
        interpreter: &Backend,
        code: &[u8],
        program_counter: u64,
    ) -> Result<Option<Self>, RefineFailure> {
        let blob = parse_code(code).filter(|blob| {
            let byte = blob.bitmask().get((program_counter / 8) as usize);
            byte.is_some_and(|byte| byte >> (program_counter % 8) & 1 == 1)
        });
        let Some(blob) = blob else { return Ok(None) };
        let module =
            interpreter.compile_blob(blob, ModuleConfig::new().set_dynamic_paging(true))?;
        let mut instance = module.instantiate()?;
        instance.set_next_program_counter(ProgramCounter(program_counter as u32));
        Ok(Some(Self { instance, accessible_pages: BTreeSet::new(), is_restarting: false }))
    }

    pub fn count_pages(&self) -> u64 {
        self.accessible_pages.len() as u64
    }

    pub fn get_program_counter(&self) -> u64 {
        self.instance.next_program_counter().expect("the machine is always resumable").0.into()
    }

    /// Applies `operation`, unless it would add more than `free_page_count` pages.
    pub fn change_pages(
        &mut self,
        pages: Range<u32>,
        operation: PageOperation,
        free_page_count: u64,
    ) -> Result<Code, RefineFailure> {
        let (address, len) = (pages.start * PAGE_SIZE, pages.len() as u32 * PAGE_SIZE);
        let missing_count = pages.len() - self.accessible_pages.range(pages.clone()).count();
        match operation {
            PageOperation::Free => {
                for page in self.accessible_pages.extract_if(pages, |_| true) {
                    self.instance.free_pages(page * PAGE_SIZE, PAGE_SIZE)?;
                }
            }
            PageOperation::Alloc(_) if missing_count as u64 > free_page_count => {
                return Ok(Code::StorageFull);
            }
            PageOperation::Alloc(mode) => {
                let protection = match mode {
                    PageMode::ReadOnly => MemoryProtection::Read,
                    PageMode::ReadWrite => MemoryProtection::ReadWrite,
                };
                self.instance.zero_memory_with_memory_protection(address, len, protection)?;
                self.accessible_pages.extend(pages);
            }
            PageOperation::SetMode(_) if missing_count > 0 => return Ok(Code::ActionInvalid),
            PageOperation::SetMode(PageMode::ReadOnly) => {
                self.instance.protect_memory(address, len)?;
            }
            PageOperation::SetMode(PageMode::ReadWrite) => {
                self.instance.unprotect_memory(address, len)?;
            }
        }
        Ok(Code::Ok)
    }

    /// Runs the machine. Returns why it stopped, with the host call's index or the page's address.
    pub fn resume(
        &mut self,
        gas: &mut u64,
        registers: &mut Registers,
        deadline: &Deadline<'_>,
    ) -> Result<(InvokeOutcomeCode, Option<u64>), RefineFailure> {
        let instance = &mut self.instance;
        for (register, value) in Reg::ALL.into_iter().zip(*registers) {
            instance.set_reg(register, value);
        }
        if self.is_restarting {
            *gas += instance.module().calculate_gas_cost_for(ProgramCounter(0)).unwrap_or(0) as u64;
        }
        let interrupt = run_metered(instance, gas, deadline)?;
        *registers = Reg::ALL.map(|register| instance.reg(register));
        self.is_restarting = matches!(interrupt, InterruptKind::Finished | InterruptKind::Trap);
        if self.is_restarting {
            instance.set_next_program_counter(ProgramCounter(0));
        }
        Ok(match interrupt {
            InterruptKind::Finished => (InvokeOutcomeCode::Halt, None),
            InterruptKind::Trap => (InvokeOutcomeCode::Panic, None),
            InterruptKind::NotEnoughGas => (InvokeOutcomeCode::OutOfGas, None),
            // Immediates are sign-extended.
            InterruptKind::Ecalli(index) => {
                (InvokeOutcomeCode::HostCallFault, Some(index as i32 as u64))
            }
            InterruptKind::Segfault(fault) => {
                (InvokeOutcomeCode::PageFault, Some(fault.page_address.into()))
            }
            InterruptKind::Step => unreachable!("step tracing is off"),
        })
    }
}
