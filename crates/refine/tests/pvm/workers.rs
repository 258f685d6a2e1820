//! Worker processes: nothing that the host does to one reaches a report.

use std::{
    collections::BTreeMap,
    fs,
    io::{BufRead, BufReader},
    process::{Command, Stdio},
    thread,
    time::Duration,
};

use coreguard_coding::Code;
use coreguard_refine::{
    BuiltinRefiner, ItemOutput, Pvm, PvmConfig,
    PvmMode::{self, *},
    RefineControl, RefineFailure, refine_bundle,
};
use jam_codec::{Compact, Decode, Encode};
use jam_types::SEGMENT_LEN;
use rustix::{
    process::{Pid, Signal, kill_process},
    thread::{CpuSet, sched_getcpu, sched_setaffinity},
};
use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter,
    SeccompRule,
};

use crate::harness::{
    Item, assemble_code, assemble_parts, build_bundle, compare_runs, run_in_mode,
};

/// Holds the case that a test's subprocess runs.
const CASE_VARIABLE: &str = "PVM_TEST_CASE";

fn build_long_item(source: &str) -> Item {
    Item { gas_limit: jam_types::max_refine_gas(), ..Item::from_source(source) }
}

/// Runs in the program's own code for seconds.
fn build_division_loop() -> Item {
    build_long_item(&format!("a0 = -1; a1 = 3; @loop:; {} jump @loop", "a2 = a0 /u a1;".repeat(50)))
}

/// Zeroes 4 MiB of an inner machine in a loop, for longer than any timeout here.
fn build_pages_loop() -> Item {
    let code = assemble_code("trap");
    let source = format!(
        "a0 = 0x10000; a1 = {}; a2 = 0; ecalli 9
         a1 = 16; a2 = 1024; a3 = 2; @loop:; a0 = 0; ecalli 12; jump @loop",
        code.len()
    );
    let mut parts = assemble_parts(&source);
    (parts.ro_data_size, parts.ro_data) = (code.len() as u32, code.into());
    Item { gas_limit: jam_types::max_refine_gas(), ..Item::from_parts(&parts) }
}

fn wait_until<T>(get_value: impl Fn() -> Option<T>) -> T {
    let mut values = (0..60_000).map(|_| {
        thread::sleep(Duration::from_millis(1));
        get_value()
    });
    values.find_map(|value| value).expect("the condition never held")
}

/// Returns `None` once the process is reaped.
fn read_status(process_id: i32, key: &str) -> Option<String> {
    let status = fs::read_to_string(format!("/proc/{process_id}/status")).ok()?;
    let value = status.lines().find_map(|line| line.strip_prefix(key)?.strip_prefix(':'));
    Some(value?.split_whitespace().next()?.into())
}

/// Waits for 30 ms of the worker's CPU time in user mode, by when it has entered the program.
fn wait_for_execution(control: &RefineControl) -> i32 {
    let worker_id = wait_until(|| control.get_worker_id());
    wait_until(|| {
        let stat = fs::read_to_string(format!("/proc/{worker_id}/stat")).unwrap();
        (stat.split(' ').nth(13)?.parse::<u64>().unwrap() >= 3).then_some(worker_id)
    })
}

/// Runs `item` while `interfere` runs on this thread.
fn run_during(
    item: Item,
    config: PvmConfig,
    interfere: impl FnOnce(&RefineControl),
) -> Result<ItemOutput, RefineFailure> {
    let (bundle, control) = (build_bundle(&[item]), RefineControl::default());
    thread::scope(|scope| {
        let thread = scope.spawn(|| Pvm::new(&bundle, &control, config).refine_item(0));
        interfere(&control);
        thread.join().unwrap()
    })
}

fn build_config(mode: PvmMode) -> PvmConfig {
    PvmConfig { mode, ..Default::default() }
}

/// Returns a command that runs the current test alone, with `case` in `CASE_VARIABLE`.
fn build_subprocess(case: &str) -> Command {
    let mut command = Command::new("/proc/self/exe");
    command.args(["--exact", thread::current().name().unwrap(), "--nocapture"]);
    command.env(CASE_VARIABLE, case).env_remove("POLKAVM_BACKEND");
    command
}

