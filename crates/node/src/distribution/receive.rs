//! The assurer: receives a shard, has custody make it durable, and only then signs that it holds it.

use std::sync::Arc;

use bytes::Bytes;
use coreguard_coding::{HashedBundleShard, Shard, restore_overlap};
use coreguard_protocol::{
    Assurance, ChainView, CoreIndex, MAX_CLOCK_SKEW, Public, Reason, ReportGuarantee,
    WorkReportHash, get_commitment, is_within_limits,
    messages::{
        EarlyShardHeader, MAX_BATCH_LEN, MAX_BATCHED_SHARDS, MAX_GUARANTEE_LEN,
        MAX_JUSTIFICATION_LEN, MAX_SMALL_MESSAGE_LEN, ShardParts,
    },
};
use coreguard_runtime::{Pool, get_cpu_count, run_blocking};
use tokio::time::timeout;

use crate::{
    chain::Chain,
    custody::{Arrival, Custody, Origin},
    limits::{MemoryBudget, PerPeerMutex},
    request::{Request, RequestError},
    signer::{AssurancePermit, Signer},
};

/// Memory for shards between their announcement and their fsync.
const SHARD_MEMORY_BYTES: usize = 128 << 20;
/// Apart from `SHARD_MEMORY_BYTES`, so that a package without a guarantee delays no other.
const EARLY_MEMORY_BYTES: usize = 128 << 20;
/// Shorter bundle shards are cheaper to hash together, in their commit.
const MIN_EARLY_HASHED_LEN: usize = 256 << 10;

pub struct Assurer {
    chain: Arc<Chain>,
    custody: Arc<Custody>,
    signer: Arc<Signer>,
    shard_memory: MemoryBudget,
    early_memory: MemoryBudget,
    /// A batch has hundreds of signatures to verify, in little memory.
    batch_mutex: PerPeerMutex,
}

impl Assurer {
    pub fn new(chain: Arc<Chain>, custody: Arc<Custody>, signer: Arc<Signer>) -> Arc<Self> {
        let [shard_memory, early_memory] = [SHARD_MEMORY_BYTES, EARLY_MEMORY_BYTES]
            .map(|bytes| MemoryBudget::for_validators(bytes, chain.parameters()));
        Arc::new(Self {
            chain,
            custody,
            signer,

            shard_memory,
            early_memory,
            batch_mutex: PerPeerMutex::default(),
        })
    }

    /// Stores a guarantee and this validator's shard of it, and returns the assurance.
    pub async fn assure(&self, arrival: Arrival) -> Result<Assurance, RequestError> {
        let mut results = self.sign_all(self.store_all(vec![arrival]).await);
        results.pop().expect("each arrival has a result").map(|(_, assurance)| assurance)
    }

    /// Stores `arrivals` in one commit, and returns a permit for each assurance.
    pub async fn store_all(
        &self,
        arrivals: Vec<Arrival>,
    ) -> Vec<Result<AssurancePermit, RequestError>> {
        let count = arrivals.len();
        let shards = match self.custody.ingest.store_all(Origin::Live, arrivals).await {
            Ok(outcomes) => (outcomes.into_iter())
                .map(|outcome| Ok(outcome?.into_assurable().ok_or(Reason::BadShard)?))
                .collect(),
            Err(reason) => (0..count).map(|_| Err(reason.into())).collect(),
        };
        self.signer.permit_assurances(shards).await
    }

    /// Signs the results of one or more calls of [`Self::store_all`] in one batch.
    pub fn sign_all(
        &self,
        permits: Vec<Result<AssurancePermit, RequestError>>,
    ) -> Vec<Result<(WorkReportHash, Assurance), RequestError>> {
        self.signer.sign_assurances(permits)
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
        let bundle_shard = request.receive_bytes(bundle_shard_len).await?;
        let segment_shards_len = commitment.get_segment_shards_len();
        let segment_shards = request.receive_bytes(segment_shards_len).await?;
        let shard = Shard {
            segment_shards: restore_overlap(&bundle_shard, segment_shards, segment_shards_len),
            bundle_shard,
            justification: request.receive_bytes(MAX_JUSTIFICATION_LEN).await?,
        };
        request.receive_end().await?;
        let assurance = self.assure(Arrival::from_unverified(guarantee, Some(shard))).await?;
        request.reply(&assurance).await
    }

