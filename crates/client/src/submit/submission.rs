//! One package from its first attempt to its receipt: runs the attempts that [`Failover`] asks for.

use std::{
    collections::{BTreeMap, BTreeSet},
    future::ready,
    pin::pin,
    time::Duration,
};

use coreguard_network::Error;
use coreguard_protocol::{
    CoreIndex, Public, Reason, Refusal, Slot, ValIndex, VerifiedGuarantee, VerifiedReceipt,
    messages::{Progress, Stage},
};
use coreguard_runtime::Transfer;
use futures::{
    FutureExt, StreamExt,
    future::{AbortHandle, Aborted, BoxFuture, OptionFuture, abortable},
    stream::FuturesUnordered,
};
use tokio::{
    sync::{mpsc, watch},
    time::{Instant, sleep, sleep_until},
};

use super::{
    AttemptError, EventKind, SubmitError, SubmitOptions,
    admission_tracker::AdmissionTracker,
    attempt::{Route, Update},
    direct::DirectAttempts,
    failover::{Action, Failover},
    guarantors::Guarantor,
    observer::Observer,
    running::Registration,
};
use crate::{Client, SignedPackage};

const UPDATE_QUEUE_LEN: usize = 16;
const SCHEDULE_RETRY_DELAY: Duration = Duration::from_secs(1);

type AttemptOutcome = Result<(Public, Result<VerifiedReceipt, AttemptError>), Aborted>;

/// Why the attempts of a package ended.
enum Ending {
    Certified(VerifiedReceipt),
    Refused(Refusal),
    WindowClosed,
    Abandoned,
}

/// The running attempts of one package.
pub(super) struct Submission<'a> {
    client: &'a Client,
    package: &'a SignedPackage,
    observer: &'a Observer<'a>,
    failover: Failover,
    admission_tracker: AdmissionTracker,
    /// While it is true, no attempt starts.
    is_paused: watch::Receiver<bool>,
    registration: Option<Registration<'a>>,
    /// The guarantors whose latest attempt started while this client was submitting a parent.
    early_attempts: BTreeSet<Public>,
    /// The guarantors of every rotation so far.
    guarantors: BTreeMap<Public, Guarantor>,
    attempts: FuturesUnordered<BoxFuture<'a, AttemptOutcome>>,
    abort_handles: BTreeMap<Public, AbortHandle>,
    direct_attempts: DirectAttempts,
    aggregator: Option<ValIndex>,
    /// The latest guarantee, for which the aggregator's assurances are verified.
    guarantee: watch::Sender<Option<VerifiedGuarantee>>,
    /// Whether some guarantor has been sent all extrinsics, and may have shared them.
    is_upload_offered: bool,
    /// The guarantors whose latest attempt is on CE 252.
    direct_keys: BTreeSet<Public>,
    update_sender: mpsc::Sender<(Public, Update)>,
    update_receiver: mpsc::Receiver<(Public, Update)>,
}

impl<'a> Submission<'a> {
    pub(super) fn new(
        client: &'a Client,
        package: &'a SignedPackage,
        observer: &'a Observer<'a>,
    ) -> Self {
        let (update_sender, update_receiver) = mpsc::channel(UPDATE_QUEUE_LEN);
        Self {
            client,
            package,
            observer,
            failover: Failover::new(
                package.hash(),
                package.upload_len(),
                client.parameters().slot_duration(),
            ),
            admission_tracker: AdmissionTracker::default(),
            is_paused: watch::channel(false).1,
            registration: client.running_packages.register(package),
            early_attempts: BTreeSet::new(),
            guarantors: BTreeMap::new(),
            attempts: FuturesUnordered::new(),
            abort_handles: BTreeMap::new(),
            direct_attempts: DirectAttempts::default(),
            aggregator: None,
            guarantee: watch::Sender::new(None),
            is_upload_offered: false,
            direct_keys: BTreeSet::new(),
            update_sender,
            update_receiver,
        }
    }

    /// Runs until the package has an outcome.
    pub(super) async fn run(self) -> Result<VerifiedReceipt, SubmitError> {
        Ok(self.run_unless_abandoned(false).await?.expect("may_abandon is false"))
    }

    /// As [`Self::run`]. If `may_abandon`, it returns `None` once the work is safe to anchor again.
    pub(super) async fn run_unless_abandoned(
        self,
        may_abandon: bool,
    ) -> Result<Option<VerifiedReceipt>, SubmitError> {
        let Self { client, package, observer, .. } = self;
        // The rare paths are boxed, so that they do not enlarge the future of every submission.
        let resolution = match self.run_attempts(may_abandon).await? {
            Ending::Certified(receipt) => return Ok(Some(receipt)),
            Ending::Abandoned => return Ok(None),
            Ending::Refused(refusal) => client.resolve_refusal(package, refusal).boxed(),
            Ending::WindowClosed => client.resolve_after_window(package, observer).boxed(),
        };
        resolution.await.map(Some)
    }

