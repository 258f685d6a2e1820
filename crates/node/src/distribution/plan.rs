//! Which shard to push when: a state machine without I/O.
//!
//! Each guarantor pushes its own third at once. It takes over other shards by one rule: the
//! assurances that it has or still expects must exceed the quorum by a surplus. After the quorum,
//! whatever stays unassured is pushed by one backup after the other. Small shards of an absent
//! guarantor are all taken over at once, and an unreachable validator is neither expected nor sent to.
//!
//! A slow network must not cause more traffic, or overload would sustain itself. So an assurance is
//! expected for as long as the own third suggests, retries back off and draw on the node's
//! `RetryBudget`, and a relayed shard is never retried directly.
//!
//! Nor must validators that are slow, or that refuse as a third does after a restart. A backup pushes
//! to them only if their first sender does worse than it does itself. A refused push is repeated
//! slowly, and after the quorum only if its shard is not stored.

use std::{collections::BTreeSet, time::Duration};

use coreguard_network::get_transfer_time;
use coreguard_protocol::{Parameters, ValIndex};
use coreguard_runtime::Backoff;
use tokio::time::Instant;

use super::{
    GroupView, Presence,
    refusals::RefusalCause,
    targets::{Duty, Target},
};
use crate::{
    limits::Urgency,
    timing::{Timing, URGENT_RETRY_DELAY},
};

/// A surplus of a tenth of the validators reaches the quorum without their slowest eighth.
const SURPLUS_DIVISOR: usize = 10;
/// A retry that another signer is expected to make waits this many times longer.
const BACKUP_RETRY_FACTOR: u32 = 4;
/// An overdue call is repeated this many queueing delays later.
const OVERDUE_DELAY_FACTOR: u32 = 40;
/// If a third leaves the uplink within this time, more shards than the quorum needs delay no other.
pub const MAX_SMALL_THIRD_TIME: Duration = Duration::from_millis(50);
/// On a faster link, CPU time limits a scatter: an executor that also receives shards sends about this much.
pub const MAX_SCATTER_MBIT: u32 = 1_000;

/// Returns the time in which a guarantor sends a third of `third_len` bytes.
pub fn estimate_third_time(third_len: usize, link_mbit: u32) -> Duration {
    get_transfer_time(third_len, link_mbit.min(MAX_SCATTER_MBIT))
}

/// Returns how many assurances a guarantor must have or expect: the quorum and its surplus.
pub fn get_required_count(parameters: &Parameters) -> usize {
    parameters.quorum() + usize::from(parameters.validator_count).div_ceil(SURPLUS_DIVISOR)
}

pub struct ScatterPlan {
    quorum: usize,
    required_count: usize,
    timing: Timing,
    is_relayed: bool,
    has_small_shards: bool,
    /// The transfer time of half a third. Early shards can answer sooner, but a co-guarantor that
    /// signed later still needs it.
    min_median_time: Duration,
    start: Instant,
    targets: Vec<TargetState>,
    /// When half of the own third had answered, which measures how long a healthy third takes.
    median_instant: Option<Instant>,
    quorum_instant: Option<Instant>,
    /// When to ask the retry budget again after it has refused. A timer per target would wake an
    /// overloaded node hundreds of times per package.
    budget_instant: Instant,
}

struct TargetState {
    target: Target,
    assured_count: usize,
    /// Always true for a row, whose members the relay may reach although this guarantor does not.
    is_reachable: bool,
    /// Why the validator has refused a direct push of this guarantor.
    refusal: Option<RefusalCause>,
    /// Whether another guarantor has probably reached it, so that it is slow or has refused.
    is_left_to_sender: bool,
    /// When the push that is in flight began.
    push_start: Option<Instant>,
    attempt_count: u32,
    /// Whether a push has ended otherwise than by being overdue.
    has_ended: bool,
    last_completion: Instant,
}

/// How much longer a duplicate waits while replies are late for lack of CPU time.
#[derive(Clone, Copy)]
struct OverloadDelays {
    relay_takeover: Duration,
    overdue_call: Duration,
}

