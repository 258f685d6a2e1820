//! Failure detection without keep-alives.
//!
//! An idle connection sends nothing and has no timer. A peer is unreachable while traffic to it
//! stays unacknowledged. Its connection is kept and probed, not replaced: a slow, paused or
//! partitioned peer then returns without a handshake, and a restarted one answers with a reset.
//! Resets are optional, though. A restarted validator also dials the mesh, but no other endpoint, so
//! a connection outside the mesh is replaced once its streams have failed.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use tokio::sync::futures::OwnedNotified;

use super::{
    ConnectionKey, Engine,
    connection::{CloseReason, Connection},
    deadlines::Deadline,
    get_now,
};
use crate::{
    Error, PeerId,
    ack_delay::{EXTRA_ACK_DELAY, MAX_ACK_DELAY},
    congestion::Feedback,
};

/// Silence on a connection with open streams after which it is pinged.
const PING_INTERVAL: Duration = Duration::from_secs(1);
/// Time without acknowledgement, beyond two round trips, after which the peer is unreachable.
const UNREACHABLE_TIMEOUT: Duration = Duration::from_millis(1_200);

/// The same, after which open streams fail.
const STREAM_TIMEOUT: Duration = Duration::from_secs(10);
/// Time without an answer to a dial after which the callers that wait for it fail.
const DIAL_TIMEOUT: Duration = Duration::from_secs(4);
/// Lifetime of an unanswered connection, and of an unused one outside the mesh.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(300);
/// Limit on a handshake from its first answer. A peer that restarts during one sends no reset.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(15);
/// Round trips that a pause inflated must not postpone the next detection without bound.
const MAX_RTT: Duration = Duration::from_secs(4);
/// Time without acknowledgement, beyond one and a half round trips, after which a ping checks for
/// tail loss. It applies when several packets are outstanding, which peers acknowledge at once.
/// Further pings follow at doubling intervals.
const TAIL_PING_TIMEOUT: Duration = Duration::from_millis(25);
/// The same for a lone packet, whose acknowledgement peers delay.
const LONE_PING_TIMEOUT: Duration = Duration::from_millis(600);
/// When pings follow the last packet of a long transfer. If a full queue has dropped its tail, their
/// acknowledgement shows that one round trip after the transfer instead of two and a half.
const TRAILING_PING_DELAYS: [Duration; 2] = [Duration::from_millis(12), Duration::from_millis(48)];
/// It exceeds a shard of the full network, whose quorum does not wait for a retransmission.
const MIN_TRAILED_BYTES: usize = 96 << 10;
/// Limits the pings that datagrams from an unreachable peer trigger.
const MIN_PING_SPACING: Duration = Duration::from_millis(200);

/// Time between probes of one peer.
const PROBE_INTERVAL: Duration = Duration::from_millis(750);
/// Probes of all peers per `PROBE_INTERVAL`, which bounds the cost of many dead ones. Each answered
/// probe grants as many more, so that a healed partition is found exponentially fast.
const PROBE_BURST: usize = 8;
/// The same while a caller cannot do without the unreachable peers.
const URGENT_PROBE_BURST: usize = 128;

/// What has been done about the current silence.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Waiting,
    Unreachable,
    CallersFailed,
}

pub(super) struct Liveness {
    /// Since when an acknowledgement is outstanding.
    unanswered_since: Option<Instant>,
    /// Whether QUIC packets await one, and not only batches.
    is_awaiting_quic: bool,
    /// The bytes that were sent in QUIC packets since none last awaited one.
    unanswered_bytes: usize,
    stage: Stage,
    first_received_at: Option<Instant>,
    received_at: Instant,
    pinged_at: Instant,
    /// When data or a ping was last sent.
    sent_at: Instant,
    /// When data was last transmitted.
    transmitted_at: Instant,
    /// Whether the next datagram carries a ping that follows unanswered traffic.
    pub has_unsent_probe: bool,
    /// When a stream was last opened or released.
    pub used_at: Instant,
}

