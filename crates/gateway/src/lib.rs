//! An HTTP server for the OP Stack and Arbitrum Nitro. `docs/gateway.md` is its manual.
//!
//! | Module | Duty |
//! |---|---|
//! | `server` | The configuration, and the start of the other parts |
//! | `alt_da`, `nitro` | The two protocols |
//! | `batcher` | Joins waiting puts into packages |
//! | `publisher`, `cores`, `queue` | Submits one package and waits for its certification |
//! | `reader`, `content_reader` | The verdict on a commitment, and its input |
//! | `strict` | A chain's settings of the strict rules |

mod alt_da;
mod batcher;
mod commitment;
mod content_reader;
mod cores;
mod failure;
mod metrics;
mod nitro;
mod operation;
mod publisher;
mod queue;
mod reader;
mod readiness;
mod server;
mod strict;

use std::{
    collections::BTreeSet,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use coreguard_client::{Client, PackageBuilder};
use coreguard_evm::Chain;
use coreguard_protocol::{CoreIndex, Public};
use coreguard_rpc::http::{Request, Response, build_metrics_response, build_text_response};
use coreguard_rpc::wait_for_eviction;
use coreguard_runtime::{Clock, SystemClock};
use http_body_util::BodyExt;
use hyper::{
    Method, StatusCode,
    body::{Body, Incoming},
    header::ORIGIN,
};
use prometheus_client::registry::Registry;
use tokio::time::timeout;

use self::{
    batcher::Batcher,
    commitment::Commitment,
    failure::Failure,
    operation::{Operation, Permit},
    publisher::Publisher,
    readiness::Readiness,
    strict::{Inclusion, StrictRules},
};
pub use self::{
    server::{GatewayConfig, serve_gateway},
    strict::StrictCores,
};

/// A response body that counts towards `--max-gets` until it is sent.
struct PermittedBody {
    bytes: Bytes,
    permit: Permit,
}

impl AsRef<[u8]> for PermittedBody {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

struct Gateway {
    client: Client,
    /// `None` makes the gateway read-only.
    batcher: Option<Batcher>,
    readiness: Arc<Readiness>,
    /// The limit on receiving a put's body, and on a get's fetch.
    timeout: Duration,
    puts: Operation,
    gets: Operation,
    strict_rules: StrictRules,
    /// The public key of `--key`, and `--core`.
    writer: Option<(Public, BTreeSet<CoreIndex>)>,
    l1_chain: Option<Chain>,
}

impl Gateway {
    async fn handle_request(self: Arc<Self>, request: Request) -> Response {
        let (parts, body) = request.into_parts();
        let path = parts.uri.path().trim_matches('/');
        let (route, argument) = path.split_once('/').unwrap_or((path, ""));
        match (parts.method.clone(), route, argument) {
            // Any web page can make the operator's browser send a POST to a loopback port.
            (Method::POST, ..) if parts.headers.contains_key(ORIGIN) => {
                build_text_response(StatusCode::FORBIDDEN, "a POST must have no Origin header")
            }
            (Method::POST, "put", "") => self.handle_put(body).await,
            (Method::POST, "put", _) => build_text_response(
                StatusCode::BAD_REQUEST,
                "precomputed commitments are not supported; set --altda.da-service=true",
            ),
            // Each of thousands of waiting puts would otherwise have the size of the largest future.
            (Method::POST, "nitro", "") => Box::pin(self.handle_nitro(body)).await,
            (Method::GET | Method::HEAD, "get", text) => {
                Box::pin(self.handle_get(&parts, text)).await
            }
            (Method::GET | Method::HEAD, "proof", text) => Box::pin(self.handle_proof(text)).await,
            (Method::GET | Method::HEAD, "health", "") => build_text_response(StatusCode::OK, "ok"),
            (Method::GET | Method::HEAD, "ready", "") => {
                match self.readiness.check_quorum().await {
                    Ok(()) => build_text_response(StatusCode::OK, "ready"),
                    Err(failure) => failure.into_response(),
                }
            }
            (Method::GET | Method::HEAD, "metrics", "") => {
                let mut registry = Registry::with_prefix("coreguard_gateway");
                self.puts.register_metrics(&mut registry);
                self.gets.register_metrics(&mut registry);
                build_metrics_response(&registry)
            }
            // With 404, a mistyped server URL would tell a rollup's node that its data is gone.
            _ => build_text_response(
                StatusCode::BAD_REQUEST,
                "expected POST /put or /nitro, or GET /get/0xCOMMITMENT, /proof/0xCOMMITMENT, \
                 /health, /ready or /metrics",
            ),
        }
    }

    fn get_batcher(&self) -> Result<&Batcher, Failure> {
        self.batcher.as_ref().ok_or_else(|| {
            Failure::new(StatusCode::FORBIDDEN, "this gateway has no --key, so it is read-only")
        })
    }

    async fn acquire_put_permit(&self, input_len: usize) -> Result<Permit, Failure> {
        match self.puts.acquire_permit(input_len) {
            Ok(permit) => Ok(permit),
            // Submissions keep their permits during an outage, which must not look like load.
            Err(failure) => self.readiness.check_quorum().await.and(Err(failure)),
        }
    }

    /// Returns a body of up to `max_len` bytes, which counts towards `--max-puts`.
    async fn receive_body(
        &self,
        body: Incoming,
        max_len: usize,
    ) -> Result<(Bytes, Permit), Failure> {
        let len = body.size_hint().upper().map_or(max_len, |len| len as usize);
        let mut permit = self.acquire_put_permit(len).await?;
        let received_len = AtomicUsize::new(0);
        let contents = tokio::select! {
            biased;
            contents = self.collect_body(body, max_len, &received_len) => contents?,
            () = wait_for_eviction(&received_len, || self.puts.get_refusal_count()) => {
                let message = "the body is too slow, and other puts are refused for --max-puts";
                return Err(Failure::new(StatusCode::REQUEST_TIMEOUT, message));
            }
        };
        permit.shrink_to(contents.len());
        Ok((contents, permit))
    }

    async fn collect_body(
        &self,
        body: Incoming,
        max_len: usize,
        received_len: &AtomicUsize,
    ) -> Result<Bytes, Failure> {
        timeout(self.timeout, collect_frames(body, max_len, received_len)).await.map_err(|_| {
            let message = format!("the body did not arrive within {:?}", self.timeout);
            Failure::new(StatusCode::REQUEST_TIMEOUT, message)
        })?
    }

    /// Returns the encoded commitment.
    async fn put_input(
        &self,
        batcher: &Batcher,
        input: Bytes,
        permit: Permit,
    ) -> Result<Vec<u8>, Failure> {
        if input.is_empty() {
            return Err(Failure::from_bad_request("the input is empty"));
        }
        check_len(input.len(), PackageBuilder::max_file_len())?;
        if let Some((builder, cores)) = &self.writer {
            let now = SystemClock.now();
            self.strict_rules.check_writer(
                now..=now + strict::INCLUSION_MARGIN,
                *builder,
                cores,
            )?;
        }
        let commitment = batcher.publish_input(input, permit).await?;
        self.puts.metrics.input_bytes.inc_by(commitment.input_len.into());
        Ok(Commitment::Certified(commitment).to_bytes(self.client.network()))
    }

    async fn get_input(
        &self,
        commitment: Commitment,
        range: Range<usize>,
        inclusion: Option<&Inclusion>,
    ) -> Result<PermittedBody, Failure> {
        let permit = self.gets.acquire_permit(commitment.get_input_len())?;
        let input = reader::fetch_input(&self.client, commitment, range, inclusion).await?;
        self.gets.metrics.input_bytes.inc_by(input.len() as u64);
        Ok(PermittedBody { bytes: input, permit })
    }

    async fn run_with_timeout<T>(
        &self,
        fetch: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        let result = timeout(self.timeout, fetch).await;
        result
            .map_err(|_| Failure::from_outage(format_args!("no data within {:?}", self.timeout)))?
    }
}

fn check_len(len: usize, max_len: usize) -> Result<usize, Failure> {
    match len <= max_len {
        true => Ok(len),
        false => Err(Failure::new(
            StatusCode::PAYLOAD_TOO_LARGE,
            format_args!("the input has at least {len} bytes, but the limit is {max_len}"),
        )),
    }
}

async fn collect_frames(
    mut body: Incoming,
    max_len: usize,
    received_len: &AtomicUsize,
) -> Result<Bytes, Failure> {
    let mut contents = Vec::with_capacity(check_len(body.size_hint().lower() as usize, max_len)?);
    while let Some(frame) = body.frame().await {
        let data = frame.map_err(Failure::from_bad_request)?.into_data().unwrap_or_default();
        check_len(contents.len() + data.len(), max_len)?;
        contents.extend_from_slice(&data);
        received_len.store(contents.len(), Relaxed);
    }
    Ok(contents.into())
}
