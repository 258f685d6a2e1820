//! One run of a program, and its host calls. Each has the Gray Paper's name and order of checks.

use std::{collections::BTreeMap, io::Write};

use coreguard_protocol::{
    Package, SEGMENT_LEN,
    codec::{self, Encode},
};
use jam_types::{FetchKind, PageOperation, SimpleResultCode as Code, gas_costs as cost};
use polkavm::{
    BackendKind, InterruptKind,
    MemoryProtection::{self, Read, ReadWrite},
    RawInstance, Reg,
};

use super::{
    Diagnosis, Fault, MAX_HOST_CALL_COUNT, MAX_INNER_CODE_LEN, MAX_PAGE_COUNT, PAGE_LEN,
    ProgramLog, PvmRun,
    backend::{Backend, parse_program},
    deadline::Deadline,
    diagnosis::{MAX_LOG_MESSAGE_LEN, diagnose_trap},
    fetch::PackageData,
    inner::{InnerMachine, Registers},
    instance::{MemoryRange, run_metered},
    outer::OuterMachine,
};
use crate::{ItemInput, RefineFailure};

const MAX_MACHINE_COUNT: u64 = 63;
const FIRST_ACCESSIBLE_PAGE: u64 = 16;
const ADDRESS_SPACE_PAGE_COUNT: u64 = (1 << 32) / PAGE_LEN;

/// Why a program ended without an output.
enum Abort {
    Program(Fault),
    Local(RefineFailure),
}

impl From<RefineFailure> for Abort {
    fn from(failure: RefineFailure) -> Self {
        Self::Local(failure)
    }
}

const OUT_OF_GAS: Abort = Abort::Program(Fault::OutOfGas);

/// Registers 7 to 12.
type Arguments = [u64; 6];
/// The new value of register 7.
type CallResult = Result<u64, Abort>;

/// Runs the item `item_index` of `package` on `backend`, and writes its segments to `exports`.
pub fn run_program(
    backend: &Backend,
    package: &Package,
    bundle: &[u8],
    item_index: usize,
    exports: &mut dyn Write,
    deadline: &Deadline<'_>,
) -> Result<PvmRun, RefineFailure> {
    let data =
        PackageData::new(ItemInput::split_bundle(package, bundle, deadline.control), item_index)?;
    let input = data.get_input();
    let blob = match parse_program(input.extrinsics.last().copied().unwrap_or_default()) {
        Ok(blob) => blob,
        Err(fault) => return Ok(PvmRun::from_fault(fault)),
    };
    let Some(outer) = OuterMachine::new(backend, blob, &data.encode_arguments())? else {
        return Ok(PvmRun::from_fault(Fault::MemoryLimit));
    };
    let mut host = Host {
        outer,
        data: &data,
        deadline,
        interpreter: Backend::new(BackendKind::Interpreter)?,
        remaining_gas: input.item.refine_gas_limit,
        call_count: 0,
        exports,
        export_count: 0,
        log: ProgramLog::default(),
        machines: BTreeMap::new(),
        inner_code_len: 0,
    };
    let result = match host.run_to_end() {
        Ok(output) => Ok(output),
        Err(Abort::Program(fault)) => {
            let program_counter = host.outer.instance.program_counter().map(|counter| counter.0);
            Err(Diagnosis { fault, program_counter })
        }
        Err(Abort::Local(failure)) => return Err(failure),
    };
    let gas_used = input.item.refine_gas_limit - host.remaining_gas;
    Ok(PvmRun { result, gas_used, export_count: host.export_count, log: host.log })
}

struct Host<'a> {
    outer: OuterMachine,
    data: &'a PackageData<'a>,
    deadline: &'a Deadline<'a>,
    interpreter: Backend,
    remaining_gas: u64,
    call_count: u32,
    exports: &'a mut dyn Write,
    export_count: u16,
    log: ProgramLog,
    machines: BTreeMap<u64, InnerMachine>,
    inner_code_len: u64,
}

