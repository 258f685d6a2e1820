//! The endpoint's only task: moves datagrams between the socket and the engine, and runs timers.

use std::{
    future::poll_fn,
    io::{self, IoSliceMut},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Instant,
};

use arrayvec::ArrayVec;
use parking_lot::{Mutex, MutexGuard};
use quinn::{
    AsyncUdpSocket, UdpPoller,
    udp::{self, RecvMeta},
};
use quinn_proto::Transmit;
use tokio::time::{Sleep, sleep_until};
use tokio_util::sync::DropGuard;

use super::{
    ConnectionKey, Engine, EngineHandle, events::Datagram, get_now, shared_buffers::SharedBuffers,
};
use crate::batch::is_batch_datagram;

/// The most that one system call carries with segmentation offload, less IP and UDP headers.
const MAX_BATCH_BYTES: usize = 65_000;
const RECEIVE_BUFFER_LEN: usize = 1 << 16;
const RECEIVE_BUFFER_COUNT: usize = 16;
/// Bytes to receive, and bytes to send, before other tasks get the executor.
const WORK_LIMIT_BYTES: usize = 512 << 10;

struct Driver {
    socket: Arc<dyn AsyncUdpSocket>,
    poller: Pin<Box<dyn UdpPoller>>,
    timer: Pin<Box<Sleep>>,
    receive_buffers: Vec<u8>,
    shared_buffers: SharedBuffers,
    send_buffer: Vec<u8>,
    /// A batch in `send_buffer` that the socket has not accepted yet.
    unsent: Option<Transmit>,
}

/// Fails all callers if the driver ends for any reason, including the shutdown of its runtime.
struct CloseOnDrop(Arc<Mutex<Engine>>);

impl Drop for CloseOnDrop {
    fn drop(&mut self) {
        self.0.lock().close();
    }
}

/// Returns the task that drives `handle` until it is closed. `guard` is dropped after the socket.
pub(crate) fn run_driver(
    handle: &EngineHandle,
    socket: Arc<dyn AsyncUdpSocket>,
    guard: DropGuard,
) -> impl Future<Output = ()> + use<> {
    let engine = CloseOnDrop(handle.0.clone());
    async move {
        let (_guard, engine) = (guard, engine);
        let mut driver = Driver {
            poller: socket.clone().create_io_poller(),
            socket,
            timer: Box::pin(sleep_until(get_now().into())),
            receive_buffers: vec![0; RECEIVE_BUFFER_LEN * RECEIVE_BUFFER_COUNT],
            shared_buffers: SharedBuffers::default(),
            send_buffer: Vec::new(),
            unsent: None,
        };
        if let Err(error) = poll_fn(|context| driver.poll(context, &mut engine.0.lock())).await {
            tracing::error!(%error, "the UDP socket failed; closing the endpoint");
        }
    }
}

/// Runs a socket `operation` while other threads may use the engine. Their changes cause another poll.
fn run_unlocked<T>(
    context: &mut Context,
    engine: &mut MutexGuard<Engine>,
    operation: impl FnOnce(&mut Context) -> T,
) -> T {
    engine.driver_waker = Some(context.waker().clone());
    let output = MutexGuard::unlocked(engine, || operation(context));
    engine.driver_waker = None;
    output
}

impl Driver {
    fn poll(
        &mut self,
        context: &mut Context,
        engine: &mut MutexGuard<Engine>,
    ) -> Poll<io::Result<()>> {
        engine.driver_waker = None;
        // Receiving comes first, so that a stall of this process is not blamed on its peers.
        let is_socket_drained = self.receive(context, engine)?;
        engine.has_unread_datagrams = !is_socket_drained;
        let now = get_now();
        engine.handle_deadlines(now);
        if !engine.is_closed {
            engine.send_due_probes(now);
            engine.start_due_dials(now);
        }
        engine.admit_written_streams(now);
        let resume_at = match self.transmit(context, engine, now)? {
            Poll::Ready(_) if engine.is_closed && engine.dirty_connections.is_empty() => {
                return Poll::Ready(Ok(()));
            }
            Poll::Ready(resume_at) => resume_at,
            Poll::Pending => {
                // Received data must reach its readers while the socket refuses to send.
                for key in engine.dirty_connections.clone() {
                    engine.handle_events(key, now);
                }
                None
            }
        };
        if !engine.is_closed {
            // Handshakes that just completed have freed their permits.
            engine.start_due_dials(now);
        }
        let has_work = self.unsent.is_none() && !engine.dirty_connections.is_empty();
        let deadlines = [
            resume_at,
            engine.deadlines.get_wake_time(),
            engine.dialer.get_deadline(),
            engine.prober.get_deadline().filter(|_| !engine.is_closed),
        ];
        let deadline = deadlines.into_iter().flatten().min();
        if has_work || !is_socket_drained || self.is_due(context, deadline, now) {
            context.waker().wake_by_ref();
        } else {
            engine.driver_waker = Some(context.waker().clone());
        }
        Poll::Pending
    }

