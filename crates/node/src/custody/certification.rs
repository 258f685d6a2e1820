//! Records which reports of closed slots had a quorum of shard holders.
//!
//! Validators keep no certificates, and a client cannot count a quorum while a third are down. So
//! each validator counts one soon after it has closed a slot, and tells clients later (CE 243). More
//! than a third of such answers include an honest count.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use coreguard_network::TrafficClass;
use coreguard_protocol::{
    ChainView, Reason, Slot, Statement, Validator, codec,
    messages::{ListPosition, MAX_LISTED_GUARANTEES, SealScope},
};
use coreguard_request::{methods::ListMissingShards, seals::SealReader};
use coreguard_runtime::{Pool, run_blocking};
use coreguard_store::StateFiles;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rand::Rng;
use tokio::time::sleep;

use super::{Synchronizer, progress::load_state, revision::CONCURRENT_QUERY_COUNT, seals::Closure};
use crate::request::{Call, RequestError};

const CERTIFICATION_STATE: &str = "certified-reports";
/// `checked_end` waits rather than pass more unconfirmed reports than this.
const MAX_UNCONFIRMED_COUNT: usize = 65_536;
/// Bounds a peer's scan for missing shards.
const MAX_STEP_SLOTS: Slot = 256;

/// Every held report that is anchored before `checked_end` is certified, except the `unconfirmed`.
#[derive(Clone, Default, PartialEq, Eq)]
struct Checked {
    checked_end: Slot,
    unconfirmed: BTreeSet<ListPosition>,
}

/// Only the holder of the round lock changes it.
pub struct Certifications {
    files: Arc<StateFiles>,
    checked: Mutex<Arc<Checked>>,
}

impl Certifications {
    /// Forgets the slots that `closure` has reopened, or that an earlier release may have changed.
    pub fn load(files: Arc<StateFiles>, closure: &Closure) -> Self {
        let (checked_end, unconfirmed): (Slot, _) =
            load_state(&files, CERTIFICATION_STATE).unwrap_or_default();
        let this =
            Self { files, checked: Mutex::new(Arc::new(Checked { checked_end, unconfirmed })) };
        // After an error, the next start finds the same closure unless the disk works again.
        let _ = this.rewind(closure.unswept_start.unwrap_or(closure.closed_end));
        this
    }

    /// Returns whether the report at `position`, which this validator has listed as held since before
    /// the call, had a quorum of holders.
    pub fn is_confirmed(&self, position: ListPosition) -> bool {
        let checked = self.checked.lock();
        position.anchor_slot < checked.checked_end && !checked.unconfirmed.contains(&position)
    }

    /// Forgets the slots from `slot` on. It blocks on the disk.
    pub fn rewind(&self, slot: Slot) -> Result<(), RequestError> {
        let mut checked = self.copy_checked();
        if slot >= checked.checked_end {
            return Ok(());
        }
        checked.checked_end = slot;
        checked.unconfirmed.split_off(&ListPosition::from_slot(slot));
        *self.checked.lock() = Arc::new(checked.clone());
        self.save(checked)
    }

    /// Precedes the admission of `positions`. It blocks on the disk.
    fn add_unconfirmed(&self, mut positions: Vec<ListPosition>) -> Result<(), RequestError> {
        positions.retain(|&position| self.is_confirmed(position));
        let Some(first) = positions.iter().min() else { return Ok(()) };
        let mut checked = self.copy_checked();
        if checked.unconfirmed.len() + positions.len() > MAX_UNCONFIRMED_COUNT {
            return self.rewind(first.anchor_slot);
        }
        checked.unconfirmed.extend(positions);
        self.save(checked)
    }

    fn copy_checked(&self) -> Checked {
        Checked::clone(&self.checked.lock().clone())
    }

    fn save(&self, checked: Checked) -> Result<(), RequestError> {
        let value = codec::encode(&(checked.checked_end, &checked.unconfirmed));
        self.files.write_state(CERTIFICATION_STATE, &value)?;
        *self.checked.lock() = Arc::new(checked);
        Ok(())
    }
}

