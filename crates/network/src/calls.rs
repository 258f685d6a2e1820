//! Calls: a short request to a validator and its reply, without a stream.
//!
//! A stream costs a task, timers and two acknowledgements. A call is only the datagrams of its
//! request and one datagram back. Nothing is acknowledged or retransmitted: the caller learns that a
//! reply is overdue, and repeats the request on a stream if it still needs the reply. The messages
//! are those of the same stream kind. See `journal/datagram-calls.md`.

use std::{future::poll_fn, pin::Pin, sync::Arc, task::Poll};

use bytes::{Buf, BufMut, Bytes};
use tokio::time::{Instant, Sleep, sleep_until};

use crate::{
    PeerId, TrafficClass,
    batch::{MAX_REPLY_LEN, MAX_REQUEST_LEN},
    engine::{AcceptedCall, CallSetKey, EngineHandle, Responder},
    interceptor::{Interception, Interceptor},
    stream::PREFIX_LEN,
};

/// Calls of one stream kind whose outcomes one task awaits. Dropping it discards the unsent ones.
pub struct CallSet {
    engine: Arc<EngineHandle>,
    interceptor: Option<Arc<dyn Interceptor>>,
    key: CallSetKey,
    kind: u8,
    timer: Pin<Box<Sleep>>,
}

/// What became of a call.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CallOutcome {
    /// The peer's only message.
    Reply(Bytes),
    /// The code with which the peer would have reset a stream.
    Refused(u64),
    /// The request or the reply may be lost. One of the other outcomes can still follow.
    Overdue,
}

/// A validator's call. Dropping it sends nothing.
pub struct IncomingCall {
    /// The authenticated caller.
    pub peer: PeerId,
    /// The stream kind.
    pub kind: u8,
    request: Bytes,
    engine: Arc<EngineHandle>,
    interception: Option<Interception>,
    responder: Responder,
    answer: Option<Result<Bytes, u64>>,
}

impl CallSet {
    pub(crate) fn new(
        engine: Arc<EngineHandle>,
        interceptor: Option<Arc<dyn Interceptor>>,
        kind: u8,
    ) -> Self {
        let key = engine.lock().insert_call_set(TrafficClass::Background);
        Self { engine, interceptor, key, kind, timer: Box::pin(sleep_until(Instant::now())) }
    }

    /// Queues a call with `messages` to `peer`, whose outcomes will carry `tag`. It takes `class`
    /// unless earlier calls of the set are still queued.
    ///
    /// Returns `false` if the request needs a stream: because it exceeds 12 KiB, because `peer` is not
    /// a connected validator with calls, or because the uplink is congested.
    #[must_use]
    pub fn send(&self, tag: u16, peer: &PeerId, class: TrafficClass, messages: &[Bytes]) -> bool {
        self.try_send(Some(tag), peer, class, messages).is_some()
    }

    /// As [`Self::send`], for a request that has no reply and may be lost.
    pub fn notify(&self, peer: &PeerId, class: TrafficClass, messages: &[Bytes]) {
        self.try_send(None, peer, class, messages);
    }

    fn try_send(
        &self,
        tag: Option<u16>,
        peer: &PeerId,
        class: TrafficClass,
        messages: &[Bytes],
    ) -> Option<()> {
        let is_valid_len = |len| (1..=MAX_REQUEST_LEN).contains(&len).then_some(len);
        let len = is_valid_len(messages.iter().map(|message| PREFIX_LEN + message.len()).sum())?;
        let connection = self.engine.lock().find_call_connection(peer)?;
        let interception = (self.interceptor.clone())
            .map(|interceptor| Interception::new(interceptor, *peer, self.kind, true));
        let mut request = Vec::with_capacity(len);
        for (index, message) in messages.iter().enumerate() {
            let message = match &interception {
                Some(interception) => &interception.intercept(index, message.clone())?,
                None => message,
            };
            request.put_u32_le(message.len() as u32);
            request.put_slice(message);
        }
        is_valid_len(request.len())?;
        self.engine.lock().queue_call((self.key, tag), connection, (self.kind, class), request)
    }

    /// Waits for at least one outcome, and returns all with their tags. It is cancel-safe.
    pub async fn receive(&mut self) -> Vec<(u16, CallOutcome)> {
        poll_fn(|context| {
            loop {
                let timeout = match self.engine.lock().poll_outcomes(context, self.key) {
                    Ok(outcomes) => return Poll::Ready(outcomes),
                    Err(None) => return Poll::Pending,
                    Err(Some(timeout)) => Instant::from(timeout),
                };
                if self.timer.deadline() != timeout {
                    self.timer.as_mut().reset(timeout);
                }
                std::task::ready!(self.timer.as_mut().poll(context));
            }
        })
        .await
    }

    /// Reports that a peer has answered on a stream but not the call before it. After many such
    /// losses, the endpoint refuses calls for a while, so that streams adapt its rate.
    pub fn record_loss(&self) {
        self.engine.lock().record_call_loss(self.key);
    }
}

impl Drop for CallSet {
    fn drop(&mut self) {
        self.engine.lock().remove_call_set(self.key);
    }
}

impl IncomingCall {
    pub(crate) fn new(
        engine: Arc<EngineHandle>,
        interceptor: Option<Arc<dyn Interceptor>>,
        AcceptedCall { responder, peer, kind, request }: AcceptedCall,
    ) -> Self {
        let interception = interceptor.map(|hook| Interception::new(hook, peer, kind, false));
        Self { peer, kind, request, engine, interception, responder, answer: None }
    }

    /// Returns the messages of the request, unless it is malformed or has not exactly `N`.
    pub fn split_messages<const N: usize>(&self) -> Option<[Bytes; N]> {
        let (mut rest, mut messages) = (self.request.clone(), [const { Bytes::new() }; N]);
        for message in &mut messages {
            let len = rest.try_get_u32_le().ok()? as usize;
            *message = (len <= rest.len()).then(|| rest.split_to(len))?;
            self.interception.iter().for_each(|interception| interception.observe(message));
        }
        rest.is_empty().then_some(messages)
    }

    /// Sends `message`, unless it exceeds about 1,100 bytes. Returns whether it was queued.
    pub fn reply(mut self, message: Bytes) -> bool {
        let message = match &self.interception {
            Some(interception) => interception.intercept(0, message),
            None => Some(message),
        };
        self.answer = message.filter(|message| message.len() <= MAX_REPLY_LEN).map(Ok);
        self.answer.is_some()
    }

    /// Sends an empty reply, where a stream would end without a message.
    pub fn acknowledge(mut self) {
        self.answer = Some(Ok(Bytes::new()));
    }

    /// Tells the caller `code`.
    pub fn refuse(mut self, code: u64) {
        self.answer = Some(Err(code));
    }
}

impl Drop for IncomingCall {
    fn drop(&mut self) {
        self.engine.lock().answer_call(self.responder, self.answer.take());
    }
}
