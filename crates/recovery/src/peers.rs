//! Who holds a package's data, and in which order to ask them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use coreguard_network::{PeerAddr, PeerState};
use coreguard_protocol::{
    Epoch, EpochIndex, PeerDetails, PeerId, Public, ValIndex, VerifiedGuarantee,
};
use rand::seq::SliceRandom;
use tokio::time::Instant;

use crate::{Error, Recovery, Stats};

/// Assumed for a peer without a connection, until some peer has one.
const UNCONNECTED_LATENCY: Duration = Duration::from_millis(150);
const UNREACHABLE_LATENCY: Duration = Duration::from_secs(5);
const BAD_RESPONDER_LATENCY: Duration = Duration::from_secs(10);
/// How long a bad responder is asked last.
const BAD_RESPONDER_PERIOD: Duration = Duration::from_secs(600);
/// It spans a validator's longest wait before it refuses, and the reader's backoff.
const BUSY_PERIOD: Duration = Duration::from_secs(15);
const DELAY_HALF_LIFE: Duration = Duration::from_secs(60);
/// Peers whose latencies differ by less are asked in random order, which spreads the load.
const LATENCY_RESOLUTION: Duration = Duration::from_millis(4);
const REPORTED_SLOW_PEER_COUNT: usize = 10;

/// A key that holds, or held, a validator index.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Holder {
    pub validator: ValIndex,
    pub id: PeerId,
    address: PeerAddr,
    pub is_connected: bool,
    /// The connection's round-trip time, or an estimate that includes the handshake.
    pub round_trip: Duration,
    /// The round-trip time plus the penalties from earlier fetches.
    pub latency: Duration,
}

impl Holder {
    pub fn to_peer(self) -> PeerDetails {
        PeerDetails { id: self.id, addr: self.address }
    }
}

/// What earlier fetches showed about peers. It has at most one entry per key of the schedule.
#[derive(Default)]
pub(crate) struct PeerHistory {
    /// A delay beyond the median reply, and when it was observed.
    delays: BTreeMap<Public, (Duration, Instant)>,
    /// The moving average of the round-trip times of new connections.
    new_round_trip: Option<Duration>,
    bad_reply_times: BTreeMap<Public, Instant>,
    /// When each peer last refused a request as overloaded.
    busy_times: BTreeMap<Public, Instant>,
}

impl PeerHistory {
    pub fn record_delay(&mut self, now: Instant, peer: PeerId, delay: Duration) {
        if delay < LATENCY_RESOLUTION {
            self.delays.remove(&peer.0);
        } else {
            self.delays.insert(peer.0, (delay, now));
        }
    }

    pub fn record_connection(&mut self, round_trip: Duration) {
        self.new_round_trip =
            Some((self.new_round_trip.unwrap_or(round_trip) * 3 + round_trip) / 4);
    }

    pub fn record_bad_reply(&mut self, now: Instant, peer: PeerId) {
        self.bad_reply_times.insert(peer.0, now);
    }

    pub fn record_busy(&mut self, now: Instant, peer: PeerId) {
        self.busy_times.insert(peer.0, now);
    }

    pub fn count_busy(&self, now: Instant) -> usize {
        self.busy_times.values().filter(|&&time| now < time + BUSY_PERIOD).count()
    }

    /// Fills in the lists of peers.
    pub fn add_to_stats(&mut self, now: Instant, stats: &mut Stats) {
        self.remove_expired(now);
        stats.bad_responders = self.bad_reply_times.keys().copied().map(PeerId).collect();
        let peers = &mut stats.slowest_peers;
        peers.extend(self.delays.iter().map(|(key, entry)| (PeerId(*key), decay(*entry, now))));
        peers.retain(|(peer, _)| !self.bad_reply_times.contains_key(&peer.0));
        peers.sort_by_key(|(_, delay)| std::cmp::Reverse(*delay));
        peers.truncate(REPORTED_SLOW_PEER_COUNT);
    }

    fn remove_expired(&mut self, now: Instant) {
        self.delays.retain(|_, entry| decay(*entry, now) >= LATENCY_RESOLUTION);
        self.bad_reply_times.retain(|_, time| now < *time + BAD_RESPONDER_PERIOD);
    }

