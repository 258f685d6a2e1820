//! The window that all connections share.
//!
//! A shard is acknowledged or lost as a whole before its connection could react. Together, the
//! shards form one long flow, which is clocked by its acknowledgements like any other: when a
//! shared bottleneck slows down, so does the node.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, Instant},
};

use super::{
    Feedback,
    pacer::{LimitedPeriod, MIN_RATE, Pacer},
    path::MIN_DATA_BYTES,
    round::{QUEUE_THRESHOLD, ROUND_SPAN, Round},
    window::{Adjustment, DECREASE_FACTOR, DELAY_TOLERANCE, Window, get_window_seconds},
};
use crate::engine::ConnectionKey;

/// The loss of fewer connections may be at the peers' own links.
const MIN_LOSSY_CONNECTIONS: usize = 3;
/// How far jitter and busy hosts may let one connection's packets overtake another's.
const MAX_OVERTAKING: Duration = Duration::from_millis(30);
/// How long a batch stays charged after its acknowledgement is due, plus twice `mean_delay`.
const MIN_CHARGE_TIMEOUT: Duration = Duration::from_millis(30);
/// The speed at which `safe_rate` grows, relative to `rate`.
const SAFE_GROWTH_FRACTION: f64 = 0.2;
/// The fraction of the link's proven rate that may be in transit whatever the window.
const MIN_TRANSIT_FRACTION: f64 = 0.75;
/// The weight of a new sample in `mean_delay`.
const DELAY_GAIN: f64 = 0.125;
/// Limits the effect of one paused peer on `mean_delay`.
const MAX_DELAY_SAMPLE: Duration = Duration::from_millis(250);
/// The longest pause inside `limited_period`. It exceeds a wait for the CPU.
const MAX_PAUSE: Duration = Duration::from_millis(100);

/// The node's congestion state.
pub(crate) struct Uplink {
    pacer: Pacer,
    /// The window's rate in bytes per second. There is no window before the first shared loss.
    rate: f64,
    /// Growth of `rate` beyond this is reverted when the queue approaches `loss_delay`. It happens
    /// mostly while other nodes pause, and would cause loss when they resume.
    safe_rate: f64,
    /// The queueing delay at the latest loss.
    loss_delay: Duration,
    /// The queueing delay of the previous round.
    previous_delay: Duration,
    window: Window,
    /// The fraction of `rate` that each unacknowledged batch uses, and when its acknowledgement is due.
    charges: BTreeMap<(ConnectionKey, Instant), (f64, Instant)>,
    /// The keys of `charges`, by the time at which they are due.
    due_times: BTreeSet<(Instant, (ConnectionKey, Instant))>,
    charged_rate: f64,
    mean_delay: Duration,
    /// The latest time at which a received acknowledgement would have arrived without queues.
    latest_due_at: Instant,
    round: Option<Round>,
    /// The latest period in which data was held back. Only its packets tell the uplink's capacity.
    limited_period: LimitedPeriod,
    /// The connections with loss in `round` and in the rounds with a queue that directly precede it.
    lossy_connections: BTreeSet<ConnectionKey>,
    /// The connections that lost packets in `limited_period` while later packets of others passed
    /// theirs. A shared queue keeps the order, so their loss is at their peers' links.
    overtaken_connections: BTreeSet<ConnectionKey>,
}

impl Uplink {
    pub fn new(link_rate: f64, now: Instant) -> Self {
        Self {
            pacer: Pacer::new(link_rate, now),
            rate: f64::INFINITY,
            safe_rate: f64::INFINITY,
            loss_delay: Duration::ZERO,
            previous_delay: Duration::ZERO,
            window: Window::new(now),
            charges: BTreeMap::new(),
            due_times: BTreeSet::new(),
            charged_rate: 0.0,
            mean_delay: Duration::ZERO,
            latest_due_at: now,
            round: None,
            limited_period: LimitedPeriod::new(now),
            lossy_connections: BTreeSet::new(),
            overtaken_connections: BTreeSet::new(),
        }
    }

    /// Returns the measured rate of the link in bytes per second.
    pub fn get_link_rate(&self) -> f64 {
        self.pacer.get_rate()
    }

    /// Returns the lower of that and the window's rate.
    pub fn get_allowed_rate(&self) -> f64 {
        self.rate.min(self.pacer.get_rate())
    }

    /// Charges transmitted bytes that will cause no feedback.
    pub fn record_unacknowledged(&mut self, byte_count: usize, now: Instant) {
        let window_duration = Duration::from_secs_f64(byte_count as f64 / self.rate);
        // No queue will show, so they get no rate beyond the proven one.
        self.pacer.record_sent(byte_count, Duration::MAX, window_duration, now);
    }

    /// Notes that no data is waiting for [`Self::poll_delay`].
    pub fn record_idle(&mut self) {
        self.pacer.record_idle();
    }

    /// Returns when to try again, or `None` if waiting data may be sent now. Feedback may end the
    /// delay earlier.
    pub fn poll_delay(&mut self, now: Instant) -> Option<Instant> {
        let next_expiry = self.expire_charges(now);
        let resume_at = if self.charged_rate >= self.rate {
            self.window.is_limiting = true;
            next_expiry?
        } else {
            self.pacer.poll_delay(now)?
        };
        if !self.limited_period.extend_until(resume_at, MAX_PAUSE, now) {
            self.round = None;
            self.overtaken_connections.clear();
            self.lossy_connections.clear();
        }
        Some(resume_at)
    }

