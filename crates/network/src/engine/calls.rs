//! Queues, sends and delivers [calls](crate::CallSet). They bypass a connection's streams, timers and
//! window, so that each touches only its session.

use std::{
    collections::{BTreeSet, VecDeque},
    task::{Context, Poll, Waker},
    time::{Duration, Instant},
};

use bytes::Bytes;
use quinn_proto::Transmit;
use slotmap::SlotMap;

use super::{CallSetKey, ConnectionKey, Engine, Wakers, get_now, sending::Sender, wake};
use crate::{
    CallOutcome, PeerId, TrafficClass,
    batch::{Frame, RequestInfo, SentCall},
    scheduler::Position,
};

/// Calls give the uplink no feedback, so they need at least this share of the configured rate to be
/// known as safe. Below it, streams measure whether the rate can rise.
const MIN_RATE_FRACTION: f64 = 0.5;
/// A set that has lost more than one call in this many, and more than `MAX_RANDOM_LOSS_COUNT`,
/// has met congestion.
const CONGESTION_DIVISOR: usize = 8;
const MAX_RANDOM_LOSS_COUNT: usize = 2;
/// How long streams then replace all calls.
const CONGESTION_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct CallState {
    sets: SlotMap<CallSetKey, SetState>,
    /// Bounded by each session's limit on the calls that it serves.
    accepted: Vec<AcceptedCall>,
    pub accept_wakers: Wakers,
    unsent_answers: VecDeque<(Responder, Result<Bytes, u64>)>,
    congested_until: Option<Instant>,
}

struct SetState {
    class: TrafficClass,
    /// The set is in the scheduler while `queue` is not empty.
    position: Position,
    queue: VecDeque<QueuedCall>,
    /// When each unanswered call becomes overdue, with its tag.
    timeouts: BTreeSet<(Instant, u16)>,
    outcomes: Vec<(u16, CallOutcome)>,
    call_count: usize,
    lost_count: usize,
    waker: Option<Waker>,
}

struct QueuedCall {
    connection: ConnectionKey,
    /// `None` if no reply is expected.
    tag: Option<u16>,
    info: RequestInfo,
    request: Vec<u8>,
    sent_len: usize,
}

/// Identifies an accepted call, for [`Engine::answer_call`].
#[derive(Clone, Copy)]
pub(crate) struct Responder {
    connection: ConnectionKey,
    call_id: u32,
}

pub(crate) struct AcceptedCall {
    pub responder: Responder,
    pub peer: PeerId,
    pub kind: u8,
    pub request: Bytes,
}

impl SetState {
    fn add_outcome(&mut self, tag: u16, outcome: CallOutcome) {
        self.outcomes.push((tag, outcome));
        wake(&mut self.waker);
    }
}

impl Engine {
    pub fn insert_call_set(&mut self, class: TrafficClass) -> CallSetKey {
        self.calls.sets.insert(SetState {
            class,
            position: self.scheduler.allocate_position(class),
            queue: VecDeque::new(),
            timeouts: BTreeSet::new(),
            outcomes: Vec::new(),
            call_count: 0,
            lost_count: 0,
            waker: None,
        })
    }

    pub fn remove_call_set(&mut self, key: CallSetKey) {
        if let Some(set) = self.calls.sets.remove(key) {
            self.scheduler.remove(set.class, set.position);
        }
    }

    pub fn has_calls(&self, id: &PeerId) -> bool {
        let key = self.peers.get(&id.0).and_then(|peer| peer.connection);
        let session = key.and_then(|key| self.connections[key].session.as_ref());
        session.is_some_and(|session| session.calls.is_some())
    }

