//! A network's fixed parameters, and the arithmetic on slots and shards that follows from them.

use std::{
    ops::{Range, RangeInclusive},
    time::Duration,
};

use coreguard_coding::Code;
use jam_types::{MAX_CORE_COUNT, MIN_VAL_COUNT, ProtocolParameters, VALS_PER_CORE};
use serde::{Deserialize, Serialize};

use crate::{
    CoreIndex, EpochIndex, Slot, ValIndex, WorkPackageHash,
    codec::{Decode, Encode},
};

/// With a third of the validators faulty, all holders of one parent in 43 million are.
const MAX_PARENT_HOLDER_COUNT: ValIndex = 16;

/// The largest tolerated difference between the clocks of two honest participants.
pub const MAX_CLOCK_SKEW: Duration = Duration::from_millis(500);

/// JAM accepts a report for this many slots after its anchor.
const MIN_WINDOW_SLOTS: Slot = 8;
pub(crate) const MAX_VALIDATOR_COUNT: ValIndex = MAX_CORE_COUNT * VALS_PER_CORE as ValIndex;
const SLOT_MS_RANGE: Range<u32> = 100..3_600_001;

/// The parameters that never change during a network's life.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    /// V: a multiple of 3 from 6 to 1,023.
    pub validator_count: ValIndex,
    /// The start of slot 0, in milliseconds since the Unix epoch.
    pub genesis_time_ms: u64,
    /// The length of a slot.
    pub slot_ms: u32,
    /// Slots between two changes of a core's guarantors.
    pub rotation_slots: Slot,
    /// Slots in an epoch.
    pub epoch_slots: Slot,
    /// Slots for which shards are kept after a package's signing window ends.
    pub retention_slots: Slot,
    /// Lottery tickets that each validator makes per epoch. Zero disables the lottery.
    pub tickets_per_validator: u8,
    /// Whether validators may use the well-known development keys.
    pub is_development: bool,
}

impl Parameters {
    /// Returns JAM's parameters for `validator_count` validators.
    pub fn new(validator_count: ValIndex, genesis_time: Duration) -> Self {
        Self {
            validator_count,
            genesis_time_ms: genesis_time.as_millis() as u64,
            slot_ms: 6_000,
            rotation_slots: 10,
            epoch_slots: 600,
            retention_slots: 28 * 24 * 600,
            tickets_per_validator: 2,
            is_development: false,
        }
    }

    /// Returns a description of the first parameter that is out of range.
    pub fn validate(&self) -> Result<(), String> {
        let Self { validator_count, slot_ms, rotation_slots, epoch_slots, .. } = *self;
        if !(MIN_VAL_COUNT..=MAX_VALIDATOR_COUNT).contains(&validator_count)
            || !validator_count.is_multiple_of(VALS_PER_CORE as ValIndex)
        {
            return Err(format!(
                "validator_count is {validator_count}, but must be a multiple of {VALS_PER_CORE} \
                 from {MIN_VAL_COUNT} to {MAX_VALIDATOR_COUNT}"
            ));
        }
        if !SLOT_MS_RANGE.contains(&slot_ms) {
            let (min, max) = (SLOT_MS_RANGE.start, SLOT_MS_RANGE.end - 1);
            return Err(format!("slot_ms is {slot_ms}, but must be from {min} to {max}"));
        }
        if !(1..=epoch_slots).contains(&rotation_slots) {
            return Err(format!(
                "rotation_slots is {rotation_slots}, but must be from 1 to epoch_slots ({epoch_slots})"
            ));
        }
        Ok(())
    }

    /// As [`Self::validate`], and also applies JAM's rules, which an existing network may break.
    pub fn validate_new(&self) -> Result<(), String> {
        self.validate()?;
        let Self { rotation_slots, epoch_slots, .. } = self;
        self.to_protocol_parameters().validate().map_err(|rule| {
            format!(
                "rotation_slots is {rotation_slots} and epoch_slots is {epoch_slots}, which JAM \
                 does not allow: {rule}"
            )
        })
    }

    /// Returns the parameters in JAM's form, as JIP-2 reports them.
    pub fn to_protocol_parameters(&self) -> ProtocolParameters {
        let saturate = |value: u32| u16::try_from(value).unwrap_or(u16::MAX);
        ProtocolParameters {
            core_count: self.core_count(),
            epoch_period: self.epoch_slots,
            epoch_tail_start: (u64::from(self.epoch_slots) * 5 / 6) as u32,
            rotation_period: saturate(self.rotation_slots),
            slot_period_sec: saturate(self.slot_ms.div_ceil(1_000)),
            recent_block_count: saturate(self.window_slots()),
            ..ProtocolParameters::full()
        }
    }

    /// Returns the number of cores, V / 3.
    pub fn core_count(&self) -> CoreIndex {
        self.validator_count / VALS_PER_CORE as ValIndex
    }

