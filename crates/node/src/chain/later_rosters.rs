//! Decides whether the network's time is in the epochs of a later roster than the local clock's.
//!
//! Most validators of a slow clock's epoch may have been replaced and stopped. Any roster from that
//! epoch on may be the current one, and only the current one has at most a third of faulty members.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use coreguard_protocol::{ChainView, EpochIndex, PeerDetails, Public, Validator};

use super::Chain;

/// The roster of the local clock's epoch at index 0, and then each change of the validators.
pub(super) struct LaterRosters<'a> {
    chain: &'a Chain,
    /// The first epoch of each roster.
    first_epochs: Vec<EpochIndex>,
    end_epoch: EpochIndex,
}

impl<'a> LaterRosters<'a> {
    /// Returns `None` if no record changes the validators after the local clock's epoch.
    pub fn find_changes(chain: &'a Chain) -> Option<Self> {
        let epoch = chain.parameters().get_epoch_index(chain.get_current_slot());
        let end_epoch = chain.schedule.end_epoch();
        let first_epochs = [vec![epoch], chain.schedule.list_validator_changes(epoch)].concat();
        (first_epochs.len() > 1).then_some(Self { chain, first_epochs, end_epoch })
    }

    /// Returns the index of the roster at `time`, unless it is 0 or the schedule has ended by then.
    pub fn find_later_index(&self, time: Duration) -> Option<usize> {
        let parameters = self.chain.parameters();
        let epoch = parameters.get_epoch_index(parameters.get_slot(time));
        (self.first_epochs.iter().rposition(|&first_epoch| first_epoch <= epoch))
            .filter(|&index| index > 0 && epoch < self.end_epoch)
    }

    fn list_members(&self, epochs: Range<EpochIndex>) -> impl Iterator<Item = Validator> {
        (0..self.chain.parameters().validator_count)
            .flat_map(move |validator| self.chain.get_holders(validator, epochs.clone()))
    }

    /// Returns the other members of all rosters, each at its newest address.
    pub fn list_peers(&self) -> Vec<PeerDetails> {
        let mut keys = BTreeSet::from([self.chain.own_key]);
        (self.list_members(self.first_epochs[0]..self.end_epoch))
            .filter(|member| keys.insert(member.ed25519))
            .map(|member| member.to_peer())
            .collect()
    }

    /// Returns a time in a later roster's epochs that the peers' `floors` prove.
    pub fn select_floor(&self, floors: &BTreeMap<Public, Duration>) -> Option<Duration> {
        let mut claims = BTreeMap::<usize, BTreeMap<Public, Duration>>::new();
        for (&key, &floor) in floors {
            if let Some(index) = self.find_later_index(floor) {
                claims.entry(index).or_default().insert(key, floor);
            }
        }
        let threshold = self.chain.parameters().confirmation_threshold();
        let list_keys = |index: usize| {
            let epoch = self.first_epochs[index];
            self.list_members(epoch..epoch.saturating_add(1)).map(|member| member.ed25519)
        };
        claims.iter().rev().find_map(|(&claimed_index, supporters)| {
            let is_opposed = |key: &Public| {
                !supporters.contains_key(key)
                    && (floors.contains_key(key) || *key == self.chain.own_key)
            };
            // A future roster must not start its own epochs. The current one is then an earlier one.
            let is_contradicted = |index| list_keys(index).filter(is_opposed).count() >= threshold;
            if !list_keys(0).any(|key| supporters.contains_key(&key))
                || (0..claimed_index).any(is_contradicted)
            {
                return None;
            }
            // A retired roster must not restore its own epochs. The current one is then a later one.
            (claimed_index..self.first_epochs.len()).try_fold(Duration::MAX, |min_floor, index| {
                let mut claimed =
                    Vec::from_iter(list_keys(index).filter_map(|key| supporters.get(&key)));
                claimed.sort_unstable_by_key(|&floor| Reverse(floor));
                Some(min_floor.min(**claimed.get(threshold - 1)?))
            })
        })
    }
}
