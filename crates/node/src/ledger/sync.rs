//! Brings the head up to date.
//!
//! A starting validator asks the others for their heads. It neither votes nor assures until a
//! quorum, itself included, has no later head than its own. A validator fetches the blocks
//! that it lacks, or a snapshot of the state if its peer no longer has them. Heads are compared
//! by their voters' epoch and then by height, because retired keys can sign any height. Until that
//! poll ends, a head of which more than a third of the voters are retired confirms no shard and
//! changes nothing in the store.
//!
//! A successor without shards of its predecessor's term also asks that key before the first block,
//! unless it is lost or released, or an earlier release has counted the term's retention to its
//! end. A validator with an empty store waits while its schedule has ended and the authority offers
//! no record for the present, because it may have been replaced.
//!
//! - Receipts need no block, and a validator of release 0.3.0 counts in the start poll as one
//!   without a head. It may assure anything, because it makes no statement: the 682 voters that
//!   drop an entry or close a slot all obey *Assure*.
//! - An upgraded successor assures all its shards until it has a block, if its term had begun
//!   before its start poll.
//! - An `Expired` of 0.3.0 leaves 341 correct validators without the shard. If a validator repairs
//!   an uncertified report that is anchored before the first block, and did not have its guarantee,
//!   that shard only serves reads until the report is certified.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use coreguard_ledger::{Position, Request, Update};
use coreguard_network::{PeerDetails, TrafficClass};
use coreguard_protocol::{
    ChainView, Public, Reason, Slot, Tenure, Validator, messages::MAX_SMALL_MESSAGE_LEN,
};
use coreguard_recovery::ScheduleFetcher;
use coreguard_runtime::sleep_approximately;
use futures::{StreamExt, future::join4, stream};
use rand::seq::{IteratorRandom, SliceRandom};
use tokio::time::{Instant, sleep, timeout};

use super::{Command, Ledger};
use crate::{chain::Peers, request::RequestError};

/// A claim of a later head is usually just ahead of the precommits that this validator is sent.
const SYNC_DELAY: Duration = Duration::from_millis(100);
/// A head that is younger than this many block intervals needs no further request without a claim.
const RECENT_INTERVAL_COUNT: u32 = 4;
const RECORDS_TIMEOUT: Duration = Duration::from_secs(15);
const POLL_RETRY_DELAY: Duration = Duration::from_millis(250);
const OBSOLESCENCE_POLL_INTERVAL: Duration = Duration::from_secs(2);
/// A restarted validator assures nothing until a quorum has answered: six round trips at most.
const CONCURRENT_POLL_COUNT: usize = 128;
/// How long a start waits for a head that fewer than a third claim. It matters only if more disks are
/// lost than the ledger tolerates, and faulty validators can always cause it.
const MINORITY_WAIT: Duration = Duration::from_secs(2);
const PREDECESSOR_WARNING_INTERVAL: Duration = Duration::from_secs(30);

impl Ledger {
    pub(super) async fn synchronize(self: Arc<Self>) {
        // Faulty validators can claim later heads and then stall, so one task ignores who has claimed.
        let mut rng = self.handles.peers.chain.create_rng("ledger claims");
        let from_claimant = self.follow_claims(|| {
            let key = std::mem::take(&mut *self.sync_peers.lock()).into_iter().choose(&mut rng)?;
            self.find_peer(&key)
        });
        let mut rng = self.handles.peers.chain.create_rng("ledger peers");
        let from_anyone = self.follow_claims(|| self.handles.peers.sample(&mut rng).next());
        join4(self.confirm_head(), from_claimant, from_anyone, self.track_retained_keys()).await;
    }

