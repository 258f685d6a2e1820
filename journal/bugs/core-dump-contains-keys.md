# Core dumps contained secret keys

An independent tester of the builder's tools found it (A16), with `authority/test_core_dump_contains_keys.py`, which now runs in CI and fails on e94e9b63.

**Cause.** Only the service files and the PVM workers disabled dumps.

**Fix.** Every `coreguard` command clears `PR_SET_DUMPABLE` before it reads anything. `RLIMIT_CORE` would not do, because the kernel ignores it for a `core_pattern` that pipes to a program, as on systemd and Ubuntu.

**Cost.** A debugger or profiler now needs `CAP_SYS_PTRACE` to attach. The libraries leave their host process alone.

The service files keep `LimitCORE=0`, for a rollback to an earlier binary.