/// Shards to send in one stream.
pub struct Push {
    pub target_index: usize,
    /// One validator, or members of one row in ascending order.
    pub validators: Vec<ValIndex>,
    pub is_retry: bool,
    /// How many of the row's reachable relays to skip, or `None` for a direct push.
    pub relay_rank: Option<usize>,
}

/// A push that has ended.
pub struct Completion {
    pub target_index: usize,
    /// Whether it was a call whose reply may only be late.
    pub is_overdue: bool,
}

/// What to do after a call of [`ScatterPlan::poll`].
#[derive(Default)]
pub struct Actions {
    /// Most urgent first.
    pub pushes: Vec<Push>,
    /// The targets whose pushes are in flight although all their validators have assured.
    pub obsolete_targets: Vec<usize>,
    /// When to poll again, unless the view changes or a push ends sooner.
    pub timeout: Option<Instant>,
}

/// What the guarantor knows when it polls the plan.
pub trait ScatterView: GroupView {
    fn get_assured_count(&self) -> usize;
    fn is_assured(&self, validator: ValIndex) -> bool;
    fn is_reachable(&self, validator: ValIndex) -> bool;
    fn get_refusal(&self, validator: ValIndex) -> Option<RefusalCause>;
    /// Returns whether a late reply is likelier to mean a fault than a queue.
    fn has_spare_capacity(&self) -> bool;
    /// Returns the queueing delay that recent replies imply.
    fn get_reply_delay(&self) -> Duration;
    /// Charges the repetition of `shard_count` shards to the retry budget, unless it is too low.
    fn try_retry(&self, shard_count: usize, urgency: Urgency) -> bool;
}

impl ScatterPlan {
    pub fn new(
        parameters: &Parameters,
        timing: Timing,
        targets: Vec<Target>,
        is_relayed: bool,
        third_transfer_time: Duration,
        start: Instant,
    ) -> Self {
        let to_state = |target| TargetState {
            target,
            assured_count: 0,
            is_reachable: true,
            refusal: None,
            is_left_to_sender: false,
            push_start: None,
            attempt_count: 0,
            has_ended: false,
            last_completion: start,
        };
        Self {
            quorum: parameters.quorum(),
            required_count: get_required_count(parameters),
            timing,
            is_relayed,
            has_small_shards: third_transfer_time <= MAX_SMALL_THIRD_TIME,
            min_median_time: third_transfer_time / 2,
            start,
            targets: targets.into_iter().map(to_state).collect(),
            median_instant: None,
            quorum_instant: None,
            budget_instant: start,
        }
    }

    pub fn quorum_instant(&self) -> Option<Instant> {
        self.quorum_instant
    }

    pub fn median_instant(&self) -> Option<Instant> {
        self.median_instant
    }

