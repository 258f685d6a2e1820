//! The merged checks, on summaries made by hand.

use super::{BlockObservation, MergedRun, Restart, packages::check_rejection};
use crate::{
    faults::Injection,
    report::{LatencyPlot, PhaseTables, Report},
    scenario::{FaultKind, Overrides, SlotRange, tests::HEADER},
    summary::{
        Computation, Custody, GuaranteeObservation, PackageOutcome, RunIdentity,
        SignatureDeparture, Summary, Timeline,
    },
    timebase::Timebase,
    usage::Usage,
    workload::Rejection,
};

/// Returns the summaries of two hosts. The first has one package in each of slots 0 to 9, due half
/// way, with guarantors 0 to 2, a refine time of 100 ms and a latency of 300 ms.
fn create_summaries(expectation: &str) -> [Summary; 2] {
    let run = RunIdentity {
        scenario_text: format!(
            "{HEADER}[[rollups]]\nname = 'a'\ncount = 1\n[[expect]]\n{expectation}"
        ),
        overrides: Overrides::default(),
        is_hedging_enabled: true,
        sample_groups: None,
        timebase: Timebase { start_time: 1 << 40, first_slot: 12, slot_ms: 1_000 },
        host_count: 2,
    };
    let mut summaries =
        [0, 1].map(|host_index| Summary { run: run.clone(), host_index, ..Summary::default() });
    summaries[0].packages.extend((0..10).map(|id| PackageOutcome {
        id,
        due_slot: f64::from(id) + 0.5,
        is_first: true,
        refine_ms: 100.0,
        guarantors: [[0, 1, 2]; 2],
        receipt_ms: Some(300.0),
        ..PackageOutcome::default()
    }));
    summaries
}

fn create_injection(index: u16, kind: FaultKind, [start, end]: [f64; 2]) -> Injection {
    let slots = SlotRange { start, end };
    Injection { node: index.into(), index, kind, slots, value: 0.0, awaits_signature: false }
}

/// Returns whether the check whose name starts with `name` passed, and its observed value.
fn evaluate_check(summaries: &[Summary], name: &str) -> (bool, Option<f64>) {
    let report = Report::new(summaries.to_vec()).unwrap();
    let check = report.checks.iter().find(|check| check.name.starts_with(name)).unwrap();
    (check.is_passed, check.observed)
}

#[test]
fn overloaded_packages_are_offered_but_not_eligible() {
    let mut summaries = create_summaries(
        "slots = [0, 10]\navailable_min = 0.8\n[[rollups.phases]]\nslots = [2, 5]\noverloaded = true",
    );
    summaries[0].packages[2..4].iter_mut().for_each(|package| package.receipt_ms = None);
    assert_eq!(evaluate_check(&summaries, "available_min"), (true, Some(0.8)));
    summaries[0].packages[4].receipt_ms = None;
    assert_eq!(evaluate_check(&summaries, "available_min"), (false, Some(0.7)));
    assert!(evaluate_check(&summaries, "invariant 6").0);
    assert_eq!(Report::new(summaries.into()).unwrap().classes[0].eligible_count, 7);
}

#[test]
fn bounds_count_a_missing_receipt_as_infinite_latency() {
    let mut summaries = create_summaries(
        "slots = [0, 10]\np99_ms = 200\nin_slot_min = 0.9\nstall_max = 1\navailable_max = 0.9",
    );
    assert_eq!(evaluate_check(&summaries, "p99_ms"), (true, Some(200.0)));
    assert_eq!(evaluate_check(&summaries, "available_max"), (false, Some(1.0)));
    assert!(evaluate_check(&summaries, "invariant 6").0);

    summaries[0].packages[3].receipt_ms = None;
    summaries[0].packages[4].receipt_ms = Some(1_001.0);
    assert_eq!(evaluate_check(&summaries, "p99_ms"), (false, Some(f64::INFINITY)));
    assert_eq!(evaluate_check(&summaries, "in_slot_min"), (false, Some(0.8)));
    assert_eq!(evaluate_check(&summaries, "stall_max"), (false, Some(2.0)));
    assert_eq!(evaluate_check(&summaries, "available_max"), (true, Some(0.9)));
    assert!(!evaluate_check(&summaries, "invariant 6").0);
    let text = Report::new(summaries.into()).unwrap().to_string();
    assert!(text.contains("slowest packages: [3, 4,") && text.ends_with("\np99_ms=inf"), "{text}");
}

