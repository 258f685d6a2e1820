//! Carries the messages of the rounds. A leader sends three to every voter and receives three, so they
//! travel as calls, which need no task, timer or stream each. See `journal/slow-leaders.md`.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use coreguard_ledger::MAX_REQUEST_LEN;
use coreguard_network::{CallOutcome, IncomingCall, PeerDetails, TrafficClass};
use coreguard_protocol::{Reason, Refusal, messages::kind};
use coreguard_request::{Method, call_short, format::Raw};
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::{Instant, sleep_until, timeout};

use super::{Command, Ledger};
use crate::{limits::PeerEntry, timing::MESSAGE_TIMEOUT};

/// The least time before an overdue call is repeated. A stalled leader makes all calls to it overdue.
const REPEAT_INTERVAL: Duration = Duration::from_millis(150);
/// After this many calls a message uses a stream, which also notices a dead peer.
const MAX_CALL_COUNT: u8 = 3;
/// The calls of one peer that may wait for the driver. A further one is dropped.
const MAX_QUEUED_CALL_COUNT: usize = 4;

/// A request of CE 226 without a reply.
struct Delivery;

impl Method for Delivery {
    const KIND: u8 = kind::LEDGER;
    type Request = Raw<MAX_REQUEST_LEN>;
    type Reply = ();
}

/// Counts a call against its sender until it is dropped.
pub struct QueuedCall(PeerEntry<AtomicUsize>);

impl Drop for QueuedCall {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Ledger {
    /// Acknowledges `call` once its message is in the driver's queue.
    pub fn handle_call(&self, call: IncomingCall) {
        let Some([request]) = call.split_messages() else {
            return call.refuse(Refusal::from(Reason::Malformed).to_stream_code());
        };
        let queued = QueuedCall(self.call_counts.get_or_insert_with(call.peer, Default::default));
        if queued.0.fetch_add(1, Ordering::Relaxed) < MAX_QUEUED_CALL_COUNT {
            // The channel closes only at shutdown.
            let _ = self.commands.send(Command::Deliver(call.peer.0, request, Box::new(queued)));
            call.acknowledge();
        }
    }

    /// Sends `request` to each of `peers`. A message that is lost even so costs a timeout of its round.
    pub(super) async fn deliver_request(self: Arc<Self>, request: Bytes, peers: Vec<PeerDetails>) {
        let _ = timeout(MESSAGE_TIMEOUT, self.send_until_acknowledged(request, &peers)).await;
    }

    async fn send_until_acknowledged(&self, request: Bytes, peers: &[PeerDetails]) {
        let endpoint = &self.handles.peers.endpoint;
        // A leader's broadcast yields to the bundles of the core that it guarantees.
        let class = if peers.len() > 1 { TrafficClass::Shards } else { TrafficClass::Critical };
        let (mut calls, messages) = (endpoint.create_call_set(kind::LEDGER), [request]);
        let (mut streams, mut call_counts) = (FuturesUnordered::new(), vec![0; peers.len()]);
        // By index in `peers`.
        let (mut unsent, mut awaited) = (BTreeSet::from_iter(0..peers.len()), BTreeSet::new());
        let mut send_time = Instant::now();
        while !(unsent.is_empty() && awaited.is_empty() && streams.is_empty()) {
            if !unsent.is_empty() && Instant::now() >= send_time {
                send_time = Instant::now() + REPEAT_INTERVAL;
                for index in std::mem::take(&mut unsent) {
                    let peer = &peers[index];
                    call_counts[index] += 1;
                    if call_counts[index] <= MAX_CALL_COUNT
                        && calls.send(index as u16, &peer.id, class, &messages)
                    {
                        awaited.insert(index);
                    } else {
                        streams.push(call_short::<Delivery>(endpoint, peer, class, &messages[0]));
                    }
                }
            }
            tokio::select! {
                biased;
                outcomes = calls.receive() => {
                    for (tag, outcome) in outcomes {
                        let (index, is_overdue) = (tag.into(), outcome == CallOutcome::Overdue);
                        if awaited.remove(&index) && is_overdue {
                            unsent.insert(index);
                        } else if !is_overdue {
                            unsent.remove(&index);
                        }
                    }
                }
                Some(_) = streams.next() => {}
                () = sleep_until(send_time), if !unsent.is_empty() => {}
            }
        }
    }
}
