//! Bounds a client's concurrent lookups, so that their timeouts do not include its own backlog.

use std::{future::pending, time::Duration};

use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::{Instant, sleep_until},
};

/// The requests of all running operations. Their replies take about 4 s at 10 Mbit/s.
const MAX_REQUEST_COUNT: usize = 8_192;
/// Half of the streams that a validator accepts from one client. Submissions and reads need the rest.
const MAX_OPERATION_COUNT: usize = 32;
/// After this time without a reply to any operation, the running ones wait only for silent validators.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(1);

/// Starts operations that consist of small requests in the order of their arrival.
pub(crate) struct RequestQueue {
    permits: Semaphore,
    last_reply_time: Mutex<Instant>,
}

/// The turn of one operation.
pub struct RequestPermit<'a>(Option<(&'a RequestQueue, SemaphorePermit<'a>)>);

impl RequestQueue {
    pub fn new() -> Self {
        Self { permits: Semaphore::new(MAX_REQUEST_COUNT), last_reply_time: Instant::now().into() }
    }

    pub async fn acquire_permit(&self, request_count: usize) -> RequestPermit<'_> {
        let count = request_count.clamp(MAX_REQUEST_COUNT / MAX_OPERATION_COUNT, MAX_REQUEST_COUNT);
        let permit = self.permits.acquire_many(count as u32).await;
        RequestPermit(Some((self, permit.expect("the semaphore is never closed"))))
    }

    pub fn record_reply(&self) {
        *self.last_reply_time.lock() = Instant::now();
    }
}

impl RequestPermit<'_> {
    pub(crate) const UNLIMITED: Self = Self(None);

    /// Runs `operation`, and releases the permit when it ends or after `SILENCE_TIMEOUT` without a
    /// reply. In an outage, the queued operations therefore wait out their timeouts concurrently.
    pub async fn run_operation<T>(self, operation: impl Future<Output = T>) -> T {
        let Some((queue, permit)) = self.0 else { return operation.await };
        let release_after_silence = async move {
            let mut deadline = Instant::now() + SILENCE_TIMEOUT;
            while Instant::now() < deadline {
                sleep_until(deadline).await;
                deadline = *queue.last_reply_time.lock() + SILENCE_TIMEOUT;
            }
            drop(permit);
            pending().await
        };
        let output = tokio::select! {
            biased;
            output = operation => output,
            output = release_after_silence => output,
        };
        queue.record_reply();
        output
    }
}
