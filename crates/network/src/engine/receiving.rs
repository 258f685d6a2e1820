//! The receiving direction of streams.

use std::task::{Context, Poll, Waker};

use arrayvec::ArrayVec;
use bytes::Bytes;
use quinn_proto::{ReadError, VarInt};

use super::{
    ConnectionKey, Engine, StreamKey, batch_streams::is_batch_stream, reassembly::Reassembly,
    streams::encode_varint, wake,
};
use crate::{
    Error, Result,
    batch::{Abort, BlockReader},
    parity::ParityFrame,
};

/// A blocked stream enables its `Reassembly` if its connection has more unread bytes than this.
const MAX_ORDERED_BYTES: usize = 768 << 10;

#[derive(Default)]
pub(super) struct ReceiveState {
    pub waker: Option<Waker>,
    reassembly: Reassembly,
    /// Replaces quinn and `reassembly` in a batch stream.
    pub blocks: Option<BlockReader>,
    /// How the direction ended. quinn reports that only once.
    outcome: Option<Result<()>>,
    /// The error to report once the data that has arrived is used up.
    failure: Option<Error>,
}

impl ReceiveState {
    pub fn new(has_parity: bool, is_batch: bool) -> Self {
        let blocks = is_batch.then(BlockReader::default);
        Self { reassembly: Reassembly::new(has_parity), blocks, ..Self::default() }
    }

    pub fn fail(&mut self, error: Error) {
        self.failure.get_or_insert(error);
        wake(&mut self.waker);
    }

    pub fn has_ended(&self) -> bool {
        self.outcome.is_some()
    }

    /// Returns the result of a read that has found `len` bytes.
    fn get_read_result(&self, len: usize) -> Poll<Result<usize>> {
        match (len, &self.outcome, &self.failure) {
            (1.., ..) | (_, Some(Ok(())), _) => Poll::Ready(Ok(len)),
            (_, Some(Err(error)), _) | (_, None, Some(error)) => Poll::Ready(Err(error.clone())),
            (_, None, None) => Poll::Pending,
        }
    }
}

/// Stream data that is still in the buffers of its packets, so that the reader copies it without
/// holding the engine's lock.
pub(crate) type Chunks = ArrayVec<Bytes, 64>;

impl Engine {
    /// Moves 1 to `max_len` bytes to the empty `chunks` and returns their count, or 0 at the end of
    /// the stream.
    pub fn poll_read(
        &mut self,
        context: &Context,
        key: StreamKey,
        max_len: usize,
        chunks: &mut Chunks,
    ) -> Poll<Result<usize>> {
        let result = self.try_read(key, max_len, chunks);
        if result.is_pending() {
            self.streams[key].receive.waker = Some(context.waker().clone());
            self.announce_stream(key);
        }
        result
    }

    /// See [`Reassembly::peek_chunks`].
    pub fn peek_chunks(&mut self, key: StreamKey) -> Vec<(usize, Bytes)> {
        self.streams[key].receive.reassembly.peek_chunks()
    }

    pub(super) fn try_read(
        &mut self,
        key: StreamKey,
        max_len: usize,
        chunks: &mut Chunks,
    ) -> Poll<Result<usize>> {
        let stream = &mut self.streams[key];
        let (state, connection_key) = (&mut stream.receive, stream.connection);
        if let Some(blocks) = &mut state.blocks {
            let mut len = 0;
            match blocks.read_chunk(max_len) {
                Poll::Ready(Some(chunk)) => {
                    len = chunk.len();
                    chunks.push(chunk);
                    self.credit_blocks(connection_key, len);
                }
                Poll::Ready(None) => self.end_receiving(key, Ok(())),
                Poll::Pending => {}
            }
            return self.streams[key].receive.get_read_result(len);
        }
        let (mut has_credit_to_send, mut is_over_limit, mut len) = (false, false, 0);
        let mut should_retry = false;
        if state.outcome.is_none() {
            let connection = &mut *self.connections[connection_key];
            let mut quic_stream = connection.quic.recv_stream(stream.id);
            let mut reader = quic_stream.read(!state.reassembly.is_enabled).ok();
            let mut read_quic = |len| reader.as_mut().ok_or(ReadError::Blocked)?.next(len);
            while len < max_len && !chunks.is_full() && state.outcome.is_none() {
                match state.reassembly.read_chunk(&mut read_quic, max_len - len) {
                    Ok(Some(chunk)) => {
                        len += chunk.len();
                        chunks.push(chunk);
                    }
                    Ok(None) => state.outcome = Some(Ok(())),
                    Err(ReadError::Reset(code)) => {
                        state.outcome = Some(Err(Error::Reset(code.into())))
                    }
                    Err(ReadError::Blocked) => {
                        // Recovery needs the data behind the gap, which only an unordered read returns.
                        let has_frames = state.reassembly.has_parity_frames();
                        should_retry = has_frames && !state.reassembly.is_enabled;
                        state.reassembly.is_enabled |=
                            has_frames || connection.account.unread_bytes > MAX_ORDERED_BYTES;
                        is_over_limit = state.reassembly.is_over_limit();
                        break;
                    }
                }
            }
            has_credit_to_send = reader.is_some_and(|reader| reader.finalize().should_transmit());
            // Parity has completed the stream, so quinn has not seen its end and still holds it.
            if matches!(state.outcome, Some(Ok(()))) && state.reassembly.is_ahead_of_quic() {
                let _ = connection.quic.recv_stream(stream.id).stop(VarInt::default());
                has_credit_to_send = true;
            }
        }
        let (poll, has_ended) = (state.get_read_result(len), state.has_ended());
        self.credit_unread(connection_key, len);
        if has_ended {
            self.settle_unread(connection_key);
        }
        self.connections[connection_key].is_over_limit |= is_over_limit;
        if is_over_limit || has_credit_to_send {
            self.mark_dirty(connection_key);
        }
        if should_retry && poll.is_pending() { self.try_read(key, max_len, chunks) } else { poll }
    }

