//! Tests of the ledger through its public interface. `report_model` is the model checker, and
//! `docs/testing.md` says which tests a change of a rule affects.

// The helpers of tests are not covered by `allow-unwrap-in-tests`.
#![allow(clippy::unwrap_used)]

mod backlogs;
mod blocks;
mod correct_leaders;
mod fixture;
mod node;
mod report_model;
mod round_rules;
mod schedules;
mod split_statements;
