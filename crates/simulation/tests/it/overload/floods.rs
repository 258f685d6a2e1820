//! Peers that stall, cancel and flood streams stop no builder, reader or repair.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

mod heap;
mod memory;
mod uploads;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use coreguard_network::{Endpoint, NonValidatorLimits, Stream, TrafficClass, simulation::Link};
use coreguard_protocol::{
    codec,
    messages::{SegmentShardsRequest, ShardRequest, kind},
};
use coreguard_simulation::{Cluster, ClusterConfig, HostIndex, TestPackage, get_peer};
use futures::future::join_all;
use tokio::time::{Instant, error::Elapsed, sleep, timeout};

use crate::support::*;

const SECOND: Duration = Duration::from_secs(1);

fn create_endpoint(cluster: &mut Cluster) -> Endpoint {
    cluster.create_client().endpoint().clone()
}

fn count_tasks() -> usize {
    tokio::runtime::Handle::current().metrics().num_alive_tasks()
}

fn frame_message(message: &[u8]) -> Bytes {
    [&(message.len() as u32).to_le_bytes(), message].concat().into()
}

/// Returns `None` if `host` withholds stream credit, or ends the stream early.
async fn open_stream(
    endpoint: &Endpoint,
    host: HostIndex,
    kind: u8,
    bytes: Bytes,
) -> Option<Stream> {
    let peer = get_peer(host);
    let mut stream =
        timeout(SECOND, endpoint.open(&peer, kind, TrafficClass::Reads)).await.ok()?.ok()?;
    stream.write_unframed(bytes).await.ok()?;
    Some(stream)
}

fn get_shard_request(cluster: &Cluster, package: &TestPackage, host: HostIndex) -> ShardRequest {
    let shard_index = cluster.parameters().get_shard_index(package.signed.core, host);
    ShardRequest { erasure_root: package.report.package_spec.erasure_root, shard_index }
}

fn encode_part(shard: ShardRequest, segment_indices: Vec<u16>) -> Bytes {
    codec::encode(&SegmentShardsRequest { shard, segment_indices })
}

fn encode_submission(package: &TestPackage) -> Bytes {
    [&package.signed.core.to_le_bytes()[..], &package.signed.encoded].concat().into()
}

async fn certify_work(cluster: &mut Cluster, len: usize) -> Arc<TestPackage> {
    let work = build_work(cluster, len);
    let package = cluster.prepare(0, work);
    certify(cluster, &package).await;
    package
}

/// Requests a reply from host 0 that reserves almost 16 MiB.
async fn start_large_read(endpoint: &Endpoint, shard: ShardRequest) -> Stream {
    let request = frame_message(&encode_part(shard, vec![0; 3_070]));
    let mut stream =
        open_stream(endpoint, 0, kind::GET_JUSTIFIED_SEGMENT_SHARDS, request).await.unwrap();
    stream.finish();
    stream
}

/// Fills the memory that host 0 has for replies to clients.
async fn start_slow_readers(cluster: &mut Cluster, shard: ShardRequest) -> Vec<Stream> {
    let mut streams = Vec::new();
    for _ in 0..8 {
        let endpoint = create_endpoint(cluster);
        cluster.network.set_link(*cluster.list_clients().end(), Link { mbit: 1, ..cluster.link });
        streams.push(start_large_read(&endpoint, shard).await);
    }
    sleep(SECOND).await;
    streams
}

async fn read_segment_shards(endpoint: &Endpoint, shard: ShardRequest) {
    let request = encode_part(shard, vec![0; 500]);
    exchange(endpoint, 0, kind::GET_HELD_SEGMENT_SHARDS, &[&request]).await.unwrap();
}

#[test]
fn slow_readers_block_neither_repair_nor_another_reader() {
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        let package = certify_work(cluster, 1_000_000).await;
        let (shard, validator) = (get_shard_request(cluster, &package, 0), cluster.impersonate(5));
        let _streams = start_slow_readers(cluster, shard).await;
        let start = Instant::now();
        exchange(&validator, 0, kind::GET_SHARD, &[&codec::encode(&shard)]).await.unwrap();
        assert!(start.elapsed() < SECOND);
        read_segment_shards(&create_endpoint(cluster), shard).await;
    });
}

