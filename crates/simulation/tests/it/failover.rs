//! A builder's choice of lead and of fallback core.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::{
    sync::{Arc, Once},
    time::Duration,
};

use coreguard_client::{Client, PackageBuilder, SubmitError, SubmitEvent, SubmitOptions};
use coreguard_network::{TrafficClass, simulation::Link};
use coreguard_protocol::{CoreIndex, messages::kind};
use coreguard_simulation::{Cluster, ClusterConfig, TestPackage, get_builder_key, get_peer};
use tokio::time::{Instant, sleep};

use crate::support::*;

/// Returns the package of `work` on each core.
fn prepare_on_all_cores(cluster: &Cluster, work: &PackageBuilder) -> Vec<Arc<TestPackage>> {
    (0..cluster.parameters().core_count()).map(|core| cluster.prepare(core, work.clone())).collect()
}

/// Submits `work` to core 0, and returns the core of its receipt.
async fn submit_with_fallback(
    client: &Client,
    work: PackageBuilder,
    fallback_cores: &[CoreIndex],
) -> CoreIndex {
    let (work, key) = (work.build().unwrap(), get_builder_key());
    let receipt = client.submit_work(&work, &key, 0, fallback_cores, Default::default()).await;
    receipt.unwrap().guarantee().core()
}

#[test]
fn delayed_lead_costs_less_than_a_quarter_of_the_slot() {
    run(async |cluster| {
        for (delay_ms, is_connected) in [(600, false), (600, true), (2_000, true)] {
            let (client, work) = (cluster.create_client(), build_work(cluster, 1 << 20));
            if is_connected {
                client.warm_up(0).await.unwrap();
            }
            let link = Link { delay: Duration::from_millis(delay_ms), ..cluster.link };
            let (network, first_event) = (cluster.network.clone(), Once::new());
            let delay_lead = move |event: SubmitEvent<'_>| {
                first_event.call_once(|| network.set_link(event.validator, link));
            };
            let options =
                SubmitOptions { on_event: Some(Arc::new(delay_lead)), ..Default::default() };
            let (package, start) = (cluster.prepare(0, work), Instant::now());
            client.submit(&package.signed, options).await.unwrap();
            let latency = start.elapsed();
            assert!(latency < cluster.parameters().slot_duration() / 4, "{latency:?}");
            cluster.list_hosts().for_each(|host| cluster.network.set_link(host, cluster.link));
            cluster.wait_for_rotation().await;
        }
    });
}

#[test]
fn fallback_goes_to_the_group_with_the_fewest_pending_jobs() {
    run_with(ClusterConfig::new(1, 12), async |cluster| {
        cluster.kill(cluster.get_pair(0));
        // The idle group answers last.
        for host in cluster.get_guarantors(3) {
            cluster.network.set_link(host, Link { delay: 2 * cluster.link.delay, ..cluster.link });
        }
        let (client, mut unfinished_uploads) = (cluster.create_client(), Vec::new());
        for core in [1, 2] {
            let package = prepare_small(cluster, core);
            let lead = get_peer(cluster.get_guarantors(core)[0]);
            let class = TrafficClass::Critical;
            let mut stream =
                client.endpoint().open(&lead, kind::SUBMIT_AND_WATCH, class).await.unwrap();
            stream.send([&core.to_le_bytes()[..], &package.signed.encoded].concat()).await.unwrap();
            unfinished_uploads.push(stream);
        }
        let work = build_work(cluster, 1_000);
        prepare_on_all_cores(cluster, &work);
        assert_eq!(submit_with_fallback(&client, work, &[1, 2, 3]).await, 3);
    });
}

#[test]
fn rotation_starts_no_second_job_beside_a_fallback_that_advances() {
    run_with(ClusterConfig::new(1, 12), async |cluster| {
        cluster.kill(cluster.get_pair(0));
        let rotation = cluster.parameters().get_rotation(cluster.get_slot());
        cluster.wait_for_slot(rotation.end - 1).await;
        sleep(Duration::from_millis(4_200)).await;
        // The upload takes 1.3 s, so the fallback package is in flight at the rotation.
        cluster.link.mbit = 4;
        let (client, work) = (cluster.create_client(), build_work(cluster, 600_000));
        let packages = prepare_on_all_cores(cluster, &work);
        assert_eq!(submit_with_fallback(&client, work, &[2]).await, 2);
        assert_eq!(cluster.get_slot(), rotation.end);
        for host in cluster.get_guarantors(0) {
            let timelines = cluster.get_host(host).node.as_ref().unwrap().list_timelines();
            assert!(timelines.iter().all(|timeline| timeline.package_hash != packages[0].hash()));
        }
    });
}

#[test]
fn timeout_names_the_guarantors_that_were_tried() {
    run(async |cluster| {
        cluster.kill(cluster.list_hosts());
        let (client, work) = (cluster.create_client(), PackageBuilder::compute(0).build().unwrap());
        let options = SubmitOptions { timeout: Duration::from_millis(100), ..Default::default() };
        let result = client.submit_work(&work, &get_builder_key(), 0, &[], options).await;
        let error = result.unwrap_err();
        let SubmitError::Timeout { guarantee: None, last_events, .. } = &error else {
            panic!("{error}")
        };
        assert!(cluster.get_guarantors(0).contains(&last_events[0].0));
    });
}