impl Liveness {
    pub fn new(now: Instant) -> Self {
        Self {
            unanswered_since: None,
            is_awaiting_quic: false,
            unanswered_bytes: 0,
            stage: Stage::Waiting,
            first_received_at: None,
            received_at: now,
            pinged_at: now,
            sent_at: now,
            transmitted_at: now,
            has_unsent_probe: false,
            used_at: now,
        }
    }

    pub fn expect_acknowledgement(&mut self, byte_count: usize, now: Instant) {
        self.unanswered_since.get_or_insert(now);
        self.is_awaiting_quic = true;
        self.unanswered_bytes += byte_count;
        self.sent_at = now;
    }

    /// A batch needs no ping against tail loss, since its session asks for the acknowledgement.
    pub fn expect_batch_acknowledgement(&mut self, now: Instant) {
        self.unanswered_since.get_or_insert(now);
    }

    pub fn is_reachable(&self) -> bool {
        self.stage == Stage::Waiting
    }

    pub fn record_data_transmission(&mut self, now: Instant) {
        (self.sent_at, self.transmitted_at) = (now, now);
    }

    fn get_trailing_ping_time(&self) -> Option<Instant> {
        let mut times = TRAILING_PING_DELAYS.into_iter().map(|delay| self.transmitted_at + delay);
        times.find(|&time| time > self.pinged_at && self.unanswered_bytes >= MIN_TRAILED_BYTES)
    }

    pub fn has_failed_callers(&self) -> bool {
        self.stage == Stage::CallersFailed
    }
}

/// What happens to a connection while it is silent.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Usage {
    /// It has a stream that is not dormant, and is pinged.
    Active,
    /// It is kept without traffic.
    Idle,
    /// It is closed after `CONNECTION_TIMEOUT`.
    Expendable,
}

#[derive(Clone, Copy)]
enum Action {
    Ping,
    MarkUnreachable,
    FailCallers,
    Close(CloseReason),
}

impl Connection {
    pub fn send_ping(&mut self, now: Instant) {
        self.path.allow_probe();
        self.quic.ping();
        self.is_quic_dirty = true;
        self.liveness.pinged_at = now;
        self.liveness.has_unsent_probe = self.liveness.unanswered_since.is_some();
        self.liveness.expect_acknowledgement(0, now);
    }

    /// Returns whether nothing has arrived for `PING_INTERVAL`, and no acknowledgement is awaited.
    fn is_silent(&self, now: Instant) -> bool {
        let Liveness { unanswered_since, received_at, .. } = self.liveness;
        self.is_established && unanswered_since.is_none() && received_at + PING_INTERVAL <= now
    }

    /// Returns whether the next `Action::Close` is that of `HANDSHAKE_TIMEOUT`.
    fn is_handshake_running(&self) -> bool {
        !self.is_established && !self.liveness.has_failed_callers()
    }

    /// Returns when the connection next needs attention.
    pub fn get_deadline(&mut self, usage: Usage) -> Option<Deadline> {
        let action_deadline = self.get_next_action(usage).map(|(deadline, _)| deadline);
        let is_quiet = self.is_established && !self.liveness.is_awaiting_quic;
        // quinn's own probes would go to every unreachable peer. A migration needs its timers, though.
        let is_needed = |due_at: &Instant| {
            self.liveness.stage == Stage::Waiting
                || self.error.is_some()
                || *due_at <= self.liveness.received_at + STREAM_TIMEOUT
        };
        let quic_deadline = self.quic.poll_timeout().filter(is_needed).map(|due_at| Deadline {
            due_at: if is_quiet { due_at + EXTRA_ACK_DELAY } else { due_at },
            is_deferrable: is_quiet,
        });
        [
            action_deadline,
            self.reorder_buffer.get_deadline(),
            self.get_resume_time(),
            self.path.get_pacing_deadline(),
        ]
        .into_iter()
        .flatten()
        .map(|due_at| Deadline { due_at, is_deferrable: false })
        .chain(quic_deadline)
        .chain(self.get_batch_deadline())
        .min_by_key(Deadline::get_wake_time)
    }

