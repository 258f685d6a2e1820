//! This validator's own seal: the anchor slots that it has sealed and closed, and their lists.
//!
//! A slot is *sealed* once its distribution windows have ended, and ingest then refuses its pushes.
//! It is *closed* once `admission` has heard the seals of two thirds of the validators. Every report
//! of a closed slot is held, unsure or excluded. An exclusion is recorded only if the guarantee is
//! stored, and the report is then *withdrawn*.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
    },
};

use coreguard_protocol::{
    ChainView, Reason, Slot, VerifiedGuarantee,
    messages::{
        GuaranteeKey, ListPosition, SealBounds, SealScope, SlotDigests, SlotList, build_slot_lists,
        compute_slot_digests,
    },
};
use coreguard_store::StateFiles;
use parking_lot::{Mutex, MutexGuard};

use super::{
    Catalog,
    certification::Certifications,
    digests::{CachedDigests, DigestCache},
    inheritance::{Inheritance, find_predecessor, get_inherited_end},
    progress::load_state,
    quarantine::Quarantine,
};
use crate::{chain::Chain, request::RequestError};

pub(super) const CLOSURE_STATE: &str = "closed-slots";
/// Earlier releases saved how far they had compared their history. Those slots count as closed.
pub(super) const SETTLED_END_STATE: &str = "settled-end";
/// Further reports stay held.
const MAX_WITHDRAWN_COUNT: usize = 65_536;

/// The durable part of the seal.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Closure {
    pub closed_end: Slot,
    /// The reports before `closed_end` that are neither stored nor excluded.
    pub unsure: BTreeSet<ListPosition>,
    /// The reports that are stored but not listed. Ingest refuses their shards.
    pub withdrawn: BTreeSet<ListPosition>,
    /// The first closed slot that may have lost reports unnoticed, and has not been swept since.
    pub unswept_start: Option<Slot>,
}

impl Closure {
    /// Without a saved closure, no slot is closed, as on an empty disk.
    pub fn load(files: &StateFiles) -> Self {
        match load_state(files, CLOSURE_STATE) {
            Some((closed_end, unsure, withdrawn)) => {
                Self { closed_end, unsure, withdrawn, unswept_start: None }
            }
            None => {
                let closed_end = load_state(files, SETTLED_END_STATE).unwrap_or(0);
                Self { closed_end, ..Self::default() }
            }
        }
    }

    pub fn count_withdrawal_room(&self) -> usize {
        MAX_WITHDRAWN_COUNT.saturating_sub(self.withdrawn.len())
    }

    pub fn list_unsure(&self, anchors: Range<Slot>) -> impl Iterator<Item = &ListPosition> {
        let unsure = self.unsure.range(ListPosition::from_slot(anchors.start)..);
        unsure.take_while(move |position| position.anchor_slot < anchors.end)
    }
}

pub struct Seals {
    chain: Arc<Chain>,
    catalog: Catalog,
    sealed_end: AtomicU32,
    /// Held during a commit, so that no push lands in a slot after it is sealed.
    commit_lock: Mutex<()>,
    state: Mutex<State>,
    pub(super) inheritance: Mutex<Inheritance>,
    pub(super) quarantine: Quarantine,
    pub(super) certifications: Certifications,
    start_slot: Slot,
}

#[derive(Default)]
struct State {
    closure: Arc<Closure>,
    /// The keys of the unsure reports whose guarantee a round has seen since the start.
    unsure_keys: BTreeMap<ListPosition, [GuaranteeKey; 2]>,
    /// All of `unsure_keys`, and the hash of each unsure report.
    doubtful_keys: BTreeSet<GuaranteeKey>,
    /// The unsure reports that a round since the start has shown to be uncertified in their window.
    untimely: BTreeSet<ListPosition>,
    digests: DigestCache,
    /// The anchor slots that are being revised, about which this validator states nothing.
    suspended_slots: Range<Slot>,
}

/// Ends [`Seals::suspend_answers`] when it is dropped.
pub(super) struct Suspension<'a>(&'a Seals);

impl Drop for Suspension<'_> {
    fn drop(&mut self) {
        self.0.state.lock().suspended_slots = 0..0;
    }
}

impl State {
    fn has_unidentified(&self) -> bool {
        self.unsure_keys.len() < self.closure.unsure.len()
    }

