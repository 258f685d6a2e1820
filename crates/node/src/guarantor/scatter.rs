//! Runs a job's pushes, as its `ScatterPlan` directs.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use coreguard_coding::EncodedPackage;
use coreguard_network::TrafficClass;
use coreguard_protocol::{Reason, SCATTER_SLOTS, Slot, ValIndex, VerifiedGuarantee};
use futures::{
    FutureExt, StreamExt,
    future::{AbortHandle, Abortable},
    stream::FuturesUnordered,
};
use tokio::time::{Instant, sleep, timeout};

use super::{
    Guarantor,
    assurances::AssuranceSet,
    job::{Job, JobState},
    push::Pusher,
    scatter_plan::{ScatterPlan, ScatterView},
};
use crate::{
    relay::{Rows, get_relay_interval},
    request::RequestError,
};

/// After this, a validator that missed its shard finds the guarantee itself and pulls the shard.
const SLOTS_AFTER_QUORUM: Slot = 2;
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(10);
const MIN_PUSH_TIMEOUT: Duration = Duration::from_secs(6);

struct View<'a> {
    assurances: &'a AssuranceSet,
    state: &'a JobState,
    is_overloaded: bool,
}

impl ScatterView for View<'_> {
    fn get_assured_count(&self) -> usize {
        self.assurances.len()
    }

    fn is_assured(&self, validator: ValIndex) -> bool {
        self.assurances.contains(validator)
    }

    fn has_signed(&self, guarantor: ValIndex) -> bool {
        self.state.signatures.contains_key(&guarantor)
    }

    fn is_overloaded(&self) -> bool {
        self.is_overloaded
    }
}

impl Guarantor {
    pub(super) async fn scatter(
        &self,
        job: &Job,
        guarantee: VerifiedGuarantee,
        shards: Arc<EncodedPackage>,
    ) -> Result<(), RequestError> {
        let (parameters, start) = (self.chain.parameters(), Instant::now());
        let (slot_duration, load) = (parameters.slot_duration(), &self.load);
        let poll_interval = self.get_forward_interval().max(MIN_POLL_INTERVAL);
        let relay_interval = get_relay_interval(parameters, self.settings.shard_relay, &guarantee);
        let rows = relay_interval.map(|_| Rows::new(parameters));
        let forward_delay = 2 * poll_interval + relay_interval.unwrap_or_default() / 2;
        let mut plan = ScatterPlan::new(
            parameters,
            job.core,
            job.term.group,
            job.term.own_index,
            rows,
            forward_delay,
            start,
        );
        let pusher = &Pusher::new(self, job, guarantee, shards);
        let mut pushes = FuturesUnordered::new();
        let mut abort_handles: BTreeMap<Vec<ValIndex>, AbortHandle> = BTreeMap::new();
        let mut full_disk_validators = BTreeSet::new();
        loop {
            let now = Instant::now();
            let (new_pushes, is_complete) = {
                let (assurances, state) = (job.assurances.borrow(), job.state.borrow());
                // A co-guarantor's push arrived first, so the link has better uses.
                (abort_handles.iter().filter(|(validators, _)| {
                    validators.iter().all(|&index| assurances.contains(index))
                }))
                .for_each(|(_, handle)| handle.abort());
                // While a builder waits, an assurance may yet fail verification and need a push.
                let is_complete = assurances.len() == usize::from(parameters.validator_count)
                    && (state.is_certified || state.watcher_count == 0);
                (
                    plan.poll(
                        now,
                        &View {
                            assurances: &assurances,
                            state: &state,
                            is_overloaded: load.is_overloaded(),
                        },
                    ),
                    is_complete,
                )
            };
            let (class, interval) = match plan.quorum_instant() {
                Some(instant)
                    if is_complete || now >= instant + slot_duration * SLOTS_AFTER_QUORUM =>
                {
                    return Ok(());
                }
                None if now >= job.deadline.min(start + slot_duration * SCATTER_SLOTS) => {
                    // A few full disks do not explain the lack of a quorum.
                    let possible_count = job.assurances.borrow().len() + full_disk_validators.len();
                    let is_explained = possible_count >= parameters.quorum();
                    return Err(
                        if is_explained { Reason::DiskFull } else { Reason::NoQuorum }.into()
                    );
                }
                Some(_) => (TrafficClass::Reads, slot_duration / 24),
                // Polls slow down while the quorum stays out of reach.
                None => (
                    TrafficClass::Shards,
                    poll_interval.max((now - start) / 8).min(slot_duration / 12),
                ),
            };
            for push in new_pushes {
                let (handle, registration) = AbortHandle::new_pair();
                abort_handles.insert(push.validators.clone(), handle);
                pushes.push(async move {
                    let delivery = match push.relay_rank {
                        Some(rank) => {
                            pusher.push_through_relay(&push.validators, rank, class).left_future()
                        }
                        None => pusher.push_directly(push.validators[0], class).right_future(),
                    };
                    // The plan sees the outcome in the job's assurances.
                    let result = Abortable::new(
                        timeout(load.scale_duration(slot_duration.max(MIN_PUSH_TIMEOUT)), delivery),
                        registration,
                    )
                    .await;
                    (
                        push,
                        matches!(result, Ok(Ok(Err(error))) if error.0.reason == Reason::DiskFull),
                    )
                });
            }

            let mut next_poll = std::pin::pin!(sleep(load.scale_duration(interval)));
            loop {
                tokio::select! {
                    biased;
                    Some((push, is_disk_full)) = pushes.next() => {
                        full_disk_validators.extend(is_disk_full.then_some(push.validators[0]));
                        abort_handles.remove(&push.validators);
                        plan.handle_completion(Instant::now(), &push);
                    }
                    () = &mut next_poll => break,
                }
            }
        }
    }
}
