//! Relays small shards to one row of the validator grid, in batches (CE 212 and 213).
//!
//! A small shard costs far less than its message, wake-up and fsync. With 340 packages per slot, a
//! relay that forwards every 750 ms turns 340 of those per assurer into 8. It is not trusted:
//! assurers verify shards, guarantors verify assurances, and whatever a relay fails to deliver is
//! sent through another. `journal/shard-relay.md` has the measurements.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use coreguard_coding::run_with_threads;
use coreguard_network::{Endpoint, TrafficClass};
use coreguard_protocol::{
    Assurance, Epoch, PeerDetails, Public, Reason, ReportGuarantee, ValIndex, VerifiedGuarantee,
    WorkReportHash, codec,
    messages::{MAX_BATCH_LEN, MAX_BATCHED_SHARDS, RelayReply, ShardParts},
};
use coreguard_request::{call_short, methods::PushShards};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, oneshot, watch},
    time::{sleep, timeout},
};

use crate::{
    chain::Chain,
    distribution::{Assurer, MAX_RELAYED_LEN, Rows},
    limits::{LoadMonitor, MemoryBudget, MemoryPermit},
    request::{Request, RequestError},
    supervisor::Supervisor,
    timing::RELAY_BATCH_TIMEOUT,
};

/// A row's first reply waits for all but one part in this many of its members.
const STRAGGLER_DIVISOR: usize = 4;
/// It then waits for those for `relay_interval / FIRST_LINGER_DIVISOR`. Later replies wait for a
/// whole interval.
const FIRST_LINGER_DIVISOR: u32 = 16;
/// A member commits one batch of a relay at a time, so more would queue there without bound once a
/// commit takes longer than `relay_interval`. Here, waiting shards merge into one batch. The second
/// covers a round trip that exceeds `relay_interval`.
const MAX_BATCHES_IN_FLIGHT: usize = 2;
const QUEUE_MEMORY_BYTES: usize = 128 << 20;

pub struct Relay {
    chain: Arc<Chain>,
    endpoint: Endpoint,
    load: Arc<LoadMonitor>,
    supervisor: Supervisor,
    assurer: Arc<Assurer>,
    /// The guarantees of the next round, which share one batch of signatures.
    unverified: Mutex<Vec<(ReportGuarantee, UnverifiedRow)>>,
    queues: Mutex<BTreeMap<Public, MemberQueue>>,
    shard_queued: Notify,
    memory: MemoryBudget,
}

/// A CE 212 request that waits for the next round.
struct UnverifiedRow {
    encoded_guarantee: Bytes,
    shards: Vec<(ValIndex, Bytes)>,
    answers: watch::Sender<RowAnswers>,
    memory: MemoryPermit,
    result: oneshot::Sender<Result<(), RequestError>>,
}

struct MemberQueue {
    holder: PeerDetails,
    shards: Vec<QueuedShard>,
    in_flight_count: usize,
}

struct QueuedShard {
    validator: ValIndex,
    encoded_shard: Bytes,
    row: Arc<RowRequest>,
    /// Passed to `row` when the shard is dropped, so that a timeout also ends the wait for it.
    answer: Option<Answer>,
}

enum Answer {
    Assured(Assurance),
    DiskFull,
}

/// What the shards of one CE 212 request share.
struct RowRequest {
    report_hash: WorkReportHash,
    encoded_guarantee: Bytes,
    answers: watch::Sender<RowAnswers>,
    /// Held until the last shard is forwarded, even if the request fails sooner.
    _memory: MemoryPermit,
}

struct RowAnswers {
    unsent: Option<RelayReply>,
    /// The shards that are queued or in flight.
    pending_count: usize,
    /// With at most this many pending, the row has its share of a quorum and a surplus.
    straggler_count: usize,
}

impl Drop for QueuedShard {
    fn drop(&mut self) {
        // Waking the row's task for every answer would cost more than forwarding the shard.
        self.row.answers.send_if_modified(|answers| {
            let is_first = answers.unsent.is_none() && self.answer.is_some();
            if let Some(answer) = self.answer.take() {
                let reply = answers.unsent.get_or_insert_default();
                match answer {
                    Answer::Assured(assurance) => reply.assurances.push(assurance),
                    Answer::DiskFull => reply.full_disks.push(self.validator),
                }
            }
            answers.pending_count -= 1;
            is_first || [0, answers.straggler_count].contains(&answers.pending_count)
        });
    }
}

