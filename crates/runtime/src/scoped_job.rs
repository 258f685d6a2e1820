//! Blocking jobs that do not outlive their callers.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::{Pool, run_blocking};

/// A job that has not started, and the output of one that has ended. It is locked while the job runs.
type SharedJob<F, T> = Arc<Mutex<(Option<F>, Option<T>)>>;

struct JobGuard<F, T>(SharedJob<F, T>);

/// As [`run_blocking`], for a short job that holds a file lock. Dropping the future drops the job or its
/// output, so the lock is then free. If the job is running, that blocks until it ends.
pub async fn run_scoped_job<T: Send + 'static>(
    pool: Pool,
    job: impl FnOnce() -> T + Send + 'static,
) -> T {
    let guard = JobGuard(Arc::new(Mutex::new((Some(job), None))));
    let shared = guard.0.clone();
    run_blocking(pool, move || {
        let (job, output) = &mut *shared.lock();
        *output = job.take().map(|job| job());
    })
    .await;
    guard.0.lock().1.take().expect("the job has run")
}

impl<F, T> Drop for JobGuard<F, T> {
    fn drop(&mut self) {
        *self.0.lock() = (None, None);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test]
    async fn cancellation_returns_once_the_job_has_released_its_values() {
        let (resource, (sender, started)) = (Arc::new(()), oneshot::channel());
        let clone = resource.clone();
        let job = run_scoped_job(Pool::Short, move || {
            sender.send(()).unwrap();
            std::thread::sleep(Duration::from_millis(200));
            clone
        });
        tokio::select! {
            biased;
            _ = started => {}
            _ = job => {}
        }
        assert_eq!(Arc::strong_count(&resource), 1);
    }
}
