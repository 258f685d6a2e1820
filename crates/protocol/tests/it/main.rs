//! Tests of the protocol's rules through the public API.
#![allow(clippy::unwrap_used)]

mod address;
mod fixture;
mod network;
mod receipt;
mod schedule;
mod signatures;
mod vectors;
