//! The operating system's UDP socket.

use std::{
    io,
    net::{Ipv4Addr, Ipv6Addr, SocketAddr},
    sync::{Arc, OnceLock},
};

use quinn::{AsyncUdpSocket, Runtime, TokioRuntime};
use rustix::io::Errno;
use socket2::{Domain, Socket, Type};

/// Absorbs one shard from each of several hundred simultaneous senders.
const RECEIVE_BUFFER_BYTES: usize = 16 << 20;
const SEND_BUFFER_BYTES: usize = 1 << 20;
/// Below this size, bursts from many peers are dropped and cost retransmissions.
const RECOMMENDED_RECEIVE_BUFFER_BYTES: usize = 4 << 20;

/// The kernel's limit applies to every socket alike, and callers may wrap the socket beyond reach.
static EFFECTIVE_RECEIVE_BUFFER_BYTES: OnceLock<usize> = OnceLock::new();

/// Binds a UDP socket with large buffers. Must be called inside a Tokio runtime.
///
/// The receive buffer size that the kernel granted appears in [`EndpointStats`](crate::EndpointStats).
pub fn bind_socket(address: SocketAddr) -> io::Result<Arc<dyn AsyncUdpSocket>> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
    socket.set_send_buffer_size(SEND_BUFFER_BYTES)?;
    socket.bind(&address.into())?;
    let effective_bytes = socket.recv_buffer_size()?;
    let is_first_socket = EFFECTIVE_RECEIVE_BUFFER_BYTES.set(effective_bytes).is_ok();
    if is_first_socket && effective_bytes < RECOMMENDED_RECEIVE_BUFFER_BYTES {
        tracing::warn!(
            effective_bytes,
            "the UDP receive buffer is small; set net.core.rmem_max={RECEIVE_BUFFER_BYTES}"
        );
    }
    TokioRuntime.wrap_udp_socket(socket.into())
}

/// As [`bind_socket`], on all local addresses of both IP versions, since validators can move from
/// one to the other. A kernel without IPv6 gives an IPv4 socket.
pub fn bind_wildcard_socket(port: u16) -> io::Result<Arc<dyn AsyncUdpSocket>> {
    match bind_socket((Ipv6Addr::UNSPECIFIED, port).into()) {
        Err(error) if Errno::from_io_error(&error) == Some(Errno::AFNOSUPPORT) => {
            bind_socket((Ipv4Addr::UNSPECIFIED, port).into())
        }
        result => result,
    }
}

/// Returns the receive buffer size of this process's sockets, if it has bound one.
pub(crate) fn get_receive_buffer_bytes() -> Option<usize> {
    EFFECTIVE_RECEIVE_BUFFER_BYTES.get().copied()
}
