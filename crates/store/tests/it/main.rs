//! Tests of the store through its public API.

mod crash;
mod damage;
mod expiry;
mod fixture;
mod records;
mod small_files;
