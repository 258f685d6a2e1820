//! A client reads the ledger through any one validator, and believes only what is proven.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use coreguard_client::{Client, ClientConfig, Error, Verdict};
use coreguard_ledger::{
    Ballot, CertifiedHeader, EventKind, Header, RangeQuery, RangeStart, Read, ReadAnswer,
    ReadQuery, ReadReply, Request, Signatures, Subject,
};
use coreguard_protocol::{
    ChainView, EpochIndex, Reason, Schedule, SigningKey, Slot, codec, messages::kind,
};
use coreguard_runtime::TokioClock;
use coreguard_simulation::{Cluster, ClusterConfig, HostIndex, TestPackage, get_peer};
use tokio::time::{Instant, timeout};

use crate::support::*;

pub fn create_config(validator_count: u16) -> ClusterConfig {
    ClusterConfig { block_ms: Some(1_000), ..ClusterConfig::new(1, validator_count) }
}

/// Returns a client that has compared its clock with three validators, and has closed those connections.
pub async fn create_synced_client(cluster: &mut Cluster) -> Client {
    let client = cluster.create_client();
    client.sync_clock().await;
    assert!(cluster.wait_until(60, |_| client.endpoint().get_stats().connection_count == 0).await);
    assert_eq!(client.endpoint().get_stats().dial_count, 3);
    client
}

fn get_head(cluster: &Cluster, host: HostIndex) -> Header {
    cluster.get_host(host).get_status().unwrap().ledger.head.unwrap()
}

async fn fetch_verdict(client: &Client, package: &TestPackage) -> Verdict {
    client.fetch_verdict(0, package.signed.anchor_slot, package.hash()).await.unwrap()
}

/// Makes `host` send what `edit` returns in place of each reply to a client's read.
pub fn rewrite_reads(
    cluster: &Cluster,
    host: HostIndex,
    mut edit: impl FnMut(ReadReply) -> Option<Bytes> + Send + 'static,
) {
    cluster.get_host(host).behavior.lock().rewrite = Some(Box::new(move |context, message| {
        let is_reply = context.kind == kind::LEDGER && !context.is_initiator;
        match codec::decode::<ReadReply>(&message) {
            Ok(reply) if is_reply => edit(reply),
            _ => Some(message),
        }
    }));
}

#[test]
fn one_connection_proves_each_verdict() {
    let mut config = ClusterConfig { uses_bls_keys: true, ..create_config(6) };
    config.parameters.retention_slots = 30;
    run_with(config, async |cluster| {
        let (client, unsent) = (create_synced_client(cluster).await, prepare_small(cluster, 0));
        let packages = certify_series(cluster, 3).await;
        assert_eq!(fetch_verdict(&client, &unsent).await, Verdict::Pending);
        let verdict = fetch_verdict(&client, &packages[1]).await;
        assert!(
            matches!(verdict, Verdict::Certified(event) if event.entry.package_hash == packages[1].hash().0)
        );

        let slot = packages[1].signed.anchor_slot;
        while client.fetch_ledger_head().await.unwrap().closed_end <= slot {
            client.wait_for_ledger_head(client.get_ledger_head().unwrap().get_position()).await;
        }
        assert_eq!(fetch_verdict(&client, &unsent).await, Verdict::Expired);
        assert_eq!(fetch_verdict(&client, &packages[1]).await, verdict);
        let found = client.fetch_slot_events(&[1, 0], slot..slot + 1).await.unwrap();
        assert!(found[0].events.is_empty() && found[1].closed_end > slot);
        assert_eq!(
            Vec::from_iter(found[1].events.iter().copied().map(Verdict::Certified)),
            [verdict]
        );
        let page = client.fetch_events(0, 1..100).await.unwrap();
        assert_eq!((page.range.get_indices(), page.range.events[0]), (1..3, found[1].events[0]));
        assert_eq!(client.endpoint().get_stats().connection_count, 1);

        cluster.wait_slots(40).await;
        assert_eq!(fetch_verdict(&client, &unsent).await, Verdict::PastRetention);
    });
}

#[test]
fn silent_stale_and_lying_validators_cost_only_time() {
    run_with(create_config(12), async |cluster| {
        let lie_count = Arc::new(AtomicUsize::new(0));
        let count_lie = move |count: &AtomicUsize| count.fetch_add(1, Ordering::Relaxed);
        let (stale_count, mut first_head) = (lie_count.clone(), None);
        rewrite_reads(cluster, 0, move |reply| {
            count_lie(&stale_count);
            let head = first_head.get_or_insert(reply.head).clone();
            Some(codec::encode(&ReadReply { head, ..reply }))
        });
        rewrite_reads(cluster, 1, |_| None);
        let packages = certify_series(cluster, 2).await;
        let (false_count, hash) = (lie_count.clone(), packages[0].hash().0);
        rewrite_reads(cluster, 2, move |reply| {
            let mut bytes = codec::encode(&reply).to_vec();
            if let Some(offset) = bytes.windows(hash.len()).position(|window| window == hash) {
                bytes[offset] ^= 1;
                count_lie(&false_count);
            }
            Some(bytes.into())
        });
        for _ in 0..60 {
            let (client, min_height) = (cluster.create_client(), get_head(cluster, 3).height - 3);
            let verdict = fetch_verdict(&client, &packages[0]).await;
            assert!(matches!(verdict, Verdict::Certified(_)), "{verdict:?}");
            let head = client.get_ledger_head().unwrap();
            assert!(head.height >= min_height);
            let start = Instant::now();
            client.wait_for_ledger_head(head.get_position()).await;
            assert!(start.elapsed() < Duration::from_secs(6));
        }
        assert!(lie_count.load(Ordering::Relaxed) >= 4);
    });
}