#[test]
fn outside_signals_are_local_failures_and_the_next_program_runs_on_one_cpu() {
    let mut cpus = CpuSet::new();
    cpus.set(sched_getcpu());
    sched_setaffinity(None, &cpus).unwrap();
    for mode in [Recompiler, Interpreter] {
        for signal in [Signal::SEGV, Signal::ILL, Signal::BUS, Signal::KILL] {
            let result = run_during(build_division_loop(), build_config(mode), |control| {
                kill_process(Pid::from_raw(wait_for_execution(control)).unwrap(), signal).unwrap();
            });
            let message = result.unwrap_err().0;
            assert!(message.contains("ended without a result"), "{mode:?}, {signal:?}: {message}");
            let bundle = build_bundle(&[Item::from_source("a1 = 0; ret")]);
            assert_eq!(run_in_mode(&bundle, 0, mode).0.result, Ok(vec![]));
        }
    }
}

#[test]
fn worker_is_confined_and_stops_continues_and_ends_with_its_control() {
    let result = run_during(build_pages_loop(), PvmConfig::default(), |control| {
        let worker_id = wait_for_execution(control);
        assert_eq!(read_status(worker_id, "Seccomp").unwrap(), "2");
        let environment = fs::read_to_string(format!("/proc/{worker_id}/environ")).unwrap();
        assert!(!environment.contains("CARGO_"), "{environment}");
        let wait_for_state =
            |state| wait_until(|| read_status(worker_id, "State").filter(|s| s == state));
        control.pause();
        wait_for_state("T");
        control.resume();
        wait_for_state("R");
        control.pause();
        control.cancel();
        wait_until(|| (!control.get_worker_cpu_time().is_zero()).then_some(()));
        assert!(control.get_worker_cpu_time() >= Duration::from_millis(30));
        assert_eq!((read_status(worker_id, "State"), control.get_worker_id()), (None, None));
    });
    assert_eq!(result.unwrap_err().0, "cancelled");
}

/// A guarantor pauses the programs of its earlier core, whose workers stay alive.
#[test]
fn paused_workers_do_not_block_another_program() {
    let controls = Vec::from_iter((0..9).map(|_| RefineControl::default()));
    let bundle = build_bundle(&[build_pages_loop()]);
    thread::scope(|scope| {
        for control in &controls {
            scope.spawn(|| Pvm::new(&bundle, control, PvmConfig::default()).refine_item(0));
            let worker_id = wait_for_execution(control);
            control.pause();
            wait_until(|| read_status(worker_id, "State").filter(|state| state == "T"));
        }
        let output = run_during(Item::from_source("a1 = 0; ret"), PvmConfig::default(), |_| ());
        let paused_count = controls.iter().filter_map(RefineControl::get_worker_id).count();
        controls.iter().for_each(RefineControl::cancel);
        assert_eq!((output.unwrap().result, paused_count), (Ok(vec![]), controls.len()));
    });
}

#[test]
fn pause_before_the_handshake_stops_the_worker() {
    let (bundle, control) = (build_bundle(&[build_pages_loop()]), RefineControl::default());
    control.pause();
    let thread = thread::spawn({
        let control = control.clone();
        move || Pvm::new(&bundle, &control, PvmConfig::default()).refine_item(0)
    });
    wait_until(|| read_status(control.get_worker_id()?, "State").filter(|state| state == "T"));
    control.cancel();
    assert_eq!(thread.join().unwrap().unwrap_err().0, "cancelled");
}

#[test]
fn cancellation_ends_a_program_without_a_worker() {
    let result = run_during(build_pages_loop(), build_config(InProcess), |control| {
        thread::sleep(Duration::from_millis(20));
        control.cancel();
    });
    assert_eq!(result.unwrap_err().0, "cancelled");
}

#[test]
fn timeout_covers_the_whole_package() {
    let bundle =
        build_bundle(&[build_pages_loop(), Item { gas_limit: 0, ..Item::from_source("ret") }]);
    for mode in [Recompiler, InProcess] {
        let control = RefineControl::default();
        let config = PvmConfig { timeout: Duration::from_millis(50), ..build_config(mode) };
        let mut pvm = Pvm::new(&bundle, &control, config);
        for index in 0..2 {
            assert!(pvm.refine_item(index).unwrap_err().0.contains("timed out"));
        }
        assert_eq!(control.get_worker_id(), None);
    }
}

