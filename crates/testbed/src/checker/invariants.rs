//! The invariants' verdicts: the hosts' local tallies, and the parts that span hosts.

use std::collections::BTreeMap;

use coreguard_protocol::{ValIndex, WorkReportHash, hex::to_hex};

use super::{Check, MergedRun, Tally, ledger::check_ledger};
use crate::{
    scenario::FaultKind,
    summary::{GuaranteeObservation, SignatureDeparture, Summary},
    tickets,
};

/// A guarantor reads its clock just before a signature leaves it, and the recorder just after.
const RECORDING_DELAY_MS: f64 = 100.0;

/// Returns the result of each invariant that applies to `run`.
pub fn check_invariants(run: &MergedRun) -> Vec<Check> {
    let mut tallies = run.records.tallies.clone();
    let mut checks = Vec::new();
    if run.scenario.rollups.iter().any(|class| class.count > 0) {
        check_signing_times(run, &mut tallies.guarantees);
        check_double_signing(run, &mut tallies.guarantees);
        check_rebuilds(run, &mut tallies.shards);
        checks.extend([
            Check::from_tally("invariant 1: guarantees and signatures", tallies.guarantees),
            Check::from_tally("invariant 2: shards and rebuilds", tallies.shards),
            Check::from_tally("invariant 3: recomputed reports", tallies.reports),
            Check::from_tally("invariant 5: receipts and rejections are true", tallies.receipts),
        ]);
        if run.scenario.faults.is_empty() {
            let name = "invariant 6: every eligible package has a receipt";
            checks.push(Check::from_tally(name, check_liveness(run)));
        }
    }
    if run.records.run.sample_groups.is_none() {
        checks.push(Check::from_tally(
            "invariant 7: one ledger certifies each receipt",
            check_ledger(run),
        ));
    }
    if run.scenario.tickets.is_some() {
        checks.push(tickets::check_delivery(run));
    }
    checks.sort_by(|left, right| left.name.cmp(&right.name));
    if run.scenario.followers > 0 {
        let name = "all followers return each package in one order";
        checks.push(Check::from_tally(name, tallies.followers));
    }
    checks.push(Check::from_tally("no validator exited unexpectedly", tallies.processes));
    checks
}

fn check_signing_times(run: &MergedRun, tally: &mut Tally) {
    let mut departures = BTreeMap::<(ValIndex, WorkReportHash), Vec<f64>>::new();
    for signature in &run.records.signatures {
        let key = (signature.validator, signature.report_hash);
        departures.entry(key).or_default().push(signature.run_slot);
    }
    let delay_slots = RECORDING_DELAY_MS / f64::from(run.scenario.cluster.slot_ms);
    for observation in &run.records.guarantees {
        let GuaranteeObservation { signer, report_hash, signing_ranges, .. } = observation;
        let slots = departures.get(&(*signer, *report_hash)).map_or(&[][..], Vec::as_slice);
        let is_allowed = |run_slot: &f64| {
            (signing_ranges.iter())
                .any(|range| (range.start..range.end + delay_slots).contains(run_slot))
        };
        let result = slots.iter().any(is_allowed).then_some(()).ok_or_else(|| {
            format!(
                "validator {signer} sent its signature on report {} in slots {slots:.3?}, but may \
                 do so only in {signing_ranges:?}",
                to_hex(report_hash)
            )
        });
        tally.record(observation.run_slot, result);
    }
}

fn check_double_signing(run: &MergedRun, tally: &mut Tally) {
    let Summary { signatures, guarantees, .. } = &run.records;
    let packages_by_report: BTreeMap<_, _> = (signatures.iter())
        .filter_map(|signature| Some((signature.report_hash, signature.package_hash?)))
        .chain(
            guarantees
                .iter()
                .map(|observation| (observation.report_hash, observation.package_hash)),
        )
        .collect();
    // Each validator's signatures are in the order in which they left it.
    let mut first_signatures = BTreeMap::new();
    for signature in signatures {
        let SignatureDeparture { validator, run_slot, report_hash, .. } = *signature;
        let Some(package_hash) = packages_by_report.get(&report_hash) else { continue };
        if run.list_faulted(run_slot, |kind| kind == FaultKind::WrongReport).contains(&validator) {
            continue;
        }
        let first = *first_signatures.entry((validator, package_hash)).or_insert(signature);
        let result = (first.report_hash == report_hash).then_some(()).ok_or_else(|| {
            format!(
                "validator {validator} signed report {} for package {}, after report {} in slot \
                 {:.3}",
                to_hex(&report_hash),
                to_hex(package_hash),
                to_hex(&first.report_hash),
                first.run_slot
            )
        });
        tally.record(run_slot, result);
    }
}

/// Successful reads were compared with the expected bytes on their own hosts.
fn check_rebuilds(run: &MergedRun, tally: &mut Tally) {
    let parameters = run.scenario.get_parameters(0);
    let tolerated_count = parameters.quorum() - parameters.recovery_threshold();
    let loses_shards = |kind: FaultKind| {
        use FaultKind::{CorruptDisk, CorruptReplies, Mute};
        !kind.is_reachable() || matches!(kind, CorruptDisk | CorruptReplies | Mute)
    };
    for read in &run.records.reads {
        if let Err(error) = &read.result
            && run.list_faulted(read.due_slot, loses_shards).len() <= tolerated_count
        {
            let message = format!("package {} could not be rebuilt: {error}", read.package_id);
            tally.record(read.due_slot, Err(message));
        }
    }
}

fn check_liveness(run: &MergedRun) -> Tally {
    let mut tally = Tally::default();
    for package in run.records.packages.iter().filter(|package| run.is_eligible(package)) {
        let result = package.receipt_ms.map(drop).ok_or_else(|| {
            format!("package {} got no receipt; its events: {:?}", package.id, package.events)
        });
        tally.record(package.due_slot, result);
    }
    tally
}
