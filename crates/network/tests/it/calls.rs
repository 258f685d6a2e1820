//! Short requests between validators, without streams.

use std::sync::Arc;

use bytes::Bytes;
use coreguard_network::{CallOutcome, CallSet, Endpoint, EndpointConfig, Role, TrafficClass};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    echo::{KIND, create_config, get_details},
    fixtures::*,
    simulation::{Link, Network},
    tampering::TamperingSocket,
    validators::declare_validators,
};

/// Returns two connected validators, and the socket of the first.
async fn start_pair(network: &Network) -> (Endpoint, Endpoint, Arc<TamperingSocket>) {
    let socket = TamperingSocket::new(network.bind(0, create_link()));
    let config = EndpointConfig { mtu: 1_452, ..create_config(0, Role::Validator) };
    let client = Endpoint::new(config, socket.clone()).expect("the configuration is valid");
    let server = start_host(network, 1, Role::Validator);
    for endpoint in [&client, &server] {
        endpoint.set_validators([&client, &server].map(get_details).into());
    }
    sleep(millis(2_000)).await;
    (client, server, socket)
}

fn create_request(len: usize) -> [Bytes; 2] {
    ["first".into(), (0..len).map(|index| (index % 251) as u8).collect()]
}

/// Replies to each call with the hash of its second message.
fn spawn_call_server(server: &Endpoint) {
    let server = server.clone();
    tokio::spawn(async move {
        while let Some(calls) = server.accept_calls().await {
            for call in calls {
                let [_, content] = call.split_messages().expect("a request has two messages");
                call.reply(hash(&content));
            }
        }
    });
}

fn hash(content: &[u8]) -> Bytes {
    Bytes::copy_from_slice(blake3::hash(content).as_bytes())
}

fn send(calls: &CallSet, tag: u16, server: &Endpoint, len: usize) -> bool {
    calls.send(tag, &server.local_id(), TrafficClass::Shards, &create_request(len))
}

fn get_expected_reply(len: usize) -> CallOutcome {
    CallOutcome::Reply(hash(&create_request(len)[1]))
}

#[tokio::test(start_paused = true)]
async fn call_costs_only_the_datagrams_of_its_request_and_one_reply() {
    let network = Network::new(1);
    let (client, server, _) = start_pair(&network).await;
    spawn_call_server(&server);
    let mut calls = client.create_call_set(KIND);
    let count_datagrams = || [&client, &server].map(|end| end.get_stats().sent_datagrams);
    for (len, datagram_count) in [(0, 1), (1_401, 1), (1_402, 2), (12_275, 9)] {
        let (start, counts) = (Instant::now(), count_datagrams());
        assert!(send(&calls, 7, &server, len));
        assert_eq!(calls.receive().await, [(7, get_expected_reply(len))]);
        assert!(start.elapsed() < millis(25));
        timeout(millis(5_000), calls.receive()).await.expect_err("the call has ended");
        assert_eq!(count_datagrams(), [counts[0] + datagram_count, counts[1] + 1], "{len} bytes");
    }
    assert!(!send(&calls, 7, &server, 12_276));
}

