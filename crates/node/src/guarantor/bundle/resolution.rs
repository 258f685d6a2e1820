//! Ties a package's imports and prerequisites to guarantees that this validator verified itself, or
//! to exports that it computed itself.

use std::collections::BTreeMap;

use coreguard_coding::Exports;
use coreguard_protocol::{
    Mappings, Reason, SegmentId, SegmentTreeRoot, VerifiedGuarantee,
    messages::{GuaranteeKey, MAX_GUARANTEES_PER_KEY},
};
use coreguard_recovery::SegmentSelection;

use super::{BundleTransfer, parents::Parent};
use crate::{Milestone, guarantor::handle::Job};

/// What a package determines about its bundle, before any imported data is fetched.
#[derive(Default)]
pub struct ResolvedImports {
    pub mappings: Mappings,
    guarantees_by_root: BTreeMap<SegmentTreeRoot, Vec<VerifiedGuarantee>>,
    pub own_exports: BTreeMap<SegmentTreeRoot, Exports>,
}

impl ResolvedImports {
    pub async fn resolve(
        transfer: &BundleTransfer,
        job: &Job,
        offered: Vec<VerifiedGuarantee>,
    ) -> Result<Self, Reason> {
        let package = &job.package;
        let mut indices_by_key: BTreeMap<GuaranteeKey, Vec<u16>> = BTreeMap::new();
        for import in package.contents().import_specs() {
            indices_by_key.entry(import.root.into()).or_default().push(import.index);
        }
        let mut resolved = Self::default();
        for (key, parent) in transfer.find_parents(job, offered).await? {
            // A prerequisite only has to exist.
            let Some(indices) = indices_by_key.get(&key) else { continue };
            let (root, export_count) = match parent {
                Parent::Guaranteed(guarantees) => {
                    let (root, count) =
                        (guarantees[0].segments_root(), get_export_count(&guarantees));
                    resolved.guarantees_by_root.entry(root).or_default().extend(guarantees);
                    (root, count)
                }
                Parent::Refined(exports) => {
                    let (root, count) = (exports.root().into(), exports.count() as u16);
                    resolved.own_exports.insert(root, exports);
                    (root, Some(count))
                }
            };
            if export_count.is_some_and(|count| indices.iter().any(|&index| index >= count)) {
                return Err(Reason::IndexOutOfRange);
            }
            if let GuaranteeKey::Package(package_hash) = key {
                resolved.mappings.insert(package_hash, root);
            }
        }
        job.record(Milestone::Resolved);
        job.assembly.is_resolved.send_replace(true);
        Ok(resolved)
    }

    pub fn has_guarantee(&self, guarantee: &VerifiedGuarantee) -> bool {
        let mut guarantees =
            self.guarantees_by_root.get(&guarantee.segments_root()).into_iter().flatten();
        guarantees.any(|other| other.report_hash() == guarantee.report_hash())
    }

    /// Groups `ids`, which are imports of the package, by their root. It omits those that only
    /// `own_exports` has.
    pub fn select(&self, ids: &[SegmentId]) -> Vec<SegmentSelection> {
        let to_selection = |ids: &[SegmentId]| {
            Some(SegmentSelection {
                guarantees: self.guarantees_by_root.get(&ids[0].0)?.clone(),
                indices: ids.iter().map(|&(_, index)| index).collect(),
            })
        };
        ids.chunk_by(|left, right| left.0 == right.0).filter_map(to_selection).collect()
    }
}

/// Returns the export count of a root, if `guarantees` are all that have it and they agree.
fn get_export_count(guarantees: &[VerifiedGuarantee]) -> Option<u16> {
    let count = guarantees.first()?.export_count();
    let is_agreed = guarantees.iter().all(|guarantee| guarantee.export_count() == count);
    (is_agreed && guarantees.len() < MAX_GUARANTEES_PER_KEY).then_some(count)
}
