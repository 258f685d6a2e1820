//! The assurer: receives a shard, has custody make it durable, and only then signs that it holds it.

use std::sync::Arc;

use coreguard_coding::Shard;
use coreguard_protocol::{
    Assurance, Reason, ReportGuarantee, WorkReportHash, codec, get_commitment, is_within_limits,
    messages::{
        MAX_BATCH_LEN, MAX_BATCHED_SHARDS, MAX_GUARANTEE_LEN, MAX_JUSTIFICATION_LEN, ShardParts,
    },
};

use crate::{
    chain::Chain,
    custody::{Arrival, Custody, Origin},
    limits::{MemoryBudget, PeerTurns},
    request::{Request, RequestError},
    signer::Signer,
};

/// Memory for shards between their announcement and their fsync.
const SHARD_MEMORY_BYTES: usize = 256 << 20;

pub struct Assurer {
    chain: Arc<Chain>,
    custody: Arc<Custody>,
    signer: Arc<Signer>,
    shard_memory: MemoryBudget,
    /// A batch has hundreds of signatures to verify, in little memory.
    batch_turns: PeerTurns,
}

impl Assurer {
    pub fn new(chain: Arc<Chain>, custody: Arc<Custody>, signer: Arc<Signer>) -> Arc<Self> {
        let shard_memory = MemoryBudget::for_validators(SHARD_MEMORY_BYTES, chain.parameters());
        Arc::new(Self { chain, custody, signer, shard_memory, batch_turns: PeerTurns::default() })
    }

    /// Stores a guarantee and this validator's shard of it, and returns the assurance.
    pub async fn assure(&self, arrival: Arrival) -> Result<Assurance, RequestError> {
        let stored = self.custody.ingest.store(Origin::Live, arrival).await?;
        Ok(self.signer.sign_assurance(&stored.into_assurable().ok_or(Reason::BadShard)?)?)
    }

    /// Serves CE 204.
    pub async fn handle_push(&self, request: &mut Request) -> Result<(), RequestError> {
        let guarantee: ReportGuarantee = request.receive(MAX_GUARANTEE_LEN).await?;
        // Ingest verifies the guarantee, in a batch. Until then its lengths are only bounds.
        if !is_within_limits(&guarantee.report) {
            return Err(Reason::BadGuarantee.into());
        }
        let commitment = get_commitment(self.chain.parameters(), &guarantee.report);
        let bundle_shard_len = commitment.code.bundle_shard_len(commitment.bundle_len);
        let _memory =
            request.reserve_memory(&self.shard_memory, commitment.get_shard_len()).await?;
        let shard = Shard {
            bundle_shard: request.receive_bytes(bundle_shard_len).await?,
            segment_shards: request.receive_bytes(commitment.get_segment_shards_len()).await?,
            justification: request.receive_bytes(MAX_JUSTIFICATION_LEN).await?,
        };
        request.receive_end().await?;
        let assurance = self.assure(Arrival::from_unverified(guarantee, Some(shard))).await?;
        request.reply(&assurance).await
    }

    /// Serves CE 213.
    pub async fn handle_batch(&self, request: &mut Request) -> Result<(), RequestError> {
        let (message, _memory) =
            request.receive_reserved(&self.shard_memory, MAX_BATCH_LEN).await?;
        request.receive_end().await?;
        let assurances = self.batch_turns.run(request.peer, || self.assure_batch(&message)).await?;
        request.reply(&assurances).await
    }

    /// Stores the guarantees and shards of a CE 213 message, and returns the assurances of the valid ones.
    pub async fn assure_batch(
        &self,
        message: &[u8],
    ) -> Result<Vec<(WorkReportHash, Assurance)>, RequestError> {
        let batch: Vec<(ReportGuarantee, ShardParts)> = codec::decode_sequence(message)?;
        if batch.len() > MAX_BATCHED_SHARDS {
            return Err(Reason::Oversize.into());
        }
        let arrivals = (batch.into_iter())
            .map(|(guarantee, shard)| Arrival::from_unverified(guarantee, Some(shard.into())));
        let outcomes = self.custody.ingest.store_all(Origin::Live, arrivals.collect()).await?;
        let assurances = outcomes.into_iter().filter_map(|outcome| {
            let shard = outcome.ok()?.into_assurable()?;
            Some((shard.guarantee().report_hash(), self.signer.sign_assurance(&shard).ok()?))
        });
        Ok(assurances.collect())
    }
}
