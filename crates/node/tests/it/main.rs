//! The configuration file. `coreguard-simulation` tests running nodes.

mod config;
mod version;
