//! Takes one package of a chain to its receipt. This is the chain's only use of the transport.

use std::{
    collections::BTreeSet,
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use coreguard_coding::Exports;
use coreguard_protocol::{
    CoreIndex, RootIdentifier, SegmentTreeRoot, VerifiedReceipt, WorkPackageHash, messages::Stage,
};
use coreguard_runtime::Transfer;
use futures::{
    FutureExt, StreamExt,
    future::{self, BoxFuture},
    stream::FuturesUnordered,
};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, mpsc, watch},
    time::{Instant, sleep},
};

use super::{Shared, journal::ChainEntry};
use crate::{
    Cause, EventKind, ReportCheck, SignedPackage, SubmitError, SubmitEvent, SubmitOptions,
    submit::{
        failover::Phase, guarantors::PROBE_INTERVAL, observer::Observer, report_check::Expected,
        submission::Submission,
    },
};

/// The group of a guaranteed package is probed only at this age, since a receipt usually follows.
const GUARANTEED_PROBE_DELAY: Duration = Duration::from_secs(1);
/// After one guarantor has signed, a second has as long again, and at least this time. It covers a
/// bundle that reaches the second through the third, across regions.
const MIN_COSIGNATURE_TIMEOUT: Duration = Duration::from_millis(400);

/// The builder's own computation of a package, which its children use too. It may have claimed a download or
/// a lock that others wait for, so whoever holds it must keep polling it.
pub(super) type Computation = future::Shared<BoxFuture<'static, Expected>>;

/// What a running package reports.
pub(super) enum Event {
    Computed(WorkPackageHash, SegmentTreeRoot),
    /// The builder's own report or a guarantee has a failed work item.
    ProgramFailed(WorkPackageHash),
    Admitted(WorkPackageHash),
    Refused(WorkPackageHash),
    Guaranteed(WorkPackageHash, SegmentTreeRoot),
    Stalled(Stall),
    /// One member has signed, so the package has arrived and needs no longer. The others are slow or
    /// down, or have signed different reports. It repeats while that lasts.
    CosignatureOverdue(WorkPackageHash),
}

/// A package whose group is down, or refuses it. It repeats while that lasts.
#[derive(Clone, Copy)]
pub(super) struct Stall {
    pub block_index: u64,
    pub hash: WorkPackageHash,
    pub core: CoreIndex,
    pub is_refused: bool,
}

/// One package of a block.
pub(super) struct PackageTask {
    pub shared: Arc<Shared>,
    pub events: mpsc::UnboundedSender<Event>,
    pub package: SignedPackage,
    pub entry: ChainEntry,
    /// Whether an earlier process has recorded the package.
    pub is_resumed: bool,
    pub is_paused: watch::Receiver<bool>,
    /// The upload of its block.
    pub transfer: Arc<Transfer>,
}

impl PackageTask {
    /// Returns the computation of the report. It takes the parent's segments from the first of `parents`
    /// that exports them, so it waits for no validator.
    pub fn create_computation(&self, check: ReportCheck, parents: Vec<Computation>) -> Computation {
        let (client, events) = (self.shared.client.clone(), self.events.clone());
        let (package, entry) = (self.package.clone(), self.entry);
        let compute = async move {
            let known = match (entry.link, &check) {
                (Some(link), ReportCheck::Compute(_)) => {
                    find_exports(link, parents).await.map(|exports| (link, exports))
                }
                _ => None,
            };
            let expected = client.compute_expected(&package, &check, known).await;
            if let Expected::Report(report, _) = &expected
                && report.results.iter().any(|digest| digest.result.is_err())
            {
                let _ = events.send(Event::ProgramFailed(entry.package.package_hash));
            }
            if let Some(root) = expected.get_segments_root() {
                let _ = events.send(Event::Computed(entry.package.package_hash, root));
            }
            expected
        };
        compute.boxed().shared()
    }

    /// Returns the receipt, or `None` if the block needs a package with a later anchor.
    pub async fn run(
        self,
        options: SubmitOptions,
        computation: Computation,
    ) -> Result<Option<VerifiedReceipt>, SubmitError> {
        let (client, package) = (&self.shared.client, &self.package);
        if let Some(journal) = self.shared.journal.as_ref().filter(|_| !self.is_resumed) {
            journal.append(self.entry).await?;
        }
        let first_signature = Arc::new(Notify::new());
        let options = self.intercept_events(options, first_signature.clone());
        let observer = &Observer::new(&options).with_transfer(Some(&self.transfer));
        let submission = async {
            let receipt = tokio::select! {
                biased;
                result = self.submit_package(observer) => result?,
                never = self.watch_cosignature(observer, &first_signature) => match never {},
            };
            if receipt.is_none() {
                // The local clock may be the cause. An equal anchor would give the same package.
                if let Some(offset) = client.measure_clock_offset(package.core).await {
                    observer.record_cause(Cause::Clock(offset));
                }
                client.wait_for_slot(package.anchor_slot.saturating_add(1)).await;
            }
            Ok(receipt)
        };
        let checked = client.check_report_against(computation, observer, submission);
        observer.run(client, package.core, checked).await
    }

