//! Collects R shards of each package of a batch, and rebuilds the packages. It does no I/O.

use std::collections::BTreeMap;

use bytes::Bytes;
use coreguard_coding::{
    Commitment, EncodedPackage, Error, Exports, Hash, SEGMENT_LEN, Shard, verify_encoding,
};

/// The verified shards of one package, by their index.
pub type Shards = BTreeMap<u16, Shard>;

/// A shard, with the number of its package in the batch and its index.
pub type ReceivedShard = (usize, u16, Shard);

pub struct Collection {
    packages: Vec<Shards>,
    /// The shards of each package that have arrived, and count as valid until they are verified.
    unverified_counts: Vec<usize>,
    recovery_threshold: usize,
    /// The holders that have neither answered nor failed.
    remaining_holder_count: usize,
}

impl Collection {
    pub fn new(package_count: usize, recovery_threshold: usize, holder_count: usize) -> Self {
        let packages = vec![Shards::new(); package_count];
        let unverified_counts = vec![0; package_count];
        Self {
            packages,
            unverified_counts,
            recovery_threshold,
            remaining_holder_count: holder_count,
        }
    }

    /// Returns the number of replies that the packages still need.
    pub fn get_deficit(&self) -> usize {
        (0..self.packages.len()).map(|package| self.get_package_deficit(package)).max().unwrap_or(0)
    }

    /// Returns the packages that the next holder is asked for.
    pub fn list_incomplete(&self) -> Vec<usize> {
        (0..self.packages.len()).filter(|&package| self.get_package_deficit(package) > 0).collect()
    }

    /// Counts one holder's unverified `shards`. Returns whether they complete a package, so that all
    /// must be verified before a further holder is asked.
    pub fn count_reply(&mut self, shards: &[ReceivedShard]) -> bool {
        self.remaining_holder_count -= 1;
        shards.iter().for_each(|&(package, ..)| self.unverified_counts[package] += 1);
        shards.iter().any(|&(package, ..)| self.count_shards(package) == self.recovery_threshold)
    }

    /// Replaces all unverified shards with the valid ones among them.
    pub fn add_verified(&mut self, shards: Vec<ReceivedShard>) {
        self.unverified_counts.fill(0);
        for (package, index, shard) in shards {
            if self.packages[package].len() < self.recovery_threshold {
                self.packages[package].insert(index, shard);
            }
        }
    }

    /// Yields the shards of each package, or `None` if they are too few.
    pub fn into_packages(self) -> impl Iterator<Item = Option<Shards>> {
        (self.packages.into_iter())
            .map(move |shards| (shards.len() == self.recovery_threshold).then_some(shards))
    }

    fn count_shards(&self, package: usize) -> usize {
        self.packages[package].len() + self.unverified_counts[package]
    }

    /// A package that the remaining holders cannot complete needs nothing, or it would end the
    /// collection for the others.
    fn get_package_deficit(&self, package: usize) -> usize {
        let deficit = self.recovery_threshold.saturating_sub(self.count_shards(package));
        if deficit <= self.remaining_holder_count { deficit } else { 0 }
    }
}

/// Returns all shards of the package with R verified `shards`. It fails wherever a reader would:
/// if they are not one encoding, or the exports do not have `segments_root`.
pub fn rebuild_package(
    commitment: &Commitment,
    segments_root: Hash,
    shards: Shards,
) -> Result<EncodedPackage, Error> {
    let code = commitment.code;
    let exports_len = commitment.export_count * SEGMENT_LEN / code.recovery_threshold();
    let (bundle_shards, export_shards): (Vec<_>, Vec<_>) = (shards.iter())
        .map(|(&index, shard)| {
            ((index, &shard.bundle_shard[..]), (index, &shard.segment_shards[..exports_len]))
        })
        .unzip();
    let bundle = Bytes::from(code.decode(&bundle_shards)?).slice(..commitment.bundle_len);
    let exports = Exports::new(code.decode_segments(&export_shards)?.into())?;
    drop(shards);
    if exports.root() != segments_root {
        return Err(Error::InvalidEncoding);
    }
    verify_encoding(commitment, &bundle, &exports)
}

#[cfg(test)]
mod tests {
    use coreguard_coding::Code;

    use super::*;

    fn encode_package(export_count: usize) -> (Commitment, Hash, EncodedPackage) {
        let code = Code::new(9, 3).unwrap();
        let build_bytes = |len| Bytes::from_iter((0..len).map(|offset| (offset % 251) as u8));
        let exports = Exports::new(build_bytes(export_count * SEGMENT_LEN)).unwrap();
        let package = EncodedPackage::encode(code, &build_bytes(1_001), &exports);
        let erasure_root = package.erasure_root();
        (
            Commitment { code, erasure_root, bundle_len: 1_001, export_count },
            exports.root(),
            package,
        )
    }

    #[test]
    fn any_three_of_nine_shards_rebuild_all_unless_they_are_not_one_encoding() {
        for export_count in [0, 1, 65] {
            let (commitment, root, package) = encode_package(export_count);
            let mut shards =
                Shards::from([1, 5, 8].map(|index| (index, package.copy_shard(index).unwrap())));
            let rebuilt = rebuild_package(&commitment, root, shards.clone()).unwrap();
            assert!(rebuild_package(&commitment, [1; 32], shards.clone()).is_err());
            assert!((0..9).all(|index| rebuilt.get_shard(index) == package.get_shard(index)));
            shards.insert(5, package.copy_shard(6).unwrap());
            assert!(matches!(
                rebuild_package(&commitment, root, shards),
                Err(Error::InvalidEncoding)
            ));
        }
    }

    #[test]
    fn package_without_holders_does_not_end_the_collection_of_one_with_the_last_three() {
        let (.., package) = encode_package(0);
        let mut collection = Collection::new(2, 3, 9);
        for index in 0..9 {
            assert!(collection.get_deficit() > 0);
            assert_eq!(collection.list_incomplete(), if index < 7 { vec![0, 1] } else { vec![1] });
            let shard = (index >= 6).then(|| (1, index, package.copy_shard(index).unwrap()));
            assert_eq!(collection.count_reply(shard.as_slice()), index == 8);
            collection.add_verified(Vec::from_iter(shard));
        }
        let is_complete = Vec::from_iter(collection.into_packages().map(|shards| shards.is_some()));
        assert_eq!(is_complete, [false, true]);
    }
}