    pub fn poll(&mut self, now: Instant, view: &impl ScatterView) -> Actions {
        self.observe(now, view);
        self.compare_with_senders(view);
        let (mut actions, mut ready) = (Actions::default(), Vec::new());
        let mut expected_count = view.get_assured_count();
        let overload_delays = OverloadDelays {
            relay_takeover: self.timing.relay_retry_delay * (!view.has_spare_capacity()).into(),
            overdue_call: view.get_reply_delay() * OVERDUE_DELAY_FACTOR,
        };
        // Normally, the other sound guarantor takes over as many shards as this one.
        let is_absent =
            |state: &TargetState| view.get_presence(state.target.owner) == Presence::Absent;
        let is_alone =
            self.has_small_shards && !self.is_relayed && self.targets.iter().any(is_absent);
        let helper_count = if is_alone { 1 } else { 2 };
        for (index, state) in self.targets.iter().enumerate() {
            let (is_in_flight, unassured_count) =
                (state.push_start.is_some(), state.count_unassured());
            if unassured_count == 0 {
                actions.obsolete_targets.extend(is_in_flight.then_some(index));
                continue;
            }
            if !state.is_reachable {
                continue;
            }
            let presence = view.get_presence(state.target.owner);
            let is_inherited = self.has_small_shards
                && (state.target.duty, presence) == (Duty::FirstBackup, Presence::Absent)
                && !state.is_owner();
            let is_takeover = state.target.duty != Duty::Own;
            if self.quorum_instant.is_none() {
                let overdue_instant = self.get_overdue_instant(state, presence);
                if overdue_instant.is_none_or(|instant| now < instant) {
                    actions.limit_timeout(overdue_instant);
                    expected_count += unassured_count
                        * if is_takeover && is_in_flight { helper_count } else { 1 };
                    if is_takeover {
                        continue;
                    }
                }
            }
            if is_in_flight {
                continue;
            }
            match self.get_ready_instant(state, presence, overload_delays) {
                Some(instant) if instant <= now => {
                    ready.push((is_takeover && !is_inherited, state.attempt_count, presence, index))
                }
                instant => actions.limit_timeout(instant),
            }
        }
        let (urgency, mut takeover_count) = match self.quorum_instant {
            Some(_) => (Urgency::Deferrable, usize::MAX),
            None => {
                let shortfall = self.required_count.saturating_sub(expected_count);
                (Urgency::Critical, shortfall.div_ceil(helper_count))
            }
        };
        if now < self.budget_instant {
            actions.timeout = actions.timeout.map(|timeout| timeout.max(self.budget_instant));
        }
        ready.sort_unstable();
        let (backoff, push_timeout) = (self.get_backoff(), self.get_expectation_timeout());
        for (is_takeover, attempt_count, presence, target_index) in ready {
            let state = &mut self.targets[target_index];
            if is_takeover && takeover_count == 0 {
                break;
            }
            // An owner that has signed and is late may be waiting for a faulty relay.
            let is_duplicate = is_takeover && presence == Presence::Signed;
            if state.refusal.is_some() {
                // It must not use up the budget for lost pushes, which the quorum is likelier to need.
                if !view.try_retry(1, Urgency::Deferrable) {
                    state.last_completion = now;
                    actions.limit_timeout(Some(now + self.timing.backup_delay));
                    continue;
                }
            } else if attempt_count > 0 || is_duplicate && !state.target.is_ceded {
                // The first push of a ceded shard is free, so that false claims cannot exhaust the budget.
                if now >= self.budget_instant && !view.try_retry(state.count_unassured(), urgency) {
                    self.budget_instant = now + backoff.get_delay(0, state.get_seed());
                }
                if now < self.budget_instant {
                    actions.limit_timeout(Some(self.budget_instant));
                    continue;
                }
            }
            if is_takeover {
                takeover_count = takeover_count.saturating_sub(state.count_unassured());
            }
            state.push_start = Some(now);
            actions.limit_timeout(push_timeout.map(|timeout| now + timeout));
            let validators =
                state.target.validators.clone().filter(|&index| !view.is_assured(index)).collect();
            let relay_rank =
                self.is_relayed.then_some(attempt_count as usize + usize::from(is_duplicate));
            actions.pushes.push(Push {
                target_index,
                validators,
                is_retry: attempt_count > 0,
                relay_rank,
            });
        }
        actions
    }

    /// Notes that a push ended. Shards that stay unassured are pushed again.
    pub fn handle_completion(&mut self, now: Instant, completion: Completion) {
        let state = &mut self.targets[completion.target_index];
        state.has_ended |= !completion.is_overdue;
        state.push_start = None;
        state.attempt_count += 1;
        state.last_completion = now;
    }

