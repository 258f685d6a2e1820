//! Classifies a failed request by whether the peer may be asked again.

use std::time::Duration;

use coreguard_protocol::{Reason, codec::DecodeError};

use crate::CallError;

/// Why a request gave no usable reply.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub enum Failure {
    /// The peer could not be reached, or cannot tell yet. It may be asked again after `retry_delay`.
    Unanswered { retry_delay: Duration },
    /// The peer refused because it is overloaded.
    Busy { retry_delay: Duration },
    /// The peer could not be reached, and the caller can do without it.
    Skipped,
    /// The peer says that it lacks the data.
    Denied,
    /// The peer sent something that no honest validator sends.
    Invalid,
}

impl Failure {
    /// The peer gave no answer, and named no delay.
    pub const UNANSWERED: Self = Self::Unanswered { retry_delay: Duration::ZERO };
}

impl From<CallError> for Failure {
    fn from(error: CallError) -> Self {
        use coreguard_network::Error::{MessageTooLarge, UnexpectedData, UnexpectedEnd};
        match error {
            CallError::Transport(MessageTooLarge { .. } | UnexpectedData | UnexpectedEnd)
            | CallError::Decode(_) => Self::Invalid,
            CallError::Refused(refusal) => {
                let retry_delay = Duration::from_millis(refusal.retry_after_ms.into());
                match refusal.reason {
                    Reason::Overloaded => Self::Busy { retry_delay },
                    Reason::NotSynced | Reason::Timeout | Reason::LocalFailure => {
                        Self::Unanswered { retry_delay }
                    }
                    _ => Self::Denied,
                }
            }
            CallError::Transport(_) | CallError::Timeout => Self::UNANSWERED,
        }
    }
}

impl From<coreguard_network::Error> for Failure {
    fn from(error: coreguard_network::Error) -> Self {
        CallError::from(error).into()
    }
}

impl From<coreguard_coding::Error> for Failure {
    fn from(_: coreguard_coding::Error) -> Self {
        Self::Invalid
    }
}

impl From<DecodeError> for Failure {
    fn from(_: DecodeError) -> Self {
        Self::Invalid
    }
}
