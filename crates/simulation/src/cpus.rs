//! CPUs that all validators share, as on one machine.
//!
//! A process that waits for its turn runs no task and reads no datagram. As in Linux, the one that has
//! used the least time goes first, so busy relays starve while idle validators' timers are punctual.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    io::{self, IoSliceMut},
    net::SocketAddr,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker, ready},
    time::Duration,
};

use coreguard_network::quinn::{
    AsyncUdpSocket, UdpPoller,
    udp::{RecvMeta, Transmit},
};
use coreguard_node::TaskGate;
use parking_lot::Mutex;
use tokio::{
    task::yield_now,
    time::{Instant, sleep, sleep_until},
};

use crate::HostIndex;

/// The resolution of Tokio's timers.
const TICK: Duration = Duration::from_millis(1);
/// A process that has used this much ends its turn.
const TIME_SLICE: Duration = Duration::from_millis(3);
/// Lets the tasks of a process wake each other before the next process gets its turn.
const YIELDS_PER_TURN: usize = 4;

// These costs are fixed, so that a faster implementation does not change a run.
const TURN_COST: Duration = Duration::from_micros(40);
const TASK_POLL_COST: Duration = Duration::from_micros(5);
const DATAGRAM_COST: Duration = Duration::from_micros(25);
/// It includes the hashes and signatures of what is received.
const RECEIVED_BYTE_COST: Duration = Duration::from_nanos(60);
const JOB_COST: Duration = Duration::from_micros(200);

thread_local! {
    /// The process whose task was polled last.
    static CURRENT_PROCESS: RefCell<Option<Process>> = const { RefCell::new(None) };
}

/// The CPUs of a [`Cluster`](crate::Cluster). They are unlimited until [`Self::set_count`].
#[derive(Clone, Debug, Default)]
pub struct SharedCpus(Arc<Mutex<State>>);

#[derive(Debug, Default)]
struct State {
    count: Option<f64>,
    used_time: Duration,
    /// The value of `used_time` at which the CPUs are busy until a later tick.
    used_time_limit: Duration,
    /// What each process has used in its turn of this tick.
    turns: BTreeMap<HostIndex, Duration>,
    /// What each process has used. Sleeping earns it at most `TIME_SLICE` over `last_virtual_time`.
    virtual_times: BTreeMap<HostIndex, Duration>,
    /// The highest virtual time at which a turn has started.
    last_virtual_time: Duration,
    /// The processes that wait for a turn.
    wakers: BTreeMap<HostIndex, Vec<Waker>>,
    starved_hosts: BTreeMap<HostIndex, StarvedHost>,
}

/// A host that gets no CPU at some times, whatever the others do.
#[derive(Debug)]
struct StarvedHost {
    /// How many times its cost each operation takes.
    cost_factor: u32,
    blocked_until: Instant,
    wakers: Vec<Waker>,
}

impl SharedCpus {
    /// Limits all validators together to `count` CPUs.
    pub fn set_count(&self, count: f64) {
        if self.0.lock().count.replace(count).is_none() {
            tokio::spawn(self.clone().run_scheduler());
        }
    }

    /// Gives `host` a CPU of its own, on which each operation takes `cost_factor` times its cost.
    pub fn set_cost_factor(&self, host: HostIndex, cost_factor: u32) {
        self.0.lock().get_starved_host(host).cost_factor = cost_factor;
    }

    /// Stops `host` for `duration`, as a hypervisor does. Of a client, only the socket stops.
    pub fn stall_host(&self, host: HostIndex, duration: Duration) {
        self.0.lock().get_starved_host(host).block_for(duration);
    }

    pub(crate) fn get_process(&self, host: HostIndex) -> Process {
        Process { cpus: self.clone(), host, is_validator: true }
    }

    /// Returns a process that does not use the shared CPUs.
    pub(crate) fn get_client_process(&self, host: HostIndex) -> Process {
        Process { is_validator: false, ..self.get_process(host) }
    }

    async fn run_scheduler(self) {
        loop {
            self.0.lock().start_tick();
            while let Some(wakers) = self.start_next_turn() {
                wakers.into_iter().for_each(Waker::wake);
                for _ in 0..YIELDS_PER_TURN {
                    yield_now().await;
                }
            }
            sleep(TICK).await;
        }
    }

    fn start_next_turn(&self) -> Option<Vec<Waker>> {
        let state = &mut *self.0.lock();
        let waiting = state.wakers.keys().filter(|_| state.used_time < state.used_time_limit);
        let host = *waiting.min_by_key(|host| state.virtual_times[host])?;
        state.start_turn(host);
        state.wakers.remove(&host)
    }
}

impl StarvedHost {
    fn block_for(&mut self, duration: Duration) {
        self.blocked_until = self.blocked_until.max(Instant::now()) + duration;
    }
}

impl State {
    fn get_starved_host(&mut self, host: HostIndex) -> &mut StarvedHost {
        let create =
            || StarvedHost { cost_factor: 0, blocked_until: Instant::now(), wakers: Vec::new() };
        self.starved_hosts.entry(host).or_insert_with(create)
    }

