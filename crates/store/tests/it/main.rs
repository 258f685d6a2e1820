//! Tests of the store through its public API.

#![cfg(test)]

mod checkpoint;
mod checkpoint_log;
mod crash;
mod damage;
mod direct;
mod event_files;
mod expired_roots;
mod expiry;
mod fixture;
mod long_history;
mod missing;
mod overlap;
mod rebuild;
mod records;
mod restore;
mod small_files;
mod torn_tails;
mod unreadable;
