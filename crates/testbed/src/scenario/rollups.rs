//! `[[rollups]]`: classes of rollups and the load that each offers.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_with::{OneOrMany, serde_as};
use toml::Table;

use super::{Dist, SlotRange};

/// `count` rollups that offer the same load.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "ClassTable")]
pub struct RollupClass {
    /// What other tables call the class.
    pub name: String,
    /// The number of rollups.
    pub count: usize,
    /// The load from each slot at which the set of active phases changes, in ascending order.
    loads: Vec<(f64, Load)>,
}

#[derive(Deserialize)]
struct ClassTable {
    name: String,
    count: usize,
    #[serde(default)]
    phases: Vec<PhaseTable>,
    #[serde(flatten)]
    keys: Table,
}

#[derive(Deserialize)]
struct PhaseTable {
    slots: SlotRange,
    #[serde(flatten)]
    keys: Table,
}

impl TryFrom<ClassTable> for RollupClass {
    type Error = String;

    fn try_from(ClassTable { name, count, phases, keys }: ClassTable) -> Result<Self, String> {
        let mut boundaries: Vec<f64> =
            phases.iter().flat_map(|phase| <[f64; 2]>::from(phase.slots)).chain([0.0]).collect();
        boundaries.sort_by(f64::total_cmp);
        let parse_load = |run_slot: f64| {
            let mut keys = keys.clone();
            for phase in phases.iter().filter(|phase| phase.slots.contains(run_slot)) {
                keys.extend(phase.keys.clone());
            }
            let load = keys.try_into().map_err(|error| format!("rollups `{name}`: {error}"))?;
            Ok((run_slot, load))
        };
        let loads = boundaries.into_iter().map(parse_load).collect::<Result<_, String>>()?;
        Ok(Self { name, count, loads })
    }
}

impl RollupClass {
    /// Returns the load at `run_slot`. Where phases overlap, the later one overrides the earlier.
    pub fn get_load(&self, run_slot: f64) -> &Load {
        let started_count = self.loads.partition_point(|(start, _)| *start <= run_slot);
        &self.loads[started_count.saturating_sub(1)].1
    }

    /// Iterates over the loads of all phases.
    pub fn iterate_loads(&self) -> impl Iterator<Item = &Load> {
        self.loads.iter().map(|(_, load)| load)
    }

    /// Returns the number of fallback cores on which each rollup must be authorized.
    pub fn max_fallback_cores(&self) -> usize {
        self.iterate_loads().map(|load| load.fallback_cores).max().unwrap_or(0)
    }
}

/// The keys of a class that a phase may override. `Load::default` has their defaults.
#[serde_as]
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
#[allow(missing_docs)]
pub struct Load {
    /// The length of the payload and the extrinsics.
    pub bytes: Dist,
    /// The number of imported segments.
    pub imports: Dist,
    /// The number of exported segments.
    pub exports: Dist,
    pub program: ProgramKind,
    /// The CPU time of refine.
    pub refine_ms: Dist,
    /// When in its slot a package is due.
    pub offset_ms: Dist,
    /// The mean number of packages per slot.
    pub per_slot: f64,
    /// The period at which packages are due, from a random phase per rollup. It replaces `per_slot`
    /// and `offset_ms`.
    pub interval_ms: Option<f64>,
    /// Whether the packages ask for more than their guarantors can compute. They are not eligible.
    /// In a sample, stand-ins finish only the share of them that the real groups do.
    #[serde(rename = "overloaded")]
    pub is_overloaded: bool,
    /// Class names, `self` or `any`.
    #[serde_as(as = "OneOrMany<_>")]
    pub import_from: Vec<String>,
    /// The preferred age of an exporter, in slots.
    pub import_age: Dist,
    /// The number of exporting packages.
    pub import_sources: Dist,
    pub import_pick: ImportPick,
    /// The exponent of `import_pick = "zipf"`.
    pub import_zipf: f64,
    pub import_ref: ImportRef,
    /// Whether each package imports `imports` segments of its predecessor, through a
    /// `ChainSubmitter`. It replaces the other `import_` keys. A package's latency ends when it and
    /// all its ancestors have receipts.
    #[serde(rename = "import_parent")]
    pub is_chained: bool,
    /// Whether the builder computes each report too, as the client does by default.
    #[serde(rename = "report_check")]
    pub has_report_check: bool,
    /// The number of other cores that authorize the rollup. A receipt from any of them counts.
    pub fallback_cores: usize,
    /// The probability of each defect.
    pub invalid: BTreeMap<Defect, f64>,
    /// The probability of each kind of repeated submission.
    pub resend: BTreeMap<Resend, f64>,
}

impl Load {
    /// Returns the mean number of packages in a slot of `slot_ms`.
    pub fn get_packages_per_slot(&self, slot_ms: f64) -> f64 {
        self.interval_ms.map_or(self.per_slot, |interval_ms| slot_ms / interval_ms)
    }
}

impl Default for Load {
    fn default() -> Self {
        Self {
            bytes: Dist::default(),
            imports: Dist::default(),
            exports: Dist::default(),
            program: ProgramKind::Native,
            refine_ms: Dist::default(),
            offset_ms: Dist::default(),
            per_slot: 1.0,
            interval_ms: None,
            is_overloaded: false,
            import_from: vec!["self".into()],
            import_age: Dist::Constant(1.0),
            import_sources: Dist::Constant(1.0),
            import_pick: ImportPick::Contiguous,
            import_zipf: 1.0,
            import_ref: ImportRef::Root,
            is_chained: false,
            has_report_check: false,
            fallback_cores: 0,
            invalid: Default::default(),
            resend: Default::default(),
        }
    }
}

/// Which form of the stand-in program a rollup runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ProgramKind {
    /// The built-in `compute`.
    Native,
    /// `programs/compute`.
    Pvm,
}

/// How segments are chosen within the source packages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ImportPick {
    /// One run of consecutive indices per source.
    Contiguous,
    /// Any segments, with equal probability.
    Uniform,
    /// Segments that no package has imported.
    Unread,
    /// By a popularity ranking that all importers share.
    Zipf,
}

/// How an import names its source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ImportRef {
    /// The segments root of an available package.
    Root,
    /// The hash of a guaranteed package.
    Package,
}

/// What makes a package invalid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Defect {
    /// Its input exceeds the Gray Paper's limit.
    Oversize,
    /// An extrinsic does not match its hash.
    BadExtrinsic,
    /// It imports from a root that no package has.
    UnknownRoot,
    /// It imports an index past its source's exports.
    BadIndex,
    /// It imports from a package past retention.
    Expired,
}

/// Where a package is sent again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Resend {
    /// To the three guarantors at once.
    AllGuarantors,
    /// To the core's guarantors in the next rotation.
    NextRotation,
    /// To its first signers, on the core that they moved to.
    OtherCore,
}
