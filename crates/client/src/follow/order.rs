//! The order of certified packages: by anchor slot, and within a slot exporters first.
//!
//! If segments roots repeat, the follower traces up to 128 of them through the slot's other
//! certified packages. `is_order_uncertain` marks a package that may precede its exporter all the
//! same. For an import by root, it omits an exporter of a later slot that was also certified later,
//! unless the follower is live.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use coreguard_protocol::{
    PeerDetails, Reason, Slot, VerifiedGuarantee,
    messages::{GuaranteeKey, ListPosition, SurveyRequest},
};
use coreguard_recovery::Error::{Expired, InvalidEncoding};
use coreguard_request::methods::{FindDeletedExporter, SurveyKey};
use futures::{FutureExt, StreamExt, future::join_all, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{Cursor, ancestry::Ancestry, get_slot_positions};
use crate::{
    Client, Error, RequestError, Source, client::REQUEST_TIMEOUT, status::MIN_STRAGGLER_WAIT,
};

pub(super) const MAX_CONCURRENT_FETCHES: usize = 32;
/// The rank of an exporter that counts as preceding its importer. See [`History::rank_exporter`].
const MAX_EXPORTER_RANK: u8 = 5;
/// A lower rank belongs to an exporter that the follower returns after its importer.
const MIN_PRECEDING_RANK: u8 = 3;

/// Each traced key costs a survey of all validators. A count, unlike a timeout, gives every follower
/// the same order.
const MAX_TRACED_KEY_COUNT: usize = 128;
const MAX_CONCURRENT_SURVEYS: usize = 16;

/// Certified packages that have not been returned yet.
#[derive(Default)]
pub(super) struct OrderedPackages {
    guarantees: VecDeque<VerifiedGuarantee>,
    positions: BTreeSet<ListPosition>,
    /// Those that may precede a package that they import from.
    pub uncertain: BTreeSet<ListPosition>,
}

/// The import keys of the packages that one poll has fetched.
#[derive(Default)]
pub(super) struct ImportKeys(Mutex<BTreeMap<ListPosition, BTreeSet<GuaranteeKey>>>);

impl ImportKeys {
    /// As [`fetch_import_keys`].
    pub async fn fetch(
        &self,
        client: &Client,
        guarantee: &VerifiedGuarantee,
    ) -> BTreeSet<GuaranteeKey> {
        if let Some(keys) = self.0.lock().get(&guarantee.into()) {
            return keys.clone();
        }
        let keys = fetch_import_keys(client, guarantee).await;
        self.0.lock().insert(guarantee.into(), keys.clone());
        keys
    }
}

/// Packages that are not ordered yet, each with the keys that it imports from.
struct PendingPackages(BTreeMap<ListPosition, (VerifiedGuarantee, BTreeSet<GuaranteeKey>)>);

/// What a follower knows of the packages that are not pending.
struct History<'a> {
    client: &'a Client,
    cursor: &'a Cursor,
    /// The positions that are being ordered. Those that are no longer pending count as returned.
    batch: &'a BTreeSet<ListPosition>,
}

/// The packages of a key that are not pending.
enum Exporters {
    /// One of them has been deleted, or is finished and has an earlier slot.
    Earlier,
    Listed(Vec<VerifiedGuarantee>),
}

impl OrderedPackages {
    /// A report does not name imported roots, so this fetches each package whose order is in doubt.
    pub async fn fetch(
        client: &Client,
        cursor: &Cursor,
        guarantees: Vec<VerifiedGuarantee>,
        import_keys: &ImportKeys,
    ) -> Self {
        let mut counts = BTreeMap::<_, usize>::new();
        for guarantee in &guarantees {
            *counts.entry(guarantee.anchor_slot()).or_default() += 1;
        }
        let is_in_doubt = |guarantee: &VerifiedGuarantee| {
            counts[&guarantee.anchor_slot()] > 1 && guarantee.count_imports() > 0
        };
        let entries = guarantees.into_iter().map(|guarantee| {
            let is_in_doubt = is_in_doubt(&guarantee);
            async move {
                let keys = match is_in_doubt {
                    true => import_keys.fetch(client, &guarantee).await,
                    false => BTreeSet::new(),
                };
                (ListPosition::from(&guarantee), (guarantee, keys))
            }
        });
        let entries = stream::iter(Vec::from_iter(entries));
        let mut pending =
            PendingPackages(entries.buffer_unordered(MAX_CONCURRENT_FETCHES).collect().await);
        let unfetched =
            pending.0.iter().filter(|(_, (each, keys))| is_in_doubt(each) && keys.is_empty());
        let mut ordered = Self {
            guarantees: VecDeque::new(),
            positions: pending.0.keys().copied().collect(),
            uncertain: unfetched.map(|(&position, _)| position).collect(),
        };
        let history = History { client, cursor, batch: &ordered.positions };
        while let Some((guarantee, is_proven)) = pending.pop_next(&history).await {
            ordered.uncertain.extend((!is_proven).then(|| ListPosition::from(&guarantee)));
            ordered.guarantees.push_back(guarantee);
        }
        ordered
    }