impl Synchronizer {
    /// Serves CE 239: the stored reports of a few anchor slots whose shard is missing.
    pub async fn serve_missing_shards(
        &self,
        mut call: Call<'_, ListMissingShards>,
    ) -> Result<(), RequestError> {
        let anchors = call.receive().await?;
        if anchors.len() > MAX_STEP_SLOTS as usize {
            return Err(Reason::Oversize.into());
        }
        call.reply(&self.list_unclaimed(anchors).await?).await
    }

    async fn list_unclaimed(
        &self,
        anchors: Range<Slot>,
    ) -> Result<Vec<ListPosition>, RequestError> {
        self.custody.catalog.check_index()?;
        let unverified = self.custody.seals.get_unverified_slots();
        if anchors.start.max(unverified.start) < anchors.end.min(unverified.end) {
            return Err(Reason::NotSynced.into());
        }
        let missing = self.list_counted_missing(anchors).await?;
        Ok((missing.len() <= MAX_LISTED_GUARANTEES).then_some(missing).ok_or(Reason::NotSynced)?)
    }

    /// Precedes the admission of `positions`. The caller holds the round lock.
    pub(super) async fn mark_unconfirmed(
        &self,
        positions: &[ListPosition],
    ) -> Result<(), RequestError> {
        let (seals, positions) = (self.custody.seals.clone(), positions.to_vec());
        if !positions.iter().any(|&position| seals.certifications.is_confirmed(position)) {
            return Ok(());
        }
        run_blocking(Pool::Short, move || seals.certifications.add_unconfirmed(positions)).await
    }

    pub(super) async fn count_certified(self: Arc<Self>) {
        let (seals, mut retry_slot) = (&self.custody.seals, 0);
        // A count asks every validator, so those that start together must not count together.
        let phase = self.chain.create_rng("certification").random();
        sleep((self.get_round_interval() / 2).mul_f64(phase)).await;
        loop {
            sleep(self.get_round_interval() / 2).await;
            // A backfill needs the round lock and the disk more urgently.
            if self.custody.progress.get_first_synced_anchor(self.chain.get_current_slot()) > 0 {
                continue;
            }
            // After an error, the next pass repeats the step.
            while let start = seals
                .certifications
                .copy_checked()
                .checked_end
                .max(self.chain.get_expired_anchor_end())
                && let closed_end = seals.get_closure().closed_end
                && start < closed_end
                && self.count_holders(start..closed_end).await.is_ok_and(|end| end < closed_end)
            {
            }
            let Checked { checked_end, mut unconfirmed } = seals.certifications.copy_checked();
            let oldest_anchor = self.chain.get_expired_anchor_end();
            unconfirmed
                .retain(|&each| each.anchor_slot >= oldest_anchor && !seals.is_withdrawn(each));
            let next = unconfirmed.range(ListPosition::from_slot(retry_slot)..).next();
            if let Some(first) = next.or(unconfirmed.first()) {
                retry_slot =
                    self.count_holders(first.anchor_slot..checked_end).await.unwrap_or(retry_slot);
                sleep(self.get_round_interval()).await;
            }
        }
    }

    /// Counts the holders of the held reports of the first slots of `anchors`, and returns their end.
    async fn count_holders(&self, anchors: Range<Slot>) -> Result<Slot, RequestError> {
        let (parameters, seals) = (self.chain.parameters(), self.custody.seals.clone());
        let mut scope = SealScope::new(parameters, anchors, BTreeSet::new());
        let (reader, own_scope) = (seals.clone(), scope.clone());
        let (_, lists) = run_blocking(Pool::Short, move || reader.read_lists(&own_scope)).await?;
        let mut certified = BTreeSet::new();
        if let Some((&start, _)) = lists.iter().find(|(_, list)| !list.held.is_empty()) {
            scope.anchor_slots.end =
                scope.anchor_slots.end.min(start.saturating_add(MAX_STEP_SLOTS));
            certified = self.find_certified(start..scope.anchor_slots.end).await?;
        }
        let (oldest_anchor, _round) =
            (self.chain.get_expired_anchor_end(), self.transfers.round_lock.lock().await);
        run_blocking(Pool::Short, move || {
            let (old, anchors) = (seals.certifications.copy_checked(), &scope.anchor_slots);
            let is_new = |position: &ListPosition| position.anchor_slot >= old.checked_end;
            let mut unconfirmed = old.unconfirmed.clone();
            // A round may have admitted a report during the count.
            let (bounds, lists) = seals.read_lists(&scope)?;
            for (&anchor_slot, list) in &lists {
                let held =
                    list.held.iter().map(|&report_hash| ListPosition { anchor_slot, report_hash });
                unconfirmed.extend(held.filter(is_new));
            }
            unconfirmed
                .retain(|each| each.anchor_slot >= oldest_anchor && !certified.contains(each));
            if anchors.start > old.checked_end.max(oldest_anchor)
                || anchors.end > bounds.closed_end
                || unconfirmed.len() > MAX_UNCONFIRMED_COUNT
            {
                return Err(Reason::NotSynced.into());
            }
            let checked = Checked { checked_end: old.checked_end.max(anchors.end), unconfirmed };
            if checked != old {
                seals.certifications.save(checked)?;
            }
            Ok(anchors.end)
        })
        .await
    }

