//! A validator creates its threads when it starts.

use std::{collections::BTreeSet, ffi::OsString, fs};

use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};

use crate::harness::Workspace;

/// 1,023 validators then leave 6,000 of Linux's 32,768 process IDs free.
const MAX_THREAD_COUNT: usize = 26;

fn list_thread_ids(pid: Pid) -> BTreeSet<OsString> {
    let tasks = fs::read_dir(format!("/proc/{}/task", pid.as_raw_nonzero())).unwrap();
    tasks.map(|task| task.unwrap().file_name()).collect()
}

#[test]
fn failure_mode_22_running_validators_need_no_new_thread() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_devnet("--validators 6");
    let pids = [0, 1, 2, 3, 4, 5].map(|index| workspace.get_validator_pid(index));
    let expected_ids = pids.map(list_thread_ids);
    assert!(expected_ids.iter().all(|ids| ids.len() <= MAX_THREAD_COUNT), "{expected_ids:?}");
    let limit = Rlimit { current: Some(1), ..getrlimit(Resource::Nproc) };
    for pid in pids {
        prlimit(Some(pid), Resource::Nproc, limit).unwrap();
    }

    // Long enough to be coded on several threads.
    workspace.generate_file("file", 3 << 20);
    workspace
        .run_json("submit --network net/network.json --key net/builder.key --core 0 --file file --receipt out");
    // The kernel exempts root from the limit, so a receipt alone would prove nothing there.
    assert_eq!(pids.map(list_thread_ids), expected_ids);
}