    /// Marks as uncertain each package whose report maps a later one, or one of `unfinished`.
    pub fn mark_importers_by_hash<'a>(
        &mut self,
        unfinished: impl Iterator<Item = &'a VerifiedGuarantee>,
    ) {
        let get_mapping = |each: &VerifiedGuarantee| (each.package_hash(), each.segments_root());
        let mut later = BTreeSet::from_iter(unfinished.map(get_mapping));
        for guarantee in self.guarantees.iter().rev() {
            if guarantee.report().sr_lookup.iter().any(|mapping| later.contains(mapping)) {
                self.uncertain.insert(guarantee.into());
            }
            later.insert(get_mapping(guarantee));
        }
    }

    pub fn contains(&self, position: &ListPosition) -> bool {
        self.positions.contains(position)
    }

    pub fn get_lowest_position(&self) -> Option<ListPosition> {
        self.positions.first().copied()
    }

    pub fn pop_next(&mut self) -> Option<VerifiedGuarantee> {
        let guarantee = self.guarantees.pop_front()?;
        self.positions.remove(&(&guarantee).into());
        Some(guarantee)
    }
}

impl PendingPackages {
    /// Also returns whether no pending package can be the only exporter of one of its imports.
    async fn pop_next(&mut self, history: &History<'_>) -> Option<(VerifiedGuarantee, bool)> {
        let lowest = *self.0.keys().next()?;
        let first = (self.0.range(get_slot_positions(lowest.anchor_slot)))
            .map(|(&position, _)| position)
            .find(|&position| self.list_exporters(position, true).is_empty());
        let (position, is_proven) = match first {
            Some(position) => (position, true),
            None => self.break_cycle(history, lowest).boxed().await,
        };
        self.0.remove(&position).map(|(guarantee, _)| (guarantee, is_proven))
    }

    /// Packages with equal segments roots can appear to import from each other. Such a cycle is broken
    /// at an import by root, since one by package hash is certain, and preferably at one of a root
    /// that an earlier package has exported too. It also returns whether such an export is proven.
    async fn break_cycle(
        &self,
        history: &History<'_>,
        start: ListPosition,
    ) -> (ListPosition, bool) {
        let cycle = self.find_chain_end(start, true);
        let others =
            self.0.range(get_slot_positions(start.anchor_slot)).map(|(&position, _)| position);
        let others = Vec::from_iter(others.filter(|position| !cycle.contains(position)));
        let (mut best_rank, mut best_importers) = (1, Vec::new());
        'importers: for importer in [&cycle[..], &others].concat() {
            let mut rank = MAX_EXPORTER_RANK;
            for (key, _) in self.list_exporters(importer, true) {
                let GuaranteeKey::SegmentsRoot(_) = key else { continue 'importers };
                rank = rank.min(self.rank_exporters(history, key, importer.anchor_slot).await);
                if rank < best_rank {
                    continue 'importers;
                }
            }
            if rank == MAX_EXPORTER_RANK {
                return (importer, true);
            }
            if rank > best_rank {
                (best_rank, best_importers) = (rank, Vec::new());
            }
            best_importers.push(importer);
        }
        if best_importers.is_empty() {
            return (self.find_chain_end(cycle[0], false)[0], false);
        }
        let candidates = Vec::from_iter(best_importers.iter().map(|&importer| {
            self.list_exporters(importer, true).into_iter().map(|(key, _)| key).collect()
        }));
        let ancestry = self.trace_ancestry(history, &candidates, start.anchor_slot).await;
        let is_proven = best_rank >= MIN_PRECEDING_RANK && ancestry.has_proven(&candidates);
        (best_importers[ancestry.find_earliest(&candidates).unwrap_or(0)], is_proven)
    }

