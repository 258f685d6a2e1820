//! The process's runtime, signals and resource limits.

use std::{net::SocketAddr, num::NonZeroUsize, sync::LazyLock, thread, time::Duration};

use anyhow::{Context, Result, anyhow};
use coreguard_runtime::{build_client_executor, build_executor};
use rustix::process::{
    DumpableBehavior, Resource, Rlimit, getrlimit, set_dumpable_behavior, setrlimit,
};
use tokio::{
    net::TcpListener,
    runtime::{Builder, Runtime},
    signal::unix::{SignalKind, signal},
    sync::watch,
    time::{sleep, timeout},
};

/// How long a blocked thread may leave SIGINT or SIGTERM unhandled.
const SIGNAL_TIMEOUT: Duration = Duration::from_secs(5);
/// Tokio's 128 connections arrive in 130 ms at 1,000 puts per second, and later ones may be reset.
/// The kernel lowers it to `net.core.somaxconn`.
const LISTEN_BACKLOG: i32 = 8_192;

/// Whether a [`Cleanup`] exists.
static IS_CLEANING_UP: LazyLock<watch::Sender<bool>> = LazyLock::new(watch::Sender::default);

/// Keeps secret keys out of core dumps. A limit of 0 would not stop a dump that is piped to a program.
pub fn disable_core_dumps() -> Result<()> {
    set_dumpable_behavior(DumpableBehavior::NotDumpable).context("cannot disable core dumps")
}

/// Raises the soft limit on open files, often 1,024, to the hard limit.
pub fn raise_open_file_limit() {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the soft limit on open files");
    }
}

pub fn build_runtime(thread_count: NonZeroUsize) -> Result<Runtime> {
    build_executor(thread_count).context("cannot start the async runtime")
}

/// Lets a service outlive its terminal and a log rotation's SIGHUP. It must be called inside a runtime,
/// and lasts as long as the process, because tokio never restores the default action of a signal.
pub fn ignore_hangup() -> Result<()> {
    Ok(signal(SignalKind::hangup()).map(drop)?)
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
///
/// Until `task` first waits, either signal still ends the process, since `task` may be blocked in
/// reading standard input.
pub fn run_until_shutdown<T>(task: impl Future<Output = Result<T>>) -> Result<Option<T>> {
    run_on_runtime(build_client_executor().context("cannot start the async runtime")?, task)
}

/// As [`run_until_shutdown`], on `runtime`.
pub fn run_on_runtime<T>(
    runtime: Runtime,
    task: impl Future<Output = Result<T>>,
) -> Result<Option<T>> {
    let mut cleanup = None;
    let result = runtime.block_on(async {
        let wait_for_shutdown = async {
            let shutdown = listen_for_shutdown()?;
            start_watchdog()?;
            shutdown.await;
            cleanup = Some(Cleanup::begin());
            Ok(None)
        };
        tokio::select! {
            biased;
            result = task => result.map(Some),
            result = wait_for_shutdown => result,
        }
    });
    drop((runtime, cleanup));
    result
}

/// While it exists, the process is ending in order, and only a second signal forces its exit.
pub struct Cleanup(());

impl Cleanup {
    pub fn begin() -> Self {
        IS_CLEANING_UP.send_replace(true);
        Self(())
    }
}

impl Drop for Cleanup {
    fn drop(&mut self) {
        IS_CLEANING_UP.send_replace(false);
    }
}

/// Starts a thread that ends the process [`SIGNAL_TIMEOUT`] after SIGINT or SIGTERM, for when the main
/// thread is blocked, as in a write to a full pipe. It lasts as long as the process, because tokio
/// never restores the default action of a signal.
pub fn start_watchdog() -> Result<()> {
    let run_watchdog = || -> Result<()> {
        Builder::new_current_thread().enable_all().build()?.block_on(async {
            listen_for_shutdown()?.await;
            let mut is_cleaning_up = IS_CLEANING_UP.subscribe();
            let wait_until_blocked = async {
                while timeout(SIGNAL_TIMEOUT, is_cleaning_up.changed()).await.is_ok()
                    || *is_cleaning_up.borrow()
                {}
            };
            let second_signal = listen_for_shutdown()?;
            tokio::select! {
                biased;
                () = wait_until_blocked => {}
                () = async { second_signal.await; sleep(SIGNAL_TIMEOUT).await } => {}
            }
            std::process::exit(1)
        })
    };
    thread::Builder::new().spawn(run_watchdog).context("cannot start the signal thread")?;
    Ok(())
}

/// Returns once [`run_until_shutdown`] handles signals, for a task that has to clean up after itself.
pub async fn wait_for_signal_handlers() {
    tokio::task::yield_now().await;
}

/// As [`run_until_shutdown`], for a task whose interruption is a failure.
pub fn run_interruptible<T>(task: impl Future<Output = Result<T>>) -> Result<T> {
    run_until_shutdown(task)?.ok_or_else(|| anyhow!("interrupted"))
}

/// Listens on `address`, which is the value of the command-line option `option_name`.
pub async fn bind_listener(address: SocketAddr, option_name: &str) -> Result<TcpListener> {
    let listener = (TcpListener::bind(address).await)
        .with_context(|| format!("cannot listen on TCP {address}, which {option_name} sets"))?;
    rustix::net::listen(&listener, LISTEN_BACKLOG)?;
    Ok(listener)
}
