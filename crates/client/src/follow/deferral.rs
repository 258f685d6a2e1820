//! Defers a certified importer while its exporter is only guaranteed.
//!
//! An importer waits only for its own builder's packages, and only until their anchor slots are settled.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use coreguard_network::TrafficClass;
use coreguard_protocol::{
    ChainView, PeerDetails, Slot, VerifiedGuarantee,
    messages::{GuaranteeKey, ListPosition, ListRequest},
};
use coreguard_request::{Fanout, methods::ListGuarantees};
use futures::{FutureExt, StreamExt, future::join_all, stream};
use tokio::time::timeout;

use super::{
    Follower,
    cursor::has_builder,
    order::{ImportKeys, MAX_CONCURRENT_FETCHES, has_earlier_exporter},
};

/// Two of a group's three guarantors sign a report, so any two answers include a signer's.
const GROUP_ANSWER_COUNT: usize = 2;
const GROUP_TIMEOUT: Duration = Duration::from_secs(2);
/// The most guarantees that are copied from one guarantor, which can list any number of positions.
const MAX_COPIED_COUNT: usize = 64;
/// The most unknown keys that are looked up for one importer, which chooses their number.
const MAX_LOOKED_UP_KEY_COUNT: usize = 128;

impl Follower {
    /// Removes from `certified`, which are still candidates, those that import from an uncertified
    /// package that is not settled in `slot`, or from one that is removed. Returns the unsettled
    /// importers of a key for which it has found no package.
    pub(super) async fn defer_importers(
        &mut self,
        certified: &mut Vec<VerifiedGuarantee>,
        import_keys: &ImportKeys,
        slot: Slot,
    ) -> Vec<ListPosition> {
        let first_slot = self.client.parameters().get_settled_anchor_end(slot);
        let mut importers = certified.clone();
        importers.retain(|each| each.anchor_slot() >= first_slot && each.count_imports() > 0);
        let anchor_slots = importers.iter().map(VerifiedGuarantee::anchor_slot);
        let Some((min_slot, max_slot)) = anchor_slots.clone().min().zip(anchor_slots.max()) else {
            return Vec::new();
        };
        // The exporter of a pipelined importer may be in the previous slot.
        let min_slot = min_slot.saturating_sub(1);
        self.add_candidates(self.list_at_guarantors(min_slot, max_slot, slot).boxed().await);
        let unresolved = self.look_up_exporters(&importers, import_keys).boxed().await;
        let mut exporters = self.list_other_candidates(first_slot..Slot::MAX, certified);
        let (batch, mut is_direct) = (certified.clone(), true);
        while !exporters.is_empty() {
            let mut checks = Vec::new();
            for importer in &importers {
                let batch = is_direct.then_some(&batch[..]);
                checks.push(self.is_waiting(importer, import_keys, &exporters, batch).boxed());
            }
            let results: Vec<_> =
                stream::iter(checks).buffered(MAX_CONCURRENT_FETCHES).collect().boxed().await;
            (exporters, is_direct) = (Vec::new(), false);
            for index in (0..results.len()).rev().filter(|&index| results[index]) {
                certified.retain(|each| each.report_hash() != importers[index].report_hash());
                exporters.push(importers.remove(index));
            }
        }
        unresolved
    }

    /// Looks up the imports that no returned package or candidate exports, and adds the selected
    /// exporters to the candidates. Returns those of `importers` for which one is not found.
    ///
    /// A listing can miss an exporter, since even its signers list it only once they have stored a shard.
    async fn look_up_exporters(
        &mut self,
        importers: &[VerifiedGuarantee],
        import_keys: &ImportKeys,
    ) -> Vec<ListPosition> {
        let lookups = importers.iter().map(|each| self.find_exporters(each, import_keys).boxed());
        let lookups = stream::iter(Vec::from_iter(lookups)).buffered(MAX_CONCURRENT_FETCHES);
        let (results, mut unresolved): (Vec<_>, _) = (lookups.collect().boxed().await, Vec::new());
        let first_retained = match self.client.get_ledger_head() {
            Some(head) => head.get_complete_start(),
            None => self
                .client
                .parameters()
                .get_oldest_retained_anchor(self.client.recovery.get_retention_slot()),
        };
        for (importer, result) in importers.iter().zip(results) {
            if result.as_ref().is_none_or(|found| found.iter().any(Vec::is_empty)) {
                unresolved.push(importer.into());
            }
            let (mut exporters, filter) =
                (result.unwrap_or_default().concat(), self.cursor.filter());
            // Validators still store an expired exporter, which is before the start of a new cursor.
            exporters.retain(|each| {
                each.anchor_slot() >= first_retained
                    && filter.cores.contains(&each.core())
                    && filter.is_match(each)
                    && !self.is_known(&each.into())
            });
            self.add_candidates(exporters);
        }
        unresolved
    }

