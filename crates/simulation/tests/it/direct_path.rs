//! A builder sends a package to all three guarantors, and assembles its receipt (CE 252).

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use coreguard_client::{Client, EventKind, PackageBuilder, SubmitEvent, SubmitOptions};
use coreguard_network::{MessageContext, TrafficClass, simulation::Link};
use coreguard_protocol::{
    Assurance, Reason, SegmentTreeRoot, Signature, codec,
    messages::{DirectHeader, GroupUpdate, Status, kind},
};
use coreguard_simulation::{
    Cluster, ClusterConfig, FaultyPeer, HostIndex, TestPackage, get_builder_key, get_peer,
};
use futures::future::select_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::support::*;

const TRIP: Duration = Duration::from_millis(100);
/// Covers the transfers, the commits and the computation of a small package.
const MARGIN: Duration = Duration::from_millis(80);

/// Runs `scenario` with a client that is connected to the guarantors of core 0.
fn run_distant(scenario: impl AsyncFnOnce(&mut Cluster, Client)) {
    let defaults = ClusterConfig::new(1, 12);
    let link = Link { delay: TRIP, ..defaults.link };
    run_with(ClusterConfig { link, packages_per_slot: 48, ..defaults }, async |cluster| {
        let client = cluster.create_client();
        client.warm_up(0).await.unwrap();
        scenario(cluster, client).await;
    });
}

#[track_caller]
fn check_trips(latency: Duration, trip_count: u32) {
    assert!(latency <= TRIP * trip_count + MARGIN, "{latency:?} exceeds {trip_count} trips");
}

async fn measure_latency(client: &Client, package: &TestPackage) -> Duration {
    let start = Instant::now();
    let receipt = client.submit(&package.signed, SubmitOptions::default()).await.unwrap();
    let latency = start.elapsed();
    assert_eq!(
        *receipt.to_receipt().verify(client.network()).unwrap().guarantee().report(),
        package.report
    );
    latency
}

/// Makes each of `hosts` send what `rewrite` returns in place of its statuses on CE 252.
fn rewrite_statuses(cluster: &Cluster, hosts: &[HostIndex], rewrite: fn(Status) -> Status) {
    for &host in hosts {
        cluster.get_host(host).behavior.lock().rewrite = Some(Box::new(move |context, message| {
            Some(match context.kind {
                kind::SUBMIT_DIRECT => codec::encode(&rewrite(codec::decode(&message).unwrap())),
                _ => message,
            })
        }));
    }
}

/// Returns the list to which the guarantors of core 0 add the stream kind of each message that they send.
fn record_kinds(cluster: &Cluster) -> Arc<Mutex<Vec<u8>>> {
    let kinds = Arc::new(Mutex::new(Vec::new()));
    for host in cluster.get_guarantors(0) {
        let kinds = kinds.clone();
        let record = move |context: &MessageContext, message: Bytes| {
            kinds.lock().push(context.kind);
            Some(message)
        };
        cluster.get_host(host).behavior.lock().rewrite = Some(Box::new(record));
    }
    kinds
}

#[test]
fn receipt_takes_five_trips_and_no_share() {
    run_distant(async |cluster, client| {
        let (package, kinds) = (prepare_small(cluster, 0), record_kinds(cluster));
        check_trips(measure_latency(&client, &package).await, 5);
        assert!(
            cluster
                .get_guarantors(0)
                .iter()
                .all(|&host| cluster.observer.has_signed(host, &package))
        );
        let lead_kinds = [kind::SUBMIT_AND_WATCH, kind::SHARE_BUNDLE, kind::SHARE_PACKAGE];
        assert!(kinds.lock().iter().all(|kind| !lead_kinds.contains(kind)));
    });
}

#[test]
fn dead_guarantor_costs_a_takeover_and_no_timeout() {
    for position in 0..3 {
        run_distant(async |cluster, client| {
            cluster.kill([cluster.get_guarantors(0)[position]]);
            check_trips(measure_latency(&client, &prepare_small(cluster, 0)).await, 8);
            sleep(Duration::from_secs(3)).await;
            check_trips(measure_latency(&client, &prepare_small(cluster, 0)).await, 5);
        });
    }
}