    fn get_penalty(&self, now: Instant, peer: PeerId) -> Duration {
        match self.bad_reply_times.get(&peer.0) {
            Some(time) if now < *time + BAD_RESPONDER_PERIOD => BAD_RESPONDER_LATENCY,
            _ => self.delays.get(&peer.0).map_or(Duration::ZERO, |entry| decay(*entry, now)),
        }
    }
}

fn decay((delay, observed_at): (Duration, Instant), now: Instant) -> Duration {
    delay.mul_f64((-(now - observed_at).div_duration_f64(DELAY_HALF_LIFE)).exp2())
}

impl Recovery {
    /// Returns the current epoch or, if the schedule has ended, its last one: reads sign nothing.
    pub(crate) fn get_latest_epoch(&self) -> Result<Arc<Epoch>, Error> {
        Ok(self.inner.chain.get_latest_epoch(self.parameters().get_epoch_index(self.get_slot())))
    }

    /// Returns the assurers of a package guaranteed in `guarantee_epoch`: the current holders
    /// first, then every key that has held an index since, which serves until the current holder
    /// has caught up.
    pub(crate) fn rank_assurers(&self, guarantee_epoch: EpochIndex) -> Result<Vec<Holder>, Error> {
        let latest = &*self.get_latest_epoch()?;
        let validators = 0..self.parameters().validator_count;
        let mut former_keys = BTreeSet::new();
        let former_holders = (validators.clone())
            .flat_map(|validator| {
                let holders =
                    self.inner.chain.get_holders(validator, guarantee_epoch..latest.index());
                holders.into_iter().map(move |holder| (validator, holder.to_peer()))
            })
            // A key that has moved is asked at its newest address only.
            .filter(|&(validator, PeerDetails { id: PeerId(key), .. })| {
                key != latest.get_validator(validator).ed25519
                    && former_keys.insert((validator, key))
            });
        let mut holders = self.rank_validators(latest, validators);
        holders.extend(self.rank_peers(former_holders));
        Ok(holders)
    }

    /// Returns the group that guaranteed a package. The member whose signature is not in the
    /// guarantee is included, because it has usually computed the same data.
    pub(crate) fn rank_guarantors(&self, guarantee: &VerifiedGuarantee) -> Vec<Holder> {
        let Some(epoch) = self.inner.chain.get_epoch_at(guarantee.slot()) else {
            return Vec::new();
        };
        let group = epoch.get_guarantors(guarantee.core(), guarantee.slot());
        self.rank_validators(&epoch, group.into_iter().flatten())
    }

    /// Returns `validators` of `epoch` in order of expected latency.
    pub(crate) fn rank_validators(
        &self,
        epoch: &Epoch,
        validators: impl Iterator<Item = ValIndex>,
    ) -> Vec<Holder> {
        self.rank_peers(validators.map(|index| (index, epoch.get_validator(index).to_peer())))
    }

    pub(crate) fn rank_peers(
        &self,
        peers: impl Iterator<Item = (ValIndex, PeerDetails)>,
    ) -> Vec<Holder> {
        let now = Instant::now();
        let mut state = self.inner.state.lock();
        let history = &state.history;
        let unconnected_round_trip =
            history.new_round_trip.map_or(UNCONNECTED_LATENCY, |round_trip| 2 * round_trip);
        let to_holder = |(validator, peer): (_, PeerDetails)| {
            let connection = self.inner.endpoint.get_peer_state(&peer.id);
            let round_trip = connection.rtt.unwrap_or(unconnected_round_trip);
            let base = match connection {
                PeerState { is_unreachable: true, .. } => UNREACHABLE_LATENCY,
                // It may be down.
                PeerState { rtt: None, .. } => round_trip.max(UNCONNECTED_LATENCY),
                _ => round_trip,
            };
            let (latency, is_connected) =
                (base + history.get_penalty(now, peer.id), connection.is_connected);
            Holder { validator, id: peer.id, address: peer.addr, is_connected, round_trip, latency }
        };
        let mut holders: Vec<_> = peers.map(to_holder).collect();
        holders.shuffle(&mut state.rng);
        holders.sort_by_key(|holder| holder.latency.as_millis() / LATENCY_RESOLUTION.as_millis());
        holders
    }
}
