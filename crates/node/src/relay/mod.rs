//! Relays small shards to one row of the validator grid, in batches (CE 212 and 213).
//!
//! A small shard costs far less than its message, wake-up and fsync. With 340 packages per slot, a
//! relay that forwards every 150 ms turns 340 of those per assurer into 40. It is not trusted:
//! assurers verify shards, guarantors verify assurances, and whatever a relay fails to deliver is
//! sent through another. `journal/shard-relay.md` has the measurements.

mod rows;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use coreguard_network::TrafficClass;
use coreguard_protocol::{
    Assurance, PeerDetails, Public, Reason, ValIndex, VerifiedGuarantee, WorkReportHash, codec,
    messages::{MAX_BATCH_LEN, MAX_BATCH_REPLY_LEN, MAX_BATCHED_SHARDS, ShardParts, kind},
};
use coreguard_recovery::exchange;
use coreguard_runtime::ByteBudget;
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, mpsc},
    time::{Instant, sleep, timeout, timeout_at},
};

pub use self::rows::Rows;
use crate::{
    ShardRelay,
    assurer::Assurer,
    context::Context,
    request::{MESSAGE_TIMEOUT, Request, RequestError},
};

/// A relay forwards at most this often per slot. An idle one forwards at once.
const ROUNDS_PER_SLOT: u32 = 40;
/// Bounds a relay's traffic to about a tenth of a 500 Mbit/s link at full load.
const MAX_RELAYED_LEN: usize = 4 << 10;
const QUEUE_MEMORY_BYTES: usize = 64 << 20;
const FORWARD_TIMEOUT: Duration = Duration::from_secs(4);

/// Returns the time between a relay's rounds, if the shards of `guarantee` go through relays.
pub fn get_relay_interval(context: &Context, guarantee: &VerifiedGuarantee) -> Option<Duration> {
    let parameters = context.parameters();
    let is_enabled = match context.settings.shard_relay {
        ShardRelay::Always => true,
        // A relay pushes, so it is off by default while assurers pull.
        ShardRelay::Auto | ShardRelay::Never => false,
    };
    let len = guarantee.get_commitment(parameters).get_shard_len() + guarantee.encode().len();
    (is_enabled && len <= MAX_RELAYED_LEN).then(|| parameters.slot_duration() / ROUNDS_PER_SLOT)
}

pub struct Relay {
    context: Arc<Context>,
    assurer: Arc<Assurer>,
    /// The next round's batch for each assurer.
    queues: Mutex<BTreeMap<Public, (PeerDetails, Vec<QueuedShard>)>>,
    shard_queued: Notify,
    memory: ByteBudget,
}

struct QueuedShard {
    report_hash: WorkReportHash,
    validator: ValIndex,
    encoded_guarantee: Bytes,
    encoded_shard: Bytes,
    assurances: mpsc::Sender<Assurance>,
}

impl Relay {
    pub fn start(context: Arc<Context>, assurer: Arc<Assurer>) -> Arc<Self> {
        let memory = ByteBudget::new(QUEUE_MEMORY_BYTES);
        let relay = Arc::new(Self {
            context,
            assurer,
            queues: Mutex::default(),
            shard_queued: Notify::new(),
            memory,
        });
        relay.context.spawn(relay.clone().run_rounds());
        relay
    }

    /// Serves CE 212.
    pub async fn handle_shards(&self, request: &mut Request) -> Result<(), RequestError> {
        let context = &self.context;
        let encoded_guarantee = request.receive_bytes(MAX_RELAYED_LEN).await?;
        // Two signatures take less time than a hand-over to another thread.
        let guarantee =
            VerifiedGuarantee::verify(&*context.chain, codec::decode(&encoded_guarantee)?)?;
        context.check_retained(&guarantee)?;
        let message = request.receive_bytes(MAX_BATCH_LEN).await?;
        request.receive_end().await?;
        let shards: Vec<(ValIndex, ShardParts)> = codec::decode(&message)?;
        let holders = context.get_assuring_epoch(&guarantee)?;
        let row = Rows::new(context.parameters())
            .get_members(context.get_own_index().ok_or(Reason::NotAssigned)?);
        if !shards.is_sorted_by(|left, right| left.0 < right.0)
            || !shards.iter().all(|(validator, _)| row.contains(validator))
        {
            return Err(Reason::Forbidden.into());
        }
        let _memory = self.memory.try_acquire(message.len()).ok_or(Reason::Overloaded)?;

        let (sender, assurances) = mpsc::channel(shards.len().max(1));
        for (validator, shard) in shards {
            let holder = holders.get_validator(validator).to_peer();
            let queued = QueuedShard {
                report_hash: guarantee.report_hash(),
                validator,
                encoded_guarantee: encoded_guarantee.clone(),
                encoded_shard: codec::encode(&shard),
                assurances: sender.clone(),
            };
            self.queues.lock().entry(holder.id.0).or_insert((holder, Vec::new())).1.push(queued);
        }
        drop(sender);
        self.shard_queued.notify_one();
        self.send_assurances(request, assurances).await
    }

