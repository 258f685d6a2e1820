//! A group finishes a package whichever one of its members fails.

use std::{sync::Arc, time::Duration};

use coreguard_network::simulation::Link;
use coreguard_protocol::{
    codec,
    messages::{Status, kind},
};
use coreguard_simulation::{Cluster, HostIndex, get_builder_key};
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::support::*;

const RELAYED_LEN: usize = 3 << 20;

#[test]
fn duplicate_submissions_cost_one_refine_per_guarantor() {
    run(async |cluster| {
        let (package, group) = (prepare_small(cluster, 0), cluster.get_guarantors(0));
        let clients = [(); 2].map(|()| cluster.create_client());
        for _ in 0..3 {
            let submissions = (clients.iter())
                .flat_map(|client| group.map(|host| submit_to(client, host, &package.signed)));
            for receipt in join_all(submissions).await {
                assert_eq!(*receipt.unwrap().guarantee().report(), package.report);
            }
            cluster.wait_slots(1).await;
        }
        assert_eq!(group.map(|host| cluster.observer.count_refines(host, &package)), [1; 3]);
    });
}

/// Makes the second guarantor of core 0 the nearer one, which the first then picks as its relay.
async fn select_relay(cluster: &mut Cluster) -> [HostIndex; 3] {
    let group = cluster.get_guarantors(0);
    cluster.network.set_link(group[2], Link { delay: 3 * cluster.link.delay, ..cluster.link });
    certify_small(cluster, 0).await;
    cluster.wait_slots(1).await;
    group
}

/// Certifies a large package at `lead`, and returns its signers and the time that it took.
async fn certify_large(cluster: &mut Cluster, lead: HostIndex) -> (Vec<HostIndex>, Duration) {
    let work = build_work(cluster, RELAYED_LEN);
    let (client, package, start) =
        (cluster.create_client(), cluster.prepare(0, work), Instant::now());
    let receipt = submit_to(&client, lead, &package.signed).await.expect("two guarantors work");
    (receipt.guarantee().signers().collect(), start.elapsed())
}

#[test]
fn large_bundle_is_relayed_by_a_co_guarantor() {
    run(async |cluster| {
        let [lead, relay, _] = select_relay(cluster).await;
        certify_large(cluster, lead).await;
        cluster.wait_slots(1).await;
        // Each of the two sends one bundle and three shards, which are a quarter of a bundle each.
        for host in [lead, relay] {
            let sent_len = cluster.get_host(host).get_status().unwrap().network.sent_bytes as usize;
            assert!((RELAYED_LEN * 3 / 2..RELAYED_LEN * 3).contains(&sent_len), "{sent_len}");
        }
    });
}

#[test]
fn large_bundle_passes_a_dead_relay() {
    run(async |cluster| {
        let [lead, relay, third] = select_relay(cluster).await;
        cluster.kill([relay]);
        let (signers, latency) = certify_large(cluster, lead).await;
        assert_eq!(signers, [lead, third]);
        assert!(latency < Duration::from_secs(2), "{latency:?}");
    });
}

#[test]
fn large_bundle_passes_a_mute_relay() {
    run(async |cluster| {
        let [lead, relay, third] = select_relay(cluster).await;
        cluster.get_host(relay).behavior.lock().rewrite = Some(Box::new(|_, _| None));
        let (signers, latency) = certify_large(cluster, lead).await;
        assert_eq!(signers, [lead, third]);
        assert!(latency < Duration::from_secs(2), "{latency:?}");
    });
}

