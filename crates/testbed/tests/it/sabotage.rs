//! The checker can fail: each test breaks real validators on purpose, and the run must notice.

use coreguard_testbed::{
    RunOptions, checker::Check, cluster::Deployment, report::Report, run_scenario,
    summary::Summary, validator::Sabotage,
};

const SIGNERS_ERROR: &str = "needs two or three distinct signers";

const POWER_LOSS: &str = "{ kind = 'power_loss', slots = [3.5, 100], pick = 'all' }";

/// Runs two rollups that import their own exports. `faults` has inline tables.
#[tokio::main]
async fn run_sabotaged(sabotage: Option<Sabotage>, faults: &str) -> (Summary, Report) {
    let scenario = format!(
        "name = 'sabotage'\nseed = 3\nslots = 4\nfaults = [{faults}]\n\
         [cluster]\nvalidators = 6\nslot_ms = 400\nrotation_slots = 10\nepoch_slots = 20\n\
         retention_slots = 100\n\
         [[rollups]]\nname = 'chain'\ncount = 2\nbytes = 1000\nimports = 1\nexports = 1\n\
         import_ref = 'package'"
    );
    run_text(sabotage, &scenario).await
}

async fn run_text(sabotage: Option<Sabotage>, scenario: &str) -> (Summary, Report) {
    let directory = tempfile::tempdir().unwrap();
    let executable = Some(env!("CARGO_BIN_EXE_coreguard-testbed").into());
    let options = RunOptions {
        deployment: Deployment { sabotage, executable, ..Deployment::default() },
        directory: directory.path().into(),
        ..RunOptions::default()
    };
    let summary = run_scenario(scenario, &options).await.unwrap();
    (summary.clone(), Report::new(vec![summary]).unwrap())
}

fn get_invariant(report: &Report, number: u32) -> &Check {
    let prefix = format!("invariant {number}:");
    report.checks.iter().find(|check| check.name.starts_with(&prefix)).unwrap()
}

#[track_caller]
fn assert_violation(report: &Report, invariant: u32, expected_text: &str) {
    let violations = &get_invariant(report, invariant).tally.violations;
    let is_found = violations.iter().any(|violation| violation.message.contains(expected_text));
    assert!(is_found && !report.is_passed, "{report}");
}

#[test]
fn intact_validators_pass_the_same_checks() {
    let (_, report) = run_sabotaged(None, POWER_LOSS);
    assert!(
        [1, 2, 3, 5].iter().all(|&number| get_invariant(&report, number).is_passed),
        "{report}"
    );
}

#[test]
fn second_signature_violates_invariant_1() {
    assert_violation(&run_sabotaged(Some(Sabotage::SignsTwice), "").1, 1, "after report");
}

#[test]
fn assurance_before_fsync_violates_invariant_2_in_a_power_loss() {
    assert_violation(
        &run_sabotaged(Some(Sabotage::AssuresBeforeFsync), POWER_LOSS).1,
        2,
        "has no shard",
    );
}

#[test]
fn report_of_unverified_imports_violates_invariant_3() {
    let (_, report) = run_sabotaged(Some(Sabotage::UsesUnverifiedImports), "");
    assert_violation(&report, 3, "but the bundle gives report");
}

#[test]
fn client_reports_no_success_for_a_guarantee_with_one_signature() {
    let (summary, report) = run_sabotaged(Some(Sabotage::ReportsOneSignature), "");
    let mut events = summary.packages.iter().flat_map(|package| &package.events);
    assert!(events.any(|(_, event)| event.contains(SIGNERS_ERROR)), "{report}");
    for package in &summary.packages {
        assert_eq!((package.guarantee_ms, package.receipt_ms), (None, None));
    }
    assert_violation(&report, 1, SIGNERS_ERROR);
}

#[test]
fn client_reports_no_rejection_when_guarantors_refuse_a_guaranteed_package() {
    let (summary, report) = run_sabotaged(Some(Sabotage::RefusesGuaranteed), "");
    let mut events = summary.packages.iter().flat_map(|package| &package.events);
    assert!(events.any(|(_, event)| event.contains("reason code 6")), "{report}");
    assert!(get_invariant(&report, 5).is_passed, "{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn proxies_that_omit_a_validator_violate_invariant_4() {
    let scenario = "name = 'sabotage'\nseed = 3\nslots = 6\n\
         [cluster]\nvalidators = 6\nslot_ms = 1500\nrotation_slots = 10\nepoch_slots = 12\n\
         retention_slots = 100\n\
         [tickets]\nper_validator = 1\nsubmit_slot = 1\n\
         invalid_share = 1\nduplicate_share = 1\nlate_share = 1";
    let ((_, sabotaged), (_, control)) =
        tokio::join!(run_text(Some(Sabotage::CensorsTickets), scenario), run_text(None, scenario));
    assert_violation(&sabotaged, 4, "reachable validators [0] lack it");
    assert!(!sabotaged.to_string().contains("told that it was delivered"), "{sabotaged}");
    assert!(get_invariant(&control, 4).is_passed, "{control}");
    assert_eq!(control.counters["tickets.invalid.badticket"], 6, "{control}");
}