    /// Returns the number of assurances in a certificate.
    pub fn quorum(&self) -> usize {
        2 * usize::from(self.validator_count) / 3 + 1
    }

    /// Returns R, the number of shards that rebuild a package.
    pub fn recovery_threshold(&self) -> usize {
        jam_types::erasure_recovery_count(self.validator_count.into())
    }

    /// Returns the erasure code.
    pub fn code(&self) -> Code {
        Code::new(self.validator_count.into(), self.recovery_threshold())
            .expect("every valid validator_count has a code")
    }

    /// Returns the shard that `validator` holds of each package of `core`.
    pub fn get_shard_index(&self, core: CoreIndex, validator: ValIndex) -> u16 {
        (self.get_shard_offset(core) + validator) % self.validator_count
    }

    /// Returns the validator that holds shard `shard_index` of each package of `core`.
    pub fn get_shard_holder(&self, core: CoreIndex, shard_index: u16) -> ValIndex {
        (shard_index + self.validator_count - self.get_shard_offset(core)) % self.validator_count
    }

    /// Returns the validators that keep the package with `hash` while a retained report names it, in
    /// the order in which they fetch it. Each is from another of equal ranges of indices.
    pub fn list_parent_holders(&self, hash: WorkPackageHash) -> Vec<ValIndex> {
        let holder_count = self.validator_count.min(MAX_PARENT_HOLDER_COUNT);
        let get_start = |range_index: ValIndex| range_index * self.validator_count / holder_count;
        let select_holder = |rank: ValIndex| {
            let range_index = (rank + ValIndex::from(hash.0[31])) % holder_count;
            let (start, end) = (get_start(range_index), get_start(range_index + 1));
            start + ValIndex::from(hash.0[usize::from(range_index)]) % (end - start)
        };
        (0..holder_count).map(select_holder).collect()
    }

    fn get_shard_offset(&self, core: CoreIndex) -> u16 {
        (usize::from(core) * self.recovery_threshold() % usize::from(self.validator_count)) as u16
    }

    /// Returns the length of a slot.
    pub fn slot_duration(&self) -> Duration {
        Duration::from_millis(self.slot_ms.into())
    }

    /// Returns the slot at `time` since the Unix epoch. Times before genesis are in slot 0.
    pub fn get_slot(&self, time: Duration) -> Slot {
        let elapsed_ms = time.as_millis().saturating_sub(self.genesis_time_ms.into());
        Slot::try_from(elapsed_ms / u128::from(self.slot_ms)).unwrap_or(Slot::MAX)
    }

    /// Returns the time since the Unix epoch at which `slot` starts.
    pub fn get_slot_start(&self, slot: Slot) -> Duration {
        Duration::from_millis(self.genesis_time_ms) + self.slot_duration() * slot
    }

    /// Returns the epoch of `slot`.
    pub fn get_epoch_index(&self, slot: Slot) -> EpochIndex {
        slot / self.epoch_slots
    }

    /// Returns the epochs of `slots`.
    pub fn get_epoch_range(&self, slots: RangeInclusive<Slot>) -> Range<EpochIndex> {
        self.get_epoch_index(*slots.start())..self.get_epoch_index(*slots.end()).saturating_add(1)
    }

    /// Returns the first slot of `epoch`.
    pub fn get_epoch_start(&self, epoch: EpochIndex) -> Slot {
        epoch.saturating_mul(self.epoch_slots)
    }

    /// Returns the slots around `slot` in which every core keeps its guarantors.
    pub fn get_rotation(&self, slot: Slot) -> Range<Slot> {
        let start = slot - slot % self.epoch_slots % self.rotation_slots;
        let epoch_end = self.get_epoch_start(self.get_epoch_index(slot).saturating_add(1));
        start..start.saturating_add(self.rotation_slots).min(epoch_end)
    }

    /// Returns the length of a signing window, which outlasts a dead group of guarantors.
    pub fn window_slots(&self) -> Slot {
        MIN_WINDOW_SLOTS.max(self.rotation_slots.saturating_add(2))
    }

    /// Returns the slots in which a package anchored at `anchor_slot` may be guaranteed.
    pub fn get_signing_window(&self, anchor_slot: Slot) -> Range<Slot> {
        anchor_slot..anchor_slot.saturating_add(self.window_slots())
    }

    /// Returns the first slot in which a package anchored at `anchor_slot` is no longer retained.
    pub fn get_expiry_slot(&self, anchor_slot: Slot) -> Slot {
        self.get_signing_window(anchor_slot).end.saturating_add(self.retention_slots)
    }

    /// Returns the oldest anchor slot that is still retained in `slot`.
    pub fn get_oldest_retained_anchor(&self, slot: Slot) -> Slot {
        slot.saturating_add(1).saturating_sub(self.get_expiry_slot(0))
    }
}
