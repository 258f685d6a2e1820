//! A guarantee that no honest validator saw during its signing window gets no certificate.

use std::collections::BTreeSet;

use coreguard_protocol::Slot;
use coreguard_simulation::{
    Cluster, ClusterConfig, FaultyPeer, Forgery, HostIndex, Pair, RepeatedKey, Route,
};

use crate::{repeated_keys::Exporter, support::*};

/// Longer than a signing window, its scatter and the settled pass.
const DELAY_SLOTS: Slot = 40;
/// Long enough for most validators' sweeps to ask one of the pair.
const SYNC_SLOTS: Slot = 80;

/// Two past guarantors of core 0, and a report that they sign `DELAY_SLOTS` after its anchor.
struct LateGuarantee {
    /// The honest package of the same core and anchor slot.
    exporter: Exporter,
    pair: Pair,
    peers: [FaultyPeer; 2],
    forgery: Forgery,
    /// The honest hosts that have assured `forgery` so far.
    assurers: BTreeSet<HostIndex>,
}

impl LateGuarantee {
    async fn sign(cluster: &mut Cluster, key: RepeatedKey) -> Self {
        let (pair, slot) = (cluster.get_pair(0), cluster.get_slot());
        let exporter = Exporter::certify(cluster).await;
        cluster.wait_slots(DELAY_SLOTS).await;
        let forgery = cluster.forge(&exporter.package, key, pair, slot);
        let peers = pair.map(|host| FaultyPeer::start(cluster, host));
        Self { exporter, pair, peers, forgery, assurers: BTreeSet::new() }
    }

    fn list_honest_hosts(&self, cluster: &Cluster) -> Vec<HostIndex> {
        cluster.list_hosts().filter(|host| !self.pair.contains(host)).collect()
    }

    async fn distribute(&mut self, route: Route) {
        for peer in &self.peers {
            self.assurers.extend(peer.distribute(route, std::slice::from_ref(&self.forgery)).await);
        }
    }

    async fn collect_assurances(&mut self, cluster: &mut Cluster) {
        let client = cluster.create_client();
        self.assurers.extend(cluster.list_assurers(&client, &self.forgery.guarantee).await);
    }

    /// Requires that the honest package is unaffected, and that no honest host assured the report.
    async fn check_uncertified(mut self, cluster: &mut Cluster) {
        self.collect_assurances(cluster).await;
        assert!(self.assurers.is_empty(), "hosts {:?} assured", self.assurers);
        self.exporter.check_usable(cluster).await;
    }
}

fn check_route(route: Route, wait_slots: Slot) {
    run(async |cluster| {
        let mut late = LateGuarantee::sign(cluster, RepeatedKey::PackageHash).await;
        late.distribute(route).await;
        cluster.wait_slots(wait_slots).await;
        late.check_uncertified(cluster).await;
    });
}

/// The control: the other tests' messages are refused only because they are late.
#[test]
fn timely_guarantee_is_assured_after_each_kind_of_push_and_an_announcement() {
    run(async |cluster| {
        let (package, pair) = (prepare_small(cluster, 0), cluster.get_pair(0));
        let peer = FaultyPeer::start(cluster, pair[0]);
        for route in Route::ALL.into_iter().filter(|&route| route != Route::Listing) {
            let slot = cluster.get_slot();
            let forgeries = [cluster.forge(&package, RepeatedKey::SegmentsRoot, pair, slot)];
            let reply_count = peer.distribute(route, &forgeries).await.len();
            assert_eq!(reply_count, if route == Route::Announcement { 0 } else { 8 }, "{route:?}");
            cluster.wait_for_slot(slot + 1).await;
            let client = cluster.create_client();
            let assurers = cluster.list_assurers(&client, &forgeries[0].guarantee).await;
            assert_eq!(assurers.len(), 8, "{route:?}");
        }
    });
}

#[test]
fn late_guarantee_gets_no_certificate_by_push() {
    check_route(Route::Push, 2);
}

#[test]
fn late_guarantee_gets_no_certificate_by_batched_push() {
    check_route(Route::BatchedPush, 2);
}

#[test]
fn late_guarantee_gets_no_certificate_by_relayed_push() {
    check_route(Route::RelayedPush, 2);
}

#[test]
fn late_guarantee_gets_no_certificate_by_announcement() {
    check_route(Route::Announcement, 2);
}

#[test]
fn late_guarantee_gets_no_certificate_by_the_sweep() {
    check_route(Route::Listing, SYNC_SLOTS);
}

/// The pair is a third of six validators, which is P2's bound.
#[test]
fn late_guarantee_gets_no_certificate_when_a_third_of_the_validators_confirm_it() {
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        let mut late = LateGuarantee::sign(cluster, RepeatedKey::PackageHash).await;
        late.distribute(Route::Listing).await;
        cluster.wait_slots(SYNC_SLOTS).await;
        // New receipts need five of the six.
        cluster.restart(late.pair).await;
        assert!(cluster.wait_until_signing(4).await);
        late.check_uncertified(cluster).await;
    });
}

/// A validator with an empty disk cannot tell by itself which guarantees were timely.
#[test]
fn late_guarantee_gets_no_certificate_by_backfill() {
    run(async |cluster| {
        let mut late = LateGuarantee::sign(cluster, RepeatedKey::PackageHash).await;
        late.distribute(Route::Listing).await;
        for host in late.list_honest_hosts(cluster) {
            cluster.wipe_disk(host);
            cluster.restart([host]).await;
            cluster.wait_slots(4).await;
            late.collect_assurances(cluster).await;
        }
        late.check_uncertified(cluster).await;
    });
}

/// The report has an honest package's erasure root, so honest validators hold all its shards.
#[test]
fn late_guarantee_gets_no_certificate_by_repair() {
    run(async |cluster| {
        let mut late = LateGuarantee::sign(cluster, RepeatedKey::ErasureRoot).await;
        late.forgery.shards = None;
        late.distribute(Route::Announcement).await;
        cluster.wait_slots(SYNC_SLOTS).await;
        late.check_uncertified(cluster).await;
    });
}

#[test]
fn late_guarantee_gets_no_certificate_after_all_validators_restart() {
    run(async |cluster| {
        let mut late = LateGuarantee::sign(cluster, RepeatedKey::PackageHash).await;
        let hosts = late.list_honest_hosts(cluster);
        cluster.kill(hosts.clone());
        late.distribute(Route::Listing).await;
        cluster.restart(hosts).await;
        for route in Route::ALL {
            late.distribute(route).await;
            cluster.wait_slots(1).await;
        }
        late.check_uncertified(cluster).await;
    });
}
