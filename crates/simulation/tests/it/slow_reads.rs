//! Reads on slow links and in crowds. All times are virtual.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::{iter::repeat, sync::Arc, time::Duration};

use coreguard_client::{Client, Cursor, Error, PackageBuilder, PackageFilter, Source};
use coreguard_network::{TrafficClass, get_transfer_time, simulation::Link};
use coreguard_protocol::{
    ChainView, Slot, codec,
    messages::{GuaranteeKey, SegmentsRequest, ShardRequest, kind},
};
use coreguard_request::{methods::GetBundleShard, start_call};
use coreguard_simulation::{
    Cluster, ClusterConfig, FaultyPeer, RepeatedKey, Route, TestPackage, get_peer,
};
use futures::future::join_all;
use rand::Rng;
use tokio::time::{Instant, sleep};

use crate::{follow::collect_hashes, support::*};

async fn publish_file(cluster: &mut Cluster, len: usize) -> Arc<TestPackage> {
    let mut file = vec![0; len];
    cluster.rng.fill(&mut file[..]);
    let package = cluster.prepare(0, PackageBuilder::publish(file.into()));
    certify(cluster, &package).await;
    package
}

/// Returns a client with the default settings, on a link of `mbit` Mbit/s.
fn create_reader(cluster: &mut Cluster, mbit: u32) -> Client {
    let client = cluster.create_client();
    let link = Link { mbit: mbit.into(), ..cluster.link };
    cluster.network.set_link(*cluster.list_clients().end(), link);
    client
}

/// Returns how long `reader` takes to find `package` and to fetch its exports.
async fn time_read(reader: &Client, package: &TestPackage) -> Duration {
    let (start, indices) = (Instant::now(), Vec::from_iter(0..package.exports.count() as u16));
    let data = reader.fetch_segments_by_key(GuaranteeKey::Package(package.hash()), &indices).await;
    assert!(data.unwrap() == package.exports.data());
    start.elapsed()
}

#[track_caller]
fn check_slowdown(elapsed: Duration, len: usize, mbit: u32, max_ratio: f64) {
    let ratio = elapsed.div_duration_f64(get_transfer_time(len, mbit));
    println!("{len} bytes at {mbit} Mbit/s: {elapsed:.2?}, {ratio:.2} times their transfer time");
    assert!(ratio <= max_ratio);
}

#[test]
fn read_on_a_slow_link_takes_little_more_than_its_transfer_time() {
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        let package = publish_file(cluster, 12_000_000).await;
        for mbit in [20, 5, 2] {
            let elapsed = time_read(&create_reader(cluster, mbit), &package).await;
            check_slowdown(elapsed, 12_000_000, mbit, 1.3);
        }
    });
}

/// The check of a bundle's encoding needs the exports too.
#[test]
fn bundle_read_outlasts_every_fixed_timeout_while_bytes_arrive() {
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        let (package, reader) = (publish_file(cluster, 8_000_000).await, create_reader(cluster, 1));
        let start = Instant::now();
        let guarantee = reader.find_guarantee(GuaranteeKey::Package(package.hash())).await.unwrap();
        let bundle = reader.fetch_bundle(&guarantee, Source::Any).await.unwrap();
        assert!(bundle.encoded() == package.bundle.encoded());
        check_slowdown(start.elapsed(), 16_000_000, 1, 1.3);
    });
}

#[test]
fn many_holders_do_not_overflow_a_slow_link() {
    run_with(ClusterConfig::new(1, 54), async |cluster| {
        let (package, reader) = (publish_file(cluster, 2_000_000).await, create_reader(cluster, 2));
        let guarantee = reader.find_guarantee(GuaranteeKey::Package(package.hash())).await.unwrap();
        let start = Instant::now();
        reader.fetch_file(&guarantee, Source::Any).await.unwrap();
        check_slowdown(start.elapsed(), 2_000_000, 2, 1.3);
    });
}

#[test]
fn reader_waits_while_slow_peers_hold_all_reply_memory() {
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        let (package, mut unread_replies) = (publish_file(cluster, 12_580_000).await, Vec::new());
        cluster.wait_slots(1).await;
        let erasure_root = package.report.package_spec.erasure_root;
        let peers = [(); 8].map(|()| create_reader(cluster, 1));
        let pairs = peers.iter().flat_map(|peer| repeat(peer).zip(0..6));
        join_all(
            pairs
                .clone()
                .map(async |(peer, host)| peer.endpoint().connect(&get_peer(host)).await.unwrap()),
        )
        .await;
        for (peer, host) in pairs {
            let request = ShardRequest {
                erasure_root,
                shard_index: cluster.parameters().get_shard_index(0, host),
            };
            for _ in 0..4 {
                let (holder, class) = (get_peer(host), TrafficClass::Reads);
                unread_replies.push(
                    start_call::<GetBundleShard>(peer.endpoint(), &holder, class, &request)
                        .await
                        .unwrap(),
                );
            }
        }
        sleep(Duration::from_secs(1)).await;
        // With some seeds, the slow peers take longer to fill a guarantor's memory.
        let (segments_root, prober) = (package.exports.root().into(), cluster.create_client());
        let probe =
            codec::encode(&SegmentsRequest { segments_root, segment_indices: (0..32).collect() });
        for host in cluster.get_guarantors(0) {
            while exchange(prober.endpoint(), host, kind::GET_SEGMENTS, &[&probe]).await.is_ok() {
                assert!(
                    cluster.get_slot() < package.signed.anchor_slot + 4,
                    "host {host} has memory"
                );
            }
        }
        let elapsed = time_read(&cluster.create_client(), &package).await;
        assert!(elapsed > Duration::from_secs(5), "the read did not have to wait: {elapsed:?}");
    });
}