impl Relay {
    pub fn start(
        chain: Arc<Chain>,
        endpoint: Endpoint,
        load: Arc<LoadMonitor>,
        supervisor: Supervisor,
        assurer: Arc<Assurer>,
    ) -> Arc<Self> {
        let memory = MemoryBudget::for_validators(QUEUE_MEMORY_BYTES, chain.parameters());
        let relay = Arc::new(Self {
            chain,
            endpoint,
            load,
            supervisor,
            assurer,
            unverified: Mutex::default(),
            queues: Mutex::default(),
            shard_queued: Notify::new(),
            memory,
        });
        relay.supervisor.spawn_service("relay batches", relay.clone().forward_batches());
        relay
    }

    /// Serves CE 212.
    pub async fn handle_shards(&self, request: &mut Request) -> Result<(), RequestError> {
        let encoded_guarantee = request.receive_bytes(MAX_RELAYED_LEN).await?;
        let guarantee = codec::decode(&encoded_guarantee)?;
        let (message, memory) = request.receive_reserved(&self.memory, MAX_BATCH_LEN).await?;
        request.receive_end().await?;
        request.sender.set_dormant(true);
        let shards = ShardParts::split_row(&message)?;
        let members = Rows::new(self.chain.parameters())
            .get_members(self.chain.get_own_index().ok_or(Reason::NotAssigned)?);
        if !shards.is_sorted_by(|left, right| left.0 < right.0)
            || !shards.iter().all(|(validator, _)| members.contains(validator))
        {
            return Err(Reason::Forbidden.into());
        }
        let answers = watch::Sender::new(RowAnswers {
            unsent: None,
            pending_count: shards.len(),
            straggler_count: shards.len() / STRAGGLER_DIVISOR,
        });
        let (result, verification) = oneshot::channel();
        let row =
            UnverifiedRow { encoded_guarantee, shards, answers: answers.clone(), memory, result };
        self.unverified.lock().push((guarantee, row));
        self.shard_queued.notify_one();
        // The sender is dropped only at shutdown.
        verification.await.map_err(|_| Reason::LocalFailure)??;
        self.send_answers(request, answers).await
    }

    /// Queues the shards of the waiting rows whose guarantees are valid.
    fn verify_rows(&self) {
        let (guarantees, rows): (Vec<_>, Vec<_>) =
            std::mem::take(&mut *self.unverified.lock()).into_iter().unzip();
        // A round's signatures take less time than its messages, so they stay on the executor.
        let verdicts =
            run_with_threads(1, || VerifiedGuarantee::verify_all(&*self.chain, guarantees));
        for (verdict, row) in verdicts.into_iter().zip(rows) {
            let UnverifiedRow { encoded_guarantee, shards, answers, memory, result } = row;
            let queued = verdict.map_err(RequestError::from).and_then(|guarantee| {
                let holders = self.chain.get_assuring_epoch(&guarantee)?;
                let report_hash = guarantee.report_hash();
                let row = RowRequest { report_hash, encoded_guarantee, answers, _memory: memory };
                self.queue_shards(&holders, Arc::new(row), shards);
                Ok(())
            });
            // The shards are forwarded also if their guarantor has gone.
            let _ = result.send(queued);
        }
    }

    fn queue_shards(&self, holders: &Epoch, row: Arc<RowRequest>, shards: Vec<(ValIndex, Bytes)>) {
        let mut queues = self.queues.lock();
        for (validator, encoded_shard) in shards {
            let holder = holders.get_validator(validator).to_peer();
            let queued = QueuedShard { validator, encoded_shard, row: row.clone(), answer: None };
            let entry = queues.entry(holder.id.0);
            let empty_queue = MemberQueue { holder, shards: Vec::new(), in_flight_count: 0 };
            entry.or_insert(empty_queue).shards.push(queued);
        }
    }

