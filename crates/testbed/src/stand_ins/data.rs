//! Shards of the stand-ins' packages, at a small fraction of the time and memory of encoding them.
//!
//! An assurer checks its shard against the erasure root, and cannot tell whether all shards form a
//! codeword. So a package commits to the same random shard for every validator. Only if a real
//! package imports from it are its segment shards a codeword, that of one repeated segment.

use std::collections::HashMap;

use bytes::Bytes;
use coreguard_coding::{
    Code, Commitment, EncodedPackage, ErasureTree, Exports, Shard, ShardDigest,
};
use coreguard_protocol::{CodeHash, Hash, WorkReport, codec};
use coreguard_refine::Program;
use jam_std_common::{hash_raw, max_bundle_size};
use rand::Rng;

use crate::workload::generate_bytes;

/// The code hash in the reports of stand-ins. No program has it.
pub(crate) const SYNTHETIC_CODE_HASH: CodeHash = CodeHash([0; 32]);

/// As [`Program::derive_exports`], for a report that has [`SYNTHETIC_CODE_HASH`].
pub(crate) fn derive_synthetic_exports(output: &[u8], export_count: u16) -> Vec<u8> {
    Program::derive_exports(output, 1).repeat(export_count.into())
}

/// The shards and exports of one package that nobody refined.
pub(super) struct SyntheticData {
    pub commitment: Commitment,
    segments_root: Hash,
    /// The result of the work item, from which the exports derive.
    output: Hash,
    bundle_shard: Bytes,
    /// By shard index.
    shards: HashMap<u16, CompactShard>,
    /// The content of every export. Empty unless the package is importable.
    segment: Bytes,
    /// The encoded import proof of each export. Empty unless the package is importable.
    import_proofs: Vec<Bytes>,
}

/// Its segment shards are `repeated` once per export, followed by `remainder`.
struct CompactShard {
    repeated: Bytes,
    remainder: Bytes,
    justification: Bytes,
}

/// Makes [`SyntheticData`] from slices of one buffer.
pub(super) struct DataGenerator {
    code: Code,
    random_bytes: Bytes,
}

impl DataGenerator {
    pub fn new(code: Code, seed: &[u8; 32]) -> Self {
        Self { code, random_bytes: generate_bytes(seed, max_bundle_size()) }
    }

    /// Returns the shards at `shard_indices`. They verify, but the segments root is arbitrary.
    pub fn generate_shards(
        &self,
        bundle_len: usize,
        export_count: usize,
        shard_indices: impl IntoIterator<Item = u16>,
        rng: &mut impl Rng,
    ) -> SyntheticData {
        let code = self.code;
        let commitment = Commitment { code, erasure_root: [0; 32], bundle_len, export_count };
        let shard = Shard {
            bundle_shard: self.draw_bytes(code.bundle_shard_len(bundle_len), rng),
            segment_shards: self.draw_bytes(commitment.get_segment_shards_len(), rng),
            justification: Bytes::new(),
        };
        let tree = ErasureTree::new(vec![shard.compute_digest(code); code.shard_count()]);
        let shards = shard_indices.into_iter().map(|index| {
            let (remainder, justification) =
                (shard.segment_shards.clone(), tree.get_justification(index.into()));
            (index, CompactShard { repeated: Bytes::new(), remainder, justification })
        });
        SyntheticData {
            commitment: Commitment { erasure_root: tree.root(), ..commitment },
            segments_root: rng.random(),
            output: rng.random(),
            shards: shards.collect(),
            bundle_shard: shard.bundle_shard,
            segment: Bytes::new(),
            import_proofs: Vec::new(),
        }
    }

