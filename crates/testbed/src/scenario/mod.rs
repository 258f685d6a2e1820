//! Scenario files: one TOML file describes one run. Its keys are the fields of [`Scenario`].

mod dist;
mod faults;
mod rollups;
#[cfg(test)]
pub(crate) mod tests;
mod validation;

use coreguard_node::ImportPath;
use coreguard_protocol::{CoreIndex, Parameters, Seed, Slot, ValIndex, codec::Encode};
use coreguard_refine::BuilderAuthorizer;
pub use dist::{Dist, SlotRange};
pub use faults::{Fault, FaultKind, Pick, Trigger};
use rand::{SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
pub use rollups::{Defect, ImportPick, ImportRef, Load, ProgramKind, Resend, RollupClass};
use serde::{Deserialize, Serialize};

/// Why a scenario file is invalid.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum ScenarioError {
    #[error(transparent)]
    Toml(#[from] toml::de::Error),
    #[error("{0}")]
    Value(String),
}

/// A validated scenario.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs)]
pub struct Scenario {
    pub name: String,
    #[serde(default)]
    pub purpose: String,
    pub seed: u64,
    /// The length of the run.
    pub slots: f64,
    #[serde(default)]
    pub hardware: Hardware,
    pub vms: Option<usize>,
    pub cluster: ClusterSpec,
    #[serde(default)]
    pub rollups: Vec<RollupClass>,
    pub tickets: Option<Tickets>,
    #[serde(default)]
    pub faults: Vec<Fault>,
    #[serde(default)]
    pub reads: Vec<Reads>,
    #[serde(default)]
    pub expect: Vec<Expectation>,
    /// The followers of the final order on each host, each of one core. They have no link profile.
    /// The run fails unless each returns all packages of its core, in one order.
    #[serde(default)]
    pub followers: usize,
    /// The file's `slot_ms`, if it is overridden.
    #[serde(skip)]
    written_slot_ms: Option<u32>,
}

/// Departures from a scenario, for experiments. The report names them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, clap::Args)]
pub struct Overrides {
    /// Replaces the slot length; offsets within a slot scale with it
    #[arg(long, value_name = "MS")]
    pub slot_ms: Option<u32>,
    /// Replaces the run length, and drops the faults, reads and expectations that start later
    #[arg(long, value_name = "COUNT")]
    pub slots: Option<f64>,
    /// Checks only the invariants, and not the bounds of `[[expect]]` and `[[reads]]`
    #[arg(long)]
    #[serde(default)]
    pub invariants_only: bool,
}

/// The machines that a scenario needs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Hardware {
    /// One machine is enough.
    #[default]
    Host,
    /// It needs `vms` machines.
    Cluster,
}

/// `[cluster]`: the validators and their links.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs)]
pub struct ClusterSpec {
    pub validators: ValIndex,
    pub slot_ms: u32,
    pub rotation_slots: Slot,
    pub epoch_slots: Slot,
    pub retention_slots: Slot,
    /// The CPUs of each validator, enforced by affinity.
    pub cpu_cores: Option<f64>,
    /// The rate of each validator's and builder's link, in each direction.
    pub link_mbit: Option<f64>,
    /// Each validator's setting of that name.
    pub cache_mib: Option<u32>,
    /// The ledger's interval: by default 1,000, or `slot_ms` if more than 16 validators share each
    /// CPU.
    pub block_ms: Option<u32>,
    /// With `bytes_per_slot`, each core's admission budget. The defaults are those of a new
    /// network.
    pub packages_per_slot: Option<u32>,
    pub bytes_per_slot: Option<u32>,
    /// `any`, or `shards` to fetch every import from assurers.
    #[serde(default)]
    pub import_path: ImportPath,
    /// The fraction of participants in each region. Empty without regions.
    #[serde(default)]
    pub region_shares: Vec<f64>,
    /// One row and one column per region, or empty.
    #[serde(default)]
    pub rtt_ms: Vec<Vec<f64>>,
    /// The packet loss between regions.
    #[serde(default)]
    pub loss: f64,
    /// The largest random extra delay of a datagram.
    #[serde(default)]
    pub jitter_ms: f64,
    /// Supported on one host only.
    pub bottleneck: Option<BottleneckSpec>,
}

