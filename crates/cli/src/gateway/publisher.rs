//! Publishes inputs: one submission for each distinct input, on the least busy core.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    future::pending,
    ops::Range,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use coreguard_client::{
    Cause, Client, Error, EventKind, PackageBuilder, SubmitError, SubmitEvent, SubmitOptions, Work,
};
use coreguard_protocol::{
    CoreIndex, Parameters, Reason, SigningKey, Slot, VerifiedReceipt, WorkPackageHash, hex::to_hex,
};
use coreguard_runtime::{Pool, run_blocking};
use futures::{
    FutureExt, TryFutureExt,
    future::{BoxFuture, Shared, join_all},
};
use hyper::StatusCode;
use parking_lot::Mutex;
use tokio::{
    sync::OwnedSemaphorePermit,
    time::{Instant, sleep, timeout},
};

use super::{Failure, commitment::Commitment, cores::Cores, queue::PutQueue, readiness::Readiness};

/// A request outlasts its timeout by this much, so that a put that started at once reports its cause.
const TIMEOUT_MARGIN: Duration = Duration::from_millis(500);

type Submission = Shared<BoxFuture<'static, Result<Commitment, Failure>>>;

pub struct Publisher {
    client: Client,
    key: SigningKey,
    timeout: Duration,
    readiness: Arc<Readiness>,
    queue: PutQueue,
    cores: Cores,
    /// Running and recently certified submissions, by their package hash on core 0 at slot 0.
    submissions: Mutex<BTreeMap<WorkPackageHash, Submission>>,
    /// The last package of each submission that failed although it may still be certified.
    undecided_packages: Mutex<BTreeMap<WorkPackageHash, UndecidedPackage>>,
}

struct UndecidedPackage {
    package: SentPackage,
    failure_time: Instant,
}

impl UndecidedPackage {
    /// A clock that was set back must not prolong the signing window, so the monotonic clock limits it.
    fn is_resumable(&self, parameters: &Parameters, slot: Slot) -> bool {
        // The anchor may be the slot after that of the failure.
        let max_age = parameters.slot_duration() * (parameters.window_slots() + 1);
        self.failure_time.elapsed() < max_age && self.package.is_resumable(parameters, slot)
    }
}

/// What is needed to sign a work again as the same package.
#[derive(Clone, Copy)]
struct SentPackage {
    core: CoreIndex,
    anchor_slot: Slot,
    is_guaranteed: bool,
}

impl SentPackage {
    /// Returns whether a put in `slot` should submit this package again. An anchor in the future comes
    /// from a clock that has been corrected since, and guarantors would refuse it until then.
    fn is_resumable(&self, parameters: &Parameters, slot: Slot) -> bool {
        let is_future = !self.is_guaranteed && self.anchor_slot > slot.saturating_add(1);
        !is_future && slot < parameters.get_signing_window(self.anchor_slot).end
    }
}

impl Publisher {
    /// `cores` must not be empty.
    pub fn new(
        client: Client,
        key: SigningKey,
        cores: impl IntoIterator<Item = CoreIndex>,
        timeout: Duration,
        readiness: Arc<Readiness>,
    ) -> Self {
        let cores = Cores::new(key.public(), cores);
        let (queue, submissions, undecided_packages) = Default::default();
        Self { client, key, timeout, readiness, queue, cores, submissions, undecided_packages }
    }

    /// Returns the commitment of `input` once its receipt has verified.
    ///
    /// The submission holds `permit` and outlives this call, so that a retry after a client's
    /// timeout or an outage joins it instead of starting over.
    pub async fn publish_input(
        self: Arc<Self>,
        input: Bytes,
        permit: OwnedSemaphorePermit,
    ) -> Result<Commitment, Failure> {
        let builder = PackageBuilder::publish(input.clone());
        let work = run_blocking(Pool::Short, || builder.build()).await;
        let work = work.map_err(|error| Failure::new(StatusCode::BAD_REQUEST, error))?;
        let id = work.sign(self.client.network(), 0, 0, &self.key).hash();
        let spawn_submission = || {
            tokio::spawn(self.clone().run_submission(id, work, input, permit))
                .unwrap_or_else(|error| Err(Failure::new(StatusCode::INTERNAL_SERVER_ERROR, error)))
                .boxed()
                .shared()
        };
        let submission = self.submissions.lock().entry(id).or_insert_with(spawn_submission).clone();
        tokio::select! {
            biased;
            result = submission => result,
            failure = self.readiness.wait_for_outage() => Err(failure),
            () = sleep(self.timeout + TIMEOUT_MARGIN) => Err(self.describe_queue_timeout()),
        }
    }

