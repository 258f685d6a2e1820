//! PVM programs: the refine invocation of Gray Paper 0.8.0, on `polkavm`.
//!
//! A work item carries its program as its last extrinsic, so a bundle is self-contained.

mod backend;
mod deadline;
mod fetch;
mod host;
mod inner;
mod instance;
mod tiering;

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    sync::LazyLock,
    time::Duration,
};

use coreguard_protocol::{CodeHash, VerifiedBundle};
use jam_std_common::hash_raw;
use jam_types::WorkItem;
use parking_lot::Mutex;
use polkavm::{BackendKind, Config};

use self::{
    backend::Backend, deadline::Deadline, fetch::PackageData, host::Host, tiering::run_tiered,
};
use crate::{ItemOutput, Program, RefineControl, RefineFailure};

// The next three limits are not in the Gray Paper. They determine reports, so a change to one needs
// a new `get_pvm_code_hash`.

/// The most memory of a work item: data, stack, heap and the pages of inner machines.
const MAX_PAGE_COUNT: u64 = (256 << 20) / PAGE_LEN;
/// A host call leaves the sandbox, which takes far longer than the cheapest ones are charged.
const MAX_HOST_CALL_COUNT: u32 = 1 << 20;
/// The most code of all inner machines, expunged ones included. Gas does not cover decoding it.
const MAX_INNER_CODE_LEN: u64 = 4_000_000;

const PAGE_LEN: u64 = jam_types::PAGE_SIZE as u64;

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

/// Which backend runs programs. Where the recompiler is unavailable, the interpreter does.
#[derive(Clone, Copy, Debug)]
pub enum PvmMode {
    /// The interpreter for this long, and then whichever backend is faster.
    Tiered(Duration),
    /// The recompiler. It is slow unless each program has two free CPUs.
    Recompiler,
    /// The interpreter.
    Interpreter,
}

/// The local settings of a [`Pvm`]. None of them changes a report.
#[derive(Clone, Copy, Debug)]
pub struct PvmConfig {
    /// The choice of backend.
    pub mode: PvmMode,
    /// Only one program at a time may run for longer than this.
    pub soft_timeout: Duration,
    /// No program may run for longer than this.
    pub hard_timeout: Duration,
}

impl Default for PvmConfig {
    fn default() -> Self {
        Self {
            mode: PvmMode::Tiered(Duration::from_millis(100)),
            soft_timeout: Duration::from_secs(6),
            hard_timeout: Duration::from_secs(60),
        }
    }
}

/// Runs PVM programs. [`compute_report`](crate::compute_report) uses one per process.
pub struct Pvm {
    config: PvmConfig,
    recompiler: LazyLock<Option<Backend>>,
    interpreter: Backend,
    /// Held by the program that has exceeded `soft_timeout`.
    overrun_lock: Mutex<()>,
}

impl Pvm {
    /// The recompiler starts at its first use, unless `POLKAVM_BACKEND` is `interpreter`.
    pub fn new(config: PvmConfig) -> Self {
        let recompiler = LazyLock::new(start_recompiler as fn() -> _);
        let interpreter = Backend::new(BackendKind::Interpreter)
            .expect("the interpreter needs nothing from the operating system");
        Self { config, recompiler, interpreter, overrun_lock: Mutex::new(()) }
    }

    pub(crate) fn get_shared() -> &'static Self {
        static SHARED: LazyLock<Pvm> = LazyLock::new(|| Pvm::new(PvmConfig::default()));
        &SHARED
    }

    /// Returns whether the recompiler is available.
    pub fn has_recompiler(&self) -> bool {
        self.recompiler.is_some()
    }

    /// Runs the item `item_index` of `bundle`, for which [`is_pvm_item`] must be true.
    pub fn refine(
        &self,
        bundle: &VerifiedBundle,
        item_index: usize,
    ) -> Result<ItemOutput, RefineFailure> {
        self.refine_with_control(bundle, item_index, &RefineControl::default())
    }

    pub(crate) fn refine_with_control(
        &self,
        bundle: &VerifiedBundle,
        item_index: usize,
        control: &RefineControl,
    ) -> Result<ItemOutput, RefineFailure> {
        let data = PackageData::new(bundle, item_index, control)?;
        // A builder chooses the code that `polkavm` decodes, and must not be able to end a validator.
        catch_unwind(AssertUnwindSafe(|| self.run_program(&data)))
            .unwrap_or_else(|_| Err(RefineFailure("the PVM engine panicked".into())))
    }

    fn run_program(&self, data: &PackageData<'_>) -> Result<ItemOutput, RefineFailure> {
        let deadline = &mut Deadline::start(self.config, &self.overrun_lock);
        let input = data.get_input();
        let blob = input.extrinsics.last().copied().unwrap_or_default();
        let start_host = |module| Host::new(&module, data, &self.interpreter);
        let interpreted = match self.interpreter.load_program(input.item.code_hash, blob)? {
            Ok(module) => start_host(module)?,
            Err(error) => return Ok(ItemOutput::from_error(error, 0)),
        };
        let start_recompiled = || {
            let Some(recompiler) = &*self.recompiler else { return Ok(None) };
            recompiler.load_program(input.item.code_hash, blob)?.ok().map(start_host).transpose()
        };
        let mut host = match self.config.mode {
            PvmMode::Tiered(budget) => {
                return run_tiered(interpreted, start_recompiled, budget, deadline);
            }
            PvmMode::Recompiler => start_recompiled()?.unwrap_or(interpreted),
            PvmMode::Interpreter => interpreted,
        };
        Ok(host.run_until(deadline, |_| false)?.expect("the program is never paused"))
    }
}

fn start_recompiler() -> Option<Backend> {
    if Config::from_env().is_ok_and(|config| config.backend() == Some(BackendKind::Interpreter)) {
        return None;
    }
    let result = Backend::new(BackendKind::Compiler);
    if let Err(RefineFailure(error)) = &result {
        tracing::warn!(error, "the PVM recompiler is unavailable; using the slower interpreter");
    }
    result.ok()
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
