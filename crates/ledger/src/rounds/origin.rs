//! How voters whose retention times differ agree on the first block.
//!
//! A leader proposes its own time less a margin, which starts at zero and doubles with each round. A voter refuses a
//! later time than its own, which could delete data early. It also refuses a much earlier one, so
//! that a leader that lies or has lost its time does not delay deletion.

use std::time::Duration;

use coreguard_protocol::{Parameters, Slot};

use crate::{Origin, Round};

/// An earlier release has deleted a package at least this long after its retention ended.
const MIN_DELETION_DELAY: Duration = Duration::from_secs(2);
/// A delay of deletion by less than this fraction of retention is not worth another round.
const MAX_LAG_DIVISOR: Slot = 64;

/// Returns by how much the leader of `round` lowers its retention time.
pub fn get_origin_margin_ms(parameters: &Parameters, round: Round) -> u64 {
    u64::from(parameters.slot_ms).saturating_mul(2_u64.saturating_pow(round) - 1)
}

/// Returns whether a voter whose origin is `own` may prevote for `proposed` in `round`.
pub fn is_origin_acceptable(
    parameters: &Parameters,
    round: Round,
    proposed: &Origin,
    own: &Origin,
) -> bool {
    let max_lag_ms = get_origin_margin_ms(parameters, round.saturating_add(2)).saturating_add(
        u64::from(parameters.retention_slots / MAX_LAG_DIVISOR) * u64::from(parameters.slot_ms),
    );
    let retention_times = own.retention_time_ms.saturating_sub(max_lag_ms)..=own.retention_time_ms;
    let deletion_time =
        Duration::from_millis(own.retention_time_ms).saturating_sub(MIN_DELETION_DELAY);
    let deletion_slot = parameters.get_slot(deletion_time);
    let complete_starts = parameters.get_oldest_retained_anchor(deletion_slot)..=own.complete_start;
    (&own.record, own.base_hash, own.authority)
        == (&proposed.record, proposed.base_hash, proposed.authority)
        && retention_times.contains(&proposed.retention_time_ms)
        && complete_starts.contains(&proposed.complete_start)
}
