//! The faults of a node's clock, refiner and disk.

use std::{hint::black_box, io, ops::Range, path::Path, sync::Arc, thread, time::Duration};

use coreguard_protocol::{CodeHash, ValIndex};
use coreguard_refine::{
    BuilderAuthorizer, BuiltinRefiner, ItemInput, ItemOutput, Program, RefineFailure, Refiner,
};
use coreguard_runtime::{Clock, SystemClock, get_thread_cpu_time};
use coreguard_store::{File, FileId, FileLock, FileSystem};
use rustix::io::Errno;

use super::{Sabotage, fault_state::FaultState, meter::Meter, recorder::Recorder};
use crate::{history::ValidatorEvent, scenario::FaultKind, workload::Content};

/// Applies `clock_skew`.
pub(super) struct FaultyClock(pub Arc<FaultState>);

impl Clock for FaultyClock {
    fn now(&self) -> Duration {
        let Some(skew_ms) = self.0.get_value(FaultKind::ClockSkew) else {
            return SystemClock.now();
        };
        let (now, skew) = (SystemClock.now(), Duration::from_secs_f64(skew_ms.abs() / 1e3));
        if skew_ms < 0.0 { now.saturating_sub(skew) } else { now + skew }
    }
}

/// Applies `slow_refine` and `wrong_report`. After a restart it also changes the result of each
/// package refined before, so that only the signing log prevents a second report.
pub(super) struct FaultyRefiner {
    pub faults: Arc<FaultState>,
    pub recorder: Arc<Recorder>,
    pub meter: Arc<Meter>,
    pub index: ValIndex,
    pub sabotage: Option<Sabotage>,
}

/// Takes about 10 microseconds.
const PADDING_ROUND_COUNT: u64 = 10_000;

impl Refiner for FaultyRefiner {
    fn has_program(&self, code_hash: &CodeHash) -> bool {
        BuiltinRefiner.has_program(code_hash)
    }

    fn refine(&self, input: &ItemInput<'_>) -> Result<ItemOutput, RefineFailure> {
        let (start, package_hash) = (get_thread_cpu_time(), input.package.hash());
        let initial_usage = self.meter.measure_usage();
        let mut output = BuiltinRefiner.refine(input)?;
        // Bounds subtract the planned time, so a CPU that is now faster than when it was calibrated
        // must not finish early.
        let planned_time = Content::parse_refine_time(&input.item.payload).unwrap_or_default();
        while get_thread_cpu_time() - start < planned_time {
            input.checkpoint()?;
            black_box(Program::run_rounds(black_box(1), PADDING_ROUND_COUNT));
        }
        if let Some(multiplier) = self.faults.get_value(FaultKind::SlowRefine) {
            // Spinning would slow the validators that share this CPU too.
            thread::sleep((get_thread_cpu_time() - start).mul_f64(multiplier - 1.0));
        }
        // Each cause has its own bytes, so that two together do not repeat an earlier report, and
        // each wrong report is unique, because two equal ones would be collusion.
        let is_wrong = self.faults.is_active(FaultKind::WrongReport);
        let [low, high] = (u16::from(is_wrong) * (self.index + 1)).to_le_bytes();
        let is_resent = self.recorder.was_refined_before_restart(&package_hash);
        let has_false_imports =
            self.sabotage == Some(Sabotage::UsesUnverifiedImports) && !input.imports.is_empty();
        let masks = [low, high, is_resent.into(), has_false_imports.into()];
        output.result.iter_mut().flatten().zip(masks).for_each(|(byte, mask)| *byte ^= mask);
        if let Some(shared_index) = &self.recorder.shared_index
            && let Ok(authorizer) = BuilderAuthorizer::parse(input.package.contents())
        {
            shared_index.set_core(package_hash, authorizer.core);
        }
        let usage = self.meter.measure_usage() - &initial_usage;
        self.recorder.append(ValidatorEvent::Refined { package_hash, usage });
        Ok(output)
    }
}

/// Counts flushes, applies `disk_full`, and stops the disk from the instant of a `power_loss`
/// until the kill.
#[derive(Clone)]
pub(super) struct FaultyDisk<T> {
    pub inner: T,
    pub faults: Arc<FaultState>,
    pub meter: Arc<Meter>,
    pub sabotage: Option<Sabotage>,
}

impl<T> FaultyDisk<T> {
    fn run_flush(&self, flush: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        if self.faults.is_active(FaultKind::PowerLoss) {
            loop {
                thread::park();
            }
        }
        self.meter.measure_flush(flush)
    }

    fn check_space(&self) -> io::Result<()> {
        if self.faults.is_active(FaultKind::DiskFull) { Err(Errno::NOSPC.into()) } else { Ok(()) }
    }
}

impl FileSystem for FaultyDisk<Arc<dyn FileSystem>> {
    fn open(&self, path: &Path, create: bool) -> io::Result<Arc<dyn File>> {
        if create && !path.exists() {
            self.check_space()?;
        }
        // Only shards go unsynced, so that the node still starts after a power loss.
        let is_section = path.parent().is_some_and(|parent| parent.ends_with("sections"));
        let (faults, sabotage) = (self.faults.clone(), self.sabotage.filter(|_| is_section));
        let (inner, meter) = (self.inner.open(path, create)?, self.meter.clone());
        Ok(Arc::new(FaultyDisk { inner, faults, meter, sabotage }))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.inner.rename(from, to)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.inner.remove(path)
    }

    fn list(&self, directory: &Path) -> io::Result<Vec<String>> {
        self.inner.list(directory)
    }

    fn create_directory(&self, directory: &Path) -> io::Result<()> {
        self.inner.create_directory(directory)
    }

    fn sync_directory(&self, directory: &Path) -> io::Result<()> {
        self.run_flush(|| self.inner.sync_directory(directory))
    }

    fn get_file_id(&self, path: &Path) -> io::Result<FileId> {
        self.inner.get_file_id(path)
    }

    fn lock(&self, path: &Path) -> io::Result<FileLock> {
        self.inner.lock(path)
    }
}

impl File for FaultyDisk<Arc<dyn File>> {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.inner.read_at(buffer, offset)
    }

    fn write_at(&self, data: &[u8], offset: u64) -> io::Result<()> {
        self.check_space()?;
        self.inner.write_at(data, offset)
    }

    fn read_direct(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.inner.read_direct(buffer, offset)
    }

    fn write_direct(&self, data: &[u8], offset: u64) -> io::Result<()> {
        self.check_space()?;
        self.inner.write_direct(data, offset)
    }

    fn get_len(&self) -> io::Result<u64> {
        self.inner.get_len()
    }

    fn set_len(&self, len: u64) -> io::Result<()> {
        if len > self.inner.get_len()? {
            self.check_space()?;
        }
        self.inner.set_len(len)
    }

    fn sync(&self) -> io::Result<()> {
        let is_skipped = self.sabotage == Some(Sabotage::AssuresBeforeFsync);
        self.run_flush(|| if is_skipped { Ok(()) } else { self.inner.sync() })
    }

    fn prefetch_range(&self, range: Range<u64>) {
        self.inner.prefetch_range(range);
    }

    fn evict_range(&self, range: Range<u64>) {
        self.inner.evict_range(range);
    }
}
