//! Keeps the packages of *parents* for as long as their children.
//!
//! A parent is a package whose hash a stored report imports from or requires. Any two guarantors can
//! sign a report with that hash, and only the package shows which core's reports count. It verifies
//! against its hash, so a few holders suffice. See `journal/bugs/expired-parents-unverified.md`.
//!
//! While a retained report names a package hash in its mappings or prerequisites, K = min(V, 16)
//! validators keep that package. With `start(i) = floor(i × V / K)`, holder `i` has the index
//! `start(i) + hash[i] mod (start(i + 1) - start(i))`.

use std::{collections::BTreeMap, mem, ops::Range, sync::Arc};

use coreguard_network::TrafficClass;
use coreguard_protocol::{
    Package, Parameters, Reason, Slot, ValIndex, VerifiedGuarantee, WorkPackageHash,
};
use coreguard_recovery::{FetchOptions, Source};
use coreguard_runtime::{Pool, run_blocking, sleep_approximately};
use coreguard_store::Key;
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use rangemap::RangeSet;
use tokio::time::timeout;

use super::{
    Catalog, Synchronizer,
    record::decode_guarantee,
    saved_scan::{SAVE_INTERVAL_SLOTS, SavedScan},
};
use crate::{
    request::RequestError,
    timing::{PEER_REQUEST_TIMEOUT, REPAIR_TIMEOUT},
};

/// Bounds the parents that wait for a first attempt, and those that wait for a further one.
const MAX_PENDING_COUNT: usize = 16_384;
/// Only colluding guarantors repeat a package hash this often.
pub(super) const MAX_REPORT_COUNT: usize = 256;
/// Several slots' parents at full load, since each fetch may wait for a silent holder.
const CONCURRENT_FETCH_COUNT: usize = 32;
/// The delay between attempts doubles from one slot.
const MAX_ATTEMPT_COUNT: u32 = 16;
/// The pairs of a slot and a core whose reports one step of a search reads.
pub(super) const CORE_SLOTS_PER_SEARCH_STEP: Slot = 512;
/// The delay of deletion adds at most one part in this many to disk use.
const MAX_DELAY_DIVISOR: Slot = 32;
/// Its basis is this validator's index, and the number of chunks of its saved parents.
const SAVED_SEARCH: SavedScan<(Option<ValIndex>, u64)> = SavedScan::new("parent-search");

/// Returns the slots for which an expired parent stays, so that a child from its last slot can arrive
/// and cause a fetch.
pub(super) fn get_deletion_delay(parameters: &Parameters) -> Slot {
    parameters.get_settled_slot(0).min(parameters.retention_slots / MAX_DELAY_DIVISOR)
}

pub(super) fn iterate_parent_hashes(
    child: &VerifiedGuarantee,
) -> impl Iterator<Item = WorkPackageHash> {
    let report = child.report();
    report.sr_lookup.keys().chain(report.context.prerequisites.iter()).copied()
}

/// The parents of newly stored reports.
#[derive(Default)]
pub struct NamedParents {
    /// The anchor slot of each parent's newest child.
    child_anchor_slots: Mutex<BTreeMap<WorkPackageHash, Slot>>,
    /// The anchor slots of the reports whose parents must be read from the store.
    unsearched_anchors: Mutex<RangeSet<Slot>>,
    /// The number of each anchor slot's parents that wait for a fetch, or are being fetched.
    pending_counts: Mutex<BTreeMap<Slot, usize>>,
}

impl NamedParents {
    pub fn add_child(&self, child: &VerifiedGuarantee) {
        let anchor_slot = child.anchor_slot();
        for hash in iterate_parent_hashes(child) {
            let mut slots = self.child_anchor_slots.lock();
            if slots.len() < MAX_PENDING_COUNT {
                let slot = slots.entry(hash).or_default();
                *slot = anchor_slot.max(*slot);
            } else {
                self.unsearched_anchors.lock().insert(to_range(anchor_slot));
            }
        }
    }

