//! Deterministic simulation of the real validator and client code.
//!
//! [`simulate`] runs a [`Cluster`] on one thread, in virtual time, with an in-memory network and
//! in-memory disks. The seed determines every event, so it replays a failure. An observer checks
//! each signature that leaves a validator and each input of refine. `docs/testing.md` has more.

mod cluster;
mod cpus;
mod disks;
mod executor;
mod faulty_peer;
mod forgery;
mod gauges;
mod host;
mod ledger;
mod observer;
mod package;
pub mod random;
mod samples;
mod violation;

pub use cluster::{Cluster, ClusterConfig, get_builder_key, get_peer};
pub use cpus::SharedCpus;
pub use executor::{Outcome, delay_current_job, simulate, use_mean_job_latency};
pub use faulty_peer::{FaultyPeer, Route};
pub use forgery::{Forgery, Pair, RepeatedKey};
pub use host::{Behavior, Host, HostIndex, Rewrite};
pub use observer::Observer;
pub use package::TestPackage;
pub use violation::Violation;
