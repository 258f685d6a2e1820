//! The limits and the metrics of puts, or of gets.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Instant,
};

use coreguard_client::PackageBuilder;
use hyper::StatusCode;
use prometheus_client::registry::Registry;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::{Failure, metrics::OperationMetrics};

pub struct Operation {
    name: &'static str,
    max_count: usize,
    max_len: usize,
    requests: Arc<Semaphore>,
    bytes: Arc<Semaphore>,
    refusal_count: AtomicU64,
    pub metrics: OperationMetrics,
}

/// One request in progress, and the memory of its input.
pub struct Permit {
    _request: OwnedSemaphorePermit,
    bytes: OwnedSemaphorePermit,
}

impl Permit {
    /// Releases the memory beyond `input_len`.
    pub fn shrink_to(&mut self, input_len: usize) {
        drop(self.bytes.split(self.bytes.num_permits().saturating_sub(input_len)));
    }
}

impl Operation {
    /// Admits `max_count` requests, whose inputs are together as long as `max_large_count` of the longest.
    pub fn new(name: &'static str, max_count: usize, max_large_count: usize) -> Self {
        let max_len = max_large_count * PackageBuilder::max_file_len();
        let [requests, bytes] = [max_count, max_len].map(|count| Arc::new(Semaphore::new(count)));
        let (refusal_count, metrics) = Default::default();
        Self { name, max_count, max_len, requests, bytes, refusal_count, metrics }
    }

    /// A batcher may take 503 for an outage and fail over to its L1, so the limits give 429.
    pub fn acquire_permit(&self, input_len: usize) -> Result<Permit, Failure> {
        let Self { name, max_count, max_len, .. } = self;
        let input_len = input_len.min(PackageBuilder::max_file_len()) as u32;
        let request = self.requests.clone().try_acquire_owned();
        match (request, self.bytes.clone().try_acquire_many_owned(input_len)) {
            (Ok(_request), Ok(bytes)) => Ok(Permit { _request, bytes }),
            _ => {
                self.refusal_count.fetch_add(1, Relaxed);
                let message = format_args!(
                    "the limit of --max-{name}s, {max_count} with {max_len} bytes, is reached; retry"
                );
                Err(Failure::new(StatusCode::TOO_MANY_REQUESTS, message))
            }
        }
    }

    pub fn get_refusal_count(&self) -> u64 {
        self.refusal_count.load(Relaxed)
    }

    /// Counts a request that began at `start_time`, and logs its failure unless the client has caused it.
    pub fn record_result<T>(&self, start_time: Instant, result: &Result<T, Failure>) {
        let status = result.as_ref().map_or_else(|failure| failure.status, |_| StatusCode::OK);
        if let Err(failure) = result
            && status.is_server_error()
        {
            tracing::warn!(
                cause = failure.external_cause,
                "a {} failed: {}",
                self.name,
                failure.message
            );
        }
        self.metrics.record_response(status, start_time.elapsed());
    }

    pub fn register_metrics(&self, registry: &mut Registry) {
        let active_count = self.max_count - self.requests.available_permits();
        self.metrics.register(registry.sub_registry_with_prefix(self.name), active_count);
    }
}
