//! A package together with everything that honest validators must derive from it.

use bytes::Bytes;
use coreguard_client::{Client, Error, SignedPackage, Source};
use coreguard_coding::{Code, EncodedPackage, Exports};
use coreguard_protocol::{
    Mappings, Package, RootIdentifier, VerifiedBundle, WorkPackageHash, WorkReport, codec::Encode,
    messages::GuaranteeKey,
};
use coreguard_refine::{BuiltinRefiner, ComputedReport, compute_report};

/// A valid package, computed without any validator.
pub struct TestPackage {
    /// What its builder sends.
    pub signed: SignedPackage,
    /// Its only valid bundle.
    pub bundle: VerifiedBundle,
    /// Its only correct report.
    pub report: WorkReport,
    /// Its exported segments.
    pub exports: Exports,
    /// Its shards.
    pub shards: EncodedPackage,
}

impl TestPackage {
    /// Computes the results of `signed`, whose imports must be exports of `exporters`.
    pub(crate) fn new<'a>(
        signed: SignedPackage,
        code: Code,
        exporters: impl Iterator<Item = &'a Self> + Clone,
    ) -> Self {
        let package = Package::decode(&signed.encoded).expect("the client encoded the package");
        let (mut mappings, mut segments, mut proofs) = (Mappings::new(), Vec::new(), Vec::new());
        for import in package.contents().import_specs() {
            let is_exporter = |exporter: &&Self| match import.root {
                RootIdentifier::Direct(root) => exporter.exports.root() == root.0,
                RootIdentifier::Indirect(hash) => exporter.hash() == hash,
            };
            let exports = &exporters.clone().find(is_exporter).expect("it is registered").exports;
            if let RootIdentifier::Indirect(hash) = import.root {
                mappings.insert(hash, exports.root().into());
            }
            let index = import.index.into();
            segments.extend(exports.get_segment(index).expect("the index is in range"));
            exports.get_proof(index).expect("the index is in range").encode_to(&mut proofs);
        }
        let encoded = [&signed.encoded[..], &signed.extrinsics.concat(), &segments, &proofs];
        let bundle = VerifiedBundle::verify(package, mappings, Bytes::from(encoded.concat()))
            .expect("the bundle is built from its commitments");
        let ComputedReport { report, exports, shards } =
            compute_report(&BuiltinRefiner, code, &bundle).expect("the program is built in");
        Self { signed, bundle, report, exports, shards }
    }

    /// Returns the package hash.
    pub fn hash(&self) -> WorkPackageHash {
        self.bundle.package().hash()
    }

    /// Returns whether the bundle and the exports that `reader` fetches are this package's.
    pub async fn read_back(&self, reader: &Client, source: Source) -> Result<bool, Error> {
        self.read_by_key(reader, GuaranteeKey::Package(self.hash()), source).await
    }

    /// Returns the keys that name this package. Packages without exports share one segments root.
    pub fn list_keys(&self) -> Vec<GuaranteeKey> {
        let root = GuaranteeKey::SegmentsRoot(self.exports.root().into());
        [GuaranteeKey::Report(self.report.hash()), GuaranteeKey::Package(self.hash())]
            .into_iter()
            .chain((self.exports.count() > 0).then_some(root))
            .collect()
    }

    /// Returns whether all that `reader` fetches by `key` is this package's. A segments root names
    /// only exports, since several packages may have it.
    pub async fn read_by_key(
        &self,
        reader: &Client,
        key: GuaranteeKey,
        source: Source,
    ) -> Result<bool, Error> {
        let indices: Vec<u16> = (0..self.exports.count() as u16).collect();
        if let GuaranteeKey::SegmentsRoot(_) = key {
            return Ok(reader.fetch_segments_by_key(key, &indices).await? == self.exports.data());
        }
        let guarantee = reader.find_guarantee(key).await?;
        Ok(*guarantee.report() == self.report
            && reader.fetch_bundle(&guarantee, source).await?.encoded() == self.bundle.encoded()
            && reader.fetch_segments(&guarantee, &indices, source).await? == self.exports.data())
    }
}
