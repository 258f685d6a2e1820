//! A socket whose process often waits for the CPU.

use std::{
    collections::VecDeque,
    io::{self, IoSliceMut},
    net::SocketAddr,
    ops::Range,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use coreguard_network::quinn::{
    AsyncUdpSocket, UdpPoller,
    udp::{RecvMeta, Transmit},
};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, Sleep, sleep_until};

const STALL_DURATION: Range<Duration> = Duration::from_millis(10)..Duration::from_millis(50);
const STALL_SPACING: Range<Duration> = Duration::from_millis(1)..Duration::from_millis(140);

/// Neither sends nor receives during random stalls, which take 30% of the time. Datagrams that
/// arrive meanwhile wait, as in the kernel's buffer.
#[derive(Clone, Debug)]
pub struct StallingSocket {
    socket: Arc<dyn AsyncUdpSocket>,
    state: Arc<Mutex<State>>,
}

#[derive(Debug)]
struct State {
    /// The current or the next stall.
    stall: Range<Instant>,
    rng: ChaCha8Rng,
    timer: Pin<Box<Sleep>>,
    received: VecDeque<(RecvMeta, Vec<u8>)>,
}

impl StallingSocket {
    pub fn new(socket: Arc<dyn AsyncUdpSocket>, seed: u64) -> Arc<Self> {
        let (now, rng) = (Instant::now(), ChaCha8Rng::seed_from_u64(seed));
        let timer = Box::pin(sleep_until(now));
        let state = State { stall: now..now, rng, timer, received: VecDeque::new() };
        Arc::new(Self { socket, state: Arc::new(Mutex::new(state)) })
    }
}

impl State {
    fn is_stalled(&mut self) -> bool {
        while self.stall.end <= Instant::now() {
            let start = self.stall.end + self.rng.random_range(STALL_SPACING);
            self.stall = start..start + self.rng.random_range(STALL_DURATION);
        }
        self.stall.start <= Instant::now()
    }

    fn poll_stall_end(&mut self, context: &mut Context) -> Poll<()> {
        if !self.is_stalled() {
            return Poll::Ready(());
        }
        self.timer.as_mut().reset(self.stall.end);
        self.timer.as_mut().poll(context)
    }
}

impl UdpPoller for StallingSocket {
    fn poll_writable(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.state.lock().poll_stall_end(context).map(Ok)
    }
}

impl AsyncUdpSocket for StallingSocket {
    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        Box::pin(Self::clone(&self))
    }

    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        if self.state.lock().is_stalled() {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        self.socket.try_send(transmit)
    }

    fn poll_recv(
        &self,
        context: &mut Context,
        buffers: &mut [IoSliceMut],
        metas: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        let mut state = self.state.lock();
        if state.poll_stall_end(context).is_pending() {
            while self.socket.poll_recv(context, &mut buffers[..1], &mut metas[..1])?.is_ready() {
                state.received.push_back((metas[0], buffers[0][..metas[0].len].to_vec()));
            }
            return Poll::Pending;
        }
        let Some((meta, data)) = state.received.pop_front() else {
            return self.socket.poll_recv(context, buffers, metas);
        };
        buffers[0][..data.len()].copy_from_slice(&data);
        metas[0] = meta;
        Poll::Ready(Ok(1))
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    fn max_transmit_segments(&self) -> usize {
        self.socket.max_transmit_segments()
    }

    fn may_fragment(&self) -> bool {
        self.socket.may_fragment()
    }
}