    /// Sends the answers in few messages, without letting a slow member hold back the others. Each
    /// message also wakes both co-guarantors, so their number must not grow with the load.
    async fn send_answers(
        &self,
        request: &mut Request,
        answers: watch::Sender<RowAnswers>,
    ) -> Result<(), RequestError> {
        let (mut changes, mut linger_divisor) = (answers.subscribe(), FIRST_LINGER_DIVISOR);
        let is_complete = |row: &RowAnswers| row.pending_count == 0;
        while changes.wait_for(|row| row.unsent.is_some() || is_complete(row)).await.is_ok() {
            let interval = self.get_scaled_interval();
            let has_majority = changes.wait_for(|row| row.pending_count <= row.straggler_count);
            drop(timeout(interval, has_majority).await);
            drop(timeout(interval / linger_divisor, changes.wait_for(is_complete)).await);
            let mut reply = None;
            answers.send_modify(|row| reply = row.unsent.take());
            let Some(reply) = reply else { break };
            request.send_all([reply.encode()]).await?;
            linger_divisor = 1;
        }
        request.sender.finish();
        Ok(())
    }

    fn get_scaled_interval(&self) -> Duration {
        self.load.scale_duration(self.chain.timing.relay_interval)
    }

    async fn forward_batches(self: Arc<Self>) {
        loop {
            self.shard_queued.notified().await;
            self.verify_rows();
            self.queues.lock().retain(|_, queue| {
                if queue.in_flight_count < MAX_BATCHES_IN_FLIGHT {
                    while !queue.shards.is_empty() {
                        queue.in_flight_count += 1;
                        let batch = take_batch(&mut queue.shards);
                        let task = self.clone().run_batch(queue.holder.clone(), batch);
                        self.supervisor.spawn("relay batch", task);
                    }
                }
                queue.in_flight_count > 0
            });
            sleep(self.get_scaled_interval()).await;
        }
    }

    async fn run_batch(self: Arc<Self>, holder: PeerDetails, batch: Vec<QueuedShard>) {
        let batch_timeout = self.load.scale_duration(RELAY_BATCH_TIMEOUT);
        // The guarantor sends again whatever stays unassured.
        let _ = timeout(batch_timeout, self.forward(&holder, batch)).await;
        let mut queues = self.queues.lock();
        let queue = queues.get_mut(&holder.id.0).expect("a queue outlasts its batches");
        queue.in_flight_count -= 1;
        if !queue.shards.is_empty() {
            self.shard_queued.notify_one();
        }
    }

    async fn forward(&self, holder: &PeerDetails, batch: Vec<QueuedShard>) {
        let endpoint = &self.endpoint;
        let parts: Vec<&[u8]> = batch
            .iter()
            .flat_map(|shard| [&shard.row.encoded_guarantee[..], &shard.encoded_shard])
            .collect();
        let message = Bytes::from(parts.concat());
        let replies = match holder.id == endpoint.local_id() {
            true => self.assurer.assure_batch(&message).await,
            false => call_short::<PushShards>(endpoint, holder, TrafficClass::Shards, &message)
                .await
                .map_err(RequestError::from),
        };
        let is_disk_full = replies.as_ref().is_err_and(|error| error.0.reason == Reason::DiskFull);
        let replies = replies.unwrap_or_default();
        for mut shard in batch {
            let key = (shard.row.report_hash, shard.validator);
            let reply =
                replies.iter().find(|(hash, assurance)| (*hash, assurance.validator) == key);
            shard.answer = (reply.map(|&(_, assurance)| Answer::Assured(assurance)))
                .or(is_disk_full.then_some(Answer::DiskFull));
        }
    }
}

/// Removes at least one shard from the front of `queue`, and as many as fit one message.
fn take_batch(queue: &mut Vec<QueuedShard>) -> Vec<QueuedShard> {
    let mut batch_len = 0;
    let fitting_shards = queue.iter().take(MAX_BATCHED_SHARDS).take_while(|shard| {
        batch_len += shard.row.encoded_guarantee.len() + shard.encoded_shard.len();
        batch_len <= MAX_BATCH_LEN
    });
    queue.drain(..fitting_shards.count().max(1)).collect()
}
