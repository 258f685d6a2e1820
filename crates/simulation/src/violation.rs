//! What must never happen.

use coreguard_protocol::{Slot, WorkPackageHash, WorkReportHash, hex::to_hex};

use crate::HostIndex;

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum Violation {
    #[error("P1: host {host} signed report {}, which is no package's correct report", to_hex(.report))]
    WrongReport { host: HostIndex, report: WorkReportHash },
    #[error("P1: host {host} released a signature for package {} in slot {slot}, when it was not current", to_hex(.package))]
    NotCurrent { host: HostIndex, package: WorkPackageHash, slot: Slot },
    #[error("P1: report {} was signed after its window, and hosts {assurers:?} assure it", to_hex(.report))]
    LateCertificate { report: WorkReportHash, assurers: Vec<HostIndex> },
    #[error("P2: host {host} lacks a durable shard of package {}: {cause}", to_hex(.package))]
    LostShard { host: HostIndex, package: WorkPackageHash, cause: String },
    #[error("P2: package {} is not readable: {cause}", to_hex(.package))]
    Unreadable { package: WorkPackageHash, cause: String },
    #[error("P3: host {host} refined data that package {} does not commit to", to_hex(.package))]
    UncommittedInput { host: HostIndex, package: WorkPackageHash },
    #[error("P3: a read of package {} returned wrong bytes", to_hex(.0))]
    WrongData(WorkPackageHash),
    #[error("P4: host {host} lacks a ticket that host {sender} reports as delivered to it")]
    MissingTicket { sender: HostIndex, host: HostIndex },
    #[error("P5: the builder of package {} got a false status: {cause}", to_hex(.package))]
    FalseStatus { package: WorkPackageHash, cause: String },
    #[error("P2: host {host} may stop, but its successor lacks the shard of package {}", to_hex(.package))]
    FalseRelease { host: HostIndex, package: WorkPackageHash },
    #[error("host {host} stores {count} reports of one group, whose quota is {quota}")]
    ExceededQuota { host: HostIndex, count: usize, quota: usize },
    #[error("follow is wrong about report {}: {cause}", to_hex(.report))]
    FalseFollow { report: WorkReportHash, cause: &'static str },
    #[error("follow failed before slot {slot}, although its cursor has not expired: {cause}")]
    FalseCursorExpiry { slot: Slot, cause: String },
    #[error("the audit of honest package {} failed: {cause}", to_hex(.package))]
    FailedAudit { package: WorkPackageHash, cause: String },
    #[error("host {host} has a false gauge: {cause}")]
    FalseGauge { host: HostIndex, cause: String },
    #[error("ledger invariant {invariant}: {cause}")]
    Ledger { invariant: u8, cause: String },
    #[error("no progress: {0}")]
    NoProgress(String),
}
