//! What one host knows after a run and its local checks. Reports are made from summaries alone.
//!
//! Points in time are fractional slots of the run, so summaries of different hosts compare.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::{Add, Range},
};

use coreguard_protocol::{Group, ValIndex, WorkPackageHash, WorkReportHash, hex::Hex};
use serde::{Deserialize, Serialize};
use serde_with::serde_as;

use crate::{
    checker::{BlockObservation, Restart, Tally, Violation},
    faults::Injection,
    history::{DiskSample, HolderSample, NamedValue, ResourceSample},
    scenario::{Defect, Overrides},
    tickets::TicketSummary,
    timebase::Timebase,
    usage::{SlotUsage, Usage},
};

/// One host's share of a run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Summary {
    pub run: RunIdentity,
    pub host_index: usize,
    pub host: HostDescription,
    pub packages: Vec<PackageOutcome>,
    pub reads: Vec<ReadOutcome>,
    /// The signatures in the guarantees that this host saw.
    pub guarantees: Vec<GuaranteeObservation>,
    /// Report signatures that left this host's validators.
    pub signatures: Vec<SignatureDeparture>,
    pub timelines: Vec<Timeline>,
    /// The distinct blocks of this host's validators.
    pub blocks: Vec<BlockObservation>,
    /// The processes of this host's validators, except the first of each.
    #[serde(default)]
    pub restarts: Vec<Restart>,
    /// Totals over this host's validators and builders.
    pub counters: BTreeMap<String, u64>,
    pub slot_usage: SlotUsage,
    /// The validators' settings that differ from those of `coreguard node`, as `key = value`.
    pub settings: BTreeSet<String>,
    /// The faults of this host's validators, as they were applied.
    pub injections: Vec<Injection>,
    pub samples: Vec<ResourceSample>,
    pub disk_samples: Vec<DiskSample>,
    pub holder_samples: Vec<HolderSample>,
    pub tallies: LocalTallies,
    pub tickets: TicketSummary,
}

/// What all hosts of one run have in common.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct RunIdentity {
    pub scenario_text: String,
    pub overrides: Overrides,
    pub is_hedging_enabled: bool,
    pub sample_groups: Option<usize>,
    pub timebase: Timebase,
    pub host_count: usize,
}

/// Where and how a share ran.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct HostDescription {
    pub hardware: String,
    pub commit: String,
    pub block_ms: String,
    pub cpu_enforcement: String,
    pub link_enforcement: String,
}

/// The results of the checks that need one host's records only.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LocalTallies {
    /// Invariant 1: signers and signatures of each guarantee.
    pub guarantees: Tally,
    /// Invariant 2: shards on disks and bytes read.
    pub shards: Tally,
    /// Invariant 3: recomputed reports.
    pub reports: Tally,
    /// Invariant 5: what builders were told.
    pub receipts: Tally,
    /// Validator processes that ended without a fault.
    pub processes: Tally,
    /// The packages and the order that each of the scenario's `followers` has returned.
    #[serde(default)]
    pub followers: Tally,
}

/// What a builder offered and got.
#[serde_as]
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PackageOutcome {
    /// The package's position in the plan.
    pub id: u32,
    /// The rollup's position in `Scenario::list_rollups`.
    pub rollup: usize,
    /// When it was due.
    pub due_slot: f64,
    /// Whether it is its rollup's first in that slot.
    pub is_first: bool,
    /// Why it is invalid.
    pub defect: Option<Defect>,
    /// The CPU time that refine needs.
    pub refine_ms: f64,
    /// The length of payload and extrinsics.
    pub input_len: usize,
    /// The number of imported segments.
    pub import_count: usize,
    /// The number of exported segments.
    pub export_count: usize,
    /// The core's guarantors in the slot in which it was due, and in the next.
    pub guarantors: [Group; 2],
    /// Every hash under which it was sent: more than one with fallback cores or a new anchor.
    #[serde_as(as = "Vec<Hex>")]
    pub package_hashes: Vec<WorkPackageHash>,
    /// From the due time to the first verified guarantee.
    pub guarantee_ms: Option<f64>,
    /// From the due time to the verified receipt.
    pub receipt_ms: Option<f64>,
    /// From the due time until a validator of this host had the block that certifies it.
    pub final_ms: Option<f64>,
    /// From the due time until a follower had verified that block, if the scenario has `final_p99_ms`.
    pub followed_ms: Option<f64>,
    /// The hash under which it got its receipt.
    #[serde_as(as = "Option<Hex>")]
    pub receipt_hash: Option<WorkPackageHash>,
    /// The signers of the guarantee in its receipt.
    pub signers: Vec<ValIndex>,
    /// What each validator stores of it, if it has a receipt.
    pub custody: Option<Custody>,
    /// The builder's log: milliseconds after the due time, and an event.
    pub events: Vec<(f32, String)>,
}

