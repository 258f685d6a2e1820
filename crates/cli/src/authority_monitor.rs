//! The authority's metrics and health checks.

use std::{convert::Infallible, future::ready};

use coreguard_client::authority::AuthorityStatus;
use coreguard_protocol::Parameters;
use coreguard_rpc::http::{Request, build_metrics_response, build_text_response, serve_requests};
use coreguard_runtime::{Clock, SystemClock};
use hyper::StatusCode;
use prometheus_client::{metrics::gauge::ConstGauge, registry::Registry};
use tokio::{net::TcpListener, sync::watch};

pub async fn serve_status(
    listener: TcpListener,
    parameters: Parameters,
    status: watch::Receiver<AuthorityStatus>,
) -> Infallible {
    let handle_request = move |request: Request| {
        let status = status.borrow();
        ready(match (request.uri().path(), find_problem(&status)) {
            ("/metrics", _) => build_metrics_response(&collect_metrics(&parameters, &status)),
            ("/health", _) => build_text_response(StatusCode::OK, "ok"),
            ("/ready", None) => build_text_response(StatusCode::OK, "ready"),
            ("/ready", Some(text)) => build_text_response(StatusCode::SERVICE_UNAVAILABLE, text),
            _ => build_text_response(StatusCode::NOT_FOUND, "expected /metrics, /health or /ready"),
        })
    };
    serve_requests(listener, 0, handle_request).await
}

fn find_problem(status: &AuthorityStatus) -> Option<&str> {
    let is_starting = status.published_end_epoch.is_none();
    (status.publication_error.as_deref())
        .or(status.desired_state_error.as_deref())
        .or(is_starting.then_some("no quorum of validators has confirmed the schedule yet"))
}

fn collect_metrics(parameters: &Parameters, status: &AuthorityStatus) -> Registry {
    let mut registry = Registry::with_prefix("coreguard_authority");
    let mut register =
        |name: &str, help: &str, value: i64| registry.register(name, help, ConstGauge::new(value));
    register("ready", "1 if /ready succeeds", find_problem(status).is_none().into());
    let help = "1 while the desired-state file is unusable";
    register("desired_state_invalid", help, status.desired_state_error.is_some().into());
    let help = "1 while due records cannot be signed or published";
    register("publication_failing", help, status.publication_error.is_some().into());
    if let Some(end_epoch) = status.published_end_epoch {
        let end_time = parameters.get_slot_start(parameters.get_epoch_start(end_epoch));
        let remaining_secs =
            end_time.saturating_sub(SystemClock.now() + status.clock_offset).as_secs();
        register(
            "published_end_epoch",
            "The end of the records that a quorum holds",
            end_epoch.into(),
        );
        register("remaining_seconds", "Time until that epoch", remaining_secs as i64);
    }
    registry
}
