//! The tickets of a run, which follow from its seed and its validators' keys.

use std::collections::BTreeMap;

use coreguard_protocol::{
    ChainView, EpochIndex, ValIndex,
    codec::{Decode, Encode},
    development::get_seed,
    messages::{TicketEnvelope, TicketId, TicketMessage},
};
use coreguard_tickets::{Lottery, RingProver};
use jam_std_common::bandersnatch::{Message, PREOUT_SERIALIZED_SIZE, Secret};
use rand::Rng;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::{
    cluster::Layout,
    faults::NodeId,
    scenario::{Scenario, Tickets},
};

/// Why a ticket is submitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, Serialize, Deserialize)]
pub enum SubmissionKind {
    /// The node is to deliver it.
    Valid,
    /// Its output does not belong to its proof.
    Invalid,
    /// It is sent to its proxy a second time.
    Duplicate,
    /// It is sent to its proxy after the half-lottery point.
    Late,
}

/// One thing that a validator process hands to its node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Submission {
    pub run_slot: f64,
    pub kind: SubmissionKind,
    /// An encoded [`TicketMessage`].
    pub message: Vec<u8>,
}

/// A valid ticket, without its proof.
pub(super) struct PlannedTicket {
    pub id: TicketId,
    pub member: ValIndex,
    pub attempt: u8,
    pub sender: NodeId,
    pub submit_slot: f64,
}

/// One lottery of a run. Times are the scenario's slots.
pub(super) struct PlannedLottery {
    pub lottery: Lottery,
    pub start_slot: f64,
    /// When the epoch of the tickets starts.
    pub end_slot: f64,
    pub tickets: Vec<PlannedTicket>,
}

fn get_secret(node: NodeId) -> Secret {
    get_seed(node as u32).derive_keyset().bandersnatch
}

fn compute_ticket_id(lottery: &Lottery, secret: &Secret, attempt: u8) -> TicketId {
    TicketId::from(secret.vrf_output(&Message::TicketSeal(lottery.entropy().into(), attempt)))
}

/// Returns the lottery of each epoch of the run.
pub(super) fn plan_lotteries(scenario: &Scenario, layout: &Layout) -> Vec<PlannedLottery> {
    let Some(table) = &scenario.tickets else { return Vec::new() };
    let (parameters, timebase) = (layout.schedule.parameters(), layout.timebase);
    let plan_lottery = |epoch: EpochIndex| {
        let [start_slot, end_slot] =
            [epoch - 1, epoch].map(|epoch| timebase.to_run_slot(parameters.get_epoch_start(epoch)));
        let lottery =
            Lottery::new(&*layout.schedule, epoch).filter(|_| start_slot < scenario.slots)?;
        let plan_tickets = |member| {
            let (sender, lottery) = (layout.plan.get_holder(member, end_slot), &lottery);
            let (secret, mut rng) =
                (get_secret(sender), scenario.derive_rng(("tickets", epoch, member)));
            (0..table.per_validator).map(move |attempt| PlannedTicket {
                id: compute_ticket_id(lottery, &secret, attempt),
                member,
                attempt,
                sender,
                submit_slot: start_slot + table.submit_slot.draw(&mut rng),
            })
        };
        let members = (0..parameters.validator_count).into_par_iter();
        let tickets = members.flat_map_iter(plan_tickets).collect();
        Some(PlannedLottery { lottery, start_slot, end_slot, tickets })
    };
    (parameters.get_epoch_index(timebase.first_slot) + 1..).map_while(plan_lottery).collect()
}

/// Proves the tickets of this host's nodes, and returns each node's submissions in order of time.
pub(crate) fn prove_submissions(
    scenario: &Scenario,
    layout: &Layout,
) -> BTreeMap<NodeId, Vec<Submission>> {
    let mut submissions = BTreeMap::<NodeId, Vec<Submission>>::new();
    let Some(table) = &scenario.tickets else { return submissions };
    for PlannedLottery { lottery, mut tickets, .. } in plan_lotteries(scenario, layout) {
        tickets.retain(|ticket| {
            layout.is_hosted(ticket.sender) && ticket.submit_slot < scenario.slots
        });
        eprintln!("proving {} tickets for epoch {}", tickets.len(), lottery.epoch());
        let prover = RingProver::new(&lottery.get_ring());
        let prove = |ticket: &PlannedTicket| {
            let secret = get_secret(ticket.sender);
            let envelope =
                prover.prove(ticket.member.into(), &secret, lottery.entropy(), ticket.attempt);
            (ticket.sender, draw_submissions(scenario, table, layout, &lottery, ticket, envelope))
        };
        for (node, drawn) in tickets.par_iter().map(prove).collect::<Vec<_>>() {
            submissions.entry(node).or_default().extend(drawn);
        }
    }
    for list in submissions.values_mut() {
        list.sort_by(|left, right| left.run_slot.total_cmp(&right.run_slot));
    }
    submissions
}

