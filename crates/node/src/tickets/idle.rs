//! Runs the lottery's large computations in CPU time that no package needs.

use std::{sync::Arc, time::Duration};

use coreguard_runtime::{Pool, run_blocking};
use tokio::time::{Instant, sleep_until};

use crate::timing::MAX_TIMER_LAG;

/// Timers that must fire on time in a row before a job leaves [`Pool::Idle`].
const PUNCTUAL_TIMER_COUNT: u32 = 12;

/// Runs the pure `job` on [`Pool::Idle`], where a single busy thread can starve it. If timers are
/// punctual for all of `timeout`, the host can afford the job, which is then repeated on
/// [`Pool::Background`].
pub async fn run_when_idle<T: Send + 'static>(
    timeout: Duration,
    job: impl Fn() -> T + Send + Sync + 'static,
) -> T {
    let job = Arc::new(job);
    let run_copy = |pool| {
        // A copy that has not started when the other ends is skipped.
        let job = Arc::downgrade(&job);
        run_blocking(pool, move || job.upgrade().map(|job| job()))
    };
    let fallback = async {
        wait_for_punctual_timers(timeout / PUNCTUAL_TIMER_COUNT).await;
        run_copy(Pool::Background).await
    };
    let output = tokio::select! {
        biased;
        output = run_copy(Pool::Idle) => output,
        output = fallback => output,
    };
    output.expect("`job` lives until a copy has ended")
}

async fn wait_for_punctual_timers(interval: Duration) {
    let mut punctual_count = 0;
    while punctual_count < PUNCTUAL_TIMER_COUNT {
        let deadline = Instant::now() + interval;
        sleep_until(deadline).await;
        punctual_count = if deadline.elapsed() <= MAX_TIMER_LAG { punctual_count + 1 } else { 0 };
    }
}

#[cfg(test)]
mod tests {
    use coreguard_runtime::enable_inline_execution_with_latency;
    use tokio::{task::yield_now, time::advance};

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(6);

    #[tokio::test(start_paused = true)]
    async fn starved_job_is_repeated_only_once_timers_are_punctual() {
        enable_inline_execution_with_latency(|pool| {
            1_000 * TIMEOUT * u32::from(pool == Pool::Idle)
        });
        let task = tokio::spawn(run_when_idle(TIMEOUT, || 7));
        for _ in 0..3 * PUNCTUAL_TIMER_COUNT {
            advance(TIMEOUT).await;
            yield_now().await;
        }
        assert!(!task.is_finished());
        let start = Instant::now();
        assert_eq!((task.await.unwrap(), start.elapsed()), (7, TIMEOUT));
    }
}
