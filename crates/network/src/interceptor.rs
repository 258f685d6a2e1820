//! The hook through which tests record and corrupt outgoing messages.

use bytes::Bytes;

use crate::PeerId;

/// Identifies an outgoing message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MessageContext {
    /// The recipient.
    pub peer: PeerId,
    /// The stream kind.
    pub kind: u8,
    /// Whether the local endpoint opened the stream.
    pub is_initiator: bool,
    /// The number of messages sent on the stream before this one.
    pub message_index: usize,
}

/// Sees each whole outgoing message right before it is queued for transmission.
pub trait Interceptor: Send + Sync {
    /// Returns the message to send instead, or `None` to stall the stream forever.
    fn intercept(&self, context: &MessageContext, message: Bytes) -> Option<Bytes>;

    /// Returns whether to intercept a message that is written in parts. Doing so holds every part
    /// back until the last is written, so a test that measures latency should decline.
    fn should_intercept_parts(&self, _context: &MessageContext) -> bool {
        true
    }
}
