//! The rows of JAMNP-S's validator grid, and who relays for each.

use std::ops::Range;

use coreguard_protocol::{EpochIndex, Parameters, ValIndex};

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
    ) -> impl Iterator<Item = ValIndex> {
        let members = self.get_members(member);
        let member_count = members.len();
        members.cycle().skip(epoch as usize % member_count).take(member_count)
    }
}
