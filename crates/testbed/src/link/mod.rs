//! Link emulation in user space: a wrapper around one endpoint's UDP socket.
//!
//! A datagram crosses its sender's uplink queue, the path to the receiver's region, and the
//! receiver's downlink queue. The sender's wrapper applies the first two and the receiver's the
//! third. An offloaded (GSO or GRO) batch moves as one unit, and is split only around a loss or
//! by jitter. A [`SharedLink`] adds a queue between an endpoint's own link and the path.

mod bottleneck;
mod delay_line;
mod profile;
mod shared_bottleneck;
#[cfg(test)]
mod tests;

use std::{
    future::poll_fn,
    io::{self, IoSliceMut},
    net::{IpAddr, SocketAddr},
    ops::Range,
    pin::Pin,
    sync::{Arc, Weak},
    task::{Context, Poll},
    time::Duration,
};

use coreguard_network::quinn::{
    AsyncUdpSocket, UdpPoller,
    udp::{EcnCodepoint, RecvMeta, Transmit},
};
use parking_lot::{Mutex, RwLock};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tokio::time::Instant;

use self::{
    bottleneck::Bottleneck,
    delay_line::DelayLine,
    profile::Conditions,
    shared_bottleneck::{Direction, SharedBottleneck},
};
pub use profile::{Impairment, LinkProfile, Path, SharedLink};

/// A socket behind an emulated link.
#[derive(Debug)]
pub struct Link {
    socket: Arc<dyn AsyncUdpSocket>,
    profile: LinkProfile,
    impairments: RwLock<Vec<(Range<Instant>, Impairment)>>,
    uplink: Mutex<Uplink>,
    downlink: Mutex<Downlink>,
    shared_bottleneck: Option<SharedBottleneck>,
}

#[derive(Debug)]
struct Uplink {
    bottleneck: Bottleneck,
    line: DelayLine<Header>,
    rng: SmallRng,
}

#[derive(Debug)]
struct Downlink {
    bottleneck: Bottleneck,
    line: DelayLine<RecvMeta>,
}

/// A [`Transmit`] without its contents.
#[derive(Clone, Copy, Debug)]
struct Header {
    destination: SocketAddr,
    ecn: Option<EcnCodepoint>,
    stride: usize,
    source_ip: Option<IpAddr>,
}

impl Header {
    fn to_transmit(self, contents: &[u8]) -> Transmit<'_> {
        let segment_size = (self.stride < contents.len()).then_some(self.stride);
        let Self { destination, ecn, source_ip: src_ip, .. } = self;
        Transmit { destination, ecn, contents, segment_size, src_ip }
    }
}

impl Link {
    /// Wraps `socket`, and spawns the task that sends delayed datagrams until the link is dropped.
    pub fn new(socket: Arc<dyn AsyncUdpSocket>, profile: LinkProfile) -> io::Result<Arc<Self>> {
        let shared_bottleneck =
            profile.shared_link.as_ref().map(SharedBottleneck::open).transpose()?;
        let now = Instant::now();
        let rng = SmallRng::from_seed(profile.seed);
        let uplink = Uplink { bottleneck: Bottleneck::new(now), line: DelayLine::new(now), rng };
        let downlink = Downlink { bottleneck: Bottleneck::new(now), line: DelayLine::new(now) };
        let link = Arc::new(Self {
            socket,
            profile,
            impairments: RwLock::default(),
            uplink: Mutex::new(uplink),
            downlink: Mutex::new(downlink),
            shared_bottleneck,
        });
        tokio::spawn(send_delayed_batches(Arc::downgrade(&link)));
        Ok(link)
    }

    /// Applies `impairment` during `period`.
    pub fn add_impairment(&self, period: Range<Instant>, impairment: Impairment) {
        self.impairments.write().push((period, impairment));
    }

    /// Returns how long a datagram that is sent now may stay inside this process.
    pub fn get_send_delay(&self) -> Duration {
        let now = Instant::now();
        let conditions = self.get_conditions(now);
        let (_, sent_at) = self.uplink.lock().bottleneck.admit(conditions.rate_mbit, 0, 1, now);
        let sent_at = sent_at.max(self.admit_shared(Direction::Outgoing, 0, 1, now).1);
        let path_delay = self.profile.paths.iter().map(|path| path.delay).max();
        sent_at - now
            + conditions.added_delay
            + path_delay.unwrap_or_default()
            + self.profile.jitter
    }

    fn get_conditions(&self, now: Instant) -> Conditions {
        self.profile.get_conditions(&self.impairments.read(), now)
    }