    /// Updates `retained_keys`. Nobody tells a replaced validator of new blocks, so it asks in each slot.
    async fn track_retained_keys(&self) {
        let chain = &self.handles.peers.chain;
        let (parameters, mut known_epochs) = (chain.parameters(), 0..0);
        loop {
            let retained_start = self.read_state(|state| state.header().retained_start);
            let current_epoch = parameters.get_epoch_index(chain.get_current_slot());
            let epochs = parameters.get_epoch_index(retained_start.unwrap_or(0)).min(current_epoch)
                ..current_epoch.saturating_add(1).min(chain.schedule.end_epoch());
            if std::mem::replace(&mut known_epochs, epochs.clone()) != epochs {
                let holders = (0..parameters.validator_count)
                    .flat_map(|index| chain.get_holders(index, epochs.clone()));
                *self.retained_keys.lock() = holders.map(|holder| holder.ed25519).collect();
            }
            if chain.get_latest_epoch(current_epoch).find_validator(&chain.own_key).is_none() {
                self.sync_signal.notify_one();
            }
            sleep_approximately(parameters.slot_duration()).await;
        }
    }

    /// Notes that `validators` have claimed a later head.
    pub(super) fn request_sync(&self, validators: impl IntoIterator<Item = Public>) {
        self.sync_peers.lock().extend(validators);
        self.sync_signal.notify_one();
    }

    /// Fetches from one peer after each claim. The two callers take turns.
    async fn follow_claims(&self, mut select_peer: impl FnMut() -> Option<PeerDetails>) {
        loop {
            self.sync_signal.notified().await;
            let position = self.get_position();
            sleep(SYNC_DELAY).await;
            let Some(peer) = select_peer().filter(|_| self.get_position() == position) else {
                continue;
            };
            if let Err(error) = self.fetch_update(&peer).await {
                tracing::debug!(peer = %peer.id, %error, "cannot fetch the ledger's head");
            }
        }
    }

    /// Imports the updates of `peer` for as long as they advance a head that is not recent.
    async fn fetch_update(&self, peer: &PeerDetails) -> Result<(), RequestError> {
        let Peers { chain, endpoint, .. } = &self.handles.peers;
        let fetcher =
            ScheduleFetcher::new(endpoint.clone(), chain.schedule.clone(), TrafficClass::Reads);
        loop {
            let head = self.get_head_id();
            match fetcher.fetch_short_update(peer, head).await? {
                Some(update) => self.import_update(peer, update).await?,
                None => self.fetch_long_update(&fetcher, peer).await?,
            }
            let is_recent = self.read_state(|state| {
                state.header().get_age(chain.now())
                    < RECENT_INTERVAL_COUNT * state.get_block_interval()
            });
            if is_recent == Some(true) || self.get_position() == head.0 {
                return Ok(());
            }
        }
    }

    /// Does nothing while another long update is being fetched.
    async fn fetch_long_update(
        &self,
        fetcher: &ScheduleFetcher,
        peer: &PeerDetails,
    ) -> Result<(), RequestError> {
        let Ok(_permit) = self.long_download.try_acquire() else { return Ok(()) };
        let chain = &self.handles.peers.chain;
        let validators =
            Vec::from_iter(self.handles.peers.sample(&mut chain.create_rng("ledger sources")));
        tracing::info!(peer = %peer.id, "fetching the ledger's state");
        let update = fetcher.fetch_long_update(peer, self.get_head_id(), &validators).await;
        let update = update.inspect_err(|error| {
            tracing::warn!(peer = %peer.id, %error, "cannot fetch the ledger's state; retrying");
        })?;
        // The import needs the snapshot's records, and a repeated download would take longer.
        if let Update::Snapshot(snapshot) = &update {
            let (end_epoch, start) = (snapshot.header.schedule_end_epoch, Instant::now());
            chain.note_claim(peer, end_epoch);
            while chain.schedule.end_epoch() < end_epoch && start.elapsed() < RECORDS_TIMEOUT {
                sleep(POLL_RETRY_DELAY).await;
            }
        }
        self.import_update(peer, update).await
    }