#[test]
fn builder_that_reaches_one_guarantor_gets_its_receipt() {
    run_distant(async |cluster, client| {
        let builder = *cluster.list_clients().end();
        cluster.network.set_cuts(cluster.get_pair(0).map(|host| (builder, host)));
        // The guarantor shares the bundle 500 ms after it has signed.
        check_trips(measure_latency(&client, &prepare_small(cluster, 0)).await, 5 + 7);
        sleep(Duration::from_secs(3)).await;
        // The builder asks for the shares once it is admitted.
        check_trips(measure_latency(&client, &prepare_small(cluster, 0)).await, 2 + 7);
    });
}

#[test]
fn guarantor_whose_attempt_fails_gets_the_package_from_another() {
    run_distant(async |cluster, client| {
        let (builder, [refusing, ..]) = (*cluster.list_clients().end(), cluster.get_guarantors(0));
        cluster.network.set_cuts([(builder, refusing)]);
        client.warm_up(0).await.unwrap();
        sleep(Duration::from_secs(2)).await;
        let package = prepare_small(cluster, 0);
        check_trips(measure_latency(&client, &package).await, 7);
        assert_eq!(cluster.observer.count_refines(refusing, &package), 1);
    });
}

#[test]
fn group_of_an_earlier_release_is_sent_the_package_through_a_lead() {
    run_distant(async |cluster, client| {
        rewrite_statuses(cluster, &cluster.get_guarantors(0), |_| {
            Status::Refused(Reason::Unsupported.into())
        });
        check_trips(measure_latency(&client, &prepare_small(cluster, 0)).await, 2 + 2 + 7);
        let kinds = record_kinds(cluster);
        check_trips(measure_latency(&client, &prepare_small(cluster, 0)).await, 7);
        assert!(!kinds.lock().contains(&kind::SUBMIT_DIRECT));
    });
}

#[test]
fn false_assurances_are_dropped_and_the_guarantors_complete_the_receipt() {
    let falsify = |status| match status {
        Status::Assured(batch) => {
            let signature = Signature([1; 64].into());
            Status::Assured(
                batch.into_iter().map(|entry| Assurance { signature, ..entry }).collect(),
            )
        }
        status => status,
    };
    // The others forward those of one liar. After three, the builder waits 300 ms for a certificate.
    for (liar_count, trip_count) in [(1, 6), (3, 6 + 3)] {
        run_distant(async |cluster, client| {
            rewrite_statuses(cluster, &cluster.get_guarantors(0)[..liar_count], falsify);
            let latency = measure_latency(&client, &prepare_small(cluster, 0)).await;
            assert!(latency > TRIP * (trip_count - 1) + MARGIN, "{latency:?}");
            check_trips(latency, trip_count);
        });
    }
}

#[test]
fn false_quorum_from_a_co_guarantor_is_verified_at_once() {
    run(async |cluster| {
        let (client, liar) = (cluster.create_client(), cluster.get_guarantors(0)[0]);
        client.warm_up(0).await.unwrap();
        let forge = |validator| Assurance { validator, signature: Signature([1; 64].into()) };
        let update =
            codec::encode(&GroupUpdate::Assured(cluster.list_hosts().map(forge).collect()));
        // It signs, pushes no shard, and claims that every validator has assured.
        cluster.get_host(liar).behavior.lock().rewrite = Some(Box::new(move |context, message| {
            match (context.kind, context.is_initiator, context.message_index) {
                (kind::PUSH_SHARD | kind::PUSH_SHARD_EARLY, true, _) => None,
                (kind::UPDATE_GROUP, true, 2..) => Some(update.clone()),
                _ => Some(message),
            }
        }));
        let (package, start) = (prepare_small(cluster, 0), Instant::now());
        let header =
            DirectHeader { core: 0, parents: Vec::new(), aggregator: None, is_split: false };
        let messages: [&[u8]; 3] =
            [&codec::encode(&header), &package.signed.encoded, &package.signed.extrinsics.concat()];
        let submit =
            |host| Box::pin(exchange(client.endpoint(), host, kind::SUBMIT_DIRECT, &messages));
        let replies = select_all(cluster.get_guarantors(0).map(submit)).await.0.unwrap();
        assert!(matches!(codec::decode(replies.last().unwrap()), Ok(Status::Available(_))));
        // Without a false assurance, a guarantor leaves the verification to the builder for this time.
        let latency = start.elapsed();
        assert!(latency < Duration::from_millis(300), "{latency:?}");
    });
}

