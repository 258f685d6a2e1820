//! An OP Stack alt-DA server with generic commitments. `docs/gateway.md` is its manual.

mod commitment;
mod cores;
mod metrics;
mod publisher;
mod queue;
mod reader;
mod readiness;

use std::{
    fmt::Display,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use bytes::Bytes;
use coreguard_client::{Client, PackageBuilder};
use coreguard_rpc::wait_for_eviction;
use http_body_util::BodyExt;
use hyper::{
    Method, StatusCode,
    body::{Body, Incoming},
    header::{HeaderValue, ORIGIN, RETRY_AFTER},
};
use prometheus_client::registry::Registry;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::timeout,
};

use self::{commitment::Commitment, metrics::OperationMetrics};
pub use self::{publisher::Publisher, readiness::Readiness};
use crate::{
    http::{Request, Response, build_metrics_response, build_response, build_text_response},
    output::format_error,
};

/// A request that gets an error status.
#[derive(Clone)]
pub struct Failure {
    status: StatusCode,
    message: String,
}

impl Failure {
    fn new(status: StatusCode, message: impl Display) -> Self {
        Self { status, message: message.to_string() }
    }

    fn from_outage(cause: impl Display) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, cause)
    }

    fn into_response(self) -> Response {
        let mut response = build_text_response(self.status, self.message);
        if self.status == StatusCode::TOO_MANY_REQUESTS {
            response.headers_mut().insert(RETRY_AFTER, HeaderValue::from_static("1"));
        }
        response
    }
}

/// The concurrency limit and the metrics of puts, or of gets.
pub struct Operation {
    name: &'static str,
    max_count: usize,
    permits: Arc<Semaphore>,
    refusal_count: AtomicU64,
    metrics: OperationMetrics,
}

impl Operation {
    pub fn new(name: &'static str, max_count: usize) -> Self {
        let permits = Arc::new(Semaphore::new(max_count));
        Self {
            name,
            max_count,
            permits,
            refusal_count: AtomicU64::new(0),
            metrics: OperationMetrics::default(),
        }
    }

    /// A batcher takes 503 for an outage and may fail over to its L1, so the limit gives 429.
    fn acquire_permit(&self) -> Result<OwnedSemaphorePermit, Failure> {
        let Self { name, max_count, .. } = self;
        self.permits.clone().try_acquire_owned().map_err(|_| {
            self.refusal_count.fetch_add(1, Relaxed);
            let message = format!("the limit of --max-{name}s, {max_count}, is reached; retry");
            Failure::new(StatusCode::TOO_MANY_REQUESTS, message)
        })
    }

    async fn run_request(&self, task: impl Future<Output = Result<Bytes, Failure>>) -> Response {
        let start_time = Instant::now();
        let response = match task.await {
            Ok(body) => build_response(StatusCode::OK, "application/octet-stream", body),
            Err(failure) => {
                if failure.status.is_server_error() {
                    tracing::warn!("a {} failed: {}", self.name, failure.message);
                }
                failure.into_response()
            }
        };
        self.metrics.record_response(response.status(), start_time.elapsed());
        response
    }
}

/// A response body that counts towards `--max-gets` until it is sent.
struct PermittedBody {
    input: Bytes,
    _permit: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for PermittedBody {
    fn as_ref(&self) -> &[u8] {
        &self.input
    }
}

pub struct Gateway {
    pub client: Client,
    /// `None` makes the gateway read-only.
    pub publisher: Option<Arc<Publisher>>,
    pub readiness: Arc<Readiness>,
    /// The limit on receiving a put's body, and on a get's fetch.
    pub timeout: Duration,
    pub puts: Operation,
    pub gets: Operation,
}

impl Gateway {
    pub async fn handle_request(self: Arc<Self>, request: Request) -> Response {
        let (parts, body) = request.into_parts();
        let path = parts.uri.path().trim_matches('/');
        let (route, argument) = path.split_once('/').unwrap_or((path, ""));
        match (parts.method, route, argument) {
            // Any web page can make the operator's browser send a POST to a loopback port.
            (Method::POST, ..) if parts.headers.contains_key(ORIGIN) => {
                build_text_response(StatusCode::FORBIDDEN, "a POST must have no Origin header")
            }
            (Method::POST, "put", "") => self.puts.run_request(self.put_input(body)).await,
            (Method::POST, "put", _) => build_text_response(
                StatusCode::BAD_REQUEST,
                "precomputed commitments are not supported; set --altda.da-service=true",
            ),
            (Method::GET | Method::HEAD, "get", text) => {
                self.gets.run_request(self.get_input(text)).await
            }
            (Method::GET | Method::HEAD, "health", "") => build_text_response(StatusCode::OK, "ok"),
            (Method::GET | Method::HEAD, "ready", "") => {
                match self.readiness.check_quorum().await {
                    Ok(()) => build_text_response(StatusCode::OK, "ready"),
                    Err(failure) => failure.into_response(),
                }
            }
            (Method::GET | Method::HEAD, "metrics", "") => {
                build_metrics_response(&self.collect_metrics())
            }
            // With 404, a mistyped server URL would tell a rollup's node that its data is gone.
            _ => build_text_response(
                StatusCode::BAD_REQUEST,
                "expected POST /put, or GET /get/0xCOMMITMENT, /health, /ready or /metrics",
            ),
        }
    }

