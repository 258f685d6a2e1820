//! What the outer and the inner machines share: checked memory access and metered execution.

use polkavm::{InterruptKind, MemoryProtection, RawInstance};

use super::deadline::Deadline;
use crate::RefineFailure;

/// The gas between two checks of the time. Either slice takes about 40 ms.
const INTERPRETED_GAS_SLICE: u64 = 1 << 22;
const RECOMPILED_GAS_SLICE: u64 = 1 << 27;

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
        let address = if len == 0 { 0 } else { address.try_into().ok()? };
        let len = len.try_into().ok()?;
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
}

/// Runs `instance` on one slice of `gas`, and subtracts what it used. Returns `None` if the slice
/// ended before any other interrupt.
///
/// An instance is not charged for a basic block that it cannot pay for, and resumes at that block,
/// so the slices have no effect on the result.
pub fn run_slice(
    instance: &mut RawInstance,
    gas: &mut u64,
    deadline: &mut Deadline<'_>,
) -> Result<Option<InterruptKind>, RefineFailure> {
    let is_recompiled = instance.module().machine_code().is_some();
    let mut max_slice = if is_recompiled { RECOMPILED_GAS_SLICE } else { INTERPRETED_GAS_SLICE };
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
            return Ok(Some(interrupt));
        }
        if unused_gas < slice {
            return Ok(None);
        }
        // The next basic block costs more than `slice`.
        max_slice *= 2;
    }
}