/// One validator's share of an available package.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Custody {
    /// The length of its bundle shard and segment shards.
    pub shard_len: usize,
    /// When retention ends.
    pub expiry_slot: f64,
}

/// One read by an outside client.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadOutcome {
    /// The index of its `[[reads]]` table.
    pub table: usize,
    /// When it was due.
    pub due_slot: f64,
    /// The package that it read.
    pub package_id: u32,
    /// From the due time to the verified bytes, or why there were none.
    pub result: Result<f64, String>,
}

/// One signature of a guarantee that verifies.
#[serde_as]
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct GuaranteeObservation {
    #[serde_as(as = "Hex")]
    pub report_hash: WorkReportHash,
    #[serde_as(as = "Hex")]
    pub package_hash: WorkPackageHash,
    pub run_slot: f64,
    pub signer: ValIndex,
    /// When the signer was assigned to the report's core, or one slot past that.
    pub signing_ranges: Vec<Range<f64>>,
}

/// A report signature that left a validator.
#[serde_as]
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct SignatureDeparture {
    pub validator: ValIndex,
    pub run_slot: f64,
    /// A reply to a shared bundle does not name the package.
    #[serde_as(as = "Option<Hex>")]
    pub package_hash: Option<WorkPackageHash>,
    #[serde_as(as = "Hex")]
    pub report_hash: WorkReportHash,
}

/// The microseconds that one package spent in each stage at one guarantor.
#[serde_as]
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Timeline {
    pub validator: ValIndex,
    pub is_lead: bool,
    #[serde_as(as = "Hex")]
    pub package_hash: WorkPackageHash,
    pub stages: Vec<NamedValue>,
    /// Present if the guarantor refined the package.
    pub computation: Option<Computation>,
}

/// One guarantor's refine and encoding of one package.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Computation {
    /// When refine ended. Unlike the node's own times, it is not subject to `clock_skew`.
    pub refined_slot: f64,
    /// The CPU time of refine.
    pub refine_cpu_us: u64,
    /// The CPU time of erasure coding.
    pub encode_cpu_us: u64,
    /// What the whole process used during refine.
    pub refine_usage: Usage,
}

impl Timeline {
    /// Returns the time from admission to the end of `stage`, if the package reached it.
    pub fn get_elapsed_ms(&self, stage: &str) -> Option<f64> {
        let last = self.stages.iter().position(|(name, _)| name == stage)?;
        let durations_us = self.stages[..=last].iter().map(|(_, duration_us)| duration_us);
        Some(durations_us.sum::<u64>() as f64 / 1e3)
    }
}

impl LocalTallies {
    /// Returns the earliest violation.
    pub fn find_first_violation(&self) -> Option<&Violation> {
        [
            &self.guarantees,
            &self.shards,
            &self.reports,
            &self.receipts,
            &self.processes,
            &self.followers,
        ]
        .into_iter()
        .filter_map(|tally| tally.violations.first())
        .min_by(|left, right| left.run_slot.total_cmp(&right.run_slot))
    }
}

impl Add for LocalTallies {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            guarantees: self.guarantees + other.guarantees,
            shards: self.shards + other.shards,
            followers: self.followers + other.followers,
            reports: self.reports + other.reports,
            receipts: self.receipts + other.receipts,
            processes: self.processes + other.processes,
        }
    }
}

/// Adds each of `values` to the counter of its name.
pub fn add_counters(
    totals: &mut BTreeMap<String, u64>,
    values: impl IntoIterator<Item = NamedValue>,
) {
    for (name, value) in values {
        *totals.entry(name).or_default() += value;
    }
}

impl PackageOutcome {
    /// Returns the time to the receipt, which is infinite if the builder gave up.
    pub fn latency_ms(&self) -> f64 {
        self.receipt_ms.unwrap_or(f64::INFINITY)
    }

    /// Returns the latency without the time that refine needs.
    pub fn overhead_ms(&self) -> f64 {
        self.latency_ms() - self.refine_ms
    }
}
