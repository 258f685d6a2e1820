//! Runs one package's pushes, as its `ScatterPlan` directs.

use std::{pin::pin, sync::Arc, time::Duration};

use coreguard_coding::EncodedPackage;
use coreguard_network::TrafficClass;
use coreguard_protocol::{ChainView, Group, Reason, ValIndex, VerifiedGuarantee};
use coreguard_runtime::get_approximate_deadline;
use tokio::time::{Instant, sleep_until};

use super::{
    Distributor, GroupView, Presence, ScatterTask,
    collector::AssuranceSet,
    deliveries::Deliveries,
    plan::{MAX_SMALL_THIRD_TIME, ScatterPlan, ScatterView, estimate_third_time},
    push::Pusher,
    reachability::Reachability,
    refusals::{RefusalCause, Refusals},
    rows::{Rows, is_relayed},
    targets::Duty,
};
use crate::{
    limits::{LoadMonitor, Urgency},
    timing::{
        HEALTHY_DIRECT_TIME, LONG_REACHABILITY_INTERVAL, MIN_PLAN_POLL_INTERVAL,
        REACHABILITY_INTERVAL,
    },
};

struct View<'a> {
    assurances: &'a AssuranceSet,
    presences: [(ValIndex, Presence); 3],
    reachability: &'a Reachability,
    refusals: &'a Refusals,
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

    fn get_refusal(&self, validator: ValIndex) -> Option<RefusalCause> {
        self.refusals.get_cause(validator)
    }

    fn has_spare_capacity(&self) -> bool {
        self.load.has_spare_capacity()
    }

    fn get_reply_delay(&self) -> Duration {
        self.load.replies.get_delay()
    }

    fn try_retry(&self, shard_count: usize, urgency: Urgency) -> bool {
        self.load.try_retry(shard_count, urgency)
    }
}

impl Distributor {
    /// Returns whether both co-guarantors are late or absent, in a network that is not overloaded.
    /// The quorum would otherwise wait for a slow one's part.
    fn should_push_all(
        &self,
        guarantee: &VerifiedGuarantee,
        own_index: ValIndex,
        cosigner_wait: Duration,
    ) -> bool {
        let Some(epoch) = self.chain.get_epoch_at(guarantee.slot()) else { return false };
        let round_trip_time = (guarantee.guarantee().signatures.iter())
            .filter(|entry| entry.val_index != own_index)
            .filter_map(|entry| {
                self.endpoint.get_peer_state(&epoch.get_validator(entry.val_index).to_peer().id).rtt
            })
            .max();
        let duplicate_count = usize::from(self.chain.parameters().validator_count / 3);
        self.cosigner_lateness.record_wait(cosigner_wait, round_trip_time.unwrap_or_default())
            && self.load.replies.get_delay().is_zero()
            && self.load.try_retry(duplicate_count, Urgency::Deferrable)
    }

    /// Pushes `shards` until every validator has assured or is down, or until `scatter_linger` after
    /// a quorum has assured.
    /// `cosigner_wait` is the time from this guarantor's signature to `guarantee`.
    /// `task.collector` has the certificate as soon as it exists.
    pub async fn scatter(
        &self,
        task: ScatterTask<'_, impl GroupView>,
        guarantee: VerifiedGuarantee,
        shards: Arc<EncodedPackage>,
        cosigner_wait: Duration,
    ) -> Result<(), Reason> {
        let (parameters, timing) = (self.chain.parameters(), self.chain.timing);
        let start = Instant::now();
        let is_relayed = is_relayed(&*self.chain, self.shard_relay, &guarantee);
        let rows = is_relayed.then(|| Rows::new(parameters));
        let mut targets = self.list_targets(&task, rows);
        let ScatterTask { group, own_index, mut group_view, collector, .. } = task;
        task.early_pushes.claim_targets(&mut targets);
        let third_len = guarantee.get_commitment(parameters).get_shard_len()
            * usize::from(parameters.validator_count / 3);
        let transfer_time = estimate_third_time(third_len, self.link_mbit);
        let is_small = !is_relayed && transfer_time <= MAX_SMALL_THIRD_TIME;
        // Shards that are long enough to go early were taken over while this guarantor waited.
        if is_small
            && task.early_pushes.is_empty()
            && self.should_push_all(&guarantee, own_index, cosigner_wait)
        {
            targets.iter_mut().for_each(|target| target.duty = Duty::Own);
        }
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
        let healthy_time = if is_relayed { timing.healthy_relay_time } else { HEALTHY_DIRECT_TIME };
        let mut reply_wait = (is_relayed || is_small).then(|| {
            self.load.set_uses_relays(is_relayed);
            self.load.replies.start_wait(healthy_time)
        });
        loop {
            let now = Instant::now();
            if now >= next_read {
                reachability = read_reachability();
                next_read = match plan.quorum_instant() {
                    None if !is_relayed => now + REACHABILITY_INTERVAL,
                    _ => get_approximate_deadline(LONG_REACHABILITY_INTERVAL),
                };
            }
            let presences = list_presences(group, &*group_view.borrow_and_update(), &reachability);
            let actions = plan.poll(
                now,
                &View {
                    assurances: &assurances.borrow_and_update(),
                    presences,
                    reachability: &reachability,
                    refusals: &pusher.lock_refusals(),
                    load: &self.load,
                },
            );
            // The few relays of the own third may be slow or faulty in a network that is idle.
            let is_answered = |_: &mut _| {
                let validator_count = usize::from(parameters.validator_count);
                collector.borrow().len() > (validator_count - reachability.count_unreachable()) / 2
                    || plan.median_instant().is_some()
            };
            if let Some(wait) = reply_wait.take_if(is_answered) {
                wait.finish();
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
            // Relays send few replies, and a poll costs less than a timer's wake-up.
            let earliest_poll = if is_relayed { now } else { now + MIN_PLAN_POLL_INTERVAL };
            let mut next_poll = actions.timeout.unwrap_or(deadline).min(deadline).min(next_read);
            let mut timer = pin!(sleep_until(next_poll));
            loop {
                tokio::select! {
                    biased;
                    completions = deliveries.wait_for_completions() => {
                        for completion in completions {
                            plan.handle_completion(Instant::now(), completion);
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
            deficit if deficit <= pusher.lock_refusals().count_full_disks() => {
                Err(Reason::DiskFull)
            }
            _ => Err(Reason::NoQuorum),
        }
    }
}
