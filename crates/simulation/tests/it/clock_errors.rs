//! Failure mode 17: the time source of all validators is hours ahead, and is then corrected.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::sync::Arc;

use coreguard_protocol::{
    ChainView, Group, Reason, Slot, codec,
    messages::{ListRequest, ListResponse, kind},
};
use coreguard_simulation::{Cluster, Host, TestPackage, get_builder_key};

use crate::support::*;

/// Four hours, and a whole number of epochs.
const ERROR_SLOTS: Slot = 2_400;

/// Sets the clocks of all hosts `slot_count` ahead, and waits for the next comparison with peers.
async fn set_clocks_ahead(cluster: &Cluster, slot_count: Slot) {
    let offset = cluster.parameters().slot_duration() * slot_count;
    cluster.hosts.iter().for_each(|host| host.set_clock_offset(offset.as_millis() as i64));
    cluster.wait_slots(2).await;
}

/// Certifies a package while the clocks are `slot_count` ahead, and returns it with its group.
async fn certify_ahead(cluster: &mut Cluster, slot_count: Slot) -> (Arc<TestPackage>, Group) {
    let is_signing = |cluster: &Cluster| {
        (cluster.hosts.iter().filter_map(Host::get_status))
            .all(|status| status.sync.first_signable_anchor.is_some_and(|slot| slot <= status.slot))
    };
    // With the two slots of `set_clocks_ahead` and the next one, this is one signing window.
    assert!(cluster.wait_until(cluster.parameters().window_slots() - 3, is_signing).await);
    cluster.wait_for_slot(cluster.get_slot() + 1).await;
    let (slot, work) = (cluster.get_slot() + slot_count, build_work(cluster, 100).build().unwrap());
    let signed = work.sign(cluster.schedule.network(), 0, slot, &get_builder_key());
    let package = cluster.observer.register(signed);
    let group = cluster.schedule.get_epoch_at(slot).unwrap().get_guarantors(0, slot).unwrap();
    submit_to(&cluster.create_client(), group[0], &package.signed).await.unwrap();
    (package, group)
}

/// Certifies a package by the wrong clocks, and lets its signing window pass.
async fn sign_during_error(cluster: &mut Cluster) -> (Arc<TestPackage>, Group) {
    set_clocks_ahead(cluster, ERROR_SLOTS).await;
    let signed = certify_ahead(cluster, ERROR_SLOTS).await;
    cluster.wait_slots(40).await;
    signed
}

#[test]
fn failure_mode_17_signing_resumes_within_a_signing_window() {
    for (restarted_during_error, restarted_afterwards) in [(0, 0), (9, 0), (4, 9)] {
        run(async |cluster| {
            sign_during_error(cluster).await;
            cluster.restart(0..restarted_during_error).await;
            certify_ahead(cluster, ERROR_SLOTS).await;
            set_clocks_ahead(cluster, 0).await;
            cluster.restart(0..restarted_afterwards).await;
            certify_ahead(cluster, 0).await;
        });
    }
}

#[test]
fn failure_mode_17_repeated_slots_accept_new_packages_and_no_second_report() {
    for (is_wiped_during_error, is_wiped_afterwards) in
        [(false, false), (true, false), (false, true)]
    {
        run(async |cluster| {
            let (package, [signer, sharer, _]) = sign_during_error(cluster).await;
            if is_wiped_during_error {
                cluster.wipe_disk(signer);
            }
            cluster.restart([signer]).await;
            cluster.wait_slots(1).await;
            set_clocks_ahead(cluster, 0).await;
            if is_wiped_afterwards {
                cluster.wipe_disk(signer);
                cluster.restart([signer]).await;
            }
            certify_ahead(cluster, 0).await;

            // This skips the four hours until the package's anchor.
            let slot_count = package.signed.anchor_slot - cluster.get_slot() - 2;
            set_clocks_ahead(cluster, slot_count).await;
            cluster.get_host(signer).behavior.lock().alters_repeated_refines = true;
            let endpoint = cluster.impersonate(sharer);
            expect_refusal(Reason::ConflictingReport, share(&endpoint, signer, &package, |_| ()))
                .await;
            cluster.restart([sharer]).await;
            certify_ahead(cluster, slot_count).await;
        });
    }
}

#[test]
fn failure_mode_17_lost_shards_of_future_anchors_are_repaired() {
    run(async |cluster| {
        let (package, _) = sign_during_error(cluster).await;
        set_clocks_ahead(cluster, 0).await;
        cluster.wipe_disk(0);
        cluster.restart([0]).await;
        wait_for_shards(cluster, 0, &[package], 20).await;
    });
}

#[test]
fn failure_mode_17_saved_sync_progress_does_not_hide_missed_packages() {
    run(async |cluster| {
        sign_during_error(cluster).await;
        cluster.kill([0]);
        set_clocks_ahead(cluster, 0).await;
        let package = certify_small(cluster, 0).await;
        cluster.wait_slots(40).await;
        cluster.isolate(&[0]);
        cluster.restart([0]).await;
        let end_slot = package.signed.anchor_slot + 1;
        let request =
            codec::encode(&ListRequest { first_slot: 0, end_slot, core: None, after: None });
        let client = cluster.create_client();
        let reply = exchange(client.endpoint(), 0, kind::LIST_GUARANTEES, &[&request]).await;
        assert!(!codec::decode::<ListResponse>(&reply.unwrap()[0]).unwrap().is_synced);
        cluster.isolate(&[]);
        wait_for_shards(cluster, 0, &[package], 4).await;
    });
}
