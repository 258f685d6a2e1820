//! What the runner tells a validator process, and what the process tells it back.

use std::{net::SocketAddr, path::PathBuf};

use coreguard_node::ImportPath;
use coreguard_protocol::{Slot, ValIndex};
use serde::{Deserialize, Serialize};

use super::Sabotage;
use crate::{
    faults::{Injection, NodeId},
    link::LinkProfile,
    tickets::Submission,
    timebase::Timebase,
};

/// The JSON file that the `validator` subcommand takes.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ValidatorConfig {
    /// The process ends with this one.
    pub runner_pid: u32,
    pub node: NodeId,
    pub index: ValIndex,
    /// Signatures of `index` in earlier slots are a predecessor's.
    pub first_held_slot: Slot,
    /// Whether another node holds `index` earlier or later in the run.
    pub is_index_shared: bool,
    pub address: SocketAddr,
    pub network_path: PathBuf,
    pub history_path: PathBuf,
    pub data_directory: PathBuf,
    /// Present if the node is to lose power.
    pub journal_directory: Option<PathBuf>,
    /// Empty for every CPU.
    pub affinity: Vec<usize>,
    /// The affinities that replace it in turn. Empty if it is fixed.
    pub affinity_cycle: Vec<Vec<usize>>,
    pub thread_count: usize,
    /// Absent for the default of `coreguard node`.
    pub cache_mib: Option<u32>,
    pub import_path: ImportPath,
    pub is_hedging_enabled: bool,
    pub mtu: Option<u16>,
    pub link: LinkProfile,
    pub timebase: Timebase,
    pub injections: Vec<Injection>,
    pub fault_seed: [u8; 32],
    pub sabotage: Option<Sabotage>,
    pub tickets: Vec<Submission>,
}

/// One line of JSON on the process's standard output.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Notice {
    /// The node has synced and is connected to every other validator.
    Ready,
    /// A signature left in `run_slot`, which starts the injection at `position`.
    Triggered { position: usize, run_slot: f64 },
}

impl Notice {
    pub fn send(self) {
        println!("{}", serde_json::to_string(&self).expect("a notice has no map keys"));
    }
}
