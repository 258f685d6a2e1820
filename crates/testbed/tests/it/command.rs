//! The `coreguard-testbed` command, on real processes. Nothing here bounds a latency.

use std::{
    fs,
    path::Path,
    process::{Command, Output, Stdio},
};

use coreguard_testbed::timebase::get_timestamp;
use serde_json::Value;

const SCENARIO_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios");

pub fn create_command(directory: &Path, arguments: &[&str]) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_coreguard-testbed"));
    command.current_dir(directory).env("TMPDIR", directory).args(arguments);
    command.stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

pub fn describe_output(output: &Output) -> String {
    String::from_utf8_lossy(&[&output.stderr[..], &output.stdout].concat()).into_owned()
}

/// Asserts that `output` is that of a passed run, and returns its JSON report.
fn read_passed_report(directory: &Path, output: &Output) -> anyhow::Result<Value> {
    let text = describe_output(output);
    assert!(output.status.success(), "{text}");
    assert!(text.lines().last().is_some_and(|line| line.starts_with("p99_ms=")), "{text}");
    for invariant in [1, 2, 3, 5, 6] {
        assert!(text.contains(&format!("pass invariant {invariant}")), "{text}");
    }
    Ok(serde_json::from_slice(&fs::read(directory.join("report.json"))?)?)
}

#[test]
fn smoke_passes_and_leaves_only_its_report() -> anyhow::Result<()> {
    let (directory, scenario) = (tempfile::tempdir()?, format!("{SCENARIO_DIRECTORY}/smoke.toml"));
    let arguments = ["run", &scenario, "--report", "report.json"];
    let output = create_command(directory.path(), &arguments).output()?;
    let report = read_passed_report(directory.path(), &output)?;
    assert_eq!(report["classes"][0]["available_count"], 36);
    assert_eq!(report["reads"][0]["count"], 5);
    for pointer in [
        "/critical_paths/1/refine_cpu_ms",
        "/critical_paths/1/encode_cpu_ms",
        "/validator_load/cpu_ms/executor",
        "/validator_load/cpu_ms/refine",
        "/validator_load/cpu_ms/rpc",
        "/validator_load/stored_shards",
        "/validator_load/flushes",
        "/validator_load/context_switches",
        "/validator_load/sent_datagrams",
    ] {
        let value = report.pointer(pointer).and_then(Value::as_f64);
        assert!(value > Some(0.0), "{pointer} is {value:?}");
    }
    assert_eq!(fs::read_dir(directory.path())?.count(), 1);
    Ok(())
}

#[test]
fn chained_packages_import_their_parents_and_pass_the_invariants() -> anyhow::Result<()> {
    let directory = tempfile::tempdir()?;
    let mut scenario = "name = 'chains'\nseed = 3\nslots = 3\n[cluster]\nvalidators = 6\n\
        slot_ms = 2000\nrotation_slots = 10\nepoch_slots = 20\nretention_slots = 100\n"
        .to_string();
    for has_report_check in [true, false] {
        scenario += &format!(
            "[[rollups]]\nname = '{has_report_check}'\ncount = 1\ninterval_ms = 250\nimports = 2\n\
             exports = 3\nimport_parent = true\nreport_check = {has_report_check}\n"
        );
    }
    fs::write(directory.path().join("chains.toml"), scenario)?;
    let arguments = ["run", "chains.toml", "--report", "report.json", "--summary", "summary.json"];
    let output = create_command(directory.path(), &arguments).output()?;
    read_passed_report(directory.path(), &output)?;
    let summary: Value = serde_json::from_slice(&fs::read(directory.path().join("summary.json"))?)?;
    let packages = summary["packages"].as_array().unwrap();
    assert_eq!(packages.iter().filter(|package| package["import_count"] == 2).count(), 2 * 23);
    Ok(())
}

#[test]
fn smoke_split_over_three_hosts_merges_into_one_report() -> anyhow::Result<()> {
    let (directory, scenario) = (tempfile::tempdir()?, format!("{SCENARIO_DIRECTORY}/smoke.toml"));
    // The process ID keeps these loopback addresses apart from those of a concurrent test run.
    let [_, _, second, third] = std::process::id().to_be_bytes();
    let hosts = [1, 2, 3].map(|fourth| format!("127.{second}.{third}.{fourth}")).join(",");
    let start_time = (get_timestamp() / 1_000_000 + 10).to_string();
    let runners = ["0", "1", "2"].map(|index| {
        create_command(directory.path(), &["run", &scenario, "--slots", "8", "--hosts", &hosts])
            .args(["--start-time", &start_time, "--host-index", index, "--summary", index])
            .spawn()
    });
    for runner in runners {
        let output = runner?.wait_with_output()?;
        assert!(output.status.success(), "{}", describe_output(&output));
    }
    let arguments = ["report", "0", "1", "2", "--report", "report.json"];
    let output = create_command(directory.path(), &arguments).output()?;
    assert_eq!(read_passed_report(directory.path(), &output)?["classes"][0]["available_count"], 24);
    let table =
        describe_output(&create_command(directory.path(), &["slots", "0", "1", "2"]).output()?);
    let row = table.lines().find(|row| row.starts_with("   2 ")).unwrap_or_default();
    assert!(row.split_whitespace().take(3).eq(["2", "3", "3"]), "{table}");
    assert!(row.split_whitespace().any(|field| field.contains(':')), "{table}");
    Ok(())
}