    fn describe_queue_timeout(&self) -> Failure {
        Failure::from_outage(format_args!(
            "no receipt within {:?}, because the put waited behind others for this gateway's uplink \
             or for its cores' admission rate",
            self.timeout
        ))
    }

    async fn run_submission(
        self: Arc<Self>,
        id: WorkPackageHash,
        work: Work,
        input: Bytes,
        _permit: OwnedSemaphorePermit,
    ) -> Result<Commitment, Failure> {
        let input_len = input.len() as u32;
        let hash_input = run_blocking(Pool::Short, move || blake3::hash(&input).into());
        let (result, input_hash) =
            tokio::join!(self.submit_work(id, &work, input_len as usize), hash_input);
        let receipt = result.inspect_err(|_| drop(self.submissions.lock().remove(&id)))?;
        let guarantee = receipt.guarantee();
        tracing::info!(
            package_hash = to_hex(&guarantee.package_hash()),
            core = guarantee.core(),
            input_len,
            "certified an input"
        );
        // Retention starts after the signing window, so until then a repeated put is owed no more.
        let window = self.client.parameters().get_signing_window(guarantee.anchor_slot());
        let slots = guarantee.slot()..window.end;
        tokio::spawn(async move {
            let window_end = self.client.wait_for_slot(window.end);
            wait_for_end_slot(self.client.parameters(), slots, window_end).await;
            self.submissions.lock().remove(&id);
        });
        Ok(Commitment { input_len, segments_root: guarantee.segments_root(), input_hash })
    }

