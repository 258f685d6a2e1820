//! Keeps rebuilt packages for the validators that ask later. It does no I/O.

use std::{collections::BTreeMap, sync::Arc};

use coreguard_coding::{EncodedPackage, Hash};
use coreguard_protocol::{Parameters, messages::RepairTarget};
use tokio::time::Instant;

use crate::timing::REPAIR_CACHE_LIFETIME;

/// The largest package fits, and so do the small packages of a whole slot at 1,023 validators.
pub const MAX_CACHE_LEN: usize = 128 << 20;
/// The erasure tree has a leaf of two hashes and one inner node for each shard.
const TREE_LEN_PER_SHARD: usize = 3 * size_of::<Hash>();
/// The map entries and the allocations of one package.
const ENTRY_OVERHEAD_LEN: usize = 1 << 10;

#[derive(Default)]
pub struct RebuiltPackages {
    entries: BTreeMap<RepairTarget, (Instant, Arc<EncodedPackage>)>,
    /// The length of each entry, by its expiry time.
    lens: BTreeMap<(Instant, RepairTarget), usize>,
    total_len: usize,
}

/// Returns the memory that the rebuilt package of `target` takes.
pub fn get_rebuilt_len(parameters: &Parameters, target: &RepairTarget) -> usize {
    let shard_len = target.get_commitment(parameters).get_shard_len() + TREE_LEN_PER_SHARD;
    shard_len * usize::from(parameters.validator_count) + ENTRY_OVERHEAD_LEN
}

impl RebuiltPackages {
    pub fn contains(&self, target: &RepairTarget) -> bool {
        self.entries.contains_key(target)
    }

    pub fn get(&self, target: &RepairTarget) -> Option<Arc<EncodedPackage>> {
        self.entries.get(target).map(|(_, package)| package.clone())
    }

    /// Adds or renews `package`, which takes `len` bytes, and evicts the least recently used ones.
    pub fn insert(
        &mut self,
        now: Instant,
        target: RepairTarget,
        package: Arc<EncodedPackage>,
        len: usize,
    ) {
        let expiry_time = now + REPAIR_CACHE_LIFETIME;
        if let Some((old_time, _)) = self.entries.insert(target, (expiry_time, package)) {
            self.total_len -= self.lens.remove(&(old_time, target)).expect("an entry has a length");
        }
        self.lens.insert((expiry_time, target), len);
        self.total_len += len;
        self.expire(now);
    }

    /// Removes the packages that have expired at `now` or exceed [`MAX_CACHE_LEN`].
    pub fn expire(&mut self, now: Instant) {
        while let Some(oldest) = self.lens.first_entry()
            && (oldest.key().0 <= now || self.total_len > MAX_CACHE_LEN)
        {
            let ((_, target), len) = oldest.remove_entry();
            self.entries.remove(&target);
            self.total_len -= len;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use bytes::Bytes;
    use coreguard_coding::{Code, Exports};

    use super::*;
    use crate::repair::build_target;

    #[test]
    fn least_recently_used_packages_are_evicted_and_unused_ones_expire() {
        let (code, exports) = (Code::new(9, 3).unwrap(), Exports::new(Bytes::new()).unwrap());
        let package = Arc::new(EncodedPackage::encode(code, &Bytes::from_static(b"a"), &exports));
        let (mut cache, mut now) = (RebuiltPackages::default(), Instant::now());
        for slot in [0, 1, 0, 2] {
            now += Duration::from_secs(1);
            cache.insert(now, build_target(slot), package.clone(), MAX_CACHE_LEN / 2);
        }
        let list_cached =
            |cache: &RebuiltPackages| [0, 1, 2].map(|slot| cache.contains(&build_target(slot)));
        assert_eq!(list_cached(&cache), [true, false, true]);
        cache.expire(now + REPAIR_CACHE_LIFETIME - Duration::from_secs(1));
        assert_eq!(list_cached(&cache), [false, false, true]);
        cache.expire(now + REPAIR_CACHE_LIFETIME);
        assert_eq!((cache.total_len, Arc::strong_count(&package)), (0, 1));
    }
}
