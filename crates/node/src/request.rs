//! An incoming stream, and the error with which its handler refuses it.

use std::{fmt::Display, marker::PhantomData, sync::Arc};

use bytes::Bytes;
use coreguard_network::{Incoming, PeerId, ReceiveHalf, SHORT_QUEUE_BYTES, SendHalf, TrafficClass};
use coreguard_protocol::{
    GuaranteeError, PackageError, Reason, Refusal,
    codec::{self, Decode, DecodeError, Encode},
};
use coreguard_request::{CallError, Method, ReplyOf, RequestOf, format::Format, to_refusal};
use tokio::time::{error::Elapsed, timeout};

use crate::{
    limits::{MemoryBudget, MemoryPermit, Transfer},
    timing::{MESSAGE_TIMEOUT, PART_TIMEOUT},
};

/// A client has `PART_TIMEOUT` to read each part of this length, which takes 35 kbit/s.
pub const PART_LEN: usize = 128 << 10;

pub struct Request {
    pub peer: PeerId,
    pub is_validator: bool,
    pub kind: u8,
    pub sender: SendHalf,
    pub receiver: ReceiveHalf,
    /// Whether a budget covers the reply. Otherwise it counts against the connection's buffer limit.
    pub is_reply_reserved: bool,
    pub transfer: Arc<Transfer>,
    /// The bytes of the reply that the transport has taken so far.
    sent_len: usize,
}

impl Request {
    pub fn new(Incoming { peer, is_validator, kind, stream }: Incoming) -> Self {
        let (mut sender, receiver) = stream.split();
        sender.set_class(if is_validator { TrafficClass::Critical } else { TrafficClass::Reads });
        Self {
            peer,
            is_validator,
            kind,
            sender,
            receiver,
            is_reply_reserved: false,
            transfer: Arc::default(),
            sent_len: 0,
        }
    }

    /// Receives the next message, which stays charged to the connection until the request ends.
    pub async fn receive_bytes(&mut self, max_len: usize) -> Result<Bytes, RequestError> {
        self.receiver.set_charging(true);
        let message = timeout(MESSAGE_TIMEOUT, self.receiver.receive(max_len)).await;
        self.receiver.set_charging(false);
        Ok(message??)
    }

    /// Charges `len` bytes of `budget` to the peer.
    pub async fn reserve_memory(
        &self,
        budget: &MemoryBudget,
        len: usize,
    ) -> Result<MemoryPermit, Reason> {
        timeout(MESSAGE_TIMEOUT, budget.acquire(self.peer, len))
            .await
            .map_err(|_| Reason::Overloaded)
    }

    /// Receives the next message, after charging its announced length to the peer.
    pub async fn receive_reserved(
        &mut self,
        budget: &MemoryBudget,
        max_len: usize,
    ) -> Result<(Bytes, MemoryPermit), RequestError> {
        let len = timeout(MESSAGE_TIMEOUT, self.receiver.receive_len(max_len)).await??;
        let permit = self.reserve_memory(budget, len).await?;
        Ok((timeout(MESSAGE_TIMEOUT, self.receiver.read_exact(len)).await??, permit))
    }

    /// Receives and decodes the next message.
    pub async fn receive<T: Decode + Encode>(&mut self, max_len: usize) -> Result<T, RequestError> {
        Ok(codec::decode(&self.receive_bytes(max_len).await?)?)
    }

    /// Waits for the peer to finish its direction of the stream.
    pub async fn receive_end(&mut self) -> Result<(), RequestError> {
        Ok(timeout(MESSAGE_TIMEOUT, self.receiver.receive_end()).await??)
    }

    /// Receives and decodes the request's last message.
    pub async fn receive_last<T: Decode + Encode>(
        &mut self,
        max_len: usize,
    ) -> Result<T, RequestError> {
        let message = self.receive(max_len).await?;
        self.receive_end().await?;
        Ok(message)
    }

    pub async fn send_all(
        &mut self,
        messages: impl IntoIterator<Item = Bytes>,
    ) -> Result<(), RequestError> {
        let messages = Vec::from_iter(messages);
        let len = messages.iter().map(Bytes::len).sum::<usize>();
        if !self.is_validator && !self.is_reply_reserved {
            self.sender.charge_reply(self.sent_len.min(SHORT_QUEUE_BYTES) + len);
        }
        let has_parts = match self.is_validator {
            true => self.is_reply_reserved && len > SHORT_QUEUE_BYTES,
            false => len > PART_LEN,
        };
        if !has_parts {
            self.sent_len += len;
            return Ok(timeout(MESSAGE_TIMEOUT, self.sender.send_all(messages)).await??);
        }
        for message in messages {
            self.begin_message(message.len()).await?;
            for part in message.chunks(PART_LEN) {
                self.write_part(message.slice_ref(part)).await?;
            }
        }
        Ok(())
    }

