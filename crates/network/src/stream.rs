//! Streams of length-prefixed messages.
//!
//! Receiving is cancel-safe: a call that is dropped and repeated loses no data. A sending call
//! queues all its data when first polled, so dropping it never truncates a message.

use std::{
    future::{pending, poll_fn},
    pin::pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use bytes::{Buf, Bytes, BytesMut};

use crate::{
    Error, Result, TrafficClass,
    engine::{Chunks, EngineHandle, StreamKey},
    interceptor::Interception,
};

pub(crate) const PREFIX_LEN: usize = size_of::<u32>();

/// A bidirectional stream. Dropping it resets each unfinished direction with
/// [`CANCELLED`](crate::CANCELLED); finished data is still delivered.
pub struct Stream {
    send: SendHalf,
    receive: ReceiveHalf,
}

/// The sending direction of a [`Stream`]. Dropping it unfinished resets that direction.
pub struct SendHalf {
    engine: Arc<EngineHandle>,
    key: StreamKey,
    interception: Option<Arc<Interception>>,
    message_index: usize,
    /// Bytes left to write in the current message.
    remaining_len: usize,
    /// The parts of the current message, if they are held back for the interceptor.
    held_parts: Option<BytesMut>,
    is_stalled: bool,
}

/// The receiving direction of a [`Stream`]. Dropping it before the end stops that direction.
pub struct ReceiveHalf {
    engine: Arc<EngineHandle>,
    key: StreamKey,
    interception: Option<Arc<Interception>>,
    /// The length of a message whose prefix a cancelled call has consumed.
    pending_len: Option<usize>,
    /// Bytes left to read in the current message.
    remaining_len: usize,
    /// The start of a read that is not complete yet.
    partial: BytesMut,
    is_charging: bool,
}

impl SendHalf {
    /// Sets the class of data that is not transmitted yet.
    pub fn set_class(&mut self, class: TrafficClass) {
        self.engine.lock().set_class(self.key, class);
    }

    /// Declares that about `sender_count` peers answer the same request at once. The stream then
    /// starts slowly, so that the replies together do not overflow the receiver's link.
    pub fn set_fan_in(&mut self, sender_count: usize) {
        self.engine.lock().set_fan_in(self.key, sender_count);
    }

    /// Sets whether silence on the stream is expected. A dormant stream causes no pings, so it does
    /// not notice that its peer has died. The setting covers both directions.
    pub fn set_dormant(&mut self, is_dormant: bool) {
        self.engine.lock().set_dormant(self.key, is_dormant);
    }

    /// Returns a future that ends once the peer has stopped this direction or the connection has
    /// failed, so that no reply can arrive.
    pub fn watch_cancellation(&self) -> impl Future<Output = ()> + use<> {
        self.engine.lock().get_cancellation(self.key).cancelled_owned()
    }

    /// Counts `len` bytes against the connection's buffer limit, in place of the previous call's,
    /// until this half is dropped.
    pub fn charge_reply(&mut self, len: usize) {
        self.engine.lock().charge_reply(self.key, len);
    }

    /// Sends one message. Returns when little of it is left to transmit, not when it has arrived.
    pub async fn send(&mut self, message: impl Into<Bytes>) -> Result<()> {
        self.send_all([message.into()]).await
    }

    /// Sends several messages as one transfer, without copying them.
    pub async fn send_all(&mut self, messages: impl IntoIterator<Item = Bytes>) -> Result<()> {
        check_part(0, self.remaining_len)?;
        let mut chunks = Vec::new();
        for message in messages {
            let Some(message) = self.intercept(message) else { break };
            chunks.extend([encode_prefix(message.len())?, message]);
        }
        self.write_chunks(chunks).await
    }

    /// Starts a message of `len` bytes, whose content follows through [`write`](Self::write).
    pub async fn begin_message(&mut self, len: usize) -> Result<()> {
        check_part(0, self.remaining_len)?;
        if len == 0 {
            return self.send(Bytes::new()).await;
        }
        let prefix = encode_prefix(len)?;
        self.remaining_len = len;
        if self.interception.as_ref().is_some_and(|i| i.should_intercept_parts(self.message_index))
        {
            self.held_parts = Some(BytesMut::new());
            return Ok(());
        }
        self.message_index += 1;
        self.write_chunks([prefix]).await
    }

    /// Sends the next part of the message that [`begin_message`](Self::begin_message) started.
    pub async fn write(&mut self, part: Bytes) -> Result<()> {
        if part.is_empty() {
            return Ok(());
        }
        check_part(part.len(), self.remaining_len)?;
        self.remaining_len -= part.len();
        let Some(held_parts) = &mut self.held_parts else {
            observe(&self.interception, &part);
            return self.write_chunks([part]).await;
        };
        held_parts.extend_from_slice(&part);
        match self.held_parts.take_if(|_| self.remaining_len == 0) {
            Some(message) => self.send(message).await,
            None => Ok(()),
        }
    }

    /// Sends `bytes` without a length prefix, so that a test can send malformed frames.
    #[cfg(feature = "fault-injection")]
    pub async fn write_unframed(&mut self, bytes: Bytes) -> Result<()> {
        self.write_chunks([bytes]).await
    }

    /// Ends this direction after the queued data. Inside a message, resets it instead.
    pub fn finish(&mut self) {
        if self.remaining_len > 0 {
            self.engine.lock().reset_sending(self.key, crate::CANCELLED);
        } else if !self.is_stalled {
            self.engine.lock().finish(self.key);
        }
    }

    /// Abandons both directions. The peer sees `code`, which is capped at 2^62 - 1.
    pub fn reset(&mut self, code: u64) {
        self.engine.lock().reset(self.key, code);
    }

    fn intercept(&mut self, message: Bytes) -> Option<Bytes> {
        let message = match &self.interception {
            Some(_) if self.is_stalled => None,
            Some(interception) => interception.intercept(self.message_index, message),
            None => Some(message),
        };
        self.message_index += 1;
        self.is_stalled = message.is_none();
        message
    }

    async fn write_chunks(&mut self, chunks: impl IntoIterator<Item = Bytes>) -> Result<()> {
        let is_queue_short = self.engine.lock().enqueue(self.key, chunks)?;
        if self.is_stalled {
            return pending().await;
        }
        if is_queue_short {
            return Ok(());
        }
        poll_fn(|context| self.engine.lock().poll_queue_short(context, self.key)).await
    }
}

impl Drop for SendHalf {
    fn drop(&mut self) {
        self.engine.lock().release_send_half(self.key);
    }
}

impl ReceiveHalf {
    /// Sets whether the bytes of later reads count against the connection's buffer limit until this
    /// half is dropped. Otherwise the caller must account for them.
    pub fn set_charging(&mut self, is_charging: bool) {
        self.is_charging = is_charging;
    }

    /// Receives one message of at most `max_len` bytes.
    pub async fn receive(&mut self, max_len: usize) -> Result<Bytes> {
        self.receive_optional(max_len).await?.ok_or(Error::UnexpectedEnd)
    }

    /// Receives one message of at most `max_len` bytes, or `None` at the end of the stream.
    pub async fn receive_optional(&mut self, max_len: usize) -> Result<Option<Bytes>> {
        let Some(len) = self.peek_len(max_len).await? else { return Ok(None) };
        let message = self.read(len).await?.ok_or(Error::UnexpectedEnd)?;
        self.pending_len = None;
        observe(&self.interception, &message);
        Ok(Some(message))
    }

    /// Waits for the end of the stream, and fails if another message arrives instead.
    pub async fn receive_end(&mut self) -> Result<()> {
        match self.peek_len(usize::MAX).await? {
            None => Ok(()),
            Some(_) => Err(Error::UnexpectedData),
        }
    }

    /// Receives the length of the next message, whose content follows through
    /// [`read_exact`](Self::read_exact).
    pub async fn receive_len(&mut self, max_len: usize) -> Result<usize> {
        self.remaining_len = self.peek_len(max_len).await?.ok_or(Error::UnexpectedEnd)?;
        self.pending_len = None;
        Ok(self.remaining_len)
    }

    /// Reads the next `len` bytes of the message that [`receive_len`](Self::receive_len) started.
    pub async fn read_exact(&mut self, len: usize) -> Result<Bytes> {
        if len == 0 {
            return Ok(Bytes::new());
        }
        check_part(len, self.remaining_len)?;
        let part = self.read(len).await?.ok_or(Error::UnexpectedEnd)?;
        self.remaining_len -= len;
        observe(&self.interception, &part);
        Ok(part)
    }

    /// As [`read_exact`](Self::read_exact). While it waits for a retransmission, it calls
    /// `on_lookahead` with later bytes of the message and their offset from the start of this read.
    /// Reads still return those bytes, in order.
    pub async fn read_with_lookahead(
        &mut self,
        len: usize,
        mut on_lookahead: impl FnMut(usize, &[u8]),
    ) -> Result<Bytes> {
        poll_fn(|context| {
            // Reading is cancel-safe, so each poll can start it again.
            if let Poll::Ready(result) = pin!(self.read_exact(len)).poll(context) {
                return Poll::Ready(result);
            }
            let chunks = self.engine.lock().peek_chunks(self.key);
            for (distance, chunk) in chunks {
                let offset = self.partial.len() + distance;
                if offset < self.remaining_len {
                    on_lookahead(offset, &chunk[..chunk.len().min(self.remaining_len - offset)]);
                }
            }
            Poll::Pending
        })
        .await
    }

    /// Returns the number of unread bytes in the message that [`receive_len`](Self::receive_len)
    /// started.
    pub fn get_remaining_len(&self) -> usize {
        self.remaining_len
    }

    /// See [`SendHalf::set_dormant`].
    pub fn set_dormant(&mut self, is_dormant: bool) {
        self.engine.lock().set_dormant(self.key, is_dormant);
    }

    /// Refuses further data. The peer's sending fails with `code`.
    pub fn stop(&mut self, code: u64) {
        self.engine.lock().stop_receiving(self.key, code);
    }

    /// Abandons both directions. The peer sees `code`, which is capped at 2^62 - 1.
    pub fn reset(&mut self, code: u64) {
        self.engine.lock().reset(self.key, code);
    }

    async fn peek_len(&mut self, max_len: usize) -> Result<Option<usize>> {
        check_part(0, self.remaining_len)?;
        if self.pending_len.is_none() {
            let prefix = self.read(PREFIX_LEN).await?;
            self.pending_len = prefix.map(|mut prefix| prefix.get_u32_le() as usize);
        }
        match self.pending_len {
            Some(len) if len > max_len => Err(Error::MessageTooLarge { len, max_len }),
            len => Ok(len),
        }
    }

    /// Reads exactly `len` bytes, or `None` if the stream ends before the first of them.
    async fn read(&mut self, len: usize) -> Result<Option<Bytes>> {
        poll_fn(|context| self.poll_read(context, len)).await
    }

    fn poll_read(&mut self, context: &Context, len: usize) -> Poll<Result<Option<Bytes>>> {
        while self.partial.len() < len {
            let (mut chunks, missing_len) = (Chunks::new(), len - self.partial.len());
            let poll = self.engine.lock().poll_read(context, self.key, missing_len, &mut chunks);
            let read_len = ready!(poll)?;
            if read_len == 0 {
                return Poll::Ready(
                    self.partial.is_empty().then_some(None).ok_or(Error::UnexpectedEnd),
                );
            }
            // A slice keeps its whole buffer allocated, so a charged read copies it.
            if chunks[0].len() == len && !self.is_charging {
                return Poll::Ready(Ok(chunks.pop()));
            }
            self.grow_partial(self.partial.len() + read_len, len);
            // Dropping a chunk is an atomic operation, which would wait for each copy's stores.
            chunks.iter().for_each(|chunk| self.partial.extend_from_slice(chunk));
        }
        let data = match self.partial.len() == len {
            true => std::mem::take(&mut self.partial),
            false => self.partial.split_to(len),
        };
        Poll::Ready(Ok(Some(data.freeze())))
    }

    /// Makes `partial` hold `min_len` bytes of a read of `len` bytes, and charges what that allocates.
    fn grow_partial(&mut self, min_len: usize, len: usize) {
        let old_capacity = self.partial.capacity();
        if !self.is_charging {
            self.partial.reserve(len - self.partial.len());
        } else if old_capacity < min_len {
            // Announcing a length costs a peer nothing, so it must not use up the buffer limit.
            let capacity = (2 * old_capacity).clamp(min_len, len);
            self.engine.lock().charge_request(self.key, capacity - old_capacity);
            let old = std::mem::replace(&mut self.partial, BytesMut::with_capacity(capacity));
            self.partial.extend_from_slice(&old);
        }
    }
}

impl Drop for ReceiveHalf {
    fn drop(&mut self) {
        self.engine.lock().release_receive_half(self.key);
    }
}

impl Stream {
    pub(crate) fn new(
        engine: Arc<EngineHandle>,
        key: StreamKey,
        interception: Option<Arc<Interception>>,
    ) -> Self {
        let send = SendHalf {
            engine: engine.clone(),
            key,
            interception: interception.clone(),
            message_index: 0,
            remaining_len: 0,
            held_parts: None,
            is_stalled: false,
        };
        let partial = BytesMut::new();
        let receive = ReceiveHalf {
            engine,
            key,
            interception,
            pending_len: None,
            remaining_len: 0,
            partial,
            is_charging: false,
        };
        Self { send, receive }
    }

    /// Separates the directions, so that they can be used concurrently.
    pub fn split(self) -> (SendHalf, ReceiveHalf) {
        (self.send, self.receive)
    }

    /// See [`SendHalf::set_class`].
    pub fn set_class(&mut self, class: TrafficClass) {
        self.send.set_class(class);
    }

    /// See [`SendHalf::set_fan_in`].
    pub fn set_fan_in(&mut self, sender_count: usize) {
        self.send.set_fan_in(sender_count);
    }

    /// See [`SendHalf::set_dormant`].
    pub fn set_dormant(&mut self, is_dormant: bool) {
        self.send.set_dormant(is_dormant);
    }

    /// See [`SendHalf::send`].
    pub async fn send(&mut self, message: impl Into<Bytes>) -> Result<()> {
        self.send.send(message).await
    }

    /// See [`SendHalf::send_all`].
    pub async fn send_all(&mut self, messages: impl IntoIterator<Item = Bytes>) -> Result<()> {
        self.send.send_all(messages).await
    }

    /// See [`SendHalf::begin_message`].
    pub async fn begin_message(&mut self, len: usize) -> Result<()> {
        self.send.begin_message(len).await
    }

    /// See [`SendHalf::write`].
    pub async fn write(&mut self, part: Bytes) -> Result<()> {
        self.send.write(part).await
    }

    /// See [`SendHalf::write_unframed`].
    #[cfg(feature = "fault-injection")]
    pub async fn write_unframed(&mut self, bytes: Bytes) -> Result<()> {
        self.send.write_unframed(bytes).await
    }

    /// See [`SendHalf::finish`].
    pub fn finish(&mut self) {
        self.send.finish();
    }

    /// See [`SendHalf::reset`].
    pub fn reset(&mut self, code: u64) {
        self.send.reset(code);
    }

    /// See [`ReceiveHalf::stop`].
    pub fn stop(&mut self, code: u64) {
        self.receive.stop(code);
    }

    /// See [`ReceiveHalf::receive`].
    pub async fn receive(&mut self, max_len: usize) -> Result<Bytes> {
        self.receive.receive(max_len).await
    }

    /// See [`ReceiveHalf::receive_optional`].
    pub async fn receive_optional(&mut self, max_len: usize) -> Result<Option<Bytes>> {
        self.receive.receive_optional(max_len).await
    }

    /// See [`ReceiveHalf::receive_end`].
    pub async fn receive_end(&mut self) -> Result<()> {
        self.receive.receive_end().await
    }

    /// See [`ReceiveHalf::receive_len`].
    pub async fn receive_len(&mut self, max_len: usize) -> Result<usize> {
        self.receive.receive_len(max_len).await
    }

    /// See [`ReceiveHalf::read_exact`].
    pub async fn read_exact(&mut self, len: usize) -> Result<Bytes> {
        self.receive.read_exact(len).await
    }
}

fn observe(interception: &Option<Arc<Interception>>, content: &[u8]) {
    if let Some(interception) = interception {
        interception.observe(content);
    }
}

fn encode_prefix(len: usize) -> Result<Bytes> {
    let too_large = |_| Error::MessageTooLarge { len, max_len: u32::MAX as usize };
    Ok(Bytes::copy_from_slice(&u32::try_from(len).map_err(too_large)?.to_le_bytes()))
}

/// Checks that a part of `len` bytes fits the current message, or for 0 that the message is complete.
fn check_part(len: usize, remaining_len: usize) -> Result<()> {
    let is_valid = if len == 0 { remaining_len == 0 } else { len <= remaining_len };
    if is_valid { Ok(()) } else { Err(Error::PartMismatch { len, remaining_len }) }
}