#[test]
fn holders_are_counted_on_the_disks_at_their_slot() -> anyhow::Result<()> {
    let directory = tempfile::tempdir()?;
    let scenario = "name = 'holders'\nseed = 3\nslots = 9
        cluster = { validators = 6, slot_ms = 2000, rotation_slots = 10, epoch_slots = 20, \
                    retention_slots = 100, cache_mib = 0 }
        rollups = [{ name = 'a', count = 1, bytes = 1000, per_slot = 0, \
                     phases = [{ slots = [0, 1], per_slot = 1 }] }]
        faults = [{ kind = 'crash', slots = [6, 20], pick = 'random', count = 1 },
                  { kind = 'wipe', slots = [7, 20], pick = 'random', count = 2 }]
        expect = [{ slots = [0, 1], holders_slot = 6.5, holders_min = 6 },
                  { slots = [0, 1], holders_slot = 9, holders_min = 6 }]";
    fs::write(directory.path().join("scenario.toml"), scenario)?;
    let arguments = ["run", "scenario.toml", "--report", "report.json"];
    let text = describe_output(&create_command(directory.path(), &arguments).output()?);
    assert!(text.contains("cache_mib = 0"), "{text}");
    let report: Value = serde_json::from_slice(&fs::read(directory.path().join("report.json"))?)?;
    let results: Vec<_> = (report["checks"].as_array().into_iter().flatten())
        .filter(|check| check["name"].as_str().is_some_and(|name| name.starts_with("holders_min")))
        .map(|check| (check["is_passed"].as_bool(), check["observed"].as_f64()))
        .collect();
    assert_eq!(results, [(Some(true), Some(6.0)), (Some(false), Some(4.0))], "{text}");
    Ok(())
}

#[test]
fn successor_of_a_replaced_validator_completes_the_quorum() -> anyhow::Result<()> {
    let directory = tempfile::tempdir()?;
    let scenario = "name = 'replace'\nseed = 3\nslots = 12
        cluster = { validators = 6, slot_ms = 2000, rotation_slots = 2, epoch_slots = 4, \
                    retention_slots = 100 }
        rollups = [{ name = 'a', count = 1, bytes = 1000 }]
        faults = [{ kind = 'replace', slots = [4, 20], pick = 'never_faulted', count = 1 },
                  { kind = 'crash', slots = [7, 20], pick = 'never_faulted', count = 1 }]
        expect = [{ slots = [8, 11], available_min = 1.0 }]";
    fs::write(directory.path().join("scenario.toml"), scenario)?;
    let output = create_command(directory.path(), &["run", "scenario.toml"]).output()?;
    assert!(output.status.success(), "{}", describe_output(&output));
    Ok(())
}

#[test]
fn exit_codes_tell_an_invalid_scenario_from_one_that_is_not_run() -> anyhow::Result<()> {
    let directory = tempfile::tempdir()?;
    let smoke = fs::read_to_string(format!("{SCENARIO_DIRECTORY}/smoke.toml"))?;
    let cases = [
        (format!("colour = 1\n{smoke}"), 2, "colour"),
        (smoke.replace("hardware = \"host\"", "hardware = \"cluster\"\nvms = 3"), 3, "--hosts"),
        (smoke.replace("refine_ms = 10", "refine_ms = 1000000"), 3, "gas limit"),
    ];
    for (text, exit_code, expected) in cases {
        fs::write(directory.path().join("scenario.toml"), text)?;
        let output = create_command(directory.path(), &["run", "scenario.toml"]).output()?;
        assert_eq!(output.status.code(), Some(exit_code));
        assert!(describe_output(&output).contains(expected), "{}", describe_output(&output));
        assert_eq!(fs::read_dir(directory.path())?.count(), 1);
    }
    Ok(())
}

#[test]
fn unwritable_output_is_refused_before_the_run() -> anyhow::Result<()> {
    let (directory, scenario) = (tempfile::tempdir()?, format!("{SCENARIO_DIRECTORY}/smoke.toml"));
    for option in ["--report", "--summary"] {
        let arguments = ["run", &scenario, option, "missing/output.json"];
        let output = create_command(directory.path(), &arguments).output()?;
        assert_eq!(output.status.code(), Some(3));
        assert!(describe_output(&output).contains("cannot write missing/output.json"));
    }
    Ok(())
}
