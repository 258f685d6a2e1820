//! Guaranteed packages of random bytes.

use std::sync::Arc;

use bytes::Bytes;
use coreguard_coding::{EncodedPackage, Exports};
use coreguard_protocol::{
    ChainView, CoreIndex, Group, Package, ReportGuarantee, SEGMENT_LEN, ValSignature,
    VerifiedGuarantee, WorkPackage, WorkReport, development, get_guarantee_message,
};
use coreguard_recovery::{ProvenSegment, SegmentSelection};
use coreguard_refine::BuilderAuthorizer;
use coreguard_runtime::Clock;
use jam_std_common::WorkPackageSpec;
use jam_types::{RefineContext, RefineLoad, WorkDigest, WorkItem};
use rand::{Rng, RngCore};

use super::Cluster;

pub struct TestPackage {
    pub guarantee: VerifiedGuarantee,
    pub guarantors: Group,
    /// Unlike a real bundle, `bundle` does not start with it.
    pub package: Package,
    pub bundle: Bytes,
    pub exports: Exports,
    pub shards: EncodedPackage,
}

impl TestPackage {
    pub fn select(&self, indices: impl IntoIterator<Item = u16>) -> SegmentSelection {
        let guarantees = vec![self.guarantee.clone()];
        SegmentSelection { guarantees, indices: indices.into_iter().collect() }
    }

    #[track_caller]
    pub fn assert_segments(&self, indices: &[u16], segments: &[ProvenSegment]) {
        assert_eq!(segments.len(), indices.len());
        for (&index, segment) in indices.iter().zip(segments) {
            assert_eq!(Some(segment.data()), self.exports.get_segment(index.into()).as_ref());
            assert_eq!(Some(segment.proof()), self.exports.get_proof(index.into()).as_deref());
        }
    }
}

impl Cluster {
    /// Guarantees a package, and stores it at every assurer and in its guarantors' caches.
    pub fn publish(
        &mut self,
        core: CoreIndex,
        bundle_len: usize,
        export_count: usize,
    ) -> Arc<TestPackage> {
        let exports = self.generate_exports(export_count);
        let package = self.guarantee(core, bundle_len, &exports, &exports);
        self.distribute(&package);
        package
    }

    pub fn distribute(&self, package: &Arc<TestPackage>) {
        self.servers.iter().for_each(|server| server.store(package));
    }

    pub fn generate_exports(&mut self, count: usize) -> Exports {
        Exports::new(self.generate_bytes(count * SEGMENT_LEN)).expect("the segments are whole")
    }

    /// Signs, in the current slot, a report of `exports` whose shards encode `encoded_exports`.
    pub fn guarantee(
        &mut self,
        core: CoreIndex,
        bundle_len: usize,
        exports: &Exports,
        encoded_exports: &Exports,
    ) -> Arc<TestPackage> {
        let (bundle, payload) = (self.generate_bytes(bundle_len), self.rng.random::<[u8; 32]>());
        let (parameters, slot) = (self.parameters(), self.parameters().get_slot(self.clock.now()));
        let shards = EncodedPackage::encode(parameters.code(), &bundle, encoded_exports);
        let digest = WorkDigest {
            service: 0,
            code_hash: Default::default(),
            payload_hash: Default::default(),
            accumulate_gas: 0,
            result: Ok(Vec::new().into()),
            refine_load: RefineLoad { exports: exports.count() as u16, ..Default::default() },
        };
        let authorizer = BuilderAuthorizer { core, builder: [0; 32].into() };
        let item = WorkItem {
            service: 0,
            code_hash: Default::default(),
            payload: payload.to_vec().into(),
            refine_gas_limit: 0,
            accumulate_gas_limit: 0,
            import_segments: Default::default(),
            extrinsics: Default::default(),
            export_count: exports.count() as u16,
        };
        let package = Package::new(WorkPackage {
            authorization: Default::default(),
            auth_code_host: 0,
            authorizer: authorizer.to_authorizer(),
            context: RefineContext {
                anchor: self.chain.network().id().into(),
                anchor_slot: slot,
                state_root: Default::default(),
                beefy_root: Default::default(),
                lookup_anchor: Default::default(),
                lookup_anchor_slot: slot,
                lookup_anchor_state_root: Default::default(),
                prerequisites: Default::default(),
            },
            items: vec![item].try_into().expect("one item is allowed"),
        })
        .expect("the package is within limits");
        let report = WorkReport {
            package_spec: WorkPackageSpec {
                hash: package.hash(),
                len: bundle_len as u32,
                erasure_root: shards.erasure_root().into(),
                erasure_shards: parameters.validator_count,
                exports_root: exports.root().into(),
                exports_count: exports.count() as u16,
            },
            context: package.contents().context.clone(),
            core_index: core,
            authorizer_hash: authorizer.hash(),
            auth_gas_used: 0,
            auth_output: Default::default(),
            sr_lookup: Default::default(),
            results: vec![digest].try_into().expect("one digest is allowed"),
        };
        let epoch = self.chain.get_epoch_at(slot).expect("the schedule covers the slot");
        let guarantors = epoch.get_guarantors(core, slot).expect("the core exists");
        let message = get_guarantee_message(report.hash());
        let signatures = guarantors[..2].iter().map(|&val_index| {
            let key = development::get_seed(val_index.into()).derive_signing_key();
            ValSignature { val_index, signature: key.sign(&message) }
        });
        let signatures = Vec::from_iter(signatures).try_into().expect("two signatures are allowed");
        let guarantee =
            VerifiedGuarantee::verify(&*self.chain, ReportGuarantee { report, slot, signatures })
                .expect("the guarantee is valid");
        Arc::new(TestPackage {
            guarantee,
            guarantors,
            package,
            bundle,
            exports: exports.clone(),
            shards,
        })
    }

    fn generate_bytes(&mut self, len: usize) -> Bytes {
        let mut bytes = vec![0; len];
        self.rng.fill_bytes(&mut bytes);
        bytes.into()
    }
}