    /// Sends the assurances in few messages, without letting a slow member hold back the others.
    async fn send_assurances(
        &self,
        request: &mut Request,
        mut assurances: mpsc::Receiver<Assurance>,
    ) -> Result<(), RequestError> {
        let linger = self.get_round_interval() / 2;
        while let Some(first) = assurances.recv().await {
            let (mut batch, deadline) = (vec![first], Instant::now() + linger);
            while let Ok(Some(assurance)) = timeout_at(deadline, assurances.recv()).await {
                batch.push(assurance);
            }
            timeout(MESSAGE_TIMEOUT, request.sender.send(codec::encode(&batch))).await??;
        }
        request.sender.finish();
        Ok(())
    }

    fn get_round_interval(&self) -> Duration {
        self.context
            .load
            .scale_duration(self.context.parameters().slot_duration() / ROUNDS_PER_SLOT)
    }

    async fn run_rounds(self: Arc<Self>) {
        loop {
            self.shard_queued.notified().await;
            for (holder, mut queue) in std::mem::take(&mut *self.queues.lock()).into_values() {
                while !queue.is_empty() {
                    let batch = take_batch(&mut queue);
                    let (relay, holder) = (self.clone(), holder.clone());
                    self.context.spawn(async move {
                        // The guarantor sends again whatever stays unassured.
                        let _ = timeout(
                            relay.context.load.scale_duration(FORWARD_TIMEOUT),
                            relay.forward(&holder, batch),
                        )
                        .await;
                    });
                }
            }
            sleep(self.get_round_interval()).await;
        }
    }

    async fn forward(
        &self,
        holder: &PeerDetails,
        batch: Vec<QueuedShard>,
    ) -> Result<(), RequestError> {
        let endpoint = &self.context.endpoint;
        let parts: Vec<&[u8]> = batch
            .iter()
            .flat_map(|shard| [&shard.encoded_guarantee[..], &shard.encoded_shard])
            .collect();
        let message = Bytes::from(parts.concat());
        let replies: Vec<(WorkReportHash, Assurance)> = if holder.id == endpoint.local_id() {
            self.assurer.assure_batch(&message).await?
        } else {
            codec::decode(
                &exchange(
                    endpoint,
                    holder,
                    kind::PUSH_SHARDS,
                    TrafficClass::Shards,
                    message,
                    MAX_BATCH_REPLY_LEN,
                )
                .await?,
            )?
        };
        for shard in batch {
            let reply = replies.iter().find(|(report_hash, assurance)| {
                (*report_hash, assurance.validator) == (shard.report_hash, shard.validator)
            });
            if let Some(&(_, assurance)) = reply {
                // The channel has room for every shard; an error means that the guarantor has gone.
                let _ = shard.assurances.try_send(assurance);
            }
        }
        Ok(())
    }
}

/// Removes at least one shard from the front of `queue`, and as many as fit one message.
fn take_batch(queue: &mut Vec<QueuedShard>) -> Vec<QueuedShard> {
    let mut batch_len = 0;
    let fitting_shards = queue.iter().take(MAX_BATCHED_SHARDS).take_while(|shard| {
        batch_len += shard.encoded_guarantee.len() + shard.encoded_shard.len();
        batch_len <= MAX_BATCH_LEN
    });
    queue.drain(..fitting_shards.count().max(1)).collect()
}