#[test]
fn finality_counts_each_package_with_a_receipt() {
    let mut summaries = create_summaries("slots = [0, 10]\nfinal_p99_ms = 3000");
    summaries[0].packages[1..].iter_mut().for_each(|package| package.followed_ms = Some(2_500.0));
    assert_eq!(evaluate_check(&summaries, "final_p99_ms"), (false, Some(f64::INFINITY)));
    summaries[0].packages[0].receipt_ms = None;
    assert_eq!(evaluate_check(&summaries, "final_p99_ms"), (true, Some(2_500.0)));
}

#[test]
fn deadline_includes_refine_and_ineligible_packages() {
    let mut summaries =
        create_summaries("slots = [0, 10]\ndeadline_ms = 300\noffered_in_deadline_min = 0.95");
    assert_eq!(evaluate_check(&summaries, "offered_in_deadline_min"), (true, Some(1.0)));
    let package = &mut summaries[0].packages[3];
    (package.is_first, package.receipt_ms) = (false, Some(350.0));
    assert_eq!(evaluate_check(&summaries, "offered_in_deadline_min"), (false, Some(0.9)));
    let text = Report::new(summaries.into()).unwrap().to_string();
    assert!(text.contains("over 10 items with a p99 of 350 ms"), "{text}");
    assert!(text.ends_with("\noffered_p99_ms=350\np99_ms=200"), "{text}");
}

#[test]
fn plot_shows_each_offered_package_and_the_faults_of_all_hosts() {
    let mut summaries = create_summaries("slots = [0, 10]");
    summaries[0].packages[3].receipt_ms = None;
    summaries[0].packages[4].receipt_ms = Some(2_000.0);
    for (index, summary) in (0..).zip(&mut summaries) {
        summary.injections.push(create_injection(index, FaultKind::Crash, [3.0, 5.0]));
    }
    let svg = LatencyPlot::new(&MergedRun::new(summaries.into()).unwrap()).to_string();
    assert!(svg.contains("8 of 10 packages inside") && svg.contains("Crash of 2 validators"));
    // Each symbol occurs once more in the legend.
    assert_eq!(["h0", "m-3-3"].map(|symbol| svg.matches(symbol).count()), [10, 2]);
    assert!(!svg.contains("inf") && !svg.contains("NaN"), "{svg}");
}

#[test]
fn a_check_without_items_fails() {
    let summaries = create_summaries("slots = [20, 30]\nstall_max = 1\nrss_mb_max = 80");
    for name in ["stall_max", "rss_mb_max", "invariant 2"] {
        assert!(!evaluate_check(&summaries, name).0, "{name}");
    }
}

#[test]
fn faults_on_another_host_decide_eligibility() {
    let count_eligible = |injections: &[Injection]| {
        let mut summaries = create_summaries("slots = [0, 10]");
        summaries[1].injections = injections.to_vec();
        Report::new(summaries.into()).unwrap().classes[0].eligible_count
    };
    let [crash, pause, mute] = [(0, FaultKind::Crash), (4, FaultKind::Pause), (1, FaultKind::Mute)]
        .map(|(index, kind)| create_injection(index, kind, [3.0, 5.0]));
    assert_eq!(count_eligible(&[crash]), 10);
    assert_eq!(count_eligible(&[crash, mute]), 10);
    // The quorum is 5 of 6. The packages due at 2.5, 3.5 and 4.5 overlap the faults.
    assert_eq!(count_eligible(&[crash, pause]), 7);
}

#[test]
fn signatures_are_checked_across_hosts() {
    let mut summaries = create_summaries("slots = [0, 10]");
    let (package_hash, report_hash) = ([1; 32].into(), [2; 32].into());
    let signing_ranges = std::iter::once(0.0..5.0).collect();
    let observation = GuaranteeObservation {
        report_hash,
        package_hash,
        run_slot: 1.0,
        signer: 1,
        signing_ranges,
    };
    summaries[0].guarantees.push(observation);
    let signature =
        SignatureDeparture { validator: 1, run_slot: 4.9, package_hash: None, report_hash };
    let conflicting = SignatureDeparture {
        package_hash: Some(package_hash),
        report_hash: [3; 32].into(),
        ..signature
    };
    let mut check_signatures = |signatures: &[SignatureDeparture], injections: &[Injection]| {
        (summaries[1].signatures, summaries[1].injections) = (signatures.into(), injections.into());
        evaluate_check(&summaries, "invariant 1").0
    };
    assert!(check_signatures(std::slice::from_ref(&signature), &[]));
    assert!(!check_signatures(&[], &[]));
    assert!(!check_signatures(&[SignatureDeparture { run_slot: 5.2, ..signature }], &[]));
    let earlier = SignatureDeparture { run_slot: 1.0, ..signature };
    let both = [earlier, conflicting];
    assert!(!check_signatures(&both, &[]));
    assert!(check_signatures(&both, &[create_injection(1, FaultKind::WrongReport, [4.0, 5.0])]));
}

