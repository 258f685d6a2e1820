//! The peers of an endpoint, with totals that spare their readers a scan of all of them.

use std::{
    collections::{BTreeSet, HashMap},
    net::SocketAddr,
    ops::{Bound, Deref},
    sync::Arc,
    time::{Duration, Instant},
};

use jam_std_common::ed25519::Public;
use tokio::sync::Notify;

use super::{ConnectionKey, Wakers};
use crate::PeerState;

/// The part of a [`Peer`] on which the totals depend. Only [`PeerTable::update_status`] changes it.
#[derive(Clone, Copy, Default)]
pub(super) struct PeerStatus {
    pub is_validator: bool,
    /// The round-trip time of the peer's connection, once that is established.
    pub rtt: Option<Duration>,
    pub is_unreachable: bool,
}

impl PeerStatus {
    fn is_connected(&self) -> bool {
        self.rtt.is_some() && !self.is_unreachable
    }

    fn get_flags(&self) -> [bool; 3] {
        [self.is_validator, self.is_connected(), self.is_unreachable]
    }
}

/// A validator, or another peer that was dialed.
pub(super) struct Peer {
    pub address: SocketAddr,
    status: PeerStatus,
    /// The connection for new streams, possibly still handshaking.
    pub connection: Option<ConnectionKey>,
    /// An established connection in the other direction, which is closed once it is idle.
    pub spare_connection: Option<ConnectionKey>,
    /// When `is_unreachable` was last set.
    pub unreachable_at: Instant,
    pub became_unreachable: Arc<Notify>,
    pub answered_at: Option<Instant>,
    pub is_in_probe_queue: bool,
    pub is_in_demand_queue: bool,
    pub dialed_at: Option<Instant>,
    /// When a caller last asked for this peer while it was not connected.
    pub needed_at: Instant,
    /// Callers that wait for a connection or for stream credit.
    pub waiters: Wakers,
}

impl Peer {
    fn new(address: SocketAddr, now: Instant) -> Self {
        Self {
            address,
            status: PeerStatus::default(),
            connection: None,
            spare_connection: None,
            unreachable_at: now,
            became_unreachable: Arc::default(),
            answered_at: None,
            is_in_probe_queue: false,
            is_in_demand_queue: false,
            dialed_at: None,
            needed_at: now,
            waiters: Wakers::default(),
        }
    }

    pub fn get_state(&self) -> PeerState {
        let PeerStatus { is_unreachable, rtt, .. } = self.status;
        let answered_at = self.answered_at.map(Into::into);
        PeerState { is_connected: self.is_connected(), is_unreachable, rtt, answered_at }
    }

    /// Returns `address_override`, or else `address`, in the form that the endpoint's socket uses.
    pub fn get_destination(
        &self,
        address_override: Option<&SocketAddr>,
        is_socket_ipv6: bool,
    ) -> SocketAddr {
        match *address_override.unwrap_or(&self.address) {
            SocketAddr::V4(v4) if is_socket_ipv6 => (v4.ip().to_ipv6_mapped(), v4.port()).into(),
            address => address,
        }
    }
}

impl Deref for Peer {
    type Target = PeerStatus;

    fn deref(&self) -> &PeerStatus {
        &self.status
    }
}

/// Validators and dialed peers.
#[derive(Default)]
pub(super) struct PeerTable {
    /// Each datagram looks up its peer, and a tree would miss the cache at each level. The order of
    /// this map is random, so nothing may depend on it.
    peers: HashMap<[u8; 32], Box<Peer>>,
    validators: BTreeSet<Public>,
    unreachable: BTreeSet<Public>,
    connected_validator_count: usize,
    version: u64,
}

impl PeerTable {
    pub fn get(&self, id: &Public) -> Option<&Peer> {
        self.peers.get(id.as_bytes()).map(Box::as_ref)
    }

    pub fn get_mut(&mut self, id: &Public) -> Option<&mut Peer> {
        self.peers.get_mut(id.as_bytes()).map(Box::as_mut)
    }

    pub fn get_or_insert(&mut self, id: &Public, address: SocketAddr, now: Instant) -> &mut Peer {
        self.peers.entry(*id.as_bytes()).or_insert_with(|| Box::new(Peer::new(address, now)))
    }