#[test]
fn co_guarantors_finish_when_the_lead_dies_right_after_the_guarantee() {
    run(async |cluster| {
        let (client, package) = (cluster.create_client(), prepare_small(cluster, 0));
        let [lead, second, third] = cluster.get_guarantors(0);
        let network = cluster.network.clone();
        cluster.get_host(lead).behavior.lock().rewrite = Some(Box::new(move |context, message| {
            let is_guarantee = matches!(codec::decode(&message), Ok(Status::Guaranteed(_)));
            if is_guarantee || context.kind == kind::PUSH_SHARD {
                network.unbind(lead);
            }
            Some(message)
        }));
        let submission = client.submit_to(lead, &package.signed, Default::default());
        assert!(tokio::time::timeout(Duration::from_secs(1), submission).await.is_err());
        cluster.kill([lead]);
        // The builder sends nothing more, and the shards still arrive.
        for host in cluster.list_hosts().filter(|&host| host != lead) {
            wait_for_shards(cluster, host, std::slice::from_ref(&package), 1).await;
        }
        certify(cluster, &package).await;
        assert_eq!(
            [second, third].map(|host| cluster.observer.count_refines(host, &package)),
            [1; 2]
        );
    });
}

#[test]
fn package_outlasts_a_dead_group() {
    run(async |cluster| {
        let (package, [first, second, _]) = (prepare_small(cluster, 0), cluster.get_guarantors(0));
        cluster.kill([first, second]);
        let receipt = certify(cluster, &package).await;
        assert_eq!(
            receipt.guarantee().slot(),
            package.signed.anchor_slot + cluster.parameters().rotation_slots
        );
    });
}

#[test]
fn failure_mode_3_package_at_the_end_of_a_rotation_or_epoch_is_certified_without_a_timeout() {
    run(async |cluster| {
        let client = cluster.create_client();
        // Two of these rotations end an epoch. Each step of the path crosses one of the ends.
        for remaining_ms in [70, 90, 110, 130, 150, 170] {
            cluster
                .wait_for_slot(cluster.parameters().get_rotation(cluster.get_slot()).end - 1)
                .await;
            sleep(cluster.parameters().slot_duration() - Duration::from_millis(remaining_ms)).await;
            let (package, start) = (prepare_small(cluster, 0), Instant::now());
            submit_to(&client, cluster.get_guarantors(0)[0], &package.signed).await.unwrap();
            sleep(Duration::from_millis(200)).await;
            assert!(start.elapsed() < Duration::from_millis(500), "{:?}", start.elapsed());
            assert!(
                cluster.list_hosts().all(|host| cluster.has_shards(host, &[Arc::clone(&package)]))
            );
        }
    });
}

#[test]
fn restart_beside_a_dead_guarantor_costs_less_than_a_slot() {
    for is_warmed_up in [true, false] {
        run(async |cluster| {
            let (client, [_, dead, restarted]) =
                (cluster.create_client(), cluster.get_guarantors(0));
            // So distant that no submission chooses it as its lead.
            cluster.network.set_link(dead, Link { delay: 20 * cluster.link.delay, ..cluster.link });
            client.warm_up(0).await.unwrap();
            sleep(Duration::from_secs(1)).await;
            cluster.kill([dead]);
            if is_warmed_up {
                client.warm_up(0).await.unwrap();
            } else {
                let work = build_work(cluster, 1_000);
                cluster.prepare(0, work.clone());
                let (work, key) = (work.build().unwrap(), get_builder_key());
                client.submit_work(&work, &key, 0, &[], Default::default()).await.unwrap();
            }
            sleep(Duration::from_secs(2)).await;
            cluster.restart([restarted]).await;
            let (work, start) = (build_work(cluster, 1_000), Instant::now());
            // The observer must know the package of either anchor.
            let register_packages = async {
                cluster.prepare(0, work.clone());
                cluster.wait_for_slot(cluster.get_slot() + 1).await;
                cluster.prepare(0, work.clone());
            };
            let (built, key) = (work.clone().build().unwrap(), get_builder_key());
            let submission = client.submit_work(&built, &key, 0, &[], Default::default());
            tokio::join!(biased; register_packages, submission).1.unwrap();
            let latency = start.elapsed();
            assert!(latency < cluster.parameters().slot_duration(), "{is_warmed_up}: {latency:?}");
        });
    }
}