    /// Serves CE 241. The early bytes exist only in this call, so nothing can serve or store them
    /// before `assure` has verified them.
    pub async fn handle_early_push(&self, request: &mut Request) -> Result<(), RequestError> {
        let header: EarlyShardHeader = request.receive(MAX_SMALL_MESSAGE_LEN).await?;
        if !self.is_current_guarantor(&request.peer.0, header.core) {
            return Err(Reason::Forbidden.into());
        }
        let [bundle_shard_len, segment_shards_len] =
            header.get_part_lens(self.chain.parameters()).ok_or(Reason::Oversize)?;
        let _memory =
            (self.early_memory.try_acquire(request.peer, bundle_shard_len + segment_shards_len))
                .ok_or(Reason::Overloaded)?;
        request.receiver.set_dormant(true);
        let receive_shard = async {
            let bundle_shard = request.receiver.receive(bundle_shard_len).await?;
            let (hashed, segment_shards) = tokio::join!(
                hash_early(bundle_shard.clone()),
                request.receiver.receive(segment_shards_len)
            );
            let segment_shards =
                restore_overlap(&bundle_shard, segment_shards?, segment_shards_len);
            let justification = request.receiver.receive(MAX_JUSTIFICATION_LEN).await?;
            Ok::<_, RequestError>((Shard { bundle_shard, segment_shards, justification }, hashed))
        };
        let (shard, hashed) =
            timeout(self.chain.timing.early_shard_timeout, receive_shard).await??;
        let guarantee = request.receive_last(MAX_GUARANTEE_LEN).await?;
        let arrival = Arrival::from_unverified(guarantee, Some(shard));
        let assurance = self.assure(arrival.with_hashed_bundle_shard(hashed)).await?;
        request.reply(&assurance).await
    }

    /// A group may sign until one slot after its rotation, by a clock that may be skewed.
    fn is_current_guarantor(&self, key: &Public, core: CoreIndex) -> bool {
        let (parameters, now) = (self.chain.parameters(), self.chain.now());
        let first_slot = parameters.get_slot(now.saturating_sub(MAX_CLOCK_SKEW)).saturating_sub(1);
        (first_slot..=parameters.get_slot(now + MAX_CLOCK_SKEW)).any(|slot| {
            self.chain.get_epoch_at(slot).is_some_and(|epoch| {
                let mut group = epoch.get_guarantors(core, slot).into_iter().flatten();
                group.any(|index| epoch.get_validator(index).ed25519 == *key)
            })
        })
    }

    /// Serves CE 213.
    pub async fn handle_batch(&self, request: &mut Request) -> Result<(), RequestError> {
        let (message, _memory) =
            request.receive_reserved(&self.shard_memory, MAX_BATCH_LEN).await?;
        request.receive_end().await?;
        let assurances = self.batch_mutex.run(request.peer, || self.assure_batch(&message)).await?;
        request.reply(&assurances).await
    }

    /// Stores the guarantees and shards of a CE 213 message, and returns the assurances of the valid ones.
    pub async fn assure_batch(
        &self,
        message: &Bytes,
    ) -> Result<Vec<(WorkReportHash, Assurance)>, RequestError> {
        let batch = ShardParts::split_batch(message)?;
        if batch.len() > MAX_BATCHED_SHARDS {
            return Err(Reason::Oversize.into());
        }
        let arrivals = (batch.into_iter())
            .map(|(guarantee, shard)| Arrival::from_unverified(guarantee, Some(shard.into())));
        let outcomes = self.sign_all(self.store_all(arrivals.collect()).await);
        // A failed commit stores none of them.
        let is_disk_full = |outcome: &Result<_, RequestError>| {
            outcome.as_ref().is_err_and(|error| error.0.reason == Reason::DiskFull)
        };
        if outcomes.iter().any(is_disk_full) {
            return Err(Reason::DiskFull.into());
        }
        Ok(outcomes.into_iter().flatten().collect())
    }
}

/// Hashes a long `bundle_shard` while its package is refined, unless that could delay a refine.
async fn hash_early(bundle_shard: Bytes) -> Option<HashedBundleShard> {
    if bundle_shard.len() < MIN_EARLY_HASHED_LEN || get_cpu_count() == 1 {
        return None;
    }
    Some(run_blocking(Pool::Short, move || HashedBundleShard::new(bundle_shard)).await)
}
