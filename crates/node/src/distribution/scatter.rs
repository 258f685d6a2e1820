//! Runs one package's pushes, as its `ScatterPlan` directs.

use std::{pin::pin, sync::Arc};

use coreguard_coding::EncodedPackage;
use coreguard_network::{TrafficClass, get_transfer_time};
use coreguard_protocol::{Group, Reason, ValIndex, VerifiedGuarantee};
use tokio::time::{Instant, sleep_until};

use super::{
    Distributor, GroupView, Presence, ScatterTask,
    collector::AssuranceSet,
    deliveries::Deliveries,
    plan::{ScatterPlan, ScatterView},
    push::Pusher,
    reachability::Reachability,
    rows::{Rows, is_relayed},
    targets::list_targets,
};
use crate::{
    limits::{LoadMonitor, Urgency},
    timing::{LINGER_REACHABILITY_INTERVAL, MIN_PLAN_POLL_INTERVAL, REACHABILITY_INTERVAL},
};

struct View<'a> {
    assurances: &'a AssuranceSet,
    presences: [(ValIndex, Presence); 3],
    reachability: &'a Reachability,
    load: &'a LoadMonitor,
}

fn list_presences(
    group: Group,
    view: &impl GroupView,
    reachability: &Reachability,
) -> [(ValIndex, Presence); 3] {
    group.map(|guarantor| match view.get_presence(guarantor) {
        Presence::Unsigned if !reachability.is_reachable(guarantor) => {
            (guarantor, Presence::Absent)
        }
        presence => (guarantor, presence),
    })
}

impl GroupView for View<'_> {
    fn get_presence(&self, guarantor: ValIndex) -> Presence {
        let entry = self.presences.iter().find(|&&(index, _)| index == guarantor);
        entry.map_or(Presence::Absent, |&(_, presence)| presence)
    }
}

impl ScatterView for View<'_> {
    fn get_assured_count(&self) -> usize {
        self.assurances.len()
    }

    fn is_assured(&self, validator: ValIndex) -> bool {
        self.assurances.contains(validator)
    }

    fn is_reachable(&self, validator: ValIndex) -> bool {
        self.reachability.is_reachable(validator)
    }

    fn has_spare_capacity(&self) -> bool {
        self.load.has_spare_capacity()
    }

    fn try_retry(&self, shard_count: usize, urgency: Urgency) -> bool {
        self.load.try_retry(shard_count, urgency)
    }
}

impl Distributor {
    /// Pushes `shards` until every validator has assured or is down, or until `scatter_linger` after
    /// a quorum has assured.
    /// `task.collector` has the certificate as soon as it exists.
    pub async fn scatter(
        &self,
        task: ScatterTask<'_, impl GroupView>,
        guarantee: VerifiedGuarantee,
        shards: Arc<EncodedPackage>,
    ) -> Result<(), Reason> {
        let ScatterTask { header, group, own_index, mut group_view, collector, .. } = task;
        let (parameters, timing) = (self.chain.parameters(), self.chain.timing);
        let start = Instant::now();
        let is_relayed = is_relayed(&*self.chain, self.shard_relay, &guarantee);
        let rows = is_relayed.then(|| Rows::new(parameters));
        let mut targets = list_targets(parameters, header.core, group, own_index, rows);
        task.early_pushes.claim_targets(&mut targets);
        let third_len = guarantee.get_commitment(parameters).get_shard_len()
            * usize::from(parameters.validator_count / 3);
        let transfer_time = get_transfer_time(third_len, self.link_mbit);
        let mut plan =
            ScatterPlan::new(parameters, timing, targets, is_relayed, transfer_time, start);
        let read_reachability = || match self.chain.get_assuring_epoch(&guarantee) {
            Ok(holders) => Reachability::read(&self.endpoint, &holders),
            Err(_) => Reachability::default(),
        };
        let (mut reachability, mut next_read) = (Reachability::default(), start);
        let pusher = Pusher::new(
            self,
            collector,
            guarantee.clone(),
            shards,
            task.early_pushes,
            task.aggregator,
        );
        let mut deliveries = Deliveries::new(&self.endpoint, &pusher);
        let mut assurances = collector.subscribe();
        let mut relay_wait = is_relayed.then(|| self.load.relays.start_wait());
        let mut is_timed = false;
        loop {
            let now = Instant::now();
            if now >= next_read {
                reachability = read_reachability();
                next_read = now
                    + plan
                        .quorum_instant()
                        .map_or(REACHABILITY_INTERVAL, |_| LINGER_REACHABILITY_INTERVAL);
            }
            let presences = list_presences(group, &*group_view.borrow_and_update(), &reachability);
            let actions = plan.poll(
                now,
                &View {
                    assurances: &assurances.borrow_and_update(),
                    presences,
                    reachability: &reachability,
                    load: &self.load,
                },
            );
            // The few relays of the own third may be slow or faulty in a network that is idle.
            let is_half_assured =
                collector.borrow().len() > usize::from(parameters.validator_count / 2);
            if (is_half_assured || plan.median_instant().is_some())
                && let Some(wait) = relay_wait.take()
            {
                wait.finish();
            }
            if is_half_assured && !std::mem::replace(&mut is_timed, true) {
                self.load.record_scatter((!is_relayed).then(|| now - start));
            }
            let (class, deadline) = match plan.quorum_instant() {
                Some(instant) => (TrafficClass::Reads, instant + timing.scatter_linger),
                None => (TrafficClass::Shards, task.deadline.min(start + timing.scatter_timeout)),
            };
            // A validator that has just become unreachable may only be paused or restarting.
            let is_down = |index| reachability.is_down(index, timing.scatter_linger, now);
            let is_finished = |set: &AssuranceSet| {
                set.is_settled()
                    && (0..parameters.validator_count)
                        .all(|index| set.contains(index) || is_down(index))
            };
            if now >= deadline || is_finished(&collector.borrow()) {
                break;
            }
            if collector.borrow().is_settled() {
                pusher.release_assured_shards();
            }
            actions.pushes.into_iter().for_each(|push| deliveries.start(push, class));
            actions.obsolete_targets.into_iter().for_each(|index| deliveries.abort(index));

            // Assurances reach the collector at once, but one poll serves all that arrive meanwhile.
            let earliest_poll = now + MIN_PLAN_POLL_INTERVAL;
            let mut next_poll = actions.timeout.unwrap_or(deadline).min(deadline).min(next_read);
            let mut timer = pin!(sleep_until(next_poll));
            loop {
                tokio::select! {
                    biased;
                    target_indices = deliveries.wait_for_completions() => {
                        for target_index in target_indices {
                            plan.handle_completion(Instant::now(), target_index);
                        }
                    }
                    Ok(()) = assurances.changed(), if next_poll > earliest_poll => {}
                    Ok(()) = group_view.changed() => break,
                    () = &mut timer => break,
                }
                if Instant::now() >= earliest_poll {
                    break;
                }
                if next_poll > earliest_poll {
                    next_poll = earliest_poll;
                    timer.as_mut().reset(next_poll);
                }
            }
        }
        match parameters.quorum().saturating_sub(collector.borrow().len()) {
            0 => Ok(()),
            deficit if deficit <= pusher.count_full_disks() => Err(Reason::DiskFull),
            _ => Err(Reason::NoQuorum),
        }
    }
}
