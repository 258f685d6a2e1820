//! Requests to randomly chosen peers.

use std::{future::ready, sync::Arc};

use coreguard_network::{Endpoint, PeerState, TrafficClass};
use coreguard_protocol::{ChainView, Epoch, EpochIndex, PeerDetails, PeerId, ValIndex, Validator};
use coreguard_request::{
    Method, ReplyOf, RequestOf, call,
    methods::{GetNodeStatus, ListDisconnectedPeers},
};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rand::{Rng, seq::SliceRandom};
use tokio::time::timeout;

use super::{Chain, clock::CONCURRENT_QUERY_COUNT};
use crate::{
    request::{Call, RequestError},
    timing::PEER_REQUEST_TIMEOUT,
};

/// A validator's connections to those of the current epoch, or of the last if the schedule has ended.
#[derive(Clone, Copy, Debug)]
pub struct RosterConnections {
    /// Other validators that are connected.
    pub connected_count: usize,
    /// Other validators that do not answer.
    pub unreachable_count: usize,
    /// `connected_count`, plus one if this validator belongs to that epoch.
    pub live_count: usize,
}

#[derive(Clone)]
pub struct Peers {
    pub chain: Arc<Chain>,
    pub endpoint: Endpoint,
    /// The last result of [`Self::count_connections`], with its epoch and connectivity version.
    cached_connections: Arc<Mutex<Option<CachedConnections>>>,
}

type CachedConnections = ((EpochIndex, u64), RosterConnections);

impl Peers {
    pub fn new(chain: Arc<Chain>, endpoint: Endpoint) -> Self {
        Self { chain, endpoint, cached_connections: Arc::default() }
    }

    /// Iterates in random order over the other validators that are connected now.
    ///
    /// They are those of the current epoch, or of the newest record if the schedule is behind.
    pub fn sample<R: Rng>(&self, rng: &mut R) -> impl Iterator<Item = PeerDetails> + use<R> {
        let roster = match self.chain.get_epoch_at(self.chain.get_current_slot()) {
            Some(epoch) => epoch.roster().clone(),
            None => self.chain.schedule.get_last_record().roster,
        };
        let mut indices: Vec<usize> = (0..roster.validators.len()).collect();
        indices.shuffle(rng);
        let endpoint = self.endpoint.clone();
        indices.into_iter().map(move |index| roster.validators[index].to_peer()).filter(
            move |peer| {
                let state = endpoint.get_peer_state(&peer.id);
                peer.id != endpoint.local_id() && state.is_connected && !state.is_unreachable
            },
        )
    }

    fn get_current_epoch(&self) -> Arc<Epoch> {
        let chain = &self.chain;
        chain.get_latest_epoch(chain.parameters().get_epoch_index(chain.get_current_slot()))
    }

    /// Returns the state of each other validator of `epoch`. The mesh also has the keys of the adjacent
    /// epochs, with which an index would count twice.
    fn list_roster_states(&self, epoch: &Epoch) -> Vec<(ValIndex, PeerState)> {
        let (indices, ids): (Vec<ValIndex>, Vec<_>) = ((0..).zip(&epoch.roster().validators))
            .filter(|(_, validator)| validator.ed25519 != self.chain.own_key)
            .map(|(index, validator)| (index, PeerId(validator.ed25519)))
            .unzip();
        indices.into_iter().zip(self.endpoint.list_peer_states(&ids)).collect()
    }

    /// Counts the connections to the current validators.
    pub fn count_connections(&self) -> RosterConnections {
        // The version is read first, so a change during the scan makes the next call repeat it.
        let epoch = self.get_current_epoch();
        let key = (epoch.index(), self.endpoint.get_connectivity_version());
        let cached = self.cached_connections.lock().filter(|(cached_key, _)| *cached_key == key);
        let connections =
            cached.map_or_else(|| self.scan_connections(&epoch), |(_, counts)| counts);
        *self.cached_connections.lock() = Some((key, connections));
        connections
    }

    fn scan_connections(&self, epoch: &Epoch) -> RosterConnections {
        let states = self.list_roster_states(epoch);
        let own_count = usize::from(self.chain.parameters().validator_count) - states.len();
        let connected_count = states.iter().filter(|(_, state)| state.is_connected).count();
        RosterConnections {
            connected_count,
            unreachable_count: states.iter().filter(|(_, state)| state.is_unreachable).count(),
            live_count: connected_count + own_count,
        }
    }

    /// Serves CE 248.
    pub async fn serve_disconnected_peers(
        &self,
        mut call: Call<'_, ListDisconnectedPeers>,
    ) -> Result<(), RequestError> {
        call.receive().await?;
        let indices = (self.list_roster_states(&self.get_current_epoch()).into_iter())
            .filter_map(|(index, state)| (!state.is_connected).then_some(index))
            .collect();
        call.reply(&indices).await
    }

    /// Two thirds, this validator included, have a holder of every certified package even if one
    /// third lost their disks.
    pub fn is_connected_to_two_thirds(&self) -> bool {
        self.count_connections().live_count >= self.chain.parameters().two_thirds()
    }

    /// Returns whether the peers are the current validators. Replaced ones can hide the later records,
    /// so without the authority's offer, the schedule has ended only if every validator of its last
    /// record says so, and only while that record's packages are retained.
    pub async fn is_roster_current(&self) -> bool {
        let chain = &self.chain;
        chain.is_roster_known(chain.get_current_slot())
            || !chain.is_schedule_expired() && self.has_schedule_ended().await
    }

    /// Returns whether every validator of the last known record says that it has no later one.
    pub(super) async fn has_schedule_ended(&self) -> bool {
        let record = self.chain.schedule.get_last_record();
        let end_epoch = record.epochs().end;
        let mut peers = Vec::from_iter(record.roster.validators.iter().map(Validator::to_peer));
        peers.retain(|peer| peer.id != self.endpoint.local_id());
        if !peers.iter().all(|peer| self.endpoint.get_peer_state(&peer.id).is_connected) {
            return false;
        }
        let mut queries = Vec::new();
        for peer in &peers {
            queries.push(self.call::<GetNodeStatus>(peer, &()));
        }
        stream::iter(queries)
            .buffer_unordered(CONCURRENT_QUERY_COUNT)
            .all(|status| ready(status.is_ok_and(|status| status.schedule_end_epoch <= end_epoch)))
            .await
    }

    /// Sends `request` to `peer`, and returns the only reply.
    pub async fn call<M: Method>(
        &self,
        peer: &PeerDetails,
        request: &RequestOf<M>,
    ) -> Result<ReplyOf<M>, RequestError> {
        let reply = call::<M>(&self.endpoint, peer, TrafficClass::Background, request);
        Ok(timeout(PEER_REQUEST_TIMEOUT, reply).await??)
    }
}
