//! Faults of the hosts' disks, and checks of their content that bypass the node.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use coreguard_protocol::{ChainView, WorkPackageHash, WorkReportHash};
use coreguard_store::{
    FileSystem, Identity, Key, MemoryFileSystem, ShardLocation, Store, StoreConfig,
    invert_section_byte, locate_shards,
};
use rand::{Rng, seq::IteratorRandom};

use crate::{Cluster, HostIndex, TestPackage, Violation, delay_current_job};

pub(crate) const DATA_DIRECTORY: &str = "/data";
const BLOCK_LEN: u64 = 4_096;

/// Returns whether a file other than `path` has a readable copy of the directory's header. The store
/// refuses a directory without one.
fn has_other_header(disk: &MemoryFileSystem, path: &Path) -> bool {
    disk.list_files().iter().filter(|(other, _)| other != path).any(|(other, _)| {
        let mut magic = [0; 16];
        let read = disk.open(other, false).and_then(|file| file.read_at(&mut magic, 0));
        read.is_ok() && magic == *b"coreguard-store\n"
    })
}

/// Returns whether `path` has the only readable copy of the closure, without which a node does not start.
fn is_last_closure(disk: &MemoryFileSystem, path: &Path) -> bool {
    let paths = ["/data/state/closed-slots", "/data/state/checkpoint"].map(Path::new);
    let is_readable = |other: &Path| {
        let file = disk.open(other, false)?;
        file.read_at(&mut vec![0; file.get_len()? as usize], 0)
    };
    paths.contains(&path) && !paths.iter().any(|&other| other != path && is_readable(other).is_ok())
}

impl Cluster {
    /// Kills host `index`, drops or tears its unsynced writes, and checks its assurances.
    pub fn cut_power(&mut self, index: HostIndex) {
        self.kill([index]);
        self.get_host(index).disk.crash();
        self.check_assurances(index);
    }

    /// Kills host `index` and gives it `disk`.
    pub fn replace_disk(&mut self, index: HostIndex, disk: MemoryFileSystem) {
        self.kill([index]);
        self.hosts[usize::from(index)].disk = disk;
        self.observer.forget_assurances(index);
        let (validator, parameters) = (self.get_host(index).validator, self.parameters());
        self.observer.ledger.lock().record_disk_loss(validator, parameters);
    }

    /// Kills host `index` and gives it an empty disk.
    pub fn wipe_disk(&mut self, index: HostIndex) {
        let disk = MemoryFileSystem::new(self.rng.random());
        self.replace_disk(index, disk);
    }

    /// Makes each sync on the present disk of host `index` take `delay`.
    pub fn set_sync_delay(&self, index: HostIndex, delay: Duration) {
        self.get_host(index).disk.set_sync_hook(move || delay_current_job(delay));
    }

    /// Inverts one byte of each stored copy of the host's shard of `package`.
    pub fn damage_shard(&mut self, index: HostIndex, package: &TestPackage) {
        let disk = self.get_host(index).disk.clone();
        let locations = locate_shards(Arc::new(disk.clone()), Path::new(DATA_DIRECTORY));
        for location in locations.expect("the disk is readable") {
            if location.entry.package_hash == package.hash().0 {
                // An unreadable block is damaged already.
                let _ = invert_section_byte(
                    &disk,
                    &location.path,
                    self.rng.random_range(location.range),
                );
            }
        }
        self.record_damage(index, package.hash());
    }

    fn record_damage(&self, index: HostIndex, package: WorkPackageHash) {
        self.observer.suspend_assurance(index, package);
        let mut history = self.observer.ledger.lock();
        history.record_shard_loss(self.get_host(index).validator, |entry| {
            entry.package_hash == package.0
        });
    }