#[test]
fn failed_allocation_is_a_local_failure() {
    let inner_pages = Item { gas_limit: 1_000_000, ..build_pages_loop() };
    let heap = Item::from_source("a0 = 9000; ecalli 1; a0 = a0 << 12; u8 [a0 + -1] = a1; ret");
    let data = Item::from_source("%rw_data_size = 40000000; u8 [39000000] = a0; ret");
    let stack = Item::from_source("%stack_size = 16000000; u8 [sp + -16000000] = a0; ret");
    for (index, item) in [inner_pages, heap, data, stack].into_iter().enumerate() {
        for mode in [Recompiler, Interpreter] {
            let run_with_limit = |max_memory_len| {
                run_during(item.clone(), PvmConfig { max_memory_len, ..build_config(mode) }, |_| ())
            };
            assert!(run_with_limit(4 << 20).is_err(), "item {index}, {mode:?}");
            assert!(run_with_limit(80 << 20).is_ok(), "item {index}, {mode:?}");
        }
    }
}

/// Returns a program with the most code, inner code, inner pages and heap, all of which it uses.
fn build_largest_item() -> Item {
    const INNER_CODE_LEN: u32 = 3_500_000;
    const BITMASK_LEN: u32 = INNER_CODE_LEN / 8;
    let [code_start, code_end] = [0x2_0008, 0x2_0008 + INNER_CODE_LEN];
    let bitmask_end = code_end + BITMASK_LEN;
    // The inner code's lengths, and then one-byte basic blocks: `fallthrough`, and a final `trap`.
    let [low, middle, high, _] = INNER_CODE_LEN.to_le_bytes();
    let source = format!(
        "a0 = {heap_end}; ecalli 1; a0 = 0x20000; a1 = 0x01010101
         @heap:; u32 [a0] = a1; a0 = a0 + 4096; jump @heap if a0 <u {heap_len}
         a0 = {code_start}; @code:; u32 [a0] = a1; a0 = a0 + 4; jump @code if a0 <u {code_end}
         a1 = -1; @mask:; u32 [a0] = a1; a0 = a0 + 4; jump @mask if a0 <u {bitmask_end}
         u8 [{last_address}] = 0; u32 [0x20000] = 0; u32 [0x20004] = {length}
         a0 = 0x20002; a1 = {blob_len}; a2 = 0; ecalli 9; jump @fail if a0 != 0
         a1 = 16; a2 = 32000; a3 = 2; ecalli 12; jump @fail if a0 != 0
         a1 = 0x1000000; a2 = 1000000000; u64 [a1] = a2; ecalli 13; jump @fail if a0 != 1
         a0 = 0; a1 = 0x20000; a2 = 0x10000; a3 = 131072000; ecalli 10; jump @fail if a0 != 0
         jump @padding; @fail:; trap; @padding:; a1 = 0; ret",
        last_address = code_end - 1,
        heap_end = 32 + 33_000,
        heap_len = 33_000 * 4_096,
        length = i32::from_le_bytes([0xe0, low, middle, high]),
        blob_len = 6 + INNER_CODE_LEN + BITMASK_LEN,
    );
    build_padded_item(&source, false)
}

/// Returns `source` with as many more basic blocks as a program can have, which run first or just
/// before its final `ret`.
fn build_padded_item(source: &str, is_padding_first: bool) -> Item {
    let code = assemble_code(source);
    // After the jump table's two lengths come the code's, the code and its bitmask.
    let (mut rest, mut instructions) = (&code[2..], Vec::new());
    let code_len = Compact::<u32>::decode(&mut rest).unwrap().0;
    let (bytes, bitmask) = rest.split_at(code_len as usize);
    instructions.extend(
        (0..bytes.len() - 2).map(|index| (bytes[index], bitmask[index / 8] >> (index % 8) & 1)),
    );
    let source_len = instructions.len();
    instructions.resize(3_550_000 - 2, (1, 1));
    if is_padding_first {
        instructions.rotate_left(source_len);
    }
    instructions.extend([(50, 1), (0, 0)]);
    let mut code = (0_u16, Compact(instructions.len() as u32)).encode();
    code.extend(instructions.iter().map(|(byte, _)| byte));
    code.extend(
        instructions
            .chunks(8)
            .map(|bits| bits.iter().rev().fold(0, |byte, (_, bit)| byte << 1 | bit)),
    );
    let mut parts = assemble_parts("ret");
    parts.code_and_jump_table = code.into();
    Item { gas_limit: jam_types::max_refine_gas(), ..Item::from_parts(&parts) }
}

