//! `--sample-groups`, on real processes. Nothing here bounds a latency.

use std::fs;

use serde_json::Value;

use crate::command::{create_command, describe_output};

/// Eight cores, of which one group is real. A rotation moves it to another rollup.
const SCENARIO: &str = r#"
name = "sample"
seed = 1
slots = 6

[[rollups]]
name = "data"
count = 8
bytes = 20000
imports = 140
exports = 70
import_from = ["any"]
import_age = 2
import_sources = 8
import_pick = "uniform"

[[reads]]
slots = [4, 6]
per_slot = 1
what = "everything"
written = [0, 4]

[cluster]
validators = 24
slot_ms = 1000
rotation_slots = 4
epoch_slots = 14
retention_slots = 100
"#;

/// Returns the exit code, the output and the JSON report, if one was written.
fn run_sample(scenario: &str, group_count: &str) -> anyhow::Result<(Option<i32>, String, Value)> {
    let directory = tempfile::tempdir()?;
    fs::write(directory.path().join("scenario.toml"), scenario)?;
    let arguments = ["run", "scenario.toml", "--sample-groups", group_count, "--report", "report"];
    let output = create_command(directory.path(), &arguments).output()?;
    let report = fs::read(directory.path().join("report")).unwrap_or(b"null".into());
    Ok((output.status.code(), describe_output(&output), serde_json::from_slice(&report)?))
}

/// Asserts that a sample of `scenario` passes, and that each of `counter_names` is above zero.
fn assert_sample_passes(scenario: &str, counter_names: &[&str]) -> anyhow::Result<Value> {
    let (exit_code, text, report) = run_sample(scenario, "1")?;
    assert_eq!(exit_code, Some(0), "{text}");
    assert!(text.contains("SAMPLE: 3 of the 24 validators"), "{text}");
    assert_eq!(report["sample_groups"], 1);
    assert_eq!(report["classes"][0]["available_count"], 6, "{text}");
    // Seven other cores push to three validators. The last slot's pushes may follow the run's end.
    assert!(report["counters"]["stand_ins.pushes_assured"].as_u64() >= Some(7 * 3 * 5), "{text}");
    for name in counter_names {
        assert!(report["counters"][name].as_u64() > Some(0), "{name} is zero: {text}");
    }
    Ok(report)
}

#[test]
fn sample_exchanges_shards_whole_segments_and_tickets_with_stand_ins() -> anyhow::Result<()> {
    // Longer slots leave a second between a ticket's last forward and its sender's decision.
    let scenario = SCENARIO.replace("slot_ms = 1000", "slot_ms = 2000");
    let scenario = format!("{scenario}\n[tickets]\nper_validator = 1\nsubmit_slot = 0");
    let counter_names = ["imports.signers", "stand_ins.segments_imported", "tickets.delivered"];
    let report = assert_sample_passes(&scenario, &counter_names)?;
    let rates = report["ticket_rates"].as_array().into_iter().flatten();
    assert_eq!(rates.filter_map(|rate| rate["pooled_count"].as_u64()).sum::<u64>(), 3 * 24);
    Ok(())
}

#[test]
fn sample_exchanges_segment_shards_with_stand_ins() -> anyhow::Result<()> {
    let scenario = format!("{SCENARIO}import_path = \"shards\"");
    assert_sample_passes(&scenario, &["imports.shards", "stand_ins.shard_requests_answered"])
        .map(drop)
}

#[test]
fn sample_of_a_large_network_pushes_small_shards_directly() -> anyhow::Result<()> {
    // 300 validators on one address would use relays, whose streams stand-ins refuse.
    let scenario = (SCENARIO.replace("validators = 24", "validators = 300"))
        .replace("count = 8", "count = 100")
        .replace("slot_ms = 1000", "slot_ms = 2000")
        .replace("rotation_slots = 4", "rotation_slots = 7")
        .replace("imports = 140\nexports = 70", "imports = 2\nexports = 2");
    let (exit_code, text, report) = run_sample(&scenario, "4")?;
    assert_eq!(exit_code, Some(0), "{text}");
    assert_eq!(report["classes"][0]["available_count"], 4 * 6, "{text}");
    let push_count = report["counters"]["stand_ins.pushes_received"].as_u64();
    assert!(push_count >= Some(4 * 6 * (300 - 12)), "{text}");
    Ok(())
}

#[test]
fn stand_ins_answer_clients_that_dial_crashed_validators() -> anyhow::Result<()> {
    let fault = "[[faults]]\nkind = 'crash'\nslots = [0.5, 6]\npick = 'random'\ncount = 4";
    let (exit_code, text, _) = run_sample(&format!("{SCENARIO}{fault}"), "1")?;
    assert_eq!(exit_code, Some(0), "{text}");
    Ok(())
}

#[test]
fn sample_is_not_run_if_stand_ins_cannot_emulate_the_scenario() -> anyhow::Result<()> {
    let fault = "[[faults]]\nkind = 'disk_full'\nslots = [1, 2]\npick = 'random'\ncount = 1";
    for (scenario, group_count, expected) in [
        (SCENARIO.into(), "8", "below the scenario's 8 cores"),
        (SCENARIO.replace("slots = 6", "slots = 15"), "1", "a second epoch"),
        (format!("{SCENARIO}{fault}"), "1", "the fault DiskFull"),
    ] {
        let (exit_code, text, _) = run_sample(&scenario, group_count)?;
        assert!(exit_code == Some(3) && text.contains(expected), "{text}");
    }
    Ok(())
}
