//! Why a request has failed. Its status tells a rollup's node what to do.

use std::fmt::Display;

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

#[derive(Clone, Debug)]
pub struct Failure {
    pub status: StatusCode,
    pub message: String,
}

impl Failure {
    pub fn new(status: StatusCode, message: impl Display) -> Self {
        Self { status, message: message.to_string() }
    }

    pub fn from_outage(cause: impl Display) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, cause)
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