    fn observe(&mut self, now: Instant, view: &impl ScatterView) {
        for state in &mut self.targets {
            let validators = state.target.validators.clone();
            state.is_reachable = self.is_relayed || view.is_reachable(validators.start);
            state.assured_count = validators.filter(|&index| view.is_assured(index)).count();
            let is_open = !self.is_relayed && state.assured_count == 0;
            state.refusal =
                is_open.then(|| view.get_refusal(state.target.validators.start)).flatten();
        }
        self.quorum_instant =
            (view.get_assured_count() >= self.quorum).then(|| self.quorum_instant.unwrap_or(now));
        let own_third = self.targets.iter().take_while(|state| state.target.duty == Duty::Own);
        let answered = own_third.clone().filter(|state| state.assured_count > 0);
        let pending = own_third
            .filter(|state| state.assured_count == 0 && !state.has_ended)
            .filter(|state| state.is_reachable);
        if self.median_instant.is_none() && answered.count() >= pending.count() {
            self.median_instant = Some(now);
        }
    }

    /// Marks the targets that another signer pushes, unless a clearly larger share of them is unassured
    /// than of the own third. A faulty signer can thus leave only a few shards to repair.
    fn compare_with_senders(&mut self, view: &impl ScatterView) {
        let own_len = self.targets.partition_point(|state| state.target.duty == Duty::Own);
        let (own_third, others) = self.targets.split_at_mut(own_len);
        others.iter_mut().for_each(|state| state.is_left_to_sender = false);
        let is_open = |state: &&TargetState| state.is_reachable && state.assured_count == 0;
        let own_open_count = own_third.iter().filter(is_open).count();
        if self.is_relayed || own_open_count == 0 {
            return;
        }
        let owners = BTreeSet::from_iter(others.iter().map(|state| state.target.owner));
        for owner in owners {
            // The first backup pushes in place of an owner that has not signed.
            let is_signed = view.get_presence(owner) == Presence::Signed;
            let is_pushed = |state: &TargetState| {
                state.target.owner == owner
                    && (is_signed || state.target.duty == Duty::SecondBackup)
            };
            let pushed = others.iter().filter(|state| is_pushed(state));
            let expected_count = (own_open_count * pushed.clone().count()).div_ceil(own_len);
            // The root term is about three standard deviations of the difference between two samples.
            if pushed.filter(is_open).count() <= expected_count + 3 * expected_count.isqrt() {
                others.iter_mut().for_each(|state| state.is_left_to_sender |= is_pushed(state));
            }
        }
    }

    /// Returns when the next push to an idle target may start, or `None` if none will.
    fn get_ready_instant(
        &self,
        state: &TargetState,
        owner_presence: Presence,
        overload_delays: OverloadDelays,
    ) -> Option<Instant> {
        let (timing, duty) = (&self.timing, state.target.duty);
        // The rest of a row that its relay has served is probably down.
        let is_served = state.assured_count > 0;
        let not_before = match self.quorum_instant {
            // Those validators will pull their shards when they are back.
            Some(_) if is_served || state.is_left_to_sender => return None,
            Some(_) if state.refusal == Some(RefusalCause::Unsigned) => return None,
            Some(instant) => instant + (timing.backup_delay + (instant - self.start)) * duty as u32,
            None if is_served || state.is_left_to_sender => {
                self.start + self.get_expectation_timeout()? + timing.slot / 2
            }
            None if duty == Duty::Own => self.start,
            // Another relay has no batches to add the row to, so it wakes every member for one shard.
            None if self.is_relayed && owner_presence == Presence::Signed => {
                self.start + self.get_expectation_timeout()? + overload_delays.relay_takeover
            }
            // The first backup goes first, and a late owner needs its downlink for the bundle.
            None if duty == Duty::SecondBackup || state.is_owner() => {
                self.start + self.get_expectation_timeout()?
            }
            None => self.start,
        };
        let is_responsible = duty == Duty::Own || owner_presence != Presence::Signed;
        let retry_index = state.attempt_count.checked_sub(1);
        let backoff = match (state.refusal, self.quorum_instant) {
            (None, _) => self.get_backoff(),
            (Some(_), None) => Backoff::new(timing.backup_delay, timing.slot / 2),
            (Some(_), Some(_)) => Backoff::new(timing.slot / 2, timing.slot),
        };
        let delay = retry_index.map(|index| backoff.get_delay(index, state.get_seed()));
        let delay =
            delay.unwrap_or_default() * if is_responsible { 1 } else { BACKUP_RETRY_FACTOR };
        let is_overdue = state.attempt_count > 0 && !state.has_ended;
        let yields_to_load = is_overdue || state.refusal.is_some();
        let delay = delay + overload_delays.overdue_call * yields_to_load.into();
        Some(not_before.max(state.last_completion + delay))
    }

