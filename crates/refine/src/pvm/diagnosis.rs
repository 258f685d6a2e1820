//! Why a program failed, and what it logged. A report has only the [`WorkError`].

use std::{collections::VecDeque, fmt};

use coreguard_protocol::codec::{Decode, Encode};
use polkavm::{RawInstance, Reg, program::Instruction};

use super::{MAX_HOST_CALL_COUNT, MAX_PAGE_COUNT, PAGE_LEN, outer::OuterMachine};
use crate::WorkError;

pub const MAX_LOG_MESSAGE_LEN: u64 = 1 << 10;
const MAX_LOG_ENTRY_COUNT: usize = 1_000;

/// What the panic handler of `jam-pvm-common` logs before it formats the message, and with it.
const PANIC_START: &str = "Panic handler called!";
const PANIC_PREFIX: &str = "Panic message: ";
/// The Gray Paper leaves this much unmapped below the stack.
const STACK_GUARD_LEN: u32 = 1 << 16;

/// The cause of a program's failure.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, thiserror::Error)]
#[allow(missing_docs)]
pub enum Fault {
    #[error("Rust panic: {}", message.escape_debug())]
    RustPanic { message: String },
    #[error(
        "stack overflow: the stack has {stack_len} bytes; `polkavm_derive::min_stack_size!` enlarges it"
    )]
    StackOverflow { stack_len: u32 },
    #[error("invalid memory access: {} address {address:#x}", if *is_write { "write to" } else { "read of" })]
    MemoryAccess { address: u32, is_write: bool },
    #[error("invalid memory access: a host call cannot use {len} bytes at address {address:#x}")]
    HostCallMemory { address: u64, len: u64 },
    #[error("out of memory: the data and the stack exceed {} bytes", MAX_PAGE_COUNT * PAGE_LEN)]
    MemoryLimit,
    #[error("out of memory: a heap of {heap_len} bytes exceeds the limit of {} bytes in all", MAX_PAGE_COUNT * PAGE_LEN)]
    HeapExhausted { heap_len: u64 },
    #[error(
        "trap: a `trap` instruction or an invalid jump; a Rust panic is one too, unless \
         [package.metadata.jam] has `immediate-abort = false`"
    )]
    Trap,
    #[error("out of gas")]
    OutOfGas,
    #[error("more than {MAX_HOST_CALL_COUNT} host calls")]
    HostCallLimit,
    #[error("the file is not a `.jam` program: its code is malformed")]
    MalformedCode,
    #[error("the file is not a `.jam` program: it does not start with length-prefixed metadata")]
    NoMetadata,
    #[error("the program exceeds {} bytes", jam_types::max_service_code_size())]
    CodeOversize,
}

impl Fault {
    /// Returns the error that the report has for this fault.
    pub fn to_work_error(&self) -> WorkError {
        match self {
            Self::OutOfGas | Self::HostCallLimit => WorkError::OutOfGas,
            Self::NoMetadata => WorkError::BadCode,
            Self::CodeOversize => WorkError::CodeOversize,
            _ => WorkError::Panic,
        }
    }
}

/// A program's fault, and where it happened.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Diagnosis {
    /// The cause.
    pub fault: Fault,
    /// The offset of the instruction in the program's code, unless the program never started.
    pub program_counter: Option<u32>,
}

impl fmt::Display for Diagnosis {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.fault)?;
        self.program_counter
            .map_or(Ok(()), |offset| write!(formatter, " (at code offset {offset})"))
    }
}

/// The last 1,000 calls of `log`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct ProgramLog {
    /// The number of earlier calls.
    pub dropped_count: u32,
    /// Each call's level, from 0 (error) to 4 (trace), and the first 1,024 bytes of its message.
    pub entries: VecDeque<(u64, Vec<u8>)>,
}

impl ProgramLog {
    pub(super) fn append(&mut self, level: u64, message: Vec<u8>) {
        if self.entries.len() == MAX_LOG_ENTRY_COUNT {
            self.entries.pop_front();
            self.dropped_count += 1;
        }
        self.entries.push_back((level, message));
    }
}

/// Returns why `machine`, which has logged `log`, has just trapped.
pub fn diagnose_trap(machine: &OuterMachine, log: &ProgramLog) -> Fault {
    let OuterMachine { instance, blob, map, .. } = machine;
    let last_text = log.entries.back().map(|(_, message)| String::from_utf8_lossy(message));
    let last_text = last_text.as_deref().unwrap_or_default();
    // Without the messages of panics, only the refusal tells a failed allocation from a trap.
    let heap_fault = machine.refused_heap_len.map(|heap_len| Fault::HeapExhausted { heap_len });
    if let Some(message) = last_text.strip_prefix(PANIC_PREFIX) {
        let message = message.trim_start_matches("panicked at ");
        let panic = Fault::RustPanic { message: message.replacen(":\n", ": ", 1) };
        return heap_fault.filter(|_| message.contains("memory allocation of")).unwrap_or(panic);
    } else if last_text == PANIC_START {
        let message = "the stack overflowed while the message was formatted".into();
        return Fault::RustPanic { message };
    }
    let instruction =
        instance.program_counter().and_then(|offset| blob.instructions_bounded_at(offset).next());
    let Some((address, is_write)) =
        instruction.and_then(|instruction| decode_access(instance, instruction.kind))
    else {
        return heap_fault.unwrap_or(Fault::Trap);
    };
    // One frame can be larger than the guard.
    let lowest_address =
        (instance.reg(Reg::SP) as u32).min(map.stack_address_low() - STACK_GUARD_LEN);
    if (lowest_address..map.stack_address_low()).contains(&address) {
        Fault::StackOverflow { stack_len: map.stack_size() }
    } else {
        Fault::MemoryAccess { address, is_write }
    }
}

/// Returns the address that `instruction` accesses, and whether it writes.
#[rustfmt::skip]
fn decode_access(instance: &RawInstance, instruction: Instruction) -> Option<(u32, bool)> {
    use Instruction::*;

    let (base, offset, is_write) = match instruction {
        load_u8(_, offset) | load_u16(_, offset) | load_u32(_, offset) | load_u64(_, offset)
        | load_i8(_, offset) | load_i16(_, offset) | load_i32(_, offset) => (None, offset, false),
        store_u8(_, offset) | store_u16(_, offset) | store_u32(_, offset) | store_u64(_, offset)
        | store_imm_u8(offset, _) | store_imm_u16(offset, _)
        | store_imm_u32(offset, _) | store_imm_u64(offset, _) => (None, offset, true),
        load_indirect_u8(_, base, offset) | load_indirect_i8(_, base, offset)
        | load_indirect_u16(_, base, offset) | load_indirect_i16(_, base, offset)
        | load_indirect_u32(_, base, offset) | load_indirect_i32(_, base, offset)
        | load_indirect_u64(_, base, offset) => (Some(base), offset, false),
        store_indirect_u8(_, base, offset) | store_imm_indirect_u8(base, offset, _)
        | store_indirect_u16(_, base, offset) | store_imm_indirect_u16(base, offset, _)
        | store_indirect_u32(_, base, offset) | store_imm_indirect_u32(base, offset, _)
        | store_indirect_u64(_, base, offset) | store_imm_indirect_u64(base, offset, _) => {
            (Some(base), offset, true)
        }
        _ => return None,
    };
    let base_address = base.map_or(0, |register| instance.reg(register.get()) as u32);
    Some((base_address.wrapping_add_signed(offset), is_write))
}