    /// Returns the round-trip time after which a batch's acknowledgement is expected.
    pub fn get_query_rtt(&self) -> Duration {
        let batch_rtt = self.session.as_ref().map(|session| session.latest_rtt);
        self.quic.rtt().max(batch_rtt.unwrap_or_default()).min(MAX_RTT)
    }

    fn get_next_action(&self, usage: Usage) -> Option<(Instant, Action)> {
        let liveness = &self.liveness;
        if self.error.is_some() {
            return None;
        }
        let give_up = Action::Close(CloseReason::Unanswered);
        if !self.is_established && !self.is_dialed() {
            return Some((liveness.used_at + HANDSHAKE_TIMEOUT, give_up));
        }
        let handshake_start = liveness.first_received_at.filter(|_| !self.is_established);
        let handshake_expiry = handshake_start.map(|start| (start + HANDSHAKE_TIMEOUT, give_up));
        let next_action = if let Some(unanswered_since) = liveness.unanswered_since {
            Some(self.get_silence_action(unanswered_since))
        } else if usage == Usage::Active || !self.is_established {
            Some((liveness.received_at.max(liveness.used_at) + PING_INTERVAL, Action::Ping))
        } else {
            let idle_expiry = liveness.used_at + CONNECTION_TIMEOUT;
            (usage == Usage::Expendable).then_some((idle_expiry, Action::Close(CloseReason::Idle)))
        };
        let trailing_ping = liveness.get_trailing_ping_time().map(|time| (time, Action::Ping));
        let actions = [next_action, handshake_expiry, trailing_ping].into_iter().flatten();
        actions.min_by_key(|(deadline, _)| *deadline)
    }

    /// Returns the next escalation for traffic that is unanswered since `since`.
    fn get_silence_action(&self, since: Instant) -> (Instant, Action) {
        // The latest sample reacts at once to added delay, but includes the peer's ACK delay.
        let latest_rtt = self.path.get_latest_rtt().saturating_sub(MAX_ACK_DELAY);
        let rtt = self.quic.rtt().max(latest_rtt).min(MAX_RTT);
        let (timeout, action) = match (self.liveness.stage, self.is_established) {
            (Stage::Waiting, true) => {
                let is_bulk = self.liveness.unanswered_bytes > self.quic.current_mtu().into();
                let first_ping = match is_bulk {
                    // Acknowledgements of earlier packets do not postpone it.
                    true => {
                        (self.liveness.sent_at.min(since) + rtt * 3 / 2 + TAIL_PING_TIMEOUT) - since
                    }
                    false => rtt * 3 / 2 + LONE_PING_TIMEOUT,
                };
                let next_ping = first_ping.max(2 * (self.liveness.pinged_at - since));
                let limit = 2 * rtt + UNREACHABLE_TIMEOUT;
                if next_ping < limit {
                    (next_ping, Action::Ping)
                } else {
                    (limit, Action::MarkUnreachable)
                }
            }
            (Stage::Waiting, false) => (UNREACHABLE_TIMEOUT, Action::MarkUnreachable),
            (Stage::Unreachable, true) => (2 * rtt + STREAM_TIMEOUT, Action::FailCallers),
            (Stage::Unreachable, false) => (DIAL_TIMEOUT, Action::FailCallers),
            (Stage::CallersFailed, _) => {
                (CONNECTION_TIMEOUT, Action::Close(CloseReason::Unanswered))
            }
        };
        (since + timeout, action)
    }
}

/// The queue of peers to probe, oldest first.
pub(super) struct Prober {
    queue: VecDeque<(Instant, PeerId)>,
    /// When `credit` is next raised to `PROBE_BURST`.
    refill_at: Instant,
    /// The probes that may be sent before `refill_at`.
    credit: usize,
    /// Whether the next refill is `URGENT_PROBE_BURST`.
    is_urgent: bool,
    /// The validator after which `ping_silent_validators` continues.
    last_pinged_id: PeerId,
}

impl Prober {
    pub fn new(local_id: PeerId, now: Instant) -> Self {
        Self {
            queue: VecDeque::new(),
            refill_at: now,
            credit: 0,
            is_urgent: false,
            last_pinged_id: local_id,
        }
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        let (due, _) = *self.queue.front()?;
        Some(if self.credit > 0 { due } else { due.max(self.refill_at) })
    }
}

