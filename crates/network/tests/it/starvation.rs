//! A validator that has too little CPU time for the handshakes of all its peers at once.

use std::{
    io::{self, IoSliceMut},
    net::SocketAddr,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use coreguard_network::{
    Endpoint, Role,
    quinn::{
        AsyncUdpSocket, UdpPoller,
        udp::{RecvMeta, Transmit},
    },
};
use futures::FutureExt;
use tokio::time::{advance, sleep};

use crate::{
    echo::{create_config, get_details},
    fixtures::*,
    simulation::Network,
};

const PEER_COUNT: u16 = 300;
const DATAGRAM_COST: Duration = Duration::from_millis(20);

/// Advances the clock for each datagram that it returns.
#[derive(Debug)]
struct StarvedSocket(Arc<dyn AsyncUdpSocket>);

impl AsyncUdpSocket for StarvedSocket {
    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        self.0.clone().create_io_poller()
    }

    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        self.0.try_send(transmit)
    }

    fn poll_recv(
        &self,
        context: &mut Context,
        buffers: &mut [IoSliceMut],
        metas: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        let result = ready!(self.0.poll_recv(context, buffers, metas));
        advance(DATAGRAM_COST).now_or_never();
        Poll::Ready(result)
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.0.local_addr()
    }
}

#[tokio::test(start_paused = true)]
async fn handshakes_do_not_time_out_behind_the_backlog_of_their_socket() {
    let network = Network::new(1);
    let socket = Arc::new(StarvedSocket(network.bind(0, create_link())));
    let starved = Endpoint::new(create_config(0, Role::Validator), socket).unwrap();
    let peers = Vec::from_iter((1..=PEER_COUNT).map(|index| start_server(&network, index)));
    peers.iter().for_each(|peer| peer.set_validators(vec![get_details(&starved)]));
    sleep(Duration::from_secs(300)).await;
    let dial_count: u64 = peers.iter().map(|peer| peer.get_stats().dial_count).sum();
    assert!(dial_count < 2 * u64::from(PEER_COUNT), "the peers have dialed {dial_count} times");
    assert!(peers.iter().all(|peer| peer.get_stats().connected_validators == 1));
}
