//! What a run records: what left each validator.
//!
//! A history file is a sequence of encoded records. A killed writer may leave a truncated last
//! record, which readers ignore.

use std::{collections::BTreeMap, fs, io, marker::PhantomData, path::Path};

use coreguard_protocol::{
    Hash, ReportGuarantee, ValIndex, WorkPackageHash, WorkReportHash,
    codec::{Decode, Encode},
    hex::Hex,
};
use serde::{Deserialize, Serialize};
use serde_with::serde_as;

use crate::{checker::PackagePrefix, tickets::TicketEvent, timebase::Timestamp, usage::Usage};

/// One entry of a validator's history file, which spans its restarts.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct ValidatorRecord {
    /// When the event happened.
    pub time: Timestamp,
    /// What happened.
    pub event: ValidatorEvent,
}

/// Something that a validator did.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[allow(missing_docs)]
pub enum ValidatorEvent {
    /// The process started.
    Started,
    /// The settings that differ from those of `coreguard node`, as `key = value`.
    Configured { changed_settings: Vec<String> },
    /// The refiner ran for a package. `usage` is the whole process's during that time.
    Refined { package_hash: WorkPackageHash, usage: Usage },
    /// A report signature left the process: each time on its own, or for the first time inside a
    /// guarantee. A reply to a shared bundle does not name the package.
    ReportSigned { package_hash: Option<WorkPackageHash>, report_hash: WorkReportHash },
    /// A guarantee that the validator signed left it for the first time.
    Guaranteed(Box<ReportGuarantee>),
    /// An assurance left the process. The prefix is that of the package hash, or of the report hash
    /// if the assurance was requested by that.
    Assured { subject_prefix: [u8; 8] },
    /// The time that a package spent in each pipeline stage, in pipeline order. A record with the
    /// `package_hash` and `admission_time` of an earlier one repeats it.
    Timeline {
        package_hash: WorkPackageHash,
        admission_time: u64,
        is_lead: bool,
        stages: Vec<NamedValue>,
        refine_cpu_us: u64,
        encode_cpu_us: u64,
    },
    /// What the process used in one of the scenario's slots.
    SlotEnded { run_slot: u32, usage: Usage },
    /// Counters since the last `Started`. Names of import sources start with `imports.`.
    Counters(Vec<NamedValue>),
    /// Something happened in a lottery.
    Ticket(TicketEvent),
    /// A block became the validator's head, in `round`. It certifies these packages.
    BlockFinal {
        height: u64,
        hash: Hash,
        round: u32,
        shape: BlockShape,
        certified: Vec<PackagePrefix>,
    },
    /// The process is connected to a quorum for the first time.
    QuorumConnected,
    /// The process has ended its first sync.
    Synced,
}

/// What explains the time that a block has taken.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode, Serialize, Deserialize)]
pub struct BlockShape {
    /// From the block's own time until the validator had it as its head.
    pub age_ms: u64,
    /// The entries that it lists.
    pub entry_count: u32,
    /// The entries that it certifies.
    pub certified_count: u32,
    /// The bytes of its statements, which the leader sends to every voter.
    pub statements_len: u32,
}

/// A counter, or a stage and its duration in microseconds.
pub type NamedValue = (String, u64);

/// The resource use of one host's validators at one time. Each host samples at every slot start
/// and at the end of every expectation's range.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ResourceSample {
    /// The scenario's slot for which the sample was scheduled.
    pub run_slot: f64,
    /// Validators whose process exists.
    pub running_count: u32,
    /// Their total resident memory.
    pub rss_bytes: u64,
    /// CPU time of all validator processes so far, including ended ones.
    pub cpu_seconds: f64,
    /// Bytes that they have written to files so far, their histories and logs included.
    pub written_bytes: u64,
    /// The time of all the machine's CPUs since its start.
    #[serde(default)]
    pub machine: MachineTimes,
}

/// What a machine's CPUs have done, for all its processes and its kernel.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct MachineTimes {
    pub busy_seconds: f64,
    pub idle_seconds: f64,
    /// The wait for the hypervisor.
    pub stolen_seconds: f64,
}

impl ResourceSample {
    /// Returns the mean resident memory of the running validators, in millions of bytes.
    pub fn get_mean_rss_mb(&self) -> Option<f64> {
        (self.running_count > 0)
            .then(|| self.rss_bytes as f64 / f64::from(self.running_count) / 1e6)
    }
}

/// The size of one running validator's data directory at the end of an expectation's range.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct DiskSample {
    pub run_slot: f64,
    pub validator: ValIndex,
    pub allocated_bytes: u64,
}

/// How many of one host's validators store a shard of each package at a `holders_slot`.
#[serde_as]
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct HolderSample {
    pub run_slot: f64,
    #[serde_as(as = "BTreeMap<Hex, _>")]
    pub holder_counts: BTreeMap<WorkPackageHash, usize>,
}

/// Iterates over the complete records of a history file.
pub struct HistoryReader<T> {
    bytes: Vec<u8>,
    offset: usize,
    record_type: PhantomData<T>,
}

impl<T: Decode> HistoryReader<T> {
    /// Reads the file at `path`.
    pub fn open(path: &Path) -> io::Result<Self> {
        Ok(Self { bytes: fs::read(path)?, offset: 0, record_type: PhantomData })
    }
}

impl<T: Decode> Iterator for HistoryReader<T> {
    type Item = T;

    fn next(&mut self) -> Option<T> {
        let mut remaining = &self.bytes[self.offset..];
        let record = T::decode(&mut remaining).ok()?;
        self.offset = self.bytes.len() - remaining.len();
        Some(record)
    }
}
