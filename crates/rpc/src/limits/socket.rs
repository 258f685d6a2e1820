//! Follows responses to the socket, since `jsonrpsee` does not tell when it has sent one.

use std::{
    collections::VecDeque,
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker, ready},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    sync::OwnedSemaphorePermit,
    time::{Sleep, sleep},
};

use super::{Account, MAX_MESSAGE_LEN, Reservation, RunningCalls};

/// The time that a client has to receive one message. The largest needs 1.4 Mbit/s.
pub(super) const WRITE_TIMEOUT: Duration = Duration::from_secs(120);
/// A client that accepts less than `MIN_PROGRESS_LEN` in this time loses its responses if other reads
/// need their memory. At 1.4 Mbit/s, a send buffer of 4 MiB takes a third of that size every 8 s.
pub(super) const EVICTION_TIMEOUT: Duration = Duration::from_secs(15);
const MIN_PROGRESS_LEN: usize = 1 << 20;

/// The calls of one connection whose responses are in memory.
#[derive(Clone, Default)]
pub struct UnsentResponses(Arc<Mutex<VecDeque<UnsentResponse>>>);

struct UnsentResponse {
    len: usize,
    _reservations: Vec<Reservation>,
}

impl UnsentResponses {
    pub(super) fn push(&self, response_len: usize, reservations: Vec<Reservation>) {
        self.0.lock().push_back(UnsentResponse { len: response_len, _reservations: reservations });
    }

    /// Drops the oldest calls whose responses `sent_len` covers. Framing and notifications count
    /// too, so a small response may be released early, but none is left behind.
    fn release(&self, mut sent_len: usize) {
        let mut responses = self.0.lock();
        while let Some(response) = responses.pop_front_if(|response| response.len <= sent_len) {
            sent_len -= response.len;
        }
        if let Some(response) = responses.front_mut() {
            response.len -= sent_len;
        }
    }
}

/// A client's socket, which bounds the memory that a slow reader holds, and for how long.
pub struct MeteredSocket<S> {
    socket: S,
    account: Arc<Account>,
    responses: UnsentResponses,
    /// The calls that keep what was read.
    pub calls: RunningCalls,
    /// Bytes written since the last flush, which ends each message.
    unflushed_len: usize,
    /// Runs from the first write of a message that had to wait, until the flush.
    write_timeout: Option<Pin<Box<Sleep>>>,
    /// Runs until `MIN_PROGRESS_LEN` bytes or the rest of a message are written, with the count of refused reads at its start.
    eviction_timeout: Option<(Pin<Box<Sleep>>, u64)>,
    /// Bytes read while a write was waiting, less the bytes sent since.
    read_ahead_len: usize,
    read_waker: Option<Waker>,
    _permit: OwnedSemaphorePermit,
}

impl<S> MeteredSocket<S> {
    pub fn new(
        socket: S,
        account: Arc<Account>,
        responses: UnsentResponses,
        permit: OwnedSemaphorePermit,
    ) -> Self {
        Self {
            socket,
            account,
            eviction_timeout: None,
            responses,
            calls: RunningCalls::default(),
            unflushed_len: 0,
            write_timeout: None,
            read_ahead_len: 0,
            read_waker: None,
            _permit: permit,
        }
    }

