//! Runs a network of validator processes under a scenario's load and faults, then checks the
//! recorded history against the protocol's promises.
//!
//! [`run_scenario`] starts a [`cluster`], offers the [`workload`], runs the [`checker`] and returns
//! this host's [`summary`]. A [`report`] merges the summaries of all hosts.

mod barrier;
pub mod checker;
pub mod cluster;
pub mod faults;
pub mod history;
pub mod link;
pub mod report;
mod run;
pub mod scenario;
pub mod stand_ins;
pub mod summary;
pub mod tickets;
pub mod timebase;
pub mod usage;
pub mod validator;
pub mod workload;

pub use run::{RunOptions, run_scenario};

/// The runner cannot emulate the scenario here. The run is "not run", which is exit code 3.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct NotRunnable(pub String);
