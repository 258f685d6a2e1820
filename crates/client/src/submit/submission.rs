//! One package from its first attempt to its receipt: runs the attempts that [`Failover`] asks for.

use std::{collections::BTreeMap, future::ready, pin::pin, time::Duration};

use coreguard_protocol::{CoreIndex, Public, Slot, ValIndex, VerifiedGuarantee, VerifiedReceipt};
use futures::{
    FutureExt, StreamExt,
    future::{AbortHandle, Aborted, BoxFuture, abortable},
    stream::FuturesUnordered,
};
use parking_lot::Mutex;
use tokio::{
    sync::mpsc,
    time::{Instant, sleep, sleep_until, timeout},
};

use super::{
    AttemptError, EventKind, SubmitError, SubmitEvent, SubmitOptions,
    attempt::Update,
    failover::{Action, Failover},
    guarantors::Guarantor,
};
use crate::{Client, SignedPackage};

const UPDATE_QUEUE_LEN: usize = 16;
const SCHEDULE_RETRY_DELAY: Duration = Duration::from_secs(1);

type AttemptOutcome = Result<(Public, Result<VerifiedReceipt, AttemptError>), Aborted>;

/// Passes events to the caller's handler, and keeps what outlives the submissions of one call.
pub(super) struct Observer<'a> {
    options: &'a SubmitOptions,
    state: Mutex<ObserverState>,
    verification_lock: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct ObserverState {
    guarantee: Option<VerifiedGuarantee>,
    last_events: BTreeMap<ValIndex, EventKind>,
    is_refused_by_core: BTreeMap<CoreIndex, bool>,
}

impl<'a> Observer<'a> {
    pub(super) fn new(options: &'a SubmitOptions) -> Self {
        Self { options, state: Mutex::default(), verification_lock: tokio::sync::Mutex::default() }
    }

    /// Runs `submissions` until the caller's timeout.
    pub(super) async fn apply_timeout(
        &self,
        submissions: impl Future<Output = Result<VerifiedReceipt, SubmitError>>,
    ) -> Result<VerifiedReceipt, SubmitError> {
        timeout(self.options.timeout, submissions).await.unwrap_or_else(|_| {
            let ObserverState { guarantee, last_events, .. } =
                std::mem::take(&mut *self.state.lock());
            let last_events = last_events.into_iter().collect();
            Err(SubmitError::Timeout { timeout: self.options.timeout, guarantee, last_events })
        })
    }

    pub(super) fn has_guarantee(&self) -> bool {
        self.state.lock().guarantee.is_some()
    }

    /// Returns whether the group of `core` has refused and none of it is making progress.
    pub(super) fn is_refused(&self, core: CoreIndex) -> bool {
        self.state.lock().is_refused_by_core.get(&core) == Some(&true)
    }

    fn report_event(&self, package: &SignedPackage, validator: ValIndex, kind: EventKind) {
        let mut state = self.state.lock();
        if let EventKind::Guaranteed(guarantee) = &kind {
            state.guarantee = Some(guarantee.clone());
        }
        // A retry that has just started says less than the failure before it.
        if !matches!(kind, EventKind::Started) || !state.last_events.contains_key(&validator) {
            state.last_events.insert(validator, kind.clone());
        }
        drop(state);
        if let Some(on_event) = &self.options.on_event {
            on_event(SubmitEvent { package, validator, kind });
        }
    }
}

