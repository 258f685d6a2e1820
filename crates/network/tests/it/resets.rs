//! Which packets get a stateless reset.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::{sync::Arc, time::Duration};

use coreguard_network::{Endpoint, EndpointConfig, Error, Role};
use futures::future::join_all;
use quinn::{AsyncUdpSocket, udp::Transmit};
use tokio::time::{sleep, timeout};

use crate::{
    echo::create_config,
    fixtures::*,
    simulation::{Network, get_address},
};

/// Sends a short-header packet with a new connection ID to host 0 in each of 200 ms, and returns the
/// number of replies.
async fn count_replies(socket: &Arc<dyn AsyncUdpSocket>) -> usize {
    for index in 0..200_u8 {
        let mut contents = [index; 100];
        contents[0] = 0x40;
        let (destination, contents) = (get_address(0), &contents[..]);
        let transmit =
            Transmit { destination, contents, ecn: None, segment_size: None, src_ip: None };
        socket.try_send(&transmit).unwrap();
        sleep(millis(1)).await;
    }
    let (mut buffer, mut metas, mut count) = ([0; 2_048], [Default::default()], 0);
    loop {
        let receive = std::future::poll_fn(|context| {
            socket.poll_recv(context, &mut [std::io::IoSliceMut::new(&mut buffer)], &mut metas)
        });
        let Ok(received_count) = timeout(millis(100), receive).await else { return count };
        count += received_count.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn packet_with_an_invented_id_gets_no_reset() {
    let network = Network::new(1);
    let _server = start_server(&network, 0);
    assert_eq!(count_replies(&network.bind(1, create_link())).await, 0);
}

#[tokio::test(start_paused = true)]
async fn untagged_ids_get_resets_at_a_limited_rate_and_only_after_an_upgrade() {
    let network = Network::new(1);
    let config =
        EndpointConfig { has_untagged_connections: true, ..create_config(0, Role::Validator) };
    let _server = network.start_endpoint(0, config, create_link());
    let socket = network.bind(1, create_link());
    sleep(Duration::from_secs(300)).await;
    assert_eq!(count_replies(&socket).await, 10);
    sleep(Duration::from_secs(300)).await;
    assert_eq!(count_replies(&socket).await, 0);
}

#[tokio::test(start_paused = true)]
async fn simultaneous_clients_all_learn_of_a_restart_in_one_round_trip() {
    let network = Network::new(1);
    let server = start_server(&network, 0);
    let clients = Vec::from_iter((1..=64).map(|index| start_host(&network, index, Role::Builder)));
    let send_requests = async |server: &Endpoint| {
        join_all(clients.iter().map(|client| send_small_request(client, server))).await
    };
    assert!(send_requests(&server).await.iter().all(Result::is_ok));
    sleep(millis(1_000)).await;
    let restarted = start_server(&network, 0);
    let results = timeout(millis(30), send_requests(&restarted)).await.unwrap();
    assert!(results.iter().all(|result| matches!(result, Err(Error::ConnectionLost(_)))));
}
