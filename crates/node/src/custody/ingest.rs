//! The one path by which guarantees and shards enter the store.
//!
//! Arrivals during one commit share the next one: its wake-up, signature batch, hashing pass, write
//! and fsync. In a large network, pushed shards also wait briefly for each other.

use std::{sync::Arc, time::Duration};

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
    verifier::{Arrival, Origin, Verdict, Verifier},
};
use crate::{
    Event, chain::Chain, events::EventSender, limits::LoadMonitor, request::RequestError,
    supervisor::Supervisor, timing::SHORT_COMMIT_INTERVAL,
};

const QUEUE_CAPACITY: usize = 4_096;
const MAX_REQUESTS_PER_COMMIT: usize = 256;
/// A commit of this many shards has little fixed cost left to share, and waits for no more.
const SUFFICIENT_ARRIVAL_COUNT: usize = 10;
/// After an idle period, this many commits can follow the first one without delay.
const COMMIT_BURST: u32 = 2;
/// Commits of few small shards take at most one part in this many of the time.
const INTERVAL_PER_COMMIT_TIME: u32 = 10;
/// The longest wait that slow commits cause. It is below the margin of a call's timeout.
const MAX_SHORT_INTERVAL: Duration = Duration::from_millis(40);
/// That of about 2 MB at 1,023 validators. Such a package may be due within a second.
const MAX_SMALL_SHARD_LEN: usize = 12 << 10;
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
    arrivals: Arrivals,
    deferral: Deferral,
    reply: oneshot::Sender<Vec<Outcome>>,
}

/// How long a request may wait for others to share its commit.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Deferral {
    None,
    Short,
    Long,
}

impl Deferral {
    fn select(origin: Origin, arrival: &Arrival) -> Self {
        // Imports wait for bare guarantees, and repair makes its own batches.
        match (origin, arrival.get_shard_len()) {
            (Origin::Admitted, _) | (_, 0) => Self::None,
            (Origin::Live, ..=MAX_SMALL_SHARD_LEN) => Self::Short,
            (Origin::Live, _) => Self::Long,
        }
    }
}

enum Arrivals {
    Unverified(Vec<(Origin, Arrival)>),
    Verified(Vec<Verdict>),
}

impl Arrivals {
    fn len(&self) -> usize {
        match self {
            Self::Unverified(arrivals) => arrivals.len(),
            Self::Verified(verdicts) => verdicts.len(),
        }
    }
}

pub struct Ingest {
    requests: mpsc::Sender<CommitRequest>,
    verifier: Arc<Verifier>,
    pub(super) parents: Arc<NamedParents>,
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
        let verifier = Arc::new(Verifier::new(chain.clone()));
        let parents = Arc::<NamedParents>::default();
        let committer = Committer {
            catalog,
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
        let deferrals = arrivals.iter().map(|arrival| Deferral::select(origin, arrival));
        let Some(deferral) = deferrals.min() else { return Ok(Vec::new()) };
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
        let request = CommitRequest { arrivals, deferral, reply };
        // Both channels close only at shutdown.
        self.requests.send(request).await.map_err(|_| Reason::LocalFailure)?;
        outcomes.await.map_err(|_| Reason::LocalFailure)
    }
}

/// Returns how long small shards wait after the start of a commit that took `commit_time`. A busy disk
/// or CPU lengthens commits, and sharing their fixed cost then matters more than the wait.
fn get_short_interval(load: &LoadMonitor, commit_time: Duration) -> Duration {
    let interval = MAX_SHORT_INTERVAL.min(commit_time * INTERVAL_PER_COMMIT_TIME);
    interval.max(load.scale_duration(SHORT_COMMIT_INTERVAL))
}