#[tokio::test(start_paused = true)]
async fn late_refusal_follows_the_timeout_and_lengthens_the_next() {
    let network = Network::new(1);
    let (client, server, _) = start_pair(&network).await;
    let mut calls = client.create_call_set(KIND);
    for expected in
        [&[CallOutcome::Overdue, CallOutcome::Refused(9)][..], &[CallOutcome::Refused(9)]]
    {
        assert!(send(&calls, 0, &server, 100));
        let call = server.accept_calls().await.unwrap().remove(0);
        assert_eq!((call.peer, call.kind), (client.local_id(), KIND));
        assert_eq!((call.split_messages::<1>(), call.split_messages::<3>()), (None, None));
        tokio::spawn(async move {
            sleep(millis(300)).await;
            call.refuse(9);
        });
        for outcome in expected {
            assert_eq!(calls.receive().await, [(0, outcome.clone())]);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn repeated_datagrams_deliver_a_request_once_and_a_lost_one_never() {
    let network = Network::new(1);
    let (client, server, socket) = start_pair(&network).await;
    let mut calls = client.create_call_set(KIND);
    socket.set_rewrite(|datagram| vec![datagram.into(); 3]);
    for len in [100, 4_000] {
        assert!(send(&calls, 0, &server, len));
        sleep(millis(15)).await;
        let mut accepted = server.accept_calls().await.unwrap();
        assert_eq!(accepted.len(), 1);
        assert_eq!(accepted[0].split_messages(), Some(create_request(len)));
        accepted.remove(0).reply("done".into());
        calls.receive().await;
    }

    // Copies of the other datagrams must not make up for the second.
    let mut copy_counts = [2, 0, 2].into_iter();
    socket.set_rewrite(move |datagram| vec![datagram.into(); copy_counts.next().unwrap_or(1)]);
    let start = Instant::now();
    assert!(send(&calls, 1, &server, 4_000));
    assert_eq!(calls.receive().await, [(1, CallOutcome::Overdue)]);
    assert!(start.elapsed() < millis(100), "{:?}", start.elapsed());
    assert!(timeout(millis(1_000), server.accept_calls()).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn peer_has_a_limited_number_of_unanswered_calls() {
    let network = Network::new(1);
    let (client, server, _) = start_pair(&network).await;
    let calls = client.create_call_set(KIND);
    for _ in 0..2 {
        assert!((0..40).all(|tag| send(&calls, tag, &server, 100)));
        sleep(millis(50)).await;
        assert_eq!(server.accept_calls().await.unwrap().len(), 16);
    }
}

#[tokio::test(start_paused = true)]
async fn only_validators_call_each_other() {
    let network = Network::new(1);
    let (client, server, _) = start_pair(&network).await;
    let calls = client.create_call_set(KIND);
    server.set_validators(vec![get_details(&server)]);
    assert!(send(&calls, 0, &server, 100));
    assert!(timeout(millis(1_000), server.accept_calls()).await.is_err());
    client.set_validators(vec![get_details(&client)]);
    assert!(!send(&calls, 1, &server, 100));
}

#[tokio::test(start_paused = true)]
async fn many_losses_leave_the_uplink_to_streams_for_a_while() {
    let network = Network::new(1);
    let (client, server, _) = start_pair(&network).await;
    let calls = client.create_call_set(KIND);
    assert!((0..32).all(|tag| send(&calls, tag, &server, 100)));
    (0..4).for_each(|_| calls.record_loss());
    assert!(send(&calls, 32, &server, 100));
    calls.record_loss();
    assert!(!send(&calls, 33, &server, 100));
    sleep(millis(10_000)).await;
    assert!(send(&calls, 33, &server, 100));
}

#[tokio::test(start_paused = true)]
async fn burst_of_calls_is_paced_at_the_link_rate() {
    const PEER_COUNT: u16 = 341;
    const LEN: usize = 4_000;
    let network = Network::new(1);
    // The burst takes 24 ms, which would overflow this queue.
    let link = Link { queue: millis(8), ..create_link() };
    let sender = network.start_endpoint(0, create_config(0, Role::Validator), link);
    let peers = Vec::from_iter((1..=PEER_COUNT).map(|i| start_host(&network, i, Role::Validator)));
    declare_validators(std::slice::from_ref(&sender), &peers);
    peers.iter().for_each(spawn_call_server);
    sleep(millis(10_000)).await;

    let (mut calls, start, mut outcomes) =
        (sender.create_call_set(KIND), Instant::now(), Vec::new());
    assert!((0..).zip(&peers).all(|(tag, peer)| send(&calls, tag, peer, LEN)));
    while outcomes.len() < peers.len() {
        outcomes.extend(calls.receive().await);
    }
    assert!(outcomes.iter().all(|(_, outcome)| *outcome == get_expected_reply(LEN)));
    assert!(start.elapsed() < millis(50), "{:?}", start.elapsed());
}
