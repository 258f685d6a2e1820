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

use super::{Call, MAX_MESSAGE_LEN};

/// The time that a client has to receive one message. The largest needs 1.4 Mbit/s.
const WRITE_TIMEOUT: Duration = Duration::from_secs(120);

/// The calls of one connection whose responses are in memory.
#[derive(Clone, Default)]
pub struct UnsentResponses(Arc<Mutex<VecDeque<UnsentResponse>>>);

struct UnsentResponse {
    len: usize,
    _call: Arc<Call>,
}

impl UnsentResponses {
    pub(super) fn push(&self, response_len: usize, call: Arc<Call>) {
        self.0.lock().push_back(UnsentResponse { len: response_len, _call: call });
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
    responses: UnsentResponses,
    /// Bytes written since the last flush, which ends each message.
    unflushed_len: usize,
    /// Runs from the first write of a message that had to wait, until the flush.
    write_timeout: Option<Pin<Box<Sleep>>>,
    /// Bytes read while a write was waiting, less the bytes sent since.
    read_ahead_len: usize,
    read_waker: Option<Waker>,
    _permit: OwnedSemaphorePermit,
}

impl<S> MeteredSocket<S> {
    pub fn new(socket: S, responses: UnsentResponses, permit: OwnedSemaphorePermit) -> Self {
        Self {
            socket,
            responses,
            unflushed_len: 0,
            write_timeout: None,
            read_ahead_len: 0,
            read_waker: None,
            _permit: permit,
        }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for MeteredSocket<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        if self.write_timeout.is_none() {
            return Pin::new(&mut self.socket).poll_read(context, buffer);
        }
        // Even the response to a refused or malformed request repeats its `id`, of any length.
        if self.read_ahead_len > MAX_MESSAGE_LEN {
            self.read_waker = Some(context.waker().clone());
            return Poll::Pending;
        }
        let previous_len = buffer.filled().len();
        ready!(Pin::new(&mut self.socket).poll_read(context, buffer))?;
        self.read_ahead_len += buffer.filled().len() - previous_len;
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
            self.unflushed_len += len;
            return Poll::Ready(Ok(len));
        }
        let timeout = self.write_timeout.get_or_insert_with(|| Box::pin(sleep(WRITE_TIMEOUT)));
        timeout.as_mut().poll(context).map(|()| Err(io::ErrorKind::TimedOut.into()))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let sent_len = std::mem::take(&mut self.unflushed_len);
        self.responses.release(sent_len);
        self.read_ahead_len = self.read_ahead_len.saturating_sub(sent_len);
        self.write_timeout = None;
        self.read_waker.take().into_iter().for_each(Waker::wake);
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt, duplex, join, repeat, split},
        sync::Semaphore,
    };

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn client_that_never_reads_is_not_read_from_and_times_out() {
        let (output, _client) = duplex(1);
        let permit = Arc::new(Semaphore::new(1)).try_acquire_owned().unwrap();
        let socket = MeteredSocket::new(join(repeat(0), output), Default::default(), permit);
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
