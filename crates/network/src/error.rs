//! Errors of endpoints and streams.

use crate::PeerId;

/// The code with which a dropped stream is reset and stopped.
pub const CANCELLED: u64 = 0;

/// The result of a transport operation.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// A transport failure.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The endpoint could not be created from its configuration and socket.
    #[error("cannot create the endpoint: {0}")]
    Setup(String),
    /// The local endpoint was closed.
    #[error("the endpoint is closed")]
    Closed,
    /// The peer does not answer, or failed the handshake.
    #[error("peer {0} is unreachable")]
    Unreachable(PeerId),
    /// The stream's connection ended. A new stream may succeed.
    #[error("connection lost: {0}")]
    ConnectionLost(String),
    /// The peer abandoned its sending direction with this code.
    #[error("the peer reset the stream with code {0}")]
    Reset(u64),
    /// The peer refused further data with this code.
    #[error("the peer stopped the stream with code {0}")]
    Stopped(u64),
    /// This direction of the stream was already finished, reset or stopped locally.
    #[error("the stream is already closed in this direction")]
    StreamClosed,
    /// A message is longer than its limit.
    #[error("message of {len} bytes exceeds the limit of {max_len} bytes")]
    MessageTooLarge {
        /// The length of the message.
        len: usize,
        /// The limit.
        max_len: usize,
    },
    /// A stream from [`Endpoint::open_short`](crate::Endpoint::open_short) was written beyond its limits.
    #[error("{len} bytes in {write_count} writes exceed the limits of a short stream")]
    StreamTooLong {
        /// The bytes of all writes.
        len: usize,
        /// The number of writes.
        write_count: usize,
    },
    /// The stream ended before or inside an expected message.
    #[error("the stream ended before the expected message was complete")]
    UnexpectedEnd,
    /// The peer sent data where the end of the stream was expected.
    #[error("received data where the end of the stream was expected")]
    UnexpectedData,
    /// A message that is transferred in parts was overrun or left incomplete by the caller.
    #[error("the current message has {remaining_len} bytes left, but the call implies {len}")]
    PartMismatch {
        /// The length of the part, or 0 for a call that starts another message.
        len: usize,
        /// The bytes left in the current message.
        remaining_len: usize,
    },
}

impl Error {
    pub(crate) fn from_setup(cause: impl ToString) -> Self {
        Self::Setup(cause.to_string())
    }
}
