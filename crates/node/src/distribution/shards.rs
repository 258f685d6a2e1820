//! The shards that a scatter may still have to push.

use std::{collections::BTreeMap, sync::Arc};

use coreguard_coding::{EncodedPackage, Shard};

/// One validator that is down keeps a scatter going for two slots. Without copies, a guarantor
/// would hold the whole encodings of three packages for it.
pub enum OutgoingShards {
    All(Arc<EncodedPackage>),
    /// By shard index.
    Copies(BTreeMap<u16, Shard>),
}

impl OutgoingShards {
    pub fn get_shard(&self, index: u16) -> Option<Shard> {
        match self {
            Self::All(package) => package.get_shard(index),
            Self::Copies(shards) => shards.get(&index).cloned(),
        }
    }

    /// Releases the package and keeps only the shards with `indices`. Later calls have no effect.
    pub fn retain_shards(&mut self, indices: impl Iterator<Item = u16>) {
        if let Self::All(package) = self {
            let copy_shard = |index| Some((index, package.copy_shard(index)?));
            *self = Self::Copies(indices.filter_map(copy_shard).collect());
        }
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use coreguard_coding::{Code, Exports};

    use super::*;

    #[test]
    fn retained_shards_do_not_keep_the_package_allocated() {
        let (code, exports) = (Code::new(6, 3).unwrap(), Exports::new(Bytes::new()).unwrap());
        let package = Arc::new(EncodedPackage::encode(code, &vec![7; 10_000].into(), &exports));
        let expected = package.get_shard(4).unwrap();
        let mut shards = OutgoingShards::All(package.clone());

        shards.retain_shards([4].into_iter());

        let copy = shards.get_shard(4).unwrap();
        assert_eq!((&copy, shards.get_shard(3), Arc::strong_count(&package)), (&expected, None, 1));
        assert_ne!(copy.bundle_shard.as_ptr(), expected.bundle_shard.as_ptr());
    }
}
