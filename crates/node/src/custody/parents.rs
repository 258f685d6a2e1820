//! Matches the reports of *parents* with their packages, while those can still be read.
//!
//! A parent is a package whose hash a stored report imports from or requires. Any two guarantors can
//! sign a report with that hash, and a client cannot refute it once the parent is deleted. So CE 253
//! names only roots that were matched here. See `journal/bug-expired-forgery-validates-import.md`.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    mem,
    ops::Range,
    sync::Arc,
};

use coreguard_network::TrafficClass;
use coreguard_protocol::{
    Parameters, Reason, Slot, VerifiedGuarantee, WorkPackageHash, messages::GuaranteeKey,
};
use coreguard_recovery::{FetchOptions, Source};
use coreguard_refine::is_report_of;
use coreguard_runtime::{Pool, run_blocking};
use coreguard_store::Key;
use futures::future::join_all;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::time::sleep;

use super::{Catalog, Synchronizer, record::decode_guarantee, transfers::Pacer};
use crate::{request::RequestError, timing::REPAIR_TIMEOUT};

/// Beyond this, the parents that their children outlive by the fewest slots stay unmatched.
const MAX_PENDING_COUNT: usize = 16_384;
/// Only colluding guarantors repeat a package hash this often.
const MAX_REPORT_COUNT: usize = 256;
const CONCURRENT_CHECK_COUNT: usize = 8;
/// The delay between attempts doubles from one slot.
const MAX_ATTEMPT_COUNT: u32 = 16;
/// Checks add at most one part in this many to `repair_requests_per_slot`.
const REQUEST_RATE_DIVISOR: u32 = 16;
/// The pairs of a slot and a core whose reports one step of the search after a start reads.
const CORE_SLOTS_PER_SEARCH_STEP: Slot = 512;
/// The delay of deletion adds at most one part in this many to disk use.
const MAX_DELAY_DIVISOR: Slot = 32;

/// Returns the slots for which an expired parent stays, so that a child from its last slot can arrive
/// and cause a check.
pub(super) fn get_deletion_delay(parameters: &Parameters) -> Slot {
    parameters.get_settled_slot(0).min(parameters.retention_slots / MAX_DELAY_DIVISOR)
}

/// The parents of newly stored reports, each with the anchor slot of its newest child.
#[derive(Default)]
pub struct NamedParents(Mutex<BTreeMap<WorkPackageHash, Slot>>);

impl NamedParents {
    pub fn add_child(&self, child: &VerifiedGuarantee) {
        list_parents(child).for_each(|hash| self.add_parent(hash, child.anchor_slot()));
    }

    fn add_parent(&self, hash: WorkPackageHash, child_anchor_slot: Slot) {
        let mut parents = self.0.lock();
        if parents.len() < MAX_PENDING_COUNT {
            let slot = parents.entry(hash).or_default();
            *slot = child_anchor_slot.max(*slot);
        }
    }
}

fn list_parents(child: &VerifiedGuarantee) -> impl Iterator<Item = WorkPackageHash> {
    let report = child.report();
    report.sr_lookup.keys().chain(report.context.prerequisites.iter()).copied()
}

struct Check {
    hash: WorkPackageHash,
    /// That of the oldest report with `hash`.
    anchor_slot: Slot,
    child_anchor_slot: Slot,
    attempt_count: u32,
    due_slot: Slot,
}

impl Catalog {
    /// Adds the parents of the reports in `anchors` to `parents`, unless they are matched. The roots of
    /// those may have been saved for an older child, so they are saved again under `saved_anchor_slot`.
    fn find_unmatched_parents(
        &self,
        anchors: Range<Slot>,
        parents: &NamedParents,
        saved_anchor_slot: Slot,
    ) -> Result<(), RequestError> {
        for entry in self.store.list(anchors, None, None, usize::MAX)? {
            let Some(record) = self.store.find_at((entry.anchor_slot, entry.report_hash))? else {
                continue;
            };
            for hash in list_parents(&decode_guarantee(&record)?) {
                let expired_roots = self.store.expired_roots();
                let roots = Vec::from_iter(expired_roots.find_matched_roots(hash.0)?);
                if roots.is_empty() {
                    parents.add_parent(hash, entry.anchor_slot);
                } else {
                    expired_roots.add_matched_roots(hash.0, &roots, saved_anchor_slot);
                }
            }
        }
        Ok(())
    }

    /// Returns a check for each of `parents` that has a readable report.
    fn plan_checks(&self, parents: BTreeMap<WorkPackageHash, Slot>) -> Vec<Check> {
        let plan_check = |(hash, child_anchor_slot): (WorkPackageHash, Slot)| {
            let oldest = self.store.iterate_matches(Key::Package(hash.0), 0).ok()?.next()?.ok()?;
            let anchor_slot = oldest.entry.anchor_slot;
            Some(Check { hash, anchor_slot, child_anchor_slot, attempt_count: 0, due_slot: 0 })
        };
        parents.into_iter().filter_map(plan_check).collect()
    }

