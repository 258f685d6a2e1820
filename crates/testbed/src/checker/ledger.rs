//! Invariant 7: the ledger has one block at each height, and certifies every package with a receipt.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    time::Duration,
};

use coreguard_protocol::{Hash, hex::Hex};
use serde::{Deserialize, Serialize};
use serde_with::serde_as;
use tokio::time::{Instant, sleep};

use super::{MergedRun, Tally, open_history};
use crate::{
    cluster::Layout,
    history::{BlockShape, ValidatorEvent, ValidatorRecord},
    summary::PackageOutcome,
};

/// Blocks need a quorum, so a few validators' histories show what all have.
const WATCHED_NODE_COUNT: usize = 8;
/// How long a run waits for its last certifications: a pending entry is listed every 16 blocks.
pub const MAX_WAIT_BLOCKS: u32 = 40;
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The first eight bytes of a package hash.
pub type PackagePrefix = [u8; 8];

/// Returns what a history keeps of `package_hash`.
pub fn get_package_prefix(package_hash: &Hash) -> PackagePrefix {
    package_hash.as_chunks().0[0]
}

/// A block, and when the first validator of a host had it as its head.
#[serde_as]
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct BlockObservation {
    pub height: u64,
    #[serde_as(as = "Hex")]
    pub hash: Hash,
    pub round: u32,
    #[serde(default)]
    pub shape: BlockShape,
    pub run_slot: f64,
    #[serde(skip)]
    pub certified: Vec<PackagePrefix>,
}

/// The distinct blocks of some validators, by height and hash.
#[derive(Default)]
pub struct BlockObservations(BTreeMap<(u64, Hash), BlockObservation>);

impl Extend<BlockObservation> for BlockObservations {
    fn extend<I: IntoIterator<Item = BlockObservation>>(&mut self, observations: I) {
        for observation in observations {
            let run_slot = observation.run_slot;
            let first = self.0.entry((observation.height, observation.hash)).or_insert(observation);
            first.run_slot = first.run_slot.min(run_slot);
        }
    }
}

impl BlockObservations {
    /// Returns the blocks by height.
    pub fn into_blocks(self) -> Vec<BlockObservation> {
        self.0.into_values().collect()
    }

    /// Sets `final_ms` of each of `packages` whose receipt's package is certified.
    pub fn set_final_times(&self, packages: &mut [PackageOutcome], slot_ms: u32) {
        let blocks = self.0.values();
        let run_slots: HashMap<_, _> = blocks
            .flat_map(|block| block.certified.iter().map(|prefix| (prefix, block.run_slot)))
            .collect();
        for package in packages {
            let run_slot =
                package.receipt_hash.and_then(|hash| run_slots.get(&get_package_prefix(&hash.0)));
            package.final_ms = run_slot.map(|slot| (slot - package.due_slot) * f64::from(slot_ms));
        }
    }
}

/// Waits until the ledger has certified those of `packages` that have a receipt, or should have.
pub async fn wait_for_certifications<'a>(
    layout: &Layout,
    packages: impl Iterator<Item = &'a PackageOutcome>,
) {
    let hashes = packages.filter_map(|package| package.receipt_hash);
    let mut awaited = HashSet::<_>::from_iter(hashes.map(|hash| get_package_prefix(&hash.0)));
    let interval = layout.schedule.get_last_record().roster.get_block_interval();
    let deadline = Instant::now() + interval * MAX_WAIT_BLOCKS;
    while !awaited.is_empty() && Instant::now() < deadline {
        sleep(POLL_INTERVAL).await;
        // The check itself reports a history that cannot be read.
        let histories = layout
            .list_local_nodes()
            .take(WATCHED_NODE_COUNT)
            .flat_map(|node| open_history(layout, node));
        for ValidatorRecord { event, .. } in histories.flatten() {
            if let ValidatorEvent::BlockFinal { certified, .. } = event {
                certified.iter().for_each(|prefix| _ = awaited.remove(prefix));
            }
        }
    }
}

pub(super) fn check_ledger(run: &MergedRun) -> Tally {
    let (mut tally, mut hashes) = (Tally::default(), BTreeMap::new());
    for BlockObservation { height, hash, run_slot, .. } in &run.records.blocks {
        let is_first = *hashes.entry(height).or_insert(hash) == hash;
        tally.record(
            *run_slot,
            is_first
                .then_some(())
                .ok_or_else(|| format!("two blocks are final at height {height}")),
        );
    }
    for package in run.records.packages.iter().filter(|package| package.receipt_hash.is_some()) {
        let describe_error =
            || format!("package {} has a receipt, but no block certifies it", package.id);
        tally.record(package.due_slot, package.final_ms.map(drop).ok_or_else(describe_error));
    }
    tally
}
