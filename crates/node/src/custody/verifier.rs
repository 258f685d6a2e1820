//! The checks that guarantees and shards pass before ingest stores them.

use std::{sync::Arc, time::Duration};

use coreguard_coding::{HashedBundleShard, Shard, ShardClaim, run_with_threads, verify_shards};
use coreguard_protocol::{MAX_CLOCK_SKEW, Reason, ReportGuarantee, VerifiedGuarantee};
use parking_lot::Mutex;

use super::{quota::GroupQuota, record::VerifiedShard};
use crate::{chain::Chain, request::RequestError};

/// Why a guarantee counts as signed by current guarantors. A signature itself carries no time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// It arrives in its distribution window, and within its group's quota. Ingest checks both.
    Live,
    /// The ledger has certified it, enough validators hold it, or this validator has stored it.
    Admitted,
}

/// A guarantee, with this validator's shard if that came too. Ingest verifies the shard.
#[derive(Clone)]
pub struct Arrival {
    guarantee: ArrivedGuarantee,
    shard: Option<Shard>,
    hashed: Option<HashedBundleShard>,
}

#[derive(Clone)]
enum ArrivedGuarantee {
    Verified(VerifiedGuarantee),
    Unverified(Box<ReportGuarantee>),
}

impl Arrival {
    pub fn new(guarantee: VerifiedGuarantee, shard: Option<Shard>) -> Self {
        Self { guarantee: ArrivedGuarantee::Verified(guarantee), shard, hashed: None }
    }

    /// Leaves the signatures of `guarantee` to the commit's batch.
    pub fn from_unverified(guarantee: ReportGuarantee, shard: Option<Shard>) -> Self {
        Self { guarantee: ArrivedGuarantee::Unverified(Box::new(guarantee)), shard, hashed: None }
    }

    /// Saves hashing the bundle shard again.
    pub fn with_hashed_bundle_shard(self, hashed: Option<HashedBundleShard>) -> Self {
        Self { hashed, ..self }
    }

    pub(super) fn get_shard_len(&self) -> usize {
        self.shard.as_ref().map_or(0, |shard| shard.bundle_shard.len() + shard.segment_shards.len())
    }
}

/// The result of checking one [`Arrival`].
pub type Verdict = Result<(VerifiedGuarantee, Option<VerifiedShard>), RequestError>;

pub struct Verifier {
    chain: Arc<Chain>,
    quota: Mutex<GroupQuota>,
}

impl Verifier {
    pub fn new(chain: Arc<Chain>) -> Self {
        Self { chain, quota: Mutex::default() }
    }

    /// Checks `arrivals` with one signature batch and one hashing pass. The quota is charged before
    /// a shard is hashed.
    pub fn verify_arrivals(&self, arrivals: Vec<(Origin, Arrival)>) -> Vec<Verdict> {
        let (parameters, own_index) = (self.chain.parameters(), self.chain.get_own_index());
        let (guarantees, others): (Vec<_>, Vec<_>) = (arrivals.into_iter())
            .map(|(origin, Arrival { guarantee, shard, hashed })| {
                (guarantee, (origin, shard, hashed))
            })
            .unzip();
        let guarantees = self.verify_guarantees(guarantees);
        let (time, is_time_agreed) =
            (self.chain.now(), self.chain.agreement.get_agreed_time().is_some());
        let admitted: Vec<Result<_, RequestError>> = (guarantees.zip(others))
            .map(|(guarantee, (origin, shard, hashed))| {
                let guarantee = guarantee?;
                self.admit(origin, &guarantee, time, is_time_agreed)?;
                let Some(shard) = shard else { return Ok((guarantee, None)) };
                let own_index = own_index.ok_or(Reason::NotAssigned)?;
                let index = parameters.get_shard_index(guarantee.core(), own_index);
                Ok((guarantee, Some((index, shard, hashed))))
            })
            .collect();

        let claims = admitted.iter().flatten().filter_map(|(guarantee, shard)| {
            let (index, shard, hashed) = shard.as_ref()?;
            let commitment = guarantee.get_commitment(parameters);
            Some(ShardClaim { commitment, index: *index, shard, hashed: hashed.as_ref() })
        });
        let mut digests = verify_shards(&Vec::from_iter(claims)).into_iter();
        (admitted.into_iter())
            .map(|admitted| match admitted? {
                (guarantee, None) => Ok((guarantee, None)),
                (guarantee, Some((index, shard, _))) => {
                    let digest = digests.next().and_then(Result::ok).ok_or(Reason::BadShard)?;
                    Ok((guarantee, Some(VerifiedShard { index, shard, digest })))
                }
            })
            .collect()
    }

    fn verify_guarantees(
        &self,
        guarantees: Vec<ArrivedGuarantee>,
    ) -> impl Iterator<Item = Result<VerifiedGuarantee, RequestError>> + use<> {
        let mut unverified = Vec::new();
        let already_verified: Vec<_> = (guarantees.into_iter())
            .map(|guarantee| match guarantee {
                ArrivedGuarantee::Verified(guarantee) => Some(guarantee),
                ArrivedGuarantee::Unverified(guarantee) => {
                    unverified.push(*guarantee);
                    None
                }
            })
            .collect();
        // Batches are large when CPUs are contended, and would then wait for each helper thread.
        let verify = || VerifiedGuarantee::verify_all(&*self.chain, unverified);
        let mut results = run_with_threads(1, verify).into_iter();
        already_verified.into_iter().map_while(move |guarantee| match guarantee {
            Some(guarantee) => Some(Ok(guarantee)),
            None => Some(results.next()?.map_err(RequestError::from)),
        })
    }

    fn admit(
        &self,
        origin: Origin,
        guarantee: &VerifiedGuarantee,
        time: Duration,
        is_time_agreed: bool,
    ) -> Result<(), RequestError> {
        let parameters = self.chain.parameters();
        if origin == Origin::Admitted {
            // A certified report is needed until it is deleted, so the local clock must not decide this.
            let is_deletable = guarantee.anchor_slot() < self.chain.get_retained_start();
            return if is_deletable { Err(Reason::Expired.into()) } else { Ok(()) };
        }
        if guarantee.is_expired(parameters, parameters.get_slot(time)) {
            return Err(Reason::Expired.into());
        }

        // Retention counts from the anchor, so a future anchor would be stored for too long.
        if guarantee.slot() > parameters.get_slot(time + 2 * MAX_CLOCK_SKEW) {
            return Err(Reason::FutureAnchor.into());
        }
        // By a clock that is far behind, any old window is still open.
        if !is_time_agreed {
            return Err(Reason::Syncing.into());
        }
        let earliest_slot = parameters.get_slot(time.saturating_sub(2 * MAX_CLOCK_SKEW));
        if earliest_slot >= guarantee.get_distribution_end(parameters) {
            return Err(Reason::StaleAnchor.into());
        }
        let cost = guarantee.get_cost(&*self.chain).ok_or(Reason::UnknownEpoch)?;
        let limit = guarantee.get_group_quota(&*self.chain).ok_or(Reason::UnknownEpoch)?;
        let mut quota = self.quota.lock();
        quota.expire(earliest_slot);
        if !quota.try_charge(parameters, guarantee, cost, limit) {
            return Err(Reason::RateLimited.into());
        }
        Ok(())
    }
}
