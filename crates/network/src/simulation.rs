//! An in-memory network with bandwidth, queues, delay and loss, for a paused Tokio runtime.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    io::{self, IoSliceMut},
    net::SocketAddr,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker},
    time::Duration,
};

use parking_lot::Mutex;
use quinn::{
    AsyncUdpSocket, UdpPoller,
    udp::{RecvMeta, Transmit},
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, Sleep, sleep_until};

use crate::{Endpoint, EndpointConfig};

const UDP_OVERHEAD: usize = 28;
/// The port on which every host is always reachable, as through a NAT's forwarding rule.
const PUBLISHED_PORT: u16 = 9_000;

/// A host's connection to the network. The rate and the queue apply in each direction.
#[derive(Clone, Copy, Debug)]
pub struct Link {
    /// The rate in Mbit/s.
    pub mbit: u64,
    /// Datagrams that would wait longer than this are dropped.
    pub queue: Duration,
    /// Added to everything that the host sends.
    pub delay: Duration,
    /// The maximum of a further, uniformly random delay per sent datagram, which reorders them.
    pub jitter: Duration,
    /// The probability that a datagram from or to the host is lost.
    pub loss: f64,
}

impl Default for Link {
    fn default() -> Self {
        Self {
            mbit: 500,
            queue: Duration::from_millis(50),
            delay: Duration::ZERO,
            jitter: Duration::ZERO,
            loss: 0.0,
        }
    }
}

impl Link {
    /// Queues a datagram behind `free_at`. Returns when it leaves, or `None` if it is dropped.
    fn pass(&self, free_at: &mut Instant, arrival: Instant, len: usize) -> Option<Instant> {
        if *free_at > arrival + self.queue {
            return None;
        }
        let nanos = (len + UDP_OVERHEAD) as u64 * 8_000 / self.mbit;
        *free_at = arrival.max(*free_at) + Duration::from_nanos(nanos);
        Some(*free_at)
    }
}

/// A link between the network and the links of several hosts.
#[derive(Debug)]
struct SharedLink {
    link: Link,
    egress_free_at: Mutex<Instant>,
    ingress_free_at: Mutex<Instant>,
}

type Datagram = (SocketAddr, Vec<u8>);

#[derive(Debug)]
struct Host {
    link: Link,
    egress_free_at: Instant,
    ingress_free_at: Instant,
    shared_link: Option<Arc<SharedLink>>,
    /// Datagrams by arrival time and sequence number.
    in_transit: BTreeMap<(Instant, u64), Datagram>,
    ingress_queue: VecDeque<(Instant, Datagram)>,
    timer: Pin<Box<Sleep>>,
    waker: Option<Waker>,
    /// The socket that owns the address. An earlier one is cut off, like a killed process.
    generation: u64,
}

impl Host {
    /// Returns when a datagram that is sent at `now` enters the network, unless it is dropped.
    fn pass_egress(&mut self, now: Instant, len: usize) -> Option<Instant> {
        let departure = self.link.pass(&mut self.egress_free_at, now, len)?;
        let Some(shared) = &self.shared_link else { return Some(departure) };
        // At `now`, because reserving the shared queue from `departure` would idle it until then.
        Some(shared.link.pass(&mut shared.egress_free_at.lock(), now, len)?.max(departure))
    }

    /// Returns when a datagram that leaves the network at `arrival` is received, unless it is dropped.
    fn pass_ingress(&mut self, mut arrival: Instant, len: usize) -> Option<Instant> {
        if let Some(shared) = &self.shared_link {
            arrival = shared.link.pass(&mut shared.ingress_free_at.lock(), arrival, len)?;
        }
        self.link.pass(&mut self.ingress_free_at, arrival, len)
    }
}

#[derive(Debug)]
struct State {
    hosts: BTreeMap<SocketAddr, Host>,
    /// Pairs of source and destination between which every datagram is lost.
    cuts: BTreeSet<(SocketAddr, SocketAddr)>,
    /// Added to the delay of the source's link, by source and destination.
    path_delays: BTreeMap<(SocketAddr, SocketAddr), Duration>,
    /// The bottleneck of a path and when it is free, by source and destination.
    path_links: BTreeMap<(SocketAddr, SocketAddr), (Link, Instant)>,
    /// The source port of each flow that has carried a datagram, by source and destination host.
    source_ports: BTreeMap<(SocketAddr, SocketAddr), u16>,
    rng: ChaCha8Rng,
    sequence: u64,
    /// The largest UDP payload that is delivered.
    mtu: usize,
}