#[test]
fn slow_validators_do_not_block_the_imports_of_another() {
    let failing_seeds = (1..=10).filter(|&seed| import_beside_slow_validators(seed).is_err());
    assert_eq!(Vec::from_iter(failing_seeds), [0; 0]);
}

fn import_beside_slow_validators(seed: u64) -> Result<(), Elapsed> {
    let mut result = Ok(());
    run_with(ClusterConfig::new(seed, 33), async |cluster| {
        let (package, mut streams) = (certify_small(cluster, 0).await, Vec::new());
        let shard = get_shard_request(cluster, &package, 0);
        cluster.wait_slots(1).await;
        for host in 1..=5 {
            let endpoint = cluster.impersonate(host);
            cluster.network.set_link(host, Link { mbit: 1, ..cluster.link });
            // Each reply reserves a fifth of the memory.
            let index_count =
                (128 << 20) / 5 / (cluster.parameters().code().segment_shard_len() + 4_096);
            let request = frame_message(&encode_part(shard, vec![0; index_count]));
            streams.push(
                open_stream(&endpoint, 0, kind::GET_JUSTIFIED_SEGMENT_SHARDS, request)
                    .await
                    .unwrap(),
            );
        }
        streams.iter_mut().for_each(Stream::finish);
        sleep(2 * SECOND).await;
        let importer = cluster.impersonate(6);
        result = timeout(SECOND, read_segment_shards(&importer, shard)).await.map(drop);
    });
    result
}

#[test]
fn parts_that_repeat_a_record_keep_their_order() {
    run(async |cluster| {
        let packages = [certify_small(cluster, 0).await, certify_small(cluster, 1).await];
        cluster.wait_slots(1).await;
        let [first, second] = packages.map(|package| get_shard_request(cluster, &package, 0));
        let endpoint = create_endpoint(cluster);
        let read = async |parts: &[Bytes]| {
            exchange(&endpoint, 0, kind::GET_JUSTIFIED_SEGMENT_SHARDS, &[&parts.concat()])
                .await
                .unwrap()
        };
        let parts = [(first, vec![2, 0]), (second, vec![1]), (second, vec![]), (first, vec![1])]
            .map(|(shard, indices)| encode_part(shard, indices));
        let replies = join_all(parts.chunks(1).map(&read)).await;
        let expected = Vec::from_iter(replies.iter().flat_map(|reply| reply[1..].to_vec()));
        assert_eq!(expected.len(), 4);
        assert_eq!(read(&parts).await[1..], expected);
    });
}

#[test]
fn incomplete_requests_count_against_the_buffer_limit() {
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        let (endpoint, mut streams) = (create_endpoint(cluster), Vec::new());
        let request = frame_message(&vec![0; 8 << 20]).slice(..8 << 20);
        for _ in 0..=NonValidatorLimits::default().max_buffered_bytes / request.len() {
            streams.extend(open_stream(&endpoint, 0, kind::OFFER_SCHEDULE, request.clone()).await);
        }
        let error = timeout(SECOND, streams[0].receive(100)).await.unwrap().unwrap_err();
        assert!(matches!(error, coreguard_network::Error::ConnectionLost(_)), "{error}");
    });
}

