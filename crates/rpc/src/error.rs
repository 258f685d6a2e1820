//! Why a call failed, and its JSON-RPC error code.

use coreguard_client::SubmitError;
use coreguard_protocol::{CoreIndex, PackageError, Refusal, Slot, WorkReportHash};
use jam_std_common::NodeError;
use jsonrpsee::types::{
    ErrorObjectOwned,
    error::{
        INVALID_PARAMS_CODE, INVALID_REQUEST_CODE, OVERSIZED_RESPONSE_CODE, SERVER_IS_BUSY_CODE,
    },
};
use serde::Serialize;

/// JIP-2's codes. `jam-std-common` does not export its constants.
const OTHER_CODE: i32 = 0;
const SEGMENT_UNAVAILABLE_CODE: i32 = 3;
const BUNDLE_UNAVAILABLE_CODE: i32 = 4;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the call has no valid id, so it was not run")]
    MissingId,
    #[error("invalid package: {0}")]
    Package(#[from] PackageError),
    #[error("extrinsics has {actual} entries, but the package specifies {expected}")]
    ExtrinsicCount { expected: usize, actual: usize },
    #[error("extrinsic {index} has {actual} bytes, but the package specifies {expected}")]
    ExtrinsicLength { index: usize, expected: usize, actual: usize },
    #[error("the bundle has {actual} bytes, but its package and extrinsics need {required}")]
    TruncatedBundle { required: usize, actual: usize },
    #[error("indices has {actual} entries, but the limit is {limit}")]
    TooManyIndices { limit: usize, actual: usize },
    #[error("core is {core}, but must be below the network's core count, {core_count}")]
    UnknownCore { core: CoreIndex, core_count: CoreIndex },
    #[error("cores has {actual} entries, but must have 1 to {limit}")]
    CoreCount { limit: usize, actual: usize },
    #[error(transparent)]
    InvalidStart(coreguard_client::Error),
    #[error("no schedule record covers slot {0}")]
    UnknownSlot(Slot),
    #[error("the limit of {limit} {quantity} is reached; retry later")]
    Busy { quantity: &'static str, limit: usize },
    #[error(
        "the call has not ended within the time limit of its HTTP request; a submission continues, so retry"
    )]
    RequestTimeout,
    #[error("the call has run, but the responses of its batch exceed {0} bytes; send it alone")]
    OversizedBatch(usize),
    #[error("the work report is unavailable")]
    ReportUnavailable(WorkReportHash),
    #[error("the segments are unavailable: {0}")]
    SegmentsUnavailable(coreguard_client::Error),
    #[error("the bundle is unavailable: {0}")]
    BundleUnavailable(coreguard_client::Error),
    #[error("{}", .0.message)]
    Submission(Failure),
    #[error("the server is shutting down")]
    Cancelled,
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(transparent)]
    Client(#[from] coreguard_client::Error),
}

/// Why a package got no receipt.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Failure {
    pub message: String,
    /// The code of the guarantors' refusal, if they gave one.
    pub reason_code: Option<u8>,
    /// What became of the package. One validator's refusal does not determine that.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub outcome: Option<Outcome>,
}

/// The outcomes of [`SubmitError`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Rejected,
    Expired,
    Unknown,
    ReportMismatch,
}

impl From<Refusal> for Failure {
    fn from(refusal: Refusal) -> Self {
        Self {
            message: refusal.to_string(),
            reason_code: Some(refusal.reason as u8),
            outcome: None,
        }
    }
}

impl From<SubmitError> for Failure {
    fn from(error: SubmitError) -> Self {
        let outcome = Some(match error {
            SubmitError::Rejected(_) => Outcome::Rejected,
            SubmitError::Expired(_) => Outcome::Expired,
            SubmitError::ReportMismatch(_) => Outcome::ReportMismatch,
            _ => Outcome::Unknown,
        });
        let reason_code = error.get_refusal().map(|refusal| refusal.reason as u8);
        Self { message: error.to_string(), reason_code, outcome }
    }
}

impl From<Error> for ErrorObjectOwned {
    fn from(error: Error) -> Self {
        let message = error.to_string();
        let (code, failure) = match error {
            Error::ReportUnavailable(hash) => return NodeError::WorkReportUnavailable(hash).into(),
            Error::Package(_)
            | Error::ExtrinsicCount { .. }
            | Error::ExtrinsicLength { .. }
            | Error::TruncatedBundle { .. }
            | Error::TooManyIndices { .. }
            | Error::CoreCount { .. }
            | Error::InvalidStart(_)
            | Error::UnknownCore { .. } => (INVALID_PARAMS_CODE, None),
            Error::MissingId => (INVALID_REQUEST_CODE, None),
            Error::Busy { .. } | Error::RequestTimeout => (SERVER_IS_BUSY_CODE, None),
            Error::OversizedBatch(_) => (OVERSIZED_RESPONSE_CODE, None),
            Error::BundleUnavailable(error)
            | Error::SegmentsUnavailable(error)
            | Error::Client(error)
                if error.is_busy() =>
            {
                return Self::owned(SERVER_IS_BUSY_CODE, error.to_string(), None::<()>);
            }
            Error::BundleUnavailable(_) => (BUNDLE_UNAVAILABLE_CODE, None),
            Error::SegmentsUnavailable(_) => (SEGMENT_UNAVAILABLE_CODE, None),
            Error::Submission(failure) => (OTHER_CODE, Some(failure)),
            Error::Refused(refusal) => (OTHER_CODE, Some(refusal.into())),
            Error::UnknownSlot(_) | Error::Cancelled | Error::Client(_) => (OTHER_CODE, None),
        };
        Self::owned(code, message, failure)
    }
}
