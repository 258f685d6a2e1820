//! A coreguard validator.
//!
//! [`Node::start`] runs these services on the caller's Tokio runtime. They share a `Context`, and
//! `dispatch` routes each incoming stream to one of them.
//!
//! | Module | Duty |
//! |---|---|
//! | `guarantor` | Admits, shares, refines and signs packages, scatters their shards and reports to builders |
//! | `assurer` | Verifies and durably stores pushed shards, then signs assurances |
//! | `relay` | Forwards small shards to one row of validators, in batches |
//! | `reads` | Serves guarantees, shards, segments and bundles |
//! | `sync` | Checks the clock, follows the schedule, finds missed guarantees, repairs shards and expires data |
//! | `tickets` | Makes, forwards and pools lottery tickets |
//!
//! Everything that a node takes from its host comes through an [`Environment`].

mod assurer;
mod cache;
mod catalog;
mod config;
mod context;
mod dispatch;
mod environment;
mod events;
mod guarantor;
mod load;
mod node;
mod offers;
mod reads;
mod relay;
mod request;
mod sync;
mod tickets;

pub use config::{Config, ConfigError, ImportPath, RpcSettings, Settings, ShardRelay};
pub use environment::Environment;
pub use events::{Event, Milestone, Timeline};
pub use node::{Node, StartError, Status};
