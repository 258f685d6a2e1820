//! Faults of the hosts' disks, and checks of their content that bypass the node.

use std::{path::Path, sync::Arc};

use coreguard_protocol::ChainView;
use coreguard_store::{
    FileSystem, Identity, Key, MemoryFileSystem, Store, StoreConfig, locate_shards,
};
use rand::Rng;

use crate::{Cluster, HostIndex, TestPackage, Violation};

pub(crate) const DATA_DIRECTORY: &str = "/data";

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
    }

    /// Kills host `index` and gives it an empty disk.
    pub fn wipe_disk(&mut self, index: HostIndex) {
        let disk = MemoryFileSystem::new(self.rng.random());
        self.replace_disk(index, disk);
    }

    /// Inverts one byte of each stored copy of the host's shard of `package`.
    pub fn damage_shard(&mut self, index: HostIndex, package: &TestPackage) {
        let disk = self.get_host(index).disk.clone();
        let locations = locate_shards(Arc::new(disk.clone()), Path::new(DATA_DIRECTORY));
        for location in locations.expect("the disk is readable") {
            if location.entry.package_hash == package.hash().0 {
                let (offset, mut byte) = (self.rng.random_range(location.range), [0]);
                let file = disk.open(&location.path, false).expect("the section exists");
                file.read_at(&mut byte, offset).expect("the disk is readable");
                file.write_at(&[!byte[0]], offset).and_then(|()| file.sync()).expect("it works");
            }
        }
        self.observer.suspend_assurance(index, package);
    }

    /// Returns whether the disk of host `index` has its correct shard of each of `packages`.
    pub fn has_shards(&self, index: HostIndex, packages: &[Arc<TestPackage>]) -> bool {
        self.find_missing_shards(index, packages).is_empty()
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

    /// Opens a copy of the disk as a starting node would.
    pub(crate) fn find_missing_shards(
        &self,
        index: HostIndex,
        packages: &[Arc<TestPackage>],
    ) -> Vec<Violation> {
        let (host, parameters) = (self.get_host(index), self.parameters());
        let config = StoreConfig {
            directory: DATA_DIRECTORY.into(),
            identity: Identity {
                network_id: self.schedule.network().id(),
                validator_key: host.get_key().public().to_bytes(),
            },
            retention_slots: parameters.retention_slots,
        };
        let store = Store::open(Arc::new(host.disk.snapshot()), config);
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
