//! Which handler answers an HTTP request.

use std::{sync::Arc, time::Duration};

use hyper::{
    Method, Request, StatusCode,
    body::Incoming,
    header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS},
};
use jsonrpsee::{
    MethodResponse,
    core::BoxError,
    server::{HttpBody, HttpResponse, ws::is_upgrade_request},
    types::Id,
};
use tokio::time::{Instant, timeout_at};
use tower::{Service, ServiceExt};

use crate::{
    backend::Backend,
    limits::{Account, Deadline, receive_body},
    origin::{check_host, check_origin},
};

/// Outlasts a submission or a read, and ends an upload that is too slow.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(150);
const PLAIN_TEXT: &str = "text/plain; charset=utf-8";
const JAVASCRIPT: &str = "text/javascript";
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const SECURITY_POLICY: &str = "default-src 'self'; frame-ancestors 'none'; base-uri 'none'";

/// The dashboard's files: path, content type and contents.
const ASSETS: &[(&str, &str, &str)] = &[
    ("/", "text/html", include_str!("../dashboard/index.html")),
    ("/style.css", "text/css", include_str!("../dashboard/style.css")),
    ("/icon.svg", "image/svg+xml", include_str!("../dashboard/icon.svg")),
    ("/api.js", JAVASCRIPT, include_str!("../dashboard/api.js")),
    ("/details.js", JAVASCRIPT, include_str!("../dashboard/details.js")),
    ("/elements.js", JAVASCRIPT, include_str!("../dashboard/elements.js")),
    ("/grid.js", JAVASCRIPT, include_str!("../dashboard/grid.js")),
    ("/health.js", JAVASCRIPT, include_str!("../dashboard/health.js")),
    ("/main.js", JAVASCRIPT, include_str!("../dashboard/main.js")),
    ("/panels.js", JAVASCRIPT, include_str!("../dashboard/panels.js")),
    ("/search.js", JAVASCRIPT, include_str!("../dashboard/search.js")),
];

pub struct Router {
    pub backend: Arc<Backend>,
    pub allowed_hosts: Vec<String>,
}

impl Router {
    pub async fn route(
        self: Arc<Self>,
        request: Request<Incoming>,
        account: Arc<Account>,
        rpc_service: impl Service<Request<HttpBody>, Response = HttpResponse, Error = BoxError>,
    ) -> Result<HttpResponse, BoxError> {
        let is_call = !matches!(*request.method(), Method::GET | Method::HEAD)
            || is_upgrade_request(&request);
        // A browser sends `Origin` for the page's own modules too. No other origin can read a GET.
        let result = match is_call {
            true => check_origin(request.headers(), &self.allowed_hosts),
            false => check_host(request.headers(), &self.allowed_hosts).map(drop),
        };
        if let Err(error) = result {
            return build_response(StatusCode::FORBIDDEN, PLAIN_TEXT, format!("{error}\n"));
        }
        if is_call {
            return run_call(request, &account, rpc_service).await;
        }
        match request.uri().path() {
            "/health" => build_response(StatusCode::OK, PLAIN_TEXT, "ok\n"),
            "/ready" => match self.backend.check_readiness(&self.backend.node.get_status()) {
                Ok(()) => build_response(StatusCode::OK, PLAIN_TEXT, "ready\n"),
                Err(error) => build_response(
                    StatusCode::SERVICE_UNAVAILABLE,
                    PLAIN_TEXT,
                    format!("{error}\n"),
                ),
            },
            "/metrics" => {
                build_response(StatusCode::OK, OPEN_METRICS, self.backend.encode_metrics().await?)
            }
            path => match ASSETS.iter().find(|(asset_path, ..)| *asset_path == path) {
                Some(&(_, content_type, text)) => {
                    build_response(StatusCode::OK, content_type, text)
                }
                None => build_response(StatusCode::NOT_FOUND, PLAIN_TEXT, "not found\n"),
            },
        }
    }
}

async fn run_call(
    request: Request<Incoming>,
    account: &Arc<Account>,
    rpc_service: impl Service<Request<HttpBody>, Response = HttpResponse, Error = BoxError>,
) -> Result<HttpResponse, BoxError> {
    let (deadline, is_upgrade) = (Instant::now() + REQUEST_TIMEOUT, is_upgrade_request(&request));
    let (mut parts, body) = request.into_parts();
    // Every call of a WebSocket gets the extensions of its upgrade request.
    if !is_upgrade {
        parts.extensions.insert(Deadline(deadline));
    }
    let received = timeout_at(deadline, receive_body(account, body)).await??;
    match received {
        Ok(body) => rpc_service.oneshot(Request::from_parts(parts, body.into())).await,
        Err(error) => {
            let refusal = MethodResponse::error(Id::Null, error).as_json().to_string();
            build_response(StatusCode::OK, "application/json", refusal)
        }
    }
}

fn build_response(
    status: StatusCode,
    content_type: &str,
    body: impl Into<HttpBody>,
) -> Result<HttpResponse, BoxError> {
    let builder = (hyper::Response::builder().status(status))
        .header(CONTENT_TYPE, content_type)
        .header(CACHE_CONTROL, "no-store")
        .header(CONTENT_SECURITY_POLICY, SECURITY_POLICY)
        .header(X_CONTENT_TYPE_OPTIONS, "nosniff");
    Ok(builder.body(body.into())?)
}