#[test]
fn proof_of_another_range_is_refused() {
    run_with(create_config(6), async |cluster| {
        let packages = certify_series(cluster, 4).await;
        let (client, slot) = (cluster.create_client(), packages[1].signed.anchor_slot);
        let query = RangeQuery {
            core: 0,
            start: RangeStart::Slot(slot),
            end_slot: Slot::MAX,
            max_count: 9,
        };
        let is_accepted = async |answered: RangeQuery| {
            let read = Read {
                min_position: Default::default(),
                wait_ms: 0,
                query: ReadQuery::Ranges(vec![answered]),
            };
            let request = codec::encode(&Request::Read(read));
            let replies = exchange(client.endpoint(), 0, kind::LEDGER, &[&request]).await.unwrap();
            let ReadReply { head, answer } = codec::decode(&replies[0]).unwrap();
            let ReadAnswer::Ranges(answers) = answer else { panic!("{answer:?}") };
            answers[0].verify(&head.header, cluster.parameters(), &query).is_ok()
        };
        assert!(is_accepted(query).await);
        assert!(!is_accepted(RangeQuery { start: RangeStart::Index(1), ..query }).await);
        assert!(!is_accepted(RangeQuery { start: RangeStart::Index(4), ..query }).await);
        assert!(!is_accepted(RangeQuery { max_count: 2, ..query }).await);
        assert!(!is_accepted(RangeQuery { core: 1, ..query }).await);

        let send = async |request: Request| {
            exchange(client.endpoint(), 0, kind::LEDGER, &[&codec::encode(&request)]).await
        };
        expect_refusal(Reason::Forbidden, send(Request::GetEvents(Vec::new()))).await;
        for query in [RangeQuery { core: 2, ..query }, RangeQuery { max_count: 1_025, ..query }] {
            let read = Read {
                min_position: Default::default(),
                wait_ms: 0,
                query: ReadQuery::Ranges(vec![query]),
            };
            expect_refusal(Reason::Malformed, send(Request::Read(read))).await;
        }
    });
}

#[test]
fn halted_ledger_is_read_with_a_third_down() {
    run_with(create_config(9), async |cluster| {
        let packages = certify_series(cluster, 2).await;
        cluster.kill(0..3);
        cluster.wait_slots(5).await;
        let client = cluster.create_client();
        let head = client.fetch_ledger_head().await.unwrap();
        assert_eq!(head, get_head(cluster, 3));
        let verdict = fetch_verdict(&client, &packages[0]).await;
        assert!(matches!(verdict, Verdict::Certified(event) if event.kind == EventKind::Certified));

        let mut next = Box::pin(client.wait_for_ledger_head(head.get_position()));
        timeout(Duration::from_secs(60), &mut next).await.unwrap_err();
        cluster.restart([0]).await;
        timeout(Duration::from_secs(60), next).await.unwrap();
    });
}

#[test]
fn ledger_is_read_after_the_end_of_the_schedule() {
    run_with(ClusterConfig { epoch_count: 2, ..create_config(6) }, async |cluster| {
        let packages = certify_series(cluster, 1).await;
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(3)).await;
        let verdict = fetch_verdict(&cluster.create_client(), &packages[0]).await;
        assert!(matches!(verdict, Verdict::Certified(_)));

        cluster.kill([0]);
        let client = cluster.create_client();
        let result = client.fetch_ledger_head().await;
        assert!(matches!(result, Err(Error::UnknownEpoch { .. })), "{result:?}");
        assert_eq!(fetch_verdict(&client.trust_last_known_roster(), &packages[0]).await, verdict);
        assert_eq!(client.get_ledger_head(), None);
    });
}

/// Returns `header` with the precommits of `keys`, which have the first validator indices.
pub fn sign_header(header: Header, keys: &[SigningKey]) -> CertifiedHeader {
    let subject = Subject::Precommit(header.compute_hash());
    let ballot = Ballot { parent_hash: header.parent_hash, round: 0, subject };
    let message = codec::encode(&(b"coreguard_ledger_ballot", ballot));
    let individual = (0..).zip(keys.iter().map(|key| key.sign(&message))).collect();
    CertifiedHeader { header, round: 0, signatures: Signatures { aggregate: None, individual } }
}