#[test]
fn a_report_needs_every_host_of_one_run() {
    let [first, mut second] = create_summaries("slots = [0, 10]");
    assert!(Report::new(vec![first.clone()]).is_err());
    assert!(Report::new(vec![first.clone(), first.clone()]).is_err());
    second.run.timebase.start_time += 1;
    assert!(Report::new(vec![first, second]).is_err());
}

#[test]
fn lost_share_and_load_cover_all_hosts_in_the_range_only() {
    let mut summaries = create_summaries("slots = [2, 4]\nlost_share_max = 0.02");
    assert!(!evaluate_check(&summaries, "lost_share_max").0);
    let create_usage = |(run_slot, lost_bytes)| {
        let usage = Usage {
            elapsed_us: 1_000_000,
            flush_count: lost_bytes,
            datagram_count: 1,
            sent_bytes: 1_000,
            lost_bytes,
            ..Usage::default()
        };
        (run_slot, usage)
    };
    summaries[0].slot_usage = [(1, 900), (2, 10), (3, 30), (4, 900)].map(create_usage).into();
    assert_eq!(evaluate_check(&summaries, "lost_share_max"), (true, Some(0.02)));
    summaries[1].slot_usage = [(3, 50)].map(create_usage).into();
    assert_eq!(evaluate_check(&summaries, "lost_share_max"), (false, Some(0.03)));
    assert_eq!(Report::new(summaries.into()).unwrap().validator_load.flushes, 30.0);
}

#[test]
fn rejection_is_false_if_a_hash_that_it_covers_is_guaranteed() {
    let [guaranteed, other] = [[1; 32].into(), [2; 32].into()];
    for (package_hash, is_true) in [(None, false), (Some(guaranteed), false), (Some(other), true)] {
        let rejection = Rejection { package_hash, message: String::new() };
        assert!(check_rejection(&rejection, []).is_ok());
        assert_eq!(check_rejection(&rejection, [guaranteed]).is_ok(), is_true, "{package_hash:?}");
    }
}

/// As [`create_summaries`], but the first package takes 1 s and has its guarantors' timelines.
fn create_traced_summaries() -> [Summary; 2] {
    let mut summaries = create_summaries("slots = [0, 10]");
    let (package, package_hash) = (&mut summaries[0].packages[0], [1; 32].into());
    (package.receipt_ms, package.receipt_hash) = (Some(1_000.0), Some(package_hash));
    package.signers = vec![0, 1];
    let stages =
        [("verified", 50_000), ("refined", 400_000), ("encoded", 70_000), ("signed", 5_000)];
    summaries[1].timelines.extend([(0, 0.875), (1, 1.0), (2, 1.125)].map(
        |(validator, refined_slot)| Timeline {
            validator,
            is_lead: validator == 0,
            package_hash,
            stages: stages.map(|(name, duration_us)| (name.into(), duration_us)).into(),
            computation: Some(Computation {
                refined_slot,
                refine_cpu_us: 150_000,
                encode_cpu_us: 60_000,
                refine_usage: Usage { shard_count: validator.into(), ..Usage::default() },
            }),
        },
    ));
    summaries
}

#[test]
fn phase_tables_compare_the_slowest_package_with_its_limit() {
    let mut summaries = create_traced_summaries();
    for summary in &mut summaries {
        let links = "[cluster]\nlink_mbit = 8\nregion_shares = [1]\nrtt_ms = [[40]]";
        summary.run.scenario_text = summary.run.scenario_text.replace("[cluster]", links);
    }
    let package = &mut summaries[0].packages[0];
    package.input_len = 25_000;
    package.custody = Some(Custody { shard_len: 0, expiry_slot: 100.0 });
    let text = PhaseTables::new(summaries.into()).unwrap().to_string();
    let words = Vec::from_iter(text.split_whitespace()).join(" ");
    for expected in [
        // Four trips of 20 ms, two uploads of 25 ms, and 100 ms of refine.
        "has the receipt 1000 1000 1000 1000 limit 230 230 230 230",
        "traced or not 300 300 1000 1000",
        "waiting for a CPU NaN 260.0",
        // Those of slots 0, 3, 4, 7 and 8.
        "due within 1 s of a rotation 44.4 100.0",
    ] {
        assert!(words.contains(expected), "{expected} is not in {text}");
    }
}

