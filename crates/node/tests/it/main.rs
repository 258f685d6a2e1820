//! The configuration file and the store of events. `coreguard-simulation` tests running nodes.

mod config;
mod event_store;
mod version;
