//! The one path by which guarantees and shards enter the store.
//!
//! Arrivals during one fsync share the next one, and one signature batch.

use std::sync::Arc;

use coreguard_coding::Shard;
use coreguard_protocol::{MAX_CLOCK_SKEW, Reason, ReportGuarantee, VerifiedGuarantee};
use coreguard_runtime::{Pool, run_blocking};
use coreguard_store::Record;
use tokio::sync::{mpsc, oneshot};

use super::{
    Catalog,
    quota::GroupQuota,
    record::{AssurableShard, VerifiedShard, build_record},
};
use crate::{
    Event, chain::Chain, events::EventSender, limits::LoadMonitor, request::RequestError,
    supervisor::Supervisor,
};

const QUEUE_CAPACITY: usize = 4_096;
const MAX_REQUESTS_PER_COMMIT: usize = 256;

/// Why a guarantee counts as signed by current guarantors. A signature itself carries no time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// It arrives in its distribution window, and within its group's quota. Ingest checks both.
    Live,
    /// An honest validator, possibly this one, has already stored it.
    Confirmed,
}

/// A guarantee, with this validator's shard if that came too. Ingest verifies the shard.
#[derive(Clone)]
pub struct Arrival {
    guarantee: ArrivedGuarantee,
    shard: Option<Shard>,
}

#[derive(Clone)]
enum ArrivedGuarantee {
    Verified(VerifiedGuarantee),
    Unverified(Box<ReportGuarantee>),
}

impl Arrival {
    pub fn new(guarantee: VerifiedGuarantee, shard: Option<Shard>) -> Self {
        Self { guarantee: ArrivedGuarantee::Verified(guarantee), shard }
    }

    /// Leaves the signatures of `guarantee` to the commit's batch.
    pub fn from_unverified(guarantee: ReportGuarantee, shard: Option<Shard>) -> Self {
        Self { guarantee: ArrivedGuarantee::Unverified(Box::new(guarantee)), shard }
    }
}

/// An arrival that is durable.
pub struct Stored {
    pub guarantee: VerifiedGuarantee,
    shard_index: Option<u16>,
}

impl Stored {
    /// Returns `None` for an arrival without a shard.
    pub fn into_assurable(self) -> Option<AssurableShard> {
        Some(AssurableShard { guarantee: self.guarantee, index: self.shard_index? })
    }
}

pub type Outcome = Result<Stored, RequestError>;

struct CommitRequest {
    origin: Origin,
    arrivals: Vec<Arrival>,
    reply: oneshot::Sender<Vec<Outcome>>,
}

pub struct Ingest {
    requests: mpsc::Sender<CommitRequest>,
}

impl Ingest {
    pub(super) fn start(
        catalog: Catalog,
        chain: Arc<Chain>,
        load: Arc<LoadMonitor>,
        events: EventSender,
        supervisor: &Supervisor,
    ) -> Self {
        let (requests, receiver) = mpsc::channel(QUEUE_CAPACITY);
        let committer = Committer { catalog, chain, events, quota: GroupQuota::default() };
        supervisor.spawn_service("ingest", committer.run(receiver, load));
        Self { requests }
    }

    pub async fn store(&self, origin: Origin, arrival: Arrival) -> Outcome {
        self.store_all(origin, vec![arrival]).await?.pop().expect("each arrival has an outcome")
    }

    /// Makes the valid ones of `arrivals` durable, and returns one outcome for each.
    pub async fn store_all(
        &self,
        origin: Origin,
        arrivals: Vec<Arrival>,
    ) -> Result<Vec<Outcome>, Reason> {
        let (reply, outcomes) = oneshot::channel();
        let request = CommitRequest { origin, arrivals, reply };
        // Both channels close only at shutdown.
        self.requests.send(request).await.map_err(|_| Reason::LocalFailure)?;
        outcomes.await.map_err(|_| Reason::LocalFailure)
    }
}

struct Committer {
    catalog: Catalog,
    chain: Arc<Chain>,
    events: EventSender,
    quota: GroupQuota,
}

