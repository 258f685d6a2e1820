//! Fetches the final records that this validator has not seen in blocks.
//!
//! A validator can hold a record that is not final only from before the first block, or from a records
//! file. It replaces such a record once a verified head contradicts it.

use std::{sync::Arc, time::Duration};

use coreguard_ledger::Header;
use coreguard_protocol::{ChainView, EpochIndex, MAX_CLOCK_SKEW, PeerDetails, Schedule};
use coreguard_runtime::{
    Backoff, Pool, get_approximate_deadline, run_blocking, run_durable_write, sleep_approximately,
};
use futures::future::join_all;
use rand::{Rng, seq::IndexedRandom};
use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};

use super::{Chain, ScheduleFollower, TimeFloorService};
use crate::timing::CLOCK_CHECK_INTERVAL;

/// Paces the search for a head while the clock is unconfirmed, or the head is unconfirmed or old.
const HEAD_BACKOFF: Backoff = Backoff::new(CLOCK_CHECK_INTERVAL, Duration::from_secs(4));
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// The last peer that has claimed further records, and their end.
pub type Claim = watch::Sender<Option<(PeerDetails, EpochIndex)>>;

impl Chain {
    /// Notes that `peer` claims records up to `end_epoch`, which are then fetched.
    pub fn note_claim(&self, peer: &PeerDetails, end_epoch: EpochIndex) {
        if end_epoch > self.schedule.end_epoch() {
            self.claim.send_replace(Some((peer.clone(), end_epoch)));
        }
    }
}

impl ScheduleFollower {
    /// Fetches the records that peers claim, and those of the head that the disk has lost.
    pub(super) async fn follow_claims(self: Arc<Self>) {
        let (chain, mut claims) = (&self.peers.chain, self.peers.chain.claim.subscribe());
        let mut warning_time = Instant::now();
        loop {
            let deadline = get_approximate_deadline(CLOCK_CHECK_INTERVAL);
            let is_claimed = timeout_at(deadline, claims.changed()).await.is_ok();
            let claim = claims.borrow_and_update().clone().filter(|_| is_claimed);
            if let Some((peer, end_epoch)) = claim {
                self.recovery.fetch_named_records(&self.fetcher, &peer, 0..end_epoch).await;
                if let Some(epoch) = self.fetcher.get_unproven_epoch()
                    && chain.get_epoch_at(chain.get_current_slot()).is_none()
                    && Instant::now() >= warning_time
                {
                    tracing::warn!(
                        epoch,
                        "too few known validators prove the schedule record of this epoch; if they \
                         have been replaced, set bootstrap_peers"
                    );
                    warning_time = Instant::now() + WARNING_INTERVAL;
                }
            }
            if let Some(head) = chain.get_ledger_head()
                && head.schedule_end_epoch > chain.schedule.end_epoch()
                && !self.add_final_offers(head).await
            {
                self.search_records().await;
            }
        }
    }

    /// Adds the offered records if `head` commits to them, and returns whether it has. A snapshot lacks
    /// their signatures, so only the authority has those if all validators have lost them.
    async fn add_final_offers(&self, head: Header) -> bool {
        let chain = self.peers.chain.clone();
        run_blocking(Pool::Short, move || {
            let mut offers = chain.list_next_records(chain.schedule.end_epoch(), usize::MAX);
            offers.0.retain(|signed| signed.record.first_epoch < head.schedule_end_epoch);
            let extended = Schedule::clone(&chain.schedule);
            extended.extend(offers.clone()).is_ok()
                && head.has_records_of(&extended)
                && chain.schedule.extend(offers).is_ok()
        })
        .await
    }

    async fn search_records(&self) {
        let search = || {
            self.recovery.search_records(&self.fetcher, &self.bootstrap_peers, 0..EpochIndex::MAX)
        };
        while search().await == Some(true) {}
    }

    /// Asks the bootstrap peers for records while the schedule or the clock needs them. A slow clock
    /// selects validators that may all have been replaced.
    pub(super) async fn follow_bootstrap_peers(self: Arc<Self>) {
        let chain = &self.peers.chain;
        loop {
            if chain.get_epoch_at(chain.get_current_slot()).is_none()
                || !chain.agreement.is_confirmed()
            {
                self.search_records().await;
            }
            sleep_approximately(chain.parameters().slot_duration()).await;
        }
    }

