//! Recompiled code traps and runs out of gas by SIGSEGV and SIGILL. `polkavm` takes any such signal
//! for the program's, even one that another process sent, which would put `Panic` into a report.

use std::{
    ffi::{c_int, c_void},
    io, mem, ptr,
    sync::OnceLock,
};

use polkavm::{BackendKind, InterruptKind, ModuleConfig, ProgramCounter};

use crate::pvm::backend::{Backend, parse_code};

type Handler = unsafe extern "C" fn(c_int, *mut libc::siginfo_t, *mut c_void);

/// `a0 = u8 [0]; trap`, after the lengths and before the bitmask.
const FAULTING_CODE: [u8; 7] = [0, 0, 3, 52, 7, 0, 0b101];

static RECOMPILER_HANDLER: OnceLock<Handler> = OnceLock::new();

/// Unblocks the signals that the parent's thread has blocked.
pub fn reset_signals() -> io::Result<()> {
    // SAFETY: zeros are the empty set.
    check_status(unsafe { libc::sigprocmask(libc::SIG_SETMASK, &mem::zeroed(), ptr::null_mut()) })
}

/// Returns the recompiler, once it has run a program and its signal handler is wrapped.
pub fn start_recompiler() -> Result<Backend, String> {
    let run_probe = || {
        let backend = Backend::new(BackendKind::Compiler)?;
        let blob = parse_code(&FAULTING_CODE).expect("the code is valid");
        // The first instance installs the handler.
        let mut instance = backend.compile_blob(blob, &mut ModuleConfig::new())?.instantiate()?;
        instance.set_gas(i64::from(i32::MAX));
        instance.set_next_program_counter(ProgramCounter(0));
        assert_eq!(instance.run()?, InterruptKind::Trap);
        Ok::<_, polkavm::Error>(backend)
    };
    let backend = run_probe().map_err(|error| format!("cannot run native code: {error}"))?;
    for signal in [libc::SIGSEGV, libc::SIGILL] {
        wrap_handler(signal).map_err(|error| format!("cannot handle signal {signal}: {error}"))?;
    }
    Ok(backend)
}

fn wrap_handler(signal: c_int) -> io::Result<()> {
    // SAFETY: zeros are a valid `sigaction`, and with `SA_SIGINFO` its handler is a `Handler`.
    unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        check_status(libc::sigaction(signal, ptr::null(), &mut action))?;
        if action.sa_flags & libc::SA_SIGINFO == 0 {
            return Err(io::Error::other("the recompiler has no handler"));
        }
        RECOMPILER_HANDLER.get_or_init(|| mem::transmute::<usize, Handler>(action.sa_sigaction));
        action.sa_sigaction = handle_signal as Handler as usize;
        check_status(libc::sigaction(signal, &action, ptr::null_mut()))
    }
}

unsafe extern "C" fn handle_signal(
    signal: c_int,
    info: *mut libc::siginfo_t,
    context: *mut c_void,
) {
    // SAFETY: the arguments are the kernel's, and this frame has nothing to drop.
    unsafe {
        // Only the kernel can send a positive `si_code` to another process.
        if let (true, Some(handler)) = ((*info).si_code > 0, RECOMPILER_HANDLER.get()) {
            // It returns only if the fault is not the program's.
            handler(signal, info, context);
        }
        libc::_exit(128 + signal)
    }
}

fn check_status(status: c_int) -> io::Result<()> {
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
