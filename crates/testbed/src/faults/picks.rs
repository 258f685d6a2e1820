//! Draws a [`FaultPlan`] from a scenario's `[[faults]]` and seed.

use std::cmp::Reverse;

use coreguard_protocol::{ChainView, CoreIndex, Slot, ValIndex};
use rand::seq::{IndexedRandom, SliceRandom};
use rand_chacha::ChaCha8Rng;

use super::{FaultPlan, Injection};
use crate::{
    NotRunnable,
    scenario::{Fault, FaultKind, Pick, Rollup, Scenario, SlotRange},
    tickets::count_proxied_tickets,
};

struct Picker<'a> {
    scenario: &'a Scenario,
    rollups: Vec<Rollup>,
    chain: &'a dyn ChainView,
    first_slot: Slot,
    rng: ChaCha8Rng,
    /// For each index, the end of its latest fault. `pick = "all"` does not count: it would leave
    /// nothing to pick.
    faulted_until: Vec<Option<f64>>,
}

impl FaultPlan {
    /// Draws the plan. `chain` supplies the guarantors, and `first_slot` is the run's slot 0 in it.
    pub fn draw(
        scenario: &Scenario,
        chain: &dyn ChainView,
        first_slot: Slot,
    ) -> Result<Self, NotRunnable> {
        let validator_count = scenario.cluster.validators;
        let mut picker = Picker {
            scenario,
            rollups: scenario.list_rollups(),
            chain,
            first_slot,
            rng: scenario.derive_rng("faults"),
            faulted_until: vec![None; validator_count.into()],
        };
        let mut draws: Vec<(&Fault, SlotRange)> = (scenario.faults.iter())
            .flat_map(|fault| split_into_draws(fault).map(move |slots| (fault, slots)))
            .collect();
        // A replacement goes first, so that a fault of the same slot hits the successor.
        let is_after_replace = |fault: &Fault| fault.kind != FaultKind::Replace;
        draws.sort_by(|(left, left_slots), (right, right_slots)| {
            (left_slots.start.total_cmp(&right_slots.start))
                .then(is_after_replace(left).cmp(&is_after_replace(right)))
        });

        let mut plan = Self { validator_count, injections: Vec::new() };
        for (fault, slots) in draws {
            let to_error =
                |cause| NotRunnable(format!("{:?} in slots {slots}: {cause}", fault.kind));
            check_emulable(fault, slots, scenario).map_err(to_error)?;
            for index in picker.pick(fault, slots).map_err(to_error)? {
                plan.injections.push(Injection {
                    node: plan.get_holder(index, slots.start),
                    index,
                    kind: fault.kind,
                    slots,
                    value: fault.value.unwrap_or_default(),
                    awaits_signature: fault.on.is_some(),
                });
            }
        }
        Ok(plan)
    }
}

/// Returns one range for each time that the validators of `fault` are picked.
fn split_into_draws(fault: &Fault) -> impl Iterator<Item = SlotRange> {
    let SlotRange { start, end } = fault.slots;
    let period = fault.redraw_slots.unwrap_or(f64::MAX);
    let get_start = move |ordinal: u32| end.min(start + period * f64::from(ordinal));
    (0..)
        .map(move |ordinal| SlotRange { start: get_start(ordinal), end: get_start(ordinal + 1) })
        // Rounding must not add a draw of no length.
        .take_while(|slots| slots.end - slots.start > 1e-9)
}

fn check_emulable(fault: &Fault, slots: SlotRange, scenario: &Scenario) -> Result<(), String> {
    let is_epoch_start = slots.start % f64::from(scenario.cluster.epoch_slots) == 0.0;
    match fault.kind {
        FaultKind::Replace if fault.on.is_some() || !is_epoch_start => {
            Err("a validator can only leave the set at an epoch start".into())
        }
        FaultKind::SlowRefine if fault.value < Some(1.0) => {
            Err("a value below 1 would need a faster CPU".into())
        }
        _ => Ok(()),
    }
}

