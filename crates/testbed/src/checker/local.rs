//! The checks that one host makes on its own records, after its validators have stopped.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    ops::Range,
};

use coreguard_protocol::{
    ChainView, Hash, ReportGuarantee, Slot, ValIndex, VerifiedGuarantee, codec::Encode, hex::to_hex,
};
use jam_std_common::hash_raw;
use rayon::prelude::*;

use super::{Tally, disks::DiskChecker, packages::check_package};
use crate::{
    cluster::Layout,
    faults::FaultPlan,
    summary::{GuaranteeObservation, LocalTallies},
    timebase::Timestamp,
    workload::ClientHistory,
};

/// Checks the disks, and every guarantee, receipt and read that this host saw. `sent_guarantees`
/// left its validators, which stopped at `end_time`.
pub fn check_host(
    layout: &Layout,
    plan: &FaultPlan,
    clients: &ClientHistory,
    sent_guarantees: Vec<ReportGuarantee>,
    end_time: Timestamp,
) -> anyhow::Result<(LocalTallies, Vec<GuaranteeObservation>)> {
    let mut tallies = LocalTallies { followers: clients.followers.clone(), ..Default::default() };
    let reported = clients.packages.iter().flat_map(|record| &record.guarantees);
    let seen = reported.map(|guarantee| guarantee.guarantee().clone()).chain(sent_guarantees);
    let mut verifier = GuaranteeVerifier::default();
    verifier.verify_new(layout, seen);
    let stored_guarantees;
    (tallies.shards, stored_guarantees) =
        DiskChecker::new(layout, end_time, &verifier.guarantees).run(plan)?;

    // Every host holds every guarantee, so each checks those of its own rollups.
    let local_authorizers = list_local_authorizers(layout);
    let is_local = |guarantee: &&VerifiedGuarantee| {
        local_authorizers.contains(&guarantee.report().authorizer_hash.0)
    };
    let stored = stored_guarantees.iter().filter(is_local);
    verifier.verify_new(layout, stored.map(|guarantee| guarantee.guarantee().clone()));
    tallies.guarantees = verifier.tally;

    let mut guarantees_by_payload: HashMap<Hash, Vec<VerifiedGuarantee>> =
        (clients.packages.iter())
            .map(|record| (hash_raw(&record.content.get_payload()), Vec::new()))
            .collect();
    for guarantee in verifier.guarantees.iter().filter(is_local) {
        let digest = guarantee.report().results.first();
        match digest.and_then(|digest| guarantees_by_payload.get_mut(&digest.payload_hash.0)) {
            Some(guarantees) => guarantees.push(guarantee.clone()),
            None => {
                let hash = to_hex(&guarantee.report_hash());
                let message =
                    format!("report {hash} is guaranteed, but no builder sent its payload");
                tallies.reports.record(layout.timebase.to_run_slot(guarantee.slot()), Err(message));
            }
        }
    }
    let package_tallies = clients.packages.par_iter().with_max_len(1).map(|record| {
        let guarantees = &guarantees_by_payload[&hash_raw(&record.content.get_payload())];
        let reads =
            clients.reads.iter().filter(|read| read.outcome.package_id == record.outcome.id);
        let parent = record.content.parent.as_ref();
        let parents =
            parent.map_or(&[][..], |parent| &guarantees_by_payload[&hash_raw(&parent.payload)]);
        check_package(layout, record, guarantees, parents, &reads.collect::<Vec<_>>())
    });
    tallies = tallies + package_tallies.reduce(LocalTallies::default, |total, other| total + other);

    // Guarantees of one report differ in their signers, but a signer need be checked only once.
    let mut observations = BTreeMap::new();
    for guarantee in &verifier.guarantees {
        for signer in guarantee.signers() {
            observations.entry((guarantee.report_hash(), signer)).or_insert_with(|| {
                GuaranteeObservation {
                    report_hash: guarantee.report_hash(),
                    package_hash: guarantee.package_hash(),
                    run_slot: layout.timebase.to_run_slot(guarantee.slot()),
                    signer,
                    signing_ranges: list_signing_ranges(layout, guarantee, signer),
                }
            });
        }
    }
    Ok((tallies, observations.into_values().collect()))
}

/// Verifies each distinct guarantee once.
#[derive(Default)]
struct GuaranteeVerifier {
    seen_encodings: HashSet<Vec<u8>>,
    guarantees: Vec<VerifiedGuarantee>,
    tally: Tally,
}

impl GuaranteeVerifier {
    fn verify_new(&mut self, layout: &Layout, guarantees: impl Iterator<Item = ReportGuarantee>) {
        let new: Vec<_> =
            guarantees.filter(|guarantee| self.seen_encodings.insert(guarantee.encode())).collect();
        let results: Vec<_> = (new.par_iter())
            .map(|guarantee| VerifiedGuarantee::verify(&*layout.schedule, guarantee.clone()))
            .collect();
        for (guarantee, result) in new.iter().zip(results) {
            let result = result.map(|verified| self.guarantees.push(verified)).map_err(|error| {
                format!("a guarantee of report {}: {error}", to_hex(&guarantee.report.hash()))
            });
            self.tally.record(layout.timebase.to_run_slot(guarantee.slot), result);
        }
    }
}

fn list_local_authorizers(layout: &Layout) -> HashSet<Hash> {
    (layout.rollups.iter().enumerate())
        .filter(|&(index, _)| layout.is_local_rollup(index))
        .flat_map(|(_, rollup)| rollup.list_authorizers())
        .map(|authorizer| authorizer.hash().0)
        .collect()
}

/// Returns the rotations of the signing window in which `signer` is assigned to the guarantee's
/// core, each extended by one slot.
fn list_signing_ranges(
    layout: &Layout,
    guarantee: &VerifiedGuarantee,
    signer: ValIndex,
) -> Vec<Range<f64>> {
    let (schedule, timebase) = (&layout.schedule, layout.timebase);
    let is_assigned = |&slot: &Slot| {
        let epoch = schedule.get_epoch_at(slot);
        let group = epoch.and_then(|epoch| epoch.get_guarantors(guarantee.core(), slot));
        group.is_some_and(|group| group.contains(&signer))
    };
    let window = schedule.parameters().get_signing_window(guarantee.anchor_slot());
    let mut ranges: Vec<_> = (window.filter(is_assigned))
        .map(|slot| schedule.parameters().get_rotation(slot))
        .map(|slots| timebase.to_run_slot(slots.start)..timebase.to_run_slot(slots.end) + 1.0)
        .collect();
    ranges.dedup();
    ranges
}