/// Returns the requests for the next commit, or none at shutdown. It collects more until it has enough,
/// until `limiter` allows a commit, or until `short_deadline` if one has a short deferral.
async fn collect_requests(
    receiver: &mut mpsc::Receiver<CommitRequest>,
    limiter: &RateLimiter,
    short_deadline: Instant,
) -> Vec<CommitRequest> {
    let mut requests = Vec::new();
    receiver.recv_many(&mut requests, MAX_REQUESTS_PER_COMMIT).await;
    let now = Instant::now();
    let long_deadline = now + limiter.get_delay(now);
    while requests.iter().map(|request| request.arrivals.len()).sum::<usize>()
        < SUFFICIENT_ARRIVAL_COUNT
    {
        let deadline = match requests.iter().map(|request| request.deferral).min() {
            None | Some(Deferral::None) => now,
            Some(Deferral::Short) => short_deadline.min(long_deadline),
            Some(Deferral::Long) => long_deadline,
        };
        let limit = MAX_REQUESTS_PER_COMMIT - requests.len();
        let next = receiver.recv_many(&mut requests, limit);
        if deadline <= Instant::now() || !matches!(timeout_at(deadline, next).await, Ok(1..)) {
            break;
        }
    }
    requests
}

struct Committer {
    catalog: Catalog,
    chain: Arc<Chain>,
    events: EventSender,
    verifier: Arc<Verifier>,
    parents: Arc<NamedParents>,
}

impl Committer {
    async fn run(mut self, mut receiver: mpsc::Receiver<CommitRequest>, load: Arc<LoadMonitor>) {
        let interval = self.chain.timing.commit_interval;
        let mut limiter = RateLimiter::new(COMMIT_BURST * interval);
        let mut short_deadline = Instant::now();
        loop {
            let requests = collect_requests(&mut receiver, &limiter, short_deadline).await;
            if requests.is_empty() {
                return;
            }
            let start = Instant::now();
            limiter.force_charge(start, interval);
            let (arrivals, replies): (Vec<_>, Vec<_>) =
                requests.into_iter().map(|request| (request.arrivals, request.reply)).unzip();
            let job = run_blocking(Pool::Short, move || (self.commit(arrivals), self));
            let outcomes;
            (outcomes, self) = load.monitor_commit(job).await;
            short_deadline = start + get_short_interval(&load, start.elapsed());
            // From the pool's thread, each event would wake the executor.
            for Stored { guarantee, shard_index } in outcomes.iter().flatten().flatten() {
                let (guarantee, has_shard) = (guarantee.clone(), shard_index.is_some());
                self.events.emit(Event::Stored { guarantee, has_shard });
            }
            for (reply, outcomes) in replies.into_iter().zip(outcomes) {
                // The records stay stored if their sender has gone.
                let _ = reply.send(outcomes);
            }
        }
    }

