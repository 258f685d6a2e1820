//! Submits one package on the least busy core, and waits until the ledger has certified it.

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
    Cause, Client, Error, EventHandler, EventKind, PackageBuilder, SubmitError, SubmitEvent,
    SubmitOptions, Work,
};
use coreguard_ledger::{Entry, Event};
use coreguard_protocol::{
    ChainView, CoreIndex, Parameters, Reason, SigningKey, Slot, VerifiedReceipt, WorkPackageHash,
    hex::to_hex,
};
use coreguard_recovery::Error::Expired;
use coreguard_runtime::{Clock, Pool, run_blocking};
use futures::future::join_all;
use hyper::StatusCode;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    Failure,
    commitment::CertifiedCommitment,
    cores::{Cores, Limits},
    reader::check_network_time,
};

const LEDGER_RETRY_DELAY: Duration = Duration::from_secs(1);
/// A put takes up to three blocks, and one more for each faulty leader.
const AWAITED_BLOCK_COUNT: u32 = 6;
/// The default timeout covers that many blocks of up to this interval.
const MAX_COVERED_BLOCK_INTERVAL: Duration = Duration::from_secs(10);

pub struct Publisher {
    client: Client,
    key: SigningKey,
    pub timeout: Duration,
    cores: Cores,
    /// The clock that approximates the L1's time, if the chain has the strict rules.
    l1_clock: Option<Arc<dyn Clock>>,
    /// The last package of each submission that failed although it may still be certified, by its
    /// hash on core 0 at slot 0.
    undecided_packages: Mutex<BTreeMap<WorkPackageHash, UndecidedPackage>>,
}

pub struct CertifiedPackage {
    /// It names the whole file.
    pub commitment: CertifiedCommitment,
    /// The slots from its certification to the end of its signing window.
    pub window: Range<Slot>,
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
    ) -> Self {
        let cores = Cores::new(key.public(), cores);
        Self { client, key, timeout, cores, l1_clock: None, undecided_packages: Mutex::default() }
    }

    /// Makes a put fail if the strict rules could reject its commitment at the time of `l1_clock`.
    pub fn with_l1_clock(self, l1_clock: impl Clock + 'static) -> Self {
        Self { l1_clock: Some(Arc::new(l1_clock)), ..self }
    }

    /// Returns what the cores admit, by the latest record that the client has.
    pub fn get_limits(&self) -> Limits {
        let parameters = self.client.parameters();
        let index = parameters.get_epoch_index(self.client.get_current_slot());
        self.cores.get_limits(parameters, self.client.schedule().get_latest_epoch(index).roster())
    }

    /// Returns `timeout`, extended by the time that a long block interval adds to a certification.
    pub fn get_put_timeout(&self) -> Duration {
        let index = self.client.parameters().get_epoch_index(self.client.get_current_slot());
        // The head's voters set the interval, and may be those of an adjacent epoch.
        let epochs = (index.saturating_sub(1)..=index.saturating_add(1))
            .map(|index| self.client.schedule().get_latest_epoch(index));
        let interval = epochs.map(|epoch| epoch.roster().get_block_interval()).max();
        let excess = interval.unwrap_or_default().saturating_sub(MAX_COVERED_BLOCK_INTERVAL);
        self.timeout.saturating_add(excess * AWAITED_BLOCK_COUNT)
    }

    /// As [`Self::get_limits`], after an attempt to fetch the current record.
    pub async fn fetch_limits(&self) -> Limits {
        _ = self.fetch_unauthorized_cores().await;
        self.get_limits()
    }

    /// `update_queue` gets the events of the submission, and is dropped with its receipt.
    pub async fn publish_file(
        &self,
        file: Bytes,
        update_queue: EventHandler,
    ) -> Result<CertifiedPackage, Failure> {
        let (input_len, builder) = (file.len() as u32, PackageBuilder::publish(file));
        let work = run_blocking(Pool::Short, || builder.build()).await;
        let work = work.map_err(Failure::from_bad_request)?;
        let id = work.sign(self.client.network(), 0, 0, &self.key).hash();
        let receipt = self.submit_work(id, &work, update_queue).await?;
        let (guarantee, parameters) = (receipt.guarantee(), self.client.parameters());
        let wait = self.wait_for_certification(guarantee.into());
        let (event_index, event) = self.client.offer_receipt_during(&receipt, wait).await?;
        if let Some(l1_clock) = &self.l1_clock {
            check_network_time(Duration::from_millis(event.time_ms), l1_clock.now())?;
        }
        let (core, segments_root) = (guarantee.core(), guarantee.segments_root());
        tracing::info!(
            package_hash = to_hex(&guarantee.package_hash()),
            core,
            input_len,
            "certified a package"
        );
        Ok(CertifiedPackage {
            commitment: CertifiedCommitment {
                core,
                event_index,
                segments_root,
                offset: 0,
                input_len,
            },
            window: event.get_slot(parameters)
                ..parameters.get_signing_window(guarantee.anchor_slot()).end,
        })
    }

    /// It waits for at least a signing window, so that no retry in that window costs a second package.
    async fn wait_for_certification(&self, entry: Entry) -> Result<(u64, Event), Failure> {
        let parameters = self.client.parameters();
        let max_wait =
            self.get_put_timeout().max(parameters.slot_duration() * parameters.window_slots());
        let retry_reads = async {
            loop {
                match self.client.wait_for_certification(entry).await {
                    Ok(certification) => return Ok(certification),
                    Err(error @ Error::Recovery(Expired { .. })) => {
                        return Err(Failure::from_outage(error));
                    }
                    Err(error) => tracing::warn!(%error, "cannot read the ledger; retrying"),
                }
                sleep(LEDGER_RETRY_DELAY).await;
            }
        };
        timeout(max_wait, retry_reads).await.map_err(|_| {
            Failure::from_outage(format_args!(
                "the package has a receipt, but the ledger has not certified it within {max_wait:?}"
            ))
        })?
    }

    /// Takes the `window` of a package that has just been certified.
    pub async fn wait_for_window_end(&self, window: Range<Slot>) {
        let end_by_clock = self.client.wait_for_slot(window.end);
        wait_for_end_slot(self.client.parameters(), window, end_by_clock).await;
    }

    /// Anchors `work` again whenever its package is too old to be signed. A second package of an
    /// input is harmless, so that need not wait for proof that the last one has expired.
    ///
    /// After a failed put of the same input, it first submits that put's package again.
    async fn submit_work(
        &self,
        id: WorkPackageHash,
        work: &Work,
        update_queue: EventHandler,
    ) -> Result<VerifiedReceipt, Failure> {
        // The wait in the queue does not count, or under a lasting load every upload would be cancelled
        // midway.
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
                let work = self.client.select_layout(work).await;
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

/// A batcher may take 503 for an outage, so a conflict with the schedule gets another status.
fn convert_error(mut error: SubmitError, core: CoreIndex, put_timeout: Duration) -> Failure {
    // A body is one sentence, and a package that was anchored again had only the rest of the timeout.
    if let SubmitError::Timeout { timeout, last_events, .. } = &mut error {
        tracing::debug!(?last_events, "a submission timed out");
        (*timeout, *last_events) = (put_timeout, Vec::new());
    }
    match (&error, error.get_refusal().map(|refusal| refusal.reason)) {
        (_, Some(Reason::Oversize)) => Failure::new(
            StatusCode::PAYLOAD_TOO_LARGE,
            "the input's bundle and exports together exceed bytes_per_slot of the core or the quota",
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
    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(90);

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