/// The allocator keeps freed inner pages, and the interpreter's tables round up to a power of two.
#[test]
fn program_that_frees_inner_pages_and_then_fills_its_heap_fits_the_memory_limit() {
    const PAGE_COUNT: u32 = 64_000;
    let machines = [21, 20, 18, 17].map(|bits| {
        // One-byte basic blocks: `fallthrough`, and a final `trap`.
        let len = (1 << bits) + 8;
        [(0_u16, Compact(len as u32)).encode(), vec![1; len - 1], vec![0], vec![0xff; len / 8]]
            .concat()
    });
    let mut source = format!("a0 = {}; ecalli 1;", 32 + 1_000);
    for (index, blob_len) in machines.iter().map(Vec::len).enumerate() {
        source += &format!(
            "a0 = 0x21000; a1 = 0; a2 = {blob_len}; a3 = 4; a4 = {index}; ecalli 2
             a0 = 0x21000; a1 = {blob_len}; a2 = 0; ecalli 9; jump @fail if a0 != {index}
             a1 = 0x20000; a2 = 1000000000; u64 [a1] = a2; ecalli 13; jump @fail if a0 != 1;"
        );
    }
    source += &format!(
        "a0 = 0; a1 = 32; a2 = {PAGE_COUNT}; a3 = 2; ecalli 12; jump @fail if a0 != 0
         a2 = {freed_count}; a3 = 0; ecalli 12; jump @fail if a0 != 0
         a0 = {heap_end}; ecalli 1; u8 [{last_address}] = 7
         jump @padding; @fail:; trap; @padding:; a1 = 0; ret",
        freed_count = PAGE_COUNT - 100,
        heap_end = 32 + PAGE_COUNT,
        last_address = (32 + PAGE_COUNT) * 4_096 - 1,
    );
    let bundle =
        build_bundle(&[Item { extrinsics: machines.into(), ..build_padded_item(&source, true) }]);
    assert_eq!(run_in_mode(&bundle, 0, Interpreter).0.result, Ok(vec![]));
}

#[test]
fn largest_program_fits_the_memory_limit_and_takes_none_from_its_caller() {
    if std::env::var_os(CASE_VARIABLE).is_none() {
        return assert!(build_subprocess("").status().unwrap().success());
    }
    let bundle = build_bundle(&[build_largest_item()]);
    let get_peak_kib =
        || read_status(std::process::id() as i32, "VmHWM").unwrap().parse::<u64>().unwrap();
    let initial_kib = get_peak_kib();
    for mode in [Recompiler, Interpreter] {
        assert_eq!(run_in_mode(&bundle, 0, mode).0.result, Ok(vec![]), "{mode:?}");
    }
    assert!(get_peak_kib() < initial_kib + (16 << 10));
}

#[test]
fn run_does_not_depend_on_the_package_that_used_the_memory_file_before() {
    // No other test may take the spare file in between.
    if std::env::var_os(CASE_VARIABLE).is_none() {
        let output = build_subprocess("").output().unwrap();
        return assert!(output.status.success(), "{output:?}");
    }
    let build_item = |byte: u8, len: usize, export_count: u16| {
        let exports = format!("a0 = 0x10000; a1 = {len}; ecalli 8;").repeat(export_count.into());
        let mut parts = assemble_parts(&format!("{exports} a1 = 0; ret"));
        (parts.ro_data_size, parts.ro_data) = (len as u32, vec![byte; len].into());
        Item { export_count: 3, imports: vec![byte; len * 9], ..Item::from_parts(&parts) }
    };
    let earlier = build_bundle(&[build_item(0xff, SEGMENT_LEN, 3)]);
    assert!(run_in_mode(&earlier, 0, Recompiler).1 == [0xff; 3 * SEGMENT_LEN]);
    // Its bundle and its segment are shorter, and it exports fewer segments than it declares.
    let (_, exports) = compare_runs(&[build_item(7, 1, 1)]);
    assert!(exports == [&[7][..], &[0; SEGMENT_LEN - 1]].concat());
}