    /// Starts a message of `len` bytes, which follow through [`Self::write_part`].
    pub async fn begin_message(&mut self, len: usize) -> Result<(), RequestError> {
        Ok(timeout(MESSAGE_TIMEOUT, self.sender.begin_message(len)).await??)
    }

    pub async fn write_part(&mut self, part: Bytes) -> Result<(), RequestError> {
        let len = part.len();
        timeout(PART_TIMEOUT, self.sender.write(part)).await??;
        self.sent_len += len;
        // The transport takes the first parts whether or not the peer reads.
        self.transfer.record_progress(len.min(self.sent_len.saturating_sub(SHORT_QUEUE_BYTES)));
        Ok(())
    }

    /// Sends `messages` and finishes the stream.
    pub async fn reply_all(
        &mut self,
        messages: impl IntoIterator<Item = Bytes>,
    ) -> Result<(), RequestError> {
        self.send_all(messages).await?;
        self.sender.finish();
        Ok(())
    }

    /// Sends one message and finishes the stream.
    pub async fn reply(&mut self, message: &impl Encode) -> Result<(), RequestError> {
        self.reply_all([codec::encode(message)]).await
    }

    pub fn refuse(mut self, refusal: Refusal) {
        self.sender.reset(refusal.to_stream_code());
        self.receiver.stop(refusal.to_stream_code());
    }
}

/// A [`Request`] whose kind is that of method `M`.
pub struct Call<'a, M> {
    pub request: &'a mut Request,
    method: PhantomData<M>,
}

impl<'a, M: Method> Call<'a, M> {
    pub fn new(request: &'a mut Request) -> Self {
        Self { request, method: PhantomData }
    }

    /// Receives the whole request, which stays charged to the connection until it ends.
    pub async fn receive(&mut self) -> Result<RequestOf<M>, RequestError> {
        self.receive_limited(usize::MAX).await
    }

    /// As [`Self::receive`], with a `max_len` below the method's limit.
    pub async fn receive_limited(&mut self, max_len: usize) -> Result<RequestOf<M>, RequestError> {
        self.request.receiver.set_charging(true);
        let receive = M::Request::receive(&mut self.request.receiver, max_len);
        let value = timeout(MESSAGE_TIMEOUT, receive).await??;
        self.request.receive_end().await?;
        Ok(value)
    }

    /// Sends some of several replies.
    pub async fn send_all(&mut self, replies: &[ReplyOf<M>]) -> Result<(), RequestError> {
        self.request.send_all(Vec::from_iter(replies.iter().flat_map(M::Reply::encode))).await
    }

    /// Ends the stream after the replies so far.
    pub fn finish(self) {
        self.request.sender.finish();
    }

    /// Sends the only reply.
    pub async fn reply(self, reply: &ReplyOf<M>) -> Result<(), RequestError> {
        self.request.reply_all(M::Reply::encode(reply)).await
    }
}

/// Why an exchange with a peer failed, as the refusal that describes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(transparent)]
pub struct RequestError(#[from] pub Refusal);

impl RequestError {
    /// Logs a failure of this machine. The peer learns only that it was local.
    pub fn from_local(error: impl Display) -> Self {
        tracing::error!(%error, "local failure");
        Reason::LocalFailure.into()
    }
}

impl From<Reason> for RequestError {
    fn from(reason: Reason) -> Self {
        Self(reason.into())
    }
}

impl From<CallError> for RequestError {
    fn from(error: CallError) -> Self {
        Self(error.into())
    }
}

impl From<DecodeError> for RequestError {
    fn from(error: DecodeError) -> Self {
        Self(error.into())
    }
}

impl From<PackageError> for RequestError {
    fn from(error: PackageError) -> Self {
        Self(error.into())
    }
}

impl From<GuaranteeError> for RequestError {
    fn from(error: GuaranteeError) -> Self {
        Self(error.into())
    }
}

impl From<Elapsed> for RequestError {
    fn from(_: Elapsed) -> Self {
        Reason::Timeout.into()
    }
}

impl From<coreguard_network::Error> for RequestError {
    fn from(error: coreguard_network::Error) -> Self {
        Self(to_refusal(error))
    }
}

impl From<coreguard_store::Error> for RequestError {
    fn from(error: coreguard_store::Error) -> Self {
        use std::io::ErrorKind::{QuotaExceeded, StorageFull};

        use coreguard_store::Error::*;
        match error {
            Damaged { .. } | NoShard { .. } => Reason::NotFound.into(),
            Expired { .. } => Reason::Expired.into(),
            IndexIncomplete => Reason::NotSynced.into(),
            SegmentOutOfRange { .. } => Reason::IndexOutOfRange.into(),
            Io { ref source, .. } if matches!(source.kind(), StorageFull | QuotaExceeded) => {
                tracing::error!(%error, "the disk is full");
                Reason::DiskFull.into()
            }
            error => Self::from_local(error),
        }
    }
}
