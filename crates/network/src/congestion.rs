//! Congestion control of one connection.
//!
//! Connections are idle between slots and a transfer lasts one or two round trips, so there is no
//! time for slow start. A path is assumed to carry the link rate until loss proves otherwise, and
//! the node-wide pacer keeps the sum of all connections within the uplink.
//! `journal/congestion-control.md` compares this with Cubic and BBR.

use std::{
    any::Any,
    num::NonZero,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use quinn_proto::{
    RttEstimator,
    congestion::{Controller, ControllerFactory},
};

/// Added to the round-trip time in the window, for delayed acknowledgements and scheduling jitter.
const WINDOW_SLACK: Duration = Duration::from_millis(25);
const MIN_WINDOW_PACKETS: u64 = 4;
/// quinn closes a connection whose stream has over 1,024 gaps, which a larger window would risk.
const MAX_WINDOW_PACKETS: u64 = 8_192;
/// Loss below this fraction of a round is never taken for congestion.
const TOLERATED_LOSS: f64 = 0.02;
/// Loss above this fraction is congestion even without queueing delay, as at a policer.
const HEAVY_LOSS: f64 = 0.2;
/// A smaller loss may be one burst that met other senders' bursts, which says little about the path.
const BURST_LOSS_BYTES: u64 = 256 << 10;
const QUEUE_THRESHOLD: Duration = Duration::from_millis(5);
/// A reduced rate doubles, up to the link rate, for each such interval without congestion.
const RECOVERY_INTERVAL: Duration = Duration::from_secs(3);

/// The queue that a requester's link is assumed to have, for the replies of many peers together.
const FAN_IN_QUEUE: Duration = Duration::from_millis(50);
const MIN_FAN_IN_PACKETS: u64 = 8;

/// The acknowledgements that one datagram carried.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Feedback {
    /// When the newest acknowledged packet was sent.
    pub sent_at: Instant,
    /// That packet's round-trip time above the path's minimum.
    pub queue_delay: Duration,
    pub acked_bytes: u64,
    pub lost_bytes: u64,
    pub in_flight_bytes: u64,
}

/// A connection's congestion state, shared between quinn and the engine.
#[derive(Clone)]
pub(crate) struct Path(Arc<Mutex<PathState>>);

struct PathState {
    link_rate: f64,
    /// Bytes per second that the path is believed to carry.
    rate: f64,
    rate_changed_at: Instant,
    mtu: u64,
    min_rtt: Option<Duration>,
    latest_rtt: Duration,
    /// Extra window that lets liveness probes pass unacknowledged data.
    probe_bytes: u64,
    /// A further limit on the window, which doubles every round trip.
    slow_start_window: Option<u64>,
    round: Round,
    feedback: Option<Feedback>,
}

/// Observations over one round trip.
struct Round {
    started_at: Instant,
    acked_bytes: u64,
    lost_bytes: u64,
    max_queue_delay: Duration,
    is_window_limited: bool,
    /// Whether packets sent before the last rate change were reported lost.
    has_earlier_loss: bool,
}

impl Round {
    fn new(started_at: Instant) -> Self {
        let max_queue_delay = Duration::ZERO;
        Self {
            started_at,
            acked_bytes: 0,
            lost_bytes: 0,
            max_queue_delay,
            is_window_limited: false,
            has_earlier_loss: false,
        }
    }
}

impl Path {
    pub fn new(link_rate: f64, now: Instant) -> Self {
        Self(Arc::new(Mutex::new(PathState {
            link_rate,
            rate: link_rate,
            rate_changed_at: now,
            mtu: 0,
            min_rtt: None,
            latest_rtt: Duration::ZERO,
            probe_bytes: 0,
            slow_start_window: None,
            round: Round::new(now),
            feedback: None,
        })))
    }

    /// Returns what was acknowledged since the last call.
    pub fn take_feedback(&self) -> Option<Feedback> {
        self.0.lock().feedback.take()
    }

    pub fn get_latest_rtt(&self) -> Duration {
        self.0.lock().latest_rtt
    }

    /// Starts from one of `sender_count` equal shares of the receiver's queue.
    pub fn enter_slow_start(&self, sender_count: NonZero<usize>) {
        let mut state = self.0.lock();
        let share = state.link_rate * FAN_IN_QUEUE.as_secs_f64() / sender_count.get() as f64;
        state.slow_start_window = Some((share as u64).max(MIN_FAN_IN_PACKETS * state.mtu));
    }

    pub fn leave_slow_start(&self) {
        self.0.lock().slow_start_window = None;
    }

