//! Changes what this validator has decided about a report, so that each one gets a final answer.
//!
//! | Change | Evidence |
//! |---|---|
//! | A holder *withdraws* the report, and states an exclusion | Two thirds have excluded it |
//! | So does a holder without the shard | Fewer than R validators hold a shard |
//! | An exclusion is reversed | Two thirds hold the report and their shards |
//!
//! The first and the last must never both happen. So each rests on a second reading of the seals,
//! during which this validator answers no request for its own. See `journal/withdrawal.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use coreguard_network::TrafficClass;
use coreguard_protocol::{
    ChainView, Decision, Parameters, PeerDetails, Slot,
    messages::{ListPosition, MAX_REQUESTED_POSITIONS},
};
use coreguard_request::{methods::CheckCertified, seals::SealTally};
use coreguard_runtime::{Pool, run_blocking};
use futures::{StreamExt, stream};
use tokio::time::sleep;

use super::{
    Origin, Synchronizer, admission::OwnSeal, history::SWEEP_SAMPLE_SIZE, recoverability::Verdict,
    transfers::Lookup,
};
use crate::request::RequestError;

/// Anyone can ask for an outcome, so one step covers no more anchor slots than this.
pub(super) const MAX_AWAITED_STEP_SLOTS: Slot = 64;
pub(super) const CONCURRENT_QUERY_COUNT: usize = 32;

/// The changes that one reading of the seals justifies, each in ascending order.
struct Revision {
    withdrawn: Vec<ListPosition>,
    restored: Vec<ListPosition>,
}

impl Revision {
    /// Does not check the shards of `restored`.
    fn new(parameters: &Parameters, own: &OwnSeal, tally: &SealTally) -> Self {
        let (mut withdrawn, mut restored) = (Vec::new(), Vec::new());
        for slot in tally.anchor_slots() {
            let votes = tally.count_votes(slot);
            for (position, votes) in own.list_held(slot, &votes) {
                withdrawn.extend(votes.is_excluded_by_two_thirds(parameters).then_some(position));
            }
            for (position, votes, has_excluded) in own.list_absent(slot, votes) {
                let decision = votes.decide(parameters, has_excluded);
                restored.extend((decision == Decision::Restore).then_some(position));
            }
        }
        Self { withdrawn, restored }
    }

    fn get_anchors(&self) -> Option<Range<Slot>> {
        let slots = self.withdrawn.iter().chain(&self.restored).map(|each| each.anchor_slot);
        Some(slots.clone().min()?..slots.max()? + 1)
    }
}

impl Synchronizer {
    /// Looks again at the closed slots in which a builder waits for an outcome.
    pub(super) async fn serve_awaited_slots(self: Arc<Self>) {
        let mut rng = self.chain.create_rng("awaited slots");
        loop {
            let anchors = self
                .custody
                .progress
                .awaited_slots
                .take_range(MAX_AWAITED_STEP_SLOTS, &mut rng)
                .await;
            // After an error, the builder asks again.
            if let Err(error) = self.revisit_slots(anchors).await {
                tracing::debug!(%error, "cannot revisit the slots that builders wait for");
            }
            sleep(self.get_min_round_interval().max(self.chain.parameters().slot_duration())).await;
        }
    }

    async fn revisit_slots(&self, anchors: Range<Slot>) -> Result<(), RequestError> {
        self.restore_certified(anchors.clone()).await?;
        self.withdraw_unrecoverable(anchors.clone()).await?;
        self.compare_slots(anchors).await
    }

    /// Runs a round on `anchors` if a sample of the validators differs from this one.
    pub(super) async fn compare_slots(&self, anchors: Range<Slot>) -> Result<(), RequestError> {
        if self.find_difference(anchors.clone(), SWEEP_SAMPLE_SIZE).await? {
            self.run_round(anchors).await?;
        }
        Ok(())
    }

    /// Makes the changes that `first_tally` suggests, if a second reading confirms them. The caller
    /// holds the round lock.
    pub(super) async fn revise(
        &self,
        own: OwnSeal,
        first_tally: SealTally,
    ) -> Result<(), RequestError> {
        let Some(anchors) = self.plan_revision(&own, &first_tally).await.get_anchors() else {
            return Ok(());
        };
        drop((own, first_tally));
        let _suspension = self.custody.seals.suspend_answers(anchors.clone());
        let (own, tally) = self.read_seals(anchors, usize::MAX, usize::MAX, |_, _| false).await?;
        let Revision { withdrawn, restored } = self.plan_revision(&own, &tally).await;
        let result = self.copy_admitted(&tally, &restored).await;
        // After an error, commits may still be queued, and they must precede the next answer.
        self.store_guarantees(Origin::Admitted, Vec::new()).await?;
        self.record_divergences(&tally, &restored);
        self.commit_withdrawals(withdrawn, result?).await
    }

    /// Durably adds `withdrawn` and removes `restored`. The caller holds the round lock.
    pub(super) async fn commit_withdrawals(
        &self,
        withdrawn: Vec<ListPosition>,
        restored: Vec<ListPosition>,
    ) -> Result<(), RequestError> {
        let seals = self.custody.seals.clone();
        let changed = [withdrawn.as_slice(), &restored].concat();
        run_blocking(Pool::Short, move || seals.update_withdrawn(withdrawn, &restored)).await?;
        self.inventory.recount(&changed);
        self.refresh_inventory().await
    }

