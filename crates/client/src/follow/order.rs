//! The order of certified packages: by anchor slot, and within a slot each builder's exporters first.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use coreguard_protocol::{
    PeerDetails, Reason, Slot, VerifiedGuarantee,
    messages::{GuaranteeKey, ListPosition, SurveyRequest},
};
use coreguard_recovery::Error::{Expired, InvalidEncoding};
use coreguard_request::methods::{FindExpiredRoots, SurveyKey};
use futures::{FutureExt, StreamExt, stream};
use tokio::time::{Instant, sleep};

use super::get_slot_positions;
use crate::{
    Client, Error, RequestError, Source, client::REQUEST_TIMEOUT, status::MIN_STRAGGLER_WAIT,
};

pub(super) const MAX_CONCURRENT_FETCHES: usize = 32;

/// Certified packages that have not been returned yet.
#[derive(Default)]
pub(super) struct OrderedPackages {
    guarantees: VecDeque<VerifiedGuarantee>,
    positions: BTreeSet<ListPosition>,
}

/// Packages that are not ordered yet, each with the keys that it imports from.
struct PendingPackages(BTreeMap<ListPosition, (VerifiedGuarantee, BTreeSet<GuaranteeKey>)>);

impl OrderedPackages {
    /// A report does not name imported roots, so this fetches each package whose order is in doubt.
    pub async fn fetch(client: &Client, guarantees: Vec<VerifiedGuarantee>) -> Self {
        let mut counts = BTreeMap::<_, usize>::new();
        let get_groups = |guarantee: &VerifiedGuarantee| {
            let (slot, core) = (guarantee.anchor_slot(), Some(guarantee.core()));
            [
                (slot, None, None),
                (slot, core, None),
                (slot, core, Some(guarantee.report().authorizer_hash)),
            ]
        };
        for group in guarantees.iter().flat_map(get_groups) {
            *counts.entry(group).or_default() += 1;
        }
        let entries = guarantees.into_iter().map(|guarantee| {
            // An authorizer hash covers the core, so it tells builders apart only within one core.
            let [slot_count, core_count, builder_count] =
                get_groups(&guarantee).map(|group| counts[&group]);
            let is_in_doubt =
                (builder_count > 1 || slot_count > core_count) && guarantee.count_imports() > 0;
            async move {
                let keys = match is_in_doubt {
                    true => fetch_import_keys(client, &guarantee).await,
                    false => BTreeSet::new(),
                };
                (ListPosition::from(&guarantee), (guarantee, keys))
            }
        });
        let entries = stream::iter(Vec::from_iter(entries));
        let mut pending =
            PendingPackages(entries.buffer_unordered(MAX_CONCURRENT_FETCHES).collect().await);
        let mut ordered =
            Self { positions: pending.0.keys().copied().collect(), ..Self::default() };
        while let Some(guarantee) = pending.pop_next(client).await {
            ordered.guarantees.push_back(guarantee);
        }
        ordered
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
    async fn pop_next(&mut self, client: &Client) -> Option<VerifiedGuarantee> {
        let lowest = *self.0.keys().next()?;
        let first = (self.0.range(get_slot_positions(lowest.anchor_slot)))
            .map(|(&position, _)| position)
            .find(|&position| self.list_exporters(position, true).is_empty());
        let position = match first {
            Some(position) => position,
            None => self.break_cycle(client, lowest).boxed().await,
        };
        self.0.remove(&position).map(|(guarantee, _)| guarantee)
    }

    /// Packages with equal segments roots can appear to import from each other. Such a cycle is broken
    /// at an import by root, since one by package hash is certain, and preferably at one of a root
    /// that an earlier package has exported too.
    async fn break_cycle(&self, client: &Client, start: ListPosition) -> ListPosition {
        let cycle = self.find_chain_end(start, true);
        let others =
            self.0.range(get_slot_positions(start.anchor_slot)).map(|(&position, _)| position);
        let others = Vec::from_iter(others.filter(|position| !cycle.contains(position)));
        // An expired exporter comes second, since it may have expired before the import.
        for is_expired_counted in [false, true] {
            'importers: for &importer in cycle.iter().chain(&others) {
                let slot = importer.anchor_slot;
                for (key, _) in self.list_exporters(importer, true) {
                    if matches!(key, GuaranteeKey::Package(_))
                        || !self.is_exported_earlier(client, key, slot, is_expired_counted).await
                    {
                        continue 'importers;
                    }
                }
                return importer;
            }
        }
        self.find_chain_end(cycle[0], false)[0]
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

    /// Returns whether more than a third of the validators hold a package with `key` that is not
    /// pending, up to `anchor_slot`. With `is_expired_counted`, one that they have deleted counts too.
    /// It retries until two thirds answer.
    async fn is_exported_earlier(
        &self,
        client: &Client,
        key: GuaranteeKey,
        anchor_slot: Slot,
        is_expired_counted: bool,
    ) -> bool {
        let (parameters, request) =
            (client.parameters(), SurveyRequest { key, after: ListPosition::from_slot(0) });
        let is_earlier = |position: &ListPosition| {
            position.anchor_slot <= anchor_slot && !self.0.contains_key(position)
        };
        let (request, keys) = (&request, &vec![key]);
        let ask = |_, peer: PeerDetails| async move {
            // The survey comes first, because a root is saved before its package is deleted.
            let page = client.call::<SurveyKey>(peer.clone(), request).await?;
            let is_stored = page.iter().any(is_earlier);
            if is_stored || !is_expired_counted {
                return Ok(is_stored);
            }
            match client.call::<FindExpiredRoots>(peer, keys).await {
                // An earlier release has kept no roots.
                Err(RequestError::Refused(refusal)) if refusal.reason == Reason::Unsupported => {
                    Ok(false)
                }
                reply => reply.map(|roots| !roots.concat().is_empty()),
            }
        };
        loop {
            if let Ok(epoch) = client.fetch_latest_epoch().await {
                let deadline = Instant::now() + REQUEST_TIMEOUT;
                let replies =
                    client.recovery.ask_all(&epoch, MIN_STRAGGLER_WAIT, deadline, ask).await;
                let replies = Vec::from_iter(replies.into_iter().flatten().flatten());
                let holder_count = replies.iter().filter(|&&is_holder| is_holder).count();
                if replies.len() >= parameters.two_thirds() {
                    return holder_count >= parameters.confirmation_threshold();
                }
            }
            tracing::warn!("too few validators list the packages of {key}; retrying");
            sleep(parameters.slot_duration()).await;
        }
    }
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
