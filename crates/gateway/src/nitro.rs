//! The JSON-RPC methods of Arbitrum Nitro's `daprovider/daclient`.

use std::{
    sync::atomic::AtomicUsize,
    time::{Duration, Instant},
};

use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use coreguard_client::PackageBuilder;
use coreguard_evm::hash_keccak;
use coreguard_rpc::http::{Response, build_response};
use coreguard_runtime::{Clock, Pool, SystemClock, run_blocking};
use hyper::{
    StatusCode,
    body::{Body, Incoming},
};
use serde_json::{Map, Value, json};

use crate::{
    Failure, Gateway, PermittedBody, commitment::PREFIX, failure::INVALID_STATUS,
    operation::Permit, reader::parse_commitment, strict::Inclusion,
};

/// Five big-endian integers precede the certificate in a sequencer message.
const HEADER_LEN: usize = 40;
/// `arbutil.DACertificatePreimageType`.
const PREIMAGE_TYPE: &str = "3";
/// What a request may have besides its hexadecimal message.
const MAX_ENVELOPE_LEN: usize = 4_096;
/// A body of up to this length is read without a permit, so that no recovery waits for puts. It has
/// room for an L1 transaction of 128 KiB, and is less than what hyper buffers for a request's headers.
const MAX_SHORT_BODY_LEN: usize = (256 << 10) + MAX_ENVELOPE_LEN;
/// Every reply repeats the ID, also one that counts towards no limit.
const MAX_ID_LEN: usize = 256;

// Nitro searches an error's message for these.
const INVALID_CERTIFICATE: &str = "certificate validation failed";
const FALLBACK_REQUESTED: &str = "DA provider requests fallback to next writer";
const MESSAGE_TOO_LARGE: &str = "message too large for current DA backend";

const PARSE_ERROR: i32 = -32_700;
const INVALID_REQUEST: i32 = -32_600;
const METHOD_NOT_FOUND: i32 = -32_601;
const INVALID_PARAMS: i32 = -32_602;
const SERVER_ERROR: i32 = -32_000;

/// A code and a message.
type RpcError = (i32, String);
/// A result, and the permit that its reply keeps until it is sent.
type RpcResult = (Value, Option<Permit>);

/// Which fields a recovery returns.
#[derive(Clone, Copy)]
struct Fields {
    has_payload: bool,
    has_preimages: bool,
}

enum Call {
    GetSupportedHeaderBytes,
    GetMaxMessageSize,
    Store(Bytes),
    Recover {
        /// The sequencer message.
        message: Bytes,
        /// Whether the batch is not on the L1 yet. The poster's check of a new batch has no block hash.
        is_pending: bool,
        fields: Fields,
    },
}

/// Returns the request's ID, and its call.
fn parse_request(body: &[u8]) -> (Value, Result<Call, RpcError>) {
    match serde_json::from_slice::<Value>(body) {
        Ok(request) if request["id"].to_string().len() > MAX_ID_LEN => {
            (Value::Null, Err((INVALID_REQUEST, format!("the id exceeds {MAX_ID_LEN} bytes"))))
        }
        Ok(request) => (request["id"].clone(), parse_call(&request)),
        Err(error) => (Value::Null, Err((PARSE_ERROR, format!("the body is not JSON: {error}")))),
    }
}

fn parse_call(request: &Value) -> Result<Call, RpcError> {
    let decode_parameter = |index: usize| {
        let digits = request["params"][index].as_str().and_then(|text| text.strip_prefix("0x"));
        digits.and_then(|digits| hex::decode(digits).ok()).map(Bytes::from).ok_or_else(|| {
            (INVALID_PARAMS, format!("parameter {index} must be 0x and hexadecimal bytes"))
        })
    };
    let parse_recovery = |has_payload, has_preimages| {
        let is_pending = decode_parameter(1).is_ok_and(|block_hash| block_hash == [0; 32][..]);
        let fields = Fields { has_payload, has_preimages };
        Ok(Call::Recover { message: decode_parameter(2)?, is_pending, fields })
    };
    let method = request["method"].as_str();
    match method.ok_or((INVALID_REQUEST, "the body must be one call with a method".into()))? {
        "daprovider_getSupportedHeaderBytes" => Ok(Call::GetSupportedHeaderBytes),
        "daprovider_getMaxMessageSize" => Ok(Call::GetMaxMessageSize),
        // Its second parameter asks for a retention, which only the network sets.
        "daprovider_store" => decode_parameter(0).map(Call::Store),
        "daprovider_recoverPayload" => parse_recovery(true, false),
        "daprovider_collectPreimages" => parse_recovery(false, true),
        "daprovider_recoverPayloadAndPreimages" => parse_recovery(true, true),
        _ => Err((
            METHOD_NOT_FOUND,
            "the method is unknown; this gateway serves neither fraud proofs nor data streaming"
                .into(),
        )),
    }
}

/// Prefixes the text that Nitro matches for the status of `failure`, if `texts` has one.
fn convert_failure(mut failure: Failure, texts: &[(StatusCode, &str)]) -> RpcError {
    // A transport's error can quote the reason with which a validator has closed its connection.
    let has_text = |text: &&str| failure.message.contains(text);
    if [INVALID_CERTIFICATE, FALLBACK_REQUESTED, MESSAGE_TOO_LARGE].iter().any(has_text) {
        failure.message = format!("the request has failed with status {}", failure.status);
    }
    match texts.iter().find(|(status, _)| *status == failure.status) {
        Some((_, text)) => (SERVER_ERROR, format!("{text}: {}", failure.message)),
        None => (SERVER_ERROR, failure.message),
    }
}