    /// Returns every shard, and one or more exports that can be fetched whole or from shards.
    pub fn generate_importable(
        &self,
        bundle_len: usize,
        export_count: usize,
        rng: &mut impl Rng,
    ) -> SyntheticData {
        let (code, output): (_, Hash) = (self.code, rng.random());
        let exports = Exports::new(derive_synthetic_exports(&output, export_count as u16).into())
            .expect("export_count is in range");
        let encoded = EncodedPackage::encode(code, &Bytes::new(), &exports);
        let list_shards = || (0..).map_while(|index| Some((index, encoded.get_shard(index)?)));

        let bundle_shard = self.draw_bytes(code.bundle_shard_len(bundle_len), rng);
        let bundle_shard_hash = hash_raw(&bundle_shard);
        let tree = ErasureTree::new(
            list_shards()
                .map(|(_, shard)| ShardDigest { bundle_shard_hash, ..shard.compute_digest(code) }),
        );
        let shards = list_shards().map(|(index, shard)| {
            let last_export_offset = (export_count - 1) * code.segment_shard_len();
            let mut remainder = Bytes::copy_from_slice(&shard.segment_shards[last_export_offset..]);
            let repeated = remainder.split_to(code.segment_shard_len());
            let justification = tree.get_justification(index.into());
            (index, CompactShard { repeated, remainder, justification })
        });
        let import_proofs = (0..).map_while(|index| exports.get_proof(index));
        SyntheticData {
            commitment: Commitment { code, erasure_root: tree.root(), bundle_len, export_count },
            segments_root: exports.root(),
            output,
            bundle_shard,
            shards: shards.collect(),
            segment: derive_synthetic_exports(&output, 1).into(),
            import_proofs: import_proofs.map(|proof| codec::encode(&proof)).collect(),
        }
    }

    fn draw_bytes(&self, len: usize, rng: &mut impl Rng) -> Bytes {
        let offset = rng.random_range(0..=self.random_bytes.len() - len);
        self.random_bytes.slice(offset..offset + len)
    }
}

impl SyntheticData {
    /// Makes `report`, which has one work item, commit to this data.
    pub fn write_commitments(&self, report: &mut WorkReport) {
        let (spec, digest) = (&mut report.package_spec, &mut report.results[0]);
        spec.len = self.commitment.bundle_len as u32;
        spec.erasure_root = self.commitment.erasure_root.into();
        spec.exports_root = self.segments_root.into();
        spec.exports_count = self.commitment.export_count as u16;
        digest.code_hash = SYNTHETIC_CODE_HASH;
        digest.refine_load.exports = spec.exports_count;
        digest.result = Ok(self.output.to_vec().into());
    }

    pub fn get_shard(&self, shard_index: u16) -> Option<Shard> {
        let CompactShard { repeated, remainder, justification } = self.shards.get(&shard_index)?;
        let mut segment_shards = repeated.repeat(self.commitment.export_count);
        segment_shards.extend_from_slice(remainder);
        Some(Shard {
            bundle_shard: self.bundle_shard.clone(),
            segment_shards: segment_shards.into(),
            justification: justification.clone(),
        })
    }

    /// Returns export `index` and its encoded import proof, if the package is importable.
    pub fn get_segment(&self, index: usize) -> Option<(&Bytes, &Bytes)> {
        self.import_proofs.get(index).map(|proof| (&self.segment, proof))
    }
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::SmallRng};

    use super::*;

    #[test]
    fn every_shard_verifies_and_erasure_roots_are_distinct() {
        for (shard_count, threshold, export_count) in [(6, 3, 0), (24, 9, 1), (1_023, 342, 70)] {
            let code = Code::new(shard_count.into(), threshold).unwrap();
            let (generator, rng) =
                (DataGenerator::new(code, &[0; 32]), &mut SmallRng::seed_from_u64(0));
            let packages = [
                generator.generate_shards(5_001, export_count, 0..shard_count, rng),
                generator.generate_shards(5_001, export_count, 0..shard_count, rng),
                generator.generate_importable(5_001, export_count.max(1), rng),
            ];
            assert_ne!(packages[0].commitment.erasure_root, packages[1].commitment.erasure_root);
            for data in packages {
                for index in 0..shard_count {
                    data.get_shard(index).unwrap().verify(&data.commitment, index).unwrap();
                }
            }
        }
    }
}
