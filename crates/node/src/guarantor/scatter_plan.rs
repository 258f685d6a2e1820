//! Which shard to push when: a state machine without I/O.
//!
//! Each guarantor pushes its own third at once. Two thirds are one assurance short of the quorum,
//! so a guarantor whose third is done takes over just enough of the others' to reach it. After the
//! quorum there is no hurry, and it takes over whatever is still unassured.
//!
//! A slow network must not cause more traffic, or overload would sustain itself. So a takeover is
//! timed by how long the own third took, retries back off, and a relayed shard is never retried
//! directly.

use std::{ops::Range, time::Duration};

use coreguard_protocol::{CoreIndex, Group, Parameters, ValIndex};
use tokio::time::Instant;

use crate::relay::Rows;

/// Doubling the takeover this often covers every validator.
const MAX_TAKEOVER_ROUND: u32 = 10;

pub struct ScatterPlan {
    quorum: usize,
    slot_duration: Duration,
    /// The time that a co-guarantor's assurances need to reach this guarantor.
    forward_delay: Duration,
    is_relayed: bool,
    start: Instant,
    /// This guarantor's third, then the part of each other third that it takes over first, then the rest.
    targets: Vec<Target>,
    /// Each validator's position in `targets`.
    positions: Vec<usize>,
    /// When half of the own third had answered, which measures how long a healthy third takes.
    median_instant: Option<Instant>,
    quorum_instant: Option<Instant>,
}

/// What one push covers: a row if shards are relayed, otherwise one validator.
struct Target {
    validators: Range<ValIndex>,
    owner: ValIndex,
    duty: Duty,
    is_in_flight: bool,
    attempt_count: u32,
    last_completion: Instant,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Duty {
    Own,
    FirstBackup,
    SecondBackup,
}

/// Shards to send in one stream.
pub struct Push {
    /// One validator, or members of one row in ascending order.
    pub validators: Vec<ValIndex>,
    /// How many of the row's reachable relays to skip, or `None` for a direct push.
    pub relay_rank: Option<usize>,
}

/// What the guarantor knows when it polls the plan.
pub trait ScatterView {
    fn get_assured_count(&self) -> usize;
    fn is_assured(&self, validator: ValIndex) -> bool;
    /// Returns whether `guarantor` has signed, and is thus expected to push its own third.
    fn has_signed(&self, guarantor: ValIndex) -> bool;
    fn is_overloaded(&self) -> bool;
}

impl ScatterPlan {
    pub fn new(
        parameters: &Parameters,
        core: CoreIndex,
        group: Group,
        own_index: ValIndex,
        rows: Option<Rows>,
        forward_delay: Duration,
        start: Instant,
    ) -> Self {
        // A group keeps its thirds for a whole epoch, so its pushes use connections that are warm.
        // Without relays, each guarantor's own shard is the first of its third.
        let (first_units, mut units): (Vec<_>, Vec<_>) = match rows {
            Some(rows) => (Vec::new(), rows.list().zip(0..).collect()),
            None => {
                let others = (0..parameters.validator_count).filter(|index| !group.contains(index));
                let to_unit = |index| index..index + 1;
                (
                    group.map(to_unit).into_iter().zip(0..).collect(),
                    others.map(to_unit).zip(0..).collect(),
                )
            }
        };
        // Cores start at different validators, so that simultaneous scatters spread their load.
        let offset = units.len() * usize::from(core) / usize::from(parameters.core_count());
        units.rotate_left(offset);
        let mut targets: Vec<Target> = (first_units.into_iter().chain(units))
            .map(|(validators, rank): (_, usize)| {
                let (owner, first_backup) = (group[rank % 3], group[(rank + 1 + rank / 3 % 2) % 3]);
                let duty = match own_index {
                    index if index == owner => Duty::Own,
                    index if index == first_backup => Duty::FirstBackup,
                    _ => Duty::SecondBackup,
                };
                Target {
                    validators,
                    owner,
                    duty,
                    is_in_flight: false,
                    attempt_count: 0,
                    last_completion: start,
                }
            })
            .collect();
        targets.sort_by_key(|target| target.duty);
        // A takeover starts where the owner will arrive last.
        targets
            .chunk_by_mut(|left, right| left.duty == right.duty)
            .skip(1)
            .for_each(<[Target]>::reverse);
        let mut positions = vec![0; parameters.validator_count.into()];
        for (position, target) in targets.iter().enumerate() {
            target.validators.clone().for_each(|index| positions[usize::from(index)] = position);
        }
        Self {
            quorum: parameters.quorum(),
            slot_duration: parameters.slot_duration(),
            forward_delay,
            is_relayed: rows.is_some(),
            start,
            targets,
            positions,
            median_instant: None,
            quorum_instant: None,
        }
    }