    fn get_backoff(&self) -> Backoff {
        let Timing { relay_retry_delay, push_retry_delay, .. } = self.timing;
        match self.is_relayed {
            true => Backoff::new(relay_retry_delay, 8 * relay_retry_delay),
            false if self.has_small_shards && self.quorum_instant.is_none() => {
                Backoff::new(URGENT_RETRY_DELAY.min(push_retry_delay), 16 * push_retry_delay)
            }
            false => Backoff::new(push_retry_delay, 16 * push_retry_delay),
        }
    }

    /// Returns when the assurances of a target are no longer expected, or `None` while the own
    /// third is too slow to tell.
    fn get_overdue_instant(&self, state: &TargetState, owner: Presence) -> Option<Instant> {
        let push_start = match (state.push_start, owner) {
            (Some(push_start), _) => push_start,
            (None, _) if state.attempt_count > 0 => return Some(self.start),
            (None, Presence::Absent) => return Some(self.start),
            (None, Presence::Unsigned) => {
                let instant = self.median_instant?.max(self.start + state.target.min_reply_time);
                return Some(instant + self.timing.forward_delay);
            }
            (None, Presence::Signed) => {
                let min_timeout = 2 * (state.target.min_reply_time + self.timing.forward_delay);
                return Some(self.start + self.get_expectation_timeout()?.max(min_timeout));
            }
        };
        Some(push_start + self.get_expectation_timeout()?)
    }

    /// Returns twice the time in which half of a healthy third is assured and forwarded.
    fn get_expectation_timeout(&self) -> Option<Duration> {
        let median_time = self.min_median_time.max(self.median_instant? - self.start);
        let relay_time = self.timing.relay_interval * self.is_relayed.into();
        Some(2 * (median_time + self.timing.forward_delay) + relay_time)
    }
}

impl TargetState {
    fn get_seed(&self) -> (ValIndex, ValIndex, u8) {
        (self.target.validators.start, self.target.owner, self.target.duty as u8)
    }

    fn is_owner(&self) -> bool {
        self.target.validators == (self.target.owner..self.target.owner + 1)
    }

    fn count_unassured(&self) -> usize {
        self.target.validators.len() - self.assured_count
    }
}

impl Actions {
    fn limit_timeout(&mut self, limit: Option<Instant>) {
        self.timeout = self.timeout.into_iter().chain(limit).min();
    }
}

#[cfg(test)]
mod tests {
    use coreguard_protocol::Group;

    use super::*;
    use crate::distribution::{Rows, targets::list_targets};

    const GROUP: Group = [5, 400, 1_000];
    const LATENCY: Duration = Duration::from_millis(100);
    const TICK: Duration = Duration::from_millis(10);

    #[derive(Default)]
    struct Model {
        assured: BTreeSet<ValIndex>,
        signers: Vec<ValIndex>,
        /// The validators that the transport knows to be dead.
        unreachable: BTreeSet<ValIndex>,
        is_budget_empty: bool,
    }

    impl GroupView for Model {
        fn get_presence(&self, guarantor: ValIndex) -> Presence {
            match self.signers.contains(&guarantor) {
                true => Presence::Signed,
                false if self.is_reachable(guarantor) => Presence::Unsigned,
                false => Presence::Absent,
            }
        }
    }

    impl ScatterView for Model {
        fn get_assured_count(&self) -> usize {
            self.assured.len()
        }

        fn is_assured(&self, validator: ValIndex) -> bool {
            self.assured.contains(&validator)
        }

        fn is_reachable(&self, validator: ValIndex) -> bool {
            !self.unreachable.contains(&validator)
        }