#[test]
fn paused_worker_ends_with_its_parent() {
    if std::env::var_os(CASE_VARIABLE).is_some() {
        let _ = run_during(build_pages_loop(), PvmConfig::default(), |control| {
            let worker_id = wait_until(|| control.get_worker_id());
            control.pause();
            eprintln!("{worker_id}");
        });
    }
    let mut parent = build_subprocess("").stderr(Stdio::piped()).spawn().unwrap();
    let line = BufReader::new(parent.stderr.take().unwrap()).lines().next().unwrap().unwrap();
    parent.kill().unwrap();
    parent.wait().unwrap();
    let worker_id = line.parse().unwrap();
    wait_until(|| read_status(worker_id, "State").is_none_or(|state| state == "Z").then_some(()));
}

/// Makes the system calls of `case` fail with `errno` on this thread and in its children.
fn deny_system_calls(case: &str, errno: i32) {
    let build_rules = |index, operator, value: i32| {
        let condition =
            SeccompCondition::new(index, SeccompCmpArgLen::Dword, operator, value as u64);
        vec![SeccompRule::new(vec![condition.unwrap()]).unwrap()]
    };
    let has_flag = |index, flag| build_rules(index, SeccompCmpOp::MaskedEq(flag as u64), flag);
    let rules = match case {
        "namespaces" => {
            vec![(libc::SYS_unshare, vec![]), (libc::SYS_clone, has_flag(0, libc::CLONE_NEWUSER))]
        }
        "seccomp" => {
            vec![(libc::SYS_prctl, build_rules(0, SeccompCmpOp::Eq, libc::PR_SET_SECCOMP))]
        }
        "executable memory" => vec![(libc::SYS_mprotect, has_flag(2, libc::PROT_EXEC))],
        _ => vec![(libc::SYS_clone, vec![]), (libc::SYS_clone3, vec![])],
    };
    let (denial, arch) =
        (SeccompAction::Errno(errno as u32), std::env::consts::ARCH.try_into().unwrap());
    let filter = SeccompFilter::new(BTreeMap::from_iter(rules), SeccompAction::Allow, denial, arch);
    seccompiler::apply_filter(&BpfProgram::try_from(filter.unwrap()).unwrap()).unwrap();
}

#[test]
#[cfg(target_arch = "x86_64")]
fn restricted_host_logs_one_message_and_computes_the_same_report() {
    let blob = include_bytes!("../../../../programs/blobs/publish.jam");
    let item = Item { extrinsics: vec![vec![7; 9_000]], export_count: 3, ..Item::new(blob) };
    let bundle = build_bundle(&[item.clone(), item]);
    let format_report = || {
        let refined = refine_bundle(&BuiltinRefiner, &bundle, &RefineControl::default()).unwrap();
        let report = refined.encode(Code::new(6, 3).unwrap()).report;
        assert!(report.results.iter().all(|digest| digest.result.is_ok()));
        format!("{report:?}")
    };
    if let Ok(case) = std::env::var(CASE_VARIABLE) {
        tracing_subscriber::fmt().init();
        deny_system_calls(&case, libc::EPERM);
        return println!("{}\n{}", format_report(), format_report());
    }
    let expected_report = format_report();
    for (case, cause) in [
        ("namespaces", None),
        ("seccomp", Some("seccomp failed")),
        ("executable memory", Some("cannot run native code")),
    ] {
        let output = build_subprocess(case).output().unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert_eq!(text.matches(&expected_report).count(), 2, "{case}: {text}");
        let warning_count = text.matches("the PVM recompiler is unavailable").count();
        assert_eq!(warning_count, usize::from(cause.is_some()), "{case}: {text}");
        assert!(text.contains(cause.unwrap_or_default()), "{case}: {text}");
    }
}

#[test]
fn failure_to_start_a_worker_is_a_local_failure() {
    for errno in [libc::EAGAIN, libc::ENOMEM, libc::EMFILE, libc::ENFILE, libc::EPERM] {
        let thread = thread::spawn(move || {
            let bundle = build_bundle(&[Item::from_source("a1 = 0; ret")]);
            deny_system_calls("processes", errno);
            Pvm::new(&bundle, &RefineControl::default(), PvmConfig::default()).refine_item(0)
        });
        let message = thread.join().unwrap().unwrap_err().0;
        assert!(message.contains("cannot start a worker"), "errno {errno}: {message}");
    }
}