    async fn import_update(&self, peer: &PeerDetails, update: Update) -> Result<(), RequestError> {
        if let Update::Snapshot(snapshot) = &update {
            self.handles.peers.chain.note_claim(peer, snapshot.header.schedule_end_epoch);
        }
        if let Update::Authority(update) = &update {
            self.confirm_halt(update).await?;
        }
        self.run_command(|reply| Command::Import(update, reply)).await?.map_err(|error| {
            tracing::debug!(peer = %peer.id, %error, "a peer sent an invalid block or snapshot");
            Reason::Malformed.into()
        })
    }

    /// Waits until this validator and enough others for a quorum have no later head than its own. One
    /// of them has precommitted the last final block, so the head is at least that block's parent.
    async fn confirm_head(&self) {
        self.restoration.wait().await;
        let (chain, endpoint) = (&self.handles.peers.chain, &self.handles.peers.endpoint);
        let (parameters, mut rng) = (chain.parameters(), chain.create_rng("ledger poll"));
        let (mut claims, mut deadline) = (BTreeMap::<Public, Position>::new(), None);
        let mut warning_time = Instant::now() + PREDECESSOR_WARNING_INTERVAL;
        let mut claims_epoch_index = None;
        loop {
            let slot = parameters.get_slot(chain.agreement.wait_for_confirmed_time().await);
            let epoch_index = parameters.get_epoch_index(slot);
            let epoch = chain.get_latest_epoch(epoch_index);
            // A term begins with an epoch, and `set_start_slot` requires claims from after its start.
            if claims_epoch_index.replace(epoch_index) != Some(epoch_index) {
                claims.clear();
            }
            claims.insert(chain.own_key, Position::default());
            claims.retain(|key, _| epoch.find_validator(key).is_some());
            let count_reached = |claims: &BTreeMap<_, Position>| {
                let position = self.get_position();
                claims.values().filter(|&&claim| claim <= position).count()
            };

            let mut peers =
                Vec::from_iter(epoch.roster().validators.iter().map(Validator::to_peer));
            peers.retain(|peer| {
                !claims.contains_key(&peer.id.0) && endpoint.get_peer_state(&peer.id).is_connected
            });
            peers.shuffle(&mut rng);
            let polls = Vec::from_iter(peers.into_iter().map(|peer| self.poll_head(peer)));
            let mut replies = stream::iter(polls).buffer_unordered(CONCURRENT_POLL_COUNT);
            while count_reached(&claims) < parameters.quorum()
                && let Some(reply) = replies.next().await
            {
                claims.extend(reply);
            }
            drop(replies);

            let reached_count = count_reached(&claims);
            let has_quorum = reached_count >= parameters.quorum();
            if has_quorum && self.check_predecessor_head(slot).await {
                let deadline = *deadline.get_or_insert(Instant::now() + MINORITY_WAIT);
                let mut holdings = self.get_view().holdings.lock();
                holdings.set_start_slot(slot);
                if (reached_count == claims.len() || Instant::now() >= deadline)
                    && self.read_state(|state| holdings.confirm_head(state)).is_some()
                {
                    // The channel closes only at shutdown.
                    let _ = self.commands.send(Command::Wake);
                    return;
                }
            } else if has_quorum
                && Instant::now() >= warning_time
                && self.find_predecessor().flatten().is_some()
            {
                tracing::warn!(
                    "waiting for the ledger's head of this validator's predecessor; if that is lost, set \
                     lost_predecessor"
                );
                warning_time = Instant::now() + PREDECESSOR_WARNING_INTERVAL;
            }
            let position = self.get_position();
            let ahead = Vec::from_iter(
                claims.iter().filter(|(_, claim)| **claim > position).map(|(key, _)| *key),
            );
            // A peer can lose the head that it has claimed, so one at a time is asked again.
            if let Some(key) = ahead.iter().choose(&mut rng) {
                claims.remove(key);
                self.request_sync(ahead);
            }
            sleep(POLL_RETRY_DELAY).await;
        }
    }

