//! A validator that has too little CPU time for the handshakes of all its peers at once.

use std::{
    collections::BTreeSet,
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
use parking_lot::Mutex;
use tokio::time::advance;

use crate::{
    echo::{create_config, get_details},
    fixtures::*,
    simulation::Network,
};

const PEER_COUNT: u16 = 300;
const DATAGRAM_COST: Duration = Duration::from_millis(20);

/// Advances the clock for each datagram that it returns, and counts the handshakes that it answers.
#[derive(Debug)]
struct StarvedSocket {
    socket: Arc<dyn AsyncUdpSocket>,
    state: Mutex<State>,
}

#[derive(Debug, Default)]
struct State {
    /// The destinations of Initial packets.
    answered_peers: BTreeSet<SocketAddr>,
    /// How many of them were added since the last reception.
    burst_len: usize,
    max_burst_len: usize,
}

impl AsyncUdpSocket for StarvedSocket {
    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        self.socket.clone().create_io_poller()
    }

    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        let state = &mut *self.state.lock();
        // The long header of an Initial packet (RFC 9000, section 17.2.2), whatever its fixed bit.
        if transmit.contents[0] & 0xb0 == 0x80 && state.answered_peers.insert(transmit.destination)
        {
            state.burst_len += 1;
            state.max_burst_len = state.max_burst_len.max(state.burst_len);
        }
        self.socket.try_send(transmit)
    }

    fn poll_recv(
        &self,
        context: &mut Context,
        buffers: &mut [IoSliceMut],
        metas: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        let result = ready!(self.socket.poll_recv(context, buffers, metas));
        self.state.lock().burst_len = 0;
        advance(DATAGRAM_COST).now_or_never();
        Poll::Ready(result)
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }
}

#[tokio::test(start_paused = true)]
async fn validator_with_a_backlog_accepts_few_handshakes_at_a_time() {
    let network = Network::new(1);
    let socket = network.bind(0, create_link());
    let socket = Arc::new(StarvedSocket { socket, state: Mutex::default() });
    let starved = Endpoint::new(create_config(0, Role::Validator), socket.clone()).unwrap();
    let peers = Vec::from_iter((1..=PEER_COUNT).map(|index| start_server(&network, index)));
    peers.iter().for_each(|peer| peer.set_validators(vec![get_details(&starved)]));
    let is_connected = |peer: &Endpoint| peer.get_stats().connected_validators == 1;
    wait_until(millis(600_000), || peers.iter().all(is_connected)).await;
    // The first second of the backlog has 50 datagrams, and the next ones admit one in five.
    let max_burst_len = socket.state.lock().max_burst_len;
    assert!(max_burst_len <= 100, "{max_burst_len} handshakes were accepted at once");
}