/// The simulated network.
#[derive(Clone, Debug)]
pub struct Network(Arc<Mutex<State>>);

/// Returns the address of host `index`.
pub fn get_address(index: u16) -> SocketAddr {
    let [high, low] = index.to_be_bytes();
    ([192, 0, high, low], PUBLISHED_PORT).into()
}

impl Network {
    /// Creates a network without hosts. `seed` determines which datagrams are lost.
    pub fn new(seed: u64) -> Self {
        let rng = ChaCha8Rng::seed_from_u64(seed);
        Self(Arc::new(Mutex::new(State {
            hosts: BTreeMap::new(),
            cuts: BTreeSet::new(),
            path_delays: BTreeMap::new(),
            path_links: BTreeMap::new(),
            source_ports: BTreeMap::new(),
            rng,
            sequence: 0,
            mtu: usize::MAX,
        })))
    }

    /// Starts an endpoint on host `index`, replacing any earlier one without notice to its peers.
    pub fn start_endpoint(&self, index: u16, config: EndpointConfig, link: Link) -> Endpoint {
        Endpoint::new(config, self.bind(index, link)).expect("the test's configuration is valid")
    }

    /// Returns the socket of host `index`, and cuts off any earlier one.
    pub fn bind(&self, index: u16, link: Link) -> Arc<dyn AsyncUdpSocket> {
        self.bind_address(get_address(index), link)
    }

    /// As [`bind`](Self::bind), for any IP address with the port of [`get_address`].
    pub fn bind_address(&self, address: SocketAddr, link: Link) -> Arc<dyn AsyncUdpSocket> {
        assert_eq!(address.port(), PUBLISHED_PORT, "hosts differ only in their IP addresses");
        let now = Instant::now();
        let mut state = self.0.lock();
        state.sequence += 1;
        let generation = state.sequence;
        let host = Host {
            link,
            egress_free_at: now,
            ingress_free_at: now,
            shared_link: None,
            in_transit: BTreeMap::new(),
            ingress_queue: VecDeque::new(),
            timer: Box::pin(sleep_until(now)),
            waker: None,
            generation,
        };
        state.hosts.insert(address, host);
        state.source_ports.retain(|&(from, to), _| from != address && to != address);
        Arc::new(Socket { network: self.clone(), address, generation })
    }

    /// Cuts off the socket of host `index` without notice to its peers.
    pub fn unbind(&self, index: u16) {
        self.0.lock().hosts.remove(&get_address(index));
    }

    /// Adds `delay` to every datagram from host `from` to host `to`.
    pub fn set_path_delay(&self, from: u16, to: u16, delay: Duration) {
        self.0.lock().path_delays.insert((get_address(from), get_address(to)), delay);
    }

    /// Limits the path from host `from` to host `to` to `mbit` Mbit/s, behind a default queue.
    pub fn set_path_rate(&self, from: u16, to: u16, mbit: u64) {
        let bottleneck = (Link { mbit, ..Link::default() }, Instant::now());
        self.0.lock().path_links.insert((get_address(from), get_address(to)), bottleneck);
    }

    /// Drops all datagrams from the first to the second host of each pair, and ends earlier cuts.
    pub fn set_cuts(&self, cuts: impl IntoIterator<Item = (u16, u16)>) {
        self.0.lock().cuts =
            cuts.into_iter().map(|(from, to)| (get_address(from), get_address(to))).collect();
    }

    /// Gives each established flow of host `index` a new source port, as a NAT that lost its table.
    pub fn rebind_flows(&self, index: u16) {
        let source_ports = &mut self.0.lock().source_ports;
        let flows = source_ports.iter_mut().filter(|((from, _), _)| *from == get_address(index));
        flows.for_each(|(_, port)| *port += 1);
    }

    /// Puts the hosts `indices` behind one further link, with the rate and the queue of `link`.
    pub fn share_link(&self, indices: impl IntoIterator<Item = u16>, link: Link) {
        let [egress_free_at, ingress_free_at] = [Instant::now(); 2].map(Mutex::new);
        let shared_link = Arc::new(SharedLink { link, egress_free_at, ingress_free_at });
        let hosts = &mut self.0.lock().hosts;
        for address in indices.into_iter().map(get_address) {
            hosts.entry(address).and_modify(|host| host.shared_link = Some(shared_link.clone()));
        }
    }

