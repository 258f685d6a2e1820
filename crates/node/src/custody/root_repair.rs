//! Copies the roots of expired packages that this validator has missed or lost.
//!
//! Audits need only the roots on which a retained package depends. Each is adopted by the rule that
//! a reader applies, so a copy confirms no root that the original holders did not.
//! See `journal/bugs/outage-after-refills-stalls-audit.md`.

use std::{collections::BTreeSet, mem, ops::Range, sync::Arc};

use coreguard_network::TrafficClass;
use coreguard_protocol::{
    Reason, SegmentTreeRoot, Slot, VerifiedGuarantee, codec,
    messages::{ExpiredKey, GuaranteeKey, MAX_EXPIRED_KEYS},
};
use coreguard_recovery::{ExpiredRootTally, FetchOptions, Source};
use coreguard_request::methods::FindExpiredRoots;
use coreguard_runtime::{Pool, run_blocking};
use futures::{StreamExt, stream};
use tokio::time::sleep;

use super::{
    Beneficiary, Catalog, Synchronizer,
    catalog::to_store_key,
    parents::{CORE_SLOTS_PER_SEARCH_STEP, MAX_REPORT_COUNT, iterate_parent_hashes},
    progress::ROOT_REPAIR_STATE,
    revision::CONCURRENT_QUERY_COUNT,
    transfers::Pacer,
};
use crate::{
    request::RequestError,
    timing::{PEER_REQUEST_TIMEOUT, REPAIR_TIMEOUT},
};

/// The delay between attempts doubles from one slot.
const MAX_ATTEMPT_COUNT: u32 = 16;
/// The dependencies of several packages share a poll, and one package can have 3,072.
const MAX_BUFFERED_KEY_COUNT: usize = 1_024;
const FETCH_OPTIONS: FetchOptions = FetchOptions {
    source: Source::Any,
    class: TrafficClass::Background,
    timeout: PEER_REQUEST_TIMEOUT,
};

#[derive(Clone, Copy)]
enum DependencyKind {
    /// A report lists these.
    PackageHash,
    /// Only the package lists these, and its fetch can cost as much as the repair of a shard.
    SegmentsRoot,
}

enum RootState {
    Held,
    /// The package is retained, and its shard may still be repaired.
    AwaitsShard,
    Missing,
}

impl Catalog {
    fn get_root_state(
        &self,
        key: GuaranteeKey,
        oldest_anchor: Slot,
    ) -> Result<RootState, RequestError> {
        let (key, mut state) = (to_store_key(key), RootState::Missing);
        // Records come first, because their roots are saved before they are deleted.
        for record in self.store.iterate_matches(key, 0)?.take(MAX_REPORT_COUNT) {
            let record = record?;
            if record.shard_index().is_some() {
                return Ok(RootState::Held);
            } else if record.entry.anchor_slot >= oldest_anchor {
                state = RootState::AwaitsShard;
            }
        }
        let is_saved = !self.store.expired_roots().find_roots(&[key])?[0].is_empty();
        Ok(if is_saved { RootState::Held } else { state })
    }

    /// Saves the `confirmed` roots of packages that are anchored up to `max_anchor_slot`.
    fn save_confirmed_roots(
        &self,
        confirmed: Vec<(ExpiredKey, SegmentTreeRoot)>,
        max_anchor_slot: Slot,
    ) -> Result<(), RequestError> {
        let roots = confirmed.into_iter().map(|(key, root)| match key {
            ExpiredKey::Package { hash, core, anchor_slot } => {
                (root.0, Some((hash.0, core, anchor_slot)))
            }
            ExpiredKey::SegmentsRoot(_) => (root.0, None),
        });
        Ok(self.store.expired_roots().save_confirmed(roots, max_anchor_slot)?)
    }
}

impl Synchronizer {
    pub(super) async fn repair_expired_roots(self: Arc<Self>) {
        let has_gap = || !self.is_history_synced() && self.has_unclosed_expired_slots();
        // In the first retention period, an empty disk has no unclosed expired slot, but a parent can
        // still expire before its shard is repaired. A start in slot 0 has missed no package.
        let has_missed_all_slots =
            self.custody.seals.get_closure().closed_end == 0 && self.chain.get_current_slot() > 0;
        if !self.custody.progress.is_root_repair_pending && !has_missed_all_slots {
            self.wait_until(has_gap).await;
        }
        loop {
            self.save_pending_state(true).await;
            self.wait_until(|| self.is_history_synced()).await;
            tokio::select! {
                biased;
                () = self.wait_until(has_gap) => continue,
                () = Box::pin(self.repair_all_roots()) => {}
            }
            tracing::info!("the repair of expired roots has ended");
            self.save_pending_state(false).await;
            self.wait_until(has_gap).await;
        }
    }

