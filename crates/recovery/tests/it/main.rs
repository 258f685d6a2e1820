//! Runs `Recovery` over real QUIC against mock validators, on a simulated network in virtual time.

mod addresses;
mod bundles;
mod cluster;
mod hedging;
mod last_holders;
mod lookups;
mod repeated_requests;
mod segments;