#[test]
fn false_offered_guarantee_changes_no_report_and_refuses_no_package() {
    for is_by_hash in [false, true] {
        run(async |cluster| {
            let (parent, other) =
                (certify_small(cluster, 1).await, certify_small(cluster, 1).await);
            let (work, mut report) = (build_work(cluster, 100), parent.report.clone());
            let work = match is_by_hash {
                true => {
                    report.package_spec = other.report.package_spec.clone();
                    report.package_spec.hash = parent.hash();
                    work.import(parent.hash(), 2)
                }
                false => {
                    report.package_spec.exports_count = 2;
                    report.results[0].refine_load.exports = 2;
                    work.import(SegmentTreeRoot::from(parent.exports.root()), 2)
                }
            };
            let (child, client) = (cluster.prepare(0, work), cluster.create_client());
            let parents = vec![sign_guarantee(cluster, report).guarantee().clone()];
            let header = codec::encode(&DirectHeader {
                core: 0,
                parents,
                aggregator: None,
                is_split: false,
            });
            let messages: [&[u8]; 3] =
                [&header, &child.signed.encoded, &child.signed.extrinsics.concat()];
            let host = cluster.get_guarantors(0)[0];
            let replies =
                exchange(client.endpoint(), host, kind::SUBMIT_DIRECT, &messages).await.unwrap();
            assert!(matches!(codec::decode(replies.last().unwrap()), Ok(Status::Available(_))));
            assert!(cluster.observer.has_signed(host, &child));
        });
    }
}

#[test]
fn package_that_would_arrive_after_a_rotation_goes_to_the_next_group() {
    run_distant(async |cluster, client| {
        let on_event = |event: SubmitEvent<'_>| {
            assert!(!matches!(event.kind, EventKind::Failed(_)), "{}", event.kind)
        };
        let options = SubmitOptions { on_event: Some(Arc::new(on_event)), ..Default::default() };
        let rotation_end = cluster.parameters().get_rotation(cluster.get_slot()).end;
        cluster.wait_for_slot(rotation_end - 1).await;
        let send_time = Instant::now() + cluster.parameters().slot_duration() - TRIP / 2;
        for time in [Instant::now(), send_time] {
            tokio::time::sleep_until(time).await;
            let work = build_work(cluster, 1_000);
            cluster.prepare(0, work.clone());
            let (work, key) = (work.build().unwrap(), get_builder_key());
            client.submit_work(&work, &key, 0, &[], options.clone()).await.unwrap();
        }
        check_trips(send_time.elapsed(), 5);
    });
}

/// It occupies a link for about 100 ms, which is one `TRIP`.
const SPLIT_LEN: usize = 6_000_000;

fn prepare_large(cluster: &mut Cluster) -> Arc<TestPackage> {
    let work = build_work(cluster, SPLIT_LEN);
    cluster.prepare(0, work)
}

#[test]
fn no_path_carries_more_than_half_of_a_large_package() {
    run_distant(async |cluster, client| {
        let builder = *cluster.list_clients().end();
        // The whole package would take 600 ms on such a path.
        for host in cluster.get_guarantors(0) {
            cluster.network.set_path_rate(builder, host, 80);
        }
        let (package, kinds) = (prepare_large(cluster), record_kinds(cluster));
        let latency = measure_latency(&client, &package).await;
        assert!(
            cluster
                .get_guarantors(0)
                .iter()
                .all(|&host| cluster.observer.has_signed(host, &package))
        );
        assert!(!kinds.lock().contains(&kind::SUBMIT_AND_WATCH));
        let (package, start) = (prepare_large(cluster), Instant::now());
        submit_to(&client, cluster.get_guarantors(0)[0], &package.signed).await.unwrap();
        assert!(latency + 2 * TRIP < start.elapsed(), "{latency:?} against {:?}", start.elapsed());
    });
}

