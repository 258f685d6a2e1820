//! Invariant 2 on the disks: each recorded assurance inside retention has a shard that verifies.

use std::{collections::HashMap, sync::Arc};

use bytes::Bytes;
use coreguard_coding::Shard;
use coreguard_protocol::{ChainView, Hash, Slot, VerifiedGuarantee, hex::to_hex};
use coreguard_store::{Identity, Key, OsFileSystem, Store, StoreConfig, StoredRecord};
use parking_lot::RwLock;
use rayon::prelude::*;

use super::{Tally, validators::open_history};
use crate::{
    cluster::Layout,
    faults::{FaultPlan, NodeId},
    history::ValidatorEvent,
    timebase::Timestamp,
};

/// The node stores the two hashes of a shard's leaf before its justification.
const STORED_DIGEST_LEN: usize = 64;

/// The first bytes of a package hash or report hash, by which a history names an assurance.
type Prefix = [u8; 8];

/// Checks the disks of this host's stopped validators.
pub struct DiskChecker<'a> {
    layout: &'a Layout,
    end_slot: Slot,
    anchor_slots: HashMap<Prefix, Slot>,
    /// The distinct guarantees on the disks, by their encoding.
    guarantees: RwLock<HashMap<Vec<u8>, VerifiedGuarantee>>,
}

impl<'a> DiskChecker<'a> {
    /// Creates a checker for validators that stopped at `end_time`. `known_guarantees` tell when
    /// the retention of a shard that is missing ended.
    pub fn new(
        layout: &'a Layout,
        end_time: Timestamp,
        known_guarantees: &[VerifiedGuarantee],
    ) -> Self {
        let anchor_slots = known_guarantees.iter().flat_map(|guarantee| {
            [guarantee.package_hash().0, guarantee.report_hash().0]
                .map(|hash| (get_prefix(&hash), guarantee.anchor_slot()))
        });
        Self {
            layout,
            end_slot: layout.timebase.get_network_slot(end_time),
            anchor_slots: anchor_slots.collect(),
            guarantees: RwLock::default(),
        }
    }

    /// Checks each disk that `plan` left intact. It also returns the guarantees that they hold,
    /// which are not yet verified.
    pub fn run(self, plan: &FaultPlan) -> anyhow::Result<(Tally, Vec<VerifiedGuarantee>)> {
        let nodes: Vec<NodeId> =
            self.layout.list_local_nodes().filter(|&node| plan.has_intact_disk(node)).collect();
        let tally = (nodes.into_par_iter().map(|node| self.check_node(node)))
            .try_reduce(Tally::default, |total, other| Ok(total + other))?;
        Ok((tally, self.guarantees.into_inner().into_values().collect()))
    }

    fn check_node(&self, node: NodeId) -> anyhow::Result<Tally> {
        let mut assurance_times = HashMap::new();
        for record in open_history(self.layout, node)? {
            if let ValidatorEvent::Assured { subject_prefix } = record.event {
                assurance_times.entry(subject_prefix).or_insert(record.time);
            }
        }
        let shards = self.verify_shards(node).map_err(|error| format!("cannot be read: {error}"));
        let mut tally = Tally::default();
        for (prefix, time) in assurance_times {
            let result = match shards.as_ref().map(|shards| shards.get(&prefix)) {
                _ if self.is_expired(prefix, time) => continue,
                Ok(Some(result)) => result.clone(),
                Ok(None) => Err("has no shard of it".into()),
                Err(error) => Err(error.clone()),
            };
            let describe = |error| {
                format!("validator {node} assured {}..., but its disk {error}", to_hex(&prefix))
            };
            tally.record(self.layout.timebase.get_run_slot(time), result.map_err(describe));
        }
        Ok(tally)
    }

    fn is_expired(&self, prefix: Prefix, assurance_time: Timestamp) -> bool {
        let parameters = self.layout.schedule.parameters();
        // A package of another host was anchored at most a signing window before its scattering.
        let anchor_slot = self.anchor_slots.get(&prefix).copied().unwrap_or_else(|| {
            let slot = self.layout.timebase.get_network_slot(assurance_time);
            slot.saturating_sub(parameters.window_slots() + 1)
        });
        parameters.get_expiry_slot(anchor_slot) <= self.end_slot
    }

    /// Verifies every shard on the disk of `node`.
    fn verify_shards(
        &self,
        node: NodeId,
    ) -> Result<HashMap<Prefix, Result<(), String>>, coreguard_store::Error> {
        let validator_key = self.layout.nodes[node].seed.derive_signing_key().public().to_bytes();
        let config = StoreConfig {
            directory: self.layout.get_data_directory(node),
            identity: Identity { network_id: self.layout.network().id(), validator_key },
            retention_slots: self.layout.schedule.parameters().retention_slots,
        };
        let store = Store::open(Arc::new(OsFileSystem), config)?;
        let mut results = HashMap::new();
        for summary in store.list(0..Slot::MAX, None, None, usize::MAX)? {
            for record in store.find(Key::Report(summary.report_hash))? {
                let result = self.verify_shard(node, &store, &record);
                for hash in [&record.entry.package_hash, &record.entry.report_hash] {
                    let known = results.entry(get_prefix(hash)).or_insert(result.clone());
                    *known = known.clone().or(result.clone());
                }
            }
        }
        Ok(results)
    }

    fn verify_shard(
        &self,
        node: NodeId,
        store: &Store,
        record: &StoredRecord,
    ) -> Result<(), String> {
        let parameters = self.layout.schedule.parameters();
        let guarantee = self.decode_guarantee(&record.entry.guarantee)?;
        let (report_hash, package_hash) = (guarantee.report_hash().0, guarantee.package_hash().0);
        if (report_hash, package_hash) != (record.entry.report_hash, record.entry.package_hash) {
            return Err("holds the guarantee of another report under its hash".into());
        }
        let data = store.read_shard(record).map_err(|error| format!("has no shard: {error}"))?;
        let shard = Shard {
            bundle_shard: data.bundle_shard,
            segment_shards: data.segment_shards,
            justification: data.proof.slice(STORED_DIGEST_LEN.min(data.proof.len())..),
        };
        let index = parameters.get_shard_index(guarantee.core(), self.layout.nodes[node].index);
        let result = shard.verify(&guarantee.get_commitment(parameters), index);
        result.map(drop).map_err(|error| format!("holds an invalid shard: {error}"))
    }

    fn decode_guarantee(&self, encoded: &Bytes) -> Result<VerifiedGuarantee, String> {
        if let Some(guarantee) = self.guarantees.read().get(&encoded[..]) {
            return Ok(guarantee.clone());
        }
        let guarantee = VerifiedGuarantee::decode_trusted(encoded)
            .map_err(|error| format!("holds a malformed guarantee: {error}"))?;
        self.guarantees.write().insert(encoded.to_vec(), guarantee.clone());
        Ok(guarantee)
    }
}

fn get_prefix(hash: &Hash) -> Prefix {
    *hash.first_chunk().expect("a hash is longer than a prefix")
}