    /// Makes the block with the end of the newest shard unreadable, or any block of any file of host
    /// `index`. Returns the path of that file.
    pub fn make_block_unreadable(&mut self, index: HostIndex) -> PathBuf {
        let disk = self.get_host(index).disk.clone();
        let shards =
            locate_shards(Arc::new(disk.clone()), Path::new(DATA_DIRECTORY)).unwrap_or_default();
        let (path, offset) = match shards.last().filter(|_| self.rng.random()) {
            Some(newest) => (newest.path.clone(), newest.range.end - 1),
            None => {
                // Without a section, `identity` has no second copy, and the operator must wipe the disk.
                let is_candidate = |(path, len): &(PathBuf, u64)| {
                    *len > 0 && !(shards.is_empty() && path.ends_with("identity"))
                };
                let files = disk.list_files().into_iter().filter(is_candidate);
                let Some((path, len)) = files.choose(&mut self.rng) else { return PathBuf::new() };
                (path, self.rng.random_range(0..len))
            }
        };
        if offset < BLOCK_LEN && !has_other_header(&disk, &path) || is_last_closure(&disk, &path) {
            return PathBuf::new();
        }
        tracing::info!(index, ?path, offset, "making a block unreadable");
        disk.make_block_unreadable(&path, offset);
        self.hosts[usize::from(index)].has_unreadable_block = true;
        for ShardLocation { entry, path: section, range } in shards {
            // A record's head precedes `range`, and is shorter than a block.
            if section == path
                && range.start < offset + 2 * BLOCK_LEN
                && offset < range.end + BLOCK_LEN
            {
                self.record_damage(index, entry.package_hash.into());
            }
        }
        path
    }

    /// Returns whether the disk of host `index` has its correct shard of each of `packages`.
    pub fn has_shards(&self, index: HostIndex, packages: &[Arc<TestPackage>]) -> bool {
        self.find_missing_shards(index, packages).is_empty()
    }

    /// Returns those of `report_hashes` whose guarantee the disk of host `index` has.
    pub fn select_stored(
        &self,
        index: HostIndex,
        report_hashes: impl Iterator<Item = WorkReportHash>,
    ) -> BTreeSet<WorkReportHash> {
        let store = self.open_disk_copy(index).expect("the node has opened the same disk");
        let find = |report_hash| store.find(Key::Report(report_hash)).unwrap_or_default();
        report_hashes.filter(|report_hash| !find(report_hash.0).is_empty()).collect()
    }

    /// Reports each retained package that host `index` assured and whose shard its disk lacks.
    pub fn check_assurances(&self, index: HostIndex) {
        let mut packages = self.observer.list_assured(index);
        let oldest_anchor = self.parameters().get_oldest_retained_anchor(self.get_slot());
        packages.retain(|package| package.signed.anchor_slot >= oldest_anchor);
        for violation in self.find_missing_shards(index, &packages) {
            self.observer.report(violation);
        }
    }

    /// Opens the disk of host `index`, which must have no process.
    pub fn open_store(&self, index: HostIndex) -> Store {
        self.open_disk(index, self.get_host(index).disk.clone()).expect("the disk is usable")
    }

    /// Opens a copy of the disk as a starting node would.
    pub(crate) fn open_disk_copy(&self, index: HostIndex) -> Result<Store, coreguard_store::Error> {
        self.open_disk(index, self.get_host(index).disk.snapshot())
    }

    pub(crate) fn open_disk(
        &self,
        index: HostIndex,
        disk: MemoryFileSystem,
    ) -> Result<Store, coreguard_store::Error> {
        let host = self.get_host(index);
        let config = StoreConfig {
            directory: DATA_DIRECTORY.into(),
            identity: Identity {
                network_id: self.schedule.network().id(),
                validator_key: host.public_key.to_bytes(),
            },
            retention_slots: self.parameters().retention_slots,
        };
        Store::open(Arc::new(disk), config)
    }

    pub(crate) fn find_missing_shards(
        &self,
        index: HostIndex,
        packages: &[Arc<TestPackage>],
    ) -> Vec<Violation> {
        let (host, parameters) = (self.get_host(index), self.parameters());
        let store = self.open_disk_copy(index);
        let check_shard = |package: &TestPackage| -> Result<(), Box<dyn std::error::Error>> {
            let store = store.as_ref().map_err(ToString::to_string)?;
            let record = store.find(Key::Report(package.report.hash().0))?.pop();
            let stored = store.read_shard(&record.ok_or("the disk has no record")?)?;
            let shard_index = parameters.get_shard_index(package.signed.core, host.validator);
            let expected = package.shards.get_shard(shard_index).expect("the index is below V");
            let is_correct = (stored.index, stored.bundle_shard, stored.segment_shards)
                == (shard_index, expected.bundle_shard, expected.segment_shards);
            if is_correct { Ok(()) } else { Err("the stored shard is wrong".into()) }
        };
        (packages.iter())
            .filter_map(|package| {
                let cause = check_shard(package).err()?.to_string();
                Some(Violation::LostShard { host: index, package: package.hash(), cause })
            })
            .collect()
    }
}
