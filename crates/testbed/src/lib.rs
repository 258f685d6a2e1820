//! Runs a network of validator processes under a scenario's load and faults, then checks the
//! recorded history against the protocol's promises.

pub mod cluster;
pub mod faults;
pub mod history;
pub mod link;
pub mod scenario;
pub mod timebase;
pub mod validator;

/// The runner cannot emulate the scenario here. The run is "not run", which is exit code 3.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct NotRunnable(pub String);