    fn set_closure(&mut self, closure: Closure) {
        self.unsure_keys.retain(|position, _| closure.unsure.contains(position));
        self.untimely.retain(|position| closure.unsure.contains(position));
        let reports = closure.unsure.iter().map(|each| GuaranteeKey::Report(each.report_hash));
        self.doubtful_keys = self.unsure_keys.values().flatten().copied().chain(reports).collect();
        self.closure = Arc::new(closure);
    }
}

impl Seals {
    pub(super) fn new(chain: Arc<Chain>, catalog: Catalog, closure: Closure) -> Self {
        let (sealed_end, mut state) = (closure.closed_end.into(), State::default());
        state.set_closure(closure);
        let inheritance = Inheritance::load(catalog.store.files(), &state.closure);
        Self {
            quarantine: Quarantine::load(catalog.store.files()),
            certifications: Certifications::load(catalog.store.files().clone(), &state.closure),
            start_slot: chain.get_current_slot(),
            chain,
            catalog,
            inheritance,
            sealed_end,
            commit_lock: Mutex::default(),
            state: Mutex::new(state),
        }
    }

    pub(super) fn get_closure(&self) -> Arc<Closure> {
        self.state.lock().closure.clone()
    }

    pub fn is_withdrawn(&self, position: ListPosition) -> bool {
        self.get_closure().withdrawn.contains(&position)
    }

    /// Returns whether this validator claims a shard of each of `positions`. It blocks on the disk.
    pub fn check_shards(&self, positions: &[ListPosition]) -> Result<Vec<bool>, RequestError> {
        self.catalog.check_index()?;
        let summaries = self.catalog.summarize_all(positions)?;
        let unverified_slots = self.get_unverified_slots();
        let is_unverified = |position: &ListPosition| {
            unverified_slots.contains(&position.anchor_slot)
                || self.is_awaiting_verification(position)
        };
        if positions.iter().any(is_unverified) {
            return Err(Reason::NotSynced.into());
        }
        let claims = positions.iter().zip(summaries).map(|(&position, summary)| {
            summary.is_some_and(|found| found.has_shard) && !self.is_unclaimed(position)
        });
        Ok(claims.collect())
    }

    /// Returns whether the report at `position` is quarantined although it may have been certified in
    /// time. A denial of its shard would count towards calling it uncertified.
    fn is_awaiting_verification(&self, position: &ListPosition) -> bool {
        self.quarantine.get_positions().contains(position) && {
            let state = self.state.lock();
            state.closure.unsure.contains(position) && !state.untimely.contains(position)
        }
    }

    /// Returns whether this validator has counted a quorum of holders of each of `positions`. It
    /// blocks on the disk.
    pub fn check_certified(&self, positions: &[ListPosition]) -> Result<Vec<bool>, RequestError> {
        // A report is marked as unconfirmed before it becomes held, so that mark is read last.
        let summaries = self.catalog.summarize_all(positions)?;
        let (closure, quarantined) = (self.get_closure(), self.quarantine.get_positions());
        let oldest_anchor = self
            .chain
            .parameters()
            .get_oldest_retained_anchor(self.chain.get_current_slot())
            .max(self.chain.get_expired_anchor_end());
        let results = positions.iter().zip(summaries).map(|(position, summary)| {
            summary.is_some()
                && position.anchor_slot >= oldest_anchor
                && !closure.withdrawn.contains(position)
                && !quarantined.contains(position)
                && self.certifications.is_confirmed(*position)
        });
        Ok(results.collect())
    }

    /// Returns whether no earlier key of this index can have excluded the report at `position`.
    pub fn may_assure(&self, position: ListPosition) -> bool {
        !self.get_unverified_slots().contains(&position.anchor_slot) && !self.is_unclaimed(position)
    }

    fn is_unclaimed(&self, position: ListPosition) -> bool {
        self.has_inherited_exclusion(position)
            || self.quarantine.get_positions().contains(&position)
    }

    fn has_inherited_exclusion(&self, position: ListPosition) -> bool {
        self.is_withdrawn(position) && self.inheritance.lock().positions.contains(&position)
    }