/// The running attempts of one package.
pub(super) struct Submission<'a> {
    client: &'a Client,
    package: &'a SignedPackage,
    observer: &'a Observer<'a>,
    failover: Failover,
    /// The guarantors of every rotation so far.
    guarantors: BTreeMap<Public, Guarantor>,
    attempts: FuturesUnordered<BoxFuture<'a, AttemptOutcome>>,
    abort_handles: BTreeMap<Public, AbortHandle>,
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
            failover: Failover::new(package.upload_len(), client.parameters().slot_duration()),
            guarantors: BTreeMap::new(),
            attempts: FuturesUnordered::new(),
            abort_handles: BTreeMap::new(),
            update_sender,
            update_receiver,
        }
    }

    /// Runs until there is a receipt or a rejection, or until `should_stop`, which gives `None`.
    pub(super) async fn run(
        mut self,
        should_stop: fn(&Failover) -> bool,
    ) -> Result<Option<VerifiedReceipt>, SubmitError> {
        let (client, core) = (self.client, self.package.core);
        let slot = client.get_current_slot();
        self.set_group(client.fetch_guarantors(core, slot).await?);
        let mut next_group = pin!(client.wait_for_next_group(core, slot));
        while !should_stop(&self.failover) {
            let outcome = self.perform_actions();
            let is_refused = outcome.is_err() || self.failover.is_refused();
            self.observer.state.lock().is_refused_by_core.insert(core, is_refused);
            outcome?;
            let deadline = self.failover.get_deadline();
            tokio::select! {
                biased;
                Some(outcome) = self.attempts.next() => {
                    if let Some(receipt) = self.handle_outcome(outcome) {
                        return Ok(Some(receipt));
                    }
                }
                Some((key, update)) = self.update_receiver.recv() => self.handle_update(key, update),
                (slot, group) = &mut next_group => {
                    self.set_group(group);
                    next_group.set(client.wait_for_next_group(core, slot));
                }
                () = async { sleep_until(deadline.unwrap_or_else(Instant::now)).await }, if deadline.is_some() => {}
            }
            self.handle_queued_updates();
        }
        Ok(None)
    }

    fn set_group(&mut self, group: Vec<Guarantor>) {
        let keys: Vec<_> = group.iter().map(|guarantor| guarantor.validator.ed25519).collect();
        self.guarantors.extend(keys.iter().copied().zip(group));
        self.failover.set_group(keys);
    }

    fn perform_actions(&mut self) -> Result<(), SubmitError> {
        while let Some(action) = self.failover.poll_action(Instant::now()) {
            match action {
                Action::Start(key) => self.start_attempt(key),
                Action::ReportLate(key, lateness) => {
                    self.client.slow_guarantors.insert(key);
                    self.report_event(key, EventKind::Late(lateness));
                }
                Action::Cancel(key) => {
                    self.abort_handles[&key].abort();
                    self.client.slow_guarantors.insert(key);
                    self.report_event(key, EventKind::Failed(AttemptError::SlowUpload));
                }
                Action::Reject(refusal) => return Err(SubmitError::Rejected(refusal)),
            }
        }
        Ok(())
    }

    fn start_attempt(&mut self, key: Public) {
        let (client, package, sender) = (self.client, self.package, self.update_sender.clone());
        let validator = self.guarantors[&key].validator.clone();
        let verification_lock = &self.observer.verification_lock;
        let (attempt, abort_handle) = abortable(async move {
            // The receiver outlives every attempt, so sending cannot fail.
            let report_update = |update| sender.send((key, update)).map(drop);
            (key, client.run_attempt(&validator, package, verification_lock, report_update).await)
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
            (key, Err(error)) => {
                if matches!(error, AttemptError::InvalidStatus(_)) {
                    self.client.slow_guarantors.insert(key);
                }
                self.report_event(key, EventKind::Failed(error.clone()));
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
            Update::Connected { round_trip_time } => {
                self.failover.handle_connected(now, key, *round_trip_time);
            }
            Update::Progress(progress) => self.failover.handle_progress(now, key, *progress),
            Update::Guaranteed(_) => self.failover.handle_guarantee(now, key),
            Update::Verifying(is_verifying) => self.failover.set_verifying(key, *is_verifying),
        }
        if let Some(kind) = to_event_kind(update) {
            self.report_event(key, kind);
        }
    }

    fn report_event(&self, key: Public, kind: EventKind) {
        self.observer.report_event(self.package, self.guarantors[&key].index, kind);
    }
}

fn to_event_kind(update: Update) -> Option<EventKind> {
    match update {
        Update::Connected { .. } | Update::Verifying(_) => None,
        Update::Progress(progress) => Some(EventKind::Progress(progress)),
        Update::Guaranteed(guarantee) => Some(EventKind::Guaranteed(guarantee)),
    }
}

impl Client {
    /// Sends `package` to its core's guarantors, with failover, and waits for the receipt.
    ///
    /// Submitting the same bytes again, even from another process, is safe: they have one report.
    pub async fn submit(
        &self,
        package: &SignedPackage,
        options: SubmitOptions,
    ) -> Result<VerifiedReceipt, SubmitError> {
        let observer = Observer::new(&options);
        let submission = Submission::new(self, package, &observer).run(|_| false);
        let to_receipt = |receipt: Option<_>| receipt.expect("should_stop is never true");
        observer.apply_timeout(submission.map(|result| result.map(to_receipt))).await
    }

    /// Sends `package` to the holder of index `validator` only, whether or not it is a guarantor.
    /// Its refusal is [`SubmitError::Rejected`].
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
            self.run_attempt(guarantor, package, &observer.verification_lock, report_update)
                .await
                .map_err(|error| {
                    report_event(EventKind::Failed(error.clone()));
                    error.get_refusal().map_or(SubmitError::Attempt(error), SubmitError::Rejected)
                })
        };
        observer.apply_timeout(submission).await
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
