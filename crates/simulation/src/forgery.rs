//! Guarantees that two colluding guarantors sign without following the protocol.

use std::sync::Arc;

use bytes::Bytes;
use coreguard_coding::{EncodedPackage, Exports, Shard};
use coreguard_protocol::{
    ChainView, CoreIndex, ReportGuarantee, Slot, ValSignature, VerifiedGuarantee, WorkReport,
    get_guarantee_message,
};
use coreguard_refine::BuilderAuthorizer;
use rand::Rng;

use crate::{Cluster, HostIndex, TestPackage, get_builder_key};

/// Two hosts that sign anything.
pub type Pair = [HostIndex; 2];

/// The key of an honest package that a forged report repeats.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RepeatedKey {
    /// The honest package's shards verify against the forged report.
    ErasureRoot,
    /// No shard verifies against the forged report.
    ErasureRootWithWrongLength,
    /// The forged report's shards encode other exports.
    SegmentsRoot,
    /// The forged report's shards encode the honest bundle and other exports.
    PackageHash,
}

impl RepeatedKey {
    /// Every variant.
    pub const ALL: [Self; 4] = [
        Self::ErasureRoot,
        Self::ErasureRootWithWrongLength,
        Self::SegmentsRoot,
        Self::PackageHash,
    ];
}

/// A false report with valid signatures.
#[derive(Clone)]
pub struct Forgery {
    /// The signed report.
    pub guarantee: VerifiedGuarantee,
    /// The shards under its erasure root, or `None` if the signers withhold them.
    pub shards: Option<Arc<EncodedPackage>>,
}

impl Forgery {
    /// Returns this forgery without its shards.
    #[must_use]
    pub fn withhold_shards(self) -> Self {
        Self { shards: None, ..self }
    }

    pub(crate) fn get_shard(&self, shard_index: u16) -> Option<Shard> {
        self.shards.as_ref()?.get_shard(shard_index)
    }
}

impl Cluster {
    /// Returns the hosts of the first two current guarantors of `core`.
    pub fn get_pair(&self, core: CoreIndex) -> Pair {
        let [first, second, _] = self.get_guarantors(core);
        [first, second].map(|validator| self.get_holder(validator, self.get_slot()))
    }

    /// Returns the core of which both hosts of `pair` are guarantors in `slot`.
    pub fn find_core(&self, pair: Pair, slot: Slot) -> Option<CoreIndex> {
        let epoch = self.schedule.get_epoch_at(slot)?;
        let [first, second] =
            pair.map(|host| epoch.find_validator(&self.get_host(host).public_key));
        let validators = [first?, second?];
        (0..self.parameters().core_count()).find(|&core| {
            let group = epoch.get_guarantors(core, slot);
            group.is_some_and(|group| validators.iter().all(|index| group.contains(index)))
        })
    }

    /// Signs `report` with the keys of `pair`, which must be guarantors of its core in `slot`.
    pub fn sign_report(&self, report: WorkReport, pair: Pair, slot: Slot) -> VerifiedGuarantee {
        let message = get_guarantee_message(report.hash());
        let mut signatures = pair.map(|host| self.get_host(host)).map(|host| ValSignature {
            val_index: host.validator,
            signature: host.get_key().sign(&message),
        });
        signatures.sort_by_key(|entry| entry.val_index);
        let signatures = signatures.to_vec().try_into().expect("a guarantee has two signatures");
        VerifiedGuarantee::verify(&*self.schedule, ReportGuarantee { report, slot, signatures })
            .expect("the report is within limits and `pair` is assigned to its core")
    }

    /// Returns a new report that repeats `key` of `honest`. It is anchored at `slot`, on the core
    /// that `pair` has in that slot.
    pub fn forge(
        &mut self,
        honest: &TestPackage,
        key: RepeatedKey,
        pair: Pair,
        slot: Slot,
    ) -> Forgery {
        use RepeatedKey::*;
        let exports = match key {
            ErasureRoot | ErasureRootWithWrongLength => honest.exports.clone(),
            SegmentsRoot | PackageHash => {
                let mut data = vec![0; honest.exports.data().len()];
                self.rng.fill(&mut data[..]);
                Exports::new(Bytes::from(data)).expect("the length is that of valid exports")
            }
        };
        let shards =
            EncodedPackage::encode(self.parameters().code(), honest.bundle.encoded(), &exports);

        let core = self.find_core(pair, slot).expect("`pair` shares a core in `slot`");
        let mut report = honest.report.clone();
        report.core_index = core;
        report.authorizer_hash =
            BuilderAuthorizer { core, builder: get_builder_key().public() }.hash();
        report.context.anchor_slot = slot;
        report.results[0].payload_hash = self.rng.random::<[u8; 32]>().into();
        let spec = &mut report.package_spec;
        spec.erasure_root = shards.erasure_root().into();
        if key != PackageHash {
            spec.hash = self.rng.random::<[u8; 32]>().into();
        }
        match key {
            ErasureRootWithWrongLength => spec.len += 1_000,
            ErasureRoot | SegmentsRoot => {}
            PackageHash => spec.exports_root = exports.root().into(),
        }
        if key == ErasureRootWithWrongLength || spec.exports_root.0 != exports.root() {
            self.observer.ledger.lock().unrepairable_reports.insert(report.hash().0);
        }
        self.observer.ledger.lock().forged_reports.insert(report.hash().0);
        Forgery { guarantee: self.sign_report(report, pair, slot), shards: Some(Arc::new(shards)) }
    }
}
