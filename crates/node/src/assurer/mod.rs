//! The assurer: verifies a shard, makes it durable, and only then signs that it holds it.

mod committer;

use std::sync::Arc;

use coreguard_coding::Shard;
use coreguard_protocol::{
    Assurance, Reason, ReportGuarantee, VerifiedGuarantee, is_within_limits,
    messages::{MAX_GUARANTEE_LEN, MAX_JUSTIFICATION_LEN, MAX_SMALL_MESSAGE_LEN},
};
use coreguard_runtime::{ByteBudget, Pool, run_blocking};
use tokio::{
    sync::{mpsc, oneshot},
    time::timeout,
};

use self::committer::{Deposit, DepositedGuarantee};
use crate::{
    catalog::{decode_guarantee, get_shard_lens},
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
        let [bundle_shard_len, segment_shards_len] =
            get_shard_lens(self.context.parameters(), &guarantee.report);
        let _memory = timeout(
            MESSAGE_TIMEOUT,
            self.shard_memory.acquire(bundle_shard_len + segment_shards_len),
        )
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
        let (reply, outcome) = oneshot::channel();
        // Both channels close only at shutdown.
        self.deposits
            .send(Deposit { guarantee, shard, reply })
            .await
            .map_err(|_| Reason::LocalFailure)?;
        outcome.await.map_err(|_| Reason::LocalFailure)?
    }
}
