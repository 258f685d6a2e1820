//! Reduces the histories of one host's validators to what the checks on tickets need.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    ops::{Add, Range},
    time::Duration,
};

use coreguard_protocol::{
    EpochIndex, MAX_CLOCK_SKEW, Reason, ValIndex,
    hex::to_hex,
    messages::{TicketId, TicketOutcome},
};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::{
    SubmissionKind, TicketEvent,
    plan::{PlannedLottery, PlannedTicket, plan_lotteries},
};
use crate::{
    checker::{Tally, open_history},
    cluster::Layout,
    faults::{FaultPlan, Injection, NodeId},
    history::{ValidatorEvent, ValidatorRecord},
    scenario::{FaultKind, Scenario},
    summary::add_counters,
};

/// What some validators did in all lotteries of a run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TicketSummary {
    /// The checks that need one validator's history only.
    pub tally: Tally,
    /// The valid, on-time tickets of these validators, apart from those whose sender is exempt.
    pub(super) claims: Vec<Claim>,
    /// By ticket ID, those of these validators that were reachable and did not get it in time.
    pub(super) omissions: BTreeMap<String, Vec<ValIndex>>,
    /// The same for those that answered, but whose disk or clock had a fault. They excuse a failure.
    pub(super) refusals: BTreeMap<String, Vec<ValIndex>>,
    /// By the scenario's slot.
    pub rates: Vec<SlotRate>,
    /// Outcomes and refusals.
    pub counters: BTreeMap<String, u64>,
}

/// Delivered, or the reason of a failure.
type Outcome = Result<(), String>;

/// What the sender of a ticket was told by the half-lottery point.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Claim {
    pub id: String,
    pub half_lottery_slot: f64,
    /// `None` if it was told nothing.
    pub outcome: Option<Outcome>,
    pub is_sender_or_proxy_faulted: bool,
}

/// The ticket traffic of one slot.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct SlotRate {
    /// Forwards sent, retries included.
    pub sent_count: u64,
    /// Tickets received for the first time.
    pub pooled_count: u64,
    /// The most forwards that one validator sent.
    pub max_sent_count: u64,
    /// The most tickets that one validator pooled.
    pub max_pooled_count: u64,
}

impl Add for TicketSummary {
    type Output = Self;

    fn add(mut self, other: Self) -> Self {
        self.tally = self.tally + other.tally;
        self.claims.extend(other.claims);
        for (id, validators) in other.omissions {
            self.omissions.entry(id).or_default().extend(validators);
        }
        for (id, validators) in other.refusals {
            self.refusals.entry(id).or_default().extend(validators);
        }
        self.rates.resize(self.rates.len().max(other.rates.len()), SlotRate::default());
        for (total, rate) in self.rates.iter_mut().zip(other.rates) {
            total.sent_count += rate.sent_count;
            total.pooled_count += rate.pooled_count;
            total.max_sent_count = total.max_sent_count.max(rate.max_sent_count);
            total.max_pooled_count = total.max_pooled_count.max(rate.max_pooled_count);
        }
        add_counters(&mut self.counters, other.counters);
        self
    }
}

impl TicketSummary {
    /// Reads the history of every local validator. `plan` has the faults as they were applied.
    pub fn read(scenario: &Scenario, layout: &Layout, plan: &FaultPlan) -> anyhow::Result<Self> {
        let lotteries = plan_lotteries(scenario, layout);
        if lotteries.is_empty() {
            return Ok(Self::default());
        }
        let epochs_by_id = (lotteries.iter())
            .flat_map(|planned| {
                planned.tickets.iter().map(|ticket| (ticket.id, planned.lottery.epoch()))
            })
            .collect();
        let run = Run { scenario, layout, plan, lotteries, epochs_by_id };
        let nodes: Vec<NodeId> = layout.list_local_nodes().collect();
        let summaries = nodes.into_par_iter().map(|node| NodeReader::new(&run, node).read());
        summaries.try_reduce(Self::default, |total, other| Ok(total + other))
    }
}

struct Run<'a> {
    scenario: &'a Scenario,
    layout: &'a Layout,
    plan: &'a FaultPlan,
    lotteries: Vec<PlannedLottery>,
    /// Every valid ticket.
    epochs_by_id: HashMap<TicketId, EpochIndex>,
}

impl Run<'_> {
    fn to_run_slot(&self, time: Duration) -> f64 {
        self.layout.timebase.get_run_slot(time.as_micros() as u64)
    }

    /// Returns the most that the clock of `node` is behind at any time in `slots`.
    fn get_clock_lag(&self, node: NodeId, slots: Range<f64>) -> Duration {
        let skews = self.plan.get_injections(node).filter(|injection| {
            injection.kind == FaultKind::ClockSkew && overlaps(injection, &slots)
        });
        Duration::from_secs_f64(skews.map(|skew| -skew.value / 1e3).fold(0.0, f64::max))
    }

    /// Returns whether `node` does not run, or is under a selected fault, at any time in `slots`.
    fn is_faulted(
        &self,
        node: NodeId,
        slots: Range<f64>,
        is_selected: fn(&Injection) -> bool,
    ) -> bool {
        let lifetime = self.plan.get_lifetime(node);
        let is_in_effect =
            |injection: &Injection| overlaps(injection, &slots) && is_selected(injection);
        lifetime.start > slots.start
            || lifetime.end < slots.end
            || self.plan.get_injections(node).any(is_in_effect)
    }
}