impl Committer {
    async fn run(mut self, mut receiver: mpsc::Receiver<CommitRequest>, load: Arc<LoadMonitor>) {
        let mut requests = Vec::new();
        while receiver.recv_many(&mut requests, MAX_REQUESTS_PER_COMMIT).await > 0 {
            let (mut all_arrivals, mut replies) = (Vec::new(), Vec::new());
            for CommitRequest { origin, arrivals, reply } in requests.drain(..) {
                replies.push((reply, arrivals.len()));
                all_arrivals.extend(arrivals.into_iter().map(|arrival| (origin, arrival)));
            }
            let job = run_blocking(Pool::Short, move || (self.commit(all_arrivals), self));
            let outcomes;
            (outcomes, self) = load.monitor_commit(job).await;
            let mut outcomes = outcomes.into_iter();
            for (reply, arrival_count) in replies {
                // The records stay stored if their sender has gone.
                let _ = reply.send(outcomes.by_ref().take(arrival_count).collect());
            }
        }
    }

    fn commit(&mut self, arrivals: Vec<(Origin, Arrival)>) -> Vec<Outcome> {
        let (guarantees, others): (Vec<_>, Vec<_>) = (arrivals.into_iter())
            .map(|(origin, Arrival { guarantee, shard })| (guarantee, (origin, shard)))
            .unzip();
        let mut records = Vec::new();
        let accepted: Vec<Outcome> = (self.verify_guarantees(guarantees).zip(others))
            .map(|(guarantee, (origin, shard))| {
                self.accept(&mut records, origin, guarantee?, shard)
            })
            .collect();
        let durability = self.catalog.store.append(&records).map_err(RequestError::from);
        let finish = |outcome: Outcome| {
            let stored = outcome?;
            durability?;
            let (guarantee, has_shard) = (stored.guarantee.clone(), stored.shard_index.is_some());
            self.events.emit(Event::Stored { guarantee, has_shard });
            Ok(stored)
        };
        accepted.into_iter().map(finish).collect()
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
        let mut results = VerifiedGuarantee::verify_all(&*self.chain, unverified).into_iter();
        already_verified.into_iter().map_while(move |guarantee| match guarantee {
            Some(guarantee) => Some(Ok(guarantee)),
            None => Some(results.next()?.map_err(RequestError::from)),
        })
    }

    /// Adds a record to `records`. The quota is charged before `shard` is hashed.
    fn accept(
        &mut self,
        records: &mut Vec<Record>,
        origin: Origin,
        guarantee: VerifiedGuarantee,
        shard: Option<Shard>,
    ) -> Outcome {
        self.admit(origin, &guarantee)?;
        let shard = shard.map(|shard| self.verify_shard(&guarantee, shard)).transpose()?;
        let shard_index = shard.as_ref().map(|shard| shard.index);
        records.push(build_record(self.chain.parameters(), &guarantee, shard));
        Ok(Stored { guarantee, shard_index })
    }

    fn admit(&mut self, origin: Origin, guarantee: &VerifiedGuarantee) -> Result<(), RequestError> {
        let (parameters, time) = (self.chain.parameters(), self.chain.now());
        if guarantee.is_expired(parameters, parameters.get_slot(time)) {
            return Err(Reason::Expired.into());
        }

        // Its anchor is in the future if all clocks were ahead when it was signed.
        if origin == Origin::Confirmed {
            return Ok(());
        }

        // Retention counts from the anchor, so a future anchor would be stored for too long.
        if guarantee.slot() > parameters.get_slot(time + 2 * MAX_CLOCK_SKEW) {
            return Err(Reason::FutureAnchor.into());
        }
        // By a clock that is far behind, any old window is still open.
        self.chain.agreement.get_agreed_time().ok_or(Reason::Syncing)?;
        let earliest_slot = parameters.get_slot(time.saturating_sub(2 * MAX_CLOCK_SKEW));
        if earliest_slot >= guarantee.get_distribution_end(parameters) {
            return Err(Reason::StaleAnchor.into());
        }
        self.quota.expire(earliest_slot);
        if !self.quota.try_charge(parameters, guarantee) {
            return Err(Reason::RateLimited.into());
        }
        Ok(())
    }

    fn verify_shard(
        &self,
        guarantee: &VerifiedGuarantee,
        shard: Shard,
    ) -> Result<VerifiedShard, Reason> {
        let parameters = self.chain.parameters();
        let own_index = self.chain.get_own_index().ok_or(Reason::NotAssigned)?;
        let index = parameters.get_shard_index(guarantee.core(), own_index);
        let commitment = guarantee.get_commitment(parameters);
        let digest = shard.verify(&commitment, index).map_err(|_| Reason::BadShard)?;
        Ok(VerifiedShard { index, shard, digest })
    }
}
