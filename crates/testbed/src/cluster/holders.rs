//! Counts the validators that store each package, by reading their disks while they run.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::Context;
use coreguard_protocol::Hash;
use coreguard_store::{OsFileSystem, locate_shards};
use rayon::prelude::*;

use super::Layout;
use crate::{faults::disk::list_file_lens, history::HolderSample};

/// Counts the shards on the disks of this host's validators, whether or not their processes run.
pub(super) fn count_holders(layout: &Layout, run_slot: f64) -> anyhow::Result<HolderSample> {
    // Sections only grow, so their lengths now exclude the shards that arrive during the scan.
    let disks: Vec<_> = (layout.list_local_nodes())
        .filter(|&node| layout.plan.get_tenure(node).contains(&run_slot))
        .map(|node| layout.get_data_directory(node))
        .map(|directory| Ok((list_file_lens(&directory)?, directory)))
        .collect::<io::Result<_>>()?;
    let packages: Vec<_> = (disks.par_iter())
        .map(|(file_lens, directory)| list_stored_packages(directory, file_lens))
        .collect::<anyhow::Result<_>>()?;
    let mut holder_counts = BTreeMap::new();
    for package_hash in packages.into_iter().flatten() {
        *holder_counts.entry(package_hash.into()).or_default() += 1;
    }
    Ok(HolderSample { run_slot, holder_counts })
}

fn list_stored_packages(
    directory: &Path,
    file_lens: &HashMap<PathBuf, u64>,
) -> anyhow::Result<HashSet<Hash>> {
    if file_lens.is_empty() {
        return Ok(HashSet::new());
    }
    let shards = locate_shards(Arc::new(OsFileSystem), directory)
        .with_context(|| format!("cannot list the shards in {}", directory.display()))?;
    Ok((shards.into_iter())
        .filter(|shard| file_lens.get(&shard.path).is_some_and(|&len| shard.range.end <= len))
        .map(|shard| shard.entry.package_hash)
        .collect())
}