    /// Removes up to `slot_count` of the newest unsearched slots, if there is capacity for their parents.
    fn take_unsearched(&self, slot_count: Slot) -> Option<Range<Slot>> {
        let has_capacity = self.child_anchor_slots.lock().len() < MAX_PENDING_COUNT / 2;
        let mut unsearched = self.unsearched_anchors.lock();
        let &Range { start, end } = unsearched.last().filter(|_| has_capacity)?;
        let anchors = end.saturating_sub(slot_count).max(start)..end;
        unsearched.remove(anchors.clone());
        Some(anchors)
    }

    fn remove_pending(&self, parent: PendingParent) {
        let mut counts = self.pending_counts.lock();
        if let Some(count) = counts.remove(&parent.child_anchor_slot).filter(|&count| count > 1) {
            counts.insert(parent.child_anchor_slot, count - 1);
        }
    }

    /// Returns the anchor slots of the children whose parents may not be kept yet.
    fn list_unfinished_slots(&self) -> RangeSet<Slot> {
        let mut slots = self.unsearched_anchors.lock().clone();
        slots.extend(self.child_anchor_slots.lock().values().copied().map(to_range));
        slots.extend(self.pending_counts.lock().keys().copied().map(to_range));
        slots
    }
}

fn to_range(slot: Slot) -> Range<Slot> {
    slot..slot.saturating_add(1)
}

#[derive(Clone, Copy)]
struct PendingParent {
    hash: WorkPackageHash,
    child_anchor_slot: Slot,
    /// This validator's position among the holders.
    rank: usize,
    attempt_count: u32,
    due_slot: Slot,
}

impl Catalog {
    /// Returns the slot under which the package with `hash` is stored, and that package. An
    /// unreadable one counts as absent, so that it is fetched again.
    pub fn find_parent(&self, hash: WorkPackageHash) -> Option<(Slot, Package)> {
        let (anchor_slot, encoded) = self.store.parent_packages().find_package(hash.0).ok()??;
        let package = Package::decode_from_bundle(&encoded).ok()?;
        (package.hash() == hash).then_some((anchor_slot, package))
    }

    pub(super) fn visit_readable_reports(
        &self,
        anchors: Range<Slot>,
        mut visit: impl FnMut(VerifiedGuarantee),
    ) -> Result<(), RequestError> {
        for entry in self.store.list(anchors, None, None, usize::MAX)? {
            if let Ok(Some(record)) = self.store.find_at((entry.anchor_slot, entry.report_hash)) {
                visit(decode_guarantee(&record)?);
            }
        }
        Ok(())
    }

    fn find_held_guarantees(
        &self,
        hash: WorkPackageHash,
    ) -> Result<Vec<VerifiedGuarantee>, RequestError> {
        let mut guarantees = Vec::new();
        for record in self.store.iterate_matches(Key::Package(hash.0), 0)?.take(MAX_REPORT_COUNT) {
            let record = record?;
            if record.shard_index().is_some() {
                guarantees.push(decode_guarantee(&record)?);
            }
        }
        Ok(guarantees)
    }
}

impl Synchronizer {
    pub(super) async fn keep_parents(self: Arc<Self>) {
        self.wait_for_index().await;
        tokio::join!(biased; self.search_children(), self.fetch_parents());
    }

