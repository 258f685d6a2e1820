//! The worker's side. It runs as a constructor, so that no binary needs a change to its `main`.

use std::{
    ffi::c_void,
    fs::File,
    io::{self, BufWriter, Write},
    mem,
    os::fd::FromRawFd,
    panic::catch_unwind,
    time::Duration,
};

use coreguard_protocol::{
    Package,
    codec::{self, Encode},
};
use polkavm::BackendKind;

use super::{
    PROCESS_NAME, REQUEST_VARIABLE, Reply, Request, WorkerHandshake,
    confinement::{filter_system_calls, limit_process},
    memory::map_bundle,
    signals::{reset_signals, start_recompiler},
};
use crate::{
    RefineControl,
    pvm::{backend::Backend, deadline::Deadline, host::run_program},
};

/// It stays in a CPU's own cache.
const EXPORT_BUFFER_LEN: usize = 256 << 10;

#[used]
#[unsafe(link_section = ".init_array")]
static CONSTRUCTOR: extern "C" fn() = run_if_worker;

/// Returns whether this code is part of the executable. From a shared library, starting the
/// executable again would run its `main`.
pub fn is_in_executable() -> bool {
    // SAFETY: zeros are a valid `Dl_info`, and `dladdr` does not dereference `address`.
    let find_object = |address: *const c_void| unsafe {
        let mut info: libc::Dl_info = mem::zeroed();
        libc::dladdr(address, &mut info);
        info.dli_fbase
    };
    // SAFETY: `getauxval` has no preconditions.
    let entry_point = unsafe { libc::getauxval(libc::AT_ENTRY) };
    find_object(entry_point as _) == find_object((&raw const CONSTRUCTOR).cast())
}

extern "C" fn run_if_worker() {
    let Some(request) = std::env::var_os(REQUEST_VARIABLE) else { return };
    let result = catch_unwind(|| serve_request(request.as_encoded_bytes()));
    if let Ok(Err(error)) = &result {
        eprintln!("{error}");
    }
    // SAFETY: `_exit` has no preconditions. `exit` would run destructors of unconstructed objects.
    unsafe { libc::_exit(i32::from(!matches!(result, Ok(Ok(()))))) }
}

fn serve_request(request: &[u8]) -> Result<(), Box<dyn std::error::Error>> {
    let request: Request = codec::decode(&hex::decode(request)?)?;
    rustix::thread::set_name(PROCESS_NAME)?;
    reset_signals()?;
    limit_process(request.max_memory_len)?;
    // SAFETY: the descriptor is open, and nothing else in this process uses it.
    let file = unsafe { File::from_raw_fd(libc::STDIN_FILENO) };
    let bundle = map_bundle(&file)?;

    let recompiler = request.prefers_recompiler.then(start_recompiler);
    let confinement = filter_system_calls().map_err(|error| format!("seccomp failed: {error}"));
    let recompiler = recompiler.map(|result| confinement.and(result)).transpose();
    send_message::<WorkerHandshake>(recompiler.as_ref().err().cloned())?;
    let backend = match recompiler {
        Ok(Some(recompiler)) => recompiler,
        _ => Backend::new(BackendKind::Interpreter)?,
    };

    let package = Package::decode_from_bundle(&bundle)?;
    let mut exports = BufWriter::with_capacity(EXPORT_BUFFER_LEN, file);
    // The parent pauses and ends this process with signals.
    let control = RefineControl::default();
    let deadline = Deadline::start(&control, Duration::MAX);
    let run = run_program(
        &backend,
        &package,
        &bundle,
        request.item_index as usize,
        &mut exports,
        &deadline,
    );
    exports.flush()?;
    Ok(send_message::<Reply>(run.map_err(|failure| failure.0))?)
}

fn send_message<T: Encode>(message: T) -> io::Result<()> {
    let (bytes, mut pipe) = (message.encode(), io::stdout());
    pipe.write_all(&[&(bytes.len() as u32).to_le_bytes()[..], &bytes].concat())?;
    pipe.flush()
}
