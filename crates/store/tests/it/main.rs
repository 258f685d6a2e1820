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
mod missing;
mod rebuild;
mod records;
mod restore;
mod small_files;
mod unreadable;
