//! The order of certified packages: by anchor slot, and within a slot each builder's exporters first.

use std::collections::{BTreeMap, BTreeSet};

use coreguard_protocol::{
    VerifiedGuarantee,
    messages::{GuaranteeKey, ListPosition},
};
use futures::{StreamExt, stream};

use crate::Client;

const MAX_CONCURRENT_FETCHES: usize = 32;

/// Certified packages that have not been returned yet, each with the keys that it imports from.
#[derive(Default)]
pub(super) struct OrderedPackages(
    BTreeMap<ListPosition, (VerifiedGuarantee, BTreeSet<GuaranteeKey>)>,
);

impl OrderedPackages {
    /// A report does not name imported roots, so this fetches each package whose order is in doubt.
    pub async fn fetch(client: &Client, guarantees: Vec<VerifiedGuarantee>) -> Self {
        let get_group = |guarantee: &VerifiedGuarantee| {
            (guarantee.anchor_slot(), guarantee.report().authorizer_hash)
        };
        let mut group_sizes = BTreeMap::<_, usize>::new();
        for guarantee in &guarantees {
            *group_sizes.entry(get_group(guarantee)).or_default() += 1;
        }
        let entries = guarantees.into_iter().map(|guarantee| {
            let is_in_doubt =
                group_sizes[&get_group(&guarantee)] > 1 && guarantee.count_imports() > 0;
            async move {
                let mut keys = BTreeSet::new();
                if is_in_doubt && let Some(package) = client.find_package(&guarantee).await {
                    keys.extend(
                        package
                            .contents()
                            .import_specs()
                            .map(|import| GuaranteeKey::from(import.root)),
                    );
                }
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
        let independent = slot_entries.clone().find(|(position, (_, keys))| {
            let mut others = slot_entries.clone().filter(|(other, _)| other != position);
            keys.is_empty()
                || !others.any(|(_, (other, _))| keys.iter().any(|key| key.is_match(other)))
        });
        // Packages with equal segments roots can appear to import from each other.
        let position = independent.map_or(lowest, |(position, _)| *position);
        self.0.remove(&position).map(|(guarantee, _)| guarantee)
    }
}
