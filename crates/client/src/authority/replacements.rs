//! Decides which replacements of validators the next record may make.
//!
//! A certified package has a quorum of holders. While the keys of a quorum of indices have all
//! their shards, at least R of those hold it, even if every replaced validator has stopped.

use std::sync::Arc;

use coreguard_protocol::{
    ChainView, Parameters, Roster, Slot, ValIndex, Validator, messages::CustodyStatus,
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
pub(super) struct Holders(Vec<Holder>);

impl Holders {
    /// Asks the validators of `answers` whether they have their shards.
    pub async fn fetch(client: &Client, answers: &[Answer]) -> Self {
        let (parameters, roster) = (client.parameters(), client.schedule.get_last_record().roster);
        let oldest_anchor = fetch_oldest_anchor(client).await;
        let fetch_holder = |(index, &Validator { ed25519: key, .. }): (ValIndex, _)| async move {
            let first_slot = parameters.get_epoch_start(client.schedule.get_key_start(index));
            let is_successor = first_slot > oldest_anchor;
            let Some(answer) = answers.iter().find(|answer| answer.validator.ed25519 == key) else {
                return Holder::Unreachable { is_successor };
            };
            let status = client.fetch_custody_status(&answer.validator).await.ok();
            if is_successor && !status.is_some_and(|status| status.is_complete_before(first_slot)) {
                Holder::Incomplete
            } else if status.is_none_or(CustodyStatus::is_incomplete) {
                Holder::Refilling
            } else {
                Holder::Complete
            }
        };
        let holders: Vec<_> = (0..).zip(&roster.validators).map(fetch_holder).collect();
        Self(join_all(holders).await)
    }

    /// Returns `target` with only the replacements that the record after `previous` may make.
    pub fn limit_target(
        &self,
        previous: &Roster,
        target: &Target,
        parameters: &Parameters,
    ) -> Target {
        let mut replaced = list_replaced(previous, &target.roster);
        replaced.sort_by_key(|&index| self.0[index]);
        let is_handover_running = self.0.iter().any(|holder| holder.is_incomplete_successor());
        let mut complete_count =
            self.0.iter().filter(|&&holder| holder == Holder::Complete).count();
        let mut limited = target.clone();
        for (rank, index) in replaced.into_iter().enumerate() {
            complete_count -= usize::from(self.0[index] == Holder::Complete);
            let is_safe = matches!(self.0[index], Holder::Unreachable { .. })
                || !is_handover_running
                || complete_count >= parameters.quorum();
            if !is_safe || rank >= previous.get_replacement_limit() {
                Arc::make_mut(&mut limited.roster).validators[index] =
                    previous.validators[index].clone();
            }
        }
        limited
    }

    /// Notes that `roster` now follows `previous`.
    pub fn add_successors(&mut self, previous: &Roster, roster: &Roster) {
        for index in list_replaced(previous, roster) {
            self.0[index] = Holder::Incomplete;
        }
    }

    /// Returns the indices whose successors are not known to have their shards.
    pub fn list_incomplete(&self) -> Vec<usize> {
        (0..self.0.len()).filter(|&index| self.0[index].is_incomplete_successor()).collect()
    }

    /// Treats the successor at `index` as one that has its shards.
    pub fn assume_complete(&mut self, index: usize) {
        self.0[index] = match self.0[index] {
            Holder::Unreachable { .. } => Holder::Unreachable { is_successor: false },
            Holder::Incomplete | Holder::Refilling | Holder::Complete => Holder::Complete,
        };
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
    let may_be_overtaken = |index| {
        let first_slot = parameters.get_epoch_start(client.schedule.get_key_start(index));
        (1..=oldest_anchor).contains(&first_slot)
    };
    if !(0..parameters.validator_count).any(may_be_overtaken) {
        return oldest_anchor;
    }
    let epoch = client.schedule.get_latest_epoch(parameters.get_epoch_index(slot));
    client.poll_stored_anchor(&epoch, slot).await.unwrap_or(oldest_anchor)
}

/// Returns the indices whose keys differ between the rosters.
pub(super) fn list_replaced(old: &Roster, new: &Roster) -> Vec<usize> {
    let pairs = old.validators.iter().zip(&new.validators).enumerate();
    pairs.filter(|(_, (old, new))| old.ed25519 != new.ed25519).map(|(index, _)| index).collect()
}
