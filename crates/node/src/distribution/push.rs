//! Delivers one shard directly (CE 204, also as a call, and 241), or the shards of a row through its relay (CE 212).

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use coreguard_coding::{EncodedPackage, Shard};
use coreguard_network::{CallOutcome, CallSet, Endpoint, PeerId, Stream, TrafficClass};
use coreguard_protocol::{
    Assurance, Epoch, PeerDetails, Reason, Refusal, ValIndex, Validator, VerifiedGuarantee, codec,
    messages::{
        MAX_SMALL_MESSAGE_LEN, MAX_STATUS_LEN, MIN_AGGREGATOR_GAIN, RelayReply, ShardParts, kind,
    },
};
use coreguard_request::{call, methods::GetNodeStatus};
use futures::FutureExt;
use parking_lot::{Mutex, MutexGuard};
use tokio::time::{Instant, sleep, timeout};

use super::{
    Collector, Distributor, Provenance, Rows,
    early::{EarlyPush, EarlyPushes},
    plan::Push,
    refusals::{RefusalCause, Refusals},
    shards::OutgoingShards,
};
use crate::{
    custody::Arrival,
    limits::Urgency,
    request::RequestError,
    timing::{MESSAGE_TIMEOUT, RELAY_CHECK_INTERVAL},
};

/// With a third of the validators down, all of these are dead in one of 729 cases.
const PROBED_RELAY_COUNT: usize = 6;
/// Under overload, live relays look unreachable too, so one must stay so for this many queueing delays.
const UNREACHABLE_DELAY_FACTOR: u32 = 60;
/// A silent relay delays a guarantor's packages again after this many slots.
const SILENT_RELAY_SLOTS: u32 = 60;

/// What every push of one package needs.
pub struct Pusher<'a> {
    distributor: &'a Distributor,
    collector: &'a Collector,
    guarantee: VerifiedGuarantee,
    encoded_guarantee: Bytes,
    /// `None` if assurances reach the builder about as soon through this guarantor.
    aggregator: Option<ValIndex>,
    /// The holders at the scatter's start, who get its calls.
    first_holders: Option<Arc<Epoch>>,
    shards: Mutex<OutgoingShards>,
    early_pushes: Mutex<EarlyPushes>,
    refusals: Mutex<Refusals>,
    /// As of the scatter's start, since a retry's rank needs an order that does not change.
    silent_relays: BTreeSet<ValIndex>,
}

impl<'a> Pusher<'a> {
    pub fn new(
        distributor: &'a Distributor,
        collector: &'a Collector,
        guarantee: VerifiedGuarantee,
        shards: Arc<EncodedPackage>,
        early_pushes: EarlyPushes,
        aggregator: Option<ValIndex>,
    ) -> Self {
        let first_holders = distributor.chain.get_assuring_epoch(&guarantee).ok();
        // In an overload, queues make every validator look distant.
        let aggregator = aggregator.filter(|_| distributor.load.replies.get_delay().is_zero());
        let is_useful = |&index: &ValIndex| {
            let holders = first_holders.as_ref().map(|holders| &holders.roster().validators);
            let holder = holders.and_then(|holders| holders.get(usize::from(index)));
            holder.is_some_and(|holder| is_distant(&distributor.endpoint, holder))
        };
        Self {
            distributor,
            collector,
            encoded_guarantee: guarantee.encode(),
            aggregator: aggregator.filter(is_useful),
            first_holders,
            guarantee,
            shards: Mutex::new(OutgoingShards::All(shards)),
            early_pushes: Mutex::new(early_pushes),
            refusals: Mutex::default(),
            silent_relays: distributor.silent_relays.list_relays(),
        }
    }