    /// Compares the time and the records with the ledger. Returns, which stops the node, once it has
    /// replaced the stored records: every task assumes that records never change.
    pub(super) async fn follow_heads(self: Arc<Self>, time_floor_service: Arc<TimeFloorService>) {
        let (chain, mut retry_index) = (&self.peers.chain, 0);
        let mut rng = chain.create_rng("heads");
        // The hash of the last head that has matched, and the end of the schedule when one last did not.
        let (mut checked_hash, mut unmatched_end) = (None, None);
        loop {
            sleep_approximately(HEAD_BACKOFF.get_delay(retry_index, chain.own_key)).await;
            let mut heads = Vec::from_iter(chain.get_ledger_head());
            let is_current = chain.ledger.with_holdings(|holdings, state| {
                holdings.is_head_confirmed() && chain.now() < state.get_halt_time()
            });
            if chain.agreement.is_confirmed() && is_current == Some(true) {
                retry_index = 0;
            } else {
                retry_index += 1;
                let peers = self.select_peers(&mut rng);
                let polls = peers.iter().map(|peer| self.poll_head(peer, &time_floor_service));
                heads.extend(join_all(polls).await.into_iter().flatten());
            }
            heads.retain(|head| Some(head.schedule_hash) != checked_hash);
            heads.retain(|head| {
                let is_matched = head.has_records_of(&chain.schedule);
                checked_hash = if is_matched { Some(head.schedule_hash) } else { checked_hash };
                !is_matched
            });
            // A schedule that only lacks a head's records has grown since the last check.
            let end_epoch = (!heads.is_empty()).then(|| chain.schedule.end_epoch());
            let is_stuck = std::mem::replace(&mut unmatched_end, end_epoch) == end_epoch;
            if is_stuck && end_epoch.is_some() && self.replace_records().await {
                return;
            }
        }
    }

    /// Returns a connected validator, a bootstrap peer, and a validator of the last record.
    fn select_peers(&self, rng: &mut impl Rng) -> Vec<PeerDetails> {
        let roster = self.peers.chain.schedule.get_last_record().roster;
        let mut peers = Vec::from_iter(self.peers.sample(rng).next());
        peers.extend(self.bootstrap_peers.choose(rng).cloned());
        peers.extend(roster.validators.choose(rng).map(|validator| validator.to_peer()));
        peers.retain(|peer| peer.id != self.peers.endpoint.local_id());
        peers
    }

    /// Returns the unverified head of `peer`. If that proves a later time, it raises the floor.
    async fn poll_head(
        &self,
        peer: &PeerDetails,
        time_floor_service: &TimeFloorService,
    ) -> Option<Header> {
        let (chain, claimed) = (&self.peers.chain, self.fetcher.fetch_claimed_header(peer).await?);
        chain.note_claim(peer, claimed.schedule_end_epoch);
        if claimed.has_records_of(&chain.schedule)
            && claimed.get_proven_time(chain.parameters()) > chain.now() + MAX_CLOCK_SKEW
            && let Some(head) = self.fetcher.fetch_verified_head(peer).await
            && head.header.has_records_of(&chain.schedule)
        {
            time_floor_service.raise_floor(&head.header);
        }
        Some(claimed)
    }

    /// Returns a head of one of `peers` whose records are not those in use. The present validators must
    /// have signed it, or a retired authority key could replace the records from before the first block.
    async fn fetch_unmatched_head(&self, peers: &[PeerDetails]) -> Option<Header> {
        let chain = &self.peers.chain;
        let present =
            chain.get_latest_epoch(chain.parameters().get_epoch_index(chain.get_current_slot()));
        let heads = join_all(peers.iter().map(|peer| self.fetcher.fetch_verified_head(peer))).await;
        let mut headers = heads
            .into_iter()
            .flatten()
            .filter(|head| head.has_known_signers)
            .map(|head| head.header);
        headers.find(|header| {
            header.voter_epoch.saturating_add(1) >= present.index()
                && !header.has_records_of(&chain.schedule)
        })
    }

    /// Stores the final records if they differ from those in use, and returns whether it has.
    async fn replace_records(&self) -> bool {
        let (chain, log) = (&self.peers.chain, self.log.clone());
        let connected = Vec::from_iter(self.peers.sample(&mut chain.create_rng("records")).take(3));
        let (old, head) = (
            chain.schedule.clone(),
            match chain.get_ledger_head() {
                None => self.fetch_unmatched_head(&connected).await,
                head => head,
            },
        );
        let Some(head) = head else { return false };
        let mut fetcher = self.fetcher.clone();
        fetcher.schedule = run_blocking(Pool::Long, {
            let old = old.clone();
            move || {
                // The records that the head confirms are kept, and name the validators to ask.
                let is_matched = head.has_records_of(&old);
                Arc::new(old.copy_until(if is_matched { head.schedule_end_epoch } else { 0 }))
            }
        })
        .await;
        let peers = [&self.bootstrap_peers[..], &connected].concat();
        while self.recovery.search_records(&fetcher, &peers, 0..EpochIndex::MAX).await == Some(true)
        {
        }
        let new = fetcher.schedule;
        let Some(first_epoch) = old.find_difference(&new) else { return false };
        if !head.has_records_of(&new) {
            return false;
        }
        let result = run_durable_write(move || log.replace_records(&new)).await;
        tracing::error!(
            first_epoch,
            is_replaced = result.is_ok(),
            "the ledger has a different schedule record, which this validator stores and uses from \
             its next start"
        );
        result.is_ok()
    }
}
