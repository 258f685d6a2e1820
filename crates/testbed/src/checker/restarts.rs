//! Checks that a restarted validator soon signs and assures again.

use coreguard_protocol::ValIndex;
use serde::{Deserialize, Serialize};

use super::{Check, MergedRun, Tally};
use crate::{history::ValidatorEvent, scenario::FaultKind};

/// From the connection to a quorum until the validator signs and assures.
const MAX_SYNC_SLOTS: f64 = 2.0;
/// Guarantors push a package's remaining shards for this long after its receipt.
const SCATTER_LINGER_SLOTS: f64 = 2.0;

/// When a restarted process first did each step, in the scenario's slots.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Restart {
    /// The index that the process holds.
    pub validator: ValIndex,
    /// It was connected to a quorum.
    pub quorum_slot: Option<f64>,
    /// It stopped refusing packages and shards as `Syncing`.
    pub synced_slot: Option<f64>,
    /// An assurance left it.
    pub assured_slot: Option<f64>,
}

impl Restart {
    pub(super) fn add_event(&mut self, event: &ValidatorEvent, run_slot: f64) {
        let step_slot = match event {
            ValidatorEvent::QuorumConnected => &mut self.quorum_slot,
            ValidatorEvent::Synced => &mut self.synced_slot,
            ValidatorEvent::Assured { .. } => &mut self.assured_slot,
            _ => return,
        };
        step_slot.get_or_insert(run_slot);
    }
}

/// Returns `None` if other faults, or the end of the run, leave no restart to check.
pub fn check_restarts(run: &MergedRun) -> Option<Check> {
    let mut tally = Tally::default();
    for &Restart { validator, quorum_slot, synced_slot, assured_slot } in &run.records.restarts {
        let Some(start) = quorum_slot else { continue };
        let sync_deadline = start + MAX_SYNC_SLOTS;
        // An assurance needs a package.
        let packages = run.records.packages.iter().filter(|each| each.due_slot >= sync_deadline);
        let slot_ms = f64::from(run.scenario.cluster.slot_ms);
        let assurance_deadline = packages
            .filter_map(|package| Some(package.due_slot + package.receipt_ms? / slot_ms))
            .min_by(f64::total_cmp)
            .map(|receipt_slot| receipt_slot + SCATTER_LINGER_SLOTS);
        let steps = [
            ("ended its sync", synced_slot, Some(sync_deadline)),
            ("assured", assured_slot, assurance_deadline),
        ];
        for (step, actual, deadline) in steps {
            let Some(deadline) = deadline.filter(|&end| is_healthy(run, validator, start, end))
            else {
                continue;
            };
            let is_timely = actual.is_some_and(|slot| slot <= deadline);
            let describe_failure = || {
                format!(
                    "validator {validator} reached a quorum in slot {start:.2}, and {step} in slot \
                     {actual:.2?} instead of by {deadline:.2}"
                )
            };
            tally.record(start, is_timely.then_some(()).ok_or_else(describe_failure));
        }
    }
    let name = "restarted validators sign and assure within two slots of reaching a quorum";
    (tally.item_count > 0).then(|| Check::from_tally(name, tally))
}

/// Returns whether `validator` has no fault from `start` to `end`, and a quorum answers throughout.
fn is_healthy(run: &MergedRun, validator: ValIndex, start: f64, end: f64) -> bool {
    let parameters = run.scenario.get_parameters(0);
    let max_faulted_count = usize::from(parameters.validator_count) - parameters.quorum();
    let prevents_sync = |kind: FaultKind| !kind.is_reachable() || kind == FaultKind::ClockSkew;
    let fault_starts = run.records.injections.iter().map(|injection| injection.slots.start);
    let mut checkpoints = Vec::from_iter(fault_starts.filter(|slot| (start..end).contains(slot)));
    checkpoints.push(start);
    checkpoints.sort_by(f64::total_cmp);
    checkpoints.dedup();
    end <= run.scenario.slots
        && checkpoints.into_iter().all(|slot| {
            !run.list_faulted(slot, |_| true).contains(&validator)
                && run.list_faulted(slot, prevents_sync).len() <= max_faulted_count
        })
}
