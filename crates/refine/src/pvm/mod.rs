//! PVM programs: the refine invocation of Gray Paper 0.8.0, on `polkavm`.
//!
//! A work item carries its program as its last extrinsic, so a bundle is self-contained.

mod backend;
mod deadline;
mod diagnosis;
mod fetch;
mod host;
mod inner;
mod instance;
mod outer;
#[cfg(target_os = "linux")]
mod worker;

use std::{
    ffi::OsString,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{Once, OnceLock},
    time::Duration,
};

use coreguard_protocol::{
    CodeHash, SEGMENT_LEN, VerifiedBundle,
    codec::{Decode, Encode},
};
use jam_std_common::hash_raw;
use jam_types::WorkItem;
use polkavm::{BackendKind, Config};

pub use self::diagnosis::{Diagnosis, Fault, ProgramLog};
use self::{backend::Backend, deadline::Deadline, host::run_program};
use crate::{ItemOutput, Program, RefineControl, RefineFailure};

// The next three limits are not in the Gray Paper. They determine reports, so a change to one needs
// a new `get_pvm_code_hash`.

/// The most memory of a work item: data, stack, heap and the pages of inner machines.
const MAX_PAGE_COUNT: u64 = (256 << 20) / PAGE_LEN;
/// A host call takes far longer than the cheapest ones are charged.
const MAX_HOST_CALL_COUNT: u32 = 1 << 20;
/// The most code of all inner machines, expunged ones included. Gas does not cover decoding it.
const MAX_INNER_CODE_LEN: u64 = 4_000_000;

const PAGE_LEN: u64 = jam_types::PAGE_SIZE as u64;

static WORKER_COMMAND: OnceLock<Vec<OsString>> = OnceLock::new();

/// Sets the program and arguments that start a PVM worker. Only the first call has an effect.
///
/// A shared library that contains this crate must call it, or no worker starts.
/// `command` must load that library, which then takes over the process.
pub fn set_worker_command(command: Vec<OsString>) {
    _ = WORKER_COMMAND.set(command);
}

/// Returns the entry of a roster's `code_hashes` that permits every PVM program.
pub fn get_pvm_code_hash() -> CodeHash {
    hash_raw(b"coreguard/program/pvm/1").into()
}

/// Returns whether `item` runs as PVM code, which is so if its last extrinsic has its code hash.
///
/// No [`Refiner`](crate::Refiner) is asked, so builds with different native programs agree.
pub fn is_pvm_item(item: &WorkItem) -> bool {
    item.extrinsics.last().is_some_and(|extrinsic| extrinsic.hash.0 == item.code_hash.0)
        && Program::from_code_hash(&item.code_hash).is_none()
}

/// Where and how programs run. If the host does not permit the recompiler, the worker interprets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PvmMode {
    /// As native code, in a confined worker process. It needs x86-64 Linux with seccomp.
    Recompiler,
    /// Interpreted, in a worker process. It needs Linux.
    Interpreter,
    /// Interpreted, on the calling thread. `max_memory_len` does not apply.
    InProcess,
}

/// The local settings of a [`Pvm`]. None of them changes a report.
#[derive(Clone, Copy, Debug)]
pub struct PvmConfig {
    /// The default is `Interpreter` if `POLKAVM_BACKEND` is `interpreter`, and else `Recompiler`.
    pub mode: PvmMode,
    /// The most time of all items of a package together, without pauses.
    pub timeout: Duration,
    /// The most private memory of a worker, in bytes, whether touched or not. The default suffices for
    /// every program: the interpreter's tables reserve under 1 GiB, the heap 256 MiB, and inner pages
    /// another 256 MiB, which the allocator keeps after they are freed.
    pub max_memory_len: u64,
}

impl Default for PvmConfig {
    fn default() -> Self {
        let backend = Config::from_env().ok().and_then(|config| config.backend());
        let is_interpreted = backend == Some(BackendKind::Interpreter);
        Self {
            mode: if is_interpreted { PvmMode::Interpreter } else { PvmMode::Recompiler },
            timeout: Duration::from_secs(60),
            max_memory_len: 2 << 30,
        }
    }
}

