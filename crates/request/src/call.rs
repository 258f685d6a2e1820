//! The initiator's side of a [`Method`]. The caller applies any timeout.
//!
//! An idle connection sends nothing, so only a request reveals that its peer has restarted or closed
//! it. A request that loses its connection before the first reply is therefore sent once more, on a
//! new connection. A method must tolerate that repetition.

use std::marker::PhantomData;

use bytes::Bytes;
use coreguard_network::{Endpoint, Error, PeerDetails, ReceiveHalf, Stream, TrafficClass};
use coreguard_protocol::{Reason, Refusal, codec::DecodeError};
use futures::FutureExt;
use tokio::time::error::Elapsed;

use crate::{Method, ReplyOf, RequestOf, format::Format};

/// Why one request to one peer failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum CallError {
    #[error("refused: {0}")]
    Refused(Refusal),
    #[error(transparent)]
    Transport(Error),
    #[error("the request timed out")]
    Timeout,
    #[error(transparent)]
    Decode(#[from] DecodeError),
}

impl CallError {
    /// Returns whether the peer lacks the stream kind, as an earlier release may.
    pub fn is_unsupported(&self) -> bool {
        matches!(self, Self::Refused(refusal) if refusal.reason == Reason::Unsupported)
    }
}

/// The replies to a request that has been sent.
pub struct Replies<M> {
    receiver: ReceiveHalf,
    /// Present while the request may be sent again.
    request: Option<Box<Request>>,
    method: PhantomData<M>,
}

struct Request {
    endpoint: Endpoint,
    peer: PeerDetails,
    class: TrafficClass,
    messages: Vec<Bytes>,
    is_dormant: bool,
}

/// Sends `request` to `peer`, and returns the only reply.
pub async fn call<M: Method>(
    endpoint: &Endpoint,
    peer: &PeerDetails,
    class: TrafficClass,
    request: &RequestOf<M>,
) -> Result<ReplyOf<M>, CallError> {
    start_call::<M>(endpoint, peer, class, request).await?.receive_last(usize::MAX).await
}

/// Sends `request` to `peer`, for a caller that expects several replies or knows their length.
pub async fn start_call<M: Method>(
    endpoint: &Endpoint,
    peer: &PeerDetails,
    class: TrafficClass,
    request: &RequestOf<M>,
) -> Result<Replies<M>, CallError> {
    let (endpoint, peer) = (endpoint.clone(), peer.clone());
    let messages = M::Request::encode(request).collect();
    let request = Box::new(Request { endpoint, peer, class, messages, is_dormant: false });
    match request.send::<M>().await {
        Err(CallError::Transport(Error::ConnectionLost(_))) => request.send().boxed().await,
        replies => Ok(Replies { request: Some(request), ..replies? }),
    }
}

/// As [`call`], on a stream from [`Endpoint::open_short`], and without a repetition.
pub async fn call_short<M: Method>(
    endpoint: &Endpoint,
    peer: &PeerDetails,
    class: TrafficClass,
    request: &RequestOf<M>,
) -> Result<ReplyOf<M>, CallError> {
    let messages = Vec::from_iter(M::Request::encode(request));
    let len = messages.iter().map(Bytes::len).sum();
    let stream = endpoint.open_short(peer, M::KIND, class, len).await?;
    send_request::<M>(stream, messages.into_iter()).await?.receive_last(usize::MAX).await
}

async fn send_request<M>(
    stream: Stream,
    messages: impl Iterator<Item = Bytes>,
) -> Result<Replies<M>, CallError> {
    let (mut sender, receiver) = stream.split();
    sender.send_all(messages).await?;
    sender.finish();
    Ok(Replies { receiver, request: None, method: PhantomData })
}

impl Request {
    async fn send<M: Method>(&self) -> Result<Replies<M>, CallError> {
        let stream = self.endpoint.open(&self.peer, M::KIND, self.class).await?;
        let mut replies = send_request(stream, self.messages.iter().cloned()).await?;
        if self.is_dormant {
            replies.set_dormant(true);
        }
        Ok(replies)
    }
}

impl<M: Method> Replies<M> {
    /// See [`ReceiveHalf::set_dormant`].
    pub fn set_dormant(&mut self, is_dormant: bool) {
        self.receiver.set_dormant(is_dormant);
        self.request.iter_mut().for_each(|request| request.is_dormant = is_dormant);
    }

    /// Receives the next reply. `max_len` can lower the method's limit on each message.
    pub async fn receive(&mut self, max_len: usize) -> Result<ReplyOf<M>, CallError> {
        loop {
            let reply = M::Reply::receive(&mut self.receiver, max_len).await;
            match (reply, self.request.take()) {
                (Err(CallError::Transport(Error::ConnectionLost(_))), Some(request)) => {
                    *self = request.send().boxed().await?;
                }
                (reply, _) => return reply,
            }
        }
    }

    /// As [`Self::receive`], and fails unless the stream then ends.
    pub async fn receive_last(mut self, max_len: usize) -> Result<ReplyOf<M>, CallError> {
        let reply = self.receive(max_len).await?;
        self.receive_end().await?;
        Ok(reply)
    }

    /// Returns the stream, for a caller that does not know the number of replies.
    pub fn into_receiver(self) -> ReceiveHalf {
        self.receiver
    }

    /// Fails unless the stream ends here.
    pub async fn receive_end(mut self) -> Result<(), CallError> {
        Ok(self.receiver.receive_end().await?)
    }
}

impl From<Error> for CallError {
    fn from(error: Error) -> Self {
        find_refusal(&error).map_or(Self::Transport(error), Self::Refused)
    }
}

impl From<Elapsed> for CallError {
    fn from(_: Elapsed) -> Self {
        Self::Timeout
    }
}

/// The peer's refusal, or else the reason that describes the error best.
impl From<CallError> for Refusal {
    fn from(error: CallError) -> Self {
        match error {
            CallError::Refused(refusal) => refusal,
            CallError::Transport(error) => to_refusal(error),
            CallError::Timeout => Reason::Timeout.into(),
            CallError::Decode(error) => error.into(),
        }
    }
}

/// Returns the refusal with which the peer ended the stream, if it gave one.
pub fn find_refusal(error: &Error) -> Option<Refusal> {
    match *error {
        Error::Reset(code) | Error::Stopped(code) => Refusal::from_stream_code(code),
        _ => None,
    }
}

/// Returns the peer's refusal, or else the reason that describes `error` best.
pub fn to_refusal(error: Error) -> Refusal {
    find_refusal(&error).unwrap_or_else(|| {
        Refusal::from(match error {
            Error::MessageTooLarge { .. } => Reason::Oversize,
            Error::UnexpectedEnd | Error::UnexpectedData => Reason::Malformed,
            Error::Unreachable(_)
            | Error::ConnectionLost(_)
            | Error::Reset(_)
            | Error::Stopped(_) => Reason::Timeout,
            _ => Reason::LocalFailure,
        })
    })
}
