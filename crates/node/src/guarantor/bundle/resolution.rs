//! Ties a package's imports and prerequisites to guarantees that this validator verified itself.

use std::collections::BTreeMap;

use coreguard_network::TrafficClass;
use coreguard_protocol::{
    Mappings, Reason, SegmentId, SegmentTreeRoot, VerifiedGuarantee,
    messages::{GuaranteeKey, MAX_GUARANTEES_PER_KEY},
};
use coreguard_recovery::SegmentSelection;

use super::BundleTransfer;
use crate::{Milestone, guarantor::handle::Job};

/// What a package determines about its bundle, before any imported data is fetched.
#[derive(Default)]
pub struct ResolvedImports {
    pub mappings: Mappings,
    guarantees_by_root: BTreeMap<SegmentTreeRoot, Vec<VerifiedGuarantee>>,
}

impl ResolvedImports {
    pub async fn resolve(transfer: &BundleTransfer, job: &Job) -> Result<Self, Reason> {
        let package = &job.package;
        let mut indices_by_key: BTreeMap<GuaranteeKey, Vec<u16>> = BTreeMap::new();
        for import in package.contents().import_specs() {
            indices_by_key.entry(import.root.into()).or_default().push(import.index);
        }
        let keys = package.list_dependencies();
        let guarantees_by_key = find_retained_guarantees(transfer, &keys).await?;

        let mut resolved = Self::default();
        for (key, guarantees) in keys.into_iter().zip(guarantees_by_key) {
            // A prerequisite only has to exist.
            let Some(indices) = indices_by_key.get(&key) else { continue };
            if get_export_count(&guarantees)
                .is_some_and(|count| indices.iter().any(|&index| index >= count))
            {
                return Err(Reason::IndexOutOfRange);
            }
            let root = guarantees[0].segments_root();
            if let GuaranteeKey::Package(package_hash) = key {
                resolved.mappings.insert(package_hash, root);
            }
            resolved.guarantees_by_root.entry(root).or_default().extend(guarantees);
        }
        job.record(Milestone::Resolved);
        job.assembly.is_resolved.send_replace(true);
        Ok(resolved)
    }

    /// Groups `ids`, which are imports of the package, by their root.
    pub fn select(&self, ids: &[SegmentId]) -> Vec<SegmentSelection> {
        let to_selection = |ids: &[SegmentId]| SegmentSelection {
            guarantees: self.guarantees_by_root[&ids[0].0].clone(),
            indices: ids.iter().map(|&(_, index)| index).collect(),
        };
        ids.chunk_by(|left, right| left.0 == right.0).map(to_selection).collect()
    }
}

/// Returns the export count of a root, if `guarantees` are all that have it and they agree.
fn get_export_count(guarantees: &[VerifiedGuarantee]) -> Option<u16> {
    let count = guarantees.first()?.export_count();
    let is_agreed = guarantees.iter().all(|guarantee| guarantee.export_count() == count);
    (is_agreed && guarantees.len() < MAX_GUARANTEES_PER_KEY).then_some(count)
}

/// Returns, for each key, at least one guarantee that is inside retention.
async fn find_retained_guarantees(
    transfer: &BundleTransfer,
    keys: &[GuaranteeKey],
) -> Result<Vec<Vec<VerifiedGuarantee>>, Reason> {
    if keys.is_empty() {
        return Ok(Vec::new());
    }
    let found = transfer.recovery.find_guarantees(keys, TrafficClass::Critical).await;
    let mut found = found.map_err(|_| Reason::NotSynced)?;
    for (key, guarantees) in keys.iter().zip(&mut found) {
        if matches!(key, GuaranteeKey::Package(_)) && guarantees.len() > 1 {
            let correct = transfer.recovery.resolve_dispute(guarantees, &transfer.refiner).await;
            *guarantees = vec![correct.ok_or(Reason::Disputed)?];
        }
    }
    let retained_start = transfer.chain.get_retained_start();
    (found.into_iter())
        .map(|mut guarantees| {
            if guarantees.is_empty() {
                return Err(Reason::UnknownRoot);
            }
            guarantees.retain(|guarantee| guarantee.anchor_slot() >= retained_start);
            if guarantees.is_empty() { Err(Reason::Expired) } else { Ok(guarantees) }
        })
        .collect()
}