    fn find_held_guarantees(
        &self,
        hash: WorkPackageHash,
    ) -> Result<Vec<VerifiedGuarantee>, RequestError> {
        let mut guarantees = Vec::new();
        for (index, record) in self.store.iterate_matches(Key::Package(hash.0), 0)?.enumerate() {
            let record = record?;
            if index == MAX_REPORT_COUNT {
                return Err(Reason::Oversize.into());
            }
            if record.shard_index().is_some() {
                guarantees.push(decode_guarantee(&record)?);
            }
        }
        Ok(guarantees)
    }
}

impl Synchronizer {
    pub(super) async fn check_parents(self: Arc<Self>) {
        let (progress, pacer) = (&self.custody.progress, &Pacer::default());
        let (mut pending, mut rng) = (Vec::<Check>::new(), self.chain.create_rng("parents"));
        // An earlier process may have left checks undone, so its reports are searched, newest first.
        let mut unsearched = self.custody.catalog.store.get_anchor_slots();
        let step_slots =
            CORE_SLOTS_PER_SEARCH_STEP.div_ceil(self.chain.parameters().core_count().into());
        loop {
            let slot = self.chain.get_current_slot();
            // A backfill may store a child before its parent.
            if progress.get_first_synced_anchor(slot) == 0
                && let parents = { mem::take(&mut *self.custody.ingest.parents.0.lock()) }
                && !parents.is_empty()
            {
                let catalog = self.custody.catalog.clone();
                let mut checks =
                    run_blocking(Pool::Background, move || catalog.plan_checks(parents)).await;
                // All validators have the same checks, and must not ask the same holder at once.
                checks.shuffle(&mut rng);
                pending.extend(checks);
                pending.sort_by_key(|check| {
                    Reverse(check.child_anchor_slot.saturating_sub(check.anchor_slot))
                });
                let mut hashes = BTreeSet::new();
                pending.retain(|check| hashes.insert(check.hash));
                pending.truncate(MAX_PENDING_COUNT);
            }
            let settled_end = progress.get_settled_end();
            let is_due =
                |check: &mut Check| check.anchor_slot < settled_end && check.due_slot <= slot;
            let batch = Vec::from_iter(pending.extract_if(.., is_due).take(CONCURRENT_CHECK_COUNT));
            if batch.is_empty() && !unsearched.is_empty() {
                let start = unsearched.end.saturating_sub(step_slots);
                let (anchors, custody) =
                    (start..mem::replace(&mut unsearched.end, start), self.custody.clone());
                let saved_anchor_slot = self.get_oldest_anchor().saturating_add(1);
                let search = move || {
                    custody.catalog.find_unmatched_parents(
                        anchors,
                        &custody.ingest.parents,
                        saved_anchor_slot,
                    )
                };
                if let Err(error) = run_blocking(Pool::Background, search).await {
                    tracing::debug!(%error, "cannot search for unmatched parents");
                }
            }
            if batch.is_empty() {
                sleep(self.chain.parameters().slot_duration() / 2).await;
            }
            let results =
                join_all(batch.iter().map(|check| self.check_parent(check.hash, pacer))).await;
            for (check, result) in batch.into_iter().zip(results) {
                if result.is_err() && check.attempt_count + 1 < MAX_ATTEMPT_COUNT {
                    let due_slot = slot.saturating_add(1 << check.attempt_count);
                    pending.push(Check {
                        attempt_count: check.attempt_count + 1,
                        due_slot,
                        ..check
                    });
                }
            }
        }
    }

    /// Saves the roots of the held reports that match the package with `hash`.
    async fn check_parent(&self, hash: WorkPackageHash, pacer: &Pacer) -> Result<(), RequestError> {
        let (catalog, parameters) = (self.custody.catalog.clone(), self.chain.parameters());
        let closure = self.custody.seals.get_closure();
        let is_unsure = self.custody.seals.is_unsure_of(GuaranteeKey::Package(hash));
        let guarantees =
            run_blocking(Pool::Short, move || catalog.find_held_guarantees(hash)).await?;
        let options = FetchOptions {
            source: Source::Any,
            class: TrafficClass::Background,
            timeout: REPAIR_TIMEOUT,
        };
        let interval = self.get_request_interval() * REQUEST_RATE_DIVISOR;
        for guarantee in &guarantees {
            self.load.pace_background(1).await;
            pacer.wait_for_turn(interval).await;
            let package = self.recovery.fetch_package_header(guarantee, options).await.ok();
            // A package that exceeds the bundle's first shard costs a request for each of R shards.
            let shard_count = parameters.recovery_threshold();
            let shard_len = guarantee.report().package_spec.len as usize / shard_count;
            if package.as_ref().is_none_or(|package| package.encoded().len() > shard_len) {
                pacer.add_cost(interval * shard_count as u32);
            }
            let Some(package) = package else { continue };
            let mut roots = Vec::new();
            for matching in guarantees.iter().filter(|each| is_report_of(&package, each.report())) {
                // All matching reports have the package's anchor, so no other follows once that is closed.
                let slot = matching.anchor_slot();
                if slot >= closure.closed_end || is_unsure {
                    return Err(Reason::NotSynced.into());
                }
                roots.push(matching.segments_root().0);
            }
            // A child may be anchored in the next slot.
            let anchor_slot = self.get_oldest_anchor().saturating_add(1);
            self.custody.catalog.store.expired_roots().add_matched_roots(
                hash.0,
                &roots,
                anchor_slot,
            );
            return Ok(());
        }
        Err(Reason::NotFound.into())
    }
}
