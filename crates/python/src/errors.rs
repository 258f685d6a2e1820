//! Maps the client's errors to the exceptions of `errors.py`.

use std::{fmt::Display, io};

use coreguard_client::{Cause, ChainError, Error, Evidence, FileError, JournalError, SubmitError};
use coreguard_protocol::{ReceiptError, Refusal};
use coreguard_recovery::Error as RecoveryError;
use pyo3::{
    exceptions::{PyBlockingIOError, PyValueError},
    import_exception,
    prelude::*,
};

use crate::{
    follower::{Cursor, LedgerCursor},
    values::{convert_receipt, convert_report},
};

import_exception!(coreguard.errors, BusyError);
import_exception!(coreguard.errors, ChainStoppedError);
import_exception!(coreguard.errors, ClockError);
import_exception!(coreguard.errors, ExpiredCursorError);
import_exception!(coreguard.errors, LedgerForkError);
import_exception!(coreguard.errors, ExpiredError);
import_exception!(coreguard.errors, IncompleteListingError);
import_exception!(coreguard.errors, InvalidDataError);
import_exception!(coreguard.errors, OutcomeUnknownError);
import_exception!(coreguard.errors, ProgramFailedError);
import_exception!(coreguard.errors, RefusedError);
import_exception!(coreguard.errors, RejectedError);
import_exception!(coreguard.errors, ReportMismatchError);
import_exception!(coreguard.errors, UnavailableError);
import_exception!(coreguard.errors, UnconfirmedReceiptError);

pub type Result<T> = std::result::Result<T, Exception>;

/// A Python exception, to which `?` converts the client's errors. Creating it needs no GIL.
pub struct Exception(PyErr);

impl Exception {
    pub fn from_invalid_argument(message: impl Display) -> Self {
        Self(PyValueError::new_err(message.to_string()))
    }

    pub fn from_invalid_data(message: impl Display) -> Self {
        Self(InvalidDataError::new_err(message.to_string()))
    }

    pub fn from_unavailable(message: impl Display) -> Self {
        Self(UnavailableError::new_err(message.to_string()))
    }
}

impl From<PyErr> for Exception {
    fn from(error: PyErr) -> Self {
        Self(error)
    }
}

impl From<Exception> for PyErr {
    fn from(exception: Exception) -> Self {
        exception.0
    }
}

impl From<Error> for Exception {
    fn from(error: Error) -> Self {
        match error {
            Error::Socket(error) => Self(error.into()),
            error => Self(convert_error(&error)),
        }
    }
}

fn convert_error(error: &Error) -> PyErr {
    let message = error.to_string();
    match error {
        Error::ExpiredCursor { next_cursor, .. } => ExpiredCursorError::new_err((
            message,
            next_cursor.clone().map(|cursor| Cursor(*cursor)),
        )),
        Error::ExpiredLedgerCursor { next_cursor, .. } => {
            ExpiredCursorError::new_err((message, LedgerCursor((**next_cursor).clone())))
        }
        Error::LedgerFork { .. } => LedgerForkError::new_err(message),
        Error::Receipt(ReceiptError::UnconfirmedValidators(_)) => {
            UnconfirmedReceiptError::new_err(message + "; call Client.verify_receipt")
        }
        _ if is_invalid_argument(error) => PyValueError::new_err(message),
        _ if is_invalid_data(error) => InvalidDataError::new_err(message),
        _ if error.is_busy() => BusyError::new_err(message),
        _ => UnavailableError::new_err(message),
    }
}

fn is_invalid_argument(error: &Error) -> bool {
    use RecoveryError::{SegmentIndexOutOfRange, TooManySegments};
    matches!(
        error,
        Error::UnknownCore { .. }
            | Error::ForeignCursor
            | Error::InvalidRange { .. }
            | Error::Recovery(SegmentIndexOutOfRange { .. } | TooManySegments(_))
    )
}

fn is_invalid_data(error: &Error) -> bool {
    error.is_guarantor_fault()
        || matches!(
            error,
            Error::InvalidCursor
                | Error::InvalidLedgerCursor
                | Error::InvalidPackage(_)
                | Error::NotAFile(_)
                | Error::Receipt(_)
                | Error::DeniedReceipt(_)
                | Error::Certificate(_)
        )
}

impl From<SubmitError> for Exception {
    fn from(error: SubmitError) -> Self {
        Self(convert_submit_error(&error, error.to_string()))
    }
}

