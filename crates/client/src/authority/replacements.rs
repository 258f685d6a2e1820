//! Decides which replacements of validators the next record may make.
//!
//! A reachable validator is replaced only if each package keeps a quorum of holders without it, so
//! that no package depends on the replaced validators. Holders are counted per anchor slot, from the
//! slots in which each validator says that it is incomplete.

use std::sync::Arc;

use coreguard_protocol::{
    Parameters, Roster, Slot, ValIndex, Validator,
    messages::{RepairStatus, count_fewest_holders},
};
use futures::future::join_all;

use super::{Target, exchange::Answer};
use crate::Client;

/// The state of the key that has an index in the last record, in the order of replacement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Holder {
    /// Replacing it loses nothing.
    Unreachable {
        is_successor: bool,
    },
    /// A successor that lacks shards from before its first epoch.
    Incomplete,
    /// Any other validator that lacks shards, as after the loss of its disk.
    Refilling,
    Complete,
}

/// The state of each index's holder.
pub(super) struct Holders {
    states: Vec<Holder>,
    /// `None` if the key counts as holding no shard.
    statuses: Vec<Option<RepairStatus>>,
}

impl Holders {
    /// Asks the validators of `answers` whether they have their shards.
    pub async fn fetch(client: &Client, answers: &[Answer]) -> Self {
        let (parameters, roster) = (client.parameters(), client.schedule.get_last_record().roster);
        let oldest_anchor = fetch_oldest_anchor(client).await;
        let fetch_holder = |(index, &Validator { ed25519: key, .. }): (ValIndex, _)| async move {
            let first_slot = parameters.get_epoch_start(client.schedule.get_key_start(index));
            let is_successor = first_slot > oldest_anchor;
            let Some(answer) = answers.iter().find(|answer| answer.validator.ed25519 == key) else {
                return (Holder::Unreachable { is_successor }, None);
            };
            let (custody, repair) = tokio::join!(
                biased;
                client.fetch_custody_status(&answer.validator),
                client.fetch_repair_status(&answer.validator),
            );
            let (Ok(custody), Ok(mut repair)) = (custody, repair) else {
                return (if is_successor { Holder::Incomplete } else { Holder::Refilling }, None);
            };
            if is_successor && !custody.is_complete_before(first_slot) {
                // `repair` omits the shards that only the predecessor can supply.
                repair.incomplete_slots.push(custody.complete_anchor_end..first_slot);
                let has_started = first_slot <= client.get_current_slot();
                (Holder::Incomplete, has_started.then_some(repair))
            } else {
                let state =
                    if custody.is_incomplete() { Holder::Refilling } else { Holder::Complete };
                (state, Some(repair))
            }
        };
        let holders: Vec<_> = (0..).zip(&roster.validators).map(fetch_holder).collect();
        let (states, statuses) = join_all(holders).await.into_iter().unzip();
        Self { states, statuses }
    }

    /// Returns `target` with only the replacements that the record after `previous` may make. If
    /// it `ignores_holders`, only the number of replacements is limited.
    pub fn limit_target(
        &self,
        previous: &Roster,
        target: &Target,
        parameters: &Parameters,
        ignores_holders: bool,
    ) -> Target {
        let mut replaced = list_replaced(previous, &target.roster);
        replaced.sort_by_key(|&index| self.states[index]);
        let mut remaining = Vec::from_iter(self.statuses.iter().map(Option::as_ref));
        let mut limited = target.clone();
        for (rank, index) in replaced.into_iter().enumerate() {
            let status = remaining[index].take();
            let is_safe = || {
                matches!(self.states[index], Holder::Unreachable { .. })
                    || ignores_holders
                    || count_fewest_holders(remaining.iter().flatten().copied())
                        >= parameters.quorum()
            };
            if rank >= previous.get_replacement_limit() || !is_safe() {
                remaining[index] = status;
                Arc::make_mut(&mut limited.roster).validators[index] =
                    previous.validators[index].clone();
            }
        }
        limited
    }

    /// Notes that `roster` now follows `previous`.
    pub fn add_successors(&mut self, previous: &Roster, roster: &Roster) {
        for index in list_replaced(previous, roster) {
            (self.states[index], self.statuses[index]) = (Holder::Incomplete, None);
        }
    }

    /// Returns a lower bound on the holders of each package.
    pub fn count_fewest_holders(&self) -> usize {
        count_fewest_holders(self.statuses.iter().flatten())
    }

    /// Returns the indices whose successors are not known to have their shards.
    pub fn list_incomplete(&self) -> Vec<usize> {
        (0..self.states.len())
            .filter(|&index| self.states[index].is_incomplete_successor())
            .collect()
    }

    /// Treats the successor at `index` as one that has its shards.
    pub fn assume_complete(&mut self, index: usize) {
        self.states[index] = match self.states[index] {
            Holder::Unreachable { .. } => Holder::Unreachable { is_successor: false },
            Holder::Incomplete | Holder::Refilling | Holder::Complete => Holder::Complete,
        };
        self.statuses[index] = (self.states[index] == Holder::Complete).then(RepairStatus::default);
    }
}

impl Holder {
    fn is_incomplete_successor(self) -> bool {
        matches!(self, Self::Incomplete | Self::Unreachable { is_successor: true })
    }
}

/// Returns the slot after which a key must have started to count as a successor.
async fn fetch_oldest_anchor(client: &Client) -> Slot {
    let (parameters, slot) = (client.parameters(), client.get_current_slot());
    let oldest_anchor = parameters.get_oldest_retained_anchor(slot);
    let may_be_retained = |index| {
        let first_slot = parameters.get_epoch_start(client.schedule.get_key_start(index));
        (1..=oldest_anchor).contains(&first_slot)
    };
    if !(0..parameters.validator_count).any(may_be_retained) {
        return oldest_anchor;
    }
    client.skip_expired_anchors(0).await
}

/// Returns the indices whose keys differ between the rosters.
pub(super) fn list_replaced(old: &Roster, new: &Roster) -> Vec<usize> {
    let pairs = old.validators.iter().zip(&new.validators).enumerate();
    pairs.filter(|(_, (old, new))| old.ed25519 != new.ed25519).map(|(index, _)| index).collect()
}