    /// Returns the other packages of each unknown key that `importer` imports, or `None` if there are too many keys.
    async fn find_exporters(
        &self,
        importer: &VerifiedGuarantee,
        import_keys: &ImportKeys,
    ) -> Option<Vec<Vec<VerifiedGuarantee>>> {
        let mappings = &importer.report().sr_lookup;
        let mut keys = match usize::from(importer.count_imports()) == mappings.len() {
            true => Vec::from_iter(mappings.iter().map(|&(hash, _)| GuaranteeKey::Package(hash))),
            false => Vec::from_iter(import_keys.fetch(&self.client, importer).await),
        };
        let is_other = |each: &VerifiedGuarantee| each.report_hash() != importer.report_hash();
        keys.retain(|key| {
            !self.returned.has_exporter(key)
                && !self.candidates.values().any(|each| key.is_match(each) && is_other(each))
        });
        if keys.len() > MAX_LOOKED_UP_KEY_COUNT {
            return None;
        }
        let lookup = self.client.recovery.find_claimed_guarantees(&keys, TrafficClass::Reads);
        let mut found = lookup.boxed().await;
        found.iter_mut().for_each(|exporters| exporters.retain(is_other));
        Some(found)
    }

    /// Returns those of `certified` that import from an uncertified package, or from one with a later
    /// anchor slot.
    ///
    /// Fetching an old package can cost its whole bundle. So an importer that is settled in `slot` is
    /// not compared with the later packages that the ledger has not certified first.
    pub(super) async fn list_overtaking_importers(
        &self,
        certified: &[VerifiedGuarantee],
        import_keys: &ImportKeys,
        slot: Slot,
    ) -> Vec<ListPosition> {
        let (parameters, heights) = (self.client.parameters(), &self.progress.heights);
        let positions = BTreeSet::from_iter(certified.iter().map(ListPosition::from));
        let mut checks = Vec::new();
        for importer in certified.iter().filter(|each| each.count_imports() > 0) {
            let (anchor_slot, height) = (importer.anchor_slot(), heights.get(&importer.into()));
            let is_settled = anchor_slot < parameters.get_settled_anchor_end(slot);
            let may_be_exporter = |position: &ListPosition| {
                let other_height = heights.get(position);
                let is_waiting = !positions.contains(position)
                    && (other_height.is_none() || position.anchor_slot <= anchor_slot);
                let is_certified_first = other_height.is_some() && other_height <= height;
                is_waiting
                    || position.anchor_slot > anchor_slot && (!is_settled || is_certified_first)
            };
            let end = ListPosition::from_slot(parameters.get_signing_window(anchor_slot).end);
            let exporters = (self.candidates.range(..end))
                .filter(|(position, other)| other.export_count() > 0 && may_be_exporter(position));
            let exporters = Vec::from_iter(exporters.map(|(_, other)| other));
            let check = async move {
                let is_importing =
                    self.is_importing(importer, import_keys, &exporters, Some(certified)).await;
                is_importing.then(|| ListPosition::from(importer))
            };
            checks.push(check.boxed());
        }
        let results: Vec<_> =
            stream::iter(checks).buffered(MAX_CONCURRENT_FETCHES).collect().boxed().await;
        results.into_iter().flatten().collect()
    }

    /// Returns the candidates of `anchor_slots` that are not in `certified`.
    fn list_other_candidates(
        &self,
        Range { start, end }: Range<Slot>,
        certified: &[VerifiedGuarantee],
    ) -> Vec<VerifiedGuarantee> {
        let positions = BTreeSet::from_iter(certified.iter().map(ListPosition::from));
        (self.candidates.range(ListPosition::from_slot(start)..ListPosition::from_slot(end)))
            .filter(|(position, _)| !positions.contains(position))
            .map(|(_, guarantee)| guarantee.clone())
            .collect()
    }