    /// Returns the reports of `anchors` that a quorum of the current validators list, and then do not
    /// call missing. It fails unless a quorum answers.
    async fn find_certified(
        &self,
        anchors: Range<Slot>,
    ) -> Result<BTreeSet<ListPosition>, RequestError> {
        let (chain, endpoint, seals) =
            (&self.chain, &self.peers.endpoint, self.custody.seals.clone());
        let (parameters, quorum) = (chain.parameters(), chain.parameters().quorum());
        if endpoint.get_stats().connected_validators + 1 < quorum {
            return Err(Reason::NotSynced.into());
        }
        let epoch = chain.get_epoch_at(chain.get_current_slot()).ok_or(Reason::UnknownEpoch)?;
        let mut peers = Vec::from_iter(epoch.roster().validators.iter().map(Validator::to_peer));
        peers.retain(|peer| !endpoint.get_peer_state(&peer.id).is_unreachable);
        let scope = SealScope { anchor_slots: anchors.clone(), cores: BTreeSet::new() };
        let own_scope = scope.clone();
        let (bounds, lists) =
            run_blocking(Pool::Short, move || seals.read_lists(&own_scope)).await?;
        let reader = SealReader::new(endpoint, TrafficClass::Background, parameters, scope)
            .with_own_seal(bounds, &lists);
        let (limiter, anchors) = (&tokio::sync::Mutex::default(), &anchors);
        let mut queries = Vec::new();
        for peer in peers {
            let reader = &reader;
            queries.push(async move {
                self.wait_for_query_turn(limiter).await;
                let is_local = peer.id == endpoint.local_id();
                let missing = async {
                    match is_local {
                        true => self.list_unclaimed(anchors.clone()).await,
                        false => self.peers.call::<ListMissingShards>(&peer, anchors).await,
                    }
                };
                (peer.id.0, reader.query_key_if(peer.clone(), async { missing.await.ok() }).await)
            });
        }
        let mut replies = stream::iter(queries).buffer_unordered(CONCURRENT_QUERY_COUNT);
        // Each sender is identified by its index in `keys`, which bounds the memory of false replies.
        let (mut keys, mut missing_senders) = (Vec::new(), BTreeMap::<_, Vec<u16>>::new());
        while let Some((key, missing)) = replies.next().await {
            for position in BTreeSet::from_iter(missing.into_iter().flatten()) {
                let list = lists.get(&position.anchor_slot);
                if list.is_some_and(|list| list.held.contains(&position.report_hash)) {
                    missing_senders.entry(position).or_default().push(keys.len() as u16);
                }
            }
            keys.push(key);
        }
        drop(replies);
        let (tally, mut certified) = (reader.into_tally(), BTreeSet::new());
        if tally.count_indices() < quorum {
            return Err(Reason::NotSynced.into());
        }
        for (&anchor_slot, list) in &lists {
            for (report_hash, votes) in tally.count_votes(anchor_slot).listed {
                let position = ListPosition { anchor_slot, report_hash };
                // A missing shard cancels only the vote of its own validator.
                let missing_count = (missing_senders.get(&position).into_iter().flatten())
                    .filter(|&&sender| {
                        tally.get_statement(keys[usize::from(sender)], position)
                            == Some(Statement::Held)
                    })
                    .count();
                if list.held.contains(&report_hash)
                    && votes.get_count(Statement::Held) >= quorum + missing_count
                {
                    certified.insert(position);
                }
            }
        }
        Ok(certified)
    }
}