    /// Makes room for one probe, even if the window is full.
    pub fn allow_probe(&self) {
        let mut state = self.0.lock();
        state.probe_bytes += 3 * state.mtu;
    }
}

impl PathState {
    fn get_rate_window(&self) -> u64 {
        let duration = self.min_rtt.unwrap_or_default() + WINDOW_SLACK;
        let window = (self.rate * duration.as_secs_f64()) as u64;
        window.clamp(MIN_WINDOW_PACKETS * self.mtu, MAX_WINDOW_PACKETS * self.mtu)
    }

    fn end_round(&mut self, now: Instant) {
        let round = std::mem::replace(&mut self.round, Round::new(now));
        let loss = round.lost_bytes as f64 / (round.lost_bytes + round.acked_bytes) as f64;
        let has_queue = round.max_queue_delay > QUEUE_THRESHOLD;
        let loss_threshold = if has_queue { TOLERATED_LOSS } else { HEAVY_LOSS };
        let factor = if round.lost_bytes > 2 * self.mtu && loss > loss_threshold {
            let min_factor = if round.lost_bytes > BURST_LOSS_BYTES { 0.05 } else { 0.5 };
            (0.85 * (1.0 - loss)).max(min_factor)
        } else if round.is_window_limited && !round.has_earlier_loss {
            if has_queue { 1.25 } else { 2.0 }
        } else {
            return;
        };
        // Derived from the clamped window, so that the rate cannot drift beyond the clamp.
        let duration = self.min_rtt.unwrap_or_default() + WINDOW_SLACK;
        self.rate = factor * self.get_rate_window() as f64 / duration.as_secs_f64();
        self.rate_changed_at = now;
    }

    fn recover_rate(&mut self, now: Instant) {
        let intervals = (now - self.rate_changed_at).div_duration_f64(RECOVERY_INTERVAL);
        if self.rate < self.link_rate && intervals >= 1.0 {
            self.rate = (self.rate * intervals.exp2()).min(self.link_rate);
            self.rate_changed_at = now;
        }
    }
}

impl ControllerFactory for Path {
    fn build(self: Arc<Self>, _now: Instant, current_mtu: u16) -> Box<dyn Controller> {
        self.0.lock().mtu = current_mtu.into();
        self.clone_box()
    }
}

impl Controller for Path {
    fn on_sent(&mut self, now: Instant, _bytes: u64, _last_packet_number: u64) {
        self.0.lock().recover_rate(now);
    }

    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, _: bool, _: &RttEstimator) {
        let state = &mut *self.0.lock();
        let rtt = now.saturating_duration_since(sent);
        let min_rtt = state.min_rtt.map_or(rtt, |min_rtt| min_rtt.min(rtt));
        state.min_rtt = Some(min_rtt);
        state.latest_rtt = rtt;
        state.round.acked_bytes += bytes;
        state.slow_start_window = state.slow_start_window.map(|window| window + bytes);
        // Packets are reported in sending order, so the last call describes the newest one.
        state.feedback = Some(Feedback {
            sent_at: sent,
            queue_delay: rtt - min_rtt,
            acked_bytes: bytes + state.feedback.map_or(0, |feedback| feedback.acked_bytes),
            lost_bytes: 0,
            in_flight_bytes: 0,
        });
    }

    fn on_end_acks(&mut self, now: Instant, in_flight: u64, _: bool, _: Option<u64>) {
        let state = &mut *self.0.lock();
        let window = state.get_rate_window();
        let Some(feedback) = &mut state.feedback else { return };
        feedback.in_flight_bytes = in_flight;
        state.probe_bytes = 0;
        state.round.max_queue_delay = state.round.max_queue_delay.max(feedback.queue_delay);
        state.round.is_window_limited |= in_flight + feedback.acked_bytes + 2 * state.mtu >= window;
        if feedback.sent_at > state.round.started_at {
            state.end_round(now);
        }
    }

    fn on_congestion_event(&mut self, _now: Instant, sent: Instant, _: bool, lost_bytes: u64) {
        let state = &mut *self.0.lock();
        // Packets sent at an earlier rate say nothing about the current one.
        if sent >= state.rate_changed_at {
            state.round.lost_bytes += lost_bytes;
        } else {
            state.round.has_earlier_loss = true;
        }
        if let Some(feedback) = &mut state.feedback {
            feedback.lost_bytes += lost_bytes;
        }
    }

    fn on_mtu_update(&mut self, new_mtu: u16) {
        self.0.lock().mtu = new_mtu.into();
    }

    fn window(&self) -> u64 {
        let state = self.0.lock();
        state.get_rate_window().min(state.slow_start_window.unwrap_or(u64::MAX)) + state.probe_bytes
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