    /// Returns whether `importer` imports from one of its builder's `exporters`. Those are uncertified
    /// if there is a `certified_batch`, and otherwise deferred.
    async fn is_waiting(
        &self,
        importer: &VerifiedGuarantee,
        import_keys: &ImportKeys,
        exporters: &[VerifiedGuarantee],
        certified_batch: Option<&[VerifiedGuarantee]>,
    ) -> bool {
        let (client, slot) = (&self.client, importer.anchor_slot());
        let mut exporters = Vec::from_iter(exporters);
        exporters.retain(|each| each.anchor_slot() <= slot);
        if exporters.is_empty() {
            return false;
        }
        // An authorizer hash covers the core, so it tells builders apart only within one core.
        let builder = match exporters.iter().any(|each| each.core() != importer.core()) {
            true => client.find_builder(importer).await,
            false => None,
        };
        exporters.retain(|each| {
            each.report().authorizer_hash == importer.report().authorizer_hash
                || builder.is_some_and(|builder| has_builder(each, builder))
        });
        self.is_importing(importer, import_keys, &exporters, certified_batch).await
    }

    /// Returns whether `importer` imports from one of `exporters`. With a `certified_batch`, a root
    /// does not count if an earlier package has exported it too.
    async fn is_importing(
        &self,
        importer: &VerifiedGuarantee,
        import_keys: &ImportKeys,
        exporters: &[&VerifiedGuarantee],
        certified_batch: Option<&[VerifiedGuarantee]>,
    ) -> bool {
        let (client, slot) = (&self.client, importer.anchor_slot());
        if exporters.is_empty() {
            return false;
        }
        for key in import_keys.fetch(client, importer).await {
            if !exporters.iter().any(|each| key.is_match(each)) {
                continue;
            }
            // An uncertified package that repeats an earlier root may descend from `importer`.
            let (GuaranteeKey::SegmentsRoot(_), Some(batch)) = (key, certified_batch) else {
                return true;
            };
            if !batch.iter().any(|each| each.anchor_slot() < slot && key.is_match(each))
                && !has_earlier_exporter(client, &self.cursor, batch, key, slot).await
            {
                return true;
            }
        }
        false
    }

    /// Returns the unknown guarantees of the anchor slots `min_slot..=max_slot` that their guarantors
    /// list. Other validators list a package only once their shard has arrived.
    async fn list_at_guarantors(
        &self,
        min_slot: Slot,
        max_slot: Slot,
        current_slot: Slot,
    ) -> Vec<VerifiedGuarantee> {
        let (client, mut groups) = (&self.client, BTreeMap::new());
        for slot in min_slot..=current_slot.max(max_slot) {
            let epoch_index = client.parameters().get_epoch_index(slot);
            let Some(epoch) = client.schedule.get_epoch(epoch_index) else { continue };
            for &core in &self.cursor.filter().cores {
                let Some(group) = epoch.get_guarantors(core, slot) else { continue };
                let peers = group.map(|index| epoch.get_validator(index).to_peer());
                groups.insert((core, epoch_index, group), peers);
            }
        }
        let listings = groups.into_iter().map(|((core, ..), peers)| async move {
            let (core, end_slot) = (Some(core), max_slot.saturating_add(1));
            let request = ListRequest { first_slot: min_slot, end_slot, core, after: None };
            let copies = peers.map(|peer| {
                let copy = self.copy_unknown_guarantees(peer, request);
                async move { timeout(GROUP_TIMEOUT, copy).await.ok()? }.boxed()
            });
            Fanout::all(copies).collect_answers(GROUP_ANSWER_COUNT).boxed().await
        });
        join_all(listings).await.into_iter().flatten().flatten().collect()
    }

    async fn copy_unknown_guarantees(
        &self,
        peer: PeerDetails,
        request: ListRequest,
    ) -> Option<Vec<VerifiedGuarantee>> {
        let page = self.client.call::<ListGuarantees>(peer.clone(), &request).await.ok()?;
        let unknown = page.entries.iter().filter(|position| !self.is_known(position));
        let hashes = Vec::from_iter(unknown.take(MAX_COPIED_COUNT).map(|each| each.report_hash));
        if hashes.is_empty() {
            return Some(Vec::new());
        }
        let mut found =
            self.client.recovery.copy_guarantees(&peer, &hashes, TrafficClass::Reads).await.ok()?;
        // A liar can list a finished report under another anchor slot.
        found.retain(|each| {
            (request.first_slot..request.end_slot).contains(&each.anchor_slot())
                && !self.is_known(&each.into())
        });
        Some(found)
    }
}