    /// Follows the keys of `candidates` through the other packages of `anchor_slot`, until those are
    /// proven to export all keys of one candidate, or [`MAX_TRACED_KEY_COUNT`] keys are traced.
    ///
    /// Any builder can add to an ancestry, by exporting one of its roots. So the next keys are those
    /// with the fewest imports on their path, and a package with thousands delays no narrower chain.
    async fn trace_ancestry(
        &self,
        history: &History<'_>,
        candidates: &[BTreeSet<GuaranteeKey>],
        anchor_slot: Slot,
    ) -> Ancestry {
        let mut queue = BTreeSet::from_iter(candidates.iter().flatten().map(|&key| (0, key)));
        let (mut ancestry, mut visited) = (Ancestry::default(), BTreeSet::new());
        while !ancestry.has_proven(candidates)
            && visited.len() < MAX_TRACED_KEY_COUNT
            && let Some(&(import_count, _)) = queue.first()
        {
            let batch = queue.extract_if(.., |&(count, _)| count == import_count);
            let batch = batch.map(|(_, key)| key).take(MAX_CONCURRENT_SURVEYS);
            let keys = Vec::from_iter(batch.filter(|&key| visited.insert(key)));
            let traces = keys.iter().map(|&key| self.trace_key(history, key, anchor_slot));
            for (&key, exporters) in keys.iter().zip(join_all(traces).boxed().await) {
                for import_keys in exporters {
                    let Some(import_keys) = import_keys else {
                        ancestry.incomplete_keys.insert(key);
                        continue;
                    };
                    let path_count = import_count + import_keys.len();
                    queue.extend(import_keys.iter().map(|&each| (path_count, each)));
                    ancestry.add_exporter(key, import_keys);
                }
            }
        }
        let untraced = queue.into_iter().map(|(_, key)| key).filter(|key| !visited.contains(key));
        ancestry.incomplete_keys.extend(untraced);
        ancestry
    }

    /// Returns the import keys of each package of `key` that is not pending, or `None` for one that is
    /// unknown. A package that starts a chain has no keys.
    async fn trace_key(
        &self,
        history: &History<'_>,
        key: GuaranteeKey,
        anchor_slot: Slot,
    ) -> Vec<Option<BTreeSet<GuaranteeKey>>> {
        let is_chain_start = |exporter: &VerifiedGuarantee| {
            !may_be_descendant(exporter, anchor_slot)
                || history.rank_exporter(exporter, anchor_slot) == MAX_EXPORTER_RANK
        };
        let exporters = match self.survey_exporters(history, key, anchor_slot).await {
            Exporters::Listed(listed) if !listed.iter().any(is_chain_start) => listed,
            _ => return vec![Some(BTreeSet::new())],
        };
        if exporters.is_empty() && !self.0.values().any(|(each, _)| key.is_match(each)) {
            return vec![None];
        }
        let import_keys = fetch_certified_import_keys(history.client, &exporters).await;
        import_keys.into_iter().map(|keys| Some(keys).filter(|keys| !keys.is_empty())).collect()
    }

    /// Follows exporters from `position`, and returns the last one, or the cycle that they form.
    fn find_chain_end(
        &self,
        mut position: ListPosition,
        is_root_counted: bool,
    ) -> Vec<ListPosition> {
        let mut chain = Vec::new();
        loop {
            if let Some(index) = chain.iter().position(|&each| each == position) {
                return chain.split_off(index);
            }
            chain.push(position);
            let exporters = self.list_exporters(position, is_root_counted);
            position = exporters.first().map_or(position, |&(_, exporter)| exporter);
        }
    }

    /// Returns the pending packages of its slot that `importer` appears to import from, with their keys.
    fn list_exporters(
        &self,
        importer: ListPosition,
        is_root_counted: bool,
    ) -> Vec<(GuaranteeKey, ListPosition)> {
        let keys = self.0[&importer].1.iter();
        let keys = keys.filter(|key| is_root_counted || matches!(key, GuaranteeKey::Package(_)));
        let exporters = keys.flat_map(|&key| {
            (self.0.range(get_slot_positions(importer.anchor_slot)))
                .filter(move |(_, (other, keys))| is_origin(key, other, keys))
                .map(move |(&position, _)| (key, position))
        });
        exporters.filter(|&(_, position)| position != importer).collect()
    }