    /// As [`Self::run`], for work that may be published twice. It returns `None` once no guarantor
    /// would sign this anchor, and does not wait for the package to expire.
    pub(super) async fn run_while_signable(
        mut self,
        is_paused: watch::Receiver<bool>,
    ) -> Result<Option<VerifiedReceipt>, SubmitError> {
        self.is_paused = is_paused;
        let Self { client, package, .. } = self;
        match self.run_attempts(true).await? {
            Ending::Certified(receipt) => Ok(Some(receipt)),
            Ending::Abandoned | Ending::WindowClosed => Ok(None),
            Ending::Refused(refusal) => {
                client.resolve_refusal(package, refusal).boxed().await.map(Some)
            }
        }
    }

    async fn run_attempts(mut self, may_abandon: bool) -> Result<Ending, SubmitError> {
        let (client, core) = (self.client, self.package.core);
        client.check_core(core)?;
        let slot = client.get_current_slot();
        let window = client.parameters().get_signing_window(self.package.anchor_slot);
        if slot >= window.end {
            return Ok(Ending::WindowClosed);
        }
        let slot = client.get_arrival_slot().min(window.end - 1);
        let (group, start_time) =
            (client.fetch_leads(core, slot, self.observer).await?, Instant::now());
        let mut nearest_round_trip =
            client.measure_nearest_round_trip(group[1..].into()).boxed().fuse();
        let mut active_core = self.observer.watch_active_core();
        let (package_hash, observer) = (self.package.hash(), self.observer);
        let aggregator = (client.is_short_upload(self.package.upload_len()))
            .then(|| client.select_aggregator(package_hash, &group))
            .flatten();
        self.aggregator = aggregator.as_ref().map(|aggregator| aggregator.index);
        let guarantees = self.guarantee.subscribe();
        let aggregation = async move {
            client.receive_aggregated(aggregator?, package_hash, guarantees, observer).await
        };
        let mut aggregation = aggregation.boxed().fuse();
        self.set_group(group);
        let mut next_group = pin!(client.wait_for_next_group(core, slot));
        let mut window_end = pin!(client.wait_for_slot(window.end).fuse());
        let settled_slot = client.parameters().get_settled_slot(self.package.anchor_slot);
        let mut settlement = pin!(client.wait_for_slot(settled_slot));
        while !(may_abandon && self.is_safe_to_reanchor()) {
            let is_replaced = active_core.borrow_and_update().is_some_and(|active| active != core);
            let is_paused = *self.is_paused.borrow_and_update() || is_replaced;
            let window_change = self.apply_flow_control(is_paused);
            if let Err(refusal) = self.perform_actions() {
                return Ok(Ending::Refused(refusal));
            }
            if self.failover.is_exhausted() {
                return Ok(Ending::WindowClosed);
            }
            self.observer.set_phase(core, self.failover.get_phase());
            let deadline = self.failover.get_deadline();
            tokio::select! {
                biased;
                Some(outcome) = self.attempts.next() => {
                    if let Some(receipt) = self.handle_outcome(outcome) {
                        return Ok(Ending::Certified(receipt));
                    }
                }
                Some((key, update)) = self.update_receiver.recv() => self.handle_update(key, update),
                Some(receipt) = &mut aggregation => return Ok(Ending::Certified(receipt)),
                Some(round_trip_time) = &mut nearest_round_trip => {
                    self.failover.set_nearest_round_trip(start_time, round_trip_time);
                }
                _ = active_core.changed() => {}
                Ok(()) = self.is_paused.changed() => {}
                Some(()) = window_change => {}
                () = &mut window_end => self.failover.close_window(),
                () = &mut settlement => return Ok(Ending::WindowClosed),
                (slot, group) = &mut next_group => {
                    self.set_group(group);
                    next_group.set(client.wait_for_next_group(core, slot));
                }
                () = async { sleep_until(deadline.unwrap_or_else(Instant::now)).await }, if deadline.is_some() => {}
            }
            self.handle_queued_updates();
        }
        Ok(Ending::Abandoned)
    }

    /// Exchanges the upload's state with its window, if it has one, and returns the next change of that.
    /// A package that `is_paused` leaves the transfer to the one that has replaced it.
    fn apply_flow_control(
        &mut self,
        is_paused: bool,
    ) -> OptionFuture<impl Future<Output = ()> + use<>> {
        let transfer = self.observer.transfer;
        if let Some(transfer) = transfer.filter(|_| !is_paused) {
            transfer.set_remaining_len(self.failover.get_remaining_len());
        }
        let window_change = transfer.map(|transfer| transfer.window().watch_change());
        self.failover.set_older_delivery_time(transfer.and_then(Transfer::get_older_delivery_time));
        self.failover.set_congested_rate(self.get_congested_rate());
        if is_paused && transfer.is_some() {
            self.failover.abort_long_uploads(Instant::now());
        }
        self.failover.set_paused(is_paused || !transfer.is_none_or(Transfer::is_admitted));
        window_change.into()
    }