    pub fn quorum_instant(&self) -> Option<Instant> {
        self.quorum_instant
    }

    /// Returns the pushes to start now, most urgent first.
    pub fn poll(&mut self, now: Instant, view: &impl ScatterView) -> Vec<Push> {
        self.observe(now, view);
        let mut pushes: Vec<Push> = Vec::new();
        let mut takeover_count = self.get_takeover_count(now, view);
        let mut ready: Vec<&Target> =
            self.targets.iter().filter(|target| self.is_ready(target, now, view)).collect();
        ready.sort_by_key(|target| {
            (target.duty != Duty::Own, target.attempt_count, view.has_signed(target.owner))
        });
        for target in ready {
            let validators: Vec<ValIndex> =
                target.validators.clone().filter(|&index| !view.is_assured(index)).collect();
            if target.duty != Duty::Own {
                if takeover_count == 0 {
                    break;
                }
                takeover_count = takeover_count.saturating_sub(validators.len());
            }
            // An owner that has signed and is late may be waiting for a faulty relay.
            let is_relay_suspect = target.duty != Duty::Own && view.has_signed(target.owner);
            let relay_rank = self
                .is_relayed
                .then(|| target.attempt_count as usize + usize::from(is_relay_suspect));
            pushes.push(Push { validators, relay_rank });
        }
        pushes.iter().for_each(|push| self.get_target(push).is_in_flight = true);
        pushes
    }

    /// Notes that `push` ended. Shards that stay unassured are pushed again later.
    pub fn handle_completion(&mut self, now: Instant, push: &Push) {
        let target = self.get_target(push);
        target.is_in_flight = false;
        target.attempt_count += 1;
        target.last_completion = now;
    }

    fn get_target(&mut self, push: &Push) -> &mut Target {
        &mut self.targets[self.positions[usize::from(push.validators[0])]]
    }

    fn is_ready(&self, target: &Target, now: Instant, view: &impl ScatterView) -> bool {
        let assured_count = target.count_assured(view);
        if target.is_in_flight || assured_count == target.validators.len() {
            return false;
        }
        let is_responsible = target.duty == Duty::Own || !view.has_signed(target.owner);
        // Under overload, a late push is far likelier to be queued than to be lost.
        if view.is_overloaded()
            && (target.attempt_count > 0 || !is_responsible)
            && now < target.last_completion + 2 * self.slot_duration
        {
            return false;
        }
        // The rest of a row that its relay has served is probably down.
        let is_served = assured_count > 0;
        let not_before = match self.quorum_instant {
            // Those validators will pull their shards when they are back.
            Some(_) if is_served => return false,
            Some(instant) => {
                instant + (self.slot_duration / 6 + (instant - self.start)) * target.duty as u32
            }
            None if is_served && target.duty != Duty::Own => self.start + self.slot_duration / 2,
            None => self.start,
        };
        let backoff = match (target.attempt_count, self.is_relayed) {
            (0, _) => Duration::ZERO,
            (count, true) => self.slot_duration / 8 * (1 << count.min(4)),
            (count, false) => self.slot_duration / 48 * (1 << count.min(5)),
        };
        now >= not_before.max(target.last_completion + backoff * if is_responsible { 1 } else { 4 })
    }

    fn observe(&mut self, now: Instant, view: &impl ScatterView) {
        if view.get_assured_count() < self.quorum {
            self.quorum_instant = None;
        } else {
            self.quorum_instant.get_or_insert(now);
        }
        let own_third = self.targets.iter().take_while(|target| target.duty == Duty::Own);
        let (answered, silent): (Vec<_>, Vec<_>) =
            own_third.partition(|target| target.count_assured(view) > 0);
        let pending_count = silent.iter().filter(|target| target.attempt_count == 0).count();
        if answered.len() >= pending_count {
            self.median_instant.get_or_insert(now);
        }
    }

