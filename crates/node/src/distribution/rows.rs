//! The rows of JAMNP-S's validator grid, who relays for each, and which shards are relayed.

use std::{ops::Range, time::Duration};

use coreguard_protocol::{EpochIndex, Parameters, ValIndex, VerifiedGuarantee, codec::Encode};

use crate::ShardRelay;

/// Bounds a relay's traffic to about a tenth of a 500 Mbit/s link at full load.
pub const MAX_RELAYED_LEN: usize = 4 << 10;
/// Smaller networks have too few packages per slot to fill batches.
const MIN_RELAYED_VALIDATOR_COUNT: ValIndex = 300;
/// A relay takes four times the CPU time of an assurer. If one member had the whole load, validators
/// that share CPUs would starve it, and every package would wait in its socket buffer.
const RELAYS_PER_ROW: usize = 4;
const TURNS_PER_SLOT: u32 = 2;

/// Returns whether the shards of `guarantee` go through relays.
pub fn is_relayed(
    parameters: &Parameters,
    shard_relay: ShardRelay,
    guarantee: &VerifiedGuarantee,
) -> bool {
    let is_enabled = match shard_relay {
        ShardRelay::Auto => parameters.validator_count >= MIN_RELAYED_VALIDATOR_COUNT,
        ShardRelay::Always => true,
        ShardRelay::Never => false,
    };
    let len =
        guarantee.get_commitment(parameters).get_shard_len() + guarantee.guarantee().encoded_size();
    is_enabled && len <= MAX_RELAYED_LEN
}

#[derive(Clone, Copy, Debug)]
pub struct Rows {
    validator_count: ValIndex,
    row_len: ValIndex,
}

impl Rows {
    pub fn new(parameters: &Parameters) -> Self {
        let validator_count = parameters.validator_count;
        Self { validator_count, row_len: validator_count.isqrt() }
    }

    /// Lists the members of each row.
    pub fn list(self) -> impl Iterator<Item = Range<ValIndex>> {
        (0..self.validator_count)
            .step_by(self.row_len.into())
            .map(move |first| self.get_members(first))
    }

    /// Returns the row that contains `member`.
    pub fn get_members(self, member: ValIndex) -> Range<ValIndex> {
        let start = member - member % self.row_len;
        start..self.validator_count.min(start + self.row_len)
    }

    /// Lists the row of `member`, starting with the relay of `turn`.
    ///
    /// All guarantors use the same order, because only a shared relay has shards to batch.
    pub fn list_relays(
        self,
        member: ValIndex,
        epoch: EpochIndex,
        turn: RelayTurn,
    ) -> impl Iterator<Item = ValIndex> + Clone {
        let members = self.get_members(member);
        let member_count = members.len();
        let offset = epoch as usize + member_count * turn.0 / RELAYS_PER_ROW;
        members.cycle().skip(offset % member_count).take(member_count)
    }
}

/// Which of a row's `RELAYS_PER_ROW` relays is on duty.
#[derive(Clone, Copy, Debug, Default)]
pub struct RelayTurn(usize);

impl RelayTurn {
    pub fn from_time(parameters: &Parameters, time: Duration) -> Self {
        let elapsed = time.saturating_sub(parameters.get_slot_start(0));
        let turn_count = (elapsed * TURNS_PER_SLOT).as_millis() / u128::from(parameters.slot_ms);
        Self(turn_count as usize % RELAYS_PER_ROW)
    }
}
