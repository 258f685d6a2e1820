//! Reads while validators are down or paused. All times are virtual.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::time::Duration;

use coreguard_client::{Client, PackageBuilder, Source};
use coreguard_protocol::{VerifiedGuarantee, messages::GuaranteeKey};
use coreguard_simulation::{Cluster, ClusterConfig, HostIndex, TestPackage};
use rand::{Rng, seq::SliceRandom};
use tokio::time::{Instant, sleep, timeout};

use crate::support::*;

/// Only R holders run. One of them drops all datagrams from 2 s before a read until `outage` after
/// its start. The read's timeout is 120 s.
fn check_read_with_holder_outage(extrinsic_len: usize, outage: Duration) {
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        let work = build_work(cluster, extrinsic_len);
        let package = cluster.prepare(0, work);
        let guarantee = certify(cluster, &package).await.guarantee().clone();
        cluster.wait_slots(1).await;
        let reader = cluster.create_client();
        reader.fetch_network_status().await.unwrap();
        cluster.kill(cluster.parameters().recovery_threshold() as HostIndex..6);
        cluster.isolate(&[0]);
        // Any earlier request makes the reader's transport mark host 0 unreachable.
        let _ = timeout(Duration::from_secs(2), reader.fetch_network_status()).await;

        let read = async {
            let start = Instant::now();
            (reader.fetch_bundle(&guarantee, Source::Shards).await).unwrap_or_else(|error| {
                panic!("the read failed after {:?}: {error}", start.elapsed())
            })
        };
        let end_outage = async {
            sleep(outage).await;
            cluster.isolate(&[]);
        };
        let (bundle, ()) = tokio::join!(read, end_outage);
        assert!(bundle.encoded() == package.bundle.encoded());
    });
}

#[test]
fn control_read_succeeds_if_the_outage_ends_at_its_start() {
    for extrinsic_len in [1_000, 1_000_000] {
        check_read_with_holder_outage(extrinsic_len, Duration::ZERO);
    }
}

#[test]
fn small_read_retries_a_required_holder_until_its_timeout() {
    check_read_with_holder_outage(1_000, Duration::from_secs(3));
}

#[test]
fn large_read_retries_a_required_holder_until_its_timeout() {
    check_read_with_holder_outage(1_000_000, Duration::from_secs(3));
}

/// Returns how long the steps of `coreguard fetch file` take. Without `key`, it reads by receipt.
async fn time_read(
    reader: &Client,
    package: &TestPackage,
    guarantee: &VerifiedGuarantee,
    key: Option<GuaranteeKey>,
) -> Duration {
    let start = Instant::now();
    let guarantee = match key {
        Some(key) => &reader.find_guarantee(key).await.unwrap(),
        None => guarantee,
    };
    let (file, description) =
        tokio::join!(reader.fetch_file(guarantee, Source::Any), reader.find_package(guarantee));
    assert!(package.exports.data().starts_with(&file.unwrap()) && description.is_some());
    start.elapsed()
}

/// Returns a third of the hosts, of which the first `guarantor_count` guarantee core 0.
fn choose_third(
    cluster: &mut Cluster,
    group: [HostIndex; 3],
    guarantor_count: usize,
) -> Vec<HostIndex> {
    let mut others = Vec::from_iter(cluster.list_hosts().filter(|host| !group.contains(host)));
    others.shuffle(&mut cluster.rng);
    let mut hosts = [&group[..guarantor_count], &others].concat();
    hosts.truncate(cluster.hosts.len() / 3);
    hosts
}