    fn is_safe_to_reanchor(&self) -> bool {
        self.admission_tracker.is_safe_to_reanchor(self.failover.group())
            && self.observer.get_guarantee().is_none()
    }

    fn get_congested_rate(&self) -> Option<f64> {
        self.observer.transfer?.window().get_congested_rate()
    }

    fn set_group(&mut self, mut group: Vec<Guarantor>) {
        if self.get_congested_rate().is_some() {
            self.client.sort_leads_by_index(&mut group);
        }
        let keys: Vec<_> = group.iter().map(|guarantor| guarantor.validator.ed25519).collect();
        self.guarantors.extend(keys.iter().copied().zip(group));
        let upload_plan = self.client.select_upload_plan(self.package.upload_len(), &keys);
        self.direct_attempts = DirectAttempts::default();
        self.failover.set_group(Instant::now(), keys, upload_plan);
    }

    fn perform_actions(&mut self) -> Result<(), Refusal> {
        while let Some(action) = self.failover.poll_action(Instant::now()) {
            match action {
                Action::Start(key) if !self.is_upload_offered => {
                    self.start_attempt(key, Route::Lead)
                }
                Action::Start(key) => self.start_attempt(key, Route::RepeatedLead),
                Action::StartDirect(key) => {
                    let share_requests =
                        self.direct_attempts.add_attempt(self.guarantors[&key].index);
                    self.start_attempt(
                        key,
                        Route::Direct { share_requests, aggregator: self.aggregator },
                    );
                }
                Action::StartSplit(key, half_index) => {
                    self.start_attempt(key, Route::Split { half_index })
                }
                Action::Abort(key) => self.abort_handles[&key].abort(),
                Action::ReportLate(key, lateness) => {
                    self.direct_attempts.handle_failure(self.guarantors[&key].index);
                    self.client.slow_guarantors.insert(key);
                    self.report_event(key, EventKind::Late(lateness));
                }
                Action::Cancel(key) => {
                    self.abort_handles[&key].abort();
                    self.direct_attempts.handle_failure(self.guarantors[&key].index);
                    self.client.slow_guarantors.insert(key);
                    self.report_event(key, EventKind::Failed(AttemptError::SlowUpload));
                }
                Action::Stop(refusal) => return Err(refusal),
            }
        }
        Ok(())
    }

    fn start_attempt(&mut self, key: Public, route: Route) {
        let (client, package, sender) = (self.client, self.package, self.update_sender.clone());
        let validator = self.guarantors[&key].validator.clone();
        let observer = self.observer;
        self.is_upload_offered |= !matches!(route, Route::Split { .. });
        match route {
            Route::Direct { .. } | Route::Split { .. } => self.direct_keys.insert(key),
            Route::Lead | Route::RepeatedLead => self.direct_keys.remove(&key),
        };
        if self.registration.as_ref().is_some_and(Registration::has_running_parent) {
            self.early_attempts.insert(key);
        }
        let (attempt, abort_handle) = abortable(async move {
            // The receiver outlives every attempt, so sending cannot fail.
            let report_update = |update| sender.send((key, update)).map(drop);
            (key, client.run_attempt(&validator, package, route, observer, report_update).await)
        });
        self.attempts.push(attempt.boxed());
        self.abort_handles.insert(key, abort_handle);
        self.report_event(key, EventKind::Started);
    }

    fn handle_outcome(&mut self, outcome: AttemptOutcome) -> Option<VerifiedReceipt> {
        // An attempt's updates precede its outcome.
        self.handle_queued_updates();
        match outcome.ok()? {
            (key, Ok(receipt)) => {
                self.client.slow_guarantors.remove(&key);
                Some(receipt)
            }
            (key, Err(mut error)) => {
                self.direct_attempts.handle_failure(self.guarantors[&key].index);
                if self.direct_keys.contains(&key)
                    && error
                        .get_refusal()
                        .is_some_and(|refusal| refusal.reason == Reason::Unsupported)
                {
                    self.client.outdated_guarantors.insert(key);
                    self.admission_tracker.handle_failure(key, &error);
                    self.failover.handle_unsupported(key);
                    return None;
                }
                if matches!(error, AttemptError::InvalidStatus(_)) {
                    self.client.slow_guarantors.insert(key);
                }
                self.report_event(key, EventKind::Failed(error.clone()));
                self.admission_tracker.handle_failure(key, &error);
                // `UnknownRoot` would end the submission, although the parent may still arrive.
                if self.early_attempts.remove(&key)
                    && error
                        .get_refusal()
                        .is_some_and(|refusal| refusal.reason == Reason::UnknownRoot)
                {
                    error = AttemptError::Refused(Reason::ImportsUnavailable.into());
                }
                self.failover.handle_failure(Instant::now(), key, error);
                None
            }
        }
    }

