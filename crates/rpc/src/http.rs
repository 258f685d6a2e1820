//! The HTTP server of the gateway and of the authority's metrics.

use std::{
    convert::Infallible,
    fmt::Display,
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use http_body_util::Full;
use hyper::{
    StatusCode,
    body::{Body, Incoming},
    header::{CONTENT_TYPE, HeaderValue, X_CONTENT_TYPE_OPTIONS},
    server::conn::http1,
    service::service_fn,
};
use hyper_util::rt::{TokioIo, TokioTimer};
use prometheus_client::{encoding::text::encode, registry::Registry};
use rustix::net::sockopt::set_tcp_user_timeout;
use tokio::{
    net::{TcpListener, TcpStream},
    sync::Semaphore,
    time::sleep,
};

use crate::{limits::discard_input, long_paths::PathLimiter};

/// A request whose body is still arriving.
pub type Request = hyper::Request<Incoming>;
/// A response with its whole body.
pub type Response = hyper::Response<Full<Bytes>>;

/// Connections beyond these and those of waiting requests stay in the listen backlog.
const SPARE_CONNECTION_COUNT: usize = 1_024;
/// A client that reads nothing for this long is disconnected, which frees its response.
const SEND_TIMEOUT_MS: u32 = 30_000;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Answers each request with `handle`, whose future is dropped if the client disconnects. Up to
/// `max_waiting_count` of those futures take long. A path above 65,000 bytes arrives shortened.
pub async fn serve_requests<F: Future<Output = Response> + Send + 'static>(
    listener: TcpListener,
    max_waiting_count: usize,
    handle: impl Fn(Request) -> F + Clone + Send + 'static,
) -> Infallible {
    let permits = Arc::new(Semaphore::new(max_waiting_count + SPARE_CONNECTION_COUNT));
    loop {
        let permit = permits.clone().acquire_owned().await.expect("the semaphore is never closed");
        let mut socket = match accept_connection(&listener).await {
            Ok(socket) => socket,
            Err(error) => {
                tracing::warn!(%error, "cannot accept an HTTP connection");
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        let handle = handle.clone();
        let body_len = Arc::new(AtomicU64::new(0));
        let limiter_body_len = body_len.clone();
        let service = service_fn(move |request: Request| {
            // After a chunked body, no path is shortened. A 414 closes the connection, so its retry is.
            body_len.store(request.body().size_hint().exact().unwrap_or(u64::MAX), Relaxed);
            let response = handle(request);
            async { Ok::<_, Infallible>(response.await) }
        });
        tokio::spawn(async move {
            // With a timer, hyper closes a connection that sends no request header for 30 s.
            let connection = (http1::Builder::new().timer(TokioTimer::new())).serve_connection(
                TokioIo::new(PathLimiter::new(&mut socket, limiter_body_len)),
                service,
            );
            match connection.await {
                Ok(()) => discard_input(socket).await,
                Err(error) => tracing::debug!(%error, "an HTTP connection failed"),
            }
            drop(permit);
        });
    }
}

async fn accept_connection(listener: &TcpListener) -> io::Result<TcpStream> {
    let (socket, _) = listener.accept().await?;
    socket.set_nodelay(true)?;
    set_tcp_user_timeout(&socket, SEND_TIMEOUT_MS)?;
    Ok(socket)
}

/// Returns a response whose `content_type` a browser must not guess.
pub fn build_response(status: StatusCode, content_type: &'static str, body: Bytes) -> Response {
    let mut response = Response::new(Full::new(body));
    *response.status_mut() = status;
    response.headers_mut().extend([
        (CONTENT_TYPE, HeaderValue::from_static(content_type)),
        (X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff")),
    ]);
    response
}

/// Returns `text` as one line of plain text.
pub fn build_text_response(status: StatusCode, text: impl Display) -> Response {
    build_response(status, "text/plain; charset=utf-8", format!("{text}\n").into())
}

/// Returns the metrics of `registry` in the OpenMetrics format.
pub fn build_metrics_response(registry: &Registry) -> Response {
    let mut text = String::new();
    encode(&mut text, registry).expect("a String accepts any text");
    let content_type = "application/openmetrics-text; version=1.0.0; charset=utf-8";
    build_response(StatusCode::OK, content_type, text.into())
}
