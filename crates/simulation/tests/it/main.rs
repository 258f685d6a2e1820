//! The node's behaviour, seen from outside. All tests but `threads` run in virtual time.

mod audits;
mod bad_input;
mod guarantors;
mod imports;
mod random;
mod rebinding;
mod shard_relays;
mod signing;
mod standard_streams;
mod storage;
mod support;
mod sync;
mod threads;
mod tickets;