    /// Anchors `work` again whenever its package is too old to be signed. All packages of an input
    /// have one commitment, so that need not wait for proof that the last one has expired.
    ///
    /// After a failed put of the same input, it first submits that put's package again.
    async fn submit_work(
        &self,
        id: WorkPackageHash,
        work: &Work,
        input_len: usize,
    ) -> Result<VerifiedReceipt, Failure> {
        let update_queue = (timeout(self.timeout, self.queue.start_put(input_len)).await)
            .map_err(|_| self.describe_queue_timeout())?;
        // The wait does not count, or under a lasting load every upload would be cancelled midway.
        let start_time = Instant::now();
        loop {
            // The submission reports a missing record.
            let unauthorized = self.fetch_unauthorized_cores().await.unwrap_or_default();
            let resumed = self.take_undecided_package(id);
            let (last_package, update_queue) =
                (Arc::new(Mutex::new(resumed)), update_queue.clone());
            let anchor_slot =
                resumed.map_or(self.client.get_current_slot(), |package| package.anchor_slot);
            let window_end = self.wait_for_unsigned_window(anchor_slot, &last_package);
            let on_event = {
                let last_package = last_package.clone();
                move |event: SubmitEvent<'_>| {
                    record_package(&mut last_package.lock(), &event);
                    update_queue(event);
                }
            };
            let timeout = self.timeout.saturating_sub(start_time.elapsed());
            let options =
                SubmitOptions { timeout, on_event: Some(Arc::new(on_event)), ..Default::default() };
            let (core, fallback_cores) =
                self.cores.acquire_core(resumed.map(|package| package.core), &unauthorized);
            let submission = async {
                if resumed.is_none() {
                    return (self.client.submit_work(
                        work,
                        &self.key,
                        core,
                        &fallback_cores,
                        options,
                    ))
                    .await;
                }
                let package = work.sign(self.client.network(), core, anchor_slot, &self.key);
                self.client.submit(&package, options).await
            };
            let result = tokio::select! {
                biased;
                result = submission => Some(result),
                () = window_end => None,
            };
            self.cores.release_core(core);
            match result {
                None => {}
                Some(Err(error)) if needs_new_anchor(&error) => {}
                Some(Err(error @ (SubmitError::Timeout { .. } | SubmitError::Unknown { .. }))) => {
                    let failure_time = Instant::now();
                    let package = last_package
                        .lock()
                        .map(|package| UndecidedPackage { package, failure_time });
                    self.undecided_packages.lock().extend(package.map(|package| (id, package)));
                    return Err(convert_error(error, core, self.timeout));
                }
                Some(result) => {
                    return result.map_err(|error| convert_error(error, core, self.timeout));
                }
            }
        }
    }

    /// Removes the package of `id`, and forgets all that cannot be resumed.
    fn take_undecided_package(&self, id: WorkPackageHash) -> Option<SentPackage> {
        let (parameters, slot) = (self.client.parameters(), self.client.get_current_slot());
        let mut packages = self.undecided_packages.lock();
        packages.retain(|_, package| package.is_resumable(parameters, slot));
        packages.remove(&id).map(|undecided| undecided.package)
    }

    /// Returns once the signing window of `anchor_slot` has ended, unless `last_package` is guaranteed.
    async fn wait_for_unsigned_window(
        &self,
        anchor_slot: Slot,
        last_package: &Mutex<Option<SentPackage>>,
    ) {
        let window = self.client.parameters().get_signing_window(anchor_slot);
        // A guarantee from the window's last slot may still be in transit.
        self.client.wait_for_slot(window.end.saturating_add(1)).await;
        if last_package.lock().is_some_and(|package| package.is_guaranteed) {
            pending().await
        }
    }

    /// Returns the cores on which the current epoch's record does not authorize the key.
    async fn fetch_unauthorized_cores(&self) -> Result<BTreeSet<CoreIndex>, Error> {
        let index = self.client.parameters().get_epoch_index(self.client.get_current_slot());
        Ok(self.cores.list_unauthorized(self.client.fetch_epoch(index).await?.roster()))
    }

    /// Connects to the guarantors of every core once per rotation, and logs unauthorized cores.
    pub async fn keep_connections_warm(&self) -> Infallible {
        let (Self { client, .. }, mut logged_cores) = (self, BTreeSet::new());
        loop {
            let rotation = client.parameters().get_rotation(client.get_current_slot());
            // The next put reports whatever fails here.
            join_all(self.cores.list_all().into_iter().map(|core| client.warm_up(core))).await;
            if let Ok(cores) = self.fetch_unauthorized_cores().await {
                for core in cores.difference(&logged_cores) {
                    tracing::warn!(core, "the schedule does not authorize --key on this --core");
                }
                logged_cores = cores;
            }
            client.wait_for_slot(rotation.end).await;
        }
    }
}

/// Waits for the end of `slots`, whose first one has started. `end_by_clock` is late if the wall
/// clock is behind or is set back, so the monotonic clock limits the wait.
async fn wait_for_end_slot(
    parameters: &Parameters,
    slots: Range<Slot>,
    end_by_clock: impl Future<Output = ()>,
) {
    let _ = timeout(parameters.slot_duration() * slots.len() as u32, end_by_clock).await;
}

/// A package's retention ends during its put if a slow clock has anchored it. The client has then
/// followed the network's time.
fn needs_new_anchor(error: &SubmitError) -> bool {
    matches!(
        error,
        SubmitError::Expired(Cause::Refused(_) | Cause::NoAnswer)
            | SubmitError::Unknown { cause: Cause::RetentionEnded, .. }
    )
}

/// Keeps the first package that is guaranteed, and until then the last one that was sent.
fn record_package(last_package: &mut Option<SentPackage>, event: &SubmitEvent<'_>) {
    let is_guaranteed = matches!(event.kind, EventKind::Guaranteed(_));
    if (is_guaranteed || matches!(event.kind, EventKind::Started))
        && !last_package.is_some_and(|package| package.is_guaranteed)
    {
        let (core, anchor_slot) = (event.package.core, event.package.anchor_slot);
        *last_package = Some(SentPackage { core, anchor_slot, is_guaranteed });
    }
}

