//! The one path by which guarantees and shards enter the store.
//!
//! Arrivals during one commit share the next one: its wake-up, signature batch, hashing pass, write
//! and fsync. In a large network, pushed shards also wait briefly for each other.

use std::sync::Arc;

use coreguard_protocol::{Reason, VerifiedGuarantee};
use coreguard_runtime::{Pool, RateLimiter, run_blocking};
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, timeout_at},
};

use super::{
    Catalog,
    parents::NamedParents,
    record::{AssurableShard, build_record},
    seals::Seals,
    verifier::{Arrival, Origin, Verdict, Verifier},
};
use crate::{
    Event, chain::Chain, events::EventSender, limits::LoadMonitor, request::RequestError,
    supervisor::Supervisor,
};

const QUEUE_CAPACITY: usize = 4_096;
const MAX_REQUESTS_PER_COMMIT: usize = 256;
/// A commit of this many shards has little fixed cost left to share, and waits for no more.
const SUFFICIENT_REQUEST_COUNT: usize = 10;
/// After an idle period, this many commits can follow the first one without delay.
const COMMIT_BURST: u32 = 2;
/// Relays batch shards of up to this length.
const MAX_UNDEFERRED_SHARD_LEN: usize = 4 << 10;
/// A shard of this length is verified in a job of its own, which overlaps the commit in progress.
const MIN_SEPARATE_SHARD_LEN: usize = 512 << 10;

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
    arrivals: Arrivals,
    /// Whether the request may wait for others to share its commit.
    is_deferrable: bool,
    reply: oneshot::Sender<Vec<Outcome>>,
}

enum Arrivals {
    Unverified(Vec<(Origin, Arrival)>),
    Verified(Vec<Verdict>),
}

pub struct Ingest {
    requests: mpsc::Sender<CommitRequest>,
    verifier: Arc<Verifier>,
    pub(super) parents: Arc<NamedParents>,
}

impl Ingest {
    pub(super) fn start(
        catalog: Catalog,
        seals: Arc<Seals>,
        chain: Arc<Chain>,
        load: Arc<LoadMonitor>,
        events: EventSender,
        supervisor: &Supervisor,
    ) -> Self {
        let (requests, receiver) = mpsc::channel(QUEUE_CAPACITY);
        let verifier = Arc::new(Verifier::new(chain.clone()));
        let parents = Arc::<NamedParents>::default();
        let committer = Committer {
            catalog,
            seals,
            chain,
            events,
            verifier: verifier.clone(),
            parents: parents.clone(),
        };
        supervisor.spawn_service("ingest", committer.run(receiver, load));
        Self { requests, verifier, parents }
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
        // Several arrivals have already waited for each other, and imports wait for bare guarantees.
        let is_deferrable = origin == Origin::Live
            && matches!(&arrivals[..], [arrival] if arrival.get_shard_len() > MAX_UNDEFERRED_SHARD_LEN);
        let is_large =
            arrivals.iter().any(|arrival| arrival.get_shard_len() >= MIN_SEPARATE_SHARD_LEN);
        let arrivals = arrivals.into_iter().map(|arrival| (origin, arrival)).collect();
        let arrivals = if is_large {
            let verifier = self.verifier.clone();
            Arrivals::Verified(
                run_blocking(Pool::Short, move || verifier.verify_arrivals(arrivals)).await,
            )
        } else {
            Arrivals::Unverified(arrivals)
        };
        let (reply, outcomes) = oneshot::channel();
        let request = CommitRequest { origin, arrivals, is_deferrable, reply };
        // Both channels close only at shutdown.
        self.requests.send(request).await.map_err(|_| Reason::LocalFailure)?;
        outcomes.await.map_err(|_| Reason::LocalFailure)
    }
}

/// Returns the requests for the next commit, or none at shutdown. While all are deferrable, it
/// collects more until it has enough or `limiter` allows a commit.
async fn collect_requests(
    receiver: &mut mpsc::Receiver<CommitRequest>,
    limiter: &RateLimiter,
) -> Vec<CommitRequest> {
    let mut requests = Vec::new();
    receiver.recv_many(&mut requests, MAX_REQUESTS_PER_COMMIT).await;
    let now = Instant::now();
    let deadline = now + limiter.get_delay(now);
    while now < deadline
        && requests.len() < SUFFICIENT_REQUEST_COUNT
        && requests.iter().all(|request| request.is_deferrable)
    {
        let limit = MAX_REQUESTS_PER_COMMIT - requests.len();
        if !matches!(timeout_at(deadline, receiver.recv_many(&mut requests, limit)).await, Ok(1..))
        {
            break;
        }
    }
    requests
}

struct Committer {
    catalog: Catalog,
    seals: Arc<Seals>,
    chain: Arc<Chain>,
    events: EventSender,
    verifier: Arc<Verifier>,
    parents: Arc<NamedParents>,
}

