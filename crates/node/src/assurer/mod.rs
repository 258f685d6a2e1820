//! The assurer: verifies a shard, makes it durable, and only then signs that it holds it.

mod committer;

use std::sync::Arc;

use coreguard_coding::Shard;
use coreguard_network::TrafficClass;
use coreguard_protocol::{
    Assurance, Reason, ReportGuarantee, VerifiedGuarantee, WorkReportHash, codec, get_commitment,
    is_within_limits,
    messages::{
        MAX_BATCH_LEN, MAX_BATCHED_SHARDS, MAX_GUARANTEE_LEN, MAX_JUSTIFICATION_LEN,
        MAX_SMALL_MESSAGE_LEN, ShardParts, ShardRequest, kind,
    },
};
use coreguard_recovery::send_request;
use coreguard_runtime::{ByteBudget, Pool, run_blocking};
use tokio::{
    sync::{mpsc, oneshot},
    time::timeout,
};

use self::committer::{Deposit, DepositedGuarantee, Outcome};
use crate::{
    catalog::decode_guarantee,
    context::Context,
    request::{MESSAGE_TIMEOUT, Request, RequestError},
};

/// Memory for shards between their arrival and their fsync.
const SHARD_MEMORY_BYTES: usize = 256 << 20;
const QUEUE_CAPACITY: usize = 4_096;

pub struct Assurer {
    context: Arc<Context>,
    deposits: mpsc::Sender<Deposit>,
    shard_memory: ByteBudget,
}

impl Assurer {
    pub fn start(context: Arc<Context>) -> Arc<Self> {
        let (deposits, receiver) = mpsc::channel(QUEUE_CAPACITY);
        context.spawn(committer::run(context.clone(), receiver));
        Arc::new(Self { context, deposits, shard_memory: ByteBudget::new(SHARD_MEMORY_BYTES) })
    }

    /// Stores `guarantee` and this validator's `shard` of it, and returns the assurance.
    pub async fn assure(
        &self,
        guarantee: VerifiedGuarantee,
        shard: Shard,
    ) -> Result<Assurance, RequestError> {
        self.deposit(DepositedGuarantee::Verified(guarantee), shard).await
    }

    /// Serves CE 204.
    pub async fn handle_push(&self, request: &mut Request) -> Result<(), RequestError> {
        let guarantee: ReportGuarantee = request.receive(MAX_GUARANTEE_LEN).await?;
        // The committer verifies the guarantee, in a batch. Until then its lengths are only bounds.
        if !is_within_limits(&guarantee.report) {
            return Err(Reason::BadGuarantee.into());
        }
        let commitment = get_commitment(self.context.parameters(), &guarantee.report);
        let bundle_shard_len = commitment.code.bundle_shard_len(commitment.bundle_len);
        let segment_shards_len = commitment.get_segment_shards_len();
        let _memory =
            timeout(MESSAGE_TIMEOUT, self.shard_memory.acquire(commitment.get_shard_len()))
                .await
                .map_err(|_| Reason::Overloaded)?;
        let shard = Shard {
            bundle_shard: request.receive_bytes(bundle_shard_len).await?,
            segment_shards: request.receive_bytes(segment_shards_len).await?,
            justification: request.receive_bytes(MAX_JUSTIFICATION_LEN).await?,
        };
        request.receive_end().await?;
        let assurance =
            self.deposit(DepositedGuarantee::Unverified(Box::new(guarantee)), shard).await?;
        request.reply(&assurance).await
    }

