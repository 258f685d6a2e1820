//! Runs one package's pushes, as its `ScatterPlan` directs.

use std::{collections::BTreeMap, sync::Arc};

use coreguard_coding::EncodedPackage;
use coreguard_network::{TrafficClass, get_transfer_time};
use coreguard_protocol::{Reason, ValIndex, VerifiedGuarantee};
use futures::{FutureExt, StreamExt, future::abortable, stream::FuturesUnordered};
use tokio::time::{Instant, sleep_until};

use super::{
    Distributor, GroupView, Presence, ScatterTask,
    collector::AssuranceSet,
    plan::{ScatterPlan, ScatterView},
    push::Pusher,
    rows::{Rows, is_relayed},
    targets::list_targets,
};
use crate::limits::{LoadMonitor, Urgency};

struct View<'a, G> {
    assurances: &'a AssuranceSet,
    group: &'a G,
    load: &'a LoadMonitor,
}

impl<G: GroupView> GroupView for View<'_, G> {
    fn get_presence(&self, guarantor: ValIndex) -> Presence {
        self.group.get_presence(guarantor)
    }
}

impl<G: GroupView> ScatterView for View<'_, G> {
    fn get_assured_count(&self) -> usize {
        self.assurances.len()
    }

    fn is_assured(&self, validator: ValIndex) -> bool {
        self.assurances.contains(validator)
    }

    fn try_retry(&self, shard_count: usize, urgency: Urgency) -> bool {
        self.load.try_retry(shard_count, urgency)
    }
}

impl Distributor {
    /// Pushes `shards` until every validator has assured, or until `scatter_linger` after a quorum has.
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
        let is_relayed = is_relayed(parameters, self.shard_relay, &guarantee);
        let rows = is_relayed.then(|| Rows::new(parameters));
        let mut targets = list_targets(parameters, header.core, group, own_index, rows);
        task.early_pushes.claim_targets(&mut targets);
        let third_len = guarantee.get_commitment(parameters).get_shard_len()
            * usize::from(parameters.validator_count / 3);
        let transfer_time = get_transfer_time(third_len, self.link_mbit);
        let mut plan =
            ScatterPlan::new(parameters, timing, targets, is_relayed, transfer_time, start);
        let pusher = Pusher::new(self, collector, guarantee, shards, task.early_pushes);
        let (mut pushes, mut abort_handles) = (FuturesUnordered::new(), BTreeMap::new());
        let mut assurances = collector.subscribe();
        let is_finished = |set: &AssuranceSet| set.is_complete() && set.is_settled();
        let mut relay_wait = is_relayed.then(|| self.load.relays.start_wait());
        loop {
            let now = Instant::now();
            let actions = plan.poll(
                now,
                &View {
                    assurances: &assurances.borrow_and_update(),
                    group: &*group_view.borrow_and_update(),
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
            let (class, deadline) = match plan.quorum_instant() {
                Some(instant) => (TrafficClass::Reads, instant + timing.scatter_linger),
                None => (TrafficClass::Shards, task.deadline.min(start + timing.scatter_timeout)),
            };
            if now >= deadline || is_finished(&collector.borrow()) {
                break;
            }
            if collector.borrow().is_settled() {
                pusher.release_assured_shards();
            }
            for push in actions.pushes {
                let target_index = push.target_index;
                let (delivery, abort_handle) = abortable(pusher.deliver(push, class));
                abort_handles.insert(target_index, abort_handle);
                pushes.push(delivery.map(move |_| target_index));
            }
            actions.obsolete_targets.iter().for_each(|index| abort_handles[index].abort());

            // One poll of the plan serves all the pushes that have ended.
            let mut completions = pushes.by_ref().ready_chunks(parameters.validator_count.into());
            tokio::select! {
                biased;
                Some(completions) = completions.next() => {
                    for target_index in completions {
                        plan.handle_completion(Instant::now(), target_index);
                    }
                }
                Ok(()) = assurances.changed() => {}
                Ok(()) = group_view.changed() => {}
                () = sleep_until(actions.timeout.unwrap_or(deadline).min(deadline)) => {}
            }
        }
        match parameters.quorum().saturating_sub(collector.borrow().len()) {
            0 => Ok(()),
            deficit if deficit <= pusher.count_full_disks() => Err(Reason::DiskFull),
            _ => Err(Reason::NoQuorum),
        }
    }
}
