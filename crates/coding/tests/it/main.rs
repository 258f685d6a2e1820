//! Conformance and seeded property tests of the public API.
#![allow(clippy::unwrap_used, reason = "test helpers panic on failure")]

mod hashing;
mod proofs;
mod recovery;
mod reference;
mod segments;
mod support;
mod vectors;
