//! The security boundary around recompiled code, whose own sandbox `polkavm` calls experimental.
//! It needs no privileges and no namespaces.

use std::{error::Error, io};

use rustix::process::{
    Resource, Rlimit, Signal, getrlimit, set_parent_process_death_signal, setrlimit,
};
use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter,
    SeccompRule,
};

use super::memory::BUNDLE_OFFSET;

/// Limits the memory of this process, keeps it from writing to the bundle, and makes it end with its parent.
pub fn limit_process(max_memory_len: u64) -> io::Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    // `Resource::As` would also count the 36 GiB of addresses that the recompiler reserves.
    let limits =
        [(Resource::Data, max_memory_len), (Resource::Fsize, BUNDLE_OFFSET), (Resource::Core, 0)];
    for (resource, limit) in limits {
        let limit = Some(getrlimit(resource).current.map_or(limit, |old| old.min(limit)));
        setrlimit(resource, Rlimit { current: limit, maximum: limit })?;
    }
    // If the host runs out of memory, the kernel should end a worker and not the validator.
    let _ = std::fs::write("/proc/self/oom_score_adj", "1000");
    Ok(())
}

/// Makes every system call fail, except those that allocate private memory, write to the standard
/// streams or exit.
pub fn filter_system_calls() -> Result<(), Box<dyn Error>> {
    let build_rule = |index, operator, value: i32| {
        let condition =
            SeccompCondition::new(index, SeccompCmpArgLen::Dword, operator, value as u64);
        SeccompRule::new(vec![condition?])
    };
    // `Resource::Data` does not count shared mappings and stacks.
    let flag_mask = libc::MAP_ANONYMOUS | libc::MAP_SHARED | libc::MAP_GROWSDOWN;
    let is_private = build_rule(3, SeccompCmpOp::MaskedEq(flag_mask as u64), libc::MAP_ANONYMOUS)?;
    let is_standard_stream = [libc::STDIN_FILENO, libc::STDOUT_FILENO, libc::STDERR_FILENO]
        .map(|fd| build_rule(0, SeccompCmpOp::Eq, fd));
    let unconditional_calls = [
        libc::SYS_brk,
        libc::SYS_clock_gettime,
        libc::SYS_exit_group,
        libc::SYS_getrandom,
        libc::SYS_mprotect,
        libc::SYS_mremap,
        libc::SYS_munmap,
    ];
    let rules = unconditional_calls.into_iter().map(|call| (call, Vec::new())).chain([
        (libc::SYS_mmap, vec![is_private]),
        (libc::SYS_write, is_standard_stream.into_iter().collect::<Result<_, _>>()?),
    ]);
    // An error, unlike a signal, lets a binary's own allocator do without its optional calls.
    let filter: BpfProgram = SeccompFilter::new(
        rules.map(|(call, rules)| (call as _, rules)).collect(),
        SeccompAction::Errno(libc::EPERM as u32),
        SeccompAction::Allow,
        std::env::consts::ARCH.try_into()?,
    )?
    .try_into()?;

    rustix::thread::set_no_new_privs(true)?;
    // `seccompiler::apply_filter` calls `seccomp`, for which systemd's `@system-service` kills.
    let program = libc::sock_fprog { len: filter.len() as u16, filter: filter.as_ptr() as *mut _ };
    let mode = libc::c_ulong::from(libc::SECCOMP_MODE_FILTER);
    // SAFETY: the two crates' `sock_filter` are the kernel's, which copies the program.
    match unsafe { libc::prctl(libc::PR_SET_SECCOMP, mode, &program) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error().into()),
    }
}

#[cfg(test)]
mod tests {
    use std::{fs::File, net::UdpSocket, os::unix::fs::FileExt, process::Command, thread};

    use super::*;

    /// A filter applies to the thread that installs it, which then cannot exit by itself.
    #[test]
    fn filter_denies_files_sockets_processes_and_shared_memory() {
        const VARIABLE: &str = "CONFINE_THIS_PROCESS";
        if std::env::var_os(VARIABLE).is_none() {
            let mut command = Command::new("/proc/self/exe");
            command.env(VARIABLE, "").args(["--exact", thread::current().name().expect("named")]);
            return assert_eq!(command.output().expect("it starts").status.code(), Some(77));
        }
        let file = File::open("/proc/self/exe").expect("it is readable");
        let try_calls = || {
            [
                File::open("/proc/self/exe").is_ok(),
                file.read_exact_at(&mut [0], 0).is_ok(),
                // SAFETY: the mapping is never read.
                unsafe { memmap2::MmapOptions::new().len(1).map(&file) }.is_ok(),
                UdpSocket::bind("127.0.0.1:0").is_ok(),
                Command::new("true").status().is_ok(),
                rustix::process::test_kill_current_process_group().is_ok(),
                setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) }).is_ok(),
            ]
        };
        let before = try_calls();
        filter_system_calls().expect("the kernel has seccomp");
        let is_confined = before == [true; 7] && try_calls() == [false; 7];
        // SAFETY: `_exit` has no preconditions.
        unsafe { libc::_exit(if is_confined { 77 } else { 1 }) }
    }
}