impl Picker<'_> {
    fn pick(&mut self, fault: &Fault, slots: SlotRange) -> Result<Vec<ValIndex>, String> {
        let mut indices: Vec<ValIndex> = (0..self.scenario.cluster.validators).collect();
        let Some(count) = fault.count else { return Ok(indices) };
        indices.retain(|&index| {
            self.faulted_until[usize::from(index)]
                .is_none_or(|end| end <= slots.start && fault.pick != Pick::NeverFaulted)
        });
        indices.shuffle(&mut self.rng);
        let mut indices = match &fault.pick {
            Pick::Random | Pick::NeverFaulted | Pick::All => indices,
            Pick::Proxies => self.rank_proxies(indices, slots.start)?,
            Pick::Systematic(class) => self.rank_systematic_holders(class, indices),
            Pick::Guarantors(class) => self.pick_guarantors(class, &indices, slots.start)?,
        };
        if indices.len() < count {
            let candidate_count = indices.len();
            return Err(format!("count is {count}, but the pick has {candidate_count} candidates"));
        }
        indices.truncate(count);
        for &index in &indices {
            self.faulted_until[usize::from(index)] = Some(slots.end);
        }
        Ok(indices)
    }

    /// Orders `indices` by the number of the class's cores of which they hold an uncoded shard.
    fn rank_systematic_holders(&self, class: &str, mut indices: Vec<ValIndex>) -> Vec<ValIndex> {
        let (parameters, cores) = (self.chain.parameters(), self.list_cores(class));
        let threshold = parameters.recovery_threshold();
        let count_uncoded_shards = |index: ValIndex| {
            let shards = cores.iter().map(|&core| parameters.get_shard_index(core, index));
            shards.filter(|&shard| usize::from(shard) < threshold).count()
        };
        indices.retain(|&index| count_uncoded_shards(index) > 0);
        indices.sort_by_cached_key(|&index| Reverse(count_uncoded_shards(index)));
        indices
    }

    /// Orders `indices` by the number of tickets that they are the proxy of in `run_slot`'s epoch.
    fn rank_proxies(
        &self,
        mut indices: Vec<ValIndex>,
        run_slot: f64,
    ) -> Result<Vec<ValIndex>, String> {
        let slot = self.first_slot.saturating_add(run_slot as Slot);
        let epoch = self.chain.parameters().get_epoch_index(slot).saturating_add(1);
        let counts =
            count_proxied_tickets(self.chain, epoch).ok_or("it starts after the end of the run")?;
        indices.sort_by_key(|&index| Reverse(counts[usize::from(index)]));
        Ok(indices)
    }

    /// Returns one of `candidates` for each of the class's cores that has one among its guarantors.
    fn pick_guarantors(
        &mut self,
        class: &str,
        candidates: &[ValIndex],
        run_slot: f64,
    ) -> Result<Vec<ValIndex>, String> {
        let slot = self.first_slot.saturating_add(run_slot as Slot);
        let epoch = self.chain.get_epoch_at(slot).ok_or("it starts after the end of the run")?;
        let mut cores = self.list_cores(class);
        cores.shuffle(&mut self.rng);
        let groups = cores.into_iter().filter_map(|core| epoch.get_guarantors(core, slot));
        let choose_member = |group: [ValIndex; 3]| {
            let members: Vec<_> = group.into_iter().filter(|i| candidates.contains(i)).collect();
            members.choose(&mut self.rng).copied()
        };
        Ok(groups.filter_map(choose_member).collect())
    }

    fn list_cores(&self, class: &str) -> Vec<CoreIndex> {
        let class = self.scenario.find_class(class);
        let rollups = self.rollups.iter().filter(|rollup| Some(rollup.class) == class);
        rollups.map(|rollup| rollup.core).collect()
    }
}
