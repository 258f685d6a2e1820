//! The OP Stack's alt-DA protocol.

use std::{ops::Range, time::Instant};

use bytes::Bytes;
use coreguard_client::PackageBuilder;
use coreguard_rpc::http::{Response, build_response};
use coreguard_runtime::format_error;
use http_range_header::{RangeUnsatisfiableError, parse_range_header};
use hyper::{
    HeaderMap, StatusCode,
    body::Incoming,
    header::{ACCEPT_RANGES, CONTENT_RANGE, HeaderValue, IF_RANGE, RANGE},
    http::request::Parts,
};

use crate::{
    Failure, Gateway,
    commitment::Commitment,
    reader::{fetch_proof, parse_commitment},
    strict::Inclusion,
};

const INCLUSION_PARAMETER: &str = "l1_inclusion_block_number";

fn build_binary_response(body: Bytes) -> Response {
    build_response(StatusCode::OK, "application/octet-stream", body)
}

/// `0x` is optional.
fn decode_commitment(text: &str) -> Result<Vec<u8>, Failure> {
    hex::decode(text.strip_prefix("0x").unwrap_or(text))
        .map_err(|_| Failure::from_bad_request("the commitment is not hexadecimal"))
}

/// Returns the one range that a get asks for. RFC 9110 lets a server ignore several ranges and a
/// malformed header, and no `If-Range` can match a response without a validator.
fn parse_range(headers: &HeaderMap, input_len: usize) -> Result<Option<Range<usize>>, ()> {
    let text = headers.get(RANGE).filter(|_| !headers.contains_key(IF_RANGE));
    let ranges = text.and_then(|text| parse_range_header(text.to_str().ok()?).ok());
    match ranges.filter(|ranges| ranges.len() == 1).map(|ranges| ranges.validate(input_len as u64))
    {
        Some(Ok(ranges)) => {
            Ok(ranges.first().map(|range| *range.start() as usize..*range.end() as usize + 1))
        }
        Some(Err(RangeUnsatisfiableError::Unsatisfiable)) => Err(()),
        _ => Ok(None),
    }
}

fn set_content_range(response: &mut Response, range: &str, input_len: usize) {
    let value = format!("bytes {range}/{input_len}").try_into().expect("it is ASCII");
    response.headers_mut().insert(CONTENT_RANGE, value);
}

impl Gateway {
    pub(crate) async fn handle_put(&self, body: Incoming) -> Response {
        let start_time = Instant::now();
        let put_body = async {
            let batcher = self.get_batcher()?;
            let (input, permit) = self.receive_body(body, PackageBuilder::max_file_len()).await?;
            self.put_input(batcher, input, permit).await
        };
        let result = put_body.await;
        self.puts.record_result(start_time, &result);
        // The specification says hexadecimal, but the OP Stack's client decodes raw bytes.
        result.map_or_else(Failure::into_response, |commitment| {
            build_binary_response(commitment.into())
        })
    }

    pub(crate) async fn handle_get(&self, request: &Parts, text: &str) -> Response {
        let start_time = Instant::now();
        let result = self.run_with_timeout(self.get_range(request, text)).await;
        self.gets.record_result(start_time, &result);
        result.unwrap_or_else(Failure::into_response)
    }

    async fn get_range(&self, request: &Parts, text: &str) -> Result<Response, Failure> {
        let bytes = decode_commitment(text)?;
        let inclusion = self.fetch_inclusion(request.uri.query().unwrap_or_default()).await?;
        let commitment = parse_commitment(&self.client, &bytes, inclusion.as_ref())?;
        let input_len = commitment.get_input_len();
        let Ok(range) = parse_range(&request.headers, input_len) else {
            let message = format_args!("the range starts beyond the input's {input_len} bytes");
            let mut response =
                Failure::new(StatusCode::RANGE_NOT_SATISFIABLE, message).into_response();
            set_content_range(&mut response, "*", input_len);
            return Ok(response);
        };
        let input =
            self.get_input(commitment, range.clone().unwrap_or(0..input_len), inclusion.as_ref());
        let mut response = build_binary_response(Bytes::from_owner(input.await?));
        response.headers_mut().insert(ACCEPT_RANGES, HeaderValue::from_static("bytes"));
        if let Some(Range { start, end }) = range {
            *response.status_mut() = StatusCode::PARTIAL_CONTENT;
            set_content_range(&mut response, &format!("{start}-{}", end - 1), input_len);
        }
        Ok(response)
    }

    /// A get without its L1 block could return what the chain's other nodes have dropped.
    async fn fetch_inclusion(&self, query: &str) -> Result<Option<Inclusion>, Failure> {
        if self.strict_rules.start.is_none() {
            return Ok(None);
        }
        let parse_number =
            |pair: &str| pair.strip_prefix(INCLUSION_PARAMETER)?.strip_prefix('=')?.parse().ok();
        let number = query.split('&').find_map(parse_number).filter(|&number| number != 0);
        let (l1_chain, number) = self.l1_chain.as_ref().zip(number).ok_or_else(|| {
            Failure::from_bad_request(format_args!(
                "with --strict-from, a get needs --l1-rpc-url and an {INCLUSION_PARAMETER} above 0"
            ))
        })?;
        let _permit = self.gets.acquire_permit(0)?;
        let time = (l1_chain.fetch_block_time(number).await).map_err(|error| {
            Failure::from_external_outage(
                "cannot read a block from --l1-rpc-url",
                format_error(&error),
            )
        })?;
        let message = format!("the node of --l1-rpc-url has no block {number} yet");
        Ok(self.strict_rules.select_inclusion(time.ok_or_else(|| Failure::from_outage(message))?))
    }

    pub(crate) async fn handle_proof(&self, text: &str) -> Response {
        let start_time = Instant::now();
        let result = self.run_with_timeout(self.fetch_proof(text)).await;
        self.gets.record_result(start_time, &result);
        result.map_or_else(Failure::into_response, |proof| build_binary_response(proof.into()))
    }

    async fn fetch_proof(&self, text: &str) -> Result<Vec<u8>, Failure> {
        let Commitment::Certified(commitment) =
            parse_commitment(&self.client, &decode_commitment(text)?, None)?
        else {
            return Err(Failure::from_bad_request(
                "a commitment of version 0 names no certification",
            ));
        };
        let _permit = self.gets.acquire_permit(0)?;
        fetch_proof(&self.client, commitment).await
    }
}