/// Compares reads by each key, of a new client and of a connected one, with a silent third.
fn check_reads_with_a_silent_third(file_len: usize) {
    run_with(ClusterConfig::new(1, 12), async |cluster| {
        let mut file = vec![0; file_len];
        cluster.rng.fill(&mut file[..]);
        let package = cluster.prepare(0, PackageBuilder::publish(file.into()));
        let group = cluster.get_guarantors(0);
        let guarantee = certify(cluster, &package).await.guarantee().clone();
        cluster.wait_slots(1).await;
        for key in [
            None,
            Some(GuaranteeKey::Package(package.hash())),
            Some(GuaranteeKey::Report(guarantee.report_hash())),
            Some(GuaranteeKey::SegmentsRoot(guarantee.segments_root())),
        ] {
            for guarantor_count in 0..=3 {
                let (old_reader, new_reader) = (cluster.create_client(), cluster.create_client());
                let healthy_time = time_read(&old_reader, &package, &guarantee, key).await;
                let silent_hosts = choose_third(cluster, group, guarantor_count);
                cluster.isolate(&silent_hosts);
                for reader in [new_reader, old_reader] {
                    let time = time_read(&reader, &package, &guarantee, key).await;
                    assert!(
                        time <= 3 * healthy_time + Duration::from_millis(150),
                        "{time:?} against {healthy_time:?} by {key:?} without {silent_hosts:?}"
                    );
                }
                cluster.isolate(&[]);
            }
        }
    });
}

#[test]
fn silent_third_delays_a_small_read_by_any_key_by_few_hedge_delays() {
    check_reads_with_a_silent_third(1_000);
}

#[test]
fn silent_third_delays_a_large_read_by_any_key_by_few_hedge_delays() {
    check_reads_with_a_silent_third(200_000);
}

/// The steps of `coreguard fetch file --segments-root`, whose check of certification reads the ledger.
#[test]
fn silent_quarter_does_not_delay_the_first_ledger_read_of_a_client() {
    run_with(ClusterConfig::new(1, 12), async |cluster| {
        let package = cluster.prepare(0, PackageBuilder::publish("file".into()));
        let root = certify(cluster, &package).await.guarantee().segments_root();
        cluster.wait_slots(3).await;
        let readers = [(); 16].map(|()| cluster.create_client());
        cluster.isolate(&[0, 1, 2]);
        for reader in readers {
            let start = Instant::now();
            let guarantee = reader.find_file_guarantee(root).await.unwrap();
            assert_eq!(reader.check_certified(&[guarantee]).await.unwrap(), [Some(true)]);
            assert!(start.elapsed() < Duration::from_millis(450), "{:?}", start.elapsed());
        }
    });
}

#[test]
fn status_lists_a_silent_third_within_a_second() {
    run_with(ClusterConfig::new(1, 12), async |cluster| {
        let (client, start) = (cluster.create_client(), Instant::now());
        cluster.isolate(&[0, 1, 2, 3]);
        let status = client.fetch_network_status().await.unwrap();
        client.fetch_rollups().await.unwrap();
        assert!(start.elapsed() < Duration::from_secs(1), "{:?}", start.elapsed());
        let is_live = Vec::from_iter(status.validators.iter().map(Result::is_ok));
        assert_eq!(is_live, Vec::from_iter((0..12).map(|index| index >= 4)));
    });
}

#[test]
fn holders_are_counted_within_a_second_beside_a_silent_third() {
    run_with(ClusterConfig::new(1, 12), async |cluster| {
        certify_small(cluster, 0).await;
        cluster.wait_slots(1).await;
        let (client, start) = (cluster.create_client(), Instant::now());
        cluster.isolate(&[0, 1, 2, 3]);
        let samples = client.sample_holder_counts(1).await.unwrap();
        assert!(start.elapsed() < Duration::from_secs(1), "{:?}", start.elapsed());
        assert_eq!(Vec::from_iter(samples.iter().map(|(_, count)| *count)), [8]);
    });
}

#[test]
fn lookup_by_package_hash_does_not_wait_for_validators_that_are_down() {
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        let package = certify_small(cluster, 0).await;
        cluster.wait_slots(1).await;
        cluster.kill(cluster.parameters().recovery_threshold() as HostIndex..6);
        let (reader, start) = (cluster.create_client(), Instant::now());
        reader.find_guarantee(GuaranteeKey::Package(package.hash())).await.unwrap();
        assert!(start.elapsed() < Duration::from_millis(4_100), "{:?}", start.elapsed());
    });
}
