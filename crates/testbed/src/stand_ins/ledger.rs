//! The guarantees that any stand-in has seen, and the shards that real guarantors pushed, in memory.

use std::collections::{BTreeMap, HashMap};

use coreguard_coding::Shard;
use coreguard_protocol::{
    Hash, Package, SegmentTreeRoot, VerifiedGuarantee, WorkPackageHash,
    messages::{GuaranteeKey, ListPosition, ListRequest, MAX_LISTED_GUARANTEES, ShardRequest},
};

use super::{data::SyntheticData, plan::SamplePlan};

#[derive(Default)]
pub(super) struct Ledger {
    /// The stand-ins' own work packages.
    pub packages: HashMap<WorkPackageHash, Package>,
    by_position: BTreeMap<ListPosition, VerifiedGuarantee>,
    by_key: HashMap<GuaranteeKey, VerifiedGuarantee>,
    by_package_id: HashMap<u32, VerifiedGuarantee>,
    /// Package IDs by erasure root.
    package_ids: HashMap<Hash, u32>,
    /// By erasure root and shard index.
    pushed_shards: HashMap<(Hash, u16), Shard>,
}

impl Ledger {
    pub fn insert_guarantee(&mut self, package_id: u32, guarantee: &VerifiedGuarantee) {
        if self.by_position.insert(guarantee.into(), guarantee.clone()).is_some() {
            return;
        }
        let keys = [
            GuaranteeKey::Report(guarantee.report_hash()),
            GuaranteeKey::Package(guarantee.package_hash()),
            GuaranteeKey::SegmentsRoot(guarantee.segments_root()),
        ];
        self.by_key.extend(keys.map(|key| (key, guarantee.clone())));
        self.by_package_id.insert(package_id, guarantee.clone());
        self.package_ids.insert(guarantee.erasure_root().0, package_id);
    }

    pub fn insert_shard(&mut self, guarantee: &VerifiedGuarantee, shard_index: u16, shard: Shard) {
        self.pushed_shards.insert((guarantee.erasure_root().0, shard_index), shard);
    }

    pub fn get_guarantee(&self, package_id: u32) -> Option<VerifiedGuarantee> {
        self.by_package_id.get(&package_id).cloned()
    }

    pub fn find_guarantee(&self, key: GuaranteeKey) -> Option<VerifiedGuarantee> {
        self.by_key.get(&key).cloned()
    }

    /// Returns a shard that was pushed or that `plan` holds.
    pub fn find_shard(&self, plan: &SamplePlan, request: ShardRequest) -> Option<Shard> {
        let ShardRequest { erasure_root, shard_index } = request;
        match plan.data.get(self.package_ids.get(&erasure_root.0)?) {
            Some(data) => data.get_shard(shard_index),
            None => self.pushed_shards.get(&(erasure_root.0, shard_index)).cloned(),
        }
    }

    /// Returns the data of the stand-ins' package that has `segments_root`.
    pub fn find_exports<'a>(
        &self,
        plan: &'a SamplePlan,
        segments_root: SegmentTreeRoot,
    ) -> Option<&'a SyntheticData> {
        let guarantee = self.by_key.get(&GuaranteeKey::SegmentsRoot(segments_root))?;
        plan.data.get(self.package_ids.get(&guarantee.erasure_root().0)?)
    }

    /// Returns one page of the listing.
    pub fn list_positions(&self, request: ListRequest) -> Vec<ListPosition> {
        (self.by_position.iter())
            .filter(|&(&position, guarantee)| {
                (request.first_slot..request.end_slot).contains(&position.anchor_slot)
                    && Some(position) > request.after
                    && request.core.is_none_or(|core| core == guarantee.core())
            })
            .map(|(&position, _)| position)
            .take(MAX_LISTED_GUARANTEES)
            .collect()
    }
}