    /// Is ready once a read was refused during an `EVICTION_TIMEOUT` with too little progress.
    fn poll_eviction(&mut self, context: &mut Context) -> Poll<()> {
        loop {
            let refusal_count = self.account.count_refused_reads();
            let (timeout, initial_count) = (self.eviction_timeout)
                .get_or_insert_with(|| (Box::pin(sleep(EVICTION_TIMEOUT)), refusal_count));
            ready!(timeout.as_mut().poll(context));
            if *initial_count != refusal_count && !self.responses.0.lock().is_empty() {
                return Poll::Ready(());
            }
            self.eviction_timeout = None;
        }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for MeteredSocket<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let is_write_waiting = self.write_timeout.is_some();
        // Even the response to a refused or malformed request repeats its `id`, of any length.
        if is_write_waiting && self.read_ahead_len > MAX_MESSAGE_LEN {
            self.read_waker = Some(context.waker().clone());
            return Poll::Pending;
        }
        let previous_len = buffer.filled().len();
        ready!(Pin::new(&mut self.socket).poll_read(context, buffer))?;
        let read_len = buffer.filled().len() - previous_len;
        self.calls.record_read(read_len);
        if is_write_waiting {
            self.read_ahead_len += read_len;
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for MeteredSocket<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        if let Poll::Ready(len) = Pin::new(&mut self.socket).poll_write(context, bytes)? {
            if self.unflushed_len % MIN_PROGRESS_LEN + len >= MIN_PROGRESS_LEN {
                self.eviction_timeout = None;
            }
            self.unflushed_len += len;
            return Poll::Ready(Ok(len));
        }
        if self.poll_eviction(context).is_ready() {
            return Poll::Ready(Err(io::ErrorKind::OutOfMemory.into()));
        }
        let timeout = self.write_timeout.get_or_insert_with(|| Box::pin(sleep(WRITE_TIMEOUT)));
        timeout.as_mut().poll(context).map(|()| Err(io::ErrorKind::TimedOut.into()))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let sent_len = std::mem::take(&mut self.unflushed_len);
        self.responses.release(sent_len);
        self.read_ahead_len = self.read_ahead_len.saturating_sub(sent_len);
        (self.write_timeout, self.eviction_timeout) = (None, None);
        self.read_waker.take().into_iter().for_each(Waker::wake);
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use std::{net::Ipv4Addr, num::NonZeroU32};

    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt, duplex, join, repeat, split},
        time::timeout,
    };

    use super::*;
    use crate::limits::{Clients, READS};

    fn connect_client(clients: &mut Clients) -> (Arc<Account>, OwnedSemaphorePermit) {
        clients.admit_connection(Ipv4Addr::LOCALHOST.into()).unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_reader_is_evicted_only_once_another_read_is_refused() {
        let (mut clients, responses) = (Clients::new(NonZeroU32::MAX), UnsentResponses::default());
        let ((account, permit), (output, _client)) = (connect_client(&mut clients), duplex(1));
        responses.push(2, vec![account.reserve_read(READS.share).await.unwrap()]);
        let mut socket = MeteredSocket::new(output, account, responses, permit);
        let mut write = std::pin::pin!(socket.write_all(&[0; 2]));
        assert!(timeout(3 * EVICTION_TIMEOUT, &mut write).await.is_err());
        let mut others = Vec::new();
        while let Ok(other) = connect_client(&mut clients).0.reserve_read(READS.share).await {
            others.push(other);
        }
        assert!(timeout(2 * EVICTION_TIMEOUT, write).await.unwrap().is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn reader_that_trickles_is_evicted_and_one_that_keeps_the_pace_is_not() {
        for (len_per_second, is_evicted) in [(1, true), (128 << 10, false)] {
            let (mut clients, responses) =
                (Clients::new(NonZeroU32::MAX), UnsentResponses::default());
            let (account, permit) = connect_client(&mut clients);
            let ((output, mut client), response) =
                (duplex(len_per_second), vec![0; 60 * len_per_second]);
            responses.push(response.len(), vec![account.reserve_read(READS.share).await.unwrap()]);
            let mut socket = MeteredSocket::new(output, account, responses, permit);
            let read_and_compete = async {
                let (mut buffer, mut others) = (vec![0; len_per_second], Vec::new());
                loop {
                    sleep(Duration::from_secs(1)).await;
                    client.read_exact(&mut buffer).await.unwrap();
                    others.extend(connect_client(&mut clients).0.reserve_read(READS.share).await);
                }
            };
            tokio::select! {
                biased;
                result = socket.write_all(&response) => assert_eq!(result.is_err(), is_evicted),
                () = read_and_compete => {}
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn client_that_never_reads_is_not_read_from_and_times_out() {
        let (output, _client) = duplex(1);
        let (account, permit) = connect_client(&mut Clients::new(NonZeroU32::MAX));
        let socket =
            MeteredSocket::new(join(repeat(0), output), account, Default::default(), permit);
        let ((mut reader, mut writer), mut buffer) = (split(socket), vec![0; 1 << 20]);
        let read_two_messages = async {
            for _ in 0..2 * MAX_MESSAGE_LEN / buffer.len() {
                reader.read_exact(&mut buffer).await.unwrap();
            }
        };
        tokio::select! {
            biased;
            result = writer.write_all(&[0; 2]) => {
                assert_eq!(result.unwrap_err().kind(), io::ErrorKind::TimedOut);
            }
            () = read_two_messages => panic!("reading did not pause"),
        }
    }
}
