//! Errors of the client outside a submission.

use coreguard_protocol::{
    CertificateError, CoreIndex, EpochIndex, Reason, ReceiptError, Slot, ValIndex, WorkPackageHash,
    WorkReportHash, hex::to_hex, messages::GuaranteeKey,
};
use coreguard_refine::ReportError;

use crate::{ClockOffset, Cursor};

/// Why a call of the client failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum Error {
    #[error("cannot bind a UDP socket: {0}")]
    Socket(std::io::Error),
    #[error(transparent)]
    Transport(#[from] coreguard_network::Error),
    #[error(
        "no validator answered; check that the network is running and that its UDP ports are \
         reachable, or name a bootstrap peer if the validators in network.json were replaced"
    )]
    NoValidatorAnswered,
    #[error(
        "no validator answered, and some of their addresses belong to another network; check that \
         network.json is that of the running network"
    )]
    OtherNetwork,
    #[error(
        "no schedule record covers epoch {epoch}: the schedule ends before epoch {end_epoch}; \
         check the local clock and that the network's authority is running, or name a bootstrap \
         peer if most validators of the network file have been replaced"
    )]
    UnknownEpoch { epoch: EpochIndex, end_epoch: EpochIndex },
    #[error(
        "validators have a schedule record of epoch {0}, but none proves that it is final; check \
         the network's status and retry"
    )]
    UnconfirmedRecord(EpochIndex),
    #[error(transparent)]
    Clock(ClockOffset),
    #[error("core is {core}, but must be below the network's core count, {core_count}")]
    UnknownCore { core: CoreIndex, core_count: CoreIndex },
    #[error("validator is {validator}, but must be below the validator count, {validator_count}")]
    UnknownValidator { validator: ValIndex, validator_count: ValIndex },
    #[error("{}", describe_unknown_key(.0))]
    NotFound(GuaranteeKey),
    #[error("{key} may exist: {actual} synced validators deny it, but the quorum is {quorum}")]
    TooFewDenials { key: GuaranteeKey, quorum: usize, actual: usize },
    #[error("{0} is guaranteed, but no quorum of validators confirms that it holds the shards")]
    UnconfirmedPackage(GuaranteeKey),
    #[error("the validators deny the report of package {}, so retired keys may have forged its receipt", to_hex(.0))]
    DeniedReceipt(WorkPackageHash),
    #[error("guarantors signed different reports for package {}", to_hex(.0))]
    Disputed(WorkPackageHash),
    #[error(
        "{actual} synced validators sent a listing, but {required} are required; \
 check the network's status and retry"
    )]
    TooFewListings { required: usize, actual: usize },
    #[error("package {} neither published a file nor gave one to a PVM program; fetch its bundle or segments", to_hex(.0))]
    NotAFile(WorkPackageHash),
    #[error("the range {start}..{end} is not within the file's {file_len} bytes")]
    InvalidRange { start: u64, end: u64, file_len: u64 },
    #[error(
        "the segments root does not identify one file, because packages {} and {} both have it; \
         select one by its package hash",
        to_hex(&package_hashes[0]), to_hex(&package_hashes[1])
    )]
    AmbiguousFile { package_hashes: [WorkPackageHash; 2] },
    #[error("the guarantors of package {} committed to an invalid bundle: {}", to_hex(.0), .1)]
    InvalidBundle(WorkPackageHash, Reason),
    #[error("the guarantors of package {} committed to the bundle of package {}", to_hex(.expected), to_hex(.actual))]
    WrongPackage { expected: WorkPackageHash, actual: WorkPackageHash },
    #[error("the report maps package {} to a segments root that its guarantee contradicts", to_hex(.0))]
    FalseMapping(WorkPackageHash),
    #[error("the schedule does not list the builder or a program of package {}", to_hex(.0))]
    Unauthorized(WorkPackageHash),
    #[error("the guarantors signed report {}, but refine gives report {}", to_hex(.signed), to_hex(.computed))]
    FalseReport { signed: WorkReportHash, computed: WorkReportHash },
    #[error("{actual} validators answered, but the quorum is {quorum}")]
    TooFewAnswers { quorum: usize, actual: usize },
    #[error(
        "{actual} validators confirmed that they are synced, but the quorum is {quorum}; the others \
         are unreachable, are syncing, or reach too few peers"
    )]
    TooFewSynced { quorum: usize, actual: usize },
    #[error(
        "package {} is still stored and readable, but validators sign no new receipt for it, because \
         a clock jump or an outage has moved the network's time past its retention end slot",
        to_hex(.0)
    )]
    Overtaken(WorkPackageHash),
    #[error(
        "no validator has supplied the ledger's head or the requested events; the ledger may not \
         have started, or the validators may be syncing"
    )]
    LedgerUnavailable,
    #[error(
        "the events of core {core} at height {height} do not extend those of the cursor, so the \
         ledger has forked; the packages that the follower has returned may not be final"
    )]
    LedgerFork { core: CoreIndex, height: u64 },
    #[error("the cursor is damaged, or is not that of a follower of the final order")]
    InvalidLedgerCursor,
    #[error(
        "retention starts at slot {oldest_retained}, so packages after the cursor may have expired \
         unseen; to accept that, replace the cursor with {next_cursor}"
    )]
    ExpiredLedgerCursor { oldest_retained: Slot, next_cursor: Box<crate::LedgerCursor> },
    #[error("the cursor is damaged, or is not a follower's cursor")]
    InvalidCursor,
    #[error("the cursor belongs to another network")]
    ForeignCursor,
    #[error(
        "the cursor is at anchor slot {first_slot}, but retention starts at slot {oldest_retained}, \
         so packages may have expired unseen; to accept that, {}",
        next_cursor.as_ref().map_or("start without the cursor, from a retained slot or slot 0".into(), |cursor| {
            format!("replace the cursor with {cursor}")
        })
    )]
    ExpiredCursor {
        first_slot: Slot,
        oldest_retained: Slot,
        /// If only unconfirmed reports have expired, the cursor that continues without them.
        next_cursor: Option<Box<Cursor>>,
    },
    #[error("the package is invalid: {0}")]
    InvalidPackage(Reason),
    #[error("cannot recompute the report: {0}")]
    Report(ReportError),
    #[error(transparent)]
    Archive(#[from] crate::ArchiveError),
    #[error(transparent)]
    Receipt(#[from] ReceiptError),
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error(transparent)]
    Recovery(#[from] coreguard_recovery::Error),
}

impl Error {
    /// Returns whether this error of an audit proves that the package's signers are faulty. For
    /// `FalseMapping`, it may instead be the signers of a false report that they imported.
    pub fn is_guarantor_fault(&self) -> bool {
        matches!(
            self,
            Self::InvalidBundle(..)
                | Self::WrongPackage { .. }
                | Self::FalseMapping(_)
                | Self::Unauthorized(_)
                | Self::FalseReport { .. }
                | Self::Report(ReportError::Authorization(_))
                | Self::Recovery(coreguard_recovery::Error::InvalidEncoding { .. })
        )
    }

    /// Returns whether the archive lacks what was read, or has it damaged, so that a retry fails too.
    pub fn is_archive_fault(&self) -> bool {
        matches!(self, Self::Archive(error) if !matches!(error, crate::ArchiveError::Store { .. }))
    }

    /// Returns whether a read failed for lack of capacity, and not of data.
    pub fn is_busy(&self) -> bool {
        use coreguard_recovery::Error::{Busy, Overloaded};
        matches!(self, Self::Recovery(Busy { .. } | Overloaded(_)))
    }
}

fn describe_unknown_key(key: &GuaranteeKey) -> String {
    // Validators do not index this root, so their denials say nothing about its packages.
    if *key == GuaranteeKey::SegmentsRoot([0; 32].into()) {
        return format!(
            "{key} selects no package, since all packages without exports have it; \
 use the receipt or the package hash"
        );
    }
    format!("no validator knows {key}: it was never guaranteed, or its retention has ended")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn zero_root_is_not_called_never_guaranteed() {
        let describe_root =
            |root: [u8; 32]| Error::NotFound(GuaranteeKey::SegmentsRoot(root.into())).to_string();
        assert!(describe_root([0; 32]).contains("use the receipt"));
        assert!(describe_root([1; 32]).contains("never guaranteed"));
    }
}
