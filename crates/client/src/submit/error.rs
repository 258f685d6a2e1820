//! Why a submission has no receipt: the outcome, and its cause.

use std::{fmt::Write, time::Duration};

use coreguard_protocol::{Reason, Refusal, ValIndex, VerifiedGuarantee, VerifiedReceipt};

use super::{AttemptError, EventKind, JournalError, ReportMismatch};
use crate::Error;

/// Why a submission gave no receipt. Unless it [is final](Self::is_final), the package may be or
/// become certified: submit the same bytes again to find out.
#[derive(Debug, thiserror::Error)]
pub enum SubmitError {
    /// The package is not and cannot be guaranteed. The client has checked that itself, from the
    /// package's bytes and the schedule.
    #[error("the guarantors rejected the package: {0}")]
    Rejected(Refusal),
    /// The package has no receipt and never gets one, so its work may be anchored again.
    #[error("the package expired without a receipt: {0}")]
    Expired(Cause),
    /// Waiting would not help, but the package may have been or may become certified.
    #[error("{}: {cause}", format_unknown_outcome(guarantee))]
    Unknown {
        /// What prevented a receipt.
        cause: Cause,
        /// The package's guarantee, if one was seen.
        guarantee: Option<VerifiedGuarantee>,
    },
    /// [`SubmitOptions::timeout`](super::SubmitOptions::timeout) passed.
    #[error(
        "no receipt within {timeout:?}; {}: {cause}{}",
        format_unknown_outcome(guarantee),
        format_last_events(last_events)
    )]
    Timeout {
        /// The timeout that passed.
        timeout: Duration,
        /// What prevented a receipt.
        cause: Cause,
        /// The package's guarantee, if one was seen.
        guarantee: Option<VerifiedGuarantee>,
        /// The last event at each guarantor that was tried.
        last_events: Vec<(ValIndex, EventKind)>,
    },
    /// Two colluding guarantors had a false report of the package certified.
    #[error(transparent)]
    ReportMismatch(#[from] Box<ReportMismatch>),
    /// A block of a [`ChainSubmitter`](crate::ChainSubmitter) has this receipt, but its program
    /// failed, so it exports zeros.
    #[error(
        "the package is certified, but its program failed with {}",
        .0.guarantee().format_results().join(", ")
    )]
    ProgramFailed(Box<VerifiedReceipt>),
    /// The only attempt of [`submit_to`](crate::Client::submit_to) failed or was refused.
    #[error(transparent)]
    Attempt(AttemptError),
    /// The journal of [`submit_resumable`](crate::Client::submit_resumable) is unusable.
    #[error(transparent)]
    Journal(#[from] JournalError),
    /// The core's guarantors or an anchor slot could not be determined.
    #[error(transparent)]
    Client(#[from] Error),
}

impl SubmitError {
    /// Returns whether the package never gets a receipt, so that a new one duplicates nothing.
    pub fn is_final(&self) -> bool {
        matches!(self, Self::Rejected(_) | Self::Expired(_))
    }

    /// Returns whether the guarantors have refused the package for a reason that another core may lack.
    pub(super) fn is_core_specific(&self) -> bool {
        use Reason::{Oversize, Unauthorized, UnknownCode};
        match self {
            Self::Rejected(refusal) => matches!(refusal.reason, Unauthorized | Oversize),
            // With `UnknownCode`, the schedule lists the program, but these guarantors lack it.
            Self::Unknown { cause: Cause::Refused(refusal), .. } => {
                matches!(refusal.reason, Unauthorized | Oversize | UnknownCode)
            }
            _ => false,
        }
    }

    /// Returns the refusal that caused the error, if one did.
    pub fn get_refusal(&self) -> Option<Refusal> {
        match self {
            Self::Rejected(refusal)
            | Self::Expired(Cause::Refused(refusal))
            | Self::Unknown { cause: Cause::Refused(refusal), .. }
            | Self::Timeout { cause: Cause::Refused(refusal), .. }
            | Self::Attempt(AttemptError::Refused(refusal)) => Some(*refusal),
            _ => None,
        }
    }
}

/// The most specific obstacle that a submission met.
#[derive(Clone, Debug, Default, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum Cause {
    #[error(transparent)]
    Clock(ClockOffset),
    #[error(transparent)]
    Refused(Refusal),
    #[error("its retention has ended, so validators no longer know whether it was certified")]
    RetentionEnded,
    #[error("it has no receipt so far, but the ledger has not yet excluded it")]
    NotExcluded,
    #[error("it is certified, but its report could not be checked: {0}")]
    UncheckedReport(String),
    #[default]
    #[error("its guarantors are unreachable, syncing or slow")]
    NoAnswer,
}

impl Cause {
    /// Returns a higher value for a cause than for its consequences. For example, every obstacle
    /// that lasts for the signing window ends in `StaleAnchor`.
    pub(super) fn get_specificity(&self) -> u8 {
        use Reason::*;
        match self {
            Self::Refused(Refusal { reason: StaleAnchor | NotAssigned, .. }) => 0,
            Self::NoAnswer => 1,
            Self::RetentionEnded | Self::NotExcluded => 2,
            Self::Refused(Refusal { reason: NoCosigner | NoQuorum | Timeout, .. }) => 3,
            // The retries after these reasons can themselves exceed the admission rate.
            Self::Refused(Refusal {
                reason: DiskFull | ImportsUnavailable | LocalFailure, ..
            }) => 5,
            Self::Refused(_) => 4,
            Self::Clock(_) => 6,
            Self::UncheckedReport(_) => 7,
        }
    }
}

/// A difference between the validators' clocks and the client's that exceeds the allowed skew.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the local clock is {:.1} s {} the validators' clocks; correct it",
    validators_ahead_ms.unsigned_abs() as f64 / 1_000.0,
    if *validators_ahead_ms > 0 { "behind" } else { "ahead of" }
)]
pub struct ClockOffset {
    /// The validators' time minus the client's.
    pub validators_ahead_ms: i64,
}

fn format_unknown_outcome(guarantee: &Option<VerifiedGuarantee>) -> &'static str {
    match guarantee {
        Some(_) => "the package is guaranteed, but its outcome is unknown",
        None => "the package's outcome is unknown",
    }
}

fn format_last_events(last_events: &[(ValIndex, EventKind)]) -> String {
    last_events.iter().fold(String::new(), |mut text, (validator, kind)| {
        write!(text, "\n  validator {validator}: {kind}").expect("a String accepts any text");
        text
    })
}