    /// Waits until the ledger is so far beyond any vote of an earlier process that [`Self::confirm_head`]
    /// permits only later ones. The votes are then not needed, so an unreadable log may be discarded.
    pub(super) async fn wait_until_votes_are_obsolete(&self) {
        let (chain, endpoint) = (&self.handles.peers.chain, &self.handles.peers.endpoint);
        let (parameters, mut required_height) = (chain.parameters(), None);
        loop {
            let slot = parameters.get_slot(chain.agreement.wait_for_confirmed_time().await);
            let epoch = chain.get_latest_epoch(parameters.get_epoch_index(slot));
            let peers = epoch.roster().validators.iter().map(Validator::to_peer);
            let peers = peers.filter(|peer| endpoint.get_peer_state(&peer.id).is_connected);
            let polls = stream::iter(Vec::from_iter(peers.map(|peer| self.poll_head(peer))));
            let claims: Vec<_> = polls.buffer_unordered(CONCURRENT_POLL_COUNT).collect().await;
            let own_height = epoch.find_validator(&chain.own_key).map(|_| 0);
            let heights = claims.into_iter().flatten().map(|(_, position)| position.height);
            let mut heights = Vec::from_iter(heights.chain(own_height));
            heights.sort_unstable();
            // If a quorum is at most at height H, the last vote was for block H + 2. Once a correct
            // validator has block H + 3, a confirmed head is at least H + 2.
            // A false claim can raise H, but each poll gives a valid bound.
            let bound = heights.get(parameters.quorum() - 1).map(|height| height.saturating_add(3));
            required_height = required_height.into_iter().chain(bound).min();
            let proven_height = heights.iter().nth_back(parameters.confirmation_threshold() - 1);
            if required_height
                .zip(proven_height)
                .is_some_and(|(required, &proven)| proven >= required)
            {
                return;
            }
            sleep(OBSOLESCENCE_POLL_INTERVAL).await;
        }
    }

    /// Returns false while this validator has no block, and its predecessor may have one. A quorum of
    /// successors on empty disks would otherwise start a second ledger, without the retained packages.
    async fn check_predecessor_head(&self, slot: Slot) -> bool {
        if self.get_position().height > 0 {
            return true;
        }
        let (chain, catalog) = (&self.handles.peers.chain, &self.handles.custody.catalog);
        // A successor with shards of that term has taken them over, in an earlier release.
        let is_awaited = |predecessor: &Tenure| {
            let settled_end = chain.parameters().get_settled_anchor_end(predecessor.end_slot);
            // Without a block, retention ends where an earlier release has counted it.
            (chain.get_retained_start() + 1..=slot).contains(&predecessor.end_slot)
                && !self.is_dispensable(predecessor)
                && catalog.get_first_stored_anchor().is_none_or(|anchor| anchor >= settled_end)
        };
        let Some(predecessor) = self.find_predecessor().flatten().filter(is_awaited) else {
            return self.read_state(|_| ()).is_some();
        };
        let peer = predecessor.holder.to_peer();
        // Other validators may supply a block meanwhile.
        let claim = timeout(MINORITY_WAIT, self.poll_head(peer.clone())).await.ok().flatten();
        if claim.is_some_and(|(_, position)| position.height > 0)
            && let Err(error) = self.fetch_update(&peer).await
        {
            tracing::debug!(%error, "cannot fetch the predecessor's head");
        }
        claim.is_some_and(|(_, position)| position <= self.get_position())
    }

    /// A validator of release 0.3.0 has no head.
    async fn poll_head(&self, peer: PeerDetails) -> Option<(Public, Position)> {
        match self.query_peer(&peer, &Request::GetHead, MAX_SMALL_MESSAGE_LEN).await {
            Err(RequestError(refusal)) if refusal.reason == Reason::Unsupported => {
                Some(Position::default())
            }
            reply => reply.ok(),
        }
        .map(|position| (peer.id.0, position))
    }
}