fn overlaps(injection: &Injection, slots: &Range<f64>) -> bool {
    injection.slots.start < slots.end && slots.start < injection.slots.end
}

fn causes_refusals(injection: &Injection) -> bool {
    let is_skewed = injection.kind == FaultKind::ClockSkew
        && injection.value.abs() > MAX_CLOCK_SKEW.as_millis() as f64;
    injection.kind == FaultKind::DiskFull || is_skewed
}

fn stops_process(injection: &Injection) -> bool {
    injection.kind.causes_restart() || injection.kind == FaultKind::Pause
}

/// Replays one node's history.
struct NodeReader<'a> {
    run: &'a Run<'a>,
    node: NodeId,
    summary: TicketSummary,
    /// When each ticket was first in the pool.
    delivery_slots: HashMap<TicketId, f64>,
    /// The tickets that must be in the pool now.
    pool: HashSet<TicketId>,
    /// The tickets announced since the disk was last lost.
    announced: HashSet<TicketId>,
    /// When the node gave each outcome of its own tickets, or refused one.
    outcomes: HashMap<TicketId, Vec<(f64, Outcome)>>,
    /// The own tickets that a quorum, but not every validator, acknowledged. Their outcomes depend
    /// on who is reachable until the window's end, and so may follow it.
    partly_acknowledged: HashSet<TicketId>,
}

impl<'a> NodeReader<'a> {
    fn new(run: &'a Run<'a>, node: NodeId) -> Self {
        let rates = vec![SlotRate::default(); run.scenario.slots.ceil() as usize];
        let (delivery_slots, pool, announced, outcomes, partly_acknowledged) = Default::default();
        let summary = TicketSummary { rates, ..TicketSummary::default() };
        Self { run, node, summary, delivery_slots, pool, announced, outcomes, partly_acknowledged }
    }

    fn read(mut self) -> anyhow::Result<TicketSummary> {
        let (run, mut previous_start_slot) = (self.run, f64::NEG_INFINITY);
        for ValidatorRecord { time, event } in open_history(run.layout, self.node)? {
            let run_slot = run.layout.timebase.get_run_slot(time);
            match event {
                ValidatorEvent::Started => {
                    let slots = std::mem::replace(&mut previous_start_slot, run_slot)..run_slot;
                    let loses_disk = |injection: &Injection| {
                        matches!(injection.kind, FaultKind::Wipe | FaultKind::Rollback)
                            && slots.contains(&injection.slots.start)
                    };
                    if run.plan.get_injections(self.node).any(loses_disk) {
                        (self.pool, self.announced) = Default::default();
                    }
                }
                ValidatorEvent::Ticket(event) => self.apply(run_slot, event),
                _ => {}
            }
        }
        for planned in &run.lotteries {
            if run.to_run_slot(planned.lottery.timing().window_end) <= run.scenario.slots {
                self.list_omissions(planned);
                self.list_claims(planned);
            }
        }
        for rate in &mut self.summary.rates {
            (rate.max_sent_count, rate.max_pooled_count) = (rate.sent_count, rate.pooled_count);
        }
        Ok(self.summary)
    }

    fn apply(&mut self, run_slot: f64, event: TicketEvent) {
        let mut outside_run = SlotRate::default();
        let rate = self.summary.rates.get_mut(run_slot as usize).unwrap_or(&mut outside_run);
        match event {
            TicketEvent::Forwarded => rate.sent_count += 1,
            TicketEvent::Queried => self.count("tickets.queries".into()),
            TicketEvent::Pooled { id } => {
                rate.pooled_count += 1;
                let is_first = self.announced.insert(id);
                self.check(run_slot, id, is_first, "announced it twice");
                self.add_to_pool(run_slot, id);
            }
            TicketEvent::Restored { epoch, ids } => {
                let restored = HashSet::from_iter(ids);
                let is_of_epoch = |id: &&TicketId| self.run.epochs_by_id.get(*id) == Some(&epoch);
                let lost: Vec<_> =
                    self.pool.difference(&restored).filter(is_of_epoch).copied().collect();
                lost.into_iter()
                    .for_each(|id| self.check(run_slot, id, false, "lost it in a restart"));
                restored.into_iter().for_each(|id| self.add_to_pool(run_slot, id));
            }
            TicketEvent::Submitted { id, kind, refusal } => {
                let answer = refusal.map_or("accepted".into(), |reason| format!("{reason:?}"));
                self.count(format!("tickets.{kind:?}.{answer}").to_lowercase());
                match (kind, refusal) {
                    (SubmissionKind::Invalid | SubmissionKind::Late, _) => {
                        let defect = "had it accepted by its proxy, although it is invalid or late";
                        self.check(run_slot, id, refusal.is_some(), defect);
                    }
                    (SubmissionKind::Valid, Some(reason)) if reason != Reason::DuplicateTicket => {
                        self.outcomes
                            .entry(id)
                            .or_default()
                            .push((run_slot, Err(reason.to_string())));
                    }
                    _ => {}
                }
            }
            TicketEvent::Decided(ticket) => {
                let parameters = self.run.lotteries[0].lottery.parameters();
                let partial_counts = parameters.quorum()..parameters.validator_count.into();
                if partial_counts.contains(&ticket.acknowledged_count.into()) {
                    self.partly_acknowledged.insert(ticket.body.id);
                }
                let outcome = match ticket.outcome {
                    Some(TicketOutcome::Failed(failure)) => Err(failure.to_string()),
                    _ => Ok(()),
                };
                self.outcomes.entry(ticket.body.id).or_default().push((run_slot, outcome));
            }
        }
    }

