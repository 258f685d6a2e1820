//! Counts of checked items and violations, which add up across threads and hosts.

use std::ops::Add;

use serde::{Deserialize, Serialize};

const MAX_KEPT_VIOLATIONS: usize = 10;

/// One item that failed a check.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Violation {
    pub run_slot: f64,
    pub message: String,
}

/// The result of checking some items.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Tally {
    pub item_count: u64,
    pub violation_count: u64,
    /// The earliest violations, in order.
    pub violations: Vec<Violation>,
}

impl Tally {
    /// Counts one item, which belongs to `run_slot`.
    pub fn record(&mut self, run_slot: f64, result: Result<(), String>) {
        self.item_count += 1;
        if let Err(message) = result {
            self.violation_count += 1;
            self.keep_earliest([Violation { run_slot, message }]);
        }
    }

    fn keep_earliest(&mut self, violations: impl IntoIterator<Item = Violation>) {
        self.violations.extend(violations);
        self.violations.sort_by(|left, right| left.run_slot.total_cmp(&right.run_slot));
        self.violations.truncate(MAX_KEPT_VIOLATIONS);
    }
}

impl Add for Tally {
    type Output = Self;

    fn add(mut self, other: Self) -> Self {
        self.item_count += other.item_count;
        self.violation_count += other.violation_count;
        self.keep_earliest(other.violations);
        self
    }
}
