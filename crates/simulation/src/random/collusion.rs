//! Draws the guarantees that faulty hosts forge together.

use std::{collections::BTreeSet, iter, sync::Arc};

use coreguard_client::{PackageBuilder, SubmitOptions};
use coreguard_coding::EncodedPackage;
use coreguard_protocol::{ChainView, Slot, VerifiedGuarantee};
use futures::future::join_all;
use rand::{
    Rng,
    seq::{IndexedRandom, IteratorRandom},
};

use crate::{
    Cluster, Forgery, HostIndex, Pair, RepeatedKey, TestPackage, Violation, get_builder_key,
};

/// Scatter and clock skew keep a guarantee timely for less than this after its signing window.
const LATE_MARGIN_SLOTS: Slot = 10;
/// One report suffices for a dispute. The others exceed the length of a reply or of a lookup.
const FORGERY_COUNTS: [usize; 3] = [1, 5, 20];
const LATE_FORGERY_COUNT: usize = 3;

pub struct Collusion {
    /// The hosts whose keys sign anything, including those that no longer hold an index.
    hosts: Vec<HostIndex>,
    /// One guarantee of each batch that was signed long after its signing window.
    late_guarantees: Vec<VerifiedGuarantee>,
    /// Correct reports that only a few validators were given, and that their signers deny.
    pub withheld: Vec<Forgery>,
}

impl Collusion {
    pub fn new(hosts: Vec<HostIndex>) -> Self {
        Self { hosts, late_guarantees: Vec::new(), withheld: Vec::new() }
    }

    /// Returns reports that repeat one key of `honest`, signed by a current or a past pair.
    pub fn draw_forgeries(&mut self, cluster: &mut Cluster, honest: &TestPackage) -> Vec<Forgery> {
        let (current_slot, honest_slot) = (cluster.get_slot(), honest.signed.anchor_slot);
        let past_slot = cluster.rng.random_range(0..current_slot);
        let skipped_count = *[0, 0, 1, 2].choose(&mut cluster.rng).expect("there are choices");
        let mut slots = [current_slot, honest_slot, past_slot].into_iter().skip(skipped_count);
        let Some((pair, slot)) =
            slots.find_map(|slot| Some((draw_pair(cluster, &self.hosts, slot)?, slot)))
        else {
            return Vec::new();
        };
        let key = *RepeatedKey::ALL.choose(&mut cluster.rng).expect("there are keys");
        let count = *FORGERY_COUNTS.choose(&mut cluster.rng).expect("there are counts");
        let is_late = is_late(cluster, slot);
        // A second certified report from a package's own guarantors is outside P2.
        let could_dispute = key == RepeatedKey::PackageHash
            && (cluster.find_core(pair, slot), slot) == (Some(honest.signed.core), honest_slot)
            && !is_late;
        let has_shards = !could_dispute && cluster.rng.random_ratio(2, 3);
        tracing::info!(?pair, slot, ?key, count, is_late, has_shards, package = ?honest.hash(), "forging");
        let forgeries: Vec<_> = (0..count)
            .map(|_| cluster.forge(honest, key, pair, slot))
            .map(|forgery| if has_shards { forgery } else { forgery.withhold_shards() })
            .collect();
        self.late_guarantees.extend(is_late.then(|| forgeries[0].guarantee.clone()));
        forgeries
    }

    /// Returns late reports that repeat the hashes of `targets`, signed with any faulty or `retired` keys.
    pub fn draw_late_forgeries(
        &mut self,
        cluster: &mut Cluster,
        retired: &[HostIndex],
        targets: &[Arc<TestPackage>],
    ) -> Vec<Forgery> {
        let signers = [&self.hosts, retired].concat();
        let forge = |target: &Arc<TestPackage>| {
            let slot = Some(target.signed.anchor_slot).filter(|&slot| is_late(cluster, slot))?;
            let pair = draw_pair(cluster, &signers, slot)?;
            Some(cluster.forge(target, RepeatedKey::PackageHash, pair, slot))
        };
        let forgeries = Vec::from_iter(targets.iter().filter_map(forge).take(LATE_FORGERY_COUNT));
        self.late_guarantees.extend(forgeries.iter().map(|forgery| forgery.guarantee.clone()));
        forgeries
    }