    /// Returns the connection that can carry a call to `id` now.
    pub fn find_call_connection(&mut self, id: &PeerId) -> Option<ConnectionKey> {
        let (now, local_id) = (get_now(), self.settings.get_local_id());
        let min_rate = MIN_RATE_FRACTION * self.settings.get_config().get_link_rate();
        if self.calls.congested_until.is_some_and(|end| now < end)
            || self.uplink.get_allowed_rate() < min_rate
            || *id == local_id
        {
            return None;
        }
        let peer =
            self.peers.get(&id.0).filter(|peer| peer.is_validator && !peer.is_unreachable)?;
        let key = peer.connection?;
        let session = self.connections[key].get_usable_session(now)?;
        (session.calls.is_some() && !session.is_exhausted()).then_some(key)
    }

    /// Queues `request`, which is not empty and within the limit. Returns `None` if `connection` has ended.
    pub fn queue_call(
        &mut self,
        (key, tag): (CallSetKey, Option<u16>),
        connection: ConnectionKey,
        (kind, class): (u8, TrafficClass),
        request: Vec<u8>,
    ) -> Option<()> {
        let calls = self.connections.get_mut(connection)?.session.as_mut()?.calls.as_mut()?;
        let info = RequestInfo { call_id: calls.allocate_id(), kind, len: request.len() as u16 };
        let set = &mut self.calls.sets[key];
        if set.queue.is_empty() {
            (set.class, set.position) = (class, self.scheduler.allocate_position(class));
            self.scheduler.insert(class, set.position, Sender::Calls(key));
        }
        set.queue.push_back(QueuedCall { connection, tag, info, request, sent_len: 0 });
        set.call_count += 1;
        self.wake_driver();
        Some(())
    }

    pub fn record_call_loss(&mut self, key: CallSetKey) {
        let set = &mut self.calls.sets[key];
        set.lost_count += 1;
        if set.lost_count > MAX_RANDOM_LOSS_COUNT.max(set.call_count / CONGESTION_DIVISOR) {
            self.calls.congested_until = Some(get_now() + CONGESTION_TIMEOUT);
        }
    }

    /// Returns the set's new outcomes, or else when the next call becomes overdue.
    pub fn poll_outcomes(
        &mut self,
        context: &Context,
        key: CallSetKey,
    ) -> Result<Vec<(u16, CallOutcome)>, Option<Instant>> {
        let (set, now) = (&mut self.calls.sets[key], get_now());
        while let Some(&(_, tag)) = set.timeouts.first().filter(|(time, _)| *time <= now) {
            set.timeouts.pop_first();
            set.outcomes.push((tag, CallOutcome::Overdue));
        }
        if !set.outcomes.is_empty() {
            return Ok(std::mem::take(&mut set.outcomes));
        }
        set.waker = Some(context.waker().clone());
        Err(set.timeouts.first().map(|&(time, _)| time))
    }

    /// Writes the next datagrams of a set that the scheduler has popped to the empty `buffer`.
    pub(super) fn write_request(
        &mut self,
        key: CallSetKey,
        get_batch_packets: impl Fn(u16) -> usize,
        buffer: &mut Vec<u8>,
        now: Instant,
    ) -> Option<Transmit> {
        let set = &mut self.calls.sets[key];
        let (mut call, mut transmit) = (set.queue.pop_front()?, None);
        if let Some(connection) = self.connections.get_mut(call.connection)
            && let Some(session) = &mut connection.session
        {
            let mtu = connection.previous_mtu;
            let limits = (mtu.into(), get_batch_packets(mtu));
            call.sent_len =
                session.write_request((call.info, &call.request), call.sent_len, limits, buffer);
            if call.sent_len < call.request.len() {
                set.queue.push_front(call);
            } else if let Some((calls, tag)) = session.calls.as_mut().zip(call.tag) {
                let overdue_at = now + calls.get_timeout(connection.path.get_min_rtt());
                let id = call.info.call_id;
                calls.insert_sent(SentCall { id, set: key, tag, sent_at: now, overdue_at });
                set.timeouts.insert((overdue_at, tag));
                if set.timeouts.first() == Some(&(overdue_at, tag)) {
                    wake(&mut set.waker);
                }
            }
            transmit = Some(connection.describe_datagrams(buffer, mtu.into()));
        } else if let Some(tag) = call.tag {
            set.add_outcome(tag, CallOutcome::Overdue);
        }
        if !set.queue.is_empty() {
            self.scheduler.insert(set.class, set.position, Sender::Calls(key));
        }
        self.scheduler.record_sent(set.class, buffer.len());
        transmit.inspect(|transmit| self.record_call_transmission(transmit, now))
    }