    /// Serves CE 135: pulls the shard from the announcer (CE 137) and replies with the assurance.
    pub async fn handle_announcement(&self, request: &mut Request) -> Result<(), RequestError> {
        let (context, parameters) = (&self.context, self.context.parameters());
        let guarantee: ReportGuarantee = request.receive_last(MAX_GUARANTEE_LEN).await?;
        // As in CE 204, the committer verifies the guarantee.
        let report = &guarantee.report;
        if !is_within_limits(report) || report.core_index >= parameters.core_count() {
            return Err(Reason::BadGuarantee.into());
        }
        let announcer = (context.get_adjacent_epochs())
            .find_map(|epoch| {
                Some(epoch.get_validator(epoch.find_validator(&request.peer.0)?).to_peer())
            })
            .ok_or(Reason::Forbidden)?;
        let own_index = context.get_own_index().ok_or(Reason::NotAssigned)?;
        let commitment = get_commitment(parameters, report);
        let shard_request = codec::encode(&ShardRequest {
            erasure_root: report.package_spec.erasure_root,
            shard_index: parameters.get_shard_index(report.core_index, own_index),
        });
        let _memory =
            timeout(MESSAGE_TIMEOUT, self.shard_memory.acquire(commitment.get_shard_len()))
                .await
                .map_err(|_| Reason::Overloaded)?;
        let pull = async {
            let mut stream = send_request(
                &context.endpoint,
                &announcer,
                kind::GET_SHARD,
                TrafficClass::Critical,
                shard_request,
            )
            .await?;
            let shard = Shard {
                bundle_shard: stream
                    .receive(commitment.code.bundle_shard_len(commitment.bundle_len))
                    .await?,
                segment_shards: stream.receive(commitment.get_segment_shards_len()).await?,
                justification: stream.receive(MAX_JUSTIFICATION_LEN).await?,
            };
            stream.receive_end().await.map(|()| shard)
        };
        let shard = timeout(MESSAGE_TIMEOUT, pull).await??;
        let assurance =
            self.deposit(DepositedGuarantee::Unverified(Box::new(guarantee)), shard).await?;
        request.reply(&assurance).await
    }

    /// Serves CE 213.
    pub async fn handle_batch(&self, request: &mut Request) -> Result<(), RequestError> {
        let message = request.receive_bytes(MAX_BATCH_LEN).await?;
        request.receive_end().await?;
        request.reply(&self.assure_batch(&message).await?).await
    }

    /// Stores the guarantees and shards of a CE 213 message, and returns the assurances of the valid ones.
    pub async fn assure_batch(
        &self,
        message: &[u8],
    ) -> Result<Vec<(WorkReportHash, Assurance)>, RequestError> {
        let _memory = self.shard_memory.try_acquire(message.len()).ok_or(Reason::Overloaded)?;
        let batch: Vec<(ReportGuarantee, ShardParts)> = codec::decode_sequence(message)?;
        if batch.len() > MAX_BATCHED_SHARDS {
            return Err(Reason::Oversize.into());
        }
        let shards = batch.into_iter().map(|(guarantee, shard)| {
            (DepositedGuarantee::Unverified(Box::new(guarantee)), shard.into())
        });
        Ok(self.deposit_all(shards.collect()).await?.into_iter().flatten().collect())
    }

    /// Serves CE 206: repeats an assurance, after checking that the shard is still intact.
    pub async fn serve_assurance(&self, request: &mut Request) -> Result<(), RequestError> {
        let report_hash = request.receive_last(MAX_SMALL_MESSAGE_LEN).await?;
        let context = self.context.clone();
        let assurance = run_blocking(Pool::Short, move || {
            let record = context.catalog.find_record(report_hash)?.ok_or(Reason::NotFound)?;
            let shard_index = context.catalog.read_shard(&record)?.index;
            committer::sign_assurance(&context, &decode_guarantee(&record)?, shard_index)
        });
        request.reply(&assurance.await?).await
    }

    async fn deposit(
        &self,
        guarantee: DepositedGuarantee,
        shard: Shard,
    ) -> Result<Assurance, RequestError> {
        let outcome = self.deposit_all(vec![(guarantee, shard)]).await?.pop();
        Ok(outcome.expect("there is one outcome per shard")?.1)
    }

    async fn deposit_all(
        &self,
        shards: Vec<(DepositedGuarantee, Shard)>,
    ) -> Result<Vec<Outcome>, Reason> {
        let (reply, outcomes) = oneshot::channel();
        // Both channels close only at shutdown.
        self.deposits.send(Deposit { shards, reply }).await.map_err(|_| Reason::LocalFailure)?;
        outcomes.await.map_err(|_| Reason::LocalFailure)
    }
}