    /// Finds the parents that an earlier process, or a backfill beyond `MAX_PENDING_COUNT`, has dropped.
    async fn search_children(&self) {
        let (parents, parameters) = (&self.custody.ingest.parents, self.chain.parameters());
        let (store, own_index) = (&self.custody.catalog.store, self.chain.get_own_index());
        let chunk_count = store.parent_packages().count_saved_chunks();
        let is_valid =
            move |(index, saved_count)| index == own_index && chunk_count >= Some(saved_count);
        let unsearched = SAVED_SEARCH.load_slots(store, is_valid).await;
        // A new search replaces the saved one at once, before fetches restore the chunk count.
        let first_step = Slot::from(unsearched.is_empty());
        parents.unsearched_anchors.lock().extend(unsearched);
        let step_slots = CORE_SLOTS_PER_SEARCH_STEP.div_ceil(parameters.core_count().into());
        for step in first_step.. {
            if step % (2 * SAVE_INTERVAL_SLOTS) == 0 {
                self.save_search(own_index).await;
            }
            if let Some(anchors) = parents.take_unsearched(step_slots) {
                let step_anchors = anchors.clone();
                let custody = self.custody.clone();
                // Repair adds the parents of the unreadable reports.
                let search = move || {
                    let add_child = |child| custody.ingest.parents.add_child(&child);
                    custody.catalog.visit_readable_reports(step_anchors, add_child)
                };
                if let Err(error) = run_blocking(Pool::Background, search).await {
                    tracing::debug!(%error, "cannot search the stored reports for parents");
                    parents.unsearched_anchors.lock().insert(anchors);
                }
            }
            sleep_approximately(parameters.slot_duration() / 2).await;
        }
    }

    /// `own_index` is that of the start: this validator has kept no parent of any other index.
    async fn save_search(&self, own_index: Option<ValIndex>) {
        // Ingest names a report's parents before its slot closes, so the closure is read first.
        let growing_slots = self.custody.get_growing_slots();
        let mut slots = self.custody.ingest.parents.list_unfinished_slots();
        slots.insert(growing_slots);
        let store = self.custody.catalog.store.clone();
        let save = move || {
            store.parent_packages().save_packages()?;
            // After damage, the next start searches all slots.
            let chunk_count = store.parent_packages().count_saved_chunks().unwrap_or(u64::MAX);
            SAVED_SEARCH.save_slots(&store, (own_index, chunk_count), &slots)
        };
        // A failure only makes the next start repeat some slots.
        let _ = run_blocking(Pool::Background, save).await;
    }

    async fn fetch_parents(&self) {
        let (mut pending, mut fetches) = (Vec::new(), FuturesUnordered::new());
        let poll_interval = self.chain.parameters().slot_duration() / 2;
        loop {
            let slot = self.chain.get_current_slot();
            self.add_named_parents(&mut pending, slot);
            let due = pending.extract_if(.., |parent| parent.due_slot <= slot);
            for parent in due.take(CONCURRENT_FETCH_COUNT - fetches.len()) {
                fetches.push(async move { (parent, self.keep_parent(parent).await) });
            }
            match timeout(poll_interval, fetches.next()).await {
                Ok(Some((parent, Err(_)))) if parent.attempt_count + 1 < MAX_ATTEMPT_COUNT => {
                    let attempt_count = parent.attempt_count + 1;
                    let due_slot = slot.saturating_add(1 << parent.attempt_count);
                    pending.push(PendingParent { attempt_count, due_slot, ..parent });
                }
                Ok(Some((parent, _))) => self.custody.ingest.parents.remove_pending(parent),
                Ok(None) => sleep_approximately(poll_interval).await,
                Err(_elapsed) => {}
            }
        }
    }

    /// Moves the newly named parents that this validator must keep to `pending`. If that overflows, it
    /// drops those that have failed most often, since guarantors can name hashes without a package.
    fn add_named_parents(&self, pending: &mut Vec<PendingParent>, slot: Slot) {
        let Some(own_index) = self.chain.get_own_index() else { return };
        let unattempted_count = pending.iter().filter(|parent| parent.attempt_count == 0).count();
        // A backfill may store a child before its parent.
        if self.custody.progress.get_first_synced_anchor(slot) > 0
            || unattempted_count >= MAX_PENDING_COUNT
        {
            return;
        }
        let parents = &self.custody.ingest.parents;
        let named = mem::take(&mut *parents.child_anchor_slots.lock());
        pending.extend(named.into_iter().filter_map(|(hash, child_anchor_slot)| {
            let holders = self.chain.parameters().list_parent_holders(hash);
            let rank = holders.iter().position(|&index| index == own_index)?;
            *parents.pending_counts.lock().entry(child_anchor_slot).or_default() += 1;
            Some(PendingParent { hash, child_anchor_slot, rank, attempt_count: 0, due_slot: slot })
        }));
        pending.sort_by_key(|parent| parent.attempt_count);
        let kept_count = pending.len().min(2 * MAX_PENDING_COUNT);
        pending.drain(kept_count..).for_each(|parent| parents.remove_pending(parent));
    }

