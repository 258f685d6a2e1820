//! A coreguard validator.
//!
//! [`Node::start`] runs it on the caller's Tokio runtime. Each service holds only the handles that
//! it uses, and each module depends only on those below it in this table.
//!
//! | Module | Duty |
//! |---|---|
//! | `server` | Routes each incoming stream to a service |
//! | `guarantor` | Admits, shares, refines and signs packages, and reports to builders |
//! | `relay` | Forwards small shards to one row of validators, in batches |
//! | `distribution` | Scatters shards and collects their assurances; receives and assures others' shards |
//! | `reads` | Serves guarantees, shards, segments and bundles |
//! | `repair` | Regains missing shards, and rebuilds packages for the validators that lack theirs |
//! | `tickets` | Makes, forwards and pools lottery tickets |
//! | `ledger` | Votes on the ledger's blocks, and follows them |
//! | `signer` | Owns the secret keys and the signing log |
//! | `custody` | Owns the store: ingests, looks up, backfills and expires records |
//! | `chain` | Follows the schedule, checks the clock and keeps the mesh current |
//! | `migration` | Reads the state files of earlier releases |
//! | `limits` | Shares memory between peers, and detects overload |
//! | `timing` | Derives timeouts, intervals and delays from the parameters |
//! | `supervisor` | Runs every task, and stops the node if one fails |
//!
//! Everything that a node takes from its host comes through an [`Environment`].

mod addresses;
mod chain;
mod config;
mod connection_ids;
mod custody;
mod distribution;
mod environment;
mod events;
mod guarantor;
mod inspection;
mod ledger;
mod limits;
mod migration;
mod node;
mod reads;
mod relay;
mod repair;
mod request;
mod server;
mod signer;
mod supervisor;
mod tickets;
mod timing;

pub use chain::RosterConnections;
pub use config::{Config, ConfigError, ImportPath, RpcSettings, Settings, ShardRelay};
pub use coreguard_ledger::EventKind;
pub use environment::{Environment, LedgerProbe, TaskGate};
pub use events::{CpuTimes, Event, Milestone, Timeline};
pub use ledger::{EventStore, Gap, LedgerStatus};
pub use node::{Node, StartError, Status};
pub use supervisor::{Supervisor, TaskFailure};
