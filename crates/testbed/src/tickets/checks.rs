//! Invariant 4 and `ticket_peak_max`, over the summaries of all hosts.

use std::time::Duration;

use coreguard_tickets::Timing;

use super::summary::Claim;
use crate::{
    checker::{Bound, Check, MergedRun},
    scenario::SlotRange,
};

/// Checks that each ticket reached every reachable validator, or failed for an acceptable cause.
pub(crate) fn check_delivery(run: &MergedRun) -> Check {
    let tickets = &run.records.tickets;
    let mut tally = tickets.tally.clone();
    for claim in &tickets.claims {
        let [omitted, refusing] = [&tickets.omissions, &tickets.refusals]
            .map(|validators| validators.get(&claim.id).map_or(&[][..], Vec::as_slice));
        let result = check_claim(claim, omitted, refusing, !run.scenario.faults.is_empty());
        let describe = |defect| format!("ticket {}: {defect}", claim.id);
        tally.record(claim.half_lottery_slot, result.map_err(describe));
    }
    Check::from_tally("invariant 4: tickets", tally)
}

fn check_claim(
    claim: &Claim,
    omitted: &[u16],
    refusing: &[u16],
    has_faults: bool,
) -> Result<(), String> {
    match &claim.outcome {
        None => Err("its sender has no outcome at the half-lottery point".into()),
        Some(Ok(())) if omitted.is_empty() && refusing.is_empty() => Ok(()),
        Some(Ok(())) => Err(format!(
            "its sender was told that it was delivered, but reachable validators {:?} lack it",
            [omitted, refusing].concat()
        )),
        Some(Err(_)) if claim.is_sender_or_proxy_faulted => Ok(()),
        // It was delivered, but other validators' faults left too few to confirm that.
        Some(Err(_)) if omitted.is_empty() && has_faults => Ok(()),
        Some(Err(reason)) => Err(format!(
            "it failed although neither its sender nor its proxy was faulted, and reachable \
             validators {omitted:?} lack it: {reason}"
        )),
    }
}

/// Bounds the forwards in each slot of `slots`, relative to the mean of that epoch's window.
pub(crate) fn check_peak(run: &MergedRun, slots: SlotRange, max_ratio: f64) -> Check {
    let parameters = run.scenario.get_parameters(0);
    let timing = Timing::new(&parameters, 1);
    let to_slot = |time: Duration| time.div_duration_f64(parameters.slot_duration());
    let (window_start, window_end) = (to_slot(timing.window_start), to_slot(timing.window_end));
    let epoch_slots = parameters.epoch_slots as usize;
    let (mut forward_count, mut peak_ratio) = (0, f64::NAN);
    let epochs = (0..).step_by(epoch_slots).zip(run.records.tickets.rates.chunks(epoch_slots));
    for (first_slot, rates) in epochs {
        // A run may end inside a window.
        let window_len = window_end.min(run.scenario.slots - first_slot as f64) - window_start;
        let mean = rates.iter().map(|rate| rate.sent_count).sum::<u64>() as f64 / window_len;
        for (slot, rate) in (first_slot..).zip(rates) {
            if slots.start < (slot + 1) as f64 && (slot as f64) < slots.end {
                forward_count += rate.sent_count as usize;
                peak_ratio = peak_ratio.max(rate.sent_count as f64 / mean);
            }
        }
    }
    Check::from_bound(
        format!("ticket_peak_max {slots}"),
        forward_count,
        peak_ratio,
        Bound::Max(max_ratio),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_true_successes_and_excused_failures_pass() {
        let failure = Some(Err(String::new()));
        for (outcome, is_faulted, omitted, has_faults, expected) in [
            (Some(Ok(())), false, &[][..], false, true),
            (Some(Ok(())), true, &[1], true, false),
            (None, true, &[], true, false),
            (failure.clone(), true, &[1], true, true),
            (failure.clone(), false, &[1], true, false),
            (failure.clone(), false, &[], true, true),
            (failure.clone(), false, &[], false, false),
        ] {
            let (id, half_lottery_slot) = (String::new(), 0.0);
            let claim =
                Claim { id, half_lottery_slot, outcome, is_sender_or_proxy_faulted: is_faulted };
            assert_eq!(
                check_claim(&claim, omitted, &[], has_faults).is_ok(),
                expected,
                "{claim:?}"
            );
            let result = check_claim(&claim, omitted, &[2], has_faults);
            assert_eq!(result.is_ok(), expected && claim.outcome == failure, "{claim:?}");
        }
    }
}