#[test]
fn critical_path_follows_the_later_signer_of_the_receipt() {
    let report = Report::new(create_traced_summaries().into()).unwrap();
    let [median, slowest] = &report.critical_paths[..] else { panic!("{report}") };
    assert_eq!((median.package_count, median.traced_count), (2, 0));
    assert_eq!((slowest.package_count, slowest.traced_count), (1, 1));
    assert_eq!((slowest.bundle_transfer_ms, slowest.shard_transfer_ms), (100.0, 425.0));
    assert_eq!((slowest.refine_cpu_ms, slowest.refine_wait_ms), (150.0, 250.0));
    assert_eq!((slowest.encode_cpu_ms, slowest.encode_wait_ms), (60.0, 10.0));
    assert_eq!((slowest.sign_ms, slowest.shards_during_refine), (5.0, 1.0));
    assert_eq!((report.p99_ms, report.classes[0].p99_minus_refine_cpu_ms), (900.0, 850.0));
}

#[test]
fn header_lists_the_mtu_first_and_equal_hardware_once() {
    let mut summaries = create_summaries("slots = [0, 10]");
    for (summary, setting) in summaries.iter_mut().zip(["link_mbit = 10", "mtu = 1452"]) {
        summary.settings.insert(setting.into());
        summary.host.cpu_enforcement = format!("host {}", summary.host_index);
    }
    let text = Report::new(summaries.into()).unwrap().to_string();
    assert!(text.contains("defaults: mtu = 1452, link_mbit = 10\n"), "{text}");
    assert_eq!(["hardware:", "CPU cap:"].map(|label| text.matches(label).count()), [1, 2]);
}

#[test]
fn ledger_must_have_one_block_per_height_and_certify_each_receipt() {
    let mut summaries = create_summaries("slots = [0, 10]\nin_slot_min = 1");
    let create_block = |hash| BlockObservation {
        height: 1,
        hash,
        round: 0,
        shape: Default::default(),
        run_slot: 0.0,
        certified: Vec::new(),
    };
    summaries.iter_mut().for_each(|summary| summary.blocks.push(create_block([1; 32])));
    summaries[0].packages[0].receipt_hash = Some([7; 32].into());
    assert!(!evaluate_check(&summaries, "invariant 7").0);
    summaries[0].packages[0].final_ms = Some(2_000.0);
    assert!(evaluate_check(&summaries, "invariant 7").0);
    summaries[1].blocks.push(create_block([2; 32]));
    assert!(!evaluate_check(&summaries, "invariant 7").0);
}

#[test]
fn restarted_validator_must_sign_and_assure_unless_another_fault_prevents_it() {
    let evaluate_restart = |synced_slot, assured_slot, paused: &[u16]| {
        let mut summaries = create_summaries("slots = [0, 10]\navailable_min = 1");
        let create_pause = |&index| create_injection(index, FaultKind::Pause, [2.0, 3.0]);
        summaries[1].injections.extend(paused.iter().map(create_pause));
        let restart = Restart { validator: 5, quorum_slot: Some(1.0), synced_slot, assured_slot };
        summaries[1].restarts.push(restart);
        let checks = Report::new(summaries.into()).unwrap().checks;
        checks.iter().find(|check| check.name.starts_with("restarted")).map(|check| check.is_passed)
    };
    // The first package after slot 3 has its receipt in slot 3.8.
    assert_eq!(evaluate_restart(Some(3.0), Some(5.7), &[]), Some(true));
    assert_eq!(evaluate_restart(Some(3.1), Some(5.7), &[]), Some(false));
    assert_eq!(evaluate_restart(Some(3.0), Some(5.9), &[]), Some(false));
    assert_eq!(evaluate_restart(None, None, &[0]), Some(false));
    assert_eq!(evaluate_restart(None, None, &[5]), None);
    assert_eq!(evaluate_restart(None, None, &[0, 1]), None);
}
