//! Faults that are signals to real processes, and the runner's own end.

use std::{
    fs,
    io::{BufRead, BufReader},
    path::Path,
    process::{Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use coreguard_testbed::{
    cluster::{Cluster, Deployment},
    history::{HistoryReader, ValidatorEvent, ValidatorRecord},
    scenario::{FaultKind, Scenario},
};

const EXECUTABLE: &str = env!("CARGO_BIN_EXE_coreguard-testbed");
const TIMEOUT: Duration = Duration::from_secs(30);

fn build_scenario(faults: &str) -> String {
    format!(
        "name = 'processes'\nseed = 5\nslots = 1000\nfaults = [{faults}]\n\
         [cluster]\nvalidators = 6\nslot_ms = 500\nrotation_slots = 10\nepoch_slots = 20\n\
         retention_slots = 100"
    )
}

/// Returns the state letter of each process whose command line names a path under `directory`.
fn list_process_states(directory: &Path) -> Vec<char> {
    let get_state = |process: fs::DirEntry| {
        let command_line = fs::read_to_string(process.path().join("cmdline")).ok()?;
        let stat = fs::read_to_string(process.path().join("stat")).ok()?;
        let state = stat.rsplit_once(") ")?.1.chars().next();
        state.filter(|_| command_line.contains(directory.to_str().unwrap()))
    };
    fs::read_dir("/proc").unwrap().flatten().filter_map(get_state).collect()
}

#[track_caller]
fn wait_until(is_met: impl Fn() -> bool) {
    let start = Instant::now();
    while !is_met() {
        assert!(start.elapsed() < TIMEOUT, "the condition was not met within {TIMEOUT:?}");
        thread::sleep(Duration::from_millis(20));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn crash_restarts_pause_stops_and_wipe_empties() {
    let scenario = Scenario::parse(&build_scenario(
        "{ kind = 'crash', slots = [0, 1], pick = 'random', count = 1 },
         { kind = 'pause', slots = [0, 1000], pick = 'random', count = 1 },
         { kind = 'wipe', slots = [0, 1000], pick = 'random', count = 1 },
         { kind = 'crash', slots = [0, 1000], pick = 'random', count = 1, on = 'signed' }",
    ));
    let directory = tempfile::tempdir().unwrap();
    let deployment = Deployment { executable: Some(EXECUTABLE.into()), ..Deployment::default() };
    let mut cluster =
        Cluster::start(&scenario.unwrap(), &deployment, directory.path(), None).await.unwrap();
    let layout = cluster.layout().clone();
    let [crashed, paused, wiped] = [0, 1, 2].map(|position| layout.plan.injections[position].node);

    wait_until(|| {
        let records = HistoryReader::<ValidatorRecord>::open(&layout.get_history_path(crashed));
        records.unwrap().filter(|record| record.event == ValidatorEvent::Started).count() == 2
    });
    wait_until(|| {
        list_process_states(&layout.get_data_directory(paused).with_file_name("")) == ['T']
    });
    wait_until(|| !layout.get_data_directory(wiped).exists());
    let outcome = cluster.stop().await;
    assert_eq!(outcome.unexpected_exits, [""; 0]);
    // Nothing was signed, so the last fault never started.
    let kinds = outcome.plan.injections.iter().map(|injection| injection.kind);
    assert_eq!(kinds.filter(|&kind| kind == FaultKind::Crash).count(), 1);
    assert!(layout.get_data_directory(crashed).exists());
    drop(cluster);
    assert!(!layout.get_data_directory(crashed).exists());
}

#[test]
fn killed_runner_leaves_no_process_and_no_data() {
    let directory = tempfile::tempdir().unwrap();
    let (scenario_path, runs) =
        (directory.path().join("scenario.toml"), directory.path().join("runs"));
    let faults = "{ kind = 'pause', slots = [0, 1000], pick = 'random', count = 1 }";
    fs::write(&scenario_path, build_scenario(faults)).unwrap();
    let mut runner = Command::new(EXECUTABLE)
        .arg("run")
        .args([&scenario_path, Path::new("--directory"), &runs])
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(runner.stderr.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("ready")));
    wait_until(|| list_process_states(&runs).contains(&'T'));
    let data_directory = fs::read_dir(&runs).unwrap().next().unwrap().unwrap().path().join("data");
    assert!(data_directory.exists());

    runner.kill().unwrap();
    runner.wait().unwrap();
    wait_until(|| list_process_states(&runs).is_empty() && !data_directory.exists());
}