    fn start_tick(&mut self) {
        let supply = TICK.mul_f64(self.count.unwrap_or_default());
        self.used_time_limit = self.used_time_limit.min(self.used_time) + supply;
        self.turns.clear();
    }

    fn start_turn(&mut self, host: HostIndex) {
        self.turns.insert(host, Duration::ZERO);
        self.last_virtual_time = self.last_virtual_time.max(self.virtual_times[&host]);
        self.charge(host, TURN_COST);
    }

    fn charge(&mut self, host: HostIndex, cost: Duration) {
        self.used_time += cost;
        self.turns.entry(host).and_modify(|turn| *turn += cost);
        *self.virtual_times.entry(host).or_default() += cost;
    }
}

/// One host's use of the [`SharedCpus`].
#[derive(Clone, Debug)]
pub(crate) struct Process {
    cpus: SharedCpus,
    host: HostIndex,
    is_validator: bool,
}

impl Process {
    /// Charges a blocking job to the process whose task has started it.
    pub fn charge_current_job() {
        CURRENT_PROCESS
            .with_borrow(|process| process.iter().for_each(|process| process.charge(JOB_COST)));
    }

    pub fn wrap_socket(&self, socket: Arc<dyn AsyncUdpSocket>) -> Arc<dyn AsyncUdpSocket> {
        Arc::new(Socket { socket, process: self.clone(), datagram: Mutex::default() })
    }

    fn charge(&self, cost: Duration) {
        let state = &mut *self.cpus.0.lock();
        if self.is_validator && state.count.is_some() {
            state.charge(self.host, cost);
        }
        if let Some(host) = state.starved_hosts.get_mut(&self.host) {
            host.block_for(cost * host.cost_factor);
        }
    }

    /// Waits while this is a starved host that is blocked beyond the present tick.
    fn poll_unblocked(&self, context: &mut Context) -> Poll<()> {
        let state = &mut *self.cpus.0.lock();
        let host = state.starved_hosts.get_mut(&self.host);
        let Some(host) = host.filter(|host| host.blocked_until > Instant::now() + TICK) else {
            return Poll::Ready(());
        };
        if host.wakers.is_empty() {
            let (process, end) = (self.clone(), host.blocked_until);
            tokio::spawn(async move {
                sleep_until(end).await;
                let state = &mut *process.cpus.0.lock();
                state.get_starved_host(process.host).wakers.drain(..).for_each(Waker::wake);
            });
        }
        host.wakers.push(context.waker().clone());
        Poll::Pending
    }

    fn poll_turn(&self, context: &mut Context) -> Poll<()> {
        ready!(self.poll_unblocked(context));
        let (state, host) = (&mut *self.cpus.0.lock(), self.host);
        if !self.is_validator
            || state.count.is_none()
            || state.turns.get(&host).is_some_and(|&turn| turn < TIME_SLICE)
        {
            return Poll::Ready(());
        }
        let virtual_time = state.virtual_times.entry(host).or_default();
        *virtual_time = state.last_virtual_time.saturating_sub(TIME_SLICE).max(*virtual_time);
        if state.wakers.is_empty() && state.used_time < state.used_time_limit {
            state.start_turn(host);
            return Poll::Ready(());
        }
        state.wakers.entry(host).or_default().push(context.waker().clone());
        Poll::Pending
    }
}

impl TaskGate for Process {
    fn poll_ready(&self, context: &mut Context) -> Poll<()> {
        ready!(self.poll_turn(context));
        CURRENT_PROCESS.set(Some(self.clone()));
        self.charge(TASK_POLL_COST);
        Poll::Ready(())
    }
}

impl UdpPoller for Process {
    fn poll_writable(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.poll_unblocked(context).map(Ok)
    }
}

#[derive(Debug)]
struct Socket {
    socket: Arc<dyn AsyncUdpSocket>,
    process: Process,
    /// The next datagram, while it waits for the turn of `process`.
    datagram: Mutex<Option<(RecvMeta, Vec<u8>)>>,
}

impl AsyncUdpSocket for Socket {
    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        Box::pin(self.process.clone())
    }

    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        if self.process.poll_unblocked(&mut Context::from_waker(Waker::noop())).is_pending() {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        self.process.charge(DATAGRAM_COST);
        self.socket.try_send(transmit)
    }

    fn poll_recv(
        &self,
        context: &mut Context,
        buffers: &mut [IoSliceMut],
        metas: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        let mut datagram = self.datagram.lock();
        match datagram.take() {
            Some((meta, data)) => {
                buffers[0][..data.len()].copy_from_slice(&data);
                metas[0] = meta;
            }
            None => drop(ready!(self.socket.poll_recv(context, &mut buffers[..1], metas))?),
        }
        if self.process.poll_turn(context).is_pending() {
            *datagram = Some((metas[0], buffers[0][..metas[0].len].to_vec()));
            return Poll::Pending;
        }
        self.process.charge(DATAGRAM_COST + RECEIVED_BYTE_COST * metas[0].len as u32);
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