/// What a program did, in more detail than a report has.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct PvmRun {
    /// The output, cut to one byte more than a report can hold, or why there is none.
    pub result: Result<Vec<u8>, Diagnosis>,
    /// At most the item's gas limit.
    pub gas_used: u64,
    /// The number of segments that it exported, whatever its item declares.
    pub export_count: u16,
    /// What it logged.
    pub log: ProgramLog,
}

impl PvmRun {
    /// Returns the run of a program that never started.
    fn from_fault(fault: Fault) -> Self {
        let result = Err(Diagnosis { fault, program_counter: None });
        Self { result, gas_used: 0, export_count: 0, log: ProgramLog::default() }
    }

    fn get_exports_len(&self) -> usize {
        if self.result.is_ok() { usize::from(self.export_count) * SEGMENT_LEN } else { 0 }
    }
}

/// Runs the PVM programs of one package.
pub struct Pvm<'a> {
    bundle: &'a VerifiedBundle,
    config: PvmConfig,
    deadline: Deadline<'a>,
    #[cfg(target_os = "linux")]
    workers: worker::Workers,
}

impl<'a> Pvm<'a> {
    /// Starts the timeout of `bundle`.
    pub fn new(bundle: &'a VerifiedBundle, control: &'a RefineControl, config: PvmConfig) -> Self {
        Self {
            bundle,
            config,
            deadline: Deadline::start(control, config.timeout),
            #[cfg(target_os = "linux")]
            workers: Default::default(),
        }
    }

    /// Runs the item `item_index`, for which [`is_pvm_item`] must be true. Returns the run, and its
    /// exports unless it failed.
    pub fn run_item(&mut self, item_index: usize) -> Result<(PvmRun, Vec<u8>), RefineFailure> {
        let Self { bundle, config, ref deadline, .. } = *self;
        if config.mode != PvmMode::InProcess {
            #[cfg(target_os = "linux")]
            return self.workers.run_item(bundle, item_index, config, deadline);
            #[cfg(not(target_os = "linux"))]
            return Err(RefineFailure("PVM workers need Linux".into()));
        }
        let interpreter = Backend::new(BackendKind::Interpreter)?;
        let mut exports = Vec::new();
        // A builder chooses the code that `polkavm` decodes, and must not be able to end a validator.
        let run = catch_unwind(AssertUnwindSafe(|| {
            run_program(
                &interpreter,
                bundle.package(),
                bundle.encoded(),
                item_index,
                &mut exports,
                deadline,
            )
        }));
        let run = run.map_err(|_| RefineFailure("the PVM engine panicked".into()))??;
        exports.truncate(run.get_exports_len());
        exports.shrink_to_fit();
        Ok((run, exports))
    }

    /// As [`Self::run_item`], with what a report needs. The rest is logged.
    pub fn refine_item(&mut self, item_index: usize) -> Result<ItemOutput, RefineFailure> {
        let (PvmRun { result, gas_used, log, .. }, exports) = self.run_item(item_index)?;
        for (level, message) in log.entries {
            tracing::debug!(level, text = ?String::from_utf8_lossy(&message), "PVM program log");
        }
        let result = result.map_err(|diagnosis| {
            tracing::debug!(%diagnosis, "PVM program failed");
            diagnosis.fault.to_work_error()
        });
        Ok(ItemOutput { result, exports, gas_used })
    }
}

fn warn_interpreting(cause: &str) {
    static WARNING: Once = Once::new();
    WARNING.call_once(|| {
        tracing::warn!(cause, "the PVM recompiler is unavailable; using the slower interpreter");
    });
}

impl From<polkavm::Error> for RefineFailure {
    fn from(error: polkavm::Error) -> Self {
        Self(error.to_string())
    }
}

/// Every range is checked before it is accessed, so this error is never the program's.
impl From<polkavm::MemoryAccessError> for RefineFailure {
    fn from(error: polkavm::MemoryAccessError) -> Self {
        Self(error.to_string())
    }
}