    /// Returns whether [`Self::may_assure`] holds for every report from `first` to `last`.
    pub fn may_assure_range(&self, first: ListPosition, last: ListPosition) -> bool {
        let (closure, quarantined) = (self.get_closure(), self.quarantine.get_positions());
        let (unverified_slots, is_in_range) =
            (self.get_unverified_slots(), |each: &&_| **each <= last);
        let mut unlisted = (closure.withdrawn.range(first..).take_while(is_in_range))
            .chain(quarantined.range(first..).take_while(is_in_range));
        (first.anchor_slot >= unverified_slots.end || last.anchor_slot < unverified_slots.start)
            && !unlisted.any(|&each| self.is_unclaimed(each))
    }

    /// Returns the anchor slots in which a held report may be one that a predecessor has excluded.
    pub(super) fn get_unverified_slots(&self) -> Range<Slot> {
        match self.get_uninherited_end() {
            0 => self.inheritance.lock().unverified_slots.clone(),
            uninherited_end => 0..uninherited_end,
        }
    }

    /// Returns whether this validator's lack of a report can mean anything. After the end of its last
    /// record, an empty disk cannot tell an idle network from one whose validators were all replaced.
    pub fn knows_history(&self) -> bool {
        self.chain.get_epoch_at(self.start_slot).is_some()
            || self.get_closure().closed_end > 0
            || !self.catalog.store.get_anchor_slots().is_empty()
    }

    /// Returns whether a predecessor may have assured a report of `anchors` that this validator has
    /// not heard of. It reads that key's lists only when it closes the slots, and clients never do.
    pub fn has_unclosed_predecessor_slots(&self, anchors: &Range<Slot>) -> bool {
        // A client's clock may already be in the slot of the takeover.
        let slot = self.chain.get_current_slot().saturating_add(1);
        let start = anchors.start.max(self.get_closure().closed_end);
        find_predecessor(&self.chain, slot)
            .is_some_and(|tenure| start < anchors.end.min(tenure.end_slot))
    }

    /// Returns the end of the anchor slots whose exclusions are still to be inherited.
    pub(super) fn get_uninherited_end(&self) -> Slot {
        let predecessor = self.inheritance.lock().find_pending_predecessor(&self.chain);
        predecessor.map_or(0, |predecessor| get_inherited_end(&self.chain, &predecessor))
    }

    /// Returns whether this validator is inheriting the exclusions of a takeover that preceded its
    /// start, and is not blocked. It claims no shard of its predecessor's slots meanwhile.
    pub(super) fn is_resuming_takeover(&self) -> bool {
        !self.get_unverified_slots().is_empty()
            && !self.inheritance.lock().is_blocked
            && find_predecessor(&self.chain, self.start_slot).is_some()
    }