impl Engine {
    /// Notes a datagram for the connection. Only an acknowledgement proves that both directions work.
    pub(super) fn record_reception(
        &mut self,
        key: ConnectionKey,
        feedback: Option<&Feedback>,
        now: Instant,
    ) {
        let connection = &mut self.connections[key];
        let liveness = &mut connection.liveness;
        liveness.first_received_at.get_or_insert(now);
        liveness.received_at = now;
        let was_unreachable = liveness.stage >= Stage::Unreachable;
        if let Some(feedback) = feedback {
            let outstanding_bytes = feedback.in_flight_bytes as usize + connection.backlog_bytes;
            liveness.is_awaiting_quic = outstanding_bytes > 0;
            liveness.unanswered_bytes = match outstanding_bytes {
                0 => 0,
                _ => liveness.unanswered_bytes.max(outstanding_bytes),
            };
            self.record_answer(key, now);
        } else if was_unreachable && now >= liveness.pinged_at + MIN_PING_SPACING {
            connection.send_ping(now);
        }
    }

    /// Notes an acknowledgement of QUIC packets or of a batch.
    pub(super) fn record_answer(&mut self, key: ConnectionKey, now: Instant) {
        let connection = &mut *self.connections[key];
        let liveness = &mut connection.liveness;
        let has_batches = connection.session.as_ref().is_some_and(|s| s.has_batches_in_flight());
        liveness.unanswered_since = (liveness.is_awaiting_quic || has_batches).then_some(now);
        liveness.stage = Stage::Waiting;
        if connection.is_established {
            self.prefer_connection(key);
            self.handle_peer_answered(key, now);
        }
    }

    pub(super) fn handle_peer_answered(&mut self, key: ConnectionKey, now: Instant) {
        if let Some(id) = self.get_primary_peer(key)
            && self.mark_reachable(key, id, now)
        {
            let prober = &mut self.prober;
            prober.credit = (prober.credit + PROBE_BURST).min(prober.queue.len());
        }
    }

    pub(super) fn get_usage(&self, key: ConnectionKey) -> Usage {
        let streams = &self.connections[key].streams;
        if streams.iter().any(|(_, stream_key)| !self.streams[*stream_key].is_dormant) {
            Usage::Active
        } else if streams.is_empty() && self.should_close_when_idle(key) {
            Usage::Expendable
        } else {
            Usage::Idle
        }
    }

    /// Takes the connection's next action if it is due.
    pub(super) fn check_liveness(&mut self, key: ConnectionKey, now: Instant) {
        let usage = self.get_usage(key);
        let connection = &mut self.connections[key];
        let next_action = connection.get_next_action(usage);
        let Some((_, action)) = next_action.filter(|(deadline, _)| *deadline <= now) else {
            return;
        };
        match action {
            Action::Ping => connection.send_ping(now),
            Action::MarkUnreachable => {
                connection.liveness.stage = Stage::Unreachable;
                connection.path.record_outage(now);
                connection.send_ping(now);
                if let Some(id) = self.get_primary_peer(key) {
                    self.mark_unreachable(id, now);
                }
            }
            Action::FailCallers => {
                connection.liveness.stage = Stage::CallersFailed;
                let is_established = connection.is_established;
                match self.get_primary_peer(key) {
                    Some(id) => {
                        self.fail_streams(key, &Error::Unreachable(id));
                        self.wake_peer_waiters(key);
                        if is_established && !self.is_mesh_peer(&id) {
                            self.close_connection(key, CloseReason::Unanswered, now);
                        }
                    }
                    None => self.close_connection(key, CloseReason::Unanswered, now),
                }
            }
            // The peer's answer may be among them. A new handshake would only lengthen that queue.
            Action::Close(_) if self.has_unread_datagrams && connection.is_handshake_running() => {
                let liveness = &mut connection.liveness;
                (liveness.used_at, liveness.first_received_at) = (now, Some(now));
            }
            Action::Close(reason) => self.close_connection(key, reason, now),
        }
    }