/// A batcher takes 503 for an outage, so a conflict with the schedule gets another status.
fn convert_error(mut error: SubmitError, core: CoreIndex, put_timeout: Duration) -> Failure {
    // A body is one sentence, and a package that was anchored again had only the rest of the timeout.
    if let SubmitError::Timeout { timeout, last_events, .. } = &mut error {
        tracing::debug!(?last_events, "a submission timed out");
        (*timeout, *last_events) = (put_timeout, Vec::new());
    }
    match (&error, error.get_refusal().map(|refusal| refusal.reason)) {
        (_, Some(Reason::Oversize)) => Failure::new(
            StatusCode::PAYLOAD_TOO_LARGE,
            "the input's bundle and exports together exceed bytes_per_slot of the rollup's quota",
        ),
        (SubmitError::Rejected(_), _) | (_, Some(Reason::Unauthorized)) => Failure::new(
            StatusCode::INTERNAL_SERVER_ERROR,
            format_args!(
                "on core {core}, {error}; check --key and --core against the network's rollups"
            ),
        ),
        _ => Failure::from_outage(error),
    }
}

#[cfg(test)]
mod tests {
    use coreguard_network::{get_transfer_time, simulation::Link};
    use coreguard_simulation::{Cluster, ClusterConfig, get_builder_key, simulate};
    use tokio::sync::Semaphore;

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(90);

    /// Returns a publisher on cores 0 and 1, whose link has `mbit` although its `link_mbit` is 500.
    fn create_publisher(cluster: &mut Cluster, mbit: u32) -> Arc<Publisher> {
        let client = cluster.create_client();
        let link = Link { mbit: mbit.into(), queue: Duration::from_millis(100), ..cluster.link };
        cluster.network.set_link(*cluster.list_clients().end(), link);
        let readiness = Arc::new(Readiness::new(client.clone()));
        Arc::new(Publisher::new(client, get_builder_key(), [0, 1], TIMEOUT, readiness))
    }

    async fn put_input(publisher: &Arc<Publisher>, input: Bytes) -> Result<Commitment, Failure> {
        let permit = Arc::new(Semaphore::new(1)).try_acquire_owned().unwrap();
        publisher.clone().publish_input(input, permit).await
    }

    #[test]
    fn concurrent_puts_use_most_of_a_slow_uplink() {
        const INPUT_LEN: usize = 2_400_000;
        const LINK_MBIT: u32 = 2;
        simulate(ClusterConfig::new(1, 6), async |cluster| {
            cluster.wait_for_rotation().await;
            let (publisher, success_count) = (create_publisher(cluster, LINK_MBIT), Mutex::new(0));
            let run_client = async |client_index: u8| {
                for put_index in 0.. {
                    let input = Bytes::from([client_index, put_index].repeat(INPUT_LEN / 2));
                    loop {
                        let start_time = Instant::now();
                        let Err(failure) = put_input(&publisher, input.clone()).await else {
                            break;
                        };
                        assert!(start_time.elapsed() < TIMEOUT + Duration::from_secs(1));
                        assert!(failure.message.contains("uplink"), "{}", failure.message);
                    }
                    *success_count.lock() += 1;
                }
            };
            let duration = 30 * get_transfer_time(INPUT_LEN, LINK_MBIT);
            _ = timeout(duration, join_all((0..32).map(run_client))).await;
            let success_count = success_count.into_inner();
            assert!(success_count >= 20, "{success_count} puts succeeded in the time of 30");
        });
    }

    #[test]
    fn small_puts_do_not_wait_for_each_other_on_a_distant_link() {
        simulate(ClusterConfig::new(1, 6), async |cluster| {
            cluster.wait_for_rotation().await;
            cluster.link.delay = Duration::from_millis(100);
            let publisher = create_publisher(cluster, 500);
            let measure_put = async |byte: u8| {
                let start_time = Instant::now();
                assert!(put_input(&publisher, vec![byte; 10_000].into()).await.is_ok());
                start_time.elapsed()
            };
            let single_duration = measure_put(0).await;
            let durations = join_all((1..=6).map(measure_put)).await;
            assert!(durations.iter().all(|each| *each < single_duration * 3 / 2), "{durations:?}");
        });
    }

