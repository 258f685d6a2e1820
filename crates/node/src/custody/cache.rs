//! The bundles and exports of recently signed packages. It saves time; no promise depends on it.

use std::{
    collections::VecDeque,
    hint::black_box,
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use coreguard_coding::{Code, EncodedPackage, Exports};
use coreguard_protocol::{ErasureRoot, Package, SegmentTreeRoot, Slot, WorkPackageHash};
use coreguard_recovery::RefinedPackage;
use coreguard_runtime::{Pool, run_blocking};
use parking_lot::Mutex;
use tokio::{sync::Notify, time::sleep};

/// Bounds the linear searches. A guarantor signs one or two packages per slot.
const MAX_PACKAGE_COUNT: usize = 1_024;
/// Shards take three times the space of their data, so few encodings are kept.
const MAX_ENCODING_COUNT: usize = 2;
/// Page faults do not delay a shorter package noticeably.
const MIN_PREFAULTED_LEN: usize = 1 << 20;
/// Computing a package takes memory for its data, and three times as much for its shards.
const WORKING_MEMORY_FACTOR: usize = 4;
const PAGE_LEN: usize = 4096;

pub struct PackageCache {
    capacity_bytes: usize,
    large_insertion: Notify,
    /// Newest first.
    packages: Mutex<VecDeque<CachedPackage>>,
    /// Keeps encodings alive between the requests of validators that repair the same package.
    recent_encodings: Mutex<VecDeque<Arc<EncodedPackage>>>,
}

#[derive(Clone)]
struct CachedPackage {
    expiry_slot: Slot,
    erasure_root: ErasureRoot,
    /// `None` once it has been evicted.
    bundle: Option<Bytes>,
    /// The start of the bundle, which outlasts it.
    package: Option<Package>,
    exports: Exports,
    /// Locked during encoding, so that concurrent requests encode once.
    shards: Arc<tokio::sync::Mutex<Weak<EncodedPackage>>>,
}

impl CachedPackage {
    fn get_len(&self) -> usize {
        // A package is held both encoded and decoded.
        let package_len = self.package.as_ref().map_or(0, |package| 2 * package.encoded().len());
        package_len + self.bundle.as_ref().map_or(0, Bytes::len) + self.exports.data().len()
    }
}

impl PackageCache {
    pub fn new(capacity_bytes: usize) -> Self {
        Self {
            capacity_bytes,
            large_insertion: Notify::new(),
            packages: Mutex::default(),
            recent_encodings: Mutex::default(),
        }
    }

    /// Adds a package, without keeping `shards` alive. A full cache first evicts the bundles
    /// outside its newest third, and then the oldest packages.
    pub fn insert(
        &self,
        bundle: Bytes,
        exports: Exports,
        shards: &Arc<EncodedPackage>,
        expiry_slot: Slot,
    ) {
        let data_len = bundle.len() + exports.data().len();
        if data_len > self.capacity_bytes {
            return;
        }
        if data_len >= MIN_PREFAULTED_LEN {
            self.large_insertion.notify_one();
        }
        let erasure_root = shards.erasure_root().into();
        let shards = Arc::new(Arc::downgrade(shards).into());
        let package = Package::decode_from_bundle(&bundle).ok();
        let mut packages = self.packages.lock();
        packages.retain(|package| package.erasure_root != erasure_root);
        packages.push_front(CachedPackage {
            expiry_slot,
            erasure_root,
            bundle: Some(bundle),
            package,
            exports,
            shards,
        });
        packages.truncate(MAX_PACKAGE_COUNT);
        let mut total_bytes: usize = packages.iter().map(CachedPackage::get_len).sum();

        // Exports serve imports, which are on a package's critical path, so they outlast bundles.
        let mut newer_bytes = total_bytes;
        for package in packages.iter_mut().rev() {
            newer_bytes -= package.get_len();
            if total_bytes <= self.capacity_bytes || newer_bytes < self.capacity_bytes / 3 {
                break;
            }
            total_bytes -= package.bundle.take().map_or(0, |bundle| bundle.len());
        }
        while let Some(oldest) = packages.pop_back_if(|_| total_bytes > self.capacity_bytes) {
            total_bytes -= oldest.get_len();
        }
    }

    /// `delay` after each large package, touches the memory that the next one will need. The
    /// allocator retains it, so the page faults do not happen on that package's critical path.
    /// Unless `is_idle`, the next package already has its memory, and more would never be used.
    pub async fn prefault_memory(&self, delay: Duration, is_idle: impl Fn() -> bool) {
        loop {
            self.large_insertion.notified().await;
            sleep(delay).await;
            if is_idle() {
                let len = self.get_prefault_len();
                run_blocking(Pool::Background, move || touch_pages(len)).await;
            }
        }
    }

    fn get_prefault_len(&self) -> usize {
        let packages = self.packages.lock();
        let lens = packages.iter().map(CachedPackage::get_len);
        let package_len = lens.clone().max().unwrap_or(0);
        // The cache keeps the next package, unless it is full.
        let spare_len = self.capacity_bytes.saturating_sub(lens.sum());
        let working_len = WORKING_MEMORY_FACTOR * package_len;
        working_len + spare_len.min(package_len)
    }

    pub fn get_bundle(&self, erasure_root: ErasureRoot) -> Option<Bytes> {
        self.find(|package| package.erasure_root == erasure_root)?.bundle
    }

    pub fn get_package(&self, hash: WorkPackageHash) -> Option<RefinedPackage> {
        let cached =
            self.find(|cached| cached.package.as_ref().map(Package::hash) == Some(hash))?;
        Some(RefinedPackage {
            package: cached.package?,
            segments_root: cached.exports.root().into(),
        })
    }

    pub fn get_exports(&self, segments_root: &SegmentTreeRoot) -> Option<Exports> {
        Some(self.find(|package| package.exports.root() == segments_root.0)?.exports)
    }

    /// Returns the package's shards, and encodes them again if they were dropped.
    pub async fn get_shards(
        &self,
        code: Code,
        erasure_root: ErasureRoot,
    ) -> Option<Arc<EncodedPackage>> {
        let package = self.find(|package| package.erasure_root == erasure_root)?;
        let mut weak_shards = package.shards.lock().await;
        if let Some(shards) = weak_shards.upgrade() {
            return Some(shards);
        }
        let (bundle, exports) = (package.bundle?, package.exports);
        let encode = move || Arc::new(EncodedPackage::encode(code, &bundle, &exports));
        let shards = run_blocking(Pool::Background, encode).await;
        *weak_shards = Arc::downgrade(&shards);
        let mut recent_encodings = self.recent_encodings.lock();
        recent_encodings.push_front(shards.clone());
        recent_encodings.truncate(MAX_ENCODING_COUNT);
        Some(shards)
    }

    /// Removes the packages whose retention has ended by `slot`.
    pub fn expire(&self, slot: Slot) {
        self.packages.lock().retain(|package| slot < package.expiry_slot);
    }

    /// Drops the oldest kept encoding. Calling it once per slot frees them all when repair ends.
    pub fn release_encoding(&self) {
        self.recent_encodings.lock().pop_back();
    }

    fn find(&self, is_match: impl Fn(&CachedPackage) -> bool) -> Option<CachedPackage> {
        self.packages.lock().iter().find(|package| is_match(package)).cloned()
    }
}

fn touch_pages(len: usize) {
    let mut buffer = Vec::<u8>::with_capacity(len);
    for byte in buffer.spare_capacity_mut().iter_mut().step_by(PAGE_LEN) {
        black_box(byte.write(1));
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use coreguard_protocol::SEGMENT_LEN;
    use coreguard_runtime::enable_inline_execution_with_latency;
    use tokio::time::timeout;

    use super::*;

    fn get_code() -> Code {
        Code::new(6, 3).unwrap()
    }

    fn insert_bundle(cache: &PackageCache, fill: u8, len: usize) -> ErasureRoot {
        let (bundle, exports) = (Bytes::from(vec![fill; len]), Exports::new(Bytes::new()).unwrap());
        let shards = Arc::new(EncodedPackage::encode(get_code(), &bundle, &exports));
        cache.insert(bundle, exports, &shards, 10);
        shards.erasure_root().into()
    }

    #[test]
    fn oldest_packages_are_evicted_but_not_by_an_oversize_one() {
        let cache = PackageCache::new(1_000);
        let roots = [(0, 400), (1, 400), (2, 400), (3, 1_001)]
            .map(|(fill, len)| insert_bundle(&cache, fill, len));
        assert_eq!(roots.map(|root| cache.get_bundle(root).is_some()), [false, true, true, false]);
    }

    #[test]
    fn exports_outlast_bundles() {
        let cache = PackageCache::new(9 * SEGMENT_LEN);
        let roots: [_; 8] = std::array::from_fn(|fill| {
            let data = Bytes::from(vec![fill as u8; SEGMENT_LEN]);
            let exports = Exports::new(data.clone()).unwrap();
            let shards = Arc::new(EncodedPackage::encode(get_code(), &data, &exports));
            cache.insert(data, exports.clone(), &shards, 10);
            (shards.erasure_root().into(), exports.root().into())
        });
        let bundles = roots.iter().map(|(root, _)| cache.get_bundle(*root).is_some());
        assert!(bundles.eq((0..8).map(|index| index >= 6)));
        let exports = roots.iter().map(|(_, root)| cache.get_exports(root).is_some());
        assert!(exports.eq((0..8).map(|index| index >= 1)));
    }

    #[tokio::test(start_paused = true)]
    async fn memory_is_prefaulted_only_while_no_package_is_computed() {
        thread_local!(static JOB_COUNT: Cell<usize> = const { Cell::new(0) });
        enable_inline_execution_with_latency(|_| {
            JOB_COUNT.set(JOB_COUNT.get() + 1);
            Duration::ZERO
        });
        let (cache, delay) = (PackageCache::new(MIN_PREFAULTED_LEN), Duration::from_secs(1));
        for (is_idle, expected_count) in [(false, 0), (true, 1)] {
            insert_bundle(&cache, 1, MIN_PREFAULTED_LEN);
            let _ = timeout(2 * delay, cache.prefault_memory(delay, || is_idle)).await;
            assert_eq!(JOB_COUNT.get(), expected_count);
        }
    }

    #[tokio::test]
    async fn dropped_shards_are_encoded_once_and_released() {
        let cache = PackageCache::new(1_000);
        let root = insert_bundle(&cache, 1, 400);
        let get_shards =
            async || Arc::downgrade(&cache.get_shards(get_code(), root).await.unwrap());
        let (first, second) = tokio::join!(get_shards(), get_shards());
        assert!(first.ptr_eq(&second));
        assert_eq!(first.upgrade().unwrap().erasure_root(), root.0);
        cache.release_encoding();
        assert!(first.upgrade().is_none());
    }
}