    /// Returns the highest rank of a package that [`Self::survey_exporters`] finds, or else 0.
    async fn rank_exporters(
        &self,
        history: &History<'_>,
        key: GuaranteeKey,
        anchor_slot: Slot,
    ) -> u8 {
        let Exporters::Listed(mut exporters) =
            self.survey_exporters(history, key, anchor_slot).await
        else {
            return MAX_EXPORTER_RANK;
        };
        let hashes = BTreeSet::from_iter(self.0.values().map(|(each, _)| each.package_hash()));
        // One that imports from a pending package by hash is newer than that.
        exporters
            .retain(|each| each.report().sr_lookup.iter().all(|(hash, _)| !hashes.contains(hash)));
        exporters.iter().map(|each| history.rank_exporter(each, anchor_slot)).max().unwrap_or(0)
    }

    /// Finds the packages of `key` that are not pending, were retained in `anchor_slot`, and that more
    /// than a third of the validators hold or held. It retries until two thirds answer.
    async fn survey_exporters(
        &self,
        history: &History<'_>,
        key: GuaranteeKey,
        anchor_slot: Slot,
    ) -> Exporters {
        let (client, parameters) = (history.client, history.client.parameters());
        // A guarantor's clock may still be in the previous slot.
        let first_slot = parameters.get_oldest_retained_anchor(anchor_slot.saturating_sub(1));
        let request = &SurveyRequest { key, after: ListPosition::from_slot(first_slot) };
        let is_earlier = |position: &ListPosition| {
            position.anchor_slot < anchor_slot && history.is_finished(position)
        };
        let ask = |_, peer: PeerDetails| async move {
            // The survey comes first, because a root is saved before its package is deleted.
            let page = client.call::<SurveyKey>(peer.clone(), request).await?;
            let positions = BTreeSet::from_iter(page.iter().copied().filter(|position| {
                position.anchor_slot <= anchor_slot && !self.0.contains_key(position)
            }));
            if positions.iter().any(is_earlier) {
                return Ok((true, positions));
            }
            let GuaranteeKey::SegmentsRoot(root) = key else { return Ok((false, positions)) };
            match client.call::<FindDeletedExporter>(peer, &root).await {
                // An earlier release has kept no roots.
                Err(RequestError::Refused(refusal)) if refusal.reason == Reason::Unsupported => {
                    Ok((false, positions))
                }
                reply => reply.map(|slot| (slot >= Some(first_slot), positions)),
            }
        };
        loop {
            if let Ok(epoch) = client.fetch_latest_epoch().await {
                let deadline = Instant::now() + REQUEST_TIMEOUT;
                let replies = client
                    .recovery
                    .query_all_validators(&epoch, MIN_STRAGGLER_WAIT, deadline, ask)
                    .await;
                let replies = Vec::from_iter(replies.into_iter().flatten().flatten());
                if replies.len() >= parameters.two_thirds()
                    && let Ok(exporters) = history.find_exporters(replies).await
                {
                    return exporters;
                }
            }
            tracing::warn!("too few validators list the packages of {key}; retrying");
            sleep(parameters.slot_duration()).await;
        }
    }
}