#[test]
fn slow_holders_are_not_taken_for_a_slow_link() {
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        let package = publish_file(cluster, 6_000_000).await;
        cluster.wait_slots(1).await;
        // They are the nearest, so they are asked first.
        for host in 0..2 {
            cluster.network.set_link(host, Link { mbit: 1, delay: Duration::ZERO, ..cluster.link });
        }
        (2..6).for_each(|host| {
            cluster
                .network
                .set_link(host, Link { delay: Duration::from_millis(50), ..cluster.link })
        });
        check_slowdown(time_read(&create_reader(cluster, 20), &package).await, 6_000_000, 20, 2.0);
    });
}

fn check_crowd(reader_count: usize, file_len: usize) {
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        let package = publish_file(cluster, file_len).await;
        let readers = Vec::from_iter((0..reader_count).map(|_| create_reader(cluster, 20)));
        let crowd = join_all(readers.iter().map(|reader| time_read(reader, &package)));
        let others = async {
            sleep(Duration::from_millis(300)).await;
            let (start, reader) = (Instant::now(), cluster.create_client());
            let submit = async {
                publish_file(cluster, file_len).await;
                start.elapsed()
            };
            tokio::join!(submit, time_read(&reader, &package))
        };
        let (times, (submit_time, read_time)) = tokio::join!(crowd, others);
        println!("beside the crowd: a receipt in {submit_time:.2?}, a read in {read_time:.2?}");
        assert!(submit_time < cluster.parameters().slot_duration() / 2);
        // Each reader has its own link, or its share of the six uplinks.
        check_slowdown(
            times.into_iter().max().unwrap(),
            file_len,
            20.min(3_000 / reader_count as u32),
            2.0,
        );
    });
}

#[test]
fn crowd_of_readers_succeeds_beside_a_builder() {
    check_crowd(30, 2_000_000);
}

#[test]
#[ignore = "it moves 3.6 GB through QUIC"]
fn full_crowd_succeeds_beside_a_builder() {
    check_crowd(300, 12_000_000);
}

/// A router's queue of 128 KiB holds half a second at 2 Mbit/s.
#[test]
fn read_behind_a_long_queue_takes_little_more_than_its_transfer_time() {
    let mut config = ClusterConfig::new(1, 6);
    config.link.delay = Duration::ZERO;
    config.link.mbit = 10_000;
    config.settings.link_mbit = 10_000.try_into().unwrap();
    run_with(config, async |cluster| {
        let package = publish_file(cluster, 12_000_000).await;
        for mbit in [20, 5, 2] {
            let (reader, queue) = (cluster.create_client(), get_transfer_time(128 << 10, mbit));
            let link = Link { mbit: mbit.into(), queue, ..cluster.link };
            cluster.network.set_link(*cluster.list_clients().end(), link);
            let elapsed = time_read(&reader, &package).await;
            check_slowdown(elapsed, 12_000_000, mbit, 1.3);
        }
    });
}

#[test]
fn large_reports_are_listed_and_followed_although_they_take_many_timeouts() {
    const REPORT_COUNT: usize = 100;
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        let package = prepare_small(cluster, 0);
        let (pair, mut report_count) = (cluster.get_pair(0), 0);
        let peer = FaultyPeer::start(cluster, pair[0]);
        while report_count < REPORT_COUNT {
            let slot = cluster.get_slot();
            if cluster.get_pair(0) == pair {
                let mut forgery = cluster.forge(&package, RepeatedKey::SegmentsRoot, pair, slot);
                let mut report = forgery.guarantee.report().clone();
                report.results[0].result = Ok(vec![0; 48_000].into());
                forgery.guarantee = cluster.sign_report(report, pair, slot);
                peer.distribute(Route::Push, &[forgery]).await;
                report_count += 1;
            }
            cluster.wait_for_slot(slot + 1).await;
        }
        // At 3 Mbit/s, one reply of 1 MiB takes less than a request's timeout, but all take 13 s.
        let listed = create_reader(cluster, 3).list_guarantees(0, 0..Slot::MAX).await.unwrap();
        assert_eq!(listed.len(), REPORT_COUNT);
        // At 1 Mbit/s, only a request for fewer guarantees succeeds.
        let filter = PackageFilter { cores: [0].into(), builder: None };
        let cursor = Cursor::new(cluster.schedule.network(), filter, 0);
        let mut follower = create_reader(cluster, 1).follow(cursor).unwrap();
        assert_eq!(collect_hashes(cluster, &mut follower, 40).await.len(), REPORT_COUNT);
    });
}