/// Returns the valid submission of `ticket`, and each extra one with the probability of its share.
fn draw_submissions(
    scenario: &Scenario,
    table: &Tickets,
    layout: &Layout,
    lottery: &Lottery,
    ticket: &PlannedTicket,
    envelope: TicketEnvelope,
) -> Vec<Submission> {
    let mut rng = scenario.derive_rng(("extra tickets", ticket.id));
    // A well-formed output for other entropy passes the cheap checks, and gives a distinct ID.
    let other_input = Message::TicketSeal(rng.random::<[u8; 32]>().into(), ticket.attempt);
    let other_output = get_secret(ticket.sender).vrf_sign(&other_input, &[]).0;
    let mut invalid = envelope.clone();
    invalid.signature.0[..PREOUT_SERIALIZED_SIZE]
        .copy_from_slice(&other_output[..PREOUT_SERIALIZED_SIZE]);

    let [submission_slot, half_lottery_slot] =
        [lottery.timing().submission, lottery.timing().window_end]
            .map(|time| layout.timebase.get_run_slot(time.as_micros() as u64));
    let sent_slot = ticket.submit_slot.max(submission_slot);
    [
        (SubmissionKind::Valid, 1.0, ticket.submit_slot, &envelope),
        (SubmissionKind::Invalid, table.invalid_share, ticket.submit_slot, &invalid),
        (SubmissionKind::Duplicate, table.duplicate_share, sent_slot + 1.0, &envelope),
        (SubmissionKind::Late, table.late_share, half_lottery_slot + 0.5, &envelope),
    ]
    .into_iter()
    .filter(|&(_, share, ..)| rng.random_bool(share))
    .map(|(kind, _, run_slot, ticket)| {
        let message = TicketMessage { epoch: lottery.epoch(), ticket: ticket.clone() }.encode();
        Submission { run_slot, kind, message }
    })
    .collect()
}

/// Returns, by index, how many tickets for `epoch` have that primary proxy, given the first keys.
pub(crate) fn count_proxied_tickets(
    chain: &dyn ChainView,
    epoch: EpochIndex,
) -> Option<Vec<usize>> {
    let (lottery, parameters) = (&Lottery::new(chain, epoch)?, chain.parameters());
    let list_proxies = |member: ValIndex| {
        let secret = get_secret(member.into());
        (0..parameters.tickets_per_validator).map(move |attempt| {
            lottery.get_proxies(compute_ticket_id(lottery, &secret, attempt))[0]
        })
    };
    let members = (0..parameters.validator_count).into_par_iter();
    let mut counts = vec![0; parameters.validator_count.into()];
    for proxy in members.flat_map_iter(list_proxies).collect::<Vec<_>>() {
        counts[usize::from(proxy)] += 1;
    }
    Some(counts)
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::*;
    use crate::cluster::Deployment;

    #[test]
    fn proxies_pick_takes_those_with_the_most_tickets_of_that_epoch() {
        let scenario = "name = 'test'\nseed = 1\nslots = 20\n\
             faults = [{ kind = 'crash', slots = [13, 14], pick = 'proxies', count = 3 }]\n\
             tickets = { per_validator = 2, submit_slot = 1 }\n\
             [cluster]\nvalidators = 24\nslot_ms = 1000\nrotation_slots = 4\nepoch_slots = 12\n\
             retention_slots = 100";
        let scenario = Scenario::parse(scenario).unwrap();
        let layout =
            Layout::new(&scenario, &Deployment::default(), Path::new("unused"), 1 << 50).unwrap();
        let [_, PlannedLottery { lottery, tickets, .. }] = &plan_lotteries(&scenario, &layout)[..]
        else {
            panic!("the run spans two epochs");
        };
        let count_tickets = |index| {
            tickets.iter().filter(|ticket| lottery.get_proxies(ticket.id)[0] == index).count()
        };
        let mut expected_counts: Vec<_> = (0..24).map(count_tickets).collect();
        expected_counts.sort_unstable_by(|left, right| right.cmp(left));
        let picked = layout.plan.injections.iter().map(|injection| count_tickets(injection.index));
        assert_eq!(picked.collect::<Vec<_>>(), expected_counts[..3]);
    }
}