    /// Also passes the events that the chain needs to it.
    fn intercept_events(
        &self,
        options: SubmitOptions,
        first_signature: Arc<Notify>,
    ) -> SubmitOptions {
        let (events, hash) = (self.events.clone(), self.entry.package.package_hash);
        let callback = options.on_event.clone();
        let (working, is_refused) = (Mutex::new(BTreeSet::new()), AtomicBool::new(false));
        let on_event = move |event: SubmitEvent<'_>| {
            let _ = match &event.kind {
                EventKind::Progress(progress) => {
                    if progress.stage == Stage::Signed {
                        first_signature.notify_one();
                    }
                    working.lock().insert(event.validator);
                    is_refused.store(false, Relaxed);
                    events.send(Event::Admitted(hash))
                }
                // A guarantor that is still working shares the package with one that refuses it.
                EventKind::Failed(error) => {
                    let mut working = working.lock();
                    working.remove(&event.validator);
                    is_refused.fetch_or(error.get_refusal().is_some(), Relaxed);
                    match working.is_empty() && is_refused.load(Relaxed) {
                        true => events.send(Event::Refused(hash)),
                        false => Ok(()),
                    }
                }
                EventKind::Guaranteed(guarantee) => {
                    if !guarantee.is_successful() {
                        let _ = events.send(Event::ProgramFailed(hash));
                    }
                    events.send(Event::Guaranteed(hash, guarantee.segments_root()))
                }
                _ => Ok(()),
            };
            if let Some(callback) = &callback {
                callback(event);
            }
        };
        SubmitOptions { on_event: Some(Arc::new(on_event)), ..options }
    }

    /// A resumed package is also looked up, since its guarantors may no longer take it.
    async fn submit_package(
        &self,
        observer: &Observer<'_>,
    ) -> Result<Option<VerifiedReceipt>, SubmitError> {
        let (client, package) = (&self.shared.client, &self.package);
        let submission = Submission::new(client, package, observer);
        let find_receipt = async {
            self.is_resumed.then_some(())?;
            client.collect_receipt(&client.look_up_package(package).await?).await.ok()
        };
        let find_receipt = find_receipt.boxed().shared();
        let receipt = tokio::select! {
            biased;
            Some(receipt) = find_receipt.clone() => Some(receipt),
            result = submission.run_while_signable(self.is_paused.clone()) => result?,
            () = self.watch_group(observer) => None,
        };
        Ok(if receipt.is_some() { receipt } else { find_receipt.await })
    }

    /// Reports stalls. It returns if a group that can sign refuses an anchor that is no longer recent.
    /// That group may have restarted since, and under load it admits recent anchors first.
    async fn watch_group(&self, observer: &Observer<'_>) {
        let (client, core, start_time) = (&self.shared.client, self.package.core, Instant::now());
        loop {
            sleep(PROBE_INTERVAL).await;
            let is_guaranteed = observer.get_guarantee().is_some();
            let is_refused = match observer.get_phase(core) {
                phase if phase != Some(Phase::Refused) && observer.is_uploading(core) => continue,
                _ if is_guaranteed && start_time.elapsed() < GUARANTEED_PROBE_DELAY => continue,
                phase => phase == Some(Phase::Refused) && !is_guaranteed,
            };
            let is_stale = is_refused
                && client.get_current_slot() > self.package.anchor_slot.saturating_add(1);
            if *self.is_paused.borrow() && !is_stale {
                continue;
            }
            let probe_time = Instant::now();
            let can_sign = client.probe_group(core).await;
            if is_stale && can_sign {
                return;
            }
            if is_refused || !can_sign && client.is_failure_conclusive(probe_time) {
                let ChainEntry { block_index, package, .. } = self.entry;
                let stall =
                    Stall { block_index, hash: package.package_hash, core, is_refused: can_sign };
                let _ = self.events.send(Event::Stalled(stall));
            }
        }
    }

    /// Reports that the guarantee is overdue after the `first_signature`.
    async fn watch_cosignature(
        &self,
        observer: &Observer<'_>,
        first_signature: &Notify,
    ) -> Infallible {
        let start_time = Instant::now();
        first_signature.notified().await;
        let signature_time = Instant::now();
        sleep(start_time.elapsed().max(MIN_COSIGNATURE_TIMEOUT)).await;
        while observer.get_guarantee().is_none() {
            // If the builder's link is the limit, a second upload would slow the first.
            if !observer.is_uploading(self.package.core)
                && self.shared.client.has_prompt_probes_around(signature_time)
                && !*self.is_paused.borrow()
            {
                let _ =
                    self.events.send(Event::CosignatureOverdue(self.entry.package.package_hash));
            }
            sleep(PROBE_INTERVAL / 4).await;
        }
        future::pending().await
    }
}

/// Returns the exports that `link` names. If it is a package hash, `parents` has only that package.
async fn find_exports(link: RootIdentifier, parents: Vec<Computation>) -> Option<Exports> {
    let mut parents = FuturesUnordered::from_iter(parents);
    while let Some(parent) = parents.next().await {
        let is_named = |exports: &Exports| match link {
            RootIdentifier::Direct(root) => root.0 == exports.root(),
            RootIdentifier::Indirect(_) => true,
        };
        if let Some(exports) = parent.into_exports().filter(is_named) {
            return Some(exports);
        }
    }
    None
}