/// Each `validators` consecutive indices also share one link of `mbit` Mbit/s in each direction.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs)]
pub struct BottleneckSpec {
    pub validators: ValIndex,
    pub mbit: f64,
}

/// `[tickets]`: the lottery, repeated in each epoch.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs)]
pub struct Tickets {
    /// The tickets that each validator makes per epoch.
    pub per_validator: u8,
    /// The slot of the epoch in which each is submitted.
    pub submit_slot: Dist,
    /// Each ticket's probability of an extra, invalid submission. The next two are analogous.
    #[serde(default)]
    pub invalid_share: f64,
    #[serde(default)]
    pub duplicate_share: f64,
    #[serde(default)]
    pub late_share: f64,
}

/// `[[reads]]`: an outside client that rebuilds data from shards.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs)]
pub struct Reads {
    pub slots: SlotRange,
    pub per_slot: f64,
    pub what: ReadKind,
    /// Empty for every class.
    #[serde(default)]
    pub classes: Vec<String>,
    /// The age in slots of the package to read. The nearest available package is taken.
    pub age: Option<Dist>,
    /// The slots of the packages to read, in place of `age`.
    pub written: Option<SlotRange>,
    /// Bounds the reads' latency. Every read must succeed.
    pub p99_ms: Option<f64>,
}

/// What one read rebuilds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReadKind {
    /// The bundle.
    Bundle,
    /// One exported segment.
    Segment,
    /// The bundle and every exported segment.
    Everything,
}

/// `[[expect]]`: bounds on the packages due in `slots`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs)]
pub struct Expectation {
    pub slots: SlotRange,
    /// Empty for every class.
    #[serde(default)]
    pub classes: Vec<String>,
    /// Bounds the latency minus `refine_ms`, over eligible packages, by nearest rank.
    pub p99_ms: Option<f64>,
    /// Bounds the fraction of eligible packages with a latency of at most `slot_ms`.
    pub in_slot_min: Option<f64>,
    /// The same, of all valid packages.
    pub offered_in_slot_min: Option<f64>,
    pub deadline_ms: Option<f64>,
    /// Bounds the fraction of all valid packages with a latency of at most `deadline_ms`.
    pub offered_in_deadline_min: Option<f64>,
    /// Bounds the consecutive eligible packages of one rollup with a latency above `slot_ms`.
    pub stall_max: Option<f64>,
    /// With `available_max`, bounds the fraction of all packages that get a receipt.
    pub available_min: Option<f64>,
    pub available_max: Option<f64>,
    /// Bounds the time from the due time until a follower of all cores has verified the
    /// certification, over all packages with a receipt. Each host then runs one such follower.
    pub final_p99_ms: Option<f64>,
    pub holders_slot: Option<f64>,
    /// Bounds the validators whose disks have a shard at `holders_slot`, for each package with a
    /// receipt.
    pub holders_min: Option<ValIndex>,
    /// Bounds the ticket forwards in the busiest slot, over the forwarding window's mean.
    pub ticket_peak_max: Option<f64>,
    /// Bounds the bytes that validators declared lost, over all that they sent.
    pub lost_share_max: Option<f64>,
    /// Bounds the mean resident memory per validator at its peak, in millions of bytes.
    pub rss_mb_max: Option<f64>,
    /// Bounds the bytes on running validators' disks at the end of the range, over their shards of
    /// available packages inside retention.
    pub disk_ratio_max: Option<f64>,
}

/// One rollup. Its position in [`Scenario::list_rollups`] identifies it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rollup {
    /// The index of its class in [`Scenario::rollups`].
    pub class: usize,
    /// The core that no other rollup has as its first choice.
    pub core: CoreIndex,
    /// The other cores that authorize it.
    pub fallback_cores: Vec<CoreIndex>,
    /// The seed of its builder's key.
    pub key_seed: [u8; 32],
}

