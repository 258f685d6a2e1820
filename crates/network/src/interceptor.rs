//! The hook through which tests record and corrupt outgoing messages.

use std::sync::{Arc, OnceLock};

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
    /// The first 32 bytes of the stream's first message, whichever side sent it. `None` if that
    /// message, or its first part, is shorter or still to come.
    pub subject: Option<[u8; 32]>,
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

/// An interceptor attached to one stream, shared by both halves.
pub(crate) struct Interception {
    interceptor: Arc<dyn Interceptor>,
    peer: PeerId,
    kind: u8,
    is_initiator: bool,
    subject: OnceLock<Option<[u8; 32]>>,
}

impl Interception {
    pub fn new(
        interceptor: Arc<dyn Interceptor>,
        peer: PeerId,
        kind: u8,
        is_initiator: bool,
    ) -> Self {
        Self { interceptor, peer, kind, is_initiator, subject: OnceLock::new() }
    }

    /// Notes content that was sent or received.
    pub fn observe(&self, content: &[u8]) {
        self.subject.get_or_init(|| content.first_chunk().copied());
    }

    pub fn intercept(&self, message_index: usize, message: Bytes) -> Option<Bytes> {
        self.observe(&message);
        self.interceptor.intercept(&self.get_context(message_index), message)
    }

    pub fn should_intercept_parts(&self, message_index: usize) -> bool {
        self.interceptor.should_intercept_parts(&self.get_context(message_index))
    }

    fn get_context(&self, message_index: usize) -> MessageContext {
        let Self { peer, kind, is_initiator, .. } = *self;
        let subject = self.subject.get().copied().flatten();
        MessageContext { peer, kind, is_initiator, message_index, subject }
    }
}
