//! Tests of the `coreguard` binary, with each validator in its own process.
#![allow(clippy::unwrap_used)]

mod compatibility;
mod devnet;
mod follow;
mod gateway;
mod harness;
mod http;
mod offline;
mod operator;
mod outcomes;
mod process;
mod programs;
mod threads;
mod tickets;
