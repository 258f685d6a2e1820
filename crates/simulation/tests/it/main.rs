//! The node's behaviour, seen from outside. All tests but `threads` run in virtual time.

mod audits;
mod authority;
mod bad_input;
mod clock_errors;
mod false_listings;
mod faulty_third;
mod guarantors;
mod handover;
mod imports;
mod late_guarantees;
mod outcomes;
mod peer_budgets;
mod random;
mod rebinding;
mod repeated_keys;
mod retention;
mod schedule;
mod shard_relays;
mod signing;
mod standard_streams;
mod storage;
mod supervision;
mod support;
mod sync;
mod threads;
mod tickets;
