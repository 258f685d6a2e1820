//! Which shard to push when: a state machine without I/O.
//!
//! Each guarantor pushes its own third at once. Two thirds are one assurance short of the quorum,
//! so a guarantor whose third should be done by now takes over just enough of the others' to reach
//! it. After the quorum there is no hurry, and it takes over whatever is still unassured.

use std::{collections::BTreeMap, time::Duration};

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
    /// Present if first attempts go through relays.
    rows: Option<Rows>,
    start: Instant,
    /// This guarantor's third, then the part of each other third that it takes over first, then the rest.
    targets: Vec<Target>,
    /// Each validator's position in `targets`.
    positions: Vec<usize>,
    /// When half of the own third had assured, which measures how long a healthy third takes.
    median_instant: Option<Instant>,
    quorum_instant: Option<Instant>,
}

struct Target {
    validator: ValIndex,
    owner: ValIndex,
    duty: Duty,
    is_in_flight: bool,
    attempt_count: u32,
    not_before: Instant,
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
        let others = (0..parameters.validator_count).filter(|index| !group.contains(index));
        let mut ranks: Vec<(ValIndex, usize)> = others.zip(0..).collect();
        // Cores start at different validators, so that simultaneous scatters spread their load.
        let offset = ranks.len() * usize::from(core) / usize::from(parameters.core_count());
        ranks.rotate_left(offset);
        let mut targets: Vec<Target> = (group.into_iter().zip(0..).chain(ranks))
            .map(|(validator, rank)| {
                // A relay takes a whole row from one guarantor.
                let rank = rows.map_or(rank, |rows| rows.get_row(validator).into());
                let (owner, first_backup) = (group[rank % 3], group[(rank + 1 + rank / 3 % 2) % 3]);
                let duty = match own_index {
                    index if index == owner => Duty::Own,
                    index if index == first_backup => Duty::FirstBackup,
                    _ => Duty::SecondBackup,
                };
                Target {
                    validator,
                    owner,
                    duty,
                    is_in_flight: false,
                    attempt_count: 0,
                    not_before: start,
                }
            })
            .collect();
        targets.sort_by_key(|target| target.duty);
        // A takeover starts where the owner will arrive last.
        targets
            .chunk_by_mut(|left, right| left.duty == right.duty)
            .skip(1)
            .for_each(<[Target]>::reverse);
        let mut positions: Vec<usize> = (0..targets.len()).collect();
        positions.sort_unstable_by_key(|&position| targets[position].validator);
        Self {
            positions,
            quorum: parameters.quorum(),
            slot_duration: parameters.slot_duration(),
            forward_delay,
            rows,
            start,
            targets,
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
        let mut ready: Vec<usize> = (0..self.targets.len())
            .filter(|&position| {
                let target = &self.targets[position];
                !target.is_in_flight
                    && target.not_before <= now
                    && !view.is_assured(target.validator)
            })
            .collect();
        if let Some(quorum_instant) = self.quorum_instant {
            let grace = self.slot_duration / 6 + (quorum_instant - self.start);
            ready.retain(|&position| {
                now >= quorum_instant + grace * self.targets[position].duty as u32
            });
        } else {
            let own_count =
                ready.partition_point(|&position| self.targets[position].duty == Duty::Own);
            ready[own_count..].sort_by_key(|&position| {
                let target = &self.targets[position];
                (target.attempt_count, view.has_signed(target.owner))
            });
            ready.truncate(own_count + self.get_takeover_count(now, view));
        }
        let mut pushes: Vec<Push> = Vec::new();
        let mut positions_by_row = BTreeMap::new();
        for position in ready {
            let target = &mut self.targets[position];
            target.is_in_flight = true;
            let row = self
                .rows
                .filter(|_| target.attempt_count == 0)
                .map(|rows| rows.get_row(target.validator));
            let position = row
                .map_or(pushes.len(), |row| *positions_by_row.entry(row).or_insert(pushes.len()));
            if position == pushes.len() {
                // An owner that has signed and is late may be waiting for a faulty first relay.
                let is_relay_suspect = target.duty != Duty::Own && view.has_signed(target.owner);
                pushes.push(Push {
                    validators: Vec::new(),
                    relay_rank: row.map(|_| is_relay_suspect.into()),
                });
            }
            pushes[position].validators.push(target.validator);
        }
        pushes.iter_mut().for_each(|push| push.validators.sort_unstable());
        pushes
    }

    /// Notes that `push` ended. A shard that stays unassured is pushed again later, directly.
    pub fn handle_completion(&mut self, now: Instant, push: &Push) {
        for &validator in &push.validators {
            let target = &mut self.targets[self.positions[usize::from(validator)]];
            let backoff = self.slot_duration / 24 * (1 << target.attempt_count.min(4));
            target.not_before = if push.relay_rank.is_some() { now } else { now + backoff };
            target.is_in_flight = false;
            target.attempt_count += 1;
        }
    }

    fn observe(&mut self, now: Instant, view: &impl ScatterView) {
        if view.get_assured_count() < self.quorum {
            self.quorum_instant = None;
        } else {
            self.quorum_instant.get_or_insert(now);
        }
        let own_third = self.targets.iter().take_while(|target| target.duty == Duty::Own);
        let (assured_count, pending_count) =
            own_third.fold((0, 0), |(assured, pending), target| {
                let is_assured = view.is_assured(target.validator);
                let is_pending = !is_assured && target.attempt_count == 0;
                (assured + usize::from(is_assured), pending + usize::from(is_pending))
            });
        if assured_count > pending_count || pending_count == 0 {
            self.median_instant.get_or_insert(now);
        }
    }

    /// Returns how many more shards of other thirds may be in flight before the quorum.
    fn get_takeover_count(&self, now: Instant, view: &impl ScatterView) -> usize {
        let max_median = self.slot_duration / 6;
        let median =
            self.median_instant.map_or(max_median, |instant| max_median.min(instant - self.start));
        let round_duration = median + self.forward_delay;
        let Some(overdue) = (now - self.start).checked_sub(2 * round_duration) else { return 0 };
        let round = overdue.div_duration_f32(round_duration) as u32;
        // The other healthy guarantor covers the other half of the deficit.
        let count = (self.quorum - view.get_assured_count()).div_ceil(2) + 1;
        let in_flight =
            self.targets.iter().filter(|target| target.duty != Duty::Own && target.is_in_flight);
        (count << round.min(MAX_TAKEOVER_ROUND)).saturating_sub(in_flight.count())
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
