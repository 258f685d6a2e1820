//! What the outer and the inner machines share: checked memory access and metered execution.

use polkavm::{InterruptKind, MemoryProtection, RawInstance};

use super::deadline::Deadline;
use crate::RefineFailure;

/// The gas between two checkpoints of the interpreter, which take about 3 ms.
const GAS_SLICE: u64 = 1 << 19;
const COPY_PART_LEN: u32 = 1 << 16;

/// A range of a machine's memory that was accessible when it was created.
#[derive(Clone, Copy)]
pub struct MemoryRange {
    address: u32,
    len: u32,
}

impl MemoryRange {
    /// Returns the range if all of it permits `protection`. An empty range always does.
    pub fn new(
        instance: &RawInstance,
        address: u64,
        len: u64,
        protection: MemoryProtection,
    ) -> Option<Self> {
        let address: u32 = if len == 0 { 0 } else { address.try_into().ok()? };
        let len = len.try_into().ok()?;
        // The last page is never accessible, and the recompiler's own check overflows at its end.
        address.checked_add(len)?;
        instance.is_memory_accessible(address, len, protection).then_some(Self { address, len })
    }

    pub fn truncate(self, max_len: u32) -> Self {
        Self { len: self.len.min(max_len), ..self }
    }

    pub fn read(self, instance: &mut RawInstance) -> Result<Vec<u8>, RefineFailure> {
        Ok(instance.read_memory(self.address, self.len)?)
    }

    pub fn write(self, instance: &mut RawInstance, bytes: &[u8]) -> Result<(), RefineFailure> {
        debug_assert_eq!(bytes.len(), self.len as usize);
        Ok(instance.write_memory(self.address, bytes)?)
    }

    /// Copies this range of `source` to `target_range`, in parts, since it can have 128 MiB.
    pub fn copy_to(
        self,
        source: &mut RawInstance,
        target: &mut RawInstance,
        target_range: Self,
    ) -> Result<(), RefineFailure> {
        for offset in (0..self.len).step_by(COPY_PART_LEN as usize) {
            let bytes =
                source.read_memory(self.address + offset, COPY_PART_LEN.min(self.len - offset))?;
            target.write_memory(target_range.address + offset, &bytes)?;
        }
        Ok(())
    }
}

/// Runs `instance` until an interrupt, and subtracts what it used from `gas`.
///
/// An instance is not charged for a basic block that it cannot pay for, and resumes at that block,
/// so the slices have no effect on the result. Recompiled code needs none, as it runs in a worker.
pub fn run_metered(
    instance: &mut RawInstance,
    gas: &mut u64,
    deadline: &Deadline<'_>,
) -> Result<InterruptKind, RefineFailure> {
    let mut max_slice = if instance.module().machine_code().is_some() { *gas } else { GAS_SLICE };
    loop {
        deadline.check_timeout()?;
        let slice = max_slice.min(*gas);
        let withheld_gas = *gas - slice;
        instance.set_gas(slice as i64);
        let interrupt = instance.run()?;
        let unused_gas =
            u64::try_from(instance.gas()).expect("synchronous metering never overdraws");
        *gas = withheld_gas + unused_gas;
        if interrupt != InterruptKind::NotEnoughGas || withheld_gas == 0 {
            return Ok(interrupt);
        }
        // If nothing was used, the next basic block costs more than `slice`.
        max_slice = if unused_gas == slice { 2 * slice } else { GAS_SLICE };
    }
}
