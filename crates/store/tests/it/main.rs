//! Tests of the store through its public API.

#![cfg(test)]

mod crash;
mod damage;
mod direct;
mod expiry;
mod fixture;
mod missing;
mod records;
mod small_files;
mod unreadable;
