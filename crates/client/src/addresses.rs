//! Fetches announced addresses, but only while a validator that was dialed does not answer.

use std::{sync::Arc, time::Duration};

use coreguard_network::Endpoint;
use coreguard_protocol::{ChainView, PeerDetails, Schedule, Validator, list_tenures};
use coreguard_recovery::AddressBook;
use coreguard_runtime::{Backoff, Clock};
use futures::{StreamExt, stream::FuturesUnordered};
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use tokio::{
    sync::OnceCell,
    time::{sleep, timeout},
};

use crate::{Client, client::REQUEST_TIMEOUT};

/// The transport fails a dial's callers after 1.2 s, which leaves time to fetch and dial again.
const DIAL_ANSWER_DELAY: Duration = Duration::from_millis(300);
const MIN_FETCH_INTERVAL: Duration = Duration::from_secs(1);
/// The transport probes a silent address without a new dial, and an announcement can come later.
const REFETCH_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(10));
/// One validator may lack or withhold an announcement.
const ANSWER_COUNT: usize = 3;

pub(crate) struct AddressFetcher {
    pub book: Arc<AddressBook>,
    pub endpoint: Endpoint,
    pub schedule: Arc<Schedule>,
    pub clock: Arc<dyn Clock>,
    pub bootstrap_peers: Vec<PeerDetails>,
    pub rng: ChaCha8Rng,
}

impl AddressFetcher {
    pub async fn run(self) {
        let Self { book, endpoint, schedule, clock, bootstrap_peers, mut rng } = self;
        let (parameters, mut fetch_count) = (schedule.parameters(), 0_u32);
        loop {
            let delay = fetch_count.checked_sub(1).map_or(Duration::MAX, |retry_index| {
                REFETCH_BACKOFF.get_delay(retry_index, endpoint.local_id().0)
            });
            let _ = timeout(delay, endpoint.wait_for_dial()).await;
            sleep(DIAL_ANSWER_DELAY).await;
            let slot = parameters.get_slot(clock.now());
            let epoch = schedule.get_latest_epoch(parameters.get_epoch_index(slot));
            let mut peers =
                Vec::from_iter(epoch.roster().validators.iter().map(Validator::to_peer));
            // Replaced validators are dialed too, for their shards and their status.
            let mut tenures = (0..parameters.validator_count)
                .flat_map(|index| list_tenures(&*schedule, index, slot));
            if !tenures.any(|tenure| endpoint.is_awaiting_answer(&tenure.holder.to_peer().id))
                && !peers.iter().any(|peer| endpoint.is_awaiting_answer(&peer.id))
            {
                fetch_count = 0;
                continue;
            }
            fetch_count = fetch_count.saturating_add(1);
            let is_silent = |peer: &PeerDetails| endpoint.is_awaiting_answer(&peer.id);
            let silent_count = peers.iter().filter(|peer| is_silent(peer)).count();
            // A dial at a stale bootstrap address makes callers wait for a dead validator again.
            let should_query_all =
                fetch_count == 1 || peers.len() - silent_count < parameters.quorum();
            peers.retain(|peer| bootstrap_peers.iter().all(|other| other.id != peer.id));
            peers.shuffle(&mut rng);
            peers.splice(..0, bootstrap_peers.iter().cloned());
            peers.sort_by_cached_key(|peer| {
                (
                    !endpoint.get_peer_state(&peer.id).is_connected,
                    endpoint.is_awaiting_answer(&peer.id),
                )
            });
            // A moved bootstrap peer's announcement may not have reached the others.
            let others = peers.split_off(ANSWER_COUNT.min(peers.len())).into_iter();
            peers.extend(others.filter(|peer| {
                should_query_all && bootstrap_peers.contains(peer) && is_silent(peer)
            }));
            let mut answers = FuturesUnordered::from_iter(
                peers.iter().map(|peer| book.exchange_with(peer, None, true)),
            );
            while answers.next().await.is_some() {
                book.resolve_names();
            }
            sleep(MIN_FETCH_INTERVAL).await;
        }
    }
}

impl Client {
    /// Makes `peer` be dialed at its given address, whatever it announces or the schedule says.
    pub fn pin_address(&self, peer: &PeerDetails) {
        self.address_book.pin_address(peer);
    }

    /// Returns the key of `validator` with the address at which it has answered, or else the latest
    /// known one.
    pub fn get_reached_peer(&self, validator: &Validator) -> PeerDetails {
        let peer = validator.to_peer();
        let address = self.endpoint.get_peer_address(&peer.id);
        PeerDetails { addr: address.map_or(peer.addr, Into::into), ..peer }
    }

    /// Adds the announcements of [`ANSWER_COUNT`] current validators to the address book.
    pub(crate) async fn fetch_announcements(&self) {
        let epoch = self.schedule.get_latest_epoch(self.get_current_epoch_index());
        let peers = epoch.roster().validators.iter().map(Validator::to_peer).collect();
        let exchange = |peer| async move {
            self.address_book.exchange_with(&peer, None, true).await.then_some(())
        };
        self.recovery.ask_sample(peers, ANSWER_COUNT, exchange).await;
    }

    /// Dials `validator` for a caller that asks it only once. A dial that reaches another key fails
    /// before the [`AddressFetcher`] starts, so this fetches the announcements itself, once for all
    /// callers that share `announcements`. The caller's request reports a failure.
    pub(crate) async fn dial_validator(&self, validator: &Validator, announcements: &OnceCell<()>) {
        let (peer, start_instant) = (validator.to_peer(), tokio::time::Instant::now());
        // The authority awaits this before it signs, so no validator may prolong it at will.
        if matches!(timeout(REQUEST_TIMEOUT, self.endpoint.connect(&peer)).await, Ok(Ok(()))) {
            return;
        }
        if start_instant.elapsed() <= MIN_FETCH_INTERVAL {
            announcements.get_or_init(|| self.fetch_announcements()).await;
        }
        self.address_book.resolve_names();
        let _ = timeout(REQUEST_TIMEOUT, self.address_book.wait_for_lookups()).await;
    }
}