impl History<'_> {
    fn is_finished(&self, position: &ListPosition) -> bool {
        self.cursor.is_finished(position) || self.batch.contains(position)
    }

    /// Each of `replies` says whether a validator knows a deleted exporter or a finished one before
    /// the pending slot, and has the exporters that it holds.
    async fn find_exporters(
        &self,
        replies: Vec<(bool, BTreeSet<ListPosition>)>,
    ) -> Result<Exporters, Error> {
        let threshold = self.client.parameters().confirmation_threshold();
        if replies.iter().filter(|(has_earlier, _)| *has_earlier).count() >= threshold {
            return Ok(Exporters::Earlier);
        }
        let mut holder_counts = BTreeMap::<_, usize>::new();
        for position in replies.into_iter().flat_map(|(_, positions)| positions) {
            *holder_counts.entry(position).or_default() += 1;
        }
        holder_counts.retain(|_, count| *count >= threshold);
        self.client.find_listed(holder_counts.into_keys().collect()).await.map(Exporters::Listed)
    }

    /// Returns how surely `exporter` precedes the pending packages of `anchor_slot`, from 1 up. One of
    /// that slot may be newer than they are, and a selected, unfinished one is returned after them.
    fn rank_exporter(&self, exporter: &VerifiedGuarantee, anchor_slot: Slot) -> u8 {
        let filter = self.cursor.filter();
        let is_selected = filter.cores.contains(&exporter.core()) && filter.is_match(exporter);
        if is_selected && self.is_finished(&exporter.into()) {
            return MAX_EXPORTER_RANK;
        }
        let is_same_slot = exporter.anchor_slot() == anchor_slot;
        MAX_EXPORTER_RANK
            - 2 * u8::from(is_selected)
            - u8::from(is_same_slot)
            - u8::from(may_be_descendant(exporter, anchor_slot))
    }
}

/// Returns whether a package of `key` surely precedes those of `pending` that have `anchor_slot`.
pub(super) async fn has_earlier_exporter(
    client: &Client,
    cursor: &Cursor,
    pending: &[VerifiedGuarantee],
    key: GuaranteeKey,
    anchor_slot: Slot,
) -> bool {
    let entries = pending.iter().map(|each| (each.into(), (each.clone(), BTreeSet::new())));
    let pending = PendingPackages(entries.collect());
    let history = History { client, cursor, batch: &BTreeSet::new() };
    pending.rank_exporters(&history, key, anchor_slot).await == MAX_EXPORTER_RANK
}

fn may_be_descendant(exporter: &VerifiedGuarantee, anchor_slot: Slot) -> bool {
    exporter.anchor_slot() == anchor_slot && exporter.count_imports() > 0
}

/// Returns whether `key` names `guarantee`, and is not a root that it has itself imported.
fn is_origin(
    key: GuaranteeKey,
    guarantee: &VerifiedGuarantee,
    import_keys: &BTreeSet<GuaranteeKey>,
) -> bool {
    let mut mappings = guarantee.report().sr_lookup.iter();
    key.is_match(guarantee)
        && !import_keys.contains(&key)
        && !mappings.any(|&(_, root)| key == GuaranteeKey::SegmentsRoot(root))
}

/// Returns the import keys of each of `guarantees`. One that is not known to be certified gets none,
/// since its package may never arrive.
async fn fetch_certified_import_keys(
    client: &Client,
    guarantees: &[VerifiedGuarantee],
) -> Vec<BTreeSet<GuaranteeKey>> {
    let results = loop {
        match client.check_certified(guarantees).boxed().await {
            Ok(results) => break results,
            Err(error) => tracing::warn!("{error}; retrying, since the exporters decide the order"),
        }
        sleep(client.parameters().slot_duration()).await;
    };
    let fetches = guarantees.iter().zip(results).map(|(guarantee, is_certified)| async move {
        match is_certified {
            Some(true) => fetch_import_keys(client, guarantee).await,
            _ => BTreeSet::new(),
        }
    });
    stream::iter(Vec::from_iter(fetches)).buffered(MAX_CONCURRENT_FETCHES).collect().boxed().await
}

/// Returns the keys that the package of `guarantee` imports from. It retries until the package
/// arrives, has expired, or is proven not to be in the bundle.
async fn fetch_import_keys(
    client: &Client,
    guarantee: &VerifiedGuarantee,
) -> BTreeSet<GuaranteeKey> {
    loop {
        let fetch = async {
            let options = client.prepare_read([guarantee], Source::Any).await?;
            Ok(client.recovery.fetch_package_header(guarantee, options).await?)
        };
        match fetch.boxed().await {
            Ok(package) => {
                return package
                    .contents()
                    .import_specs()
                    .map(|import| import.root.into())
                    .collect();
            }
            Err(Error::Recovery(Expired { .. } | InvalidEncoding { .. })) => {
                return BTreeSet::new();
            }
            Err(error) => tracing::warn!("{error}; retrying, since its imports decide the order"),
        }
        sleep(client.parameters().slot_duration()).await;
    }
}
