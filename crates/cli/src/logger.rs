//! Logging to standard error. A closed or full stream loses lines and has no other effect.
//!
//! `tracing-appender` does not fit: with a full queue its guard prints to standard output, which a
//! service manager connects to the same blocked stream.

use std::{
    backtrace::{Backtrace, BacktraceStatus},
    fmt::Display,
    io::{self, IsTerminal, Write},
    panic,
    sync::{
        Arc,
        mpsc::{SyncSender, sync_channel},
    },
    thread,
    time::Duration,
};

use tracing::level_filters::LevelFilter;
use tracing_subscriber::EnvFilter;

const MAX_QUEUED_LINES: usize = 4_096;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);

/// The process's logger. Dropping it waits up to [`FLUSH_TIMEOUT`] for the queued lines.
pub struct Logger(Arc<Queue>);

/// The input of the only thread that waits for standard error.
struct Queue(SyncSender<Message>);

enum Message {
    Line(Vec<u8>),
    Flush(SyncSender<()>),
}

impl Logger {
    /// Logs the levels that `RUST_LOG` selects, and panics.
    pub fn install(is_json: bool) -> Self {
        let (sender, receiver) = sync_channel(MAX_QUEUED_LINES);
        thread::spawn(move || {
            receiver.iter().for_each(|message| match message {
                Message::Line(line) => _ = io::stderr().write_all(&line),
                Message::Flush(reply) => _ = reply.send(()),
            });
        });
        let queue = Arc::new(Queue(sender));
        let filter =
            EnvFilter::builder().with_default_directive(LevelFilter::INFO.into()).from_env_lossy();
        let subscriber = (tracing_subscriber::fmt().with_env_filter(filter))
            .with_writer(queue.clone())
            .with_ansi(io::stderr().is_terminal());
        if is_json {
            subscriber.json().init()
        } else {
            subscriber.init()
        }

        // The default hook would block on a full stream, before the supervisor sees the panic.
        let panic_queue = queue.clone();
        panic::set_hook(Box::new(move |info| {
            panic_queue.push_line(info);
            let backtrace = Backtrace::capture();
            if backtrace.status() == BacktraceStatus::Captured {
                panic_queue.push_line(backtrace);
            }
        }));
        Self(queue)
    }

    /// Queues `line` behind the log lines so far, whatever the level.
    pub fn print_line(&self, line: impl Display) {
        self.0.push_line(line);
    }
}

impl Drop for Logger {
    fn drop(&mut self) {
        let (sender, receiver) = sync_channel(1);
        if self.0.0.try_send(Message::Flush(sender)).is_ok() {
            let _ = receiver.recv_timeout(FLUSH_TIMEOUT);
        }
    }
}

impl Queue {
    fn push_line(&self, line: impl Display) {
        let _ = self.0.try_send(Message::Line(format!("{line}\n").into()));
    }
}

impl Write for &Queue {
    /// `tracing-subscriber` passes each line in one call.
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let _ = self.0.try_send(Message::Line(line.into()));
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