impl Committer {
    async fn run(mut self, mut receiver: mpsc::Receiver<CommitRequest>, load: Arc<LoadMonitor>) {
        let interval = self.chain.timing.commit_interval;
        let mut limiter = RateLimiter::new(COMMIT_BURST * interval);
        loop {
            let requests = collect_requests(&mut receiver, &limiter).await;
            if requests.is_empty() {
                return;
            }
            limiter.force_charge(Instant::now(), interval);
            let origins = requests.iter().map(|request| request.origin).collect();
            let (arrivals, replies): (Vec<_>, Vec<_>) =
                requests.into_iter().map(|request| (request.arrivals, request.reply)).unzip();
            let job = run_blocking(Pool::Short, move || (self.commit(origins, arrivals), self));
            let outcomes;
            (outcomes, self) = load.monitor_commit(job).await;
            for (reply, outcomes) in replies.into_iter().zip(outcomes) {
                // The records stay stored if their sender has gone.
                let _ = reply.send(outcomes);
            }
        }
    }

    /// Returns the outcomes of each of `requests`.
    fn commit(&self, origins: Vec<Origin>, requests: Vec<Arrivals>) -> Vec<Vec<Outcome>> {
        let (verdicts, mut records) = (self.verify_requests(requests), Vec::new());
        let (sealed_end, _commit) = self.seals.begin_commit();
        let closure = self.seals.get_closure();
        let mut add_record = |origin, verdict: Verdict| {
            let (guarantee, shard) = verdict?;
            if origin == Origin::Live && guarantee.anchor_slot() < sealed_end
                || shard.is_some() && closure.withdrawn.contains(&(&guarantee).into())
            {
                return Err(Reason::StaleAnchor.into());
            }
            let shard_index = shard.as_ref().map(|shard| shard.index);
            records.push(build_record(self.chain.parameters(), &guarantee, shard));
            Ok(Stored { guarantee, shard_index })
        };
        let mut outcomes: Vec<Vec<Outcome>> = (origins.into_iter().zip(verdicts))
            .map(|(origin, verdicts)| {
                verdicts.into_iter().map(|verdict| add_record(origin, verdict)).collect()
            })
            .collect();
        let durability = self.catalog.store.append(&records).map_err(RequestError::from);
        // In a sealed slot, a record with a shard follows one of its guarantee.
        let new_reports = (records.iter())
            .filter(|record| record.shard.is_none() || record.entry.anchor_slot >= sealed_end);
        self.seals.invalidate_digests(new_reports.map(|record| record.entry.anchor_slot));
        for outcome in outcomes.iter_mut().flatten() {
            let Ok(Stored { guarantee, shard_index }) = outcome else { continue };
            self.parents.add_child(guarantee);
            if durability.is_ok() && shard_index.is_some() {
                self.chain.add_held_entry(guarantee);
            }
            match durability {
                Ok(()) => self.events.emit(Event::Stored {
                    guarantee: guarantee.clone(),
                    has_shard: shard_index.is_some(),
                }),
                Err(error) => *outcome = Err(error),
            }
        }
        outcomes
    }

    /// Verifies all unverified `requests` together.
    fn verify_requests(&self, mut requests: Vec<Arrivals>) -> impl Iterator<Item = Vec<Verdict>> {
        let (mut unverified, mut counts) = (Vec::new(), Vec::new());
        for request in &mut requests {
            let start = unverified.len();
            if let Arrivals::Unverified(arrivals) = request {
                unverified.append(arrivals);
            }
            counts.push(unverified.len() - start);
        }
        let mut verdicts = self.verifier.verify_arrivals(unverified).into_iter();
        requests.into_iter().zip(counts).map(move |(request, count)| match request {
            Arrivals::Unverified(_) => verdicts.by_ref().take(count).collect(),
            Arrivals::Verified(verdicts) => verdicts,
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::sleep_until;

    use super::*;

    /// Sends a request at each `(time_ms, is_deferrable)`. Returns when the first commit starts,
    /// and its request count, if the limiter's delay is `delay_ms`.
    async fn run_collection(delay_ms: u64, arrivals: &[(u64, bool)]) -> (u128, usize) {
        let (sender, mut receiver) = mpsc::channel(QUEUE_CAPACITY);
        let (start, mut limiter) = (Instant::now(), RateLimiter::default());
        limiter.force_charge(start, Duration::from_millis(delay_ms));
        let send_requests = async {
            for &(time_ms, is_deferrable) in arrivals {
                sleep_until(start + Duration::from_millis(time_ms)).await;
                let (arrivals, reply) = (Arrivals::Verified(Vec::new()), oneshot::channel().0);
                sender
                    .send(CommitRequest { origin: Origin::Live, arrivals, is_deferrable, reply })
                    .await
                    .unwrap();
            }
        };
        let collect = async {
            let request_count = collect_requests(&mut receiver, &limiter).await.len();
            (start.elapsed().as_millis(), request_count)
        };
        // Otherwise Tokio interrupts simultaneous sends after 128 of them.
        tokio::join!(tokio::task::unconstrained(send_requests), collect).1
    }

    #[tokio::test(start_paused = true)]
    async fn only_deferrable_requests_after_recent_commits_wait() {
        let arrivals = [(5, true), (10, true), (20, true), (40, true)];
        assert_eq!(run_collection(0, &arrivals).await, (5, 1));
        assert_eq!(run_collection(30, &arrivals).await, (30, 3));
        assert_eq!(run_collection(30, &[(5, true), (10, false), (20, true)]).await, (10, 2));
        let every_millisecond = Vec::from_iter((1..20).map(|time_ms| (time_ms, true)));
        assert_eq!(run_collection(30, &every_millisecond).await, (10, 10));
        assert_eq!(run_collection(30, &[(5, true); 300]).await, (5, MAX_REQUESTS_PER_COMMIT));
    }
}
