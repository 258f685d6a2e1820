//! The rows of JAMNP-S's validator grid, who relays for each, and which shards are relayed.

use std::ops::Range;

use coreguard_protocol::{
    ChainView, EpochIndex, Parameters, ValIndex, VerifiedGuarantee, codec::Encode,
};

use crate::ShardRelay;

/// Bounds a relay's traffic to about a tenth of a 500 Mbit/s link at full load.
pub const MAX_RELAYED_LEN: usize = 4 << 10;
/// Smaller networks have too few packages per slot to fill batches.
const MIN_RELAYED_VALIDATOR_COUNT: ValIndex = 300;
/// A relay only moves work from its row to itself, and doubles the path. That pays where it saves
/// the wake-ups of many processes on the same CPUs. See `journal/direct-or-relayed.md`.
const MIN_RELAYED_VALIDATORS_PER_HOST: usize = 64;

/// Returns whether the shards of `guarantee` go through relays.
pub fn is_relayed(
    chain: &impl ChainView,
    shard_relay: ShardRelay,
    guarantee: &VerifiedGuarantee,
) -> bool {
    let parameters = chain.parameters();
    let is_enabled = match shard_relay {
        ShardRelay::Auto => {
            let epoch = chain.get_latest_epoch(parameters.get_epoch_index(guarantee.slot()));
            parameters.validator_count >= MIN_RELAYED_VALIDATOR_COUNT
                && epoch.validators_per_host() >= MIN_RELAYED_VALIDATORS_PER_HOST
        }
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

    /// Lists the row of `member` in the order in which guarantors try its members as the relay.
    ///
    /// All guarantors use the same order, because only a shared relay has shards to batch.
    pub fn list_relays(
        self,
        member: ValIndex,
        epoch: EpochIndex,
    ) -> impl Iterator<Item = ValIndex> + Clone {
        let members = self.get_members(member);
        let member_count = members.len();
        members.cycle().skip(epoch as usize % member_count).take(member_count)
    }
}