    pub(super) fn handle_parity_frame(&mut self, connection_key: ConnectionKey, datagram: &[u8]) {
        if let Some((id, frame)) = ParityFrame::decode(datagram)
            && let Some(key) = self.connections[connection_key].find_stream(id)
            && let state = &mut self.streams[key].receive
            && state.outcome.is_none()
        {
            state.reassembly.insert_parity(frame);
            self.notify_reader(key);
        }
    }

    pub fn stop_receiving(&mut self, key: StreamKey, code: u64) {
        // If only the end of the stream is unread, consuming it saves a STOP_SENDING packet.
        let _ = self.try_read(key, 1, &mut Chunks::new());
        let stream = &mut self.streams[key];
        if stream.receive.outcome.is_some() {
            return;
        }
        wake(&mut stream.receive.waker);
        let (connection_key, stream_id, code) = (stream.connection, stream.id, encode_varint(code));
        self.end_receiving(key, Err(Error::StreamClosed));
        if is_batch_stream(stream_id) {
            self.queue_abort(connection_key, Abort { stream_id, is_stop: true, code });
        } else if self.connections[connection_key].quic.recv_stream(stream_id).stop(code).is_ok() {
            self.mark_dirty(connection_key);
        }
    }

    /// Ends the direction with `outcome`, unless it has ended before.
    pub(super) fn end_receiving(&mut self, key: StreamKey, outcome: Result<()>) {
        self.streams[key].receive.outcome.get_or_insert(outcome);
        self.discard_received(key);
    }

    /// Frees the stream's data that quinn does not hold.
    pub(super) fn discard_received(&mut self, key: StreamKey) {
        let stream = &mut self.streams[key];
        stream.receive.reassembly.discard_chunks();
        if let Some(blocks) = &mut stream.receive.blocks {
            let (connection_key, len) = (stream.connection, blocks.get_held_len());
            blocks.discard_blocks();
            self.credit_blocks(connection_key, len);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::sleep;
    use tokio_util::sync::CancellationToken;

    use super::*;
    use crate::{
        EndpointConfig, PeerDetails, Role, TrafficClass,
        engine::{EngineHandle, run_driver},
        quic::QuicSettings,
        simulation::{Link, Network, get_address},
    };

    #[tokio::test(start_paused = true)]
    async fn stream_that_exceeds_the_reassembly_limit_at_its_timeout_ends_only_its_connection() {
        let (network, link) = (Network::new(1), Link::default());
        let create_config = |key, role| EndpointConfig::new([key; 32], [9; 32], role);
        let settings = QuicSettings::new(create_config(0, Role::Validator)).unwrap();
        let server = PeerDetails { id: settings.get_local_id(), addr: get_address(0).into() };
        let socket = network.bind(0, link);
        let engine = EngineHandle::new(Engine::new(settings, get_address(0), &*socket));
        tokio::spawn(run_driver(&engine, socket, CancellationToken::new().drop_guard()));
        let client = network.start_endpoint(1, create_config(1, Role::Builder), link);
        let _without_kind = client.open(&server, 200, TrafficClass::Reads).await.unwrap();
        let mut stream = client.open(&server, 200, TrafficClass::Reads).await.unwrap();
        stream.send("hello").await.unwrap();
        sleep(Duration::from_secs(1)).await;

        // An endpoint cannot send these frames: single bytes behind a gap that it never fills.
        for stream in engine.lock().streams.values_mut().filter(|stream| stream.is_awaiting_kind) {
            let mut chunks =
                (1..3_000).map(|offset| quinn_proto::Chunk { offset, bytes: "x".into() });
            let read_quic = |_| chunks.next().map(Some).ok_or(ReadError::Blocked);
            assert_eq!(stream.receive.reassembly.read_chunk(read_quic, 1), Err(ReadError::Blocked));
        }
        sleep(Duration::from_secs(40)).await;
        assert!(!engine.lock().is_closed, "the driver has ended");
        assert_eq!(engine.lock().get_stats().non_validator_connections, 0);
    }
}
