//! Datagrams that arrive faster than the endpoint processes them.

use std::{
    future::poll_fn,
    io::{self, IoSliceMut},
    net::SocketAddr,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker},
    time::Duration,
};

use coreguard_network::{
    Endpoint, Role,
    quinn::{
        AsyncUdpSocket, UdpPoller,
        udp::{RecvMeta, Transmit},
    },
    simulation::{Link, Network, get_address},
};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::echo::create_config;

const DATAGRAM_LEN: usize = 60_000;
/// 3.84 MB.
const SOCKET_CAPACITY: usize = 64;

/// Receives datagrams of zeros through a buffer that overflows.
#[derive(Debug)]
struct LimitedSocket {
    sender: Arc<dyn AsyncUdpSocket>,
    state: Mutex<SocketState>,
}

#[derive(Debug, Default)]
struct SocketState {
    buffered_count: usize,
    read_count: usize,
    waker: Option<Waker>,
}

impl AsyncUdpSocket for LimitedSocket {
    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        self.sender.clone().create_io_poller()
    }

    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        self.sender.try_send(transmit)
    }

    fn poll_recv(
        &self,
        context: &mut Context,
        buffers: &mut [IoSliceMut],
        metas: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        let mut state = self.state.lock();
        if state.buffered_count == 0 {
            state.waker = Some(context.waker().clone());
            return Poll::Pending;
        }
        state.buffered_count -= 1;
        state.read_count += 1;
        buffers[0][..DATAGRAM_LEN].fill(0);
        let (addr, len) = (get_address(1), DATAGRAM_LEN);
        metas[0] = RecvMeta { addr, len, stride: len, ..RecvMeta::default() };
        Poll::Ready(Ok(1))
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.sender.local_addr()
    }
}

/// Offers half of the socket's capacity between two polls of the endpoint, `round_count` times.
/// Returns the bytes that the endpoint has processed, and the most that it held unprocessed.
async fn offer_datagrams(round_count: usize) -> (usize, usize) {
    let sender = Network::new(1).bind(0, Link::default());
    let socket = Arc::new(LimitedSocket { sender, state: Mutex::default() });
    let endpoint = Endpoint::new(create_config(0, Role::Validator), socket.clone())
        .expect("the configuration is valid");
    let get_processed_bytes = move || endpoint.get_stats().received_bytes as usize;
    let (mut rounds, mut max_held_bytes) = (0..round_count, 0);
    let get_task_bytes = get_processed_bytes.clone();
    let offer_rounds = poll_fn(move |context| {
        let mut state = socket.state.lock();
        max_held_bytes = max_held_bytes.max(state.read_count * DATAGRAM_LEN - get_task_bytes());
        if rounds.next().is_none() {
            return Poll::Ready(max_held_bytes);
        }
        state.buffered_count = SOCKET_CAPACITY.min(state.buffered_count + SOCKET_CAPACITY / 2);
        state.waker.take().into_iter().for_each(Waker::wake);
        context.waker().wake_by_ref();
        Poll::Pending
    });
    let max_held_bytes = tokio::spawn(offer_rounds).await.expect("the task does not panic");
    sleep(Duration::from_secs(1)).await;
    (get_processed_bytes(), max_held_bytes)
}

#[tokio::test(start_paused = true)]
async fn burst_of_two_bundles_does_not_overflow_the_socket() {
    let (processed_bytes, _) = offer_datagrams(13).await;
    assert_eq!(processed_bytes, 13 * SOCKET_CAPACITY / 2 * DATAGRAM_LEN);
}

#[tokio::test(start_paused = true)]
async fn flood_takes_bounded_memory() {
    let (_, max_held_bytes) = offer_datagrams(100).await;
    assert!((30 << 20..33 << 20).contains(&max_held_bytes), "{max_held_bytes} bytes were held");
}