impl Host<'_> {
    /// Returns the program's output.
    fn run_to_end(&mut self) -> Result<Vec<u8>, Abort> {
        loop {
            match run_metered(&mut self.outer.instance, &mut self.remaining_gas, self.deadline)? {
                InterruptKind::Ecalli(index) => {
                    let result = self.dispatch_call(index)?;
                    self.outer.instance.set_reg(Reg::A0, result);
                }
                InterruptKind::Finished => return Ok(self.read_output()?),
                InterruptKind::NotEnoughGas => return Err(OUT_OF_GAS),
                _ => return Err(Abort::Program(diagnose_trap(&self.outer, &self.log))),
            }
        }
    }

    /// One byte beyond a report's capacity suffices for `OutputOversize`.
    fn read_output(&mut self) -> Result<Vec<u8>, RefineFailure> {
        let [address, len, ..] = self.get_arguments();
        let Ok(range) = self.check_range(address, len, Read) else { return Ok(Vec::new()) };
        range.truncate(jam_types::max_report_elective_data() + 1).read(&mut self.outer.instance)
    }

    fn get_arguments(&self) -> Arguments {
        [Reg::A0, Reg::A1, Reg::A2, Reg::A3, Reg::A4, Reg::A5]
            .map(|register| self.outer.instance.reg(register))
    }

    fn check_range(
        &self,
        address: u64,
        len: u64,
        protection: MemoryProtection,
    ) -> Result<MemoryRange, Abort> {
        MemoryRange::new(&self.outer.instance, address, len, protection)
            .ok_or(Abort::Program(Fault::HostCallMemory { address, len }))
    }

    fn read_memory(&mut self, address: u64, len: u64) -> Result<Vec<u8>, Abort> {
        Ok(self.check_range(address, len, Read)?.read(&mut self.outer.instance)?)
    }

    fn count_pages(&self) -> u64 {
        let inner_count: u64 = self.machines.values().map(InnerMachine::count_pages).sum();
        self.outer.count_pages() + inner_count
    }

    fn charge_gas(&mut self, gas: u64) -> Result<(), Abort> {
        let remaining_gas = self.remaining_gas.checked_sub(gas);
        self.remaining_gas = remaining_gas.unwrap_or(0);
        remaining_gas.map(drop).ok_or(OUT_OF_GAS)
    }

    fn charge_bytes(&mut self, base_gas: u64, gas_per_kib: u64, len: u64) -> Result<(), Abort> {
        self.charge_gas(base_gas + gas_per_kib.saturating_mul(len).div_ceil(1 << 10))
    }

    fn dispatch_call(&mut self, index: u32) -> CallResult {
        self.call_count += 1;
        if self.call_count > MAX_HOST_CALL_COUNT {
            self.remaining_gas = 0;
            return Err(Abort::Program(Fault::HostCallLimit));
        }
        let arguments = self.get_arguments();
        match index {
            0 => self.charge_gas(cost::GAS).map(|()| self.remaining_gas),
            1 => self.call_grow_heap(arguments),
            2 => self.call_fetch(arguments),
            7 => self.call_historical_lookup(arguments),
            8 => self.call_export(arguments),
            9 => self.call_machine(arguments),
            10 => self.call_peek(arguments),
            11 => self.call_poke(arguments),
            12 => self.call_pages(arguments),
            13 => self.call_invoke(arguments),
            14 => self.call_expunge(arguments),
            100 => self.call_log(arguments),
            _ => self.call_unknown(),
        }
    }

    fn call_unknown(&mut self) -> CallResult {
        self.charge_gas(cost::UNKNOWN)?;
        Code::HostCallInvalid.into()
    }

    /// JIP-1. The program cannot distinguish it from an unknown call.
    fn call_log(&mut self, [level, _, _, address, len, _]: Arguments) -> CallResult {
        if let Ok(range) = self.check_range(address, len.min(MAX_LOG_MESSAGE_LEN), Read) {
            self.log.append(level, range.read(&mut self.outer.instance)?);
        }
        self.call_unknown()
    }

    fn call_grow_heap(&mut self, [end_page, ..]: Arguments) -> CallResult {
        let old_end_page = self.outer.get_heap_end_page();
        let added_count = end_page.saturating_sub(old_end_page);
        let is_refused = added_count > MAX_PAGE_COUNT - self.count_pages();
        let heap_start = u64::from(self.outer.map.heap_base());
        self.outer.refused_heap_len =
            is_refused.then(|| end_page.saturating_mul(PAGE_LEN) - heap_start);
        if added_count == 0 || is_refused {
            return self.charge_gas(cost::GROW_HEAP_BASE).map(|()| old_end_page);
        }
        // Unlike the other calls, this one leaves the gas unchanged if there is too little.
        let gas = cost::GROW_HEAP_BASE + added_count * cost::GROW_HEAP_LINEAR;
        self.remaining_gas = self.remaining_gas.checked_sub(gas).ok_or(OUT_OF_GAS)?;
        self.outer.grow_heap(added_count)?;
        Ok(end_page)
    }

    fn call_fetch(
        &mut self,
        [address, offset, max_len, kind, indices @ ..]: Arguments,
    ) -> CallResult {
        let Ok(kind) = FetchKind::try_from(kind) else {
            self.charge_gas(cost::FETCH_UNKNOWN)?;
            return Code::Nothing.into();
        };
        let index = kind as usize;
        self.charge_bytes(cost::FETCH_BASE[index], cost::FETCH_LINEAR[index], max_len)?;
        let Some(value) = self.data.get_value(kind, indices) else { return Code::Nothing.into() };
        let suffix = &value[offset.min(value.len() as u64) as usize..];
        let len = max_len.min(suffix.len() as u64);
        let range = self.check_range(address, len, ReadWrite)?;
        range.write(&mut self.outer.instance, &suffix[..len as usize])?;
        Ok(value.len() as u64)
    }

    /// There is no chain state, so no service has a preimage.
    fn call_historical_lookup(&mut self, [_, hash_address, _, _, len, _]: Arguments) -> CallResult {
        self.charge_bytes(cost::HIST_LOOKUP_BASE, cost::HIST_LOOKUP_LINEAR, len)?;
        self.check_range(hash_address, 32, Read)?;
        Code::Nothing.into()
    }

    fn call_export(&mut self, [address, len, ..]: Arguments) -> CallResult {
        self.charge_gas(cost::EXPORT)?;
        let mut segment = self.read_memory(address, len.min(SEGMENT_LEN as u64))?;
        let index = self.data.get_export_offset() + u64::from(self.export_count);
        if index >= jam_types::max_exports().into() {
            return Code::StorageFull.into();
        }
        segment.resize(SEGMENT_LEN, 0);
        (self.exports.write_all(&segment))
            .map_err(|error| RefineFailure(format!("cannot write an export: {error}")))?;
        self.export_count += 1;
        Ok(index)
    }

    fn call_machine(&mut self, [address, len, program_counter, ..]: Arguments) -> CallResult {
        self.charge_bytes(cost::MACHINE_BASE, cost::MACHINE_LINEAR, len)?;
        let free_handle = (0..MAX_MACHINE_COUNT).find(|handle| !self.machines.contains_key(handle));
        let Some(handle) = free_handle else { return Code::StorageFull.into() };
        let range = self.check_range(address, len, Read)?;
        if self.inner_code_len + len > MAX_INNER_CODE_LEN {
            return Code::StorageFull.into();
        }
        self.inner_code_len += len;
        let code = range.read(&mut self.outer.instance)?;
        let Some(machine) = InnerMachine::new(&self.interpreter, &code, program_counter)? else {
            return Code::ActionInvalid.into();
        };
        self.machines.insert(handle, machine);
        Ok(handle)
    }

    fn call_peek(&mut self, [handle, address, inner_address, len, ..]: Arguments) -> CallResult {
        self.charge_bytes(cost::PEEK_BASE, cost::PEEK_LINEAR, len)?;
        let target = self.check_range(address, len, ReadWrite)?;
        match find_inner_range(&mut self.machines, handle, inner_address, len, Read) {
            Ok((inner, source)) => source.copy_to(inner, &mut self.outer.instance, target)?,
            Err(code) => return code.into(),
        }
        Code::Ok.into()
    }

    fn call_poke(&mut self, [handle, address, inner_address, len, ..]: Arguments) -> CallResult {
        self.charge_bytes(cost::POKE_BASE, cost::POKE_LINEAR, len)?;
        let source = self.check_range(address, len, Read)?;
        match find_inner_range(&mut self.machines, handle, inner_address, len, ReadWrite) {
            Ok((inner, target)) => source.copy_to(&mut self.outer.instance, inner, target)?,
            Err(code) => return code.into(),
        }
        Code::Ok.into()
    }

    fn call_pages(&mut self, [handle, first_page, count, operation, ..]: Arguments) -> CallResult {
        let operation = PageOperation::try_from(operation);
        let (base_gas, gas_per_page) = match operation {
            Ok(PageOperation::Free) => (cost::PAGES_FREE_BASE, cost::PAGES_FREE_LINEAR),
            Ok(PageOperation::Alloc(_)) => (cost::PAGES_ALLOC_BASE, cost::PAGES_ALLOC_LINEAR),
            Ok(PageOperation::SetMode(_)) => (cost::PAGES_SETMODE_BASE, cost::PAGES_SETMODE_LINEAR),
            Err(()) => (cost::PAGES_INVALID, 0),
        };
        self.charge_gas(count.saturating_mul(gas_per_page).saturating_add(base_gas))?;
        let free_count = MAX_PAGE_COUNT - self.count_pages();
        let Some(machine) = self.machines.get_mut(&handle) else {
            return Code::IndexUnknown.into();
        };
        let end_page = first_page.saturating_add(count);
        let is_in_range =
            first_page >= FIRST_ACCESSIBLE_PAGE && end_page < ADDRESS_SPACE_PAGE_COUNT;
        let (Ok(operation), true) = (operation, is_in_range) else {
            return Code::ActionInvalid.into();
        };
        machine.change_pages(first_page as u32..end_page as u32, operation, free_count)?.into()
    }

    fn call_invoke(&mut self, [handle, address, ..]: Arguments) -> CallResult {
        type Frame = (u64, Registers);

        self.charge_gas(cost::INVOKE)?;
        let range = self.check_range(address, size_of::<Frame>() as u64, ReadWrite)?;
        let (mut gas, mut registers): Frame =
            codec::decode(&range.read(&mut self.outer.instance)?).expect("the length is a frame's");
        self.charge_gas(gas)?;
        let Some(machine) = self.machines.get_mut(&handle) else {
            return Code::IndexUnknown.into();
        };
        let (outcome, detail) = machine.resume(&mut gas, &mut registers, self.deadline)?;
        self.remaining_gas += gas;
        range.write(&mut self.outer.instance, &(gas, registers).encode())?;
        if let Some(detail) = detail {
            self.outer.instance.set_reg(Reg::A1, detail);
        }
        Ok(outcome.into())
    }

    fn call_expunge(&mut self, [handle, ..]: Arguments) -> CallResult {
        self.charge_gas(cost::EXPUNGE)?;
        let machine = self.machines.remove(&handle);
        Ok(machine.map_or(Code::IndexUnknown.into(), |machine| machine.get_program_counter()))
    }
}

fn find_inner_range(
    machines: &mut BTreeMap<u64, InnerMachine>,
    handle: u64,
    address: u64,
    len: u64,
    protection: MemoryProtection,
) -> Result<(&mut RawInstance, MemoryRange), Code> {
    let instance = &mut machines.get_mut(&handle).ok_or(Code::IndexUnknown)?.instance;
    let range = MemoryRange::new(instance, address, len, protection).ok_or(Code::OutOfBounds)?;
    Ok((instance, range))
}
