//! Tests of the contract on anvil. They are ignored by default, because they need `npm ci` in
//! `contracts`.
#![allow(clippy::unwrap_used)]

mod anvil;
mod fixture;
mod proofs;
mod transactions;
mod voters;