    pub fn lock_refusals(&self) -> MutexGuard<'_, Refusals> {
        self.refusals.lock()
    }

    /// Frees the shards of the validators that have assured. If one of their assurances later proves
    /// invalid, that validator must fetch its shard.
    pub fn release_assured_shards(&self) {
        let (parameters, assurances) =
            (self.distributor.chain.parameters(), self.collector.borrow());
        let unassured =
            (0..parameters.validator_count).filter(|&index| !assurances.contains(index));
        let core = self.guarantee.core();
        self.shards
            .lock()
            .retain_shards(unassured.map(|index| parameters.get_shard_index(core, index)));
    }

    /// Adds `push` to `calls`, tagged with its target index. Returns `false` if it needs [`Self::deliver`].
    pub fn try_call(&self, calls: &CallSet, push: &Push, class: TrafficClass) -> bool {
        let validator = push.validators[0];
        if push.is_retry || push.relay_rank.is_some() {
            return false;
        }
        let (Some(holders), Some(shard)) = (&self.first_holders, self.get_shard(validator)) else {
            return false;
        };
        let holder = holders.get_validator(validator);
        // The detour through this guarantor costs a nearby assurer little.
        let aggregator = self.aggregator.filter(|_| is_distant(&self.distributor.endpoint, holder));
        let holder = holder.to_peer();
        let Shard { bundle_shard, segment_shards, justification } = shard;
        let messages = [
            self.encoded_guarantee.clone(),
            bundle_shard,
            segment_shards,
            justification,
            codec::encode(&aggregator),
        ];
        !self.early_pushes.lock().contains(&holder)
            && calls.send(push.target_index as u16, &holder.id, class, &messages)
    }

    /// Adds the assurances in the `outcomes` of calls to the collector.
    pub fn collect_calls(&self, outcomes: Vec<(ValIndex, CallOutcome)>) {
        let mut assurances = Vec::new();
        for (validator, outcome) in outcomes {
            match outcome {
                CallOutcome::Reply(ref reply) => assurances.extend(
                    codec::decode::<Assurance>(reply).ok().filter(|own| own.validator == validator),
                ),
                CallOutcome::Refused(code) => {
                    if let Some(refusal) = Refusal::from_stream_code(code) {
                        self.refusals.lock().insert(validator, refusal);
                    }
                }
                CallOutcome::Overdue => {}
            }
        }
        self.insert_assurances(assurances);
    }

    /// Performs `push`, adds its assurances to the collector, and returns whether it succeeded.
    pub async fn deliver(&self, push: Push, class: TrafficClass) -> bool {
        let Distributor { chain, load, .. } = self.distributor;
        let mut last_relay = None;
        let delivery = match push.relay_rank {
            Some(rank) => self
                .push_through_relay(&push.validators, rank, class, &mut last_relay)
                .left_future(),
            None => self.push_directly(push.validators[0], class).right_future(),
        };
        let result = timeout(load.scale_duration(chain.timing.push_timeout), delivery).await;
        if let (Err(_), Some(relay)) = (&result, last_relay) {
            self.record_relay_timeout(relay);
        }
        if let Ok(Err(RequestError(refusal))) = result {
            let mut refusals = self.refusals.lock();
            push.validators.iter().for_each(|&validator| refusals.insert(validator, refusal));
        }
        matches!(result, Ok(Ok(())))
    }

    /// Blames `relay` only if most validators have answered in that time, which rules out overload.
    fn record_relay_timeout(&self, relay: ValIndex) {
        let Distributor { chain, silent_relays, .. } = self.distributor;
        let (assurances, parameters) = (self.collector.borrow(), chain.parameters());
        if assurances.len() > usize::from(parameters.validator_count / 2)
            && !Rows::new(parameters).get_members(relay).any(|index| assurances.contains(index))
        {
            silent_relays.insert(relay, chain.timing.slot * SILENT_RELAY_SLOTS);
        }
    }

    async fn push_directly(
        &self,
        validator: ValIndex,
        class: TrafficClass,
    ) -> Result<(), RequestError> {
        let (endpoint, shard) =
            (&self.distributor.endpoint, self.get_shard(validator).ok_or(Reason::NotFound)?);
        let holder = self.get_holders()?.get_validator(validator).to_peer();
        if holder.id == endpoint.local_id() {
            let arrival = Arrival::new(self.guarantee.clone(), Some(shard));
            return self
                .collect(&[validator], vec![self.distributor.assurer.assure(arrival).await?]);
        }
        let Shard { bundle_shard, mut segment_shards, justification } = shard;
        self.distributor.omit_overlap(&holder, &bundle_shard, &mut segment_shards);
        let parts = [bundle_shard, segment_shards, justification];
        let guarantee = [self.encoded_guarantee.clone()];
        let early_push = self.early_pushes.lock().remove(&holder);
        if let Some(EarlyPush { mut stream, part_count, .. }) = early_push {
            stream.set_class(class);
            match finish_push(stream, [&parts[part_count..], &guarantee].concat()).await {
                Ok(assurance) => return self.collect(&[validator], vec![assurance]),
                Err(error) if RefusalCause::classify(error.0).is_some() => return Err(error),
                // An assurer that has dropped the early bytes, or restarted, gets the whole shard.
                Err(_) if self.distributor.load.try_retry(1, Urgency::Critical) => {}
                Err(error) => return Err(error),
            }
        }
        let messages = [&guarantee[..], &parts].concat();
        let len = messages.iter().map(Bytes::len).sum();
        let stream = endpoint.open_short(&holder, kind::PUSH_SHARD, class, len).await?;
        self.collect(&[validator], vec![finish_push(stream, messages).await?])
    }

    /// Sends the shards of `validators`, all of one row, to that row's reachable relay of rank `rank`.
    async fn push_through_relay(
        &self,
        validators: &[ValIndex],
        rank: usize,
        class: TrafficClass,
        last_relay: &mut Option<ValIndex>,
    ) -> Result<(), RequestError> {
        let Distributor { chain, endpoint, supervisor, .. } = self.distributor;
        let holders = self.get_holders()?;
        let is_unreachable = |peer: &PeerDetails| endpoint.get_peer_state(&peer.id).is_unreachable;
        if rank > 0 {
            let members = validators.iter().map(|&index| holders.get_validator(index).to_peer());
            // Without a quorum, every package would repeat the shards of the same dead validators.
            if members.clone().all(|member| is_unreachable(&member)) {
                return Err(Reason::Timeout.into());
            }
            // Only their relay sends to them, so nothing else shows this validator that they are down.
            members.for_each(|member| endpoint.ping_if_silent(&member.id));
        }
        let candidates = Rows::new(chain.parameters()).list_relays(validators[0], holders.index());
        let mut candidates = Vec::from_iter(candidates);
        candidates.sort_by_key(|index| self.silent_relays.contains(index));
        let reachable_relays = (candidates.into_iter())
            .map(|index| (index, holders.get_validator(index).to_peer()))
            .filter(|(_, peer)| !is_unreachable(peer));
        loop {
            let mut relays = reachable_relays.clone().cycle().skip(rank);
            let (relay_index, relay) = relays.next().ok_or(Reason::Timeout)?;
            *last_relay = Some(relay_index);
            tokio::select! {
                biased;
                result = self.send_to_relay(&relay, validators, class) => return result,
                () = self.wait_until_lost(&relay, validators.len()) => {}
            }
            // A dead peer is noticed only by sending to it. Its successors may be dead too, and
            // finding that out one after another would take the slot.
            for (_, successor) in relays.take(PROBED_RELAY_COUNT) {
                let endpoint = endpoint.clone();
                supervisor.spawn("relay probe", async move {
                    let probe = call::<GetNodeStatus>(&endpoint, &successor, class, &());
                    let _ = timeout(MESSAGE_TIMEOUT, probe).await;
                });
            }
        }
    }

    /// Returns once `relay` is unreachable, and the retry budget allows resending `shard_count` shards.
    async fn wait_until_lost(&self, relay: &PeerDetails, shard_count: usize) {
        let Distributor { endpoint, load, .. } = self.distributor;
        loop {
            endpoint.wait_until_unreachable(&relay.id).await;
            let start = Instant::now();
            sleep(load.get_queueing_delay() * UNREACHABLE_DELAY_FACTOR).await;
            let has_answered = endpoint.get_peer_state(&relay.id).answered_at > Some(start);
            if !has_answered && load.try_retry(shard_count, Urgency::Critical) {
                return;
            }
            sleep(RELAY_CHECK_INTERVAL).await;
        }
    }

    async fn send_to_relay(
        &self,
        relay: &PeerDetails,
        validators: &[ValIndex],
        class: TrafficClass,
    ) -> Result<(), RequestError> {
        let shards: Vec<(ValIndex, ShardParts)> = validators
            .iter()
            .filter_map(|&validator| Some((validator, self.get_shard(validator)?.into())))
            .collect();
        let messages = [self.encoded_guarantee.clone(), codec::encode(&shards)];
        // Each reply answers for a member, so a row of 31 stays within a short stream's 32 writes.
        let (endpoint, len) = (&self.distributor.endpoint, messages.iter().map(Bytes::len).sum());
        let mut stream = endpoint.open_short(relay, kind::RELAY_SHARDS, class, len).await?;
        // Pings for every waiting row would keep an overloaded relay from catching up.
        stream.set_dormant(true);
        stream.send_all(messages).await?;
        stream.finish();
        while let Some(message) = stream.receive_optional(MAX_STATUS_LEN).await? {
            let RelayReply { assurances, full_disks } = RelayReply::decode(&message)?;
            for validator in full_disks.into_iter().filter(|index| validators.contains(index)) {
                self.refusals.lock().insert(validator, Reason::DiskFull.into());
            }
            self.collect(validators, assurances)?;
        }
        Ok(())
    }

    fn get_holders(&self) -> Result<Arc<Epoch>, Reason> {
        self.distributor.chain.get_assuring_epoch(&self.guarantee)
    }

    fn get_shard(&self, validator: ValIndex) -> Option<Shard> {
        let shard_index =
            self.distributor.chain.parameters().get_shard_index(self.guarantee.core(), validator);
        self.shards.lock().get_shard(shard_index)
    }

    /// A peer may answer only for the `validators` whose shards it was sent.
    fn collect(
        &self,
        validators: &[ValIndex],
        assurances: Vec<Assurance>,
    ) -> Result<(), RequestError> {
        if !assurances.iter().all(|assurance| validators.contains(&assurance.validator)) {
            return Err(Reason::Malformed.into());
        }
        self.insert_assurances(assurances);
        Ok(())
    }

    fn insert_assurances(&self, assurances: Vec<Assurance>) {
        if !assurances.is_empty() {
            self.distributor.load.record_successes(assurances.len());
            self.collector.insert(assurances, Provenance::Collected);
        }
    }
}

/// Returns whether a trip by way of `validator` can be worth an aggregator's datagram.
fn is_distant(endpoint: &Endpoint, validator: &Validator) -> bool {
    // Busy CPUs lengthen the smoothed round trip, and more datagrams would add to their load.
    endpoint.list_min_round_trips(&[PeerId(validator.ed25519)])[0] > Some(MIN_AGGREGATOR_GAIN)
}

async fn finish_push(mut stream: Stream, messages: Vec<Bytes>) -> Result<Assurance, RequestError> {
    stream.send_all(messages).await?;
    stream.finish();
    let assurance = codec::decode(&stream.receive(MAX_SMALL_MESSAGE_LEN).await?)?;
    stream.receive_end().await?;
    Ok(assurance)
}
