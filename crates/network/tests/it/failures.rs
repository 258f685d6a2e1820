//! The mesh under dead, slow, partitioned and restarted peers. All times are virtual.

use coreguard_network::{Endpoint, EndpointConfig, Error, PeerDetails, PeerId, Role, TrafficClass};
use futures::future::{join_all, try_join, try_join_all};
use tokio::{
    task::yield_now,
    time::{advance, sleep, timeout},
};

use crate::{
    echo::{KIND, Request, create_config, get_details},
    fixtures::*,
    simulation::{Link, Network, get_address},
};

fn count_dials(endpoints: &[Endpoint]) -> u64 {
    endpoints.iter().map(|endpoint| endpoint.get_stats().dial_count).sum()
}

fn spawn_request(
    from: &Endpoint,
    to: &Endpoint,
    request: Request,
) -> impl Future<Output = Result<(), Error>> + use<> {
    let (from, details) = (from.clone(), get_details(to));
    let task = tokio::spawn(async move { request.send(&from, &details).await });
    async { task.await.expect("the request does not panic") }
}

#[tokio::test(start_paused = true)]
async fn mesh_dials_each_pair_once_and_is_silent_when_idle() {
    let mesh = start_mesh(&Network::new(1), 20).await;
    assert_eq!(count_dials(&mesh), 20 * 19 / 2);
    let stats: Vec<_> = mesh.iter().map(Endpoint::get_stats).collect();
    sleep(millis(3_600_000)).await;
    assert_eq!(mesh.iter().map(Endpoint::get_stats).collect::<Vec<_>>(), stats);
    send_small_request(&mesh[0], &mesh[1]).await.unwrap();
    // A validator can address itself like any other.
    send_small_request(&mesh[0], &mesh[0]).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn wrong_key_or_network_or_role_fails_the_handshake() {
    let network = Network::new(1);
    let (server, client) = (start_server(&network, 0), start_host(&network, 1, Role::Builder));
    let wrong_key_peer = PeerDetails { id: PeerId([5; 32].into()), ..get_details(&server) };
    assert_eq!(client.connect(&wrong_key_peer).await, Err(Error::Unreachable(wrong_key_peer.id)));
    let config = EndpointConfig { network_id: [8; 32], ..create_config(2, Role::Validator) };
    let other_network_endpoint = network.start_endpoint(2, config, create_link());
    assert!(send_small_request(&other_network_endpoint, &server).await.is_err());
    send_small_request(&client, &server).await.unwrap();
    assert!(send_small_request(&server, &client).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn partitioned_peer_becomes_unreachable_and_returns() {
    for outage_ms in [1_000, 20_000, 100_000, 1_000_000] {
        let network = Network::new(1);
        let mesh = start_mesh(&network, 2).await;
        let get_state = || mesh[0].get_peer_state(&mesh[1].local_id());
        let unreachable = Err(Error::Unreachable(mesh[1].local_id()));
        network.set_link(1, create_dead_link());
        // The transfer fills the congestion window, which probes must pass.
        let bulk = Request::new(TrafficClass::Critical, 5_000_000);
        let transfer = spawn_request(&mesh[0], &mesh[1], bulk);
        wait_until(millis(1_500), || get_state().is_unreachable).await;
        let refusal = timeout(millis(0), send_small_request(&mesh[0], &mesh[1])).await;
        assert_eq!(refusal.unwrap(), unreachable);

        sleep(millis(outage_ms)).await;
        network.set_link(1, create_link());

        wait_until(millis(1_000), || get_state().is_connected).await;
        send_small_request(&mesh[0], &mesh[1]).await.unwrap();
        send_small_request(&mesh[1], &mesh[0]).await.unwrap();
        assert_eq!(transfer.await, if outage_ms < 8_000 { Ok(()) } else { unreachable });
    }
}

#[tokio::test(start_paused = true)]
async fn peer_that_dies_before_replying_is_detected() {
    let network = Network::new(1);
    let mesh = start_mesh(&network, 2).await;
    let request = Request { reply_delay: millis(60_000), ..Request::new(TrafficClass::Shards, 9) };
    let reply = spawn_request(&mesh[0], &mesh[1], request);
    sleep(millis(20_500)).await;
    assert_eq!(mesh[0].get_stats().unreachable_validators, 0);
    network.set_link(1, create_dead_link());
    wait_until(millis(2_500), || mesh[0].get_stats().unreachable_validators == 1).await;
    assert_eq!(reply.await, Err(Error::Unreachable(mesh[1].local_id())));
}

#[tokio::test(start_paused = true)]
async fn pings_take_turns_and_find_exactly_the_dead_idle_validators() {
    let network = Network::new(1);
    let mesh = start_mesh(&network, 18).await;
    (11..18).for_each(|index| network.unbind(index));
    for round in 1..=9 {
        sleep(millis(2_000)).await;
        assert!(mesh[0].get_stats().unreachable_validators < 2 * round);
        mesh[0].ping_silent_validators(2);
    }
    sleep(millis(2_000)).await;
    let stats = mesh[0].get_stats();
    assert_eq!((stats.connected_validators, stats.unreachable_validators), (10, 7));
}

#[tokio::test(start_paused = true)]
async fn traffic_to_dead_validators_does_not_grow_with_their_number() {
    let network = Network::new(1);
    let (sender, peers) = start_star(&network, 100).await;
    sender.set_validators(peers.iter().map(get_details).collect());
    sleep(millis(10_000)).await;
    (1..=100).for_each(|index| network.set_link(index, create_dead_link()));
    sender.ping_silent_validators(100);
    wait_until(millis(1_500), || sender.get_stats().unreachable_validators == 100).await;
    let initial_count = sender.get_stats().sent_datagrams;
    sleep(millis(60_000)).await;
    // Eight probes per 750 ms, and two more per peer when its streams fail.
    let datagram_count = sender.get_stats().sent_datagrams - initial_count;
    assert!(datagram_count <= 640 + 200, "{datagram_count}");
    (1..=100).for_each(|index| network.set_link(index, create_link()));
    wait_until(millis(2_000), || sender.get_stats().connected_validators == 100).await;
}

#[tokio::test(start_paused = true)]
async fn validator_whose_timers_are_late_starts_fewer_dials() {
    let count_dials_in_three_seconds = async |timer_step| {
        let validator = start_server(&Network::new(1), 0);
        let to_details = |index: u16| PeerDetails {
            id: PeerId([index as u8; 32].into()),
            addr: get_address(index).into(),
        };
        validator.set_validators((1..=250).map(to_details).collect());
        for _ in 0..3_000 / timer_step {
            advance(millis(timer_step)).await;
            yield_now().await;
        }
        validator.get_stats().dial_count
    };
    assert_eq!(count_dials_in_three_seconds(1).await, 250);
    let dial_count = count_dials_in_three_seconds(75).await;
    assert!((8..=40).contains(&dial_count), "{dial_count}");
}

#[tokio::test(start_paused = true)]
async fn peer_with_three_seconds_of_delay_stays_usable() {
    let network = Network::new(1);
    let mesh = start_mesh(&network, 2).await;
    network.set_link(1, Link { delay: millis(3_000), ..create_link() });
    let (request, details) = (Request::new(TrafficClass::Shards, 77_000), get_details(&mesh[1]));
    for _ in 0..10 {
        try_join(request.send(&mesh[0], &details), send_small_request(&mesh[1], &mesh[0]))
            .await
            .unwrap();
        sleep(millis(3_000)).await;
    }
    assert_eq!(count_dials(&mesh), 1);
    send_small_request(&start_host(&network, 2, Role::Builder), &mesh[1]).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn restarted_validator_replaces_its_stale_connections() {
    let network = Network::new(1);
    let mesh = start_mesh(&network, 12).await;
    let restarted = start_server(&network, 0);
    restarted.set_validators(mesh.iter().map(get_details).collect());
    sleep(millis(600)).await;
    try_join_all(mesh[1..].iter().map(|peer| send_small_request(peer, &restarted))).await.unwrap();
    sleep(millis(2_000)).await;
    assert!(mesh[1..].iter().all(|peer| peer.get_stats().connection_count == 11));
    assert_eq!(restarted.get_stats().connection_count, 11);
}

#[tokio::test(start_paused = true)]
async fn client_learns_of_a_restart_in_one_round_trip() {
    let network = Network::new(1);
    let (server, client) = (start_server(&network, 0), start_host(&network, 1, Role::Builder));
    send_small_request(&client, &server).await.unwrap();
    sleep(millis(1_000)).await;
    let restarted = start_server(&network, 0);
    let result = timeout(millis(30), send_small_request(&client, &restarted)).await.unwrap();
    assert!(matches!(result, Err(Error::ConnectionLost(_))), "{result:?}");
    send_small_request(&client, &restarted).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn client_reconnects_after_a_shutdown() {
    let network = Network::new(1);
    let (server, client) = (start_server(&network, 0), start_host(&network, 1, Role::Builder));
    let get_state = || client.get_peer_state(&server.local_id());
    send_small_request(&client, &server).await.unwrap();
    server.close().await;
    wait_until(millis(30), || get_state().is_unreachable).await;
    sleep(millis(40_000)).await;
    let restarted = start_server(&network, 0);
    wait_until(millis(1_000), || get_state().is_connected).await;
    send_small_request(&client, &restarted).await.unwrap();
    assert_eq!(client.get_stats().dial_count, 2);
}

#[tokio::test(start_paused = true)]
async fn simultaneous_dials_converge_without_failing_streams() {
    let network = Network::new(1);
    let pair = [start_server(&network, 0), start_server(&network, 1)];
    pair.iter().for_each(|e| e.set_validators(pair.iter().map(get_details).collect()));
    let request = Request { reply_delay: millis(20_000), ..Request::new(TrafficClass::Shards, 9) };
    let exchange = || {
        try_join(
            spawn_request(&pair[0], &pair[1], request),
            spawn_request(&pair[1], &pair[0], request),
        )
    };
    exchange().await.unwrap();
    assert_eq!(pair[0].get_stats().connection_count, 2);
    for _ in 0..20 {
        exchange().await.unwrap();
    }
    assert!(pair.iter().all(|endpoint| endpoint.get_stats().connection_count == 1));
    assert_eq!(count_dials(&pair), 2);
}

#[tokio::test(start_paused = true)]
async fn dead_validators_neither_starve_dials_nor_cost_much() {
    let network = Network::new(1);
    let endpoints: Vec<_> = (0..=350).map(|index| start_server(&network, index)).collect();
    (11..=350).for_each(|index| network.set_link(index, create_dead_link()));
    let node = &endpoints[0];
    node.set_validators(endpoints.iter().map(get_details).collect());
    timeout(millis(100), send_small_request(node, &endpoints[1])).await.unwrap().unwrap();
    wait_until(millis(3_000), || node.get_stats().connected_validators == 10).await;

    sleep(millis(70_000)).await;
    let before = node.get_stats();
    sleep(millis(30_000)).await;
    let after = node.get_stats();
    assert_eq!((after.unreachable_validators, after.dial_count), (340, 350));
    assert!(after.sent_datagrams - before.sent_datagrams < 30 * 50, "{before:?} {after:?}");

    (11..=350).for_each(|index| network.set_link(index, create_link()));
    wait_until(millis(2_000), || node.get_stats().connected_validators == 350).await;
}

#[tokio::test(start_paused = true)]
async fn dials_to_absent_or_invalid_addresses_fail() {
    let client = start_host(&Network::new(1), 0, Role::Builder);
    let addresses = [get_address(7), ([0, 0, 0, 0], 0).into()];
    let connect = async |(index, address): (u8, std::net::SocketAddr)| {
        let details = PeerDetails { id: PeerId([index; 32].into()), addr: address.into() };
        assert_eq!(client.connect(&details).await, Err(Error::Unreachable(details.id)));
    };
    timeout(millis(4_100), join_all((0..).zip(addresses).map(connect))).await.unwrap();
    // Peers that nobody asks for are forgotten.
    sleep(millis(700_000)).await;
    assert_eq!(client.get_stats().connection_count, 0);
    assert_eq!(client.get_peer_state(&PeerId([0; 32].into())), Default::default());
}

#[tokio::test(start_paused = true)]
async fn dormant_stream_detects_a_dead_peer_only_once_it_is_active_again() {
    let network = Network::new(1);
    let mesh = start_mesh(&network, 2).await;
    let peer = get_details(&mesh[1]);
    let mut stream = mesh[0].open(&peer, KIND, TrafficClass::Shards).await.unwrap();
    stream.set_dormant(true);
    network.set_link(1, create_dead_link());
    let stats = mesh[0].get_stats();
    assert!(timeout(millis(20_000), mesh[0].wait_until_unreachable(&peer.id)).await.is_err());
    assert_eq!(mesh[0].get_stats(), stats);

    stream.set_dormant(false);

    for timeout_ms in [2_500, 0] {
        timeout(millis(timeout_ms), mesh[0].wait_until_unreachable(&peer.id)).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn validators_whose_first_connections_end_at_once_are_redialed_at_the_pace_of_handshakes() {
    let network = Network::new(1);
    let sender = start_server(&network, 0);
    let start_peers = || Vec::from_iter((1..=200).map(|index| start_server(&network, index)));
    let details = Vec::from_iter(start_peers().iter().map(get_details));
    sender.set_validators(details.clone());
    try_join_all(details.iter().map(|peer| sender.connect(peer))).await.unwrap();
    sleep(millis(400)).await;
    let restarted = start_peers();
    join_all(restarted.iter().map(|peer| send_small_request(&sender, peer))).await;
    assert_eq!(sender.get_stats().connected_validators, 0);
    wait_until(millis(2_500), || sender.get_stats().connected_validators == 200).await;
    assert_eq!(sender.get_stats().dial_count, 400);
}
