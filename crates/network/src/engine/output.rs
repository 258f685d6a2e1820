//! Writes batches of datagrams to the socket.
//!
//! The system call costs about as much as building and encrypting the batch. If the executor has
//! several threads, a second task therefore makes it for large batches.

use std::{
    future::poll_fn,
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use quinn::{AsyncUdpSocket, UdpPoller, udp};
use quinn_proto::Transmit;
use tokio::{
    runtime::Handle,
    sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel},
};

/// A smaller batch does not repay the wake-up of another task.
const MIN_QUEUED_BATCH_BYTES: usize = 32 << 10;
const MAX_QUEUED_BATCHES: usize = 16;

pub(super) struct Output {
    writer: SocketWriter,
    queue: Option<WriteQueue>,
    /// The contents of `unsent`.
    pub buffer: Vec<u8>,
    /// The batch that [`Self::poll_flush`] has yet to pass on.
    pub unsent: Option<Transmit>,
}

impl Output {
    pub fn new(socket: &Arc<dyn AsyncUdpSocket>) -> Self {
        let has_several_threads = Handle::current().metrics().num_workers() > 1;
        let queue = has_several_threads.then(|| WriteQueue::spawn(SocketWriter::new(socket)));
        Self { writer: SocketWriter::new(socket), queue, buffer: Vec::new(), unsent: None }
    }

    /// Passes `unsent` on, after all earlier batches.
    pub fn poll_flush(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        let Some(transmit) = &self.unsent else { return Poll::Ready(Ok(())) };
        if let Some(queue) = &mut self.queue {
            ready!(queue.poll_capacity(context))?;
            let should_queue = queue.batch_count > 0 || transmit.size >= MIN_QUEUED_BATCH_BYTES;
            if let Some(transmit) = self.unsent.take_if(|_| should_queue) {
                queue.push_batch(transmit, &mut self.buffer);
            }
        }
        if let Some(transmit) = &self.unsent {
            ready!(self.writer.poll_write(context, transmit, &self.buffer))?;
            self.unsent = None;
        }
        Poll::Ready(Ok(()))
    }

    /// Waits until the queued batches are written and the socket is released.
    pub async fn close(self) {
        if let Some(WriteQueue { batches, mut results, .. }) = self.queue {
            drop(batches);
            while results.recv().await.is_some() {}
        }
    }
}

/// The driver's end of the task that writes batches.
struct WriteQueue {
    batches: UnboundedSender<(Transmit, Vec<u8>)>,
    /// The buffer of each written batch.
    results: UnboundedReceiver<io::Result<Vec<u8>>>,
    /// The batches whose results are outstanding.
    batch_count: usize,
    spare_buffers: Vec<Vec<u8>>,
}

impl WriteQueue {
    fn spawn(mut writer: SocketWriter) -> Self {
        let (batches, mut batch_receiver) = unbounded_channel::<(Transmit, Vec<u8>)>();
        let (result_sender, results) = unbounded_channel();
        tokio::spawn(async move {
            while let Some((transmit, buffer)) = batch_receiver.recv().await {
                let result =
                    poll_fn(|context| writer.poll_write(context, &transmit, &buffer)).await;
                // Fails only after the driver has ended.
                let _ = result_sender.send(result.map(|()| buffer));
            }
            // Before `result_sender`, whose drop ends `Output::close`.
            drop(writer);
        });
        Self { batches, results, batch_count: 0, spare_buffers: Vec::new() }
    }

    /// Collects results, and waits for one if the queue is full.
    fn poll_capacity(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        while self.batch_count == MAX_QUEUED_BATCHES || !self.results.is_empty() {
            let result = ready!(self.results.poll_recv(context));
            self.spare_buffers.push(result.ok_or(io::ErrorKind::BrokenPipe)??);
            self.batch_count -= 1;
        }
        Poll::Ready(Ok(()))
    }

    fn push_batch(&mut self, transmit: Transmit, buffer: &mut Vec<u8>) {
        let contents = std::mem::replace(buffer, self.spare_buffers.pop().unwrap_or_default());
        // If the task has ended, `poll_capacity` reports it once the queue is full.
        let _ = self.batches.send((transmit, contents));
        self.batch_count += 1;
    }
}

struct SocketWriter {
    socket: Arc<dyn AsyncUdpSocket>,
    poller: Pin<Box<dyn UdpPoller>>,
}

impl SocketWriter {
    fn new(socket: &Arc<dyn AsyncUdpSocket>) -> Self {
        Self { socket: socket.clone(), poller: socket.clone().create_io_poller() }
    }

    fn poll_write(
        &mut self,
        context: &mut Context,
        transmit: &Transmit,
        buffer: &[u8],
    ) -> Poll<io::Result<()>> {
        // Any other error concerns one destination, and QUIC treats it as packet loss.
        while try_write(&*self.socket, transmit, buffer)
            .is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
        {
            ready!(self.poller.as_mut().poll_writable(context))?;
        }
        Poll::Ready(Ok(()))
    }
}

/// Writes the batch in `buffer`, unless the socket is full.
pub(super) fn try_write(
    socket: &dyn AsyncUdpSocket,
    transmit: &Transmit,
    buffer: &[u8],
) -> io::Result<()> {
    socket.try_send(&udp::Transmit {
        destination: transmit.destination,
        // The congestion controller does not react to ECN marks, so packets must not ask for them.
        ecn: None,
        contents: &buffer[..transmit.size],
        segment_size: transmit.segment_size,
        src_ip: transmit.src_ip,
    })
}
