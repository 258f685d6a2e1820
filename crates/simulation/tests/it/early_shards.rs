//! Shard bytes that arrive before their guarantee (CE 241) save time, and are never trusted.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use coreguard_network::{MessageContext, Stream};
use coreguard_protocol::{
    Reason, codec,
    messages::{EarlyShardHeader, GroupUpdate, kind},
};
use coreguard_request::find_refusal;
use coreguard_simulation::{
    Cluster, ClusterConfig, FaultyPeer, HostIndex, TestPackage, delay_current_job, get_peer,
    use_mean_job_latency,
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::support::*;

const REFINE_TIME: Duration = Duration::from_secs(2);
/// Inputs whose bundle shards travel during refine, and after it.
const LONG_INPUT_LEN: usize = 2_200_000;
const SHORT_INPUT_LEN: usize = 1_000_000;
/// The positions of CE 241's messages.
const BUNDLE_SHARD: usize = 1;
const SEGMENT_SHARDS: usize = 2;
const GUARANTEE: usize = 4;

type MessageLog = Arc<Mutex<Vec<(Instant, MessageContext)>>>;

/// Returns a package of core 0 with early shards and a slow refine, and a log of all messages.
fn prepare_slow(cluster: &mut Cluster) -> (Arc<TestPackage>, MessageLog) {
    prepare_slow_with_len(cluster, LONG_INPUT_LEN)
}

fn prepare_slow_with_len(
    cluster: &mut Cluster,
    input_len: usize,
) -> (Arc<TestPackage>, MessageLog) {
    let log = MessageLog::default();
    for host in &cluster.hosts {
        let (mut behavior, log) = (host.behavior.lock(), log.clone());
        behavior.on_refine = Some(Arc::new(|| delay_current_job(REFINE_TIME)));
        behavior.rewrite = Some(Box::new(move |context, message| {
            log.lock().push((Instant::now(), *context));
            Some(message)
        }));
    }
    let work = build_work(cluster, input_len);
    (cluster.prepare(0, work), log)
}

/// Returns when, and to which hosts, the request messages at `index` of `stream_kind` were sent.
fn list_sent(log: &MessageLog, stream_kind: u8, index: usize) -> (Vec<Instant>, Vec<HostIndex>) {
    let find_host =
        |context: &MessageContext| (0..9).find(|&host| get_peer(host).id == context.peer);
    (log.lock().iter())
        .filter(|(_, sent)| {
            (sent.kind, sent.is_initiator, sent.message_index) == (stream_kind, true, index)
        })
        .map(|(time, context)| (*time, find_host(context).unwrap()))
        .unzip()
}

/// Returns the messages of CE 241 that precede the justification.
fn build_early_messages(cluster: &Cluster, package: &TestPackage, host: HostIndex) -> Vec<Bytes> {
    let spec = &package.report.package_spec;
    let header = EarlyShardHeader {
        package_hash: spec.hash,
        core: 0,
        bundle_len: spec.len,
        export_count: spec.exports_count,
    };
    let shard = package.shards.get_shard(cluster.parameters().get_shard_index(0, host)).unwrap();
    vec![codec::encode(&header), shard.bundle_shard, shard.segment_shards]
}

async fn receive_refusal(stream: &mut Stream) -> Reason {
    find_refusal(&stream.receive(usize::MAX).await.unwrap_err()).unwrap().reason
}

#[test]
fn bundle_shards_travel_during_refine_and_no_shard_travels_twice() {
    (1..=4).for_each(check_single_early_push);
}

fn check_single_early_push(seed: u64) {
    run_with(ClusterConfig::new(seed, 9), async |cluster| {
        // The others rightly repeat the shards of a guarantor that is 40 ms late.
        use_mean_job_latency();
        let (package, log) = prepare_slow(cluster);
        certify(cluster, &package).await;
        wait_for_all_shards(cluster, &package, 1).await;
        let [(early_times, mut hosts), (final_times, _)] =
            [BUNDLE_SHARD, GUARANTEE].map(|index| list_sent(&log, kind::PUSH_SHARD_EARLY, index));
        hosts.sort_unstable();
        assert_eq!(hosts, list_non_guarantors(cluster, 0));
        assert!(final_times[0] - *early_times.last().unwrap() > REFINE_TIME / 2);
        assert!(list_sent(&log, kind::PUSH_SHARD, 0).1.is_empty());
    });
}

/// Certifies a package whose co-guarantors refine for `lateness` longer than its lead. Returns the
/// lead's messages.
async fn certify_with_late_signers(
    cluster: &mut Cluster,
    input_len: usize,
    lateness: Duration,
) -> MessageLog {
    let (package, log) = prepare_slow_with_len(cluster, input_len);
    let (client, [lead, co_guarantors @ ..]) = (cluster.create_client(), cluster.get_guarantors(0));
    cluster.get_host(lead).behavior.lock().on_refine = None;
    for host in co_guarantors {
        let mut behavior = cluster.get_host(host).behavior.lock();
        behavior.on_refine = Some(Arc::new(move || delay_current_job(lateness)));
        behavior.rewrite = None;
    }
    submit_to(&client, lead, &package.signed).await.unwrap();
    wait_for_all_shards(cluster, &package, 2).await;
    log
}

#[test]
fn waiting_signer_sends_the_other_thirds_before_the_guarantee_and_completes_them() {
    run(async |cluster| {
        let log = certify_with_late_signers(cluster, SHORT_INPUT_LEN, REFINE_TIME).await;
        let [(early_times, mut hosts), (final_times, _)] =
            [SEGMENT_SHARDS, GUARANTEE].map(|index| list_sent(&log, kind::PUSH_SHARD_EARLY, index));
        hosts.sort_unstable();
        assert_eq!(hosts, list_non_guarantors(cluster, 0));
        assert!(final_times[0] - *early_times.last().unwrap() > REFINE_TIME / 2);
        assert_eq!(final_times, vec![final_times[0]; hosts.len()]);
        assert!(list_sent(&log, kind::PUSH_SHARD, 0).1.is_empty());
    });
}

#[test]
fn waiting_signer_takes_over_nothing_from_timely_signers_or_with_long_bundle_shards() {
    for (input_len, lateness) in [(SHORT_INPUT_LEN, Duration::ZERO), (LONG_INPUT_LEN, REFINE_TIME)]
    {
        run(async |cluster| {
            let log = certify_with_late_signers(cluster, input_len, lateness).await;
            assert_eq!(list_sent(&log, kind::PUSH_SHARD_EARLY, SEGMENT_SHARDS).1.len(), 2);
        });
    }
}

#[test]
fn waiting_signer_takes_over_only_the_third_of_a_guarantor_that_defers() {
    run(async |cluster| {
        let (package, log) = prepare_slow_with_len(cluster, SHORT_INPUT_LEN);
        let (client, [lead, late, deferring]) =
            (cluster.create_client(), cluster.get_guarantors(0));
        for host in [lead, deferring] {
            cluster.get_host(host).behavior.lock().on_refine = None;
        }
        cluster.get_host(late).behavior.lock().rewrite = None;
        // It sends nothing but this update, in place of its signature.
        cluster.get_host(deferring).behavior.lock().rewrite =
            Some(Box::new(|context, message| match (context.kind, context.message_index) {
                (kind::UPDATE_GROUP, 0) => Some(message),
                (kind::UPDATE_GROUP, 1) => Some(codec::encode(&GroupUpdate::Deferring)),
                _ => None,
            }));
        submit_to(&client, lead, &package.signed).await.unwrap();
        assert_eq!(list_sent(&log, kind::PUSH_SHARD_EARLY, SEGMENT_SHARDS).1.len(), 4);
    });
}

#[test]
fn waiting_signer_repeats_only_its_own_third_after_the_early_bytes_have_expired() {
    run(async |cluster| {
        let lateness = cluster.parameters().slot_duration() + REFINE_TIME;
        let log = certify_with_late_signers(cluster, SHORT_INPUT_LEN, lateness).await;
        let (_, early_hosts) = list_sent(&log, kind::PUSH_SHARD_EARLY, SEGMENT_SHARDS);
        assert_eq!(early_hosts.len(), 6);
        let (times, mut hosts) = list_sent(&log, kind::PUSH_SHARD, 0);
        hosts.truncate(times.partition_point(|&time| time == times[0]));
        assert_eq!(hosts, early_hosts[..2]);
    });
}

async fn wait_for_all_shards(cluster: &mut Cluster, package: &Arc<TestPackage>, max_slots: u32) {
    let packages = [package.clone()];
    for host in cluster.list_running_hosts() {
        wait_for_shards(cluster, host, &packages, max_slots).await;
    }
    check_readable(cluster, &packages).await;
}

#[test]
fn wrong_early_bytes_are_not_assured() {
    for wrong_index in [BUNDLE_SHARD, SEGMENT_SHARDS] {
        run(async |cluster| {
            let (package, log) = prepare_slow(cluster);
            for guarantor in cluster.get_guarantors(0) {
                cluster.get_host(guarantor).behavior.lock().rewrite =
                    Some(Box::new(move |context, message| {
                        let is_wrong = (context.kind, context.message_index)
                            == (kind::PUSH_SHARD_EARLY, wrong_index);
                        Some(if is_wrong { vec![7; message.len()].into() } else { message })
                    }));
            }
            certify(cluster, &package).await;
            assert_eq!(cluster.get_slot(), package.signed.anchor_slot);
            assert!(log.lock().iter().all(|(_, reply)| reply.kind != kind::PUSH_SHARD_EARLY));
            wait_for_all_shards(cluster, &package, 1).await;
        });
    }
}

#[test]
fn early_bytes_without_a_guarantee_are_not_served_and_are_bounded_in_size_and_time() {
    run(async |cluster| {
        let (package, _) = prepare_slow(cluster);
        let (assurer, faulty) = (list_non_guarantors(cluster, 0)[0], cluster.get_guarantors(0)[0]);
        let peer = FaultyPeer::start(cluster, faulty);
        let messages = build_early_messages(cluster, &package, assurer);
        let open = async |messages| {
            peer.open_stream(assurer, kind::PUSH_SHARD_EARLY, messages).await.unwrap()
        };
        let (start, mut stream) = (Instant::now(), open(messages.clone()).await);

        let mut header: EarlyShardHeader = codec::decode(&messages[0]).unwrap();
        header.bundle_len = u32::MAX;
        assert_eq!(
            receive_refusal(&mut open(vec![codec::encode(&header)]).await).await,
            Reason::Oversize
        );
        header.bundle_len = 13_000_000;
        let mut large_streams = Vec::new();
        for _ in 0..20 {
            large_streams.push(open(vec![codec::encode(&header)]).await);
        }
        assert_eq!(receive_refusal(large_streams.last_mut().unwrap()).await, Reason::Overloaded);

        let shard_index = cluster.parameters().get_shard_index(0, assurer);
        let request = vec![codec::encode(&(package.report.package_spec.erasure_root, shard_index))];
        assert_eq!(peer.send_request(assurer, kind::GET_BUNDLE_SHARD, request.clone()).await, None);
        // The other guarantors' shares of the memory are free.
        certify(cluster, &package).await;
        assert_eq!(cluster.get_slot(), package.signed.anchor_slot);

        assert_eq!(receive_refusal(&mut stream).await, Reason::Timeout);
        assert!(start.elapsed() < cluster.parameters().slot_duration() * 2);
        assert!(peer.send_request(assurer, kind::GET_BUNDLE_SHARD, request).await.is_some());
    });
}

#[test]
fn early_bytes_from_another_cores_guarantor_are_refused() {
    run(async |cluster| {
        let (package, _) = prepare_slow(cluster);
        // The previous group of core 0 may send until one slot into this rotation.
        cluster.wait_slots(2).await;
        let [sender, assurer, _] = cluster.get_guarantors(1);
        let (peer, messages) =
            (FaultyPeer::start(cluster, sender), build_early_messages(cluster, &package, assurer));
        let mut stream = peer.open_stream(assurer, kind::PUSH_SHARD_EARLY, messages).await.unwrap();
        assert_eq!(receive_refusal(&mut stream).await, Reason::Forbidden);
    });
}

/// Submits a slow package, and calls `inject_fault` once the bundle shards have arrived.
async fn certify_with_fault(
    cluster: &mut Cluster,
    inject_fault: impl AsyncFnOnce(&mut Cluster),
) -> MessageLog {
    let (package, log) = prepare_slow(cluster);
    let (client, lead) = (cluster.create_client(), cluster.get_guarantors(0)[0]);
    let fault = async {
        sleep(REFINE_TIME / 2).await;
        assert_eq!(list_sent(&log, kind::PUSH_SHARD_EARLY, BUNDLE_SHARD).1.len(), 6);
        inject_fault(cluster).await;
    };
    tokio::join!(biased; submit_to(&client, lead, &package.signed), fault).0.unwrap();
    assert_eq!(cluster.get_slot(), package.signed.anchor_slot);
    wait_for_all_shards(cluster, &package, 2).await;
    log
}

#[test]
fn guarantor_that_dies_after_its_early_bytes_is_replaced_within_the_slot() {
    run(async |cluster| {
        let guarantor = cluster.get_guarantors(0)[2];
        certify_with_fault(cluster, async |cluster| cluster.kill([guarantor])).await;
    });
}

#[test]
fn assurer_that_restarts_after_the_early_bytes_gets_the_whole_shard() {
    run(async |cluster| {
        let assurer = list_non_guarantors(cluster, 0)[0];
        let log =
            certify_with_fault(cluster, async |cluster| cluster.restart([assurer]).await).await;
        assert!(list_sent(&log, kind::PUSH_SHARD, 0).1.contains(&assurer));
    });
}
