//! Tests of the `coreguard` binary, with each validator in its own process.
#![allow(clippy::unwrap_used)]

mod addresses;
mod archive;
mod compatibility;
mod devnet;
mod evm;
mod files;
mod follow;
mod gateway;
mod gateway_client;
mod harness;
mod http;
mod list;
mod nitro;
mod offline;
mod operator;
mod outcomes;
mod process;
mod program_inputs;
mod programs;
mod receipts;
mod s3;
mod threads;
mod tickets;