    pub fn remove(&mut self, id: &Public) {
        self.update_status(id, |status| *status = PeerStatus::default());
        self.peers.remove(id.as_bytes());
    }

    /// Applies `update` to the status of `id`, if that peer is known.
    pub fn update_status(&mut self, id: &Public, update: impl FnOnce(&mut PeerStatus)) {
        let Some(peer) = self.peers.get_mut(id.as_bytes()) else { return };
        let status = &mut peer.status;
        let previous = *status;
        update(status);
        if status.get_flags() != previous.get_flags() {
            self.version += 1;
            let count =
                |status: &PeerStatus| usize::from(status.is_validator && status.is_connected());
            self.connected_validator_count += count(status);
            self.connected_validator_count -= count(&previous);
            for (set, is_member) in [
                (&mut self.validators, status.is_validator),
                (&mut self.unreachable, status.is_unreachable),
            ] {
                if is_member {
                    set.insert(*id)
                } else {
                    set.remove(id)
                };
            }
        }
    }

    /// Returns a number that grows whenever a peer becomes or ceases to be a validator, connected or
    /// unreachable.
    pub fn get_version(&self) -> u64 {
        self.version
    }

    pub fn get_validators(&self) -> &BTreeSet<Public> {
        &self.validators
    }

    /// Iterates over all validators in key order, from the successor of `cursor` to `cursor` itself.
    pub fn list_validators_after(&self, cursor: Public) -> impl Iterator<Item = (Public, &Peer)> {
        let later = self.validators.range((Bound::Excluded(cursor), Bound::Unbounded));
        later.chain(self.validators.range(..=cursor)).filter_map(|id| Some((*id, self.get(id)?)))
    }

    /// Iterates over the unreachable peers in key order.
    pub fn list_unreachable(&self) -> impl Iterator<Item = (Public, &Peer)> {
        self.unreachable.iter().filter_map(|id| Some((*id, self.get(id)?)))
    }

    /// Counts the validators other than `local_id` that are connected, and those that are unreachable.
    pub fn count_validators(&self, local_id: &Public) -> (usize, usize) {
        let is_local_connected =
            self.get(local_id).is_some_and(|peer| peer.is_validator && peer.is_connected());
        let unreachable =
            self.list_unreachable().filter(|(id, peer)| peer.is_validator && id != local_id);
        (self.connected_validator_count - usize::from(is_local_connected), unreachable.count())
    }

    /// Wakes the waiters of all peers, in key order.
    pub fn wake_waiters(&mut self) {
        let mut peers = Vec::from_iter(&mut self.peers);
        peers.sort_unstable_by_key(|(id, _)| *id);
        peers.into_iter().for_each(|(_, peer)| peer.waiters.wake_all());
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn totals_equal_a_scan_after_any_changes() {
        let (mut table, mut rng) = (PeerTable::default(), StdRng::seed_from_u64(1));
        let ids: [Public; 8] = std::array::from_fn(|index| [index as u8; 32].into());
        let list_flags = |table: &PeerTable| {
            ids.map(|id| table.get(&id).map_or([false; 3], |peer| peer.get_flags()))
        };
        for _ in 0..2_000 {
            let (previous_flags, previous_version) = (list_flags(&table), table.get_version());
            let id = ids[rng.random_range(0..ids.len())];
            table.get_or_insert(&id, ([127, 0, 0, 1], 1).into(), Instant::now());
            match rng.random_range(0..7) {
                0 => table.remove(&id),
                1 | 2 => table.update_status(&id, |status| status.is_validator ^= true),
                3 | 4 => table.update_status(&id, |status| status.is_unreachable ^= true),
                _ => {
                    let rtt = rng.random_bool(0.7).then(|| Duration::from_nanos(rng.random()));
                    table.update_status(&id, |status| status.rtt = rtt);
                }
            }
            let flags = list_flags(&table);
            let count =
                |index: usize| flags[1..].iter().filter(|flags| flags[0] && flags[index]).count();
            assert_eq!(table.count_validators(&ids[0]), (count(1), count(2)));
            assert_eq!(table.get_version() > previous_version, flags != previous_flags);
            let unreachable =
                ids.into_iter().zip(flags).filter_map(|(id, flags)| flags[2].then_some(id));
            assert!(table.list_unreachable().map(|(id, _)| id).eq(unreachable));
        }
    }
}