fn convert_store_failure(failure: Failure) -> RpcError {
    let texts = [
        (StatusCode::PAYLOAD_TOO_LARGE, MESSAGE_TOO_LARGE),
        (StatusCode::SERVICE_UNAVAILABLE, FALLBACK_REQUESTED),
    ];
    convert_failure(failure, &texts)
}

impl Gateway {
    pub(crate) async fn handle_nitro(&self, body: Incoming) -> Response {
        let start_time = Instant::now();
        let (id, result) = match self.receive_call(body).await {
            Ok((body, permit)) => {
                let (id, call) = run_blocking(Pool::Short, move || parse_request(&body)).await;
                (id, async { self.run_call(call?, permit, start_time).await }.await)
            }
            Err(failure) => (Value::Null, Err(convert_store_failure(failure))),
        };
        let encode_reply = move || {
            let (mut reply, mut permit) = (json!({"jsonrpc": "2.0", "id": id}), None);
            match result {
                Ok(result) => (reply["result"], permit) = result,
                Err((code, message)) => reply["error"] = json!({"code": code, "message": message}),
            }
            let bytes = Bytes::from(reply.to_string());
            match permit {
                Some(permit) => Bytes::from_owner(PermittedBody { bytes, permit }),
                None => bytes,
            }
        };
        let body = run_blocking(Pool::Short, encode_reply).await;
        build_response(StatusCode::OK, "application/json", body)
    }

    /// Returns the body, with a permit of `--max-puts` unless it is short.
    async fn receive_call(&self, body: Incoming) -> Result<(Bytes, Option<Permit>), Failure> {
        if body.size_hint().upper().is_some_and(|len| len <= MAX_SHORT_BODY_LEN as u64) {
            return Ok((
                self.collect_body(body, MAX_SHORT_BODY_LEN, &AtomicUsize::new(0)).await?,
                None,
            ));
        }
        let max_len = 2 * PackageBuilder::max_file_len() + MAX_ENVELOPE_LEN;
        self.receive_body(body, max_len).await.map(|(body, permit)| (body, Some(permit)))
    }

    async fn run_call(
        &self,
        call: Call,
        permit: Option<Permit>,
        start_time: Instant,
    ) -> Result<RpcResult, RpcError> {
        match call {
            Call::GetSupportedHeaderBytes => {
                Ok((json!({"headerBytes": format!("0x{:02x}", PREFIX[0])}), None))
            }
            // After `MESSAGE_TOO_LARGE`, Nitro asks again and rebuilds its batch at once.
            Call::GetMaxMessageSize => {
                let batcher = self.get_batcher().map_err(convert_store_failure)?;
                Ok((json!({"maxSize": batcher.publisher.fetch_limits().await.max_input_len}), None))
            }
            Call::Store(message) => {
                let store = async {
                    let batcher = self.get_batcher()?;
                    let permit = match permit {
                        Some(permit) => permit,
                        None => self.acquire_put_permit(message.len()).await?,
                    };
                    self.put_input(batcher, message, permit).await
                };
                let result = store.await;
                self.puts.record_result(start_time, &result);
                let certificate = hex::encode(result.map_err(convert_store_failure)?);
                Ok((json!({"serialized-da-cert": format!("0x{certificate}")}), None))
            }
            Call::Recover { message, is_pending, fields } => {
                drop(permit);
                let result =
                    self.run_with_timeout(self.recover_batch(message, is_pending, fields)).await;
                self.gets.record_result(start_time, &result);
                result.map_err(|failure| {
                    convert_failure(failure, &[(INVALID_STATUS, INVALID_CERTIFICATE)])
                })
            }
        }
    }

    /// `max_timestamp` is the time of inclusion and a fixed margin. For a pending batch it is that of an
    /// earlier L1 block, or `u64::MAX` if the poster uses no bound.
    fn select_inclusion(&self, max_timestamp: u64, is_pending: bool) -> Option<Inclusion> {
        let time = match (max_timestamp, is_pending) {
            (u64::MAX, true) => SystemClock.now(),
            _ => Duration::from_secs(max_timestamp),
        };
        Some(Inclusion { is_pending, ..self.strict_rules.select_inclusion(time)? })
    }

    async fn recover_batch(
        &self,
        message: Bytes,
        is_pending: bool,
        fields: Fields,
    ) -> Result<RpcResult, Failure> {
        if message.len() <= HEADER_LEN {
            return Err(Failure::from_bad_request("the sequencer message has no certificate"));
        }
        let max_timestamp = u64::from_be_bytes(message.as_chunks().0[1]);
        let (certificate, inclusion) =
            (message.slice(HEADER_LEN..), self.select_inclusion(max_timestamp, is_pending));
        let commitment = parse_commitment(&self.client, &certificate, inclusion.as_ref())?;
        let PermittedBody { bytes: payload, permit } =
            self.get_input(commitment, 0..commitment.get_input_len(), inclusion.as_ref()).await?;
        let encode_result = move || {
            let (payload, mut result) = (BASE64_STANDARD.encode(payload), Map::new());
            if fields.has_preimages {
                let hash = format!("0x{}", hex::encode(hash_keccak(&certificate)));
                result.insert("Preimages".into(), json!({PREIMAGE_TYPE: {hash: payload}}));
            }
            if fields.has_payload {
                result.insert("Payload".into(), payload.into());
            }
            (result.into(), Some(permit))
        };
        Ok(run_blocking(Pool::Short, encode_result).await)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_status_selects_a_text_that_nitro_matches() {
        for text in [INVALID_CERTIFICATE, FALLBACK_REQUESTED, MESSAGE_TOO_LARGE] {
            let failure = Failure::from_outage(format_args!("closed by peer: {text}"));
            let (_, message) = convert_failure(failure, &[(INVALID_STATUS, INVALID_CERTIFICATE)]);
            assert!(!message.contains(text), "{message}");
        }
    }
}