#[test]
fn stalled_and_cancelled_streams_of_every_kind_leave_no_handler_and_stop_nobody() {
    const KEY_COUNT: usize = 8;
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        let package = certify_work(cluster, 300_000).await;
        let (shard, validator) = (get_shard_request(cluster, &package, 0), cluster.impersonate(5));
        // Unread pushes of host 0 would use up the connection's flow control credit.
        let receiver = validator.clone();
        tokio::spawn(async move { while receiver.accept().await.is_some() {} });
        let endpoints = [(); KEY_COUNT].map(|()| create_endpoint(cluster));
        let reader = create_endpoint(cluster);
        let (max_streams, mut kind_count) = (NonValidatorLimits::default().max_streams as usize, 0);
        for kind in 128..=u8::MAX {
            use coreguard_protocol::Reason::{Forbidden, Unsupported};
            let result = exchange(&reader, 0, kind, &[]).await;
            if result.is_err_and(|refusal| matches!(refusal.reason, Forbidden | Unsupported)) {
                continue;
            }
            kind_count += 1;
            let (mut slow_reads, mut streams) = (Vec::new(), Vec::new());
            let request = frame_message(&match kind {
                kind::GET_JUSTIFIED_SEGMENT_SHARDS => {
                    // The complete requests then wait for memory.
                    slow_reads = start_slow_readers(cluster, shard).await;
                    encode_part(shard, vec![0; 100])
                }
                kind::GET_SEGMENT_SHARDS | kind::GET_HELD_SEGMENT_SHARDS => {
                    encode_part(shard, vec![0])
                }
                _ => codec::encode(&package.hash()),
            });
            let initial_task_count = count_tasks();
            for is_complete in [true, true, true, false] {
                streams.clear();
                sleep(SECOND / 5).await;
                assert!(count_tasks() < initial_task_count + max_streams, "CE {kind}");
                let bytes = request.slice(..request.len() - usize::from(!is_complete));
                let senders = endpoints.iter().cycle().take(KEY_COUNT * max_streams);
                streams =
                    join_all(senders.map(|sender| open_stream(sender, 0, kind, bytes.clone())))
                        .await;
                streams.iter_mut().flatten().filter(|_| is_complete).for_each(Stream::finish);
                assert!(
                    streams.iter().flatten().count() > KEY_COUNT * max_streams / 2,
                    "CE {kind}"
                );
                sleep(SECOND / 5).await;
            }
            let start = Instant::now();
            exchange(&validator, 0, kind::GET_SHARD, &[&codec::encode(&shard)]).await.unwrap();
            drop(slow_reads);
            read_segment_shards(&reader, shard).await;
            // Without host 5, the quorum needs host 0.
            certify_small(cluster, 0).await;
            assert!(start.elapsed() < cluster.parameters().slot_duration(), "CE {kind}");
            streams.clear();
            sleep(SECOND / 5).await;
        }
        assert!(kind_count >= 30, "{kind_count}");
    });
}

#[test]
fn stalled_uploads_under_many_keys_are_evicted() {
    let mut config = ClusterConfig::new(1, 6);
    config.settings.package_memory_mib = 64.try_into().unwrap();
    run_with(config, async |cluster| {
        let (mut streams, group) = (Vec::new(), cluster.get_guarantors(0));
        let work = build_work(cluster, 5_500_000);
        let request = frame_message(&encode_submission(&cluster.prepare(0, work)));
        for endpoint in [(); 6].map(|()| create_endpoint(cluster)) {
            let upload =
                |host| open_stream(&endpoint, host, kind::SUBMIT_AND_WATCH, request.clone());
            streams.extend(join_all(group.map(upload)).await);
        }
        sleep(SECOND).await;
        let work = build_work(cluster, 1_000_000);
        let (package, client) = (cluster.prepare(0, work), cluster.create_client());
        let submission = submit_to(&client, group[0], &package.signed);
        timeout(cluster.parameters().slot_duration(), submission).await.unwrap().unwrap();
    });
}

#[test]
fn slow_readers_that_exceed_the_reply_memory_all_finish() {
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        let package = certify_work(cluster, 12_000_000).await;
        let request = codec::encode(&get_shard_request(cluster, &package, 0));
        // 128 MiB hold 33 replies, each of which takes longer than the 30 s that protect it.
        let readers = [(); 45].map(|()| {
            let endpoint = create_endpoint(cluster);
            let link = Link { mbit: 1, ..cluster.link };
            cluster.network.set_link(*cluster.list_clients().end(), link);
            endpoint
        });
        let reads = readers.iter().map(async |reader| {
            while exchange(reader, 0, kind::GET_BUNDLE_SHARD, &[&request]).await.is_err() {
                sleep(SECOND / 2).await;
            }
        });
        timeout(120 * SECOND, join_all(reads)).await.unwrap();
    });
}