    /// Drops all datagrams with more than `mtu` bytes of UDP payload.
    pub fn set_mtu(&self, mtu: usize) {
        self.0.lock().mtu = mtu;
    }

    /// Changes the link of host `index`.
    pub fn set_link(&self, index: u16, link: Link) {
        self.0.lock().hosts.entry(get_address(index)).and_modify(|host| host.link = link);
    }
}

#[derive(Debug)]
struct Socket {
    network: Network,
    address: SocketAddr,
    generation: u64,
}

impl Socket {
    fn get_host<'a>(&self, state: &'a mut State) -> Option<&'a mut Host> {
        state.hosts.get_mut(&self.address).filter(|host| host.generation == self.generation)
    }

    fn send_datagram(&self, state: &mut State, destination: SocketAddr, data: &[u8]) -> Option<()> {
        let sender = self.get_host(state)?;
        let link = sender.link;
        let departure = sender.pass_egress(Instant::now(), data.len())?;
        let (from, to) = (self.address, SocketAddr::new(destination.ip(), PUBLISHED_PORT));
        let departure = match state.path_links.get_mut(&(from, to)) {
            Some((bottleneck, free_at)) => bottleneck.pass(free_at, departure, data.len())?,
            None => departure,
        };
        let source_port = *state.source_ports.entry((from, to)).or_insert(PUBLISHED_PORT);
        let is_port_open =
            destination == to || state.source_ports.get(&(to, from)) == Some(&destination.port());
        let receiver = state.hosts.get_mut(&to).filter(|_| is_port_open)?;
        let is_cut = data.len() > state.mtu || state.cuts.contains(&(from, to));
        if !is_cut && !state.rng.random_bool(link.loss.max(receiver.link.loss)) {
            state.sequence += 1;
            let jitter_share = if link.jitter.is_zero() { 0.0 } else { state.rng.random() };
            let delay =
                link.delay + state.path_delays.get(&(from, to)).copied().unwrap_or_default();
            let key = (departure + delay + link.jitter.mul_f64(jitter_share), state.sequence);
            receiver.in_transit.insert(key, ((from.ip(), source_port).into(), data.to_vec()));
            receiver.waker.take()?.wake();
        }
        Some(())
    }
}

impl UdpPoller for Network {
    fn poll_writable(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

impl AsyncUdpSocket for Socket {
    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        Box::pin(self.network.clone())
    }

    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        let state = &mut self.network.0.lock();
        for data in transmit.contents.chunks(transmit.segment_size.unwrap_or(usize::MAX)) {
            self.send_datagram(state, transmit.destination, data);
        }
        Ok(())
    }

    fn poll_recv(
        &self,
        context: &mut Context,
        buffers: &mut [IoSliceMut],
        metas: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        let (state, now) = (&mut self.network.0.lock(), Instant::now());
        let Some(host) = self.get_host(state) else { return Poll::Pending };
        while let Some(entry) = host.in_transit.first_entry().filter(|entry| entry.key().0 <= now) {
            let ((arrival, _), datagram) = entry.remove_entry();
            let departure = host.pass_ingress(arrival, datagram.1.len());
            host.ingress_queue.extend(departure.map(|departure| (departure, datagram)));
        }
        if let Some((_, (addr, data))) = host.ingress_queue.pop_front_if(|(due, _)| *due <= now) {
            buffers[0][..data.len()].copy_from_slice(&data);
            metas[0] = RecvMeta { addr, len: data.len(), stride: data.len(), ..Default::default() };
            return Poll::Ready(Ok(1));
        }
        host.waker = Some(context.waker().clone());
        let next_arrival = host.in_transit.keys().next().map(|(arrival, _)| *arrival);
        if let Some(deadline) = host.ingress_queue.front().map(|(due, _)| *due).or(next_arrival) {
            host.timer.as_mut().reset(deadline);
            if host.timer.as_mut().poll(context).is_ready() {
                context.waker().wake_by_ref();
            }
        }
        Poll::Pending
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        Ok(self.address)
    }

    fn max_transmit_segments(&self) -> usize {
        64
    }

    fn may_fragment(&self) -> bool {
        false
    }
}
