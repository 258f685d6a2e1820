//! Repeats a read that the client's other reads may have starved.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use coreguard_recovery::Error::Unavailable;
use tokio::{sync::Mutex, time::Instant};

use crate::Error;

/// A read that fails sooner was denied or found its holders down, and did not time out.
const MIN_STARVATION_TIME: Duration = Duration::from_secs(15);

/// Concurrent reads share one downlink, so a read can time out while all its holders are up.
#[derive(Default)]
pub(crate) struct ReadRetries {
    /// The first attempts that have started.
    start_count: AtomicU64,
    /// Held by the only repeated read that runs.
    retry_lock: Mutex<()>,
    /// Each running first attempt holds a clone.
    active_token: Arc<()>,
}

impl ReadRetries {
    /// Runs `read`, and queues it once more if it has timed out beside another read.
    pub async fn run_read<T, F: Future<Output = Result<T, Error>>>(
        &self,
        read: impl Fn() -> F,
    ) -> Result<T, Error> {
        let (start_time, token) = (Instant::now(), self.active_token.clone());
        let is_concurrent = Arc::strong_count(&token) > 2;
        let start_count = self.start_count.fetch_add(1, Relaxed) + 1;
        let result = Box::pin(read()).await;
        drop(token);
        let may_be_starved = matches!(result, Err(Error::Recovery(Unavailable { .. })))
            && start_time.elapsed() >= MIN_STARVATION_TIME
            && (is_concurrent || self.start_count.load(Relaxed) > start_count);
        if !may_be_starved {
            return result;
        }
        let _guard = self.retry_lock.lock().await;
        Box::pin(read()).await
    }
}