impl Rollup {
    /// Iterates over its builder's authorizers: one per core that accepts it.
    pub fn list_authorizers(&self) -> impl Iterator<Item = BuilderAuthorizer> {
        let builder = Seed::from(self.key_seed).derive_signing_key().public();
        let cores = [&self.core].into_iter().chain(&self.fallback_cores);
        cores.map(move |&core| BuilderAuthorizer { core, builder })
    }
}

impl Scenario {
    /// Parses and validates the text of a scenario file.
    pub fn parse(text: &str) -> Result<Self, ScenarioError> {
        let scenario: Self = toml::from_str(text)?;
        scenario.validate().map_err(ScenarioError::Value)?;
        Ok(scenario)
    }

    /// Returns the scenario with `overrides` applied.
    pub fn apply_overrides(mut self, overrides: &Overrides) -> Result<Self, ScenarioError> {
        if let Some(slot_ms) = overrides.slot_ms {
            self.written_slot_ms = Some(std::mem::replace(&mut self.cluster.slot_ms, slot_ms));
        }
        if let Some(slots) = overrides.slots {
            self.slots = slots;
            self.faults.retain(|fault| fault.slots.start < slots);
            self.reads.retain(|reads| reads.slots.start < slots);
            self.expect.retain(|expectation| expectation.slots.start < slots);
            for expectation in &mut self.expect {
                if expectation.holders_slot.take_if(|run_slot| *run_slot > slots).is_some() {
                    expectation.holders_min = None;
                }
            }
        }
        self.validate().map_err(ScenarioError::Value)?;
        Ok(self)
    }

    /// Returns the slot length that `offset_ms` and `interval_ms` refer to.
    pub fn get_written_slot_ms(&self) -> f64 {
        self.written_slot_ms.unwrap_or(self.cluster.slot_ms).into()
    }

    /// Derives 32 bytes from the seed, distinct for each `purpose`, such as `("faults", 2u32)`.
    pub fn derive_seed(&self, purpose: impl Encode) -> [u8; 32] {
        blake3::hash(&(self.seed, purpose).encode()).into()
    }

    /// Returns a generator that depends on the seed and `purpose` only.
    pub fn derive_rng(&self, purpose: impl Encode) -> ChaCha8Rng {
        ChaCha8Rng::from_seed(self.derive_seed(purpose))
    }

    /// Returns the network's parameters.
    pub fn get_parameters(&self, genesis_time_ms: u64) -> Parameters {
        Parameters {
            validator_count: self.cluster.validators,
            genesis_time_ms,
            slot_ms: self.cluster.slot_ms,
            rotation_slots: self.cluster.rotation_slots,
            epoch_slots: self.cluster.epoch_slots,
            retention_slots: self.cluster.retention_slots,
            tickets_per_validator: self.tickets.as_ref().map_or(0, |table| table.per_validator),
            is_development: true,
        }
    }

    /// Returns the index of the class called `name`.
    pub fn find_class(&self, name: &str) -> Option<usize> {
        self.rollups.iter().position(|class| class.name == name)
    }

    /// Returns the indices of the classes in `names`, or of all classes if `names` is empty.
    pub fn select_classes(&self, names: &[String]) -> Vec<usize> {
        (0..self.rollups.len())
            .filter(|&class| names.is_empty() || names.contains(&self.rollups[class].name))
            .collect()
    }

    /// Returns every rollup, class by class.
    pub fn list_rollups(&self) -> Vec<Rollup> {
        let mut rng = self.derive_rng("cores");
        let mut cores: Vec<CoreIndex> = (0..self.get_parameters(0).core_count()).collect();
        cores.shuffle(&mut rng);
        let classes =
            self.rollups.iter().enumerate().flat_map(|(index, class)| vec![index; class.count]);
        (classes.zip(&cores))
            .map(|(class, &core)| {
                let mut fallback_cores = cores.clone();
                fallback_cores.retain(|&other| other != core);
                fallback_cores.shuffle(&mut rng);
                fallback_cores.truncate(self.rollups[class].max_fallback_cores());
                Rollup { class, core, fallback_cores, key_seed: self.derive_seed(("key", core)) }
            })
            .collect()
    }
}
