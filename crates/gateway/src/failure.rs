//! Why a request has failed. Its status tells a rollup's node what to do.

use std::fmt::Display;

use coreguard_client::{ArchiveError, Error};
use coreguard_rpc::http::{Response, build_response, build_text_response};
use hyper::{
    StatusCode,
    header::{HeaderValue, RETRY_AFTER},
};
use serde_json::json;

/// The status on which EigenDA's variant of `op-node` drops a commitment.
pub const INVALID_STATUS: StatusCode = StatusCode::IM_A_TEAPOT;
/// That variant panics unless the body has a code from 1 to 4. It treats them all alike.
const INVALID_CODE: u8 = 3;
const MAX_EXTERNAL_CAUSE_LEN: usize = 2_048;

#[derive(Clone, Debug)]
pub struct Failure {
    pub status: StatusCode,
    /// Programs search it, so it must have no text of a store or an L1 node.
    pub message: String,
    /// Such text, which is only logged.
    pub external_cause: Option<String>,
}

impl Failure {
    pub fn new(status: StatusCode, message: impl Display) -> Self {
        Self { status, message: message.to_string(), external_cause: None }
    }

    pub fn from_outage(cause: impl Display) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, cause)
    }

    /// Returns an outage whose `cause` may quote another server.
    pub fn from_external_outage(message: impl Display, cause: impl Display) -> Self {
        let cause = cause.to_string().chars().take(MAX_EXTERNAL_CAUSE_LEN).collect();
        let message = format_args!("{message}; the gateway's log has the cause");
        Self { external_cause: Some(cause), ..Self::from_outage(message) }
    }

    /// Returns the outage of a client that may have an archive.
    pub fn from_read_error(error: Error) -> Self {
        match error {
            Error::Archive(ArchiveError::Store { path, source }) => Self::from_external_outage(
                format_args!("cannot access the archive's object {path}"),
                source,
            ),
            error => Self::from_outage(error),
        }
    }

    pub fn from_bad_request(cause: impl Display) -> Self {
        Self::new(StatusCode::BAD_REQUEST, cause)
    }

    /// A node skips the batch, so `cause` must hold on every gateway and at every later time.
    pub fn from_invalid_commitment(cause: impl Display) -> Self {
        Self::new(INVALID_STATUS, cause)
    }

    pub fn into_response(self) -> Response {
        if self.status == INVALID_STATUS {
            let body = json!({"StatusCode": INVALID_CODE, "Msg": self.message});
            return build_response(self.status, "application/json", format!("{body}\n").into());
        }
        let mut response = build_text_response(self.status, self.message);
        if self.status == StatusCode::TOO_MANY_REQUESTS {
            response.headers_mut().insert(RETRY_AFTER, HeaderValue::from_static("1"));
        }
        response
    }
}
