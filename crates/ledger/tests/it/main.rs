//! Tests of the ledger through its public interface. `journal/ledger-model.md` has their method.

// The helpers of tests are not covered by `allow-unwrap-in-tests`.
#![allow(clippy::unwrap_used)]

mod blocks;
mod correct_leaders;
mod fixture;
mod node;
mod report_model;
mod round_rules;
mod schedules;
mod split_statements;