    pub(super) fn suspend_answers(&self, anchors: Range<Slot>) -> Suspension<'_> {
        self.state.lock().suspended_slots = anchors;
        Suspension(self)
    }

    /// Returns whether a request for the seal of `anchors` must be refused.
    pub fn is_suspended(&self, anchors: &Range<Slot>) -> bool {
        let is_uninherited = anchors.start < self.get_uninherited_end();
        let suspended = &self.state.lock().suspended_slots;
        is_uninherited || anchors.start.max(suspended.start) < anchors.end.min(suspended.end)
    }

    /// Returns whether an unsure report may have `key`, which then must not be called unknown.
    pub fn is_unsure_of(&self, key: GuaranteeKey) -> bool {
        let state = self.state.lock();
        // An unsure report's own hash is known without its guarantee.
        state.doubtful_keys.contains(&key)
            || !matches!(key, GuaranteeKey::Report(_)) && state.has_unidentified()
    }

    /// Returns whether a listing of `anchors` may lack a certified report.
    pub fn has_unsure(&self, anchors: Range<Slot>) -> bool {
        self.get_closure().list_unsure(anchors).next().is_some()
    }

    pub(super) fn has_unidentified(&self) -> bool {
        self.state.lock().has_unidentified()
    }

    /// Returns the unsure reports of `anchors` whose keys are not known.
    pub(super) fn list_unidentified(&self, anchors: Range<Slot>) -> Vec<ListPosition> {
        let state = self.state.lock();
        let unsure = state.closure.list_unsure(anchors).copied();
        unsure.filter(|position| !state.unsure_keys.contains_key(position)).collect()
    }

    pub(super) fn add_untimely(&self, mut positions: BTreeSet<ListPosition>) {
        let mut state = self.state.lock();
        positions.retain(|position| state.closure.unsure.contains(position));
        state.untimely.append(&mut positions);
    }

    /// Returns the anchor slots from `first_slot` on that may lack a report that was certified in time.
    pub(super) fn list_incomplete_slots(&self, first_slot: Slot) -> BTreeSet<Slot> {
        let (unconfirmed, mut unverified_slots) = {
            let inheritance = self.inheritance.lock();
            (inheritance.unconfirmed.clone(), inheritance.unverified_slots.clone())
        };
        unverified_slots.start = unverified_slots.start.max(first_slot);
        let state = self.state.lock();
        let unsure = (state.closure.list_unsure(first_slot..Slot::MAX))
            .chain(unconfirmed.range(ListPosition::from_slot(first_slot)..));
        let doubtful = unsure.filter(|position| !state.untimely.contains(position));
        doubtful.map(|position| position.anchor_slot).chain(unverified_slots.next()).collect()
    }

    /// Notes the keys of the unsure `guarantees`.
    pub(super) fn identify_unsure(&self, guarantees: &[VerifiedGuarantee]) {
        let mut state = self.state.lock();
        for guarantee in guarantees {
            let keys = [
                GuaranteeKey::Package(guarantee.package_hash()),
                GuaranteeKey::SegmentsRoot(guarantee.segments_root()),
            ];
            state.unsure_keys.insert(guarantee.into(), keys);
            state.doubtful_keys.extend(keys);
        }
    }

    /// Returns the first anchor slot that accepts pushes, which stays so while the guard lives.
    pub(super) fn begin_commit(&self) -> (Slot, MutexGuard<'_, ()>) {
        let guard = self.commit_lock.lock();
        (self.advance_sealed_end(&guard), guard)
    }

    /// A minority's wrong clock seals nothing, because two thirds must have confirmed the time.
    fn advance_sealed_end(&self, _commit_lock: &MutexGuard<'_, ()>) -> Slot {
        let (parameters, time) = (self.chain.parameters(), self.chain.agreement.get_expiry_time());
        let end =
            time.map_or(0, |time| parameters.get_settled_anchor_end(parameters.get_slot(time)));
        end.max(self.sealed_end.fetch_max(end, Ordering::SeqCst))
    }

    /// Returns whether this validator states no slot as sealed yet. An empty disk may stand in for one
    /// that returns with a report, which would then stay undecided if the others had excluded it on
    /// this one's word. No final answer is possible without a quorum anyway.
    pub(super) fn is_awaiting_quorum(&self) -> bool {
        self.get_closure().closed_end <= self.chain.get_expired_anchor_end()
            && self.chain.agreement.get_first_signable_anchor().is_none()
            && self.chain.get_epoch_at(self.chain.get_current_slot()).is_some()
    }

    /// Precedes the reading of any list, which may only gain reports afterwards.
    fn take_snapshot(&self) -> (SealBounds, Arc<Closure>) {
        let sealed_end = match self.commit_lock.try_lock() {
            Some(guard) => self.advance_sealed_end(&guard),
            None => self.sealed_end.load(Ordering::SeqCst),
        };
        let closure = self.get_closure();
        let sealed_end = if self.is_awaiting_quorum() { closure.closed_end } else { sealed_end };
        let current_slot = self.chain.get_current_slot();
        (SealBounds { current_slot, sealed_end, closed_end: closure.closed_end }, closure)
    }

    /// Returns the nonempty lists of `scope`. It blocks on the disk.
    pub fn read_lists(
        &self,
        scope: &SealScope,
    ) -> Result<(SealBounds, BTreeMap<Slot, SlotList>), RequestError> {
        let (bounds, closure) = self.take_snapshot();
        Ok((bounds, self.build_lists(scope, &closure)?))
    }

    /// As [`Self::read_digests`], if that needs no disk.
    pub fn get_cached_digests(&self, scope: &SealScope) -> Option<(SealBounds, SlotDigests)> {
        let (bounds, _) = self.take_snapshot();
        let CachedDigests { digests, uncached } =
            self.state.lock().digests.get_range(scope.anchor_slots.clone());
        (scope.cores.is_empty() && uncached.is_empty()).then_some((bounds, digests))
    }

    /// Returns the digests of those lists. It blocks on the disk.
    pub fn read_digests(
        &self,
        scope: &SealScope,
    ) -> Result<(SealBounds, SlotDigests), RequestError> {
        let generation = self.state.lock().digests.get_generation();
        let (bounds, closure) = self.take_snapshot();
        if !scope.cores.is_empty() {
            return Ok((bounds, compute_slot_digests(&self.build_lists(scope, &closure)?)));
        }
        let CachedDigests { mut digests, uncached } =
            self.state.lock().digests.get_range(scope.anchor_slots.clone());
        for anchor_slots in uncached.iter().cloned() {
            let scope = SealScope { anchor_slots, cores: BTreeSet::new() };
            digests.extend(compute_slot_digests(&self.build_lists(&scope, &closure)?));
        }
        // Anyone can ask for future slots, which would evict the others.
        let slots = uncached.into_iter().flatten().take_while(|&slot| slot <= bounds.current_slot);
        self.state.lock().digests.insert(generation, slots, &digests);
        Ok((bounds, digests))
    }

    fn build_lists(
        &self,
        scope: &SealScope,
        closure: &Closure,
    ) -> Result<BTreeMap<Slot, SlotList>, RequestError> {
        let stored = self.catalog.list_scope(scope)?.into_iter();
        // A report is quarantined before it is stored, so this reading follows that of the store.
        let quarantined = self.quarantine.get_positions();
        let mut lists = build_slot_lists(
            stored.filter(|each| !closure.withdrawn.contains(each) && !quarantined.contains(each)),
        );
        // A held report may have become unsure and quarantined since `closure` was current.
        let newer_closure = self.get_closure();
        let newly_unsure = (newer_closure.list_unsure(scope.anchor_slots.clone()))
            .filter(|position| quarantined.contains(position));
        for position in closure.list_unsure(scope.anchor_slots.clone()).chain(newly_unsure) {
            lists.entry(position.anchor_slot).or_default().unsure.insert(position.report_hash);
        }
        Ok(lists)
    }

    /// Notes that the lists of `slots` may have gained a report.
    pub(super) fn invalidate_digests(&self, slots: impl IntoIterator<Item = Slot>) {
        self.state.lock().digests.invalidate(slots);
    }

    /// Returns whether slots are sealed that have not begun by the time of a quorum. No quorum can
    /// have closed them, or their later time would still hold.
    pub(super) fn is_ahead_of_network(&self) -> bool {
        // A validator signs only at a time that a quorum keeps.
        self.chain.agreement.get_first_signable_anchor().is_some()
            && self.sealed_end.load(Ordering::SeqCst) > self.chain.get_current_slot()
    }

    /// Continues like an empty disk, which has sealed and closed nothing. It blocks on the disk.
    pub(super) fn reopen(&self) -> Result<(), RequestError> {
        self.certifications.rewind(0)?;
        let withdrawn = self.get_closure().withdrawn.clone();
        self.publish(Closure { withdrawn, ..Closure::default() })?;
        self.sealed_end.store(0, Ordering::SeqCst);
        Ok(())
    }

    /// Withdraws those of `positions` whose shard is not stored. It blocks on the disk.
    pub(super) fn withdraw_without_shard(
        &self,
        mut positions: Vec<ListPosition>,
    ) -> Result<(), RequestError> {
        let _commit = self.commit_lock.lock();
        let mut summaries = self.catalog.summarize_all(&positions)?.into_iter();
        positions.retain(|_| summaries.next().flatten().is_some_and(|entry| !entry.has_shard));
        positions.truncate(self.get_closure().count_withdrawal_room());
        self.update_withdrawn(positions, &[])
    }

    /// It blocks on the disk.
    pub(super) fn update_withdrawn(
        &self,
        added: Vec<ListPosition>,
        removed: &[ListPosition],
    ) -> Result<(), RequestError> {
        let mut closure = Closure::clone(&self.get_closure());
        closure.withdrawn.extend(added);
        removed.iter().for_each(|position| _ = closure.withdrawn.remove(position));
        self.publish(closure)
    }

    /// Makes `closure` durable, and only then states it. It blocks on the disk.
    pub(super) fn publish(&self, closure: Closure) -> Result<(), RequestError> {
        let old_closure = self.get_closure();
        if closure != *old_closure {
            closure.save(&self.catalog.store)?;
            let changes = (closure.unsure.symmetric_difference(&old_closure.unsure))
                .chain(closure.withdrawn.symmetric_difference(&old_closure.withdrawn));
            let mut state = self.state.lock();
            state.digests.invalidate(changes.map(|position| position.anchor_slot));
            state.set_closure(closure);
        }
        Ok(())
    }
}