    fn is_history_synced(&self) -> bool {
        self.custody.progress.get_first_synced_anchor(self.chain.get_current_slot()) == 0
    }

    /// Holds for an empty disk once a slot has expired, and after an absence of a retention period.
    fn has_unclosed_expired_slots(&self) -> bool {
        self.custody.seals.get_closure().closed_end < self.get_oldest_anchor()
    }

    async fn wait_until(&self, condition: impl Fn() -> bool) {
        while !condition() {
            sleep(self.chain.parameters().slot_duration() / 2).await;
        }
    }

    async fn save_pending_state(&self, is_pending: bool) {
        let files = self.custody.catalog.store.files().clone();
        let save = move || files.write_state(ROOT_REPAIR_STATE, &codec::encode(&is_pending));
        if let Err(error) = run_blocking(Pool::Short, save).await {
            tracing::warn!(%error, is_pending, "cannot save the state of the root repair");
        }
    }

    async fn repair_all_roots(&self) {
        let get_anchor_end = || self.custody.catalog.store.get_anchor_slots().end;
        let (pacer, synced_end) = (&Pacer::default(), get_anchor_end());
        // A parent can also expire while its shard waits for repair, and have a later child.
        let repair_after_shards = async {
            self.wait_until(|| {
                !self.inventory.has_missing_before(synced_end)
                    || self.get_custody_status().missing_shard_count == 0
            })
            .await;
            let end = get_anchor_end();
            tokio::join!(
                biased;
                self.repair_roots(synced_end..end, DependencyKind::PackageHash, pacer),
                self.repair_roots(0..end, DependencyKind::SegmentsRoot, pacer),
            );
        };
        tokio::join!(
            biased;
            self.repair_roots(0..synced_end, DependencyKind::PackageHash, pacer),
            repair_after_shards,
        );
    }

    /// Repairs the dependencies of the retained packages in `anchors`, newest package first.
    async fn repair_roots(&self, anchors: Range<Slot>, kind: DependencyKind, pacer: &Pacer) {
        let parameters = self.chain.parameters();
        let step_slots = CORE_SLOTS_PER_SEARCH_STEP.div_ceil(parameters.core_count().into());
        let first_stored = self.custody.catalog.store.get_anchor_slots().start;
        let starts = (anchors.start.max(first_stored)..anchors.end).step_by(step_slots as usize);
        let mut steps = Vec::from_iter(
            starts.rev().map(|start| start..start.saturating_add(step_slots).min(anchors.end)),
        );
        for attempt_index in 0..MAX_ATTEMPT_COUNT {
            for step in mem::take(&mut steps) {
                if step.end > self.get_first_repaired_anchor()
                    && let Err(error) = self.repair_root_step(step.clone(), kind, pacer).await
                {
                    tracing::debug!(%error, anchors = ?step, "cannot repair all expired roots");
                    steps.push(step);
                }
            }
            if steps.is_empty() {
                break;
            }
            sleep(parameters.slot_duration() * (1 << attempt_index)).await;
        }
    }

    /// Fails if another attempt could confirm a further root. One failed key does not stop the others.
    async fn repair_root_step(
        &self,
        anchors: Range<Slot>,
        kind: DependencyKind,
        pacer: &Pacer,
    ) -> Result<(), RequestError> {
        self.pace_root_requests(1, pacer).await;
        let catalog = self.custody.catalog.clone();
        let list_children = move || {
            let mut children = Vec::new();
            let add_child = |child: VerifiedGuarantee| {
                let has_dependency = match kind {
                    DependencyKind::PackageHash => iterate_parent_hashes(&child).next().is_some(),
                    DependencyKind::SegmentsRoot => {
                        child.report().results.iter().any(|result| result.refine_load.imports > 0)
                    }
                };
                children.extend(has_dependency.then_some(child));
            };
            catalog.visit_readable_reports(anchors, add_child).map(|()| children)
        };
        let children = run_blocking(Pool::Background, list_children).await?;
        let (mut keys, mut result) = (BTreeSet::new(), Ok(()));
        for (index, child) in children.iter().enumerate() {
            let dependencies = self.fetch_dependencies(child, kind, pacer).await;
            result = result.and(dependencies.map(|dependencies| keys.extend(dependencies)));
            if keys.len() >= MAX_BUFFERED_KEY_COUNT || index + 1 == children.len() {
                result = result.and(self.repair_keys(mem::take(&mut keys), pacer).await);
            }
        }
        result
    }