    /// Returns the outcomes of each of `requests`.
    fn commit(&self, requests: Vec<Arrivals>) -> Vec<Vec<Outcome>> {
        let (verdicts, mut records) = (self.verify_requests(requests), Vec::new());
        let mut add_record = |verdict: Verdict| {
            let (guarantee, shard) = verdict?;
            let shard_index = shard.as_ref().map(|shard| shard.index);
            records.push(build_record(self.chain.parameters(), &guarantee, shard));
            Ok(Stored { guarantee, shard_index })
        };
        let mut outcomes: Vec<Vec<Outcome>> =
            verdicts.map(|verdicts| verdicts.into_iter().map(&mut add_record).collect()).collect();
        let durability = self.catalog.store.append(&records).map_err(RequestError::from);
        for outcome in outcomes.iter_mut().flatten() {
            let Ok(Stored { guarantee, shard_index }) = outcome else { continue };
            self.parents.add_child(guarantee);
            if durability.is_ok()
                && shard_index.is_some()
                && !self.catalog.is_unclaimed((&*guarantee).into())
            {
                self.chain.add_held_entry(guarantee);
            }
            if let Err(error) = durability {
                *outcome = Err(error);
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
    use coreguard_protocol::Parameters;
    use tokio::time::{sleep, sleep_until};

    use super::{
        Deferral::{Long, Short},
        *,
    };

    /// Sends a request at each `(time_ms, deferral)`. Returns when the first commit starts,
    /// and its request count, if the limiter's delay is `delay_ms` and short deferrals end at 12 ms.
    async fn run_collection(delay_ms: u64, arrivals: &[(u64, Deferral)]) -> (u128, usize) {
        let (sender, mut receiver) = mpsc::channel(QUEUE_CAPACITY);
        let (start, mut limiter) = (Instant::now(), RateLimiter::default());
        limiter.force_charge(start, Duration::from_millis(delay_ms));
        let send_requests = async {
            for &(time_ms, deferral) in arrivals {
                sleep_until(start + Duration::from_millis(time_ms)).await;
                let arrivals = Arrivals::Verified(vec![Err(Reason::BadShard.into())]);
                let reply = oneshot::channel().0;
                sender.send(CommitRequest { arrivals, deferral, reply }).await.unwrap();
            }
        };
        let collect = async {
            let short_deadline = start + Duration::from_millis(12);
            let request_count =
                collect_requests(&mut receiver, &limiter, short_deadline).await.len();
            (start.elapsed().as_millis(), request_count)
        };
        // Otherwise Tokio interrupts simultaneous sends after 128 of them.
        tokio::join!(tokio::task::unconstrained(send_requests), collect).1
    }

    #[tokio::test(start_paused = true)]
    async fn only_deferrable_requests_after_recent_commits_wait() {
        let arrivals = [(5, Long), (10, Long), (20, Long), (40, Long)];
        assert_eq!(run_collection(0, &arrivals).await, (5, 1));
        assert_eq!(run_collection(30, &arrivals).await, (30, 3));
        assert_eq!(
            run_collection(30, &[(5, Long), (10, Deferral::None), (20, Long)]).await,
            (10, 2)
        );
        let every_millisecond = Vec::from_iter((1..20).map(|time_ms| (time_ms, Long)));
        assert_eq!(run_collection(30, &every_millisecond).await, (10, 10));
        assert_eq!(run_collection(30, &[(5, Long); 300]).await, (5, MAX_REQUESTS_PER_COMMIT));
    }

    #[tokio::test(start_paused = true)]
    async fn small_shard_shortens_the_wait_of_its_commit() {
        let arrivals = [(5, Long), (8, Short), (11, Long), (20, Short)];
        assert_eq!(run_collection(30, &arrivals).await, (12, 3));
        assert_eq!(run_collection(10, &arrivals).await, (10, 2));
        assert_eq!(run_collection(0, &arrivals[1..]).await, (8, 1));
        assert_eq!(run_collection(30, &[(5, Long), (20, Short), (21, Short)]).await, (20, 2));
    }

    /// Returns the number of commits of `commit_ms` each, for 600 small shards that are `gap_ms` apart.
    async fn count_commits(commit_ms: u64, gap_ms: u64) -> usize {
        let load = LoadMonitor::new(&Parameters::new(1_023, Duration::ZERO));
        let (sender, mut receiver) = mpsc::channel(QUEUE_CAPACITY);
        tokio::spawn(async move {
            for _ in 0..600 {
                sleep(Duration::from_millis(gap_ms)).await;
                let arrivals = Arrivals::Verified(vec![Err(Reason::BadShard.into())]);
                let reply = oneshot::channel().0;
                sender.send(CommitRequest { arrivals, deferral: Short, reply }).await.unwrap();
            }
        });
        let (mut limiter, mut deadline, mut count) = (RateLimiter::default(), Instant::now(), 0);
        while !collect_requests(&mut receiver, &limiter, deadline).await.is_empty() {
            let start = Instant::now();
            limiter.force_charge(start, Duration::from_millis(60));
            sleep(Duration::from_millis(commit_ms)).await;
            (deadline, count) = (start + get_short_interval(&load, start.elapsed()), count + 1);
        }
        count
    }

    #[tokio::test(start_paused = true)]
    async fn only_slow_commits_are_shared_at_a_low_rate() {
        assert_eq!(count_commits(1, 16).await, 600);
        // One commit in each `MAX_SHORT_INTERVAL`, however slow they are.
        for commit_ms in [4, 20] {
            assert_eq!(count_commits(commit_ms, 16).await, 600 * 16 / 40 + 1);
        }
    }
}
