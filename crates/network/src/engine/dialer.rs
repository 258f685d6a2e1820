//! Paced dialing.
//!
//! Few handshakes run at once, so that a whole network can start together. A dial gives up its
//! permit after a short time whether or not it was answered, so dead peers delay no other dial.
//! That time grows while the CPU is contended: more dials would then only be retransmitted.

use std::{
    collections::VecDeque,
    ops::Range,
    time::{Duration, Instant},
};

use rand::{SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

use super::{ConnectionKey, Engine};
use crate::{PeerId, congestion::Path, reordering::PacketFilter};

const MESH_PERMIT_COUNT: usize = 4;
/// Dials that a caller waits for may use more permits.
const DEMAND_PERMIT_COUNT: usize = 64;
const PERMIT_TIMEOUT: Duration = Duration::from_millis(25);
/// A permit lasts longer by this many times the lateness with which the last one expired.
const LATENESS_FACTOR: u32 = 20;
/// Timers are this late on an idle host. The upper bound keeps one pause from stopping all dials.
const LATENESS_RANGE: Range<Duration> = Duration::from_millis(2)..Duration::from_millis(100);
/// How long a validator leaves the dial to the preferred initiator. It is short because the peers
/// of a restarted validator do not know that their connections are stale.
const FALLBACK_DELAY: Duration = Duration::from_millis(300);

pub(super) struct Dialer {
    demand_queue: VecDeque<PeerId>,
    preferred_queue: VecDeque<PeerId>,
    /// In order of the time at which each is due.
    fallback_queue: VecDeque<(Instant, PeerId)>,
    /// Recent dials and when each gives up its permit, in that order.
    permits: VecDeque<(Instant, ConnectionKey)>,
    permit_timeout: Duration,
    rng: ChaCha8Rng,
}

impl Dialer {
    pub fn new(seed: [u8; 32]) -> Self {
        let (demand_queue, preferred_queue, fallback_queue, permits) = Default::default();
        let rng = ChaCha8Rng::from_seed(seed);
        Self {
            demand_queue,
            preferred_queue,
            fallback_queue,
            permits,
            permit_timeout: PERMIT_TIMEOUT,
            rng,
        }
    }

    pub fn queue_demand(&mut self, id: PeerId) {
        self.demand_queue.push_back(id);
    }

    pub fn queue_delayed(&mut self, id: PeerId, due: Instant) {
        let index = self.fallback_queue.partition_point(|&(other, _)| other <= due);
        self.fallback_queue.insert(index, (due, id));
    }

    fn take_permit(&mut self, key: ConnectionKey, now: Instant) {
        let expiry = now + self.permit_timeout;
        let index = self.permits.partition_point(|&(other, _)| other <= expiry);
        self.permits.insert(index, (expiry, key));
    }

    fn pop_due(&mut self, now: Instant) -> Option<PeerId> {
        // The driver wakes for an expiry only while a dial waits for it.
        let deadline = self.get_deadline();
        while let Some((expiry, _)) = self.permits.pop_front_if(|(expiry, _)| *expiry <= now) {
            if deadline == Some(expiry) {
                let lateness = (now - expiry).min(LATENESS_RANGE.end);
                self.permit_timeout = PERMIT_TIMEOUT
                    + lateness.saturating_sub(LATENESS_RANGE.start) * LATENESS_FACTOR;
            }
        }
        if self.permits.len() < DEMAND_PERMIT_COUNT && !self.demand_queue.is_empty() {
            return self.demand_queue.pop_front();
        }
        if self.permits.len() >= MESH_PERMIT_COUNT {
            return None;
        }
        let preferred = self.preferred_queue.pop_front();
        preferred.or_else(|| Some(self.fallback_queue.pop_front_if(|(due, _)| *due <= now)?.1))
    }

    /// Returns when `pop_due` may next return a peer, given that it has just returned none.
    pub fn get_deadline(&self) -> Option<Instant> {
        let permit_expiry = self.permits.front().map(|(expiry, _)| *expiry);
        if !self.demand_queue.is_empty() || !self.preferred_queue.is_empty() {
            return permit_expiry;
        }
        let (due, _) = self.fallback_queue.front()?;
        Some(*due).max(permit_expiry)
    }
}

impl Engine {
    /// Queues dials in an order of this endpoint's own, so that no peer is dialed by all at once.
    pub(super) fn queue_mesh_dials(&mut self, mut ids: Vec<PeerId>, now: Instant) {
        ids.retain(|id| *id != self.settings.get_local_id());
        ids.shuffle(&mut self.dialer.rng);
        for id in ids {
            if self.should_dial_first(&id) {
                self.dialer.preferred_queue.push_back(id);
            } else {
                self.dialer.queue_delayed(id, now + FALLBACK_DELAY);
            }
        }
    }

    pub(super) fn start_due_dials(&mut self, now: Instant) {
        while let Some(id) = self.dialer.pop_due(now) {
            let Some(peer) = self.peers.get_mut(&id.0) else { continue };
            let is_needed = std::mem::take(&mut peer.is_in_demand_queue) || peer.is_validator;
            if is_needed && peer.connection.is_none() {
                self.dial(id, now);
            }
        }
    }

    pub(super) fn dial(&mut self, id: PeerId, now: Instant) {
        let Some(peer) = self.peers.get_mut(&id.0) else { return };
        peer.dialed_at = Some(now);
        self.dial_started.notify_one();
        let address = peer.get_destination(self.address_overrides.get(&id.0), self.is_ipv6);
        let path = Path::new(self.uplink.get_link_rate(), now);
        let filter = PacketFilter::default();
        let config = self.settings.build_client(address, &path, &filter);
        match self.quic.connect(now, config, address, id.to_text().as_str()) {
            Ok(connecting) => {
                let key = self.insert_connection(connecting, path, filter, Some(id), now);
                self.connections[key].liveness.expect_acknowledgement(0, now);
                if let Some(peer) = self.peers.get_mut(&id.0) {
                    peer.connection = Some(key);
                }
                self.dialer.take_permit(key, now);
                self.stats.dial_count += 1;
            }
            Err(error) => {
                tracing::debug!(peer = %id, %error, "cannot dial");
                peer.waiters.wake_all();
                self.mark_unreachable(id, now);
            }
        }
    }

    pub(super) fn handle_dial_complete(&mut self, key: ConnectionKey, now: Instant) {
        self.dialer.permits.retain(|(_, permit_key)| *permit_key != key);
        self.handle_peer_answered(key, now);
        self.wake_peer_waiters(key);
    }
}