    /// Returns whether `deadline` has passed, and otherwise arranges a wake-up for it.
    fn is_due(&mut self, context: &mut Context, deadline: Option<Instant>, now: Instant) -> bool {
        let Some(deadline) = deadline else {
            // Replacing the timer cancels it; a new one is not armed before its first poll.
            self.timer.set(sleep_until(now.into()));
            return false;
        };
        if deadline <= now {
            return true;
        }
        if self.timer.deadline() != deadline.into() {
            // Unlike `reset`, this also cancels the executor's wake-up at an earlier deadline.
            self.timer.set(sleep_until(deadline.into()));
        }
        self.timer.as_mut().poll(context).is_ready()
    }

    /// Passes waiting datagrams to the engine and returns whether none is left.
    fn receive(
        &mut self,
        context: &mut Context,
        engine: &mut MutexGuard<Engine>,
    ) -> io::Result<bool> {
        let mut metas = [RecvMeta::default(); RECEIVE_BUFFER_COUNT];
        let mut chunks = self.receive_buffers.chunks_mut(RECEIVE_BUFFER_LEN);
        let mut buffers: [_; RECEIVE_BUFFER_COUNT] =
            std::array::from_fn(|_| IoSliceMut::new(chunks.next().unwrap_or_default()));
        let mut received_bytes = 0;
        while received_bytes < WORK_LIMIT_BYTES {
            let poll = run_unlocked(context, engine, |context| {
                self.socket.poll_recv(context, &mut buffers, &mut metas)
            });
            let count = match poll {
                Poll::Pending => return Ok(true),
                // Some platforms report an ICMP error for an earlier datagram this way.
                Poll::Ready(Err(error)) if error.kind() == io::ErrorKind::ConnectionReset => 0,
                Poll::Ready(result) => result?,
            };
            let now = get_now();
            let mut batches: ArrayVec<_, RECEIVE_BUFFER_COUNT> =
                (metas.iter().zip(&mut buffers).take(count))
                    .map(|(meta, buffer)| (meta, &mut buffer[..meta.len]))
                    .collect();
            for batches in batches.chunk_by_mut(|(left, _), (right, _)| left.addr == right.addr) {
                // Empty datagrams count too, so that a flood of them cannot hold the executor.
                received_bytes +=
                    deliver_batches(&*self.socket, engine, &mut self.shared_buffers, batches, now)
                        + 64 * batches.len();
            }
            engine.finish_reception(now);
        }
        Ok(false)
    }

    /// Sends what connections and the scheduler have ready. Returns when to continue, if data is
    /// held back, or `Pending` if the socket is full.
    fn transmit(
        &mut self,
        context: &mut Context,
        engine: &mut MutexGuard<Engine>,
        now: Instant,
    ) -> Poll<io::Result<Option<Instant>>> {
        ready!(self.flush(context, engine))?;
        let work_limit = engine.stats.sent_bytes + WORK_LIMIT_BYTES as u64;
        while engine.stats.sent_bytes < work_limit {
            self.send_buffer.clear();
            if let Some(transmit) = engine.write_answer(&mut self.send_buffer) {
                self.unsent = Some(transmit);
            } else if let Some(&key) = engine.dirty_connections.front() {
                // The packets' timestamps feed the RTT estimate, so they must be current.
                ready!(self.drive_connection(context, engine, key, get_now()))?;
            } else if engine.scheduler.is_empty() {
                engine.uplink.record_idle();
                return Poll::Ready(Ok(None));
            } else if let Some(resume_at) = engine.uplink.poll_delay(get_now()) {
                return Poll::Ready(Ok(Some(resume_at)));
            } else {
                let get_packet_count = |mtu| get_batch_packets(&*self.socket, mtu);
                self.unsent =
                    engine.feed_next_batch(get_packet_count, &mut self.send_buffer, get_now());
            }
            ready!(self.flush(context, engine))?;
        }
        Poll::Ready(Ok(Some(now)))
    }

