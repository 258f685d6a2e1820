//! Runs the lottery's large computations in CPU time that no package needs.

use std::{sync::Arc, time::Duration};

use coreguard_runtime::{Pool, run_blocking};
use tokio::time::{Instant, sleep_until};

use crate::{limits::LoadMonitor, timing::MAX_TIMER_LAG};

/// Timers that must fire on time in a row before a job leaves [`Pool::Idle`].
const ON_TIME_TIMER_COUNT: u32 = 12;

/// Runs the pure `job` on [`Pool::Idle`], where a single busy thread can starve it. If timers fire
/// on time for all of `timeout`, the host can afford the job, which is then repeated on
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
        wait_for_low_timer_latency(timeout / ON_TIME_TIMER_COUNT).await;
        run_copy(Pool::Background).await
    };
    let output = tokio::select! {
        biased;
        output = run_copy(Pool::Idle) => output,
        output = fallback => output,
    };
    output.expect("`job` lives until a copy has ended")
}

/// Runs the pure `job` on [`Pool::Background`], or as [`run_when_idle`] while the node has no spare
/// capacity. Even at a low priority, it would then take CPU time that packages are waiting for.
pub async fn run_unless_busy<T: Send + 'static>(
    load: &LoadMonitor,
    timeout: Duration,
    job: impl Fn() -> T + Send + Sync + 'static,
) -> T {
    match load.has_spare_capacity() {
        true => run_blocking(Pool::Background, job).await,
        false => run_when_idle(timeout, job).await,
    }
}

async fn wait_for_low_timer_latency(interval: Duration) {
    let mut on_time_count = 0;
    while on_time_count < ON_TIME_TIMER_COUNT {
        let deadline = Instant::now() + interval;
        sleep_until(deadline).await;
        on_time_count = if deadline.elapsed() <= MAX_TIMER_LAG { on_time_count + 1 } else { 0 };
    }
}

#[cfg(test)]
mod tests {
    use coreguard_protocol::Parameters;
    use coreguard_runtime::enable_inline_execution_with_latency;
    use tokio::{task::yield_now, time::advance};

    use super::*;
    use crate::timing::LAG_SAMPLE_INTERVAL;

    const TIMEOUT: Duration = Duration::from_secs(6);

    #[tokio::test(start_paused = true)]
    async fn starved_job_is_repeated_only_once_timer_latency_is_low() {
        enable_inline_execution_with_latency(|pool| {
            1_000 * TIMEOUT * u32::from(pool == Pool::Idle)
        });
        let task = tokio::spawn(run_when_idle(TIMEOUT, || 7));
        for _ in 0..3 * ON_TIME_TIMER_COUNT {
            advance(TIMEOUT).await;
            yield_now().await;
        }
        assert!(!task.is_finished());
        let start = Instant::now();
        assert_eq!((task.await.unwrap(), start.elapsed()), (7, TIMEOUT));
    }

    #[tokio::test(start_paused = true)]
    async fn urgent_job_waits_for_an_idle_cpu_only_while_the_node_is_busy() {
        const IDLE_LATENCY: Duration = Duration::from_secs(1);
        enable_inline_execution_with_latency(|pool| IDLE_LATENCY * u32::from(pool == Pool::Idle));
        let load = Arc::new(LoadMonitor::new(&Parameters::new(6, Duration::ZERO)));
        let task_load = load.clone();
        tokio::spawn(async move { task_load.run().await });
        for expected in [Duration::ZERO, IDLE_LATENCY] {
            let start = Instant::now();
            run_unless_busy(&load, TIMEOUT, || ()).await;
            assert_eq!(start.elapsed(), expected);
            for _ in 0..4 {
                yield_now().await;
                advance(LAG_SAMPLE_INTERVAL + Duration::from_millis(20)).await;
            }
            // Packages are still admitted.
            assert!(load.has_capacity(1));
        }
    }
}
