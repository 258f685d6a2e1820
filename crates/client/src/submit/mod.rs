//! Submitting packages over CE 200 and 252.
//!
//! `attempt` talks to one guarantor, `failover` decides which ones to try, `submission` connects
//! the two for one package, and `outcome` decides what became of a package that they refuse.
//! `direct` decides whether all three get the package, and `assembly` verifies their assurances.
//! `report_check` compares its receipt with a report of the builder's own.
//!
//! `monitor` knows which groups can sign before a package is sent.
//! `issuer` issues the same work as further packages, when `admission_tracker` or `fallback`
//! allow it, and `resume` continues those in a `journal`. `watch` waits for a package that another
//! process has sent.
//!
//! `chain` pipelines the blocks of a rollup. `running` tells a child that its parent is in flight.

mod admission_tracker;
mod aggregator;
mod assembly;
mod attempt;
mod chain;
mod direct;
mod error;
mod failover;
mod fallback;
mod guarantors;
mod issuer;
mod journal;
mod journal_file;
mod monitor;
mod observer;
mod outcome;
mod report_check;
mod resume;
mod running;
mod submission;
mod watch;

use std::{sync::Arc, time::Duration};

pub(crate) use aggregator::AggregatorSearch;
pub use chain::{ChainError, ChainJournal, ChainOptions, ChainSubmitter, PendingBlock};
use coreguard_protocol::{
    Refusal, ValIndex, VerifiedGuarantee,
    messages::{Progress, Stage},
};
use coreguard_request::find_refusal;
pub(crate) use direct::RecentGuarantees;
pub use error::{Cause, ClockOffset, SubmitError};
pub(crate) use guarantors::RecentFailures;
pub use journal::{Journal, JournalEntry, JournalError};
pub(crate) use monitor::GroupMonitor;
pub use report_check::{Evidence, ReportCheck, ReportMismatch};
pub(crate) use running::RunningPackages;

use crate::SignedPackage;

/// A callback for the events of a submission. It runs on the executor, so it must not block.
pub type EventHandler = Arc<dyn Fn(SubmitEvent<'_>) + Send + Sync>;

/// Options of a submission.
#[derive(Clone)]
pub struct SubmitOptions {
    /// When the call gives up. The default, 90 s, outlasts a signing window of JAM's parameters.
    pub timeout: Duration,
    /// Receives what happens at each guarantor.
    pub on_event: Option<EventHandler>,
    /// How the certified report is checked. By default, the client computes it too.
    pub report_check: ReportCheck,
}

impl Default for SubmitOptions {
    fn default() -> Self {
        Self {
            timeout: Duration::from_secs(90),
            on_event: None,
            report_check: ReportCheck::default(),
        }
    }
}

/// Something that happened to one package at one guarantor.
#[derive(Debug)]
pub struct SubmitEvent<'a> {
    /// The package. One call of [`submit_work`](crate::Client::submit_work) may issue several.
    pub package: &'a SignedPackage,
    /// The guarantor's validator index.
    pub validator: ValIndex,
    /// What happened.
    pub kind: EventKind,
}

/// What happened in a [`SubmitEvent`].
#[derive(Clone, Debug)]
pub enum EventKind {
    /// An attempt started.
    Started,
    /// The guarantor claims this progress, which cannot be verified.
    Progress(Progress),
    /// The attempt is late. It continues, and another guarantor is tried beside it.
    Late(Lateness),
    /// The guarantor sent a valid guarantee of this package, which does not yet promise durability.
    Guaranteed(VerifiedGuarantee),
    /// The attempt ended without a receipt.
    Failed(AttemptError),
}

/// Why an attempt is late.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lateness {
    /// The guarantor sends no statuses, or sends them late.
    Silent,
    /// The guarantor has not advanced in this stage for a third of a slot (half a slot in its queue),
    /// or is the only one to claim an advance in it for a whole slot.
    Stalled(Stage),
}

/// Why one guarantor gave no receipt.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum AttemptError {
    #[error("refused: {0}")]
    Refused(Refusal),
    #[error(transparent)]
    Transport(coreguard_network::Error),
    #[error("sent an invalid status: {0}")]
    InvalidStatus(String),
    #[error("the upload was cancelled because it was too slow")]
    SlowUpload,
}

impl AttemptError {
    /// Returns the guarantor's refusal, if it gave one.
    pub fn get_refusal(&self) -> Option<Refusal> {
        if let Self::Refused(refusal) = self { Some(*refusal) } else { None }
    }

    fn from_invalid_status(cause: impl ToString) -> Self {
        Self::InvalidStatus(cause.to_string())
    }
}

impl From<coreguard_network::Error> for AttemptError {
    fn from(error: coreguard_network::Error) -> Self {
        find_refusal(&error).map_or(Self::Transport(error), Self::Refused)
    }
}

impl std::fmt::Display for EventKind {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Started => write!(formatter, "attempt started"),
            Self::Progress(Progress { stage, .. }) => write!(formatter, "in stage {stage:?}"),
            Self::Late(Lateness::Silent) => write!(formatter, "sends no status"),
            Self::Late(Lateness::Stalled(stage)) => write!(formatter, "stalled in stage {stage:?}"),
            Self::Guaranteed(_) => write!(formatter, "guaranteed"),
            Self::Failed(error) => write!(formatter, "{error}"),
        }
    }
}
