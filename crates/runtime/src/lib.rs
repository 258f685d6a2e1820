//! What coreguard takes from its host besides sockets and files: wall-clock time, threads and memory.
//!
//! Timeouts use `tokio::time`. Only slot arithmetic reads the [`Clock`].

mod backoff;
mod budget;
mod clock;
mod errors;
mod executor;
mod rate_limiter;
mod reading;
mod scoped_job;
mod thread_pool;
mod ticks;
mod transfer_window;
mod user_input;
mod workers;

pub use backoff::Backoff;
pub use budget::{ByteBudget, BytePermit};
pub use clock::{Clock, FlooredClock, RawClock, SystemClock, TokioClock, get_thread_cpu_time};
pub use errors::format_error;
pub use executor::{EXECUTOR_THREAD_NAME, build_client_executor, build_executor};
pub use rate_limiter::RateLimiter;
pub use reading::{read_limited, read_limited_text};
pub use scoped_job::run_scoped_job;
pub use ticks::{advance_deadline, get_approximate_deadline, sleep_approximately};
pub use transfer_window::{CONGESTION_TIMEOUT, Transfer, TransferWindow};
pub use user_input::{UnexpandedPath, check_expanded, format_unreadable_path, mask_secrets};
pub use workers::{
    LatencyModel, PausablePool, Pool, enable_inline_execution,
    enable_inline_execution_with_latency, get_cpu_count, release_free_memory, run_blocking,
    run_durable_write, start_validator_pools,
};