impl From<ChainError> for Exception {
    fn from(error: ChainError) -> Self {
        let message = error.to_string();
        Self(match error {
            ChainError::Failed { block_index, error } => {
                ChainStoppedError::new_err((block_index, convert_submit_error(&error, message)))
            }
            ChainError::Closed => {
                OutcomeUnknownError::new_err((message.clone(), UnavailableError::new_err(message)))
            }
            ChainError::BadMaxInFlight(_)
            | ChainError::BadParentImport { .. }
            | ChainError::OtherBlock(_) => PyValueError::new_err(message),
        })
    }
}

impl From<FileError> for Exception {
    fn from(error: FileError) -> Self {
        let message = error.to_string();
        Self(match error {
            FileError::Io { source, .. } | FileError::Output(source) => {
                io::Error::new(source.kind(), message).into()
            }
            FileError::Modified(_)
            | FileError::Unauthorized(_)
            | FileError::InsufficientBudget(_) => PyValueError::new_err(message),
            FileError::Submit { source, .. } => convert_submit_error(&source, message),
            FileError::ExpiredPart(_) => UnavailableError::new_err(message),
            FileError::PartReceipt { source: ReceiptError::UnconfirmedValidators(_), .. } => {
                UnconfirmedReceiptError::new_err(message)
            }
            FileError::InvalidReceipt { .. }
            | FileError::PartReceipt { .. }
            | FileError::OtherFile(_) => InvalidDataError::new_err(message),
            FileError::Fetch { source, .. } => convert_error(&source),
            FileError::Journal(error) => convert_journal_error(&error),
            FileError::Client(error) => convert_error(&error),
        })
    }
}

fn convert_submit_error(error: &SubmitError, message: String) -> PyErr {
    let from_cause = |cause| OutcomeUnknownError::new_err((message.clone(), cause));
    match error {
        SubmitError::Rejected(refusal) => {
            RejectedError::new_err(list_refusal_arguments(message, *refusal))
        }
        SubmitError::Expired(cause) => {
            ExpiredError::new_err((message, convert_cause(cause.clone())))
        }
        SubmitError::Unknown { cause, .. } | SubmitError::Timeout { cause, .. } => {
            from_cause(convert_cause(cause.clone()))
        }
        SubmitError::ReportMismatch(mismatch) => {
            let expected = match &mismatch.evidence {
                Evidence::ExpectedReport(report) => Some(convert_report(report)),
                Evidence::FailedAudit(_) => None,
            };
            let receipt = convert_receipt(&mismatch.receipt.to_receipt());
            ReportMismatchError::new_err((message, receipt, expected))
        }
        SubmitError::ProgramFailed(receipt) => {
            ProgramFailedError::new_err((message, convert_receipt(&receipt.to_receipt())))
        }
        SubmitError::Journal(error) => convert_journal_error(error),
        SubmitError::Client(Error::Clock(offset)) => {
            from_cause(convert_cause(Cause::Clock(*offset)))
        }
        SubmitError::Client(error) if is_invalid_argument(error) => convert_error(error),
        // An earlier call may have sent the package.
        SubmitError::Client(error) => from_cause(convert_error(error)),
        SubmitError::Attempt(error) => from_cause(Exception::from_unavailable(error).0),
    }
}

fn convert_cause(cause: Cause) -> PyErr {
    let message = cause.to_string();
    match cause {
        Cause::Clock(offset) => ClockError::new_err((message, -offset.validators_ahead_ms)),
        Cause::Refused(refusal) => RefusedError::new_err(list_refusal_arguments(message, refusal)),
        _ => UnavailableError::new_err(message),
    }
}

fn list_refusal_arguments(message: String, refusal: Refusal) -> (String, u8, u32, bool) {
    (message, refusal.reason as u8, refusal.retry_after_ms, refusal.reason.is_permanent())
}

impl From<JournalError> for Exception {
    fn from(error: JournalError) -> Self {
        Self(convert_journal_error(&error))
    }
}

fn convert_journal_error(error: &JournalError) -> PyErr {
    let message = error.to_string();
    match error {
        JournalError::Io { source, .. } if source.kind() != io::ErrorKind::InvalidInput => {
            io::Error::new(source.kind(), message).into()
        }
        JournalError::Io { .. } | JournalError::Invalid(_) => InvalidDataError::new_err(message),
        JournalError::Locked(_) => PyBlockingIOError::new_err(message),
        JournalError::OtherWork(_) => PyValueError::new_err(message),
    }
}