        fn get_refusal(&self, _: ValIndex) -> Option<RefusalCause> {
            None
        }

        fn has_spare_capacity(&self) -> bool {
            true
        }

        fn get_reply_delay(&self) -> Duration {
            Duration::ZERO
        }

        fn try_retry(&self, _: usize, _: Urgency) -> bool {
            !self.is_budget_empty
        }
    }

    fn complete(push: &Push) -> Completion {
        Completion { target_index: push.target_index, is_overdue: false }
    }

    fn build_plan(own_index: ValIndex, is_relayed: bool, start: Instant) -> ScatterPlan {
        let parameters = Parameters::new(1_023, Duration::ZERO);
        let timing = Timing {
            forward_delay: TICK,
            relay_interval: Duration::ZERO,
            ..Timing::new(&parameters)
        };
        let targets = list_targets(
            &parameters,
            7,
            GROUP,
            own_index,
            is_relayed.then(|| Rows::new(&parameters)),
        );
        ScatterPlan::new(&parameters, timing, targets, is_relayed, Duration::ZERO, start)
    }

    /// Runs the plans of `signers` for one slot. A push to a dead validator or relay never ends.
    /// Returns the time to the quorum, the number of pushes and the number of assurances.
    fn simulate(
        signers: &[ValIndex],
        is_relayed: bool,
        is_dead: impl Fn(ValIndex) -> bool,
    ) -> (Duration, usize, usize) {
        simulate_model(Model { signers: signers.to_vec(), ..Model::default() }, is_relayed, is_dead)
    }

    fn simulate_model(
        mut model: Model,
        is_relayed: bool,
        is_dead: impl Fn(ValIndex) -> bool,
    ) -> (Duration, usize, usize) {
        let (parameters, start) = (Parameters::new(1_023, Duration::ZERO), Instant::now());
        let rows = Rows::new(&parameters);

        let mut plans: Vec<_> =
            model.signers.iter().map(|&own| build_plan(own, is_relayed, start)).collect();
        let mut pushes: Vec<(Instant, usize, Push)> = Vec::new();
        for now in (0..600).map(|tick| start + TICK * tick) {
            for (_, sender, push) in pushes.iter().filter(|&&(due, ..)| due == now) {
                let first = push.validators[0];
                if !is_dead(
                    push.relay_rank
                        .map_or(first, |rank| rows.list_relays(first, 0).nth(rank).unwrap()),
                ) {
                    model
                        .assured
                        .extend(push.validators.iter().filter(|&&validator| !is_dead(validator)));
                    plans[*sender].handle_completion(now, complete(push));
                }
            }
            for (sender, plan) in plans.iter_mut().enumerate() {
                pushes.extend(
                    plan.poll(now, &model)
                        .pushes
                        .into_iter()
                        .map(|push| (now + LATENCY, sender, push)),
                );
            }
        }
        (plans[0].quorum_instant().unwrap() - start, pushes.len(), model.assured.len())
    }

    #[test]
    fn empty_retry_budget_postpones_retries_and_takeovers() {
        let (parameters, start) = (Parameters::new(1_023, Duration::ZERO), Instant::now());
        let mut plan = build_plan(GROUP[0], false, start);
        let mut model =
            Model { signers: GROUP.to_vec(), is_budget_empty: true, ..Model::default() };
        plan.poll(start, &model)
            .pushes
            .iter()
            .for_each(|push| plan.handle_completion(start, complete(push)));
        assert!(plan.poll(start + parameters.slot_duration(), &model).pushes.is_empty());
        model.is_budget_empty = false;
        let deadline = start + parameters.slot_duration() + plan.timing.push_retry_delay;
        assert!(plan.poll(deadline, &model).pushes.len() >= 341);
    }