    async fn fetch_dependencies(
        &self,
        child: &VerifiedGuarantee,
        kind: DependencyKind,
        pacer: &Pacer,
    ) -> Result<Vec<GuaranteeKey>, RequestError> {
        if let DependencyKind::PackageHash = kind {
            return Ok(iterate_parent_hashes(child).map(GuaranteeKey::Package).collect());
        }
        // The fetch may have to decode the bundle.
        self.pace_root_requests(self.chain.parameters().recovery_threshold(), pacer).await;
        self.bandwidth.acquire(Beneficiary::Own, child.report().package_spec.len as usize).await;
        let options = FetchOptions { timeout: REPAIR_TIMEOUT, ..FETCH_OPTIONS };
        let package = self.recovery.fetch_package_header(child, options).await;
        let mut keys = package.or(Err(Reason::NotFound))?.list_dependencies();
        keys.retain(|key| matches!(key, GuaranteeKey::SegmentsRoot(_)));
        Ok(keys)
    }

    async fn repair_keys(
        &self,
        keys: BTreeSet<GuaranteeKey>,
        pacer: &Pacer,
    ) -> Result<(), RequestError> {
        let (catalog, oldest_anchor) = (self.custody.catalog.clone(), self.get_oldest_anchor());
        let get_state = move |key| (key, catalog.get_root_state(key, oldest_anchor));
        let list_states = move || Vec::from_iter(keys.into_iter().map(get_state));
        let (mut missing_keys, mut result) = (Vec::new(), Ok(()));
        for (key, state) in run_blocking(Pool::Background, list_states).await {
            match state {
                Ok(RootState::Held) => {}
                Ok(RootState::AwaitsShard) => result = Err(Reason::NotSynced.into()),
                Ok(RootState::Missing) => match self.fetch_expired_key(key, pacer).await {
                    Some(key) => missing_keys.push(key),
                    None => result = Err(Reason::NotFound.into()),
                },
                Err(error) => result = Err(error),
            }
        }
        for batch in missing_keys.chunks(MAX_EXPIRED_KEYS) {
            result = result.and(self.copy_roots(batch, pacer).await);
        }
        result
    }

    async fn fetch_expired_key(&self, key: GuaranteeKey, pacer: &Pacer) -> Option<ExpiredKey> {
        if let GuaranteeKey::Package(hash) = key {
            let holder_count = self.chain.parameters().list_parent_holders(hash).len();
            self.pace_root_requests(holder_count, pacer).await;
        }
        self.recovery.fetch_expired_key(key, FETCH_OPTIONS).await.ok()?
    }

    /// Saves the roots of `keys` that peers confirm. Fails if the silent ones could confirm another.
    async fn copy_roots(&self, keys: &[ExpiredKey], pacer: &Pacer) -> Result<(), RequestError> {
        let (parameters, request) = (self.chain.parameters(), &keys.to_vec());
        self.pace_root_requests(parameters.validator_count.into(), pacer).await;
        if !self.peers.is_roster_current().await {
            return Err(Reason::UnknownEpoch.into());
        }
        let mut queries = Vec::new();
        for peer in self.peers.sample(&mut self.chain.create_rng("expired roots")) {
            queries.push(async move { self.peers.call::<FindExpiredRoots>(&peer, request).await });
        }
        let mut replies = stream::iter(queries).buffer_unordered(CONCURRENT_QUERY_COUNT);
        let mut tally = ExpiredRootTally::new(parameters, keys);
        while tally.iterate_roots().any(|root| root.is_none())
            && let Some(reply) = replies.next().await
        {
            if let Ok(reply) = reply {
                tally.add_reply(&reply);
            }
        }
        drop(replies);
        let roots = keys.iter().zip(tally.iterate_roots());
        let confirmed = Vec::from_iter(roots.filter_map(|(&key, root)| Some((key, root?))));
        if !confirmed.is_empty() {
            // A peer also names the roots that expire in the next slot.
            let (catalog, max_anchor_slot) =
                (self.custody.catalog.clone(), self.get_oldest_anchor());
            let save = move || catalog.save_confirmed_roots(confirmed, max_anchor_slot);
            run_blocking(Pool::Background, save).await?;
        }
        tally.find_unmet_quorum().map_or(Ok(()), |_| Err(Reason::NotSynced.into()))
    }

    async fn pace_root_requests(&self, request_count: usize, pacer: &Pacer) {
        self.load.pace_background(request_count).await;
        let cost = self.chain.timing.poll_query_interval * request_count as u32;
        pacer.wait_for_turn(cost).await;
    }
}
