//! Restarts after which no stateless reset arrives, as with another QUIC implementation.

use std::{
    io::{self, IoSliceMut},
    net::SocketAddr,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll},
};

use coreguard_network::{Endpoint, Error, Role};
use quinn::{
    AsyncUdpSocket, UdpPoller,
    udp::{RecvMeta, Transmit},
};
use tokio::time::sleep;

use crate::{
    echo::{create_config, get_details, spawn_server},
    fixtures::*,
    simulation::Network,
};

const LONG_HEADER_BIT: u8 = 0x80;

/// Drops all sent datagrams before the first of a handshake. They can only be stateless resets.
#[derive(Debug)]
struct ResetDroppingSocket {
    inner: Arc<dyn AsyncUdpSocket>,
    has_sent_handshake: AtomicBool,
}

impl AsyncUdpSocket for ResetDroppingSocket {
    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        self.inner.clone().create_io_poller()
    }

    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        self.has_sent_handshake.fetch_or(transmit.contents[0] & LONG_HEADER_BIT != 0, Relaxed);
        if self.has_sent_handshake.load(Relaxed) { self.inner.try_send(transmit) } else { Ok(()) }
    }

    fn poll_recv(
        &self,
        context: &mut Context,
        buffers: &mut [IoSliceMut],
        metas: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        self.inner.poll_recv(context, buffers, metas)
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.inner.local_addr()
    }
}

fn restart_without_resets(network: &Network, index: u16) -> Endpoint {
    let inner = network.bind(index, create_link());
    let socket = Arc::new(ResetDroppingSocket { inner, has_sent_handshake: false.into() });
    let config = create_config(index, Role::Validator);
    let endpoint = Endpoint::new(config, socket).expect("the configuration is valid");
    spawn_server(&endpoint);
    endpoint
}

#[tokio::test(start_paused = true)]
async fn silent_connection_outside_the_mesh_is_replaced() {
    for (role, is_server_listed) in
        [(Role::Builder, false), (Role::Builder, true), (Role::Validator, false)]
    {
        for outage_ms in [0, 30_000] {
            let network = Network::new(1);
            let (server, client) = (start_server(&network, 0), start_host(&network, 1, role));
            client.set_validators(Vec::from_iter(is_server_listed.then(|| get_details(&server))));
            send_small_request(&client, &server).await.unwrap();
            sleep(millis(1_000)).await;
            network.unbind(0);
            let result = send_small_request(&client, &server).await;
            assert_eq!(result, Err(Error::Unreachable(server.local_id())));
            sleep(millis(outage_ms)).await;

            let restarted = restart_without_resets(&network, 0);

            let is_connected = || client.get_peer_state(&server.local_id()).is_connected;
            wait_until(millis(1_000), is_connected).await;
            send_small_request(&client, &restarted).await.unwrap();
            assert_eq!(client.get_stats().dial_count, 2);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn silent_connections_of_the_mesh_are_replaced_by_the_restarted_validator() {
    let network = Network::new(1);
    let mesh = start_mesh(&network, 8).await;
    network.unbind(0);
    sleep(millis(2_000)).await;
    mesh[1..].iter().for_each(|peer| peer.ping_silent_validators(8));
    sleep(millis(30_000)).await;
    assert!(mesh[1..].iter().all(|peer| peer.get_stats().unreachable_validators == 1));

    let restarted = restart_without_resets(&network, 0);
    restarted.set_validators(mesh.iter().map(get_details).collect());

    sleep(millis(600)).await;
    for peer in &mesh[1..] {
        send_small_request(peer, &restarted).await.unwrap();
    }
}