    /// Notes an answer on the peer's connection `key`, and returns whether it was unreachable.
    pub(super) fn mark_reachable(&mut self, key: ConnectionKey, id: PeerId, now: Instant) -> bool {
        let Some(peer) = self.peers.get_mut(&id.0) else { return false };
        peer.answered_at = Some(now);
        let (was_unreachable, rtt) = (peer.is_unreachable, self.connections[key].quic.rtt());
        if was_unreachable {
            peer.waiters.wake_all();
        }
        self.peers.update_status(&id.0, |status| {
            (status.rtt, status.is_unreachable) = (Some(rtt), false)
        });
        was_unreachable
    }

    pub(super) fn mark_unreachable(&mut self, id: PeerId, now: Instant) {
        if let Some(peer) = self.peers.get_mut(&id.0) {
            if !peer.is_unreachable {
                peer.unreachable_at = now;
            }
            peer.became_unreachable.notify_waiters();
        }
        self.peers.update_status(&id.0, |status| status.is_unreachable = true);
        self.queue_probe(id, now);
    }

    /// Returns a future for the next time that `id` becomes unreachable, unless the peer is unknown.
    pub fn watch_unreachable(&self, id: &PeerId) -> Option<OwnedNotified> {
        Some(self.peers.get(&id.0)?.became_unreachable.clone().notified_owned())
    }

    pub(super) fn queue_probe(&mut self, id: PeerId, now: Instant) {
        if let Some(peer) = self.peers.get_mut(&id.0)
            && !std::mem::replace(&mut peer.is_in_probe_queue, true)
        {
            self.prober.queue.push_back((now + PROBE_INTERVAL, id));
        }
    }

    /// Pings the next `max_count` validators whose connections have been silent for `PING_INTERVAL`.
    ///
    /// They take turns in key order, which is unrelated to their indices and locations.
    pub fn ping_silent_validators(&mut self, max_count: usize) {
        let (now, cursor) = (get_now(), self.prober.last_pinged_id.0);
        let silent: Vec<_> = (self.peers.list_validators_after(cursor))
            .filter_map(|(id, peer)| Some((PeerId(id), peer.connection?)))
            .filter(|&(_, key)| self.connections[key].is_silent(now))
            .take(max_count)
            .collect();
        for (id, key) in silent {
            self.prober.last_pinged_id = id;
            self.connections[key].send_ping(now);
            self.mark_dirty(key);
        }
    }

    pub fn ping_if_silent(&mut self, id: &PeerId) {
        let (now, connection) = (get_now(), self.peers.get(&id.0).and_then(|peer| peer.connection));
        if let Some(key) = connection.filter(|&key| self.connections[key].is_silent(now)) {
            self.connections[key].send_ping(now);
            self.mark_dirty(key);
        }
    }

    pub fn raise_probe_limit(&mut self) {
        self.prober.is_urgent = !self.prober.queue.is_empty();
    }

    pub(super) fn send_due_probes(&mut self, now: Instant) {
        while self.prober.get_deadline().is_some_and(|deadline| deadline <= now)
            && let Some((_, id)) = self.prober.queue.pop_front()
        {
            let Some(peer) = self.peers.get_mut(&id.0) else { continue };
            peer.is_in_probe_queue = false;
            match peer.connection {
                Some(_) if !peer.is_unreachable => continue,
                // A ping also revives an unanswered handshake, at no cost in cryptography.
                Some(key) => {
                    self.connections[key].send_ping(now);
                    self.mark_dirty(key);
                }
                None if peer.is_validator || now < peer.needed_at + CONNECTION_TIMEOUT => {
                    self.dial(id, now);
                }
                None => {
                    self.peers.remove(&id.0);
                    continue;
                }
            }
            let prober = &mut self.prober;
            if now >= prober.refill_at {
                let is_urgent = std::mem::take(&mut prober.is_urgent);
                let burst = if is_urgent { URGENT_PROBE_BURST } else { PROBE_BURST };
                prober.credit = prober.credit.max(burst);
                prober.refill_at = now + PROBE_INTERVAL;
            }
            prober.credit -= 1;
            self.queue_probe(id, now);
        }
    }
}
