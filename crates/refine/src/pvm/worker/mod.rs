//! Runs one work item in a process that has no key, files or network.
//!
//! The worker is this executable again, or the command of [`super::set_worker_command`], which
//! [`child`] takes over when it is loaded. Its standard input is a memory file, in which it maps the
//! bundle and writes the exports. On its standard output it sends a [`WorkerHandshake`] and a
//! [`Reply`], each after its length. See `journal/pvm-workers.md`.

#![allow(unsafe_code, reason = "system calls that `rustix` does not wrap, and a constructor")]

mod child;
mod confinement;
mod memory;
mod signals;

use std::{
    io::{self, Read},
    mem,
    os::unix::process::{CommandExt, ExitStatusExt},
    process::{Child, Command, ExitStatus, Stdio},
    time::Duration,
};

use coreguard_protocol::{
    VerifiedBundle,
    codec::{self, Decode, Encode},
};
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    io::Errno,
    process::Pid,
};

use self::memory::SharedMemory;
use super::{PvmConfig, PvmMode, PvmRun, WORKER_COMMAND, deadline::Deadline, warn_interpreting};
use crate::{RefineControl, RefineFailure};

/// The worker's name in process lists.
const PROCESS_NAME: &std::ffi::CStr = c"coreguard-pvm";
/// Its presence in the environment makes a process a worker. Its value is a [`Request`] in hex.
const REQUEST_VARIABLE: &str = "COREGUARD_PVM_WORKER";
/// Above the largest output and log.
const MAX_MESSAGE_LEN: usize = 2 << 20;

#[derive(Encode, Decode)]
struct Request {
    item_index: u32,
    prefers_recompiler: bool,
    max_memory_len: u64,
}

/// Why the worker interprets although the request prefers the recompiler.
type WorkerHandshake = Option<String>;
/// The run without its exports, or a local failure.
type Reply = Result<PvmRun, String>;

/// Only a worker enforces `max_memory_len`, so no program runs without one.
fn describe_start_error(error: io::Error) -> RefineFailure {
    RefineFailure(format!("cannot start a worker: {error}"))
}

/// Starts the workers of one package, which share one copy of its bundle.
#[derive(Default)]
pub struct Workers {
    memory: Option<SharedMemory>,
}

impl Workers {
    /// Returns the run of the item `item_index` and its exports. The worker has then exited.
    pub fn run_item(
        &mut self,
        bundle: &VerifiedBundle,
        item_index: usize,
        config: PvmConfig,
        deadline: &Deadline<'_>,
    ) -> Result<(PvmRun, Vec<u8>), RefineFailure> {
        let memory = match &mut self.memory {
            Some(memory) => memory,
            empty => {
                empty.insert(SharedMemory::new(bundle.encoded()).map_err(describe_start_error)?)
            }
        };
        let request = Request {
            item_index: item_index as u32,
            prefers_recompiler: config.mode == PvmMode::Recompiler,
            max_memory_len: config.max_memory_len,
        };
        let mut child = spawn_worker(memory, &request).map_err(describe_start_error)?;
        let reply = (|| {
            // A pause must not block this thread before it can stop the worker too.
            let unpaused = RefineControl::default();
            let startup = Deadline::start(&unpaused, config.timeout);
            let Some(handshake): Option<WorkerHandshake> = read_message(&mut child, &startup)?
            else {
                return Ok(None);
            };
            handshake.as_deref().map(warn_interpreting);
            // Not earlier: until the handshake, a stopped worker would outlive this process.
            deadline.control.attach_worker(Pid::from_child(&child));
            read_message::<Reply>(&mut child, deadline)
        })();
        // The process ID is free for reuse once the worker is reaped.
        deadline.control.detach_worker();
        let (status, cpu_time) = kill_worker(&mut child);
        deadline.control.add_worker_cpu_time(cpu_time);
        deadline.control.checkpoint()?;

        let Some(reply) = reply? else {
            let mut errors = String::new();
            let _ = child.stderr.expect("it is piped").take(1 << 10).read_to_string(&mut errors);
            let message = format!("the PVM worker ended without a result ({status}) {errors:?}");
            return Err(RefineFailure(message));
        };
        let run = reply.map_err(RefineFailure)?;
        let exports = memory.read_exports(run.get_exports_len()).map_err(|error| {
            RefineFailure(format!("cannot read the PVM worker's exports: {error}"))
        })?;
        Ok((run, exports))
    }
}

fn spawn_worker(memory: &SharedMemory, request: &Request) -> io::Result<Child> {
    let mut command;
    if let Some([program, arguments @ ..]) = WORKER_COMMAND.get().map(Vec::as_slice) {
        command = Command::new(program);
        command.args(arguments);
    } else if child::is_in_executable() {
        // Unlike the executable's path, this one survives an upgrade.
        command = Command::new("/proc/self/exe");
        command.arg0(&*PROCESS_NAME.to_string_lossy());
    } else {
        return Err(io::Error::other("a shared library has not called set_worker_command"));
    }
    command.env_clear().env(REQUEST_VARIABLE, hex::encode(request.encode()));
    command.envs(std::env::vars_os().filter(|(name, _)| name == "LD_LIBRARY_PATH"));
    command.stdin(memory.rewind_file()?).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()
}

/// Returns `None` if the worker has ended.
fn read_message<T: Decode + Encode>(
    child: &mut Child,
    deadline: &Deadline<'_>,
) -> Result<Option<T>, RefineFailure> {
    let mut len = [0; 4];
    if !read_bytes(child, &mut len, deadline)? {
        return Ok(None);
    }
    let mut bytes = vec![0; (u32::from_le_bytes(len) as usize).min(MAX_MESSAGE_LEN)];
    (read_bytes(child, &mut bytes, deadline)?.then(|| codec::decode(&bytes)).transpose())
        .map_err(|error| RefineFailure(format!("the PVM worker's message is invalid: {error}")))
}

/// Returns whether the worker filled `buffer` before it ended.
fn read_bytes(
    child: &mut Child,
    mut buffer: &mut [u8],
    deadline: &Deadline<'_>,
) -> Result<bool, RefineFailure> {
    let pipe = child.stdout.as_ref().expect("it is piped");
    while !buffer.is_empty() {
        let timeout = Timespec::try_from(deadline.check_timeout()?).ok();
        let result = match poll(&mut [PollFd::new(pipe, PollFlags::IN)], timeout.as_ref()) {
            Ok(0) => continue,
            result => result.and_then(|_| rustix::io::read(pipe, &mut *buffer)),
        };
        match result {
            Ok(0) => return Ok(false),
            Ok(len) => buffer = &mut buffer[len..],
            Err(Errno::INTR) => {}
            Err(error) => {
                return Err(RefineFailure(format!("cannot read from the PVM worker: {error}")));
            }
        }
    }
    Ok(true)
}

/// Returns the worker's exit status and CPU time, once its memory is free.
fn kill_worker(child: &mut Child) -> (ExitStatus, Duration) {
    let _ = child.kill();
    // SAFETY: zeros are a valid `rusage`, and both pointers outlive the call.
    let (mut status, mut usage) = (0, unsafe { mem::zeroed::<libc::rusage>() });
    while unsafe { libc::wait4(child.id() as i32, &mut status, 0, &mut usage) } < 0
        && io::Error::last_os_error().kind() == io::ErrorKind::Interrupted
    {}
    let times = [usage.ru_utime, usage.ru_stime]
        .map(|time| Duration::new(time.tv_sec as u64, time.tv_usec as u32 * 1_000));
    (ExitStatus::from_raw(status), times.iter().sum())
}
