//! Pushes a job's shards to their assurers (CE 204), as its `ScatterPlan` directs.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use coreguard_coding::EncodedPackage;
use coreguard_network::TrafficClass;
use coreguard_protocol::{
    Assurance, Reason, Slot, ValIndex, VerifiedGuarantee, codec,
    messages::{MAX_SMALL_MESSAGE_LEN, kind},
};
use futures::{
    StreamExt,
    future::{AbortHandle, abortable},
    stream::FuturesUnordered,
};
use tokio::time::{Instant, sleep, timeout};

use super::{
    Guarantor,
    assurances::{AssuranceSet, Provenance},
    job::{Job, JobState, SCATTER_SLOTS},
    scatter_plan::{ScatterPlan, ScatterView},
};
use crate::request::RequestError;

/// After this, a validator that missed its shard finds the guarantee itself and pulls the shard.
const SLOTS_AFTER_QUORUM: Slot = 2;
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(10);
const MIN_PUSH_TIMEOUT: Duration = Duration::from_secs(5);

struct View<'a> {
    assurances: &'a AssuranceSet,
    state: &'a JobState,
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
}

/// What every push of one job sends.
struct Payload {
    guarantee: VerifiedGuarantee,
    encoded_guarantee: bytes::Bytes,
    shards: Arc<EncodedPackage>,
}

impl Guarantor {
    pub(super) async fn scatter(
        &self,
        job: &Job,
        guarantee: VerifiedGuarantee,
        shards: Arc<EncodedPackage>,
    ) -> Result<(), RequestError> {
        let (parameters, start) = (self.context.parameters(), Instant::now());
        let slot_duration = parameters.slot_duration();
        let poll_interval = self.get_forward_interval().max(MIN_POLL_INTERVAL);
        let mut plan = ScatterPlan::new(
            parameters,
            job.core,
            job.term.group,
            job.term.own_index,
            2 * poll_interval,
            start,
        );
        let payload = Payload { encoded_guarantee: guarantee.encode(), guarantee, shards };
        let mut pushes = FuturesUnordered::new();
        let mut abort_handles: BTreeMap<ValIndex, AbortHandle> = BTreeMap::new();
        loop {
            let now = Instant::now();
            let (targets, is_complete) = {
                let (assurances, state) = (job.assurances.borrow(), job.state.borrow());
                // A co-guarantor's push arrived first, so the link has better uses.
                (abort_handles.iter().filter(|&(&validator, _)| assurances.contains(validator)))
                    .for_each(|(_, handle)| handle.abort());
                // While a builder waits, an assurance may yet fail verification and need a push.
                let is_complete = assurances.len() == usize::from(parameters.validator_count)
                    && (state.is_certified || state.watcher_count == 0);
                (plan.poll(now, &View { assurances: &assurances, state: &state }), is_complete)
            };
            let (class, interval) = match plan.quorum_instant() {
                Some(instant)
                    if is_complete || now >= instant + slot_duration * SLOTS_AFTER_QUORUM =>
                {
                    return Ok(());
                }
                None if now >= job.deadline.min(start + slot_duration * SCATTER_SLOTS) => {
                    return Err(Reason::NoQuorum.into());
                }
                Some(_) => (TrafficClass::Reads, slot_duration / 24),
                // Polls slow down while the quorum stays out of reach.
                None => (
                    TrafficClass::Shards,
                    poll_interval.max((now - start) / 8).min(slot_duration / 12),
                ),
            };
            for validator in targets {
                let push = timeout(
                    slot_duration.max(MIN_PUSH_TIMEOUT),
                    self.push_shard(job, &payload, validator, class),
                );
                let (push, handle) = abortable(push);
                abort_handles.insert(validator, handle);
                pushes.push(async move { (validator, push.await) });
            }

            let mut next_poll = std::pin::pin!(sleep(interval));
            loop {
                let (validator, result) = tokio::select! {
                    biased;
                    Some(completion) = pushes.next() => completion,
                    () = &mut next_poll => break,
                };
                abort_handles.remove(&validator);
                plan.handle_completion(Instant::now(), validator);
                if let Ok(Ok(Ok(assurance))) = result {
                    self.add_assurances(job, [assurance], Provenance::Collected);
                }
            }
        }
    }

    async fn push_shard(
        &self,
        job: &Job,
        payload: &Payload,
        validator: ValIndex,
        class: TrafficClass,
    ) -> Result<Assurance, RequestError> {
        let context = &self.context;
        let shard_index = context.parameters().get_shard_index(job.core, validator);
        let shard =
            payload.shards.get_shard(shard_index).expect("every validator index has a shard");
        // Custody may have passed to a new key. A certificate accepts the holders of two epochs.
        let epoch_index = context.parameters().get_epoch_index(context.get_current_slot());
        let next_epoch = (epoch_index > job.term.epoch.index())
            .then(|| context.chain.get_epoch(job.term.epoch.index() + 1));
        let holder = next_epoch
            .flatten()
            .as_ref()
            .unwrap_or(&job.term.epoch)
            .get_validator(validator)
            .to_peer();
        if holder.id == context.endpoint.local_id() {
            return self.assurer.assure(payload.guarantee.clone(), shard).await;
        }
        let mut stream = context.endpoint.open(&holder, kind::PUSH_SHARD, class).await?;
        let messages = [
            payload.encoded_guarantee.clone(),
            shard.bundle_shard,
            shard.segment_shards,
            shard.justification,
        ];
        stream.send_all(messages).await?;
        stream.finish();
        let assurance: Assurance = codec::decode(&stream.receive(MAX_SMALL_MESSAGE_LEN).await?)?;
        stream.receive_end().await?;
        if assurance.validator == validator { Ok(assurance) } else { Err(Reason::Malformed.into()) }
    }
}