    #[test]
    fn ceded_shards_are_taken_over_without_a_retry_budget() {
        let start = Instant::now();
        let mut plan = build_plan(GROUP[0], false, start);
        for TargetState { target, .. } in &mut plan.targets[41..341] {
            (target.owner, target.duty, target.is_ceded) = (GROUP[1], Duty::FirstBackup, true);
            target.min_reply_time = 2 * LATENCY;
        }
        let mut model =
            Model { signers: GROUP.to_vec(), is_budget_empty: true, ..Model::default() };
        model.assured.extend(plan.poll(start, &model).pushes.iter().map(|push| push.validators[0]));
        let push_counts =
            [1, 4, 5].map(|count| plan.poll(start + count * LATENCY, &model).pushes.len());
        assert_eq!(push_counts, [0, 0, 300]);
    }

    #[test]
    fn healthy_group_sends_one_push_per_row() {
        assert_eq!(simulate(&GROUP, true, |_| false), (LATENCY, 33, 1_023));
    }

    #[test]
    fn row_with_dead_members_is_repeated_half_a_slot_after_it_is_overdue() {
        let start = Instant::now();
        let mut plan = build_plan(GROUP[0], true, start);
        let mut model = Model { signers: GROUP.to_vec(), ..Model::default() };
        for push in plan.poll(start, &model).pushes {
            model.assured.extend(&push.validators[10..]);
            plan.handle_completion(start, complete(&push));
        }
        plan.poll(start + LATENCY, &model);
        let due_instant = start + 2 * (LATENCY + TICK) + plan.timing.slot / 2;
        let mut count_own_pushes = |now| {
            plan.poll(now, &model).pushes.iter().filter(|push| push.target_index < 11).count()
        };
        assert_eq!([count_own_pushes(due_instant - TICK), count_own_pushes(due_instant)], [0, 11]);
    }

    #[test]
    fn takeover_avoids_the_relay_that_an_owner_waits_for() {
        let is_dead = |validator| validator < 15 * 31 && validator % 31 == 0;
        let (time_to_quorum, _, assured_count) = simulate(&GROUP, true, is_dead);
        assert_eq!(assured_count, 1_023 - 15);
        assert!(time_to_quorum < 4 * LATENCY, "{time_to_quorum:?}");
    }

    #[test]
    fn healthy_group_pushes_each_shard_once() {
        assert_eq!(simulate(&GROUP, false, |_| false), (LATENCY, 1_023, 1_023));
    }

    #[test]
    fn absent_guarantor_delays_the_quorum_by_one_takeover_and_duplicates_nothing() {
        assert_eq!(simulate(&GROUP[..2], false, |_| false), (2 * LATENCY + TICK, 1_023, 1_023));
    }

    #[test]
    fn known_outages_cost_neither_time_nor_pushes_nor_retries() {
        let unreachable = BTreeSet::from_iter((1..1_000).step_by(5).chain([GROUP[2]]));
        let model = Model {
            signers: GROUP[..2].to_vec(),
            unreachable: unreachable.clone(),
            is_budget_empty: true,
            ..Model::default()
        };
        let live_count = 1_023 - unreachable.len();
        let outcome = simulate_model(model, false, |validator| unreachable.contains(&validator));
        assert_eq!(outcome, (LATENCY, live_count, live_count));
    }

    #[test]
    fn quorum_is_reached_when_only_a_quorum_is_alive() {
        let is_dead =
            |validator| validator == 1_000 || (100..440).contains(&validator) && validator != 400;
        let (time_to_quorum, _, assured_count) = simulate(&GROUP[..2], false, is_dead);
        assert_eq!(assured_count, 683);
        assert!(time_to_quorum <= 8 * LATENCY, "{time_to_quorum:?}");
    }

    #[test]
    fn maximum_shards_are_not_small_on_any_link() {
        let is_small = |shard_len: usize, link_mbit| {
            estimate_third_time(341 * shard_len, link_mbit) <= MAX_SMALL_THIRD_TIME
        };
        for link_mbit in [500, 10_000, 100_000] {
            assert!(is_small(6_000, link_mbit) && !is_small(37_000, link_mbit), "{link_mbit}");
        }
    }
}
