//! Why a validator refuses a request.

use std::{fmt, time::Duration};

use crate::codec::{self, Decode, DecodeError, Encode};

/// A reason code. The numbers are part of the wire format; 0 means a cancelled stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode, thiserror::Error)]
#[allow(missing_docs)]
pub enum Reason {
    #[error("a message is malformed or not canonically encoded")]
    Malformed = 1,
    #[error("the request exceeds a size, count or gas limit")]
    Oversize = 2,
    #[error("the stream kind is not supported")]
    Unsupported = 3,
    #[error("the peer's role does not allow this request")]
    Forbidden = 4,
    #[error("the package's anchor is not this network's ID")]
    WrongNetwork = 5,
    #[error("the builder key is not authorized on this core, or the token is invalid")]
    Unauthorized = 6,
    #[error("the package's authorizer names another core")]
    WrongCore = 7,
    #[error("the validator is not a current guarantor of this core")]
    NotAssigned = 8,
    #[error("the package's signing window has ended")]
    StaleAnchor = 9,
    #[error("the package's anchor slot is in the future; check the builder's clock")]
    FutureAnchor = 10,
    #[error("a work item's code hash is not active, or the validator lacks the program")]
    UnknownCode = 11,
    #[error("an extrinsic does not match its hash or length")]
    BadExtrinsic = 12,
    #[error("an imported root, imported package or prerequisite is unknown or past retention")]
    UnknownRoot = 13,
    #[error("a segment index is not below the exporting package's export count")]
    IndexOutOfRange = 14,
    #[error("the data is past the end of retention")]
    Expired = 15,
    #[error("the shard count or the mappings differ from those that the package determines")]
    BadMappings = 16,
    #[error("an imported segment does not verify against its root")]
    BadImportProof = 17,
    #[error("the imported segments could not be fetched")]
    ImportsUnavailable = 18,
    #[error("two guarantees disagree on an imported package")]
    Disputed = 19,
    #[error("the guarantor has signed a different report for this package")]
    ConflictingReport = 20,
    #[error("the package is anchored before the guarantor's last start")]
    AnchoredBeforeStart = 21,
    #[error("the validator is syncing")]
    Syncing = 22,
    #[error("no schedule record covers the epoch; check the network's authority")]
    UnknownEpoch = 23,
    #[error("the core's admission rate is exceeded")]
    RateLimited = 24,
    #[error("the validator is overloaded")]
    Overloaded = 25,
    #[error("the validator had a local failure")]
    LocalFailure = 26,
    #[error("no second guarantor signed the report")]
    NoCosigner = 27,
    #[error("no quorum: too many validators are unreachable, or did not assure the package")]
    NoQuorum = 28,
    #[error("the guarantee is invalid")]
    BadGuarantee = 29,
    #[error("the shard does not verify against the erasure root")]
    BadShard = 30,
    #[error("the validator does not hold the data")]
    NotFound = 31,
    #[error("the validator has not synced the range that may hold the data")]
    NotSynced = 32,
    #[error("the peer did not complete the request in time")]
    Timeout = 33,
    #[error("a validator's disk is full")]
    DiskFull = 39,
    #[error("the ticket's attempt is out of range, or its proof does not verify")]
    BadTicket = 40,
    #[error("the validator already has this ticket")]
    DuplicateTicket = 41,
    #[error("the ticket is not for the epoch after the current one")]
    WrongTicketEpoch = 42,
    #[error("the validator is not a proxy of this ticket")]
    WrongProxy = 43,
    #[error("the deadline for tickets of this epoch has passed")]
    LateTicket = 44,
    #[error("the peer has sent too many invalid tickets or requests for tickets")]
    TooManyBadTickets = 45,
    #[error("the network has no lottery: tickets_per_validator is 0")]
    NoLottery = 46,
}

impl Reason {
    /// Returns whether every honest validator would refuse the same bytes again. They may still
    /// have been guaranteed earlier.
    pub fn is_permanent(self) -> bool {
        use Reason::*;
        matches!(
            self,
            Malformed
                | Oversize
                | WrongNetwork
                | Unauthorized
                | WrongCore
                | StaleAnchor
                | UnknownCode
                | BadExtrinsic
                | IndexOutOfRange
                | Expired
                | BadImportProof
                | Disputed
        )
    }

    /// Returns a refusal that asks the peer to try again after `delay`.
    pub fn retry_after(self, delay: Duration) -> Refusal {
        let retry_after_ms = u32::try_from(delay.as_millis() + 1).unwrap_or(u32::MAX);
        Refusal { reason: self, retry_after_ms }
    }
}

/// One validator's refusal. It is unsigned, and another validator may still accept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Refusal {
    /// The reason code.
    pub reason: Reason,
    /// When a retry may succeed, or 0 if the validator cannot tell.
    pub retry_after_ms: u32,
}

impl Refusal {
    /// Returns the QUIC error code with which a refused stream is reset.
    pub fn to_stream_code(self) -> u64 {
        u64::from(self.retry_after_ms) << 8 | self.reason as u64
    }

    /// Parses the QUIC error code of a reset stream.
    pub fn from_stream_code(code: u64) -> Option<Self> {
        let reason = codec::decode(&[code as u8]).ok()?;
        Some(Self { reason, retry_after_ms: u32::try_from(code >> 8).ok()? })
    }
}

impl From<Reason> for Refusal {
    fn from(reason: Reason) -> Self {
        Self { reason, retry_after_ms: 0 }
    }
}

impl From<DecodeError> for Refusal {
    fn from(_: DecodeError) -> Self {
        Reason::Malformed.into()
    }
}

impl fmt::Display for Refusal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} (reason code {})", self.reason, self.reason as u8)?;
        if self.retry_after_ms > 0 {
            write!(formatter, "; retry after {} ms", self.retry_after_ms)?;
        }
        Ok(())
    }
}

impl std::error::Error for Refusal {}