    /// Handles the events of the first dirty connection and sends all that it can send.
    fn drive_connection(
        &mut self,
        context: &mut Context,
        engine: &mut MutexGuard<Engine>,
        key: ConnectionKey,
        now: Instant,
    ) -> Poll<io::Result<()>> {
        engine.check_session(key);
        if engine.connections[key].is_quic_dirty {
            engine.handle_events(key, now);
        }
        loop {
            let connection = &mut *engine.connections[key];
            let max_packets = connection.path.prepare_transmission(now);
            let batch_packets =
                get_batch_packets(&*self.socket, connection.previous_mtu).min(max_packets);
            self.send_buffer.clear();
            let mut transmit = None;
            if connection.is_quic_dirty {
                transmit = connection.quic.poll_transmit(now, batch_packets, &mut self.send_buffer);
                connection.is_quic_dirty = transmit.is_some() || connection.path.is_blocked();
                // `poll_transmit` can end a connection, as it does after an oversized Retry token.
                if connection.quic.is_drained() {
                    engine.handle_events(key, now);
                }
            }
            let Some(transmit) = transmit.or_else(|| {
                self.send_buffer.clear();
                let connection = &mut engine.connections[key];
                connection.poll_batch_transmit(batch_packets, &mut self.send_buffer, now)
            }) else {
                break;
            };
            engine.record_transmission(key, &transmit, now);
            if std::mem::take(&mut engine.connections[key].liveness.has_unsent_probe)
                && let Some(destination) = engine.find_fallback_address(key)
            {
                let size = transmit.segment_size.unwrap_or(transmit.size);
                let copy = Transmit { destination, size, segment_size: None, ..transmit };
                // The next probe is copied too, so an error costs only time.
                let _ = self.socket.try_send(&describe_transmit(&copy, &self.send_buffer));
            }
            self.unsent = Some(transmit);
            ready!(self.flush(context, engine))?;
        }
        engine.dirty_connections.pop_front();
        engine.connections[key].is_dirty = false;
        engine.resume_parked_streams(key, now);
        engine.update_deadline(key);
        Poll::Ready(Ok(()))
    }

    fn flush(
        &mut self,
        context: &mut Context,
        engine: &mut MutexGuard<Engine>,
    ) -> Poll<io::Result<()>> {
        while let Some(transmit) = &self.unsent {
            let transmit = describe_transmit(transmit, &self.send_buffer);
            match run_unlocked(context, engine, |_| self.socket.try_send(&transmit)) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    ready!(self.poller.as_mut().poll_writable(context))?;
                }
                // Any other error concerns one destination, and QUIC treats it as packet loss.
                _ => self.unsent = None,
            }
        }
        Poll::Ready(Ok(()))
    }
}

fn get_batch_packets(socket: &dyn AsyncUdpSocket, mtu: u16) -> usize {
    (MAX_BATCH_BYTES / usize::from(mtu)).min(socket.max_transmit_segments())
}

/// Passes the datagrams of one sender to the engine, and returns their total length. QUIC's share one
/// allocation of `shared_buffers`, also if the network adapter has not merged them.
fn deliver_batches(
    socket: &dyn AsyncUdpSocket,
    engine: &mut Engine,
    shared_buffers: &mut SharedBuffers,
    batches: &mut [(&RecvMeta, &mut [u8])],
    now: Instant,
) -> usize {
    let len = batches.iter().map(|(_, batch)| batch.len()).sum();
    engine.stats.received_bytes += len as u64;
    engine.receive_rate.record_bytes(len, now);
    let quic_datagrams = (batches.iter())
        .flat_map(|(meta, batch)| batch.chunks(meta.stride.max(1)))
        .filter(|datagram| !is_batch_datagram(datagram));
    let mut copies = shared_buffers.try_concatenate(quic_datagrams);
    for (meta, batch) in batches {
        for original in batch.chunks_mut(meta.stride.max(1)) {
            if is_batch_datagram(original) {
                engine.handle_batch_datagram(original, now);
                continue;
            }
            let copy = match &mut copies {
                Some(copies) => copies.split_to(original.len()),
                None => original[..].into(),
            };
            let datagram = Datagram { meta, original, copy };
            let mut reply = Vec::new();
            if let Some(transmit) = engine.handle_datagram(datagram, &mut reply, now) {
                // The peer repeats its datagram if this stateless reply is dropped.
                let _ = socket.try_send(&describe_transmit(&transmit, &reply));
            }
        }
    }
    len
}

fn describe_transmit<'a>(transmit: &Transmit, buffer: &'a [u8]) -> udp::Transmit<'a> {
    udp::Transmit {
        destination: transmit.destination,
        // The congestion controller does not react to ECN marks, so packets must not ask for them.
        ecn: None,
        contents: &buffer[..transmit.size],
        segment_size: transmit.segment_size,
        src_ip: transmit.src_ip,
    }
}
