//! The Tokio runtime of all clients, and its messages to Python.
//!
//! No Rust thread takes the GIL. A busy interpreter would stall the network, and an exiting one ends
//! such a thread with `pthread_exit`, which aborts the process. A Python thread instead takes each
//! [`Message`] from [`receive_message`].

use std::{
    ffi::OsString,
    io::{self, Write},
    process,
    sync::{Arc, LazyLock, OnceLock, mpsc},
    thread,
};

use coreguard_coding::Code;
use parking_lot::Mutex;
use pyo3::{IntoPyObjectExt, exceptions::PyRuntimeError, prelude::*};
use tokio::runtime::{self, Runtime};
use tracing::{Level, Metadata};
use tracing_subscriber::{filter::Targets, fmt::MakeWriter, prelude::*};

/// Coding and signatures run on other pools, so these only move packets.
const WORKER_THREAD_COUNT: usize = 2;

/// The runtime, and the ID of the process that has its threads.
static RUNTIME: OnceLock<(Runtime, u32)> = OnceLock::new();
static MESSAGES: LazyLock<(mpsc::Sender<Message>, Mutex<mpsc::Receiver<Message>>)> =
    LazyLock::new(|| {
        let (sender, receiver) = mpsc::channel();
        (sender, Mutex::new(receiver))
    });

pub enum Message {
    /// A function to call without arguments.
    Callback(Arc<Py<PyAny>>),
    /// A level of Python's `logging`, and a text.
    Log(u8, String),
}

impl Message {
    pub fn send(self) {
        MESSAGES.0.send(self).expect("the receiver is static");
    }
}

/// Returns the descriptors of locked files, in the child of a `fork`.
#[pyfunction]
pub fn take_inherited_descriptors() -> Vec<i32> {
    Vec::from_iter(coreguard_client::files::take_inherited_descriptors())
}

/// Starts the runtime. `worker_command` starts a process that loads this library.
#[pyfunction]
pub fn start_runtime(worker_command: Vec<OsString>) -> PyResult<()> {
    let mut builder = runtime::Builder::new_multi_thread();
    builder.worker_threads(WORKER_THREAD_COUNT).thread_name("coreguard").enable_all();
    if RUNTIME.set((builder.build()?, process::id())).is_ok() {
        coreguard_refine::set_worker_command(worker_command);
        let format = tracing_subscriber::fmt::layer().without_time().with_ansi(false);
        let format = format.with_level(false).with_target(false).with_writer(LogWriter(0));
        let filter = Targets::new().with_target("coreguard", Level::INFO);
        tracing_subscriber::registry().with(format).with(filter).init();
        // The first package meanwhile connects.
        thread::Builder::new().spawn(Code::initialize_tables)?;
    }
    Ok(())
}

pub fn get_runtime() -> PyResult<&'static Runtime> {
    let (runtime, process_id) = RUNTIME.get().expect("Client.__init__ has called start_runtime");
    if *process_id != process::id() {
        return Err(PyRuntimeError::new_err(
            "a Client cannot run in a fork of a process that has created one; use the start method \
             'spawn' or 'forkserver' of multiprocessing",
        ));
    }
    Ok(runtime)
}

/// Blocks until the next message, and returns its function, or its level and text.
#[pyfunction]
pub fn receive_message(py: Python<'_>) -> PyResult<Py<PyAny>> {
    match py.detach(|| MESSAGES.1.lock().recv()).expect("the sender is static") {
        Message::Callback(callback) => Ok(callback.clone_ref(py)),
        Message::Log(level, text) => (level, text).into_py_any(py),
    }
}

/// Sends each write, which is a whole log line, as a [`Message::Log`] of this level.
struct LogWriter(u8);

impl MakeWriter<'_> for LogWriter {
    type Writer = Self;

    fn make_writer(&self) -> Self {
        Self(self.0)
    }

    fn make_writer_for(&self, metadata: &Metadata<'_>) -> Self {
        Self(match *metadata.level() {
            Level::ERROR => 40,
            Level::WARN => 30,
            _ => 20,
        })
    }
}

impl Write for LogWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        Message::Log(self.0, String::from_utf8_lossy(line).trim().into()).send();
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
