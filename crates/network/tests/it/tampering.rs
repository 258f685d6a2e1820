//! A socket whose sent datagrams a test can drop, repeat and alter.

use std::{
    fmt,
    io::{self, IoSliceMut},
    net::SocketAddr,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
};

use coreguard_network::quinn::{
    AsyncUdpSocket, UdpPoller,
    udp::{RecvMeta, Transmit},
};
use parking_lot::Mutex;

type Rewrite = Box<dyn FnMut(&[u8]) -> Vec<Vec<u8>> + Send>;

pub struct TamperingSocket {
    socket: Arc<dyn AsyncUdpSocket>,
    rewrite: Mutex<Rewrite>,
}

impl TamperingSocket {
    pub fn new(socket: Arc<dyn AsyncUdpSocket>) -> Arc<Self> {
        Arc::new(Self { socket, rewrite: Mutex::new(Box::new(|datagram| vec![datagram.into()])) })
    }

    /// Sends the result of `rewrite` in place of each datagram of a batch stream.
    pub fn set_rewrite(&self, rewrite: impl FnMut(&[u8]) -> Vec<Vec<u8>> + Send + 'static) {
        *self.rewrite.lock() = Box::new(rewrite);
    }
}

impl fmt::Debug for TamperingSocket {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.socket.fmt(formatter)
    }
}

impl AsyncUdpSocket for TamperingSocket {
    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        self.socket.clone().create_io_poller()
    }

    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        if transmit.contents[0] >> 6 != 0 {
            return self.socket.try_send(transmit);
        }
        let datagrams = transmit.contents.chunks(transmit.segment_size.unwrap_or(usize::MAX));
        for contents in datagrams.flat_map(|datagram| self.rewrite.lock()(datagram)) {
            self.socket.try_send(&Transmit {
                contents: &contents,
                segment_size: None,
                ..*transmit
            })?;
        }
        Ok(())
    }

    fn poll_recv(
        &self,
        context: &mut Context,
        buffers: &mut [IoSliceMut],
        metas: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        self.socket.poll_recv(context, buffers, metas)
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    fn max_transmit_segments(&self) -> usize {
        self.socket.max_transmit_segments()
    }

    fn may_fragment(&self) -> bool {
        false
    }
}
