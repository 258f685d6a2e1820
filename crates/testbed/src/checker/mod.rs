//! Evaluates invariants and expectations from the history, the seed and the disks. It never asks
//! a validator.
//!
//! After its validators have stopped, each host checks what needs its own records only:
//! [`check_host`]. [`MergedRun`] then joins the hosts' summaries for
//! [`check_invariants`] and [`check_expectations`].

mod disks;
mod expectations;
mod invariants;
mod ledger;
mod local;
mod merged;
mod packages;
mod restarts;
mod tally;
#[cfg(test)]
mod tests;
mod validators;

pub use expectations::check_expectations;
pub use invariants::check_invariants;
pub use ledger::{
    BlockObservation, MAX_WAIT_BLOCKS, PackagePrefix, get_package_prefix, wait_for_certifications,
};
pub use local::check_host;
pub use merged::MergedRun;
pub use restarts::{Restart, check_restarts};
use serde::Serialize;
pub use tally::{Tally, Violation};
pub use validators::ValidatorHistory;
pub(crate) use validators::open_history;

/// The verdict on one invariant, or on one bound for one class.
#[derive(Clone, Debug, Serialize)]
pub struct Check {
    /// An invariant's name starts with `invariant N`, and a bound's with its key.
    pub name: String,
    /// A check that saw no items, in any of its classes, does not pass.
    pub is_passed: bool,
    /// The items checked, and those that failed by themselves.
    #[serde(flatten)]
    pub tally: Tally,
    /// The value that `bound` applies to.
    pub observed: Option<f64>,
    /// The scenario's bound.
    pub bound: Option<Bound>,
    /// For `offered_in_deadline_min`, the p99 of the items' latency.
    pub p99_ms: Option<f64>,
    /// The packages that contributed most to a failure.
    pub slowest_package_ids: Vec<u32>,
}

/// An inclusive bound.
#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum Bound {
    Min(f64),
    Max(f64),
}

impl Check {
    /// Returns a check that passes if `tally` has items and no violation.
    pub fn from_tally(name: impl Into<String>, tally: Tally) -> Self {
        let is_passed = tally.item_count > 0 && tally.violation_count == 0;
        let (name, slowest_package_ids) = (name.into(), Vec::new());
        Self {
            name,
            is_passed,
            tally,
            observed: None,
            bound: None,
            p99_ms: None,
            slowest_package_ids,
        }
    }

    /// Returns a check that passes if there were items and `observed` is within `bound`.
    pub fn from_bound(name: String, item_count: usize, observed: f64, bound: Bound) -> Self {
        let check =
            Self::from_tally(name, Tally { item_count: item_count as u64, ..Tally::default() });
        let is_within_bound = match bound {
            Bound::Min(min) => observed >= min,
            Bound::Max(max) => observed <= max,
        };
        let is_passed = check.is_passed && is_within_bound;
        Self { is_passed, observed: Some(observed), bound: Some(bound), ..check }
    }
}

/// Returns the nearest-rank percentile of `values` at `fraction`, or NaN if there are none.
pub fn get_percentile(values: impl IntoIterator<Item = f64>, fraction: f64) -> f64 {
    let mut values: Vec<f64> = values.into_iter().collect();
    values.sort_by(f64::total_cmp);
    let rank = (fraction * values.len() as f64).ceil() as usize;
    values.get(rank.saturating_sub(1)).copied().unwrap_or(f64::NAN)
}