    /// Returns how many more shards of other thirds may be in flight.
    fn get_takeover_count(&self, now: Instant, view: &impl ScatterView) -> usize {
        let deficit = self.quorum.saturating_sub(view.get_assured_count());
        if deficit == 0 {
            return usize::MAX;
        }
        let Some(median_instant) = self.median_instant else { return 0 };
        let round_duration = median_instant - self.start + self.forward_delay;
        let Some(overdue) = (now - self.start).checked_sub(2 * round_duration) else { return 0 };
        let round = overdue.div_duration_f32(round_duration) as u32;
        let in_flight =
            self.targets.iter().filter(|target| target.duty != Duty::Own && target.is_in_flight);
        let in_flight_count =
            in_flight.map(|target| target.validators.len() - target.count_assured(view)).sum();
        // The other healthy guarantor covers the other half of the deficit.
        ((deficit.div_ceil(2) + 1) << round.min(MAX_TAKEOVER_ROUND)).saturating_sub(in_flight_count)
    }
}

impl Target {
    fn count_assured(&self, view: &impl ScatterView) -> usize {
        self.validators.clone().filter(|&validator| view.is_assured(validator)).count()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const GROUP: Group = [5, 400, 1_000];
    const LATENCY: Duration = Duration::from_millis(100);
    const TICK: Duration = Duration::from_millis(10);

    #[derive(Default)]
    struct Model {
        assured: BTreeSet<ValIndex>,
        signers: Vec<ValIndex>,
        is_overloaded: bool,
    }

    impl ScatterView for Model {
        fn get_assured_count(&self) -> usize {
            self.assured.len()
        }

        fn is_assured(&self, validator: ValIndex) -> bool {
            self.assured.contains(&validator)
        }

        fn has_signed(&self, guarantor: ValIndex) -> bool {
            self.signers.contains(&guarantor)
        }

        fn is_overloaded(&self) -> bool {
            self.is_overloaded
        }
    }

    /// Runs the plans of `signers` for one slot. A push to a dead validator or relay never ends.
    /// Returns the time to the quorum, the number of pushes and the number of assurances.
    fn simulate(
        signers: &[ValIndex],
        is_relayed: bool,
        is_dead: impl Fn(ValIndex) -> bool,
    ) -> (Duration, usize, usize) {
        let (parameters, start) = (Parameters::new(1_023, Duration::ZERO), Instant::now());
        let rows = Rows::new(&parameters);
        let build_plan = |&own| {
            ScatterPlan::new(&parameters, 7, GROUP, own, is_relayed.then_some(rows), TICK, start)
        };
        let mut plans: Vec<_> = signers.iter().map(build_plan).collect();
        let mut model = Model { signers: signers.to_vec(), ..Model::default() };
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
                    plans[*sender].handle_completion(now, push);
                }
            }
            for (sender, plan) in plans.iter_mut().enumerate() {
                pushes.extend(
                    plan.poll(now, &model).into_iter().map(|push| (now + LATENCY, sender, push)),
                );
            }
        }
        (plans[0].quorum_instant().unwrap() - start, pushes.len(), model.assured.len())
    }

    #[test]
    fn overload_postpones_retries_and_takeovers() {
        let (parameters, start) = (Parameters::new(1_023, Duration::ZERO), Instant::now());
        let mut plan = ScatterPlan::new(&parameters, 7, GROUP, GROUP[0], None, TICK, start);
        let mut model = Model { signers: GROUP.to_vec(), is_overloaded: true, ..Model::default() };
        plan.poll(start, &model).iter().for_each(|push| plan.handle_completion(start, push));
        assert!(plan.poll(start + parameters.slot_duration(), &model).is_empty());
        model.is_overloaded = false;
        assert!(plan.poll(start + parameters.slot_duration(), &model).len() >= 341);
    }

    #[test]
    fn healthy_group_sends_one_push_per_row() {
        assert_eq!(simulate(&GROUP, true, |_| false), (LATENCY, 33, 1_023));
    }

    #[test]
    fn takeover_avoids_the_relay_that_an_owner_waits_for() {
        let is_dead = |validator| validator < 15 * 31 && validator % 31 == 0;
        let (time_to_quorum, _, assured_count) = simulate(&GROUP, true, is_dead);
        assert_eq!(assured_count, 1_023 - 15);
        assert!(time_to_quorum < Duration::from_secs(3), "{time_to_quorum:?}");
    }

    #[test]
    fn healthy_group_pushes_each_shard_once() {
        assert_eq!(simulate(&GROUP, false, |_| false), (LATENCY, 1_023, 1_023));
    }

    #[test]
    fn absent_guarantor_delays_the_quorum_by_one_takeover_and_duplicates_nothing() {
        assert_eq!(simulate(&GROUP[..2], false, |_| false), (3 * LATENCY + 2 * TICK, 1_023, 1_023));
    }

    #[test]
    fn quorum_is_reached_when_only_a_quorum_is_alive() {
        let is_dead =
            |validator| validator == 1_000 || (100..440).contains(&validator) && validator != 400;
        let (time_to_quorum, _, assured_count) = simulate(&GROUP[..2], false, is_dead);
        assert_eq!(assured_count, 683);
        assert!(time_to_quorum <= 8 * LATENCY, "{time_to_quorum:?}");
    }
}