    async fn keep_parent(&self, parent: PendingParent) -> Result<(), RequestError> {
        let (catalog, hash) = (self.custody.catalog.clone(), parent.hash);
        if parent.child_anchor_slot < self.chain.get_retained_start() {
            return Ok(());
        }
        // A copy outlives the records of its slot by one retention period, so it serves later children.
        let min_slot = self.chain.parameters().get_oldest_retained_anchor(parent.child_anchor_slot);
        let package = match run_blocking(Pool::Short, move || catalog.find_parent(hash)).await {
            Some((slot, _)) if slot >= min_slot => return Ok(()),
            Some((_, package)) => package,
            None => Box::pin(self.fetch_parent(parent)).await?,
        };
        // Ascending slots let the store merge its files.
        let anchor_slot = parent.child_anchor_slot.max(self.chain.get_current_slot());
        let catalog = self.custody.catalog.clone();
        let add_package = move || {
            // The fetch for another child may have ended meanwhile.
            if catalog.find_parent(hash).is_none_or(|(slot, _)| slot < min_slot) {
                catalog.store.parent_packages().add_package(hash.0, package.encoded(), anchor_slot);
            }
        };
        run_blocking(Pool::Short, add_package).await;
        Ok(())
    }

    /// Copies the package from its guarantors or another holder, or else reads it as an importer would.
    /// That can cost R requests, so a holder leaves it to those of a lower rank at first, unless the
    /// parent is expiring.
    async fn fetch_parent(&self, parent: PendingParent) -> Result<Package, RequestError> {
        let (catalog, hash) = (self.custody.catalog.clone(), parent.hash);
        let guarantees =
            run_blocking(Pool::Short, move || catalog.find_held_guarantees(hash)).await?;
        let copy_attempt_count = (parent.rank + 1).ilog2();
        // Twice the delays between those attempts, since each may also wait for a silent holder.
        let expiring_end = self.chain.get_retained_start().saturating_add(2 << copy_attempt_count);
        let is_expiring = guarantees.iter().any(|each| each.anchor_slot() < expiring_end);
        let options = FetchOptions {
            source: Source::Any,
            class: TrafficClass::Background,
            timeout: PEER_REQUEST_TIMEOUT,
        };
        let copy_package = async || {
            self.load.pace_poll(1).await;
            self.recovery.fetch_parent_package(hash, options).await.ok().flatten()
        };
        // In a chain, all holders learn of a parent at once, so none of them has it yet.
        if !is_expiring && let [guarantee] = &guarantees[..] {
            self.load.pace_poll(1).await;
            if let Ok(Some(package)) = self.recovery.fetch_cached_package(guarantee, options).await
            {
                return Ok(package);
            }
        }
        if !is_expiring && let Some(package) = copy_package().await {
            return Ok(package);
        }
        if is_expiring || parent.attempt_count >= copy_attempt_count {
            let options = FetchOptions { timeout: REPAIR_TIMEOUT, ..options };
            for guarantee in &guarantees {
                self.load.pace_poll(1).await;
                if let Ok(package) = self.recovery.fetch_package_header(guarantee, options).await {
                    return Ok(package);
                }
            }
        }
        let package = if is_expiring { copy_package().await } else { None };
        Ok(package.ok_or(Reason::NotFound)?)
    }
}