    fn add_to_pool(&mut self, run_slot: f64, id: TicketId) {
        if !self.run.epochs_by_id.contains_key(&id) {
            self.check(run_slot, id, false, "pooled it, although it is invalid");
        }
        self.pool.insert(id);
        self.delivery_slots.entry(id).or_insert(run_slot);
    }

    fn list_omissions(&mut self, planned: &PlannedLottery) {
        let (run, timing) = (self.run, planned.lottery.timing());
        let last_tenth =
            run.to_run_slot(timing.reachable_from())..run.to_run_slot(timing.window_end);
        let index = run.layout.nodes[self.node].index;
        if run.plan.get_holder(index, planned.start_slot) != self.node
            || run.is_faulted(self.node, last_tenth.clone(), |fault| !fault.kind.is_reachable())
        {
            return;
        }
        let omissions = match run.is_faulted(self.node, last_tenth.clone(), causes_refusals) {
            true => &mut self.summary.refusals,
            false => &mut self.summary.omissions,
        };
        for ticket in &planned.tickets {
            if self.delivery_slots.get(&ticket.id).is_none_or(|&slot| slot >= last_tenth.end) {
                omissions.insert(to_hex(&ticket.id), vec![index]);
            }
        }
    }

    fn list_claims(&mut self, planned: &PlannedLottery) {
        let (run, node, timing) = (self.run, self.node, planned.lottery.timing());
        let [on_time_end, decision_slot, half_lottery_slot] =
            [timing.on_time_end(), timing.decision_time(), timing.window_end]
                .map(|time| run.to_run_slot(time));
        // Without a fault, a sender's own count of acknowledgements does not extend its deadline.
        let window = planned.start_slot..half_lottery_slot;
        let has_faults = run.plan.injections.iter().any(|injection| overlaps(injection, &window));
        let is_claimed =
            |ticket: &&PlannedTicket| ticket.sender == node && ticket.submit_slot < on_time_end;
        for ticket in planned.tickets.iter().filter(is_claimed) {
            let proxy =
                run.plan.get_holder(planned.lottery.get_proxies(ticket.id)[0], planned.end_slot);
            let is_faulted =
                |node| run.is_faulted(node, planned.start_slot..half_lottery_slot, |_| true);
            let is_last_poll_due = has_faults && self.partly_acknowledged.contains(&ticket.id);
            let (decision_end, margin) = match is_last_poll_due {
                // The margin is for storing an outcome that is decided at the deadline.
                true => (timing.outcome_deadline(), timing.window_end - timing.decision_time()),
                false => (timing.window_end, Duration::ZERO),
            };
            let decision_slots = decision_slot..run.to_run_slot(decision_end);
            if run.is_faulted(node, decision_slots.clone(), stops_process) {
                continue;
            }
            // A sender can only go by its own clock. Deliveries keep their deadline in true time.
            let lag = run.get_clock_lag(node, decision_slots);
            let outcome_deadline = run.to_run_slot(decision_end + margin + lag);
            // A sender that lost its disk may give two answers, and a success is the one to check.
            let outcomes = self.outcomes.remove(&ticket.id).into_iter().flatten();
            let outcome =
                outcomes.filter(|(slot, _)| *slot < outcome_deadline).map(|entry| entry.1).min();
            self.count(match outcome {
                Some(Ok(())) => "tickets.delivered".into(),
                _ => "tickets.failed".into(),
            });
            self.summary.claims.push(Claim {
                id: to_hex(&ticket.id),
                half_lottery_slot,
                outcome,
                is_sender_or_proxy_faulted: is_faulted(node) || is_faulted(proxy),
            });
        }
    }

    fn check(&mut self, run_slot: f64, id: TicketId, is_correct: bool, defect: &str) {
        let describe = || format!("ticket {}: validator {} {defect}", to_hex(&id), self.node);
        self.summary.tally.record(run_slot, is_correct.then_some(()).ok_or_else(describe));
    }

    fn count(&mut self, name: String) {
        *self.summary.counters.entry(name).or_default() += 1;
    }
}