    async fn plan_revision(&self, own: &OwnSeal, tally: &SealTally) -> Revision {
        let mut revision = Revision::new(self.chain.parameters(), own, tally);
        let room = self.custody.seals.get_closure().count_withdrawal_room();
        revision.withdrawn.truncate(room);
        for page in std::mem::take(&mut revision.withdrawn).chunks(MAX_REQUESTED_POSITIONS) {
            // After an error, a later round withdraws the page.
            let Ok(certified) = self.select_certified(page).await else { continue };
            revision
                .withdrawn
                .extend(page.iter().filter(|each| certified.binary_search(each).is_err()));
        }
        for page in std::mem::take(&mut revision.restored).chunks(MAX_REQUESTED_POSITIONS) {
            revision.restored.extend(self.select_widely_stored(tally, page).await);
        }
        revision
    }

    /// Keeps the reports that two thirds of the current validators list in `tally` and store a
    /// shard of.
    async fn select_widely_stored(
        &self,
        tally: &SealTally,
        positions: &[ListPosition],
    ) -> Vec<ListPosition> {
        let query = |peer, listed: Vec<_>| async move { self.check_shards(&peer, &listed).await };
        self.poll_listers(tally, positions, self.chain.parameters().two_thirds(), query).await
    }

    /// Keeps the reports of which more than a third of the validators have counted a quorum of shard
    /// holders (CE 243). Those are certified, so no quorum has excluded them.
    pub(super) async fn select_confirmed(
        &self,
        tally: &SealTally,
        positions: &[ListPosition],
    ) -> BTreeSet<ListPosition> {
        let min_count = self.chain.parameters().confirmation_threshold();
        let query = |peer, listed| async move {
            self.load.pace_background(1).await;
            self.peers.call::<CheckCertified>(&peer, &listed).await
        };
        let mut confirmed = BTreeSet::new();
        for page in positions.chunks(MAX_REQUESTED_POSITIONS) {
            confirmed.extend(self.poll_listers(tally, page, min_count, query).await);
        }
        confirmed
    }

    /// Keeps the `positions` that `min_count` current validators list in `tally` and affirm in `query`.
    async fn poll_listers<F: Future<Output = Result<Vec<bool>, RequestError>>>(
        &self,
        tally: &SealTally,
        positions: &[ListPosition],
        min_count: usize,
        query: impl Fn(PeerDetails, Vec<ListPosition>) -> F,
    ) -> Vec<ListPosition> {
        let mut listed_positions = BTreeMap::<_, BTreeSet<_>>::new();
        for &position in positions {
            for peer in tally.list_holders(position) {
                listed_positions.entry(peer.id.0).or_default().insert(position);
            }
        }
        let (chain, parameters) = (&self.chain, self.chain.parameters());
        let epoch = chain.get_latest_epoch(parameters.get_epoch_index(chain.get_current_slot()));
        let mut queries = Vec::new();
        for validator in epoch.roster().validators.iter() {
            let Some(listed) = listed_positions.remove(&validator.ed25519) else { continue };
            let reply = query(validator.to_peer(), listed.iter().copied().collect());
            queries.push(async move { listed.into_iter().zip(reply.await.unwrap_or_default()) });
        }
        if queries.len() < min_count {
            return Vec::new();
        }
        let mut replies = stream::iter(queries).buffer_unordered(CONCURRENT_QUERY_COUNT);
        let mut counts = BTreeMap::<ListPosition, usize>::new();
        while let Some(reply) = replies.next().await {
            for (position, is_affirmed) in reply {
                *counts.entry(position).or_default() += usize::from(is_affirmed);
            }
        }
        counts.retain(|_, count| *count >= min_count);
        counts.into_keys().collect()
    }

    /// Withdraws the reports of the closed slots `anchors` whose shard nobody can supply.
    ///
    /// It runs only for a builder that waits. Otherwise an outage of more than a third of the disks
    /// would stop the repair of certified packages, also after those disks return.
    async fn withdraw_unrecoverable(&self, anchors: Range<Slot>) -> Result<(), RequestError> {
        let positions =
            self.inventory.verdicts.lock().list_matching(anchors, Verdict::TooFewHolders);
        let mut guarantees = Vec::new();
        for lookup in self.look_up(positions).await? {
            if let Lookup::ShardMissing(guarantee) = lookup {
                guarantees.push(guarantee);
            }
        }
        let mut withdrawn = Vec::new();
        for guarantee in self.select_unrecoverable(guarantees).await {
            self.load.pace_background(1).await;
            // A signer that still has the package in memory can supply every shard.
            if !self.copy_shard(&guarantee, TrafficClass::Background).await {
                withdrawn.push(ListPosition::from(&guarantee));
            }
        }
        if withdrawn.is_empty() {
            return Ok(());
        }
        let (seals, _round) = (self.custody.seals.clone(), self.transfers.round_lock.lock().await);
        let positions = withdrawn.clone();
        run_blocking(Pool::Short, move || seals.withdraw_without_shard(positions)).await?;
        self.inventory.recount(&withdrawn);
        self.refresh_inventory().await
    }
}