    fn handle_queued_updates(&mut self) {
        while let Ok((key, update)) = self.update_receiver.try_recv() {
            self.handle_update(key, update);
        }
    }

    fn handle_update(&mut self, key: Public, update: Update) {
        let now = Instant::now();
        match &update {
            Update::Connected { open_time, round_trip_time } => {
                self.admission_tracker.handle_connected(key, *open_time);
                self.failover.handle_connected(now, key, *round_trip_time);
            }
            Update::Progress(progress) => self.failover.handle_progress(now, key, *progress),
            Update::Guaranteed(guarantee) => {
                self.guarantee.send_replace(Some(guarantee.clone()));
                self.failover.handle_guarantee(now, key);
            }
            Update::Assured(count) => {
                let progress = Progress { stage: Stage::Scattering, count: *count as u32 };
                self.failover.handle_progress(now, key, progress);
                self.failover.set_verifying(key, true);
            }
            Update::Restarted(time) => self.admission_tracker.handle_restart(key, *time),
            Update::Verifying(is_verifying) => self.failover.set_verifying(key, *is_verifying),
        }
        if let Some(kind) = to_event_kind(update) {
            self.admission_tracker.handle_admission(key);
            self.direct_attempts.handle_admission(self.guarantors[&key].index);
            self.report_event(key, kind);
        }
    }

    fn report_event(&self, key: Public, kind: EventKind) {
        self.observer.report_event(self.package, self.guarantors[&key].index, kind);
    }
}

fn to_event_kind(update: Update) -> Option<EventKind> {
    match update {
        Update::Connected { .. }
        | Update::Assured(_)
        | Update::Verifying(_)
        | Update::Restarted(_) => None,
        Update::Progress(progress) => Some(EventKind::Progress(progress)),
        Update::Guaranteed(guarantee) => Some(EventKind::Guaranteed(guarantee)),
    }
}

impl Client {
    /// Sends `package` to its core's guarantors, with failover, and waits for the receipt.
    ///
    /// Submitting the same bytes again, even from another process, is safe: they have one report.
    /// If they were certified, that returns their receipt at any time during retention.
    pub async fn submit(
        &self,
        package: &SignedPackage,
        options: SubmitOptions,
    ) -> Result<VerifiedReceipt, SubmitError> {
        let observer = Observer::new(&options);
        let submission = Submission::new(self, package, &observer).run();
        observer
            .run(self, package.core, self.check_report_during(package, &observer, submission))
            .await
    }

    /// Sends `package` to the holder of index `validator` only, whether or not it is a guarantor.
    /// Its refusal is [`SubmitError::Attempt`].
    pub async fn submit_to(
        &self,
        validator: ValIndex,
        package: &SignedPackage,
        options: SubmitOptions,
    ) -> Result<VerifiedReceipt, SubmitError> {
        let observer = Observer::new(&options);
        let report_event = |kind| observer.report_event(package, validator, kind);
        let submission = async {
            let epoch = self.fetch_latest_epoch().await?;
            let validator_count = self.parameters().validator_count;
            let guarantor = (epoch.roster().validators.get(usize::from(validator)))
                .ok_or(crate::Error::UnknownValidator { validator, validator_count })?;
            report_event(EventKind::Started);
            let report_update = |update| {
                to_event_kind(update).into_iter().for_each(report_event);
                ready(())
            };
            let run_attempt =
                || self.run_attempt(guarantor, package, Route::Lead, &observer, &report_update);
            let mut result = run_attempt().await;
            // As in `coreguard_request::call`. Other submissions retry through `Failover`.
            if let Err(AttemptError::Transport(Error::ConnectionLost(_))) = result {
                result = run_attempt().await;
            }
            result.map_err(|error| {
                report_event(EventKind::Failed(error.clone()));
                SubmitError::Attempt(error)
            })
        };
        observer.apply_timeout(self.check_report_during(package, &observer, submission)).await
    }

    /// Waits for the rotation after that of `slot`, and returns its current slot and guarantors.
    async fn wait_for_next_group(&self, core: CoreIndex, slot: Slot) -> (Slot, Vec<Guarantor>) {
        self.wait_for_slot(self.parameters().get_rotation(slot).end).await;
        loop {
            let slot = self.get_current_slot();
            match self.fetch_guarantors(core, slot).await {
                Ok(group) => return (slot, group),
                Err(error) => {
                    tracing::debug!(core, slot, %error, "cannot determine the guarantors")
                }
            }
            sleep(SCHEDULE_RETRY_DELAY).await;
        }
    }
}
