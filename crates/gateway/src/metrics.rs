//! The gateway's Prometheus metrics.

use std::time::Duration;

use hyper::StatusCode;
use prometheus_client::{
    metrics::{
        counter::Counter,
        family::Family,
        gauge::ConstGauge,
        histogram::{Histogram, exponential_buckets},
    },
    registry::Registry,
};

/// The counts of puts, or of gets.
pub struct OperationMetrics {
    responses: Family<[(&'static str, u16); 1], Counter>,
    seconds: Histogram,
    pub input_bytes: Counter,
}

impl Default for OperationMetrics {
    fn default() -> Self {
        // From 5 ms to 82 s.
        let seconds = Histogram::new(exponential_buckets(0.005, 2.0, 15));
        Self { responses: Family::default(), seconds, input_bytes: Counter::default() }
    }
}

impl OperationMetrics {
    pub fn record_response(&self, status: StatusCode, elapsed: Duration) {
        self.responses.get_or_create(&[("status", status.as_u16())]).inc();
        if status.is_success() {
            self.seconds.observe(elapsed.as_secs_f64());
        }
    }

    pub fn register(&self, registry: &mut Registry, active_count: usize) {
        registry.register("responses", "Responses by HTTP status", self.responses.clone());
        registry.register("seconds", "Duration of successful requests", self.seconds.clone());
        registry.register("bytes", "Input bytes of successful requests", self.input_bytes.clone());
        registry.register("active", "Requests in progress", ConstGauge::new(active_count as i64));
    }
}
