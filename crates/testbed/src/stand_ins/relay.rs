//! Small shards, which go through the relay of each row (CE 212 and 213).
//!
//! A stand-in relay forwards at fixed times, one `relay_interval` apart, as a real one does under
//! load. It sends batches only to the real members of its row, and answers for the others.

use std::{collections::HashMap, sync::Arc, time::Duration};

use bytes::Bytes;
use coreguard_network::{PeerId, Stream, TrafficClass};
use coreguard_node::{Rows, Timing};
use coreguard_protocol::{
    Assurance, ChainView, ReportGuarantee, ValIndex, VerifiedGuarantee, WorkReportHash,
    codec::{decode, decode_sequence, encode},
    messages::{MAX_BATCH_LEN, MAX_BATCHED_SHARDS, MAX_STATUS_LEN, RelayReply, ShardParts, kind},
};
use coreguard_request::{call_short, methods::PushShards};
use futures::{StreamExt, channel::oneshot, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{StandIn, StandIns};
use crate::{
    cluster::Layout,
    timebase::{get_time_until, get_timestamp},
};

/// As in the node, a row's first reply does not wait for one part in this many of its members.
const STRAGGLER_DIVISOR: usize = 4;
/// It waits for those for `relay_interval / LINGER_DIVISOR`.
const LINGER_DIVISOR: u32 = 16;

/// The shards that wait for their relay's next batch, by relay and real member.
pub(super) type RelayQueues = Mutex<HashMap<(ValIndex, ValIndex), Vec<QueuedShard>>>;

pub(super) struct QueuedShard {
    report_hash: WorkReportHash,
    /// The guarantee and the shard.
    encoded: Bytes,
    assurance_sender: oneshot::Sender<Assurance>,
}

/// Returns the first relay of the row of `member` that is reachable in the scenario's slot `run_slot`.
pub(super) fn find_relay(layout: &Layout, member: ValIndex, run_slot: f64) -> Option<ValIndex> {
    let parameters = layout.schedule.parameters();
    let epoch = parameters.get_epoch_index(layout.timebase.first_slot);
    Rows::new(parameters).list_relays(member, epoch).find(|&index| {
        (layout.plan.get_injections(index.into()))
            .all(|fault| fault.kind.is_reachable() || !fault.slots.contains(run_slot))
    })
}

impl StandIns {
    /// Serves CE 212 of a real guarantor.
    pub(super) async fn relay_row(
        self: &Arc<Self>,
        relay: &StandIn,
        sender: PeerId,
        request: &[Bytes],
        stream: &mut Stream,
    ) -> anyhow::Result<()> {
        let [guarantee, shards] = <&[Bytes; 2]>::try_from(request)?;
        let guarantee = &VerifiedGuarantee::decode_trusted(guarantee)?;
        let shards: Vec<(ValIndex, ShardParts)> = decode(shards)?;
        let package_id = self.find_sampled_id(guarantee)?;
        self.measure_arrival(package_id, sender, relay.index, None);
        self.add_to_counter("rows_relayed", 1);

        let deliver_shard = async |(member, shard): (ValIndex, ShardParts)| {
            if self.real_validators.contains_key(&member) {
                return self.queue_shard(relay.index, member, guarantee, &shard).await.ok();
            }
            self.wait_for_batch_time(relay.index).await;
            self.is_reachable(member).then_some(())?;
            self.store_shard(package_id, guarantee, member, shard.into());
            sleep(self.layout.get_round_trip_time(&self.scenario, relay.index, member)).await;
            self.measurements.wait_for_reply_time(Instant::now()).await;
            Some(self.sign_assurance(&self.members[&member], guarantee))
        };
        let majority_count = shards.len() - shards.len() / STRAGGLER_DIVISOR;
        let deliveries: FuturesUnordered<_> = shards.into_iter().map(deliver_shard).collect();
        let mut assurances = deliveries.filter_map(std::future::ready);
        let mut first: Vec<_> = assurances.by_ref().take(majority_count).collect().await;
        let linger = sleep(self.get_relay_interval() / LINGER_DIVISOR);
        first.extend(assurances.by_ref().take_until(linger).collect::<Vec<_>>().await);

        stream.set_class(TrafficClass::Critical);
        let to_reply = |assurances| RelayReply { assurances, full_disks: Vec::new() }.encode();
        // A guarantor cancels a row that it no longer needs, which must not cancel its shards.
        let _ = stream.send(to_reply(first)).await;
        let remaining: Vec<_> = assurances.collect().await;
        if !remaining.is_empty() {
            let _ = stream.send(to_reply(remaining)).await;
        }
        stream.finish();
        Ok(())
    }

    /// Answers CE 213 of a real relay.
    pub(super) async fn answer_batch(
        &self,
        member: &StandIn,
        message: &[u8],
    ) -> anyhow::Result<Vec<Bytes>> {
        let mut assurances = Vec::new();
        for (guarantee, shard) in decode_sequence::<(ReportGuarantee, ShardParts)>(message)? {
            let guarantee = VerifiedGuarantee::decode_trusted(&encode(&guarantee))?;
            // The plan has the shards of the stand-ins' own packages.
            if let Ok(package_id) = self.find_sampled_id(&guarantee) {
                self.store_shard(package_id, &guarantee, member.index, shard.into());
            }
            assurances.push((guarantee.report_hash(), self.sign_assurance(member, &guarantee)));
        }
        self.add_to_counter("batches_received", 1);
        self.measurements.wait_for_reply_time(Instant::now()).await;
        Ok(vec![encode(&assurances)])
    }

    /// Has `relay` deliver the shards of the stand-ins' package `package_id` to the real members of its row.
    pub(super) async fn push_through_relay(
        self: &Arc<Self>,
        sender: &StandIn,
        relay: ValIndex,
        package_id: u32,
        guarantee: &VerifiedGuarantee,
    ) -> Option<()> {
        let parameters = self.layout.schedule.parameters();
        let get_shard = |member| {
            let shard_index = parameters.get_shard_index(guarantee.core(), member);
            let shard = self.plan.data[&package_id].get_shard(shard_index);
            (member, ShardParts::from(shard.expect("the plan has the shards of real relays' rows")))
        };
        let members = Rows::new(parameters).get_members(relay);
        let Some(peer) = self.real_validators.get(&relay) else {
            let real_members = members.filter(|index| self.real_validators.contains_key(index));
            for (member, shard) in real_members.map(get_shard) {
                drop(self.queue_shard(relay, member, guarantee, &shard));
            }
            return Some(());
        };
        let messages = [guarantee.encode(), encode(&Vec::from_iter(members.map(get_shard)))];
        let (kind, len) = (kind::RELAY_SHARDS, messages.iter().map(Bytes::len).sum());
        let send_row = async {
            let mut stream =
                sender.endpoint.open_short(peer, kind, TrafficClass::Shards, len).await?;
            stream.set_dormant(true);
            stream.send_all(messages).await?;
            stream.finish();
            while stream.receive_optional(MAX_STATUS_LEN).await?.is_some() {}
            Ok::<_, coreguard_network::Error>(())
        };
        self.complete_request(kind, send_row).await?;
        self.add_to_counter("rows_assured", 1);
        Some(())
    }

    /// Adds `shard` to the next batch of the stand-in `relay` for the real validator `member`.
    fn queue_shard(
        self: &Arc<Self>,
        relay: ValIndex,
        member: ValIndex,
        guarantee: &VerifiedGuarantee,
        shard: &ShardParts,
    ) -> oneshot::Receiver<Assurance> {
        let (assurance_sender, assurance_receiver) = oneshot::channel();
        let encoded = [guarantee.encode(), encode(shard)].concat().into();
        let mut queues = self.relay_queues.lock();
        let queue = queues.entry((relay, member)).or_insert_with(|| {
            self.spawn(self.clone().forward_queue(relay, member));
            Vec::new()
        });
        queue.push(QueuedShard { report_hash: guarantee.report_hash(), encoded, assurance_sender });
        assurance_receiver
    }

    async fn forward_queue(self: Arc<Self>, relay: ValIndex, member: ValIndex) {
        self.wait_for_batch_time(relay).await;
        let mut queue = self.relay_queues.lock().remove(&(relay, member)).unwrap_or_default();
        let batches = FuturesUnordered::new();
        while !queue.is_empty() && self.is_reachable(member) {
            let mut batch_len = 0;
            let fitting_shards = queue.iter().take(MAX_BATCHED_SHARDS).take_while(|shard| {
                batch_len += shard.encoded.len();
                batch_len <= MAX_BATCH_LEN
            });
            let batch = queue.drain(..fitting_shards.count().max(1)).collect();
            batches.push(self.send_batch(relay, member, batch));
        }
        batches.count().await;
    }

    async fn send_batch(&self, relay: ValIndex, member: ValIndex, batch: Vec<QueuedShard>) {
        let message = Bytes::from_iter(batch.iter().flat_map(|shard| shard.encoded.clone()));
        let (endpoint, peer) = (&self.members[&relay].endpoint, &self.real_validators[&member]);
        self.add_to_counter("pushes_sent", batch.len() as u64);
        let push = call_short::<PushShards>(endpoint, peer, TrafficClass::Shards, &message);
        let replies = self.measure_push(relay, member, kind::PUSH_SHARDS, batch.len(), push).await;
        let mut assurances: HashMap<_, _> = replies.into_iter().flatten().collect();
        for QueuedShard { report_hash, assurance_sender, .. } in batch {
            if let Some(assurance) = assurances.remove(&report_hash) {
                // Nothing awaits the assurances of the stand-ins' own packages.
                let _ = assurance_sender.send(assurance);
            }
        }
    }

    async fn wait_for_batch_time(&self, relay: ValIndex) {
        let interval_us = self.get_relay_interval().as_micros() as u64;
        let validator_count = u64::from(self.layout.schedule.parameters().validator_count);
        let phase_us = interval_us * u64::from(relay) / validator_count;
        let batch_time = (get_timestamp() - phase_us).next_multiple_of(interval_us) + phase_us;
        sleep(get_time_until(batch_time)).await;
    }

    fn get_relay_interval(&self) -> Duration {
        Timing::new(self.layout.schedule.parameters()).relay_interval
    }
}
