//! The window and the pacing of one connection.
//!
//! The engine applies both before it hands data to quinn. Data that waited inside quinn would hold
//! back the connection's acknowledgements and small messages, and quinn's pacer splits batches.

use std::{
    any::Any,
    num::NonZero,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use quinn_proto::{
    RttEstimator,
    congestion::{Controller, ControllerFactory},
};

use super::{
    Feedback,
    burst::Burst,
    min_rtt::MinRtt,
    pacer::TokenBucket,
    round::Round,
    window::{Adjustment, Window, get_window_seconds},
};

/// Peers acknowledge two packets at once, and a single one late.
const MIN_BATCH_PACKETS: u64 = 2;
const MIN_WINDOW_PACKETS: u64 = 2 * MIN_BATCH_PACKETS;
/// One bundle in Ethernet packets. It bounds what a receiver must hold behind a lost packet.
const MAX_WINDOW_PACKETS: u64 = 10_240;
/// How far quinn may exceed a batch.
const MARGIN_PACKETS: u64 = 2;
/// The longest time that one batch occupies the path.
const MAX_BATCH_DURATION: Duration = Duration::from_millis(8);
/// More than a shard of the full network, whose loss the uplink answers.
const HEAVY_LOSS_BYTES: u64 = 128 << 10;
/// A shorter transmission may consist of acknowledgements, which the peer does not acknowledge.
pub(crate) const MIN_DATA_BYTES: u64 = 1_000;
/// If even the first packets of a burst are later than this, the path has become longer.
const MAX_FOREIGN_QUEUE: Duration = Duration::from_millis(50);
/// What remains of a window that was lost entirely.
const MIN_DECREASE_FACTOR: f64 = 0.25;
/// On a longer path, a queue at the receiver shows too late, so further bytes count as queued.
const MAX_TRANSIT_TIME: Duration = Duration::from_millis(15);

/// The fraction of the link rate below which a path counts as slow.
const MAX_SLOW_FRACTION: f64 = 0.2;

/// The queue that a requester's link is assumed to have, for the replies of many peers together.
const FAN_IN_QUEUE: Duration = Duration::from_millis(50);
const MIN_FAN_IN_PACKETS: u64 = 8;

/// What the receiver has reported about a batch that was sent beside QUIC.
pub(crate) struct BatchOutcome {
    pub sent_at: Instant,
    /// When the datagram that drew the report was sent. That is a query if the batch was lost.
    pub answered_sent_at: Instant,
    pub ack_delay: Duration,
    pub acked_bytes: u64,
    pub lost_bytes: u64,
}

/// A connection's congestion state, shared between quinn and the engine.
#[derive(Clone)]
pub(crate) struct Path(Arc<SharedPath>);

struct SharedPath {
    state: Mutex<PathState>,
    /// Whether quinn's next transmission waits for the pacing or for the window. quinn asks twice
    /// per packet, and a lock would wait for the previous packet's stores.
    is_blocked: AtomicBool,
}

struct PathState {
    /// The window's rate in bytes per second, once it differs from `link_rate`.
    rate: Option<f64>,
    link_rate: f64,
    window: Window,
    bucket: TokenBucket,
    burst: Burst,
    mtu: u64,
    /// Earlier packets took another path.
    started_at: Instant,
    min_rtt: MinRtt,
    latest_rtt: Duration,
    /// In QUIC packets.
    in_flight_bytes: u64,
    batch_in_flight_bytes: u64,
    /// Whether quinn's next transmission waits for `bucket`.
    is_paced: bool,
    /// Whether the next transmission is a liveness probe, which passes every limit.
    has_probe: bool,
    /// A further limit on the window of one of many replies. It doubles every round trip.
    fan_in_window: Option<u64>,
    /// The same after persistent congestion, until the burst ends.
    restart_window: Option<u64>,
    /// Set until a packet from this time or later is acknowledged.
    outage_at: Option<Instant>,
    round: Option<Round>,
    feedback: Option<Feedback>,
}

impl Path {
    pub fn new(link_rate: f64, now: Instant) -> Self {
        let state = Mutex::new(PathState::new(link_rate, now));
        Self(Arc::new(SharedPath { state, is_blocked: AtomicBool::new(false) }))
    }

    /// Returns what was acknowledged or lost since the last call, and adjusts the window to it.
    pub fn take_feedback(&self, now: Instant) -> Option<Feedback> {
        let mut state = self.0.state.lock();
        let feedback = state.feedback.take()?;
        state.record_feedback(&feedback, now);
        Some(feedback)
    }

    pub fn get_latest_rtt(&self) -> Duration {
        self.0.state.lock().latest_rtt
    }

    /// Returns the bytes per second that the path is believed to carry.
    pub fn get_rate(&self) -> f64 {
        let state = self.0.state.lock();
        state.rate.unwrap_or(state.link_rate)
    }

    pub fn get_min_rtt(&self) -> Duration {
        self.0.state.lock().min_rtt.get_value()
    }

    /// Returns the bytes in flight that may be waiting in a queue.
    pub fn estimate_queued_bytes(&self) -> u64 {
        let state = self.0.state.lock();
        let transit_time = state.min_rtt.get_value().min(MAX_TRANSIT_TIME);
        let transit_bytes = state.get_rate().min(state.link_rate) * transit_time.as_secs_f64();
        state.get_in_flight_bytes().saturating_sub(transit_bytes as u64)
    }

    /// Returns the most packets that the next batch may have, given the node's `link_rate`.
    pub fn prepare_batch(&self, link_rate: f64, now: Instant) -> usize {
        let mut state = self.0.state.lock();
        state.link_rate = link_rate;
        if state.get_in_flight_bytes() < state.mtu && state.burst.has_ended(now) {
            state.start_burst(now);
        }
        state.burst.last_used_at = now;
        if state.is_window_full() || state.bucket.is_empty(now) {
            state.window.is_limiting |= state.get_window() == state.get_rate_window();
            return 0;
        }
        state.get_batch_packets() as usize
    }

    /// Returns when sending may resume, or `None` if that needs an acknowledgement.
    pub fn get_resume_time(&self) -> Option<Instant> {
        let state = self.0.state.lock();
        (!state.is_window_full()).then(|| state.bucket.get_resume_time())
    }

    /// Returns the most packets that quinn may transmit at once. Call it before each transmission.
    pub fn prepare_transmission(&self, now: Instant) -> usize {
        let mut state = self.0.state.lock();
        state.is_paced = state.bucket.is_empty(now + MAX_BATCH_DURATION);
        let max_packets = state.get_batch_packets() + MARGIN_PACKETS;
        // The last batch may exceed the window, and must leave room for small writes.
        let max_in_flight_bytes = state.get_window() + max_packets * state.mtu;
        let free_packets =
            max_in_flight_bytes.saturating_sub(state.get_in_flight_bytes()) / state.mtu;
        let is_blocked = state.is_paced || free_packets == 0;
        state.window.is_limiting |= is_blocked;
        self.0.is_blocked.store(is_blocked && !state.has_probe, Relaxed);
        free_packets.clamp(1, max_packets) as usize
    }

    /// Returns whether the latest [`Self::prepare_transmission`] allowed no data.
    pub fn is_blocked(&self) -> bool {
        self.0.is_blocked.load(Relaxed)
    }

    /// Accounts for a batch of `bytes` that was sent beside QUIC.
    pub fn record_batch(&self, bytes: u64, now: Instant) {
        let mut state = self.0.state.lock();
        state.has_probe = false;
        state.batch_in_flight_bytes += bytes;
        state.charge_pacing(bytes, now);
    }

    /// Accounts for the end of such a batch, and returns its round-trip time.
    pub fn record_batch_outcome(&self, outcome: &BatchOutcome, now: Instant) -> Duration {
        let BatchOutcome { answered_sent_at: sent, acked_bytes, lost_bytes, .. } = *outcome;
        let mut state = self.0.state.lock();
        state.batch_in_flight_bytes -= acked_bytes + lost_bytes;
        // The peer's claim cannot lower the minimum (RFC 9002, section 5.3).
        let rtt = (now - sent).saturating_sub(outcome.ack_delay).max(state.min_rtt.get_value());
        // The report may also answer an earlier query.
        let max_rtt = if sent == outcome.sent_at { now - sent } else { rtt };
        state.record_ack(sent, acked_bytes, sent + rtt.min(max_rtt));
        if lost_bytes > 0 {
            state.record_loss(outcome.sent_at, lost_bytes);
        }
        state.latest_rtt
    }

    /// Returns when quinn may transmit again, if pacing has blocked it.
    pub fn get_pacing_deadline(&self) -> Option<Instant> {
        let state = self.0.state.lock();
        state.is_paced.then(|| state.bucket.get_resume_time())
    }

    /// Starts from one of `sender_count` equal shares of the receiver's queue.
    pub fn enter_slow_start(&self, sender_count: NonZero<usize>) {
        let mut state = self.0.state.lock();
        let share = state.link_rate * FAN_IN_QUEUE.as_secs_f64() / sender_count.get() as f64;
        state.fan_in_window = Some((share as u64).max(MIN_FAN_IN_PACKETS * state.mtu));
    }

    pub fn leave_slow_start(&self) {
        self.0.state.lock().fan_in_window = None;
    }

    /// Notes that the peer has stopped acknowledging. If data then proves lost, that is persistent
    /// congestion (RFC 9002, section 7.6). quinn's own detection misses it, because the first late
    /// acknowledgement inflates its threshold.
    pub fn record_outage(&self, now: Instant) {
        self.0.state.lock().outage_at = Some(now);
    }

    /// Makes room for one probe, even if the window is full.
    pub fn allow_probe(&self) {
        self.0.state.lock().has_probe = true;
    }
}

impl PathState {
    fn new(link_rate: f64, now: Instant) -> Self {
        Self {
            rate: None,
            link_rate,
            window: Window::new(now),
            bucket: TokenBucket::new(now),
            burst: Burst::new(None, now),
            mtu: 0,
            started_at: now,
            min_rtt: MinRtt::default(),
            latest_rtt: Duration::ZERO,
            in_flight_bytes: 0,
            batch_in_flight_bytes: 0,
            is_paced: false,
            has_probe: false,
            fan_in_window: None,
            restart_window: None,
            outage_at: None,
            round: None,
            feedback: None,
        }
    }

    /// Returns the round-trip time without queues.
    fn get_base_rtt(&self) -> Duration {
        let burst_rtt = self.burst.min_rtt.unwrap_or_default();
        self.min_rtt.get_value().max(burst_rtt.saturating_sub(MAX_FOREIGN_QUEUE))
    }

    fn get_window_seconds(&self) -> f64 {
        get_window_seconds(self.get_base_rtt())
    }

    fn get_rate_window(&self) -> u64 {
        let window = (self.rate.unwrap_or(self.link_rate) * self.get_window_seconds()) as u64;
        window.clamp(MIN_WINDOW_PACKETS * self.mtu, MAX_WINDOW_PACKETS * self.mtu)
    }

    /// Derived from the clamped window, so that the rate cannot drift beyond the clamp.
    fn get_rate(&self) -> f64 {
        self.get_rate_window() as f64 / self.get_window_seconds()
    }

    fn get_window(&self) -> u64 {
        self.fan_in_window
            .into_iter()
            .chain(self.restart_window)
            .fold(self.get_rate_window(), u64::min)
    }

    fn get_in_flight_bytes(&self) -> u64 {
        self.in_flight_bytes + self.batch_in_flight_bytes
    }

    fn is_window_full(&self) -> bool {
        self.get_in_flight_bytes() >= self.get_window()
    }

    /// Spreads a window over the round trip.
    fn charge_pacing(&mut self, bytes: u64, now: Instant) {
        let window_fraction = bytes as f64 / self.get_rate_window() as f64;
        let duration = self.get_base_rtt().mul_f64(window_fraction);
        self.bucket.consume_time(duration, now);
    }

    fn get_batch_packets(&self) -> u64 {
        let batch_bytes = (self.get_rate() * MAX_BATCH_DURATION.as_secs_f64()) as u64;
        (batch_bytes.min(self.get_window() / 2).div_ceil(self.mtu)).max(MIN_BATCH_PACKETS)
    }

    fn start_burst(&mut self, now: Instant) {
        self.burst = self.burst.create_successor(self.link_rate, self.get_window_seconds(), now);
        // A window above `link_rate` covers delays that are not congestion, and is kept too.
        self.rate = self.burst.path_rate.or(self.rate.filter(|rate| *rate > self.link_rate));
        (self.window, self.round, self.restart_window) = (Window::new(now), None, None);
    }

    /// Returns the pending feedback, which starts with a packet from `sent_at`.
    fn get_feedback(&mut self, sent_at: Instant) -> &mut Feedback {
        self.feedback.get_or_insert(Feedback {
            sent_at,
            queue_delay: self.latest_rtt.saturating_sub(self.min_rtt.get_value()),
            acked_bytes: 0,
            lost_bytes: 0,
            lost_sent_at: None,
            in_flight_bytes: self.in_flight_bytes,
            mtu: self.mtu,
            is_path_slow: self.rate.is_some_and(|rate| rate < MAX_SLOW_FRACTION * self.link_rate),
        })
    }

    fn record_ack(&mut self, sent: Instant, bytes: u64, now: Instant) {
        let rtt = now.saturating_duration_since(sent);
        if sent >= self.started_at {
            self.min_rtt.record_sample(rtt, bytes >= MIN_DATA_BYTES, now);
            self.burst.min_rtt = Some(self.burst.min_rtt.unwrap_or(rtt).min(rtt));
            self.latest_rtt = rtt;
        }
        for window in self.fan_in_window.iter_mut().chain(&mut self.restart_window) {
            *window += bytes;
        }
        let queue_delay = self.latest_rtt.saturating_sub(self.min_rtt.get_value());
        // Packets are reported in sending order, so the last call describes the newest one.
        let feedback = self.get_feedback(sent);
        (feedback.sent_at, feedback.queue_delay) = (sent, queue_delay);
        feedback.acked_bytes += bytes;
    }

    fn record_loss(&mut self, sent: Instant, bytes: u64) {
        let feedback = self.get_feedback(sent);
        feedback.lost_bytes += bytes;
        feedback.lost_sent_at = Some(sent);
    }

    fn record_feedback(&mut self, feedback: &Feedback, now: Instant) {
        let min_window = MIN_WINDOW_PACKETS * self.mtu;
        if self.outage_at.is_some() && feedback.lost_bytes > min_window {
            (self.restart_window, self.burst.last_used_at) = (Some(min_window), now);
        }
        self.outage_at.take_if(|outage_at| feedback.sent_at >= *outage_at);
        self.burst.acked_bytes += feedback.acked_bytes;
        self.burst.lost_bytes += feedback.lost_bytes;
        Round::add_feedback(&mut self.round, feedback, now);
        // After heavy loss, the window must shrink before quinn retransmits.
        let is_urgent =
            self.get_in_flight_bytes() == 0 || feedback.lost_bytes > self.get_window() / 4;
        let Some(round) = self.round.take_if(|round| is_urgent || round.is_complete()) else {
            return;
        };
        let rate = self.get_rate();
        self.rate = match self.window.record_round(&round, rate) {
            // A short queue may have passed too little of the window to show the delivery rate.
            Some(Adjustment::Decrease(max_rate))
                if self.window.get_peak_delivery_rate().is_none() =>
            {
                let lost_fraction = round.lost_bytes as f64 / self.get_rate_window() as f64;
                Some(max_rate.min(rate * MIN_DECREASE_FACTOR.max(1.0 - lost_fraction)))
            }
            Some(Adjustment::Decrease(rate)) => {
                self.burst.has_congestion = true;
                Some(rate)
            }
            Some(Adjustment::Probe(rate)) => Some(rate),
            // The last decrease may have come before the delivery rate was known. The window ignores
            // the further loss of that flight, and its retransmissions would be lost again.
            None => match self.window.get_peak_delivery_rate() {
                Some(peak_rate) if round.lost_bytes > HEAVY_LOSS_BYTES && peak_rate < rate => {
                    self.burst.has_congestion = true;
                    Some(peak_rate)
                }
                _ => self.rate,
            },
        };
        let peak_rate = self.window.get_peak_delivery_rate().unwrap_or_default();
        self.burst.peak_delivery_rate = self.burst.peak_delivery_rate.max(peak_rate);
    }
}

impl ControllerFactory for Path {
    /// quinn calls this for the first path, and whenever the peer moves to another IP address.
    fn build(self: Arc<Self>, now: Instant, current_mtu: u16) -> Box<dyn Controller> {
        let mut state = self.0.state.lock();
        *state = PathState {
            mtu: current_mtu.into(),
            batch_in_flight_bytes: state.batch_in_flight_bytes,
            ..PathState::new(state.link_rate, now)
        };
        self.clone_box()
    }
}

impl Controller for Path {
    fn on_sent(&mut self, now: Instant, bytes: u64, _last_packet_number: u64) {
        let mut state = self.0.state.lock();
        state.has_probe = false;
        if bytes < MIN_DATA_BYTES {
            return;
        }
        state.in_flight_bytes += bytes;
        state.charge_pacing(bytes, now);
    }

    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, _: bool, _: &RttEstimator) {
        self.0.state.lock().record_ack(sent, bytes, now);
    }

    fn on_end_acks(&mut self, _now: Instant, in_flight: u64, _: bool, _: Option<u64>) {
        let state = &mut *self.0.state.lock();
        state.in_flight_bytes = in_flight;
        if let Some(feedback) = &mut state.feedback {
            feedback.in_flight_bytes = in_flight;
        }
    }

    fn on_congestion_event(&mut self, _now: Instant, sent: Instant, _: bool, lost_bytes: u64) {
        let mut state = self.0.state.lock();
        state.in_flight_bytes = state.in_flight_bytes.saturating_sub(lost_bytes);
        state.record_loss(sent, lost_bytes);
    }

    fn on_mtu_update(&mut self, new_mtu: u16) {
        self.0.state.lock().mtu = new_mtu.into();
    }

    /// Limits only what bypasses [`Path::prepare_batch`]: retransmissions and small writes.
    fn window(&self) -> u64 {
        // quinn does not pace a window above `u32::MAX`.
        if self.is_blocked() { 0 } else { 1 << 32 }
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn initial_window(&self) -> u64 {
        self.window()
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LINK_RATE: f64 = 62_500_000.0;

    /// Returns the queueing delay that a packet of `len` bytes reports after `rtt_ms`.
    fn acknowledge_packet(path: &Path, len: u64, sent_at: Instant, rtt_ms: u64) -> u128 {
        let now = sent_at + Duration::from_millis(rtt_ms);
        path.0.state.lock().record_ack(sent_at, len, now);
        path.take_feedback(now).unwrap().queue_delay.as_millis()
    }

    fn create_path(now: Instant) -> Path {
        let path = Path::new(LINK_RATE, now);
        Arc::new(path.clone()).build(now, 1_452);
        path
    }

    #[test]
    fn min_rtt_follows_a_longer_route_but_no_short_queue_or_ack_delay() {
        for (len, rtt_ms, expected_delay_ms) in [(1_452, 80, 0), (1_452, 30, 10), (100, 200, 180)] {
            let start = Instant::now();
            let path = create_path(start);
            acknowledge_packet(&path, 1_452, start, 20);
            let delays_ms: Vec<_> = (1..=50)
                .map(|slot| {
                    acknowledge_packet(&path, len, start + Duration::from_secs(6 * slot), rtt_ms)
                })
                .collect();
            assert_eq!(
                [delays_ms[10], delays_ms[49]],
                [u128::from(rtt_ms) - 20, expected_delay_ms]
            );
        }
    }

    #[test]
    fn new_path_inherits_neither_the_rate_nor_round_trip_times() {
        let start = Instant::now();
        let path = create_path(start);
        acknowledge_packet(&path, 1_452, start, 20);
        path.0.state.lock().rate = Some(LINK_RATE / 100.0);
        let migrated_at = start + Duration::from_secs(1);
        assert!(path.prepare_batch(LINK_RATE, start) < 10);

        Arc::new(path.clone()).build(migrated_at, 1_452);

        assert!(path.prepare_batch(LINK_RATE, migrated_at) > 100);
        acknowledge_packet(&path, 1_452, migrated_at - Duration::from_millis(10), 30);
        assert_eq!(acknowledge_packet(&path, 1_452, migrated_at, 150), 0);
    }
}