/// Makes `host` send heads of `voter_epoch` that retain nothing, with the signatures of `signers`.
/// Returns their count.
fn forge_heads(
    cluster: &Cluster,
    host: HostIndex,
    voter_epoch: EpochIndex,
    signers: Range<HostIndex>,
) -> Arc<AtomicUsize> {
    let keys = Vec::from_iter(signers.map(|host| cluster.get_host(host).get_key()));
    let lie_count = Arc::new(AtomicUsize::new(0));
    let count = lie_count.clone();
    rewrite_reads(cluster, host, move |reply| {
        let header = Header { voter_epoch, retained_start: Slot::MAX, ..reply.head.header };
        count.fetch_add(1, Ordering::Relaxed);
        Some(codec::encode(&ReadReply { head: sign_header(header, &keys), ..reply }))
    });
    lie_count
}

#[test]
fn future_validators_show_no_false_head() {
    run_with(ClusterConfig { epoch_count: 10, ..create_config(6) }, async |cluster| {
        (0..5).for_each(|index| _ = cluster.replace_validator(index, 1));
        cluster.publish_schedule().await;
        cluster.wait_slots(1).await;
        let lie_count = forge_heads(cluster, 5, 14, 6..11);
        cluster.hosts[0].settings.bootstrap_peers = vec![get_peer(5)];
        let client = cluster.create_client();
        client.schedule().extend(cluster.schedule.get_records(0, usize::MAX)).unwrap();
        let head = client.fetch_ledger_head().await.unwrap();
        assert!(head.retained_start == 0 && lie_count.load(Ordering::Relaxed) > 0, "{head:?}");
    });
}

#[test]
fn retired_keys_show_no_false_head_to_a_client_with_a_slow_clock() {
    [false, true].into_iter().for_each(check_slow_client);
}

/// If `starts_offline`, the client's first read gets no answer.
fn check_slow_client(starts_offline: bool) {
    run_with(ClusterConfig { epoch_count: 2, ..ClusterConfig::new(1, 6) }, async |cluster| {
        let successors = Vec::from_iter((0..5).map(|index| cluster.replace_validator(index, 1)));
        cluster.append_record(100, |_| {});
        cluster.publish_schedule().await;
        cluster.restart(successors).await;
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(8)).await;

        let lie_count = forge_heads(cluster, 5, 0, 0..5);
        let schedule = Arc::new(Schedule::new(cluster.schedule.network().clone()));
        let config = ClientConfig {
            clock: Arc::new(TokioClock::new(cluster.parameters().get_slot_start(0))),
            seed: [1; 32].into(),
            bootstrap_peers: vec![get_peer(5)],
            ..ClientConfig::new(schedule, cluster.network.bind(1_000, cluster.link))
        };
        let client = Client::new(config).unwrap();
        if starts_offline {
            cluster.network.set_cuts(cluster.list_hosts().map(|host| (1_000, host)));
            client.fetch_ledger_head().await.unwrap_err();
            cluster.network.set_cuts([]);
            cluster.wait_slots(2).await;
        }
        let head = client.fetch_ledger_head().await.unwrap();
        assert!(head.retained_start == 0 && lie_count.load(Ordering::Relaxed) > 0, "{head:?}");
    });
}

#[test]
fn retired_keys_show_no_false_head() {
    run_with(ClusterConfig { epoch_count: 2, ..create_config(6) }, async |cluster| {
        let successors = Vec::from_iter((0..5).map(|index| cluster.replace_validator(index, 1)));
        cluster.append_record(100, |_| {});
        cluster.publish_schedule().await;
        cluster.restart(successors).await;
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(8)).await;

        let lie_count = forge_heads(cluster, 5, 0, 0..5);
        while lie_count.load(Ordering::Relaxed) < 10 {
            let head = cluster.create_client().fetch_ledger_head().await.unwrap();
            assert!(head.voter_epoch >= 7 && head.retained_start == 0, "{head:?}");
        }
    });
}

#[test]
fn head_of_replaced_voters_is_read_in_a_halt() {
    run_with(ClusterConfig { epoch_count: 2, ..create_config(6) }, async |cluster| {
        let successor = cluster.replace_validator(0, 100);
        cluster.publish_schedule().await;
        cluster.restart([successor]).await;
        // Every later certificate has the signature of host 0.
        cluster.kill([1]);
        let packages = certify_series(cluster, 2).await;
        cluster.kill([0]);
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(3)).await;

        let client = cluster.create_client();
        let head = client.fetch_ledger_head().await.unwrap();
        assert!(head == get_head(cluster, 2) && head.voter_epoch < 2);
        assert!(matches!(fetch_verdict(&client, &packages[0]).await, Verdict::Certified(_)));
    });
}
