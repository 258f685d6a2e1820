//! Delivers shards of one job to their assurers: one directly (CE 204), or a row's through its relay (CE 212).

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use coreguard_coding::{EncodedPackage, Shard};
use coreguard_network::TrafficClass;
use coreguard_protocol::{
    Assurance, Epoch, PeerDetails, Reason, ValIndex, VerifiedGuarantee, codec,
    messages::{MAX_SMALL_MESSAGE_LEN, MAX_STATUS_LEN, ShardParts, kind},
};

use coreguard_recovery::exchange;
use tokio::time::{sleep, timeout};

use super::{Guarantor, assurances::Provenance, job::Job};
use crate::{
    custody::Arrival,
    relay::Rows,
    request::{MESSAGE_TIMEOUT, RequestError},
};

const LIVENESS_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// With a third of the validators down, all of these are dead in one of 729 cases.
const PROBED_RELAY_COUNT: usize = 6;

/// What every push of one job needs.
pub struct Pusher<'a> {
    guarantor: &'a Guarantor,
    job: &'a Job,
    guarantee: VerifiedGuarantee,
    encoded_guarantee: Bytes,
    shards: Arc<EncodedPackage>,
}

impl<'a> Pusher<'a> {
    pub fn new(
        guarantor: &'a Guarantor,
        job: &'a Job,
        guarantee: VerifiedGuarantee,
        shards: Arc<EncodedPackage>,
    ) -> Self {
        Self { guarantor, job, encoded_guarantee: guarantee.encode(), guarantee, shards }
    }

    pub async fn push_directly(
        &self,
        validator: ValIndex,
        class: TrafficClass,
    ) -> Result<(), RequestError> {
        let (endpoint, shard) = (&self.guarantor.endpoint, self.get_shard(validator));
        let holder = self.get_holders()?.get_validator(validator).to_peer();
        let assurance = if holder.id == endpoint.local_id() {
            self.guarantor.assurer.assure(Arrival::new(self.guarantee.clone(), Some(shard))).await?
        } else {
            let mut stream = endpoint.open(&holder, kind::PUSH_SHARD, class).await?;
            let Shard { bundle_shard, segment_shards, justification } = shard;
            stream
                .send_all([
                    self.encoded_guarantee.clone(),
                    bundle_shard,
                    segment_shards,
                    justification,
                ])
                .await?;
            stream.finish();
            let assurance = codec::decode(&stream.receive(MAX_SMALL_MESSAGE_LEN).await?)?;
            stream.receive_end().await?;
            assurance
        };
        self.collect(&[validator], vec![assurance])
    }

    /// Sends the shards of `validators`, all of one row, to that row's reachable relay of rank `rank`.
    pub async fn push_through_relay(
        &self,
        validators: &[ValIndex],
        rank: usize,
        class: TrafficClass,
    ) -> Result<(), RequestError> {
        let Guarantor { chain, endpoint, load, supervisor, .. } = self.guarantor;
        let holders = self.get_holders()?;
        let is_unreachable = |peer: &PeerDetails| endpoint.get_peer_state(&peer.id).is_unreachable;
        let list_relays = || -> Vec<PeerDetails> {
            (Rows::new(chain.parameters()).list_relays(validators[0], holders.index()))
                .map(|index| holders.get_validator(index).to_peer())
                .filter(|peer| !is_unreachable(peer))
                .collect()
        };
        loop {
            let relays = list_relays();
            let position = rank.checked_rem(relays.len()).ok_or(Reason::Timeout)?;
            let relay_is_lost = async {
                // Under overload, live peers look unreachable too.
                while !is_unreachable(&relays[position]) || load.is_overloaded() {
                    sleep(load.scale_duration(LIVENESS_POLL_INTERVAL)).await;
                }
            };
            tokio::select! {
                biased;
                result = self.send_to_relay(&relays[position], validators, class) => return result,
                () = relay_is_lost => {}
            }
            // A dead peer is noticed only by sending to it. Its successors may be dead too, and
            // finding that out one after another would take the slot.
            for successor in relays.into_iter().skip(position + 1).take(PROBED_RELAY_COUNT) {
                let endpoint = endpoint.clone();
                supervisor.spawn("relay probe", async move {
                    let probe = exchange(
                        &endpoint,
                        &successor,
                        kind::GET_NODE_STATUS,
                        class,
                        None,
                        MAX_SMALL_MESSAGE_LEN,
                    );
                    let _ = timeout(MESSAGE_TIMEOUT, probe).await;
                });
            }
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
            .map(|&validator| (validator, self.get_shard(validator).into()))
            .collect();
        let mut stream = self.guarantor.endpoint.open(relay, kind::RELAY_SHARDS, class).await?;
        stream.send_all([self.encoded_guarantee.clone(), codec::encode(&shards)]).await?;
        stream.finish();
        while let Some(message) = stream.receive_optional(MAX_STATUS_LEN).await? {
            self.collect(validators, codec::decode(&message)?)?;
        }
        Ok(())
    }

    fn get_holders(&self) -> Result<Arc<Epoch>, Reason> {
        self.guarantor.chain.get_assuring_epoch(&self.guarantee)
    }

    fn get_shard(&self, validator: ValIndex) -> Shard {
        let shard_index =
            self.guarantor.chain.parameters().get_shard_index(self.job.core, validator);
        self.shards.get_shard(shard_index).expect("every validator index has a shard")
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
        self.guarantor.add_assurances(self.job, assurances, Provenance::Collected);
        Ok(())
    }
}