    #[test]
    fn puts_avoid_a_core_that_is_revoked() {
        simulate(ClusterConfig { epoch_count: 2, ..ClusterConfig::new(1, 6) }, async |cluster| {
            let publisher = create_publisher(cluster, 500);
            let first_slot = cluster.parameters().get_epoch_start(cluster.schedule.end_epoch());
            cluster.append_record(4, |roster| roster.authorizers[1].clear());
            cluster.publish_schedule().await;
            cluster.wait_for_slot(first_slot).await;
            let puts = (0..8).map(|byte| put_input(&publisher, vec![byte].into()));
            for result in join_all(puts).await {
                result.map_err(|failure| failure.message).unwrap();
            }
        });
    }

    #[test]
    fn timeout_is_one_line_with_the_whole_duration() {
        let error = SubmitError::Timeout {
            timeout: Duration::from_millis(1_506),
            cause: Cause::NoAnswer,
            guarantee: None,
            last_events: vec![(0, EventKind::Started)],
        };
        let message = convert_error(error, 0, TIMEOUT).message;
        assert!(
            message.starts_with("no receipt within 90s") && !message.contains('\n'),
            "{message}"
        );
    }

    #[test]
    fn package_of_a_clock_that_was_ahead_is_not_resumed() {
        let parameters = Parameters::new(6, Duration::ZERO);
        let is_resumable = |anchor_slot, is_guaranteed| {
            SentPackage { core: 0, anchor_slot, is_guaranteed }.is_resumable(&parameters, 100)
        };
        assert!(!is_resumable(700, false));
        // Guarantors may have admitted these.
        assert!(is_resumable(100, false) && is_resumable(101, false) && is_resumable(700, true));
        assert!(!is_resumable(100 - parameters.window_slots(), true));
    }

    #[tokio::test(start_paused = true)]
    async fn clock_that_is_set_back_does_not_prolong_a_result() {
        let parameters = Parameters::new(6, Duration::ZERO);
        let slot_duration = parameters.slot_duration();
        for (clock_slots, expected_slots) in [(1, 1), (600, 3)] {
            let (start_time, end) =
                (Instant::now(), tokio::time::sleep(slot_duration * clock_slots));
            wait_for_end_slot(&parameters, 100..103, end).await;
            assert_eq!(start_time.elapsed(), slot_duration * expected_slots);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn clock_that_is_set_back_does_not_resume_an_old_package() {
        let parameters = Parameters::new(6, Duration::ZERO);
        let package = SentPackage { core: 0, anchor_slot: 700, is_guaranteed: true };
        let undecided = UndecidedPackage { package, failure_time: Instant::now() };
        tokio::time::advance(parameters.slot_duration() * parameters.window_slots()).await;
        assert!(undecided.is_resumable(&parameters, 100));
        tokio::time::advance(parameters.slot_duration()).await;
        assert!(!undecided.is_resumable(&parameters, 100));
    }

    #[test]
    fn clock_that_is_set_back_beyond_retention_does_not_fail_a_put() {
        let create_error = |cause| SubmitError::Unknown { cause, guarantee: None };
        assert!(needs_new_anchor(&create_error(Cause::RetentionEnded)));
        assert!(!needs_new_anchor(&create_error(Cause::NotExcluded)));
    }

    #[test]
    fn refusal_by_the_schedule_is_not_an_outage() {
        for (reason, expected) in
            [(Reason::Oversize, 413), (Reason::Unauthorized, 500), (Reason::NoQuorum, 503)]
        {
            let cause = Cause::Refused(reason.into());
            let failure =
                convert_error(SubmitError::Unknown { cause, guarantee: None }, 0, Duration::ZERO);
            assert_eq!(failure.status, expected);
        }
    }
}