    async fn put_input(&self, body: Incoming) -> Result<Bytes, Failure> {
        let publisher = self.publisher.clone().ok_or_else(|| {
            Failure::new(StatusCode::FORBIDDEN, "this gateway has no --key, so it is read-only")
        })?;
        let permit = match self.puts.acquire_permit() {
            Ok(permit) => permit,
            // Submissions keep their permits during an outage, which must not look like load.
            Err(failure) => return self.readiness.check_quorum().await.and(Err(failure)),
        };
        let received_len = AtomicUsize::new(0);
        let input = tokio::select! {
            biased;
            input = timeout(self.timeout, receive_input(body, &received_len)) => input,
            () = wait_for_eviction(&received_len, || self.puts.refusal_count.load(Relaxed)) => {
                let message = "the body is too slow, and other puts are refused for --max-puts";
                return Err(Failure::new(StatusCode::REQUEST_TIMEOUT, message));
            }
        };
        let input = input.map_err(|_| {
            let message = format!("the body did not arrive within {:?}", self.timeout);
            Failure::new(StatusCode::REQUEST_TIMEOUT, message)
        })??;
        let commitment = publisher.publish_input(input, permit).await?;
        self.puts.metrics.input_bytes.inc_by(commitment.input_len.into());
        // The specification says hexadecimal, but the OP Stack's client decodes raw bytes.
        Ok(commitment.to_bytes(self.client.network()).into())
    }

    async fn get_input(&self, text: &str) -> Result<Bytes, Failure> {
        let commitment = Commitment::parse(text, self.client.network())
            .map_err(|error| Failure::new(StatusCode::BAD_REQUEST, format_error(&error)))?;
        let permit = self.gets.acquire_permit()?;
        let input = timeout(self.timeout, reader::fetch_input(&self.client, commitment))
            .await
            .map_err(|_| Failure::from_outage(format_args!("no data within {:?}", self.timeout)))?
            .map_err(Failure::from_outage)?
            .ok_or_else(|| {
                let message = "no input has this commitment, or its retention has ended";
                Failure::new(StatusCode::NOT_FOUND, message)
            })?;
        self.gets.metrics.input_bytes.inc_by(commitment.input_len.into());
        Ok(Bytes::from_owner(PermittedBody { input, _permit: permit }))
    }

    fn collect_metrics(&self) -> Registry {
        let mut registry = Registry::with_prefix("coreguard_gateway");
        for Operation { name, max_count, permits, metrics, .. } in [&self.puts, &self.gets] {
            let active_count = max_count - permits.available_permits();
            metrics.register(registry.sub_registry_with_prefix(name), active_count);
        }
        registry
    }
}

async fn receive_input(mut body: Incoming, received_len: &AtomicUsize) -> Result<Bytes, Failure> {
    let max_len = PackageBuilder::max_file_len();
    let check_len = |len: u64| match len <= max_len as u64 {
        true => Ok(len as usize),
        false => Err(Failure::new(
            StatusCode::PAYLOAD_TOO_LARGE,
            format_args!("the input has at least {len} bytes, but the limit is {max_len}"),
        )),
    };
    let mut input = Vec::with_capacity(check_len(body.size_hint().lower())?);
    while let Some(frame) = body.frame().await {
        let frame = frame.map_err(|error| Failure::new(StatusCode::BAD_REQUEST, error))?;
        let data = frame.into_data().unwrap_or_default();
        check_len((input.len() + data.len()) as u64)?;
        input.extend_from_slice(&data);
        received_len.store(input.len(), Relaxed);
    }
    match input.is_empty() {
        true => Err(Failure::new(StatusCode::BAD_REQUEST, "the input is empty")),
        false => Ok(input.into()),
    }
}