#[test]
fn exports_are_read_after_a_bundle_that_outlasts_the_timeout() {
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        let package = publish_file(cluster, 12_580_000).await;
        let reader = create_reader(cluster, 1);
        let guarantee = reader.find_guarantee(GuaranteeKey::Package(package.hash())).await.unwrap();
        let (host, link) = (*cluster.list_clients().end(), Link { mbit: 1, ..cluster.link });
        // The bundle takes over 100 s, so after this outage it outlasts the timeout of 120 s.
        cluster.network.set_link(host, Link { loss: 1.0, ..link });
        let restore_link = async {
            sleep(Duration::from_secs(25)).await;
            cluster.network.set_link(host, link);
        };
        tokio::join!(reader.fetch_bundle(&guarantee, Source::Shards), restore_link).0.unwrap();
    });
}

#[test]
fn importer_follows_its_exporter_after_its_package_could_not_be_fetched() {
    run(async |cluster| {
        let exporter = certify_small(cluster, 1).await;
        let root = exporter.report.package_spec.exports_root;
        // Without its import, both its core and its report hash would put it first.
        let importer = loop {
            let work = build_work(cluster, 10).import(root, 0);
            let package = cluster.prepare(0, work);
            if package.report.hash() < exporter.report.hash() {
                break package;
            }
        };
        certify(cluster, &importer).await;
        for host in cluster.list_hosts() {
            cluster.stall_replies(
                host,
                &[kind::GET_PACKAGE, kind::GET_BUNDLE, kind::GET_BUNDLE_SHARD],
            );
        }
        let filter = PackageFilter { cores: [0, 1].into(), builder: None };
        let cursor = Cursor::new(cluster.schedule.network(), filter, 0);
        let mut follower = cluster.create_client().follow(cursor).unwrap();
        let mut hashes = collect_hashes(cluster, &mut follower, 50).await;
        assert!(!hashes.contains(&importer.hash()));
        cluster.hosts.iter().for_each(|host| host.behavior.lock().rewrite = None);
        while hashes.len() < 2 {
            hashes.push(follower.next_package().await.unwrap().package_hash());
        }
        assert_eq!(hashes, [exporter.hash(), importer.hash()]);
    });
}

#[test]
fn concurrent_reads_of_one_client_all_succeed_on_a_slow_link() {
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        let mut packages = Vec::new();
        for _ in 0..12 {
            packages.push(publish_file(cluster, 2_000_000).await);
            cluster.wait_slots(1).await;
        }
        let reader = create_reader(cluster, 1);
        join_all(packages.iter().map(|package| time_read(&reader, package))).await;
    });
}

#[test]
fn thousands_of_concurrent_lookups_succeed_on_a_slow_link() {
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        let package = certify_small(cluster, 0).await;
        cluster.wait_slots(3).await;
        let (client, key) = (cluster.create_client(), GuaranteeKey::Package(package.hash()));
        cluster.network.set_link(*cluster.list_clients().end(), Link { mbit: 2, ..cluster.link });
        let look_up = async || {
            let guarantee = client.find_guarantee(key).await?;
            assert_eq!(
                client.check_certified(std::slice::from_ref(&guarantee)).await?,
                [Some(true)]
            );
            client.collect_receipt(&guarantee).await
        };
        let results = join_all((0..2_000).map(|_| Box::pin(look_up()))).await;
        let errors = Vec::from_iter(results.into_iter().filter_map(Result::err));
        assert!(errors.is_empty(), "{} lookups failed: {}", errors.len(), errors[0]);
    });
}

#[test]
fn concurrent_lookups_wait_out_an_outage_together() {
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        let (client, key) = (cluster.create_client(), GuaranteeKey::Package([1; 32].into()));
        assert!(matches!(client.find_guarantee(key).await, Err(Error::NotFound(_))));
        let kinds = &[kind::FIND_GUARANTEES];
        (0..4).for_each(|host| cluster.stall_replies(host, kinds));
        let start_time = Instant::now();
        let results = join_all((0..320).map(|_| Box::pin(client.find_guarantee(key)))).await;
        assert!(results.iter().all(|result| matches!(result, Err(Error::Recovery(_)))));
        assert!(start_time.elapsed() < Duration::from_secs(30), "{:?}", start_time.elapsed());
    });
}