    /// Returns a new package with its correct report, signed in the last slots by a faulty pair.
    pub fn draw_withheld(&mut self, cluster: &mut Cluster) -> Option<(Arc<TestPackage>, Forgery)> {
        let age_slots = cluster.rng.random_range(0..cluster.parameters().window_slots());
        let slot = cluster.get_slot().saturating_sub(age_slots);
        let pair = draw_pair(cluster, &self.hosts, slot)?;
        let work = draw_work(cluster).build().expect("the work is within limits");
        let (network, core) = (cluster.schedule.network(), cluster.find_core(pair, slot)?);
        let package = cluster.observer.register(work.sign(network, core, slot, &get_builder_key()));
        self.withheld.push(sign_package(cluster, &package, pair));
        Some((package, self.withheld.last()?.clone()))
    }

    /// Returns a report that maps a parent, which nobody has guaranteed, to another package's exports,
    /// and a submission of that package, which must not accept it.
    pub fn draw_false_mapping(
        &self,
        cluster: &mut Cluster,
    ) -> Option<(Forgery, impl Future<Output = ()> + use<>)> {
        let (slot, code) = (cluster.get_slot(), cluster.parameters().code());
        let pair = draw_pair(cluster, &self.hosts, slot)?;
        let core = cluster.find_core(pair, slot)?;
        let [mut parent, other] = [(); 2].map(|()| {
            let work = draw_work(cluster);
            TestPackage::new(cluster.sign(core, work), code, iter::empty())
        });
        parent.exports = other.exports;
        let signed = cluster.sign(core, PackageBuilder::compute(1).import(parent.hash(), 0));
        let child = TestPackage::new(signed, code, iter::once(&parent));
        let (builder, observer) = (cluster.create_client(), cluster.observer.clone());
        let timeout =
            cluster.parameters().slot_duration() * 2 * cluster.parameters().window_slots();
        let forgery = sign_package(cluster, &child, pair);
        Some((forgery, async move {
            if builder
                .submit(&child.signed, SubmitOptions { timeout, ..Default::default() })
                .await
                .is_ok()
            {
                let cause = "the receipt has a false mapping".into();
                observer.report(Violation::FalseStatus { package: child.hash(), cause });
            }
        }))
    }

    /// Reports each late guarantee for which the colluding hosts could obtain a certificate, and
    /// returns the number checked.
    pub async fn check_late_guarantees(&self, cluster: &mut Cluster) -> usize {
        let (client, cluster) = (&cluster.create_client(), &*cluster);
        let checks = self.late_guarantees.iter().map(|guarantee| async move {
            let assurers = cluster.list_assurers(client, guarantee).await;
            let validators: BTreeSet<_> = (assurers.iter().chain(&self.hosts))
                .map(|&host| cluster.get_host(host).validator)
                .collect();
            if validators.len() >= cluster.parameters().quorum() {
                let report = guarantee.report_hash();
                cluster.observer.report(Violation::LateCertificate { report, assurers });
            }
        });
        join_all(checks).await.len()
    }
}

fn is_late(cluster: &Cluster, anchor_slot: Slot) -> bool {
    cluster.parameters().get_signing_window(anchor_slot).end + LATE_MARGIN_SLOTS
        <= cluster.get_slot()
}

pub fn draw_pair(cluster: &mut Cluster, hosts: &[HostIndex], slot: Slot) -> Option<Pair> {
    let pairs: Vec<_> = (hosts.iter())
        .flat_map(|&first| hosts.iter().map(move |&second| [first, second]))
        .filter(|&pair| pair[0] < pair[1] && cluster.find_core(pair, slot).is_some())
        .collect();
    pairs.into_iter().choose(&mut cluster.rng)
}

fn draw_work(cluster: &mut Cluster) -> PackageBuilder {
    let extrinsic = cluster.rng.random::<[u8; 32]>().to_vec();
    PackageBuilder::compute(1).extrinsic(extrinsic.into()).export_count(1)
}

fn sign_package(cluster: &Cluster, package: &TestPackage, pair: Pair) -> Forgery {
    let (code, slot) = (cluster.parameters().code(), package.signed.anchor_slot);
    let shards = EncodedPackage::encode(code, package.bundle.encoded(), &package.exports);
    Forgery {
        guarantee: cluster.sign_report(package.report.clone(), pair, slot),
        shards: Some(Arc::new(shards)),
    }
}
