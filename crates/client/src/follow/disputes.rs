//! Decides between certified reports with one anchor slot and package hash, which only colluding
//! guarantors can cause.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
};

use coreguard_protocol::{
    Slot, VerifiedGuarantee, WorkPackageHash,
    hex::to_hex,
    messages::{GuaranteeKey, ListPosition},
};
use coreguard_refine::BuiltinRefiner;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};

use super::{Cursor, repetitions::check_repetitions};
use crate::{Client, Error, listing::MAX_CONCURRENT_LISTINGS};

type PackageKey = (Slot, WorkPackageHash);

/// The packages that a follower has returned, in the slots that can still gain a report.
pub(super) struct ReturnedPackages {
    /// Where the follower started. It has the report hashes of earlier runs, but no package hashes.
    initial_cursor: Cursor,
    keys: BTreeSet<PackageKey>,
    /// The keys by which they can be imported, each with its last anchor slot.
    export_keys: BTreeMap<GuaranteeKey, Slot>,
}

/// What a follower does with newly certified reports. It tries the remaining ones again.
#[derive(Default)]
pub(super) struct Selection {
    pub accepted: Vec<VerifiedGuarantee>,
    /// Those of `accepted` whose package has another certified report.
    pub disputed: BTreeSet<ListPosition>,
    /// Reports that are proven false.
    pub rejected: Vec<VerifiedGuarantee>,
}

impl ReturnedPackages {
    pub fn new(initial_cursor: Cursor) -> Self {
        Self { initial_cursor, keys: BTreeSet::new(), export_keys: BTreeMap::new() }
    }

    pub fn insert(&mut self, guarantee: &VerifiedGuarantee) {
        self.keys.insert(get_key(guarantee));
        self.export_keys
            .extend(list_export_keys(guarantee).map(|key| (key, guarantee.anchor_slot())));
    }

    pub fn has_exporter(&self, key: &GuaranteeKey) -> bool {
        self.export_keys.contains_key(key)
    }

    /// Forgets the slots in which `cursor` has finished every position.
    pub fn remove_finished_slots(&mut self, cursor: &Cursor) {
        self.export_keys.retain(|_, slot| *slot >= cursor.boundary.anchor_slot);
        self.keys.retain(|&(slot, _)| {
            slot >= cursor.boundary.anchor_slot
                || cursor.undecided.range(super::get_slot_positions(slot)).next().is_some()
        });
    }

    /// Audits those of `certified` that share their package with each other or with a returned one.
    /// It first rejects those that repeat the hash of another slot's package.
    pub async fn select_reports(
        &self,
        client: &Client,
        certified: Vec<VerifiedGuarantee>,
    ) -> Result<Selection, Error> {
        let earlier_keys = self.fetch_earlier_keys(client, &certified).await?;
        let mut selection = check_repetitions(client, &certified).boxed().await?;
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for guarantee in mem::take(&mut selection.accepted) {
            groups.entry(get_key(&guarantee)).or_default().push(guarantee);
        }
        for (key, group) in groups {
            if group.len() == 1 && !self.keys.contains(&key) && !earlier_keys.contains(&key) {
                selection.accepted.extend(group);
                continue;
            }
            tracing::warn!(
                "package {} is disputed: it has several certified reports",
                to_hex(&key.1)
            );
            if let Err(error) = selection.audit_group(client, group).boxed().await {
                tracing::warn!("{error}; retrying the audit");
            }
        }
        Ok(selection)
    }

    /// Returns the packages that earlier runs returned in the anchor slots of `guarantees`.
    async fn fetch_earlier_keys(
        &self,
        client: &Client,
        guarantees: &[VerifiedGuarantee],
    ) -> Result<BTreeSet<PackageKey>, Error> {
        let cursor = &self.initial_cursor;
        let (mut positions, mut passed_slots) = (BTreeSet::new(), BTreeSet::new());
        for guarantee in guarantees {
            let slot = guarantee.anchor_slot();
            positions.extend(cursor.finished.range(super::get_slot_positions(slot)));
            if ListPosition::from_slot(slot) < cursor.boundary {
                passed_slots.insert((guarantee.core(), slot));
            }
        }
        let mut requests = vec![client.find_listed(positions).boxed()];
        for (core, slot) in passed_slots {
            requests.push(client.list_guarantees(core, slot..slot.saturating_add(1)).boxed());
        }
        let mut found: Vec<_> = stream::iter(requests)
            .buffer_unordered(MAX_CONCURRENT_LISTINGS)
            .try_concat()
            .boxed()
            .await?;
        found.retain(|other| cursor.is_finished(&other.into()) && cursor.filter().is_match(other));
        Ok(found.iter().map(get_key).collect())
    }
}

impl Selection {
    /// Adds the reports of one disputed package, or none if an audit has to be repeated.
    async fn audit_group(
        &mut self,
        client: &Client,
        group: Vec<VerifiedGuarantee>,
    ) -> Result<(), Error> {
        let mut accepted = BTreeSet::new();
        for guarantee in &group {
            match client.audit(guarantee, Arc::new(BuiltinRefiner)).await {
                Ok(audit) if audit.find_unverified_mapping().is_none() => {
                    accepted = [ListPosition::from(guarantee)].into();
                    break;
                }
                Err(error) if error.is_guarantor_fault() => {}
                Err(error) if client.is_audit_retriable(guarantee, &error) => return Err(error),
                // It may be the correct report.
                Ok(_) | Err(_) => _ = accepted.insert(guarantee.into()),
            }
        }
        for guarantee in group {
            let is_accepted = accepted.contains(&(&guarantee).into());
            (if is_accepted { &mut self.accepted } else { &mut self.rejected }).push(guarantee);
        }
        self.disputed.extend(accepted);
        Ok(())
    }
}

fn list_export_keys(guarantee: &VerifiedGuarantee) -> [GuaranteeKey; 2] {
    [
        GuaranteeKey::Package(guarantee.package_hash()),
        GuaranteeKey::SegmentsRoot(guarantee.segments_root()),
    ]
}

fn get_key(guarantee: &VerifiedGuarantee) -> PackageKey {
    (guarantee.anchor_slot(), guarantee.package_hash())
}