    fn admit_shared(
        &self,
        direction: Direction,
        len: usize,
        stride: usize,
        now: Instant,
    ) -> (usize, Instant) {
        let bottleneck = self.shared_bottleneck.as_ref();
        bottleneck.map_or((len, now), |bottleneck| bottleneck.admit(direction, len, stride, now))
    }

    /// Passes one received batch through the downlink. Returns the length that is delivered now.
    fn admit_received(
        &self,
        downlink: &mut Downlink,
        meta: RecvMeta,
        buffer: &[u8],
        now: Instant,
    ) -> usize {
        let conditions = self.get_conditions(now);
        if conditions.is_partitioned {
            return 0;
        }
        let stride = meta.stride.max(1);
        let (len, arrives_at) = self.admit_shared(Direction::Incoming, meta.len, stride, now);
        let (len, due_at) =
            downlink.bottleneck.admit(conditions.rate_mbit, len, stride, arrives_at);
        if len == 0 || downlink.line.can_bypass(due_at, now) {
            return len;
        }
        downlink.line.push(due_at, RecvMeta { len, ..meta }, &buffer[..len]);
        0
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.uplink.get_mut().line.wake();
    }
}

async fn send_delayed_batches(link: Weak<Link>) {
    poll_fn(|context| {
        let Some(link) = link.upgrade() else { return Poll::Ready(()) };
        let (now, mut uplink) = (Instant::now(), link.uplink.lock());
        while let Poll::Ready((header, contents)) = uplink.line.poll_pop(context, now) {
            // A refusal by the socket is a loss on the path.
            let _ = link.socket.try_send(&header.to_transmit(&contents));
        }
        Poll::Pending
    })
    .await
}

impl AsyncUdpSocket for Link {
    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        self.socket.clone().create_io_poller()
    }

    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        let now = Instant::now();
        let conditions = self.get_conditions(now);
        if conditions.is_partitioned {
            return Ok(());
        }
        let Transmit { destination, ecn, contents, segment_size, src_ip } = *transmit;
        let stride = segment_size.unwrap_or(contents.len()).max(1);
        let header = Header { destination, ecn, stride, source_ip: src_ip };
        let path = self.profile.get_path(destination);
        let Uplink { bottleneck, line, rng } = &mut *self.uplink.lock();
        let (len, sent_at) = bottleneck.admit(conditions.rate_mbit, contents.len(), stride, now);
        // At `now`, because reserving the shared queue from `sent_at` would idle it until then.
        let (len, forwarded_at) = self.admit_shared(Direction::Outgoing, len, stride, now);
        let due_at = sent_at.max(forwarded_at) + path.delay + conditions.added_delay;

        let mut remaining = &contents[..len];
        while !remaining.is_empty() {
            let is_lost = |_| path.loss > 0.0 && rng.random_bool(path.loss);
            let lost_index = remaining.chunks(stride).position(is_lost);
            let (run, rest) =
                remaining.split_at(lost_index.map_or(remaining.len(), |i| i * stride));
            remaining = rest.get(stride..).unwrap_or_default();
            if run.is_empty() {
                continue;
            }
            if !self.profile.jitter.is_zero() {
                for datagram in run.chunks(stride) {
                    line.push(due_at + self.profile.jitter.mul_f64(rng.random()), header, datagram);
                }
            } else if line.can_bypass(due_at, now) {
                self.socket.try_send(&header.to_transmit(run))?;
            } else {
                line.push(due_at, header, run);
            }
        }
        Ok(())
    }

    /// A batch that is dropped or held is reported with a length of zero.
    fn poll_recv(
        &self,
        context: &mut Context,
        buffers: &mut [IoSliceMut<'_>],
        metas: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        let (now, mut downlink) = (Instant::now(), self.downlink.lock());
        let mut count = 0;
        while count < buffers.len().min(metas.len())
            && let Poll::Ready((meta, contents)) = downlink.line.poll_pop(context, now)
        {
            buffers[count][..meta.len].copy_from_slice(&contents);
            metas[count] = meta;
            count += 1;
        }
        if count > 0 {
            return Poll::Ready(Ok(count));
        }
        let count = std::task::ready!(self.socket.poll_recv(context, buffers, metas))?;
        // The caller polls again after `Ready`, which sets the timer for batches held below.
        downlink.line.clear_waker();
        for (meta, buffer) in metas.iter_mut().zip(buffers).take(count) {
            meta.len = self.admit_received(&mut downlink, *meta, buffer, now);
        }
        Poll::Ready(Ok(count))
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    fn max_transmit_segments(&self) -> usize {
        self.socket.max_transmit_segments()
    }

    fn max_receive_segments(&self) -> usize {
        self.socket.max_receive_segments()
    }

    fn may_fragment(&self) -> bool {
        self.socket.may_fragment()
    }
}
