//! One module per command, each with its arguments and its implementation.

pub mod archive;
pub mod audit;
pub mod commit;
pub mod demo;
pub mod devnet;
pub mod evm;
pub mod fetch;
pub mod follow;
pub mod gateway;
pub mod keys;
pub mod list;
pub mod network;
pub mod node;
pub mod proof;
pub mod receipt;
pub mod run;
pub mod status;
pub mod submit;
pub mod tickets;
pub mod verify;