    /// Writes the next reply or refusal to the empty `buffer`.
    pub(super) fn write_answer(&mut self, buffer: &mut Vec<u8>) -> Option<Transmit> {
        loop {
            let (Responder { connection, call_id }, answer) =
                self.calls.unsent_answers.pop_front()?;
            let Some(connection) = self.connections.get_mut(connection) else { continue };
            let Some(session) = &mut connection.session else { continue };
            let frame = match &answer {
                Ok(content) => Frame::Reply { call_id, content },
                &Err(code) => Frame::Refusal { call_id, code },
            };
            session.write_unacknowledged(frame, buffer);
            session.calls.iter_mut().for_each(|calls| calls.end_serving());
            let transmit = connection.describe_datagrams(buffer, buffer.len());
            self.record_call_transmission(&transmit, get_now());
            return Some(transmit);
        }
    }

    fn record_call_transmission(&mut self, transmit: &Transmit, now: Instant) {
        let wire_bytes = self.count_transmission(transmit);
        self.uplink.record_unacknowledged(wire_bytes, now);
    }

    /// `None` means that the datagram was dropped.
    pub(super) fn handle_request_part(
        &mut self,
        key: ConnectionKey,
        batch_number: u32,
        info: RequestInfo,
        offset: usize,
        content: &[u8],
    ) -> Option<()> {
        let connection = &mut *self.connections[key];
        let peer = connection.peer.filter(|id| {
            self.peers.get(&id.0).is_some_and(|peer| peer.is_validator)
                && !self.non_validators.contains(&key)
        })?;
        let calls = connection.session.as_mut()?.calls.as_mut()?;
        let request = calls.insert_request_part(batch_number, info, offset, content)?;
        let responder = Responder { connection: key, call_id: info.call_id };
        self.calls.accepted.push(AcceptedCall { responder, peer, kind: info.kind, request });
        self.calls.accept_wakers.wake_all();
        self.check_session(key);
        Some(())
    }

    /// `None` means that the datagram was dropped.
    pub(super) fn handle_call_end(
        &mut self,
        key: ConnectionKey,
        call_id: u32,
        outcome: CallOutcome,
        now: Instant,
    ) -> Option<()> {
        let call =
            self.connections[key].session.as_mut()?.calls.as_mut()?.remove_sent(call_id, now)?;
        let set = self.calls.sets.get_mut(call.set)?;
        set.timeouts.remove(&(call.overdue_at, call.tag));
        set.add_outcome(call.tag, outcome);
        Some(())
    }

    pub fn poll_accept_calls(&mut self, context: &Context) -> Poll<Option<Vec<AcceptedCall>>> {
        if self.is_closed {
            return Poll::Ready(None);
        }
        if self.calls.accepted.is_empty() {
            self.calls.accept_wakers.register(context.waker());
            return Poll::Pending;
        }
        Poll::Ready(Some(std::mem::take(&mut self.calls.accepted)))
    }

    /// Ends an accepted call with a reply or the code of a refusal, or silently.
    pub fn answer_call(&mut self, responder: Responder, answer: Option<Result<Bytes, u64>>) {
        if let Some(answer) = answer {
            self.calls.unsent_answers.push_back((responder, answer));
            self.wake_driver();
        } else if let Some(connection) = self.connections.get_mut(responder.connection)
            && let Some(calls) = connection.session.as_mut().and_then(|s| s.calls.as_mut())
        {
            calls.end_serving();
        }
    }
}
