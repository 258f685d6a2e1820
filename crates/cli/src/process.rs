//! The process's runtime, signals and logger.

use std::{
    io::{self, IsTerminal},
    num::NonZeroUsize,
};

use anyhow::{Context, Result, anyhow};
use tokio::{
    runtime::{Builder, Runtime},
    signal::unix::{SignalKind, signal},
};
use tracing::level_filters::LevelFilter;
use tracing_subscriber::EnvFilter;

/// Logs to standard error, at the levels that `RUST_LOG` selects.
pub fn install_logger(is_json: bool) {
    let filter =
        EnvFilter::builder().with_default_directive(LevelFilter::INFO.into()).from_env_lossy();
    let logger = (tracing_subscriber::fmt().with_env_filter(filter))
        .with_writer(io::stderr)
        .with_ansi(io::stderr().is_terminal());
    if is_json { logger.json().init() } else { logger.init() }
}

/// Builds an executor. With one thread it has no scheduler threads and no cross-thread wake-ups.
pub fn build_runtime(thread_count: NonZeroUsize) -> Result<Runtime> {
    let runtime = match thread_count.get() {
        1 => Builder::new_current_thread().enable_all().build(),
        count => Builder::new_multi_thread().worker_threads(count).enable_all().build(),
    };
    runtime.context("cannot start the async runtime")
}

/// Handles SIGINT and SIGTERM from now on, and returns a future that completes on either.
pub fn listen_for_shutdown() -> Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            biased;
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Runs `task`, or drops it on SIGINT or SIGTERM, so that its destructors run, and returns `None`.
pub fn run_until_shutdown<T>(task: impl Future<Output = Result<T>>) -> Result<Option<T>> {
    build_runtime(NonZeroUsize::MIN)?.block_on(async {
        tokio::select! {
            biased;
            () = listen_for_shutdown()? => Ok(None),
            result = task => result.map(Some),
        }
    })
}

/// As [`run_until_shutdown`], for a task whose interruption is a failure.
pub fn run_interruptible<T>(task: impl Future<Output = Result<T>>) -> Result<T> {
    run_until_shutdown(task)?.ok_or_else(|| anyhow!("interrupted"))
}