#[test]
fn split_upload_moves_to_a_lead_after_any_fault_of_a_member() {
    type Fault = fn(&mut Cluster, HostIndex);
    fn rewrite_parts(cluster: &mut Cluster, host: HostIndex, rewrite: fn(Bytes) -> Option<Bytes>) {
        cluster.get_host(host).behavior.lock().rewrite = Some(Box::new(move |context, message| {
            let is_part = context.kind == kind::FORWARD_SHARE && context.message_index > 0;
            if is_part { rewrite(message) } else { Some(message) }
        }));
    }
    let faults: [(Fault, u32); 4] = [
        // The lead's chain may then wait for the dead member too.
        (|cluster, host| cluster.kill([host]), 28),
        (
            |cluster, host| {
                rewrite_statuses(cluster, &[host], |_| Status::Refused(Reason::Overloaded.into()))
            },
            14,
        ),
        (
            |cluster, host| {
                rewrite_parts(cluster, host, |part| {
                    Some([&part[..4], &vec![0; part.len() - 4]].concat().into())
                })
            },
            22,
        ),
        // The others are late after a third of a slot without an advance.
        (|cluster, host| rewrite_parts(cluster, host, |_| None), 48),
    ];
    for ((inject_fault, trip_count), position) in
        faults.into_iter().flat_map(|fault| [(fault, 0), (fault, 1)])
    {
        run_distant(async |cluster, client| {
            inject_fault(cluster, cluster.get_guarantors(0)[position]);
            check_trips(measure_latency(&client, &prepare_large(cluster)).await, trip_count);
        });
    }
}

#[test]
fn co_guarantor_that_forwards_tiny_parts_does_not_make_a_package_oversize() {
    run(async |cluster| {
        let [host, faulty_host, third_host] = cluster.get_guarantors(0);
        let (work, peer) = (build_work(cluster, 40_000), FaultyPeer::start(cluster, faulty_host));
        let (package, client) = (cluster.prepare(0, work), cluster.create_client());
        let (encoded, extrinsics) = (&package.signed.encoded, package.signed.extrinsics.concat());
        let encode_header = |is_split| {
            codec::encode(&DirectHeader {
                core: 0,
                parents: Vec::new(),
                aggregator: None,
                is_split,
            })
        };
        let encode_part = |offset: usize, len: usize| {
            let prefix = ((encoded.len() + offset) as u32).to_le_bytes();
            Bytes::from([&prefix, &extrinsics[offset..][..len]].concat())
        };
        let (endpoint, guarantor) = (client.endpoint(), get_peer(host));
        let stream = endpoint.open(&guarantor, kind::SUBMIT_DIRECT, TrafficClass::Critical).await;
        let (mut sender, mut receiver) = stream.unwrap().split();
        sender.send(encode_header(true)).await.unwrap();
        sender.send(encoded.clone()).await.unwrap();
        sleep(Duration::from_millis(50)).await;

        // Each part starts a run, and a buffer has at most 16,384.
        let parts = (0..17_000).map(|index| encode_part(2 * index + 1, 1));
        let messages = [codec::encode(&package.hash())].into_iter().chain(parts).collect();
        let _stream = peer.open_stream(host, kind::FORWARD_SHARE, messages).await;
        sleep(Duration::from_millis(200)).await;
        sender.send(encode_part(0, extrinsics.len())).await.unwrap();
        sender.finish();

        let messages: [&[u8]; 3] = [&encode_header(false), encoded, &extrinsics];
        let _ = exchange(endpoint, third_host, kind::SUBMIT_DIRECT, &messages).await;
        let mut last_status = None;
        while let Some(reply) = receiver.receive_optional(usize::MAX).await.unwrap() {
            last_status = Some(codec::decode::<Status>(&reply).unwrap());
        }
        assert!(matches!(last_status, Some(Status::Available(_))), "{last_status:?}");
    });
}

/// The client assumes 500 Mbit/s at first.
#[test]
fn builder_on_a_slow_link_sends_one_copy_after_its_first_package() {
    [0, 1].into_iter().for_each(check_slow_link);
}

fn check_slow_link(dead_guarantor_count: usize) {
    let config = ClusterConfig { packages_per_slot: 48, ..ClusterConfig::new(1, 12) };
    run_with(config, async |cluster| {
        let client = cluster.create_client();
        cluster.kill(cluster.get_guarantors(0).into_iter().take(dead_guarantor_count));
        cluster.network.set_link(*cluster.list_clients().end(), Link { mbit: 20, ..cluster.link });
        let mut latencies = Vec::new();
        for index in 0..12 {
            let work = PackageBuilder::compute(1).extrinsic(vec![index; 1_000_000].into());
            latencies.push(measure_latency(&client, &cluster.prepare(0, work)).await);
            sleep(Duration::from_secs((index % 3).into())).await;
        }
        // One copy takes 400 ms.
        let max_latency = Duration::from_millis(800);
        assert!(latencies[1..].iter().all(|&latency| latency < max_latency), "{latencies:?}");
    });
}