    /// Charges transmitted bytes, including those that bypassed the scheduler.
    pub fn record_sent(
        &mut self,
        connection: ConnectionKey,
        min_rtt: Duration,
        byte_count: usize,
        now: Instant,
    ) {
        // A small window shortens the queue, but still fills most of a long path.
        let transit_factor =
            (MIN_TRANSIT_FRACTION * self.pacer.get_min_rate() / self.rate).max(1.0);
        let charge = byte_count as f64 / get_window_seconds(min_rtt.mul_f64(transit_factor));
        // A window is spread over the round trip.
        let window_duration = min_rtt.mul_f64(charge / self.rate);
        self.pacer.record_sent(byte_count, min_rtt, window_duration, now);
        if byte_count as u64 >= MIN_DATA_BYTES {
            self.window.is_limiting |= !self.pacer.is_limiting;
            self.expire_charges(now);
            let entry = self.charges.entry((connection, now)).or_insert((0.0, now + min_rtt));
            entry.0 += charge;
            self.due_times.insert((entry.1, (connection, now)));
            self.charged_rate += charge;
        }
    }

    pub fn record_feedback(
        &mut self,
        connection: ConnectionKey,
        is_non_validator: bool,
        feedback: &Feedback,
        now: Instant,
    ) {
        while let Some((&key, _)) =
            self.charges.range(..=(connection, feedback.sent_at)).next_back()
            && key.0 == connection
        {
            self.release_charge(key);
        }
        // Peers delay the acknowledgement of a single packet.
        if feedback.acked_bytes + feedback.lost_bytes <= feedback.mtu {
            return;
        }
        // A slow path answers its own loss, and anyone can open slow connections as a non-validator.
        // While only these send, their queues would look like the uplink's.
        if (is_non_validator || feedback.is_path_slow)
            && (feedback.lost_bytes > 0 || feedback.queue_delay > QUEUE_THRESHOLD)
        {
            // Its earlier loss, from before it was known to be slow, is no evidence either.
            self.lossy_connections.remove(&connection);
            return;
        }
        let due_at = now - feedback.queue_delay;
        self.latest_due_at = self.latest_due_at.max(due_at);
        if feedback.lost_bytes > feedback.mtu && due_at + MAX_OVERTAKING < self.latest_due_at {
            self.overtaken_connections.insert(connection);
        }
        let feedback = &match self.overtaken_connections.contains(&connection) {
            true => Feedback { lost_bytes: 0, lost_sent_at: None, ..*feedback },
            false => *feedback,
        };
        self.pacer.record_feedback(feedback, now);
        let delay = feedback.queue_delay.min(MAX_DELAY_SAMPLE);
        self.mean_delay = self.mean_delay.mul_f64(1.0 - DELAY_GAIN) + delay.mul_f64(DELAY_GAIN);
        if !self.limited_period.contains(feedback.lost_sent_at.unwrap_or(feedback.sent_at)) {
            return;
        }
        Round::add_feedback(&mut self.round, feedback, now);
        // A single lost packet is probably random.
        if feedback.lost_bytes > feedback.mtu {
            self.lossy_connections.insert(connection);
            // The retransmissions belong to the period too.
            self.limited_period.end = self.limited_period.end.max(now + ROUND_SPAN);
        }
        if let Some(round) = self.round.take_if(|round| round.is_complete()) {
            self.adjust_window(round);
        }
    }

    fn adjust_window(&mut self, mut round: Round) {
        if let Some(rate) = round.get_delivery_rate() {
            self.pacer.record_delivery_rate(rate);
        }

        // A shared bottleneck delays every connection, or, if its queue is short, drops from many.
        let is_shared = self.lossy_connections.len() >= MIN_LOSSY_CONNECTIONS;
        if is_shared || !round.has_queue() {
            self.lossy_connections.clear();
        }
        if !is_shared {
            round.lost_bytes = 0;
        }
        let rate = if self.rate.is_finite() { self.rate } else { self.pacer.get_rate() };
        match self.window.record_round(&round, rate) {
            Some(Adjustment::Decrease(rate)) => {
                self.rate = rate.max(MIN_RATE);
                (self.safe_rate, self.loss_delay) = (self.rate, round.min_delay);
                if self.window.get_peak_delivery_rate().is_some() {
                    self.pacer.record_congestion(round.ended_at);
                }
            }
            Some(Adjustment::Probe(probe_rate)) => {
                self.rate = probe_rate.max(MIN_RATE);
                let growth = (probe_rate / rate).powf(SAFE_GROWTH_FRACTION);
                self.safe_rate = self.rate.min(self.safe_rate * growth.max(1.0));
            }
            None => {}
        }
        let previous_delay = std::mem::replace(&mut self.previous_delay, round.min_delay);
        if round.has_long_queue()
            && round.min_delay > (previous_delay + DELAY_TOLERANCE).max(self.loss_delay / 2)
        {
            // After the last batch, `charged_rate` falls to zero whatever the link carries.
            let final_rate =
                round.get_delivery_rate().filter(|_| round.ended_at > self.limited_period.end);
            let used_rate = self.charged_rate.max(final_rate.unwrap_or_default());
            self.rate = self.safe_rate.max(self.rate.min(used_rate) * DECREASE_FACTOR);
        }
    }

    /// Releases the charges of slow and dead peers, and returns when the next one expires.
    fn expire_charges(&mut self, now: Instant) -> Option<Instant> {
        loop {
            let &(due_at, key) = self.due_times.first()?;
            let expires_at = due_at + MIN_CHARGE_TIMEOUT + 2 * self.mean_delay;
            if expires_at > now {
                return Some(expires_at);
            }
            self.release_charge(key);
        }
    }

    fn release_charge(&mut self, key: (ConnectionKey, Instant)) {
        let Some((charge, due_at)) = self.charges.remove(&key) else { return };
        self.due_times.remove(&(due_at, key));
        // Rounding errors must not accumulate.
        self.charged_rate = if self.charges.is_empty() { 0.0 } else { self.charged_rate - charge };
    }
}
