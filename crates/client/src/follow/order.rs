//! The order of certified packages: by anchor slot, and within a slot each builder's exporters first.

use std::collections::{BTreeMap, BTreeSet};

use coreguard_protocol::{
    VerifiedGuarantee,
    messages::{GuaranteeKey, ListPosition},
};
use coreguard_recovery::Error::{Expired, InvalidEncoding};
use futures::{FutureExt, StreamExt, stream};
use tokio::time::sleep;

use crate::{Client, Error, Source};

const MAX_CONCURRENT_FETCHES: usize = 32;

/// Certified packages that have not been returned yet, each with the keys that it imports from.
#[derive(Default)]
pub(super) struct OrderedPackages(
    BTreeMap<ListPosition, (VerifiedGuarantee, BTreeSet<GuaranteeKey>)>,
);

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
        Self(entries.buffer_unordered(MAX_CONCURRENT_FETCHES).collect().await)
    }

    pub fn contains(&self, position: &ListPosition) -> bool {
        self.0.contains_key(position)
    }

    pub fn get_lowest_position(&self) -> Option<ListPosition> {
        self.0.keys().next().copied()
    }

    pub fn pop_next(&mut self) -> Option<VerifiedGuarantee> {
        let lowest = self.get_lowest_position()?;
        let slot_entries =
            self.0.iter().take_while(|(position, _)| position.anchor_slot == lowest.anchor_slot);
        let find_exporter = |importer: ListPosition, is_root_counted: bool| {
            let keys = self.0[&importer].1.iter();
            let keys =
                keys.filter(|key| is_root_counted || matches!(key, GuaranteeKey::Package(_)));
            let mut exporters = keys.flat_map(|&key| {
                slot_entries.clone().filter(move |(_, (other, keys))| is_origin(key, other, keys))
            });
            exporters.find_map(|(&position, _)| (position != importer).then_some(position))
        };
        let mut positions = slot_entries.clone().map(|(&position, _)| position);
        let mut position =
            positions.find(|&each| find_exporter(each, true).is_none()).unwrap_or(lowest);
        // Packages with equal segments roots can appear to import from each other. Such a cycle is
        // broken at an import by root, since one by package hash is certain.
        for is_root_counted in [true, false] {
            let mut visited = BTreeSet::new();
            while visited.insert(position) {
                position = find_exporter(position, is_root_counted).unwrap_or(position);
            }
        }
        self.0.remove(&position).map(|(guarantee, _)| guarantee)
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
