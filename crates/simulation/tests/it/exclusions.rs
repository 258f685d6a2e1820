//! An exclusion is a decision of a validator index, and never the effect of a local fault.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use coreguard_protocol::{
    codec,
    messages::{ListRequest, ListResponse, kind},
};
use coreguard_simulation::ClusterConfig;

use crate::support::*;

#[test]
fn listing_with_an_unsure_report_is_not_synced() {
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        cluster.kill([5]);
        let first_slot = certify_small(cluster, 0).await.signed.anchor_slot;
        cluster.wait_slots(30).await;
        cluster.kill([2, 3]);
        [0, 1].into_iter().for_each(|host| cluster.wipe_disk(host));
        cluster.restart([0, 1, 5]).await;
        cluster.wait_slots(20).await;
        let client = cluster.create_client();
        for (first_slot, is_synced) in [(first_slot + 1, true), (first_slot, false)] {
            let end_slot = first_slot + 1;
            let request =
                codec::encode(&ListRequest { first_slot, end_slot, core: None, after: None });
            let reply = exchange(client.endpoint(), 5, kind::LIST_GUARANTEES, &[&request]).await;
            let response: ListResponse = codec::decode(&reply.unwrap()[0]).unwrap();
            assert_eq!(response, ListResponse { is_synced, entries: Vec::new() });
        }
    });
}

#[test]
fn certified_packages_are_listed_after_old_disks_return_one_at_a_time() {
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        let packages = certify_series(cluster, 3).await;
        cluster.wait_slots(30).await;
        let disks = Vec::from_iter((0..4).map(|host| cluster.get_host(host).disk.clone()));
        (0..4).for_each(|host| cluster.wipe_disk(host));
        cluster.restart(0..4).await;
        cluster.wait_slots(24).await;
        for (host, disk) in (0..).zip(disks) {
            cluster.replace_disk(host, disk);
            cluster.restart([host]).await;
            cluster.wait_slots(12).await;
        }
        let listed = cluster.create_client().list_guarantees(0, 0..u32::MAX).await.unwrap();
        assert_eq!(listed.len(), packages.len());
        certify(cluster, &packages[0]).await;
    });
}
