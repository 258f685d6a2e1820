//! The record of what a builder sent and was told about one package.

use std::{collections::BTreeMap, fs, mem, path::PathBuf, sync::Arc};

use coreguard_client::{EventHandler, EventKind, SignedPackage, SubmitError, SubmitEvent};
use coreguard_protocol::{
    ChainView, Group, ValIndex, VerifiedGuarantee, VerifiedReceipt, WorkPackageHash,
    messages::Stage,
};
use coreguard_runtime::{Pool, run_blocking};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use super::{Context, content::Content, plan::PlannedPackage};
use crate::{
    scenario::Defect,
    summary::{Custody, PackageOutcome},
};

/// Bounds the summary: a builder whose guarantors are down retries for five slots.
const MAX_EVENT_COUNT: usize = 24;

/// What the checker needs to know about one package.
#[derive(Clone, Debug)]
pub struct PackageRecord {
    /// What goes into the summary.
    pub outcome: PackageOutcome,
    /// What the package was built from, before any alteration.
    pub content: Content,
    /// The distinct guarantees that the client reported, for resends too.
    pub guarantees: Vec<VerifiedGuarantee>,
    /// The files of the receipts that the client returned.
    pub receipt_paths: Vec<PathBuf>,
    /// The rejections that the client reported, for resends too.
    pub rejections: Vec<Rejection>,
}

/// The client's claim that a package is not guaranteed and never will be.
#[derive(Clone, Debug)]
pub struct Rejection {
    /// `None` if the claim covers every hash under which the work was sent.
    pub package_hash: Option<WorkPackageHash>,
    /// The client's error message.
    pub message: String,
}

impl PackageRecord {
    pub(super) fn new(
        planned: &PlannedPackage,
        content: Content,
        defect: Option<Defect>,
        guarantors: [Group; 2],
    ) -> Self {
        let outcome = PackageOutcome {
            id: planned.id,
            rollup: planned.rollup,
            due_slot: planned.due_slot,
            is_first: planned.is_first,
            defect,
            refine_ms: planned.refine_ms,
            input_len: content.input_len,
            import_count: content.count_imports(),
            export_count: content.export_count,
            guarantors,
            ..PackageOutcome::default()
        };
        Self {
            outcome,
            content,
            guarantees: Vec::new(),
            receipt_paths: Vec::new(),
            rejections: Vec::new(),
        }
    }

    fn add_guarantee(&mut self, guarantee: &VerifiedGuarantee) {
        if self.guarantees.iter().all(|known| known.guarantee() != guarantee.guarantee()) {
            self.guarantees.push(guarantee.clone());
        }
    }
}

/// A [`PackageRecord`] while the package is submitted and resent.
pub(super) struct Trace {
    context: Arc<Context>,
    state: Mutex<State>,
    /// Cancelled once a guarantor has the extrinsics, or the submission has ended.
    pub uploaded: CancellationToken,
    /// Cancelled once the submission has ended.
    pub finished: CancellationToken,
}

struct State {
    record: PackageRecord,
    sent_packages: Vec<SignedPackage>,
    last_stages: BTreeMap<ValIndex, Stage>,
}

impl Trace {
    pub fn new(context: Arc<Context>, record: PackageRecord) -> Self {
        let state =
            Mutex::new(State { record, sent_packages: Vec::new(), last_stages: BTreeMap::new() });
        Self { context, state, uploaded: Default::default(), finished: Default::default() }
    }

    /// Returns the handler for the measured submission.
    pub fn create_event_handler(self: &Arc<Self>) -> EventHandler {
        let trace = self.clone();
        Arc::new(move |event| trace.handle_event(event))
    }

    /// Returns the handler for a resend, which counts for the invariants only.
    pub fn create_resend_handler(self: &Arc<Self>) -> EventHandler {
        let trace = self.clone();
        Arc::new(move |event| {
            if let EventKind::Guaranteed(guarantee) = &event.kind {
                trace.state.lock().record.add_guarantee(guarantee);
            }
        })
    }

    fn handle_event(&self, SubmitEvent { package, validator, kind }: SubmitEvent<'_>) {
        let state = &mut *self.state.lock();
        let outcome = &mut state.record.outcome;
        let elapsed_ms = self.get_elapsed_ms(outcome);
        if state.sent_packages.iter().all(|sent| sent.encoded != package.encoded) {
            outcome.package_hashes.push(package.hash());
            state.sent_packages.push(package.clone());
        }
        match &kind {
            EventKind::Progress(progress) => {
                if state.last_stages.insert(validator, progress.stage) == Some(progress.stage) {
                    return;
                }
                if progress.stage > Stage::Receiving {
                    self.uploaded.cancel();
                }
            }
            EventKind::Guaranteed(guarantee) => {
                outcome.guarantee_ms.get_or_insert(elapsed_ms);
                self.context.add_source(&state.record.outcome, guarantee, false);
                state.record.add_guarantee(guarantee);
                self.uploaded.cancel();
            }
            _ => {}
        }
        let events = &mut state.record.outcome.events;
        if events.len() < MAX_EVENT_COUNT {
            let text = format!("core {}, validator {validator}: {kind}", package.core);
            events.push((elapsed_ms as f32, text));
        }
    }

    /// Records the end of the measured submission.
    pub async fn finish_submission(&self, result: Result<VerifiedReceipt, SubmitError>) {
        self.record_end(result.as_ref().map_err(ToString::to_string));
        self.save_result(None, result).await;
    }

    /// As [`Self::finish_submission`], once a package of a chain is confirmed or given up.
    pub async fn finish_block(&self, result: Result<VerifiedReceipt, String>) {
        self.record_end(result.as_ref().map_err(String::clone));
        if let Ok(receipt) = result {
            self.save_receipt(receipt).await;
        }
    }

    fn record_end(&self, result: Result<&VerifiedReceipt, String>) {
        {
            let outcome = &mut self.state.lock().record.outcome;
            let elapsed_ms = self.get_elapsed_ms(outcome);
            match &result {
                Ok(receipt) => {
                    outcome.receipt_ms = Some(elapsed_ms);
                    outcome.guarantee_ms.get_or_insert(elapsed_ms);
                    outcome.receipt_hash = Some(receipt.guarantee().package_hash());
                    outcome.signers = receipt.guarantee().signers().collect();
                    outcome.custody = Some(self.get_custody(receipt.guarantee()));
                    self.context.add_source(outcome, receipt.guarantee(), true);
                }
                Err(error) => outcome.events.push((elapsed_ms as f32, format!("gave up: {error}"))),
            }
        }
        let counter = if result.is_ok() { "builders.receipts" } else { "builders.given_up" };
        self.context.add_to_counter(counter, 1);
        self.uploaded.cancel();
        self.finished.cancel();
    }

    /// Keeps what invariant 5 checks of `result`. `package_hash` is as in [`Rejection`].
    pub async fn save_result(
        &self,
        package_hash: Option<WorkPackageHash>,
        result: Result<VerifiedReceipt, SubmitError>,
    ) {
        match result {
            Ok(receipt) => self.save_receipt(receipt).await,
            Err(error @ SubmitError::Rejected { .. }) => {
                let rejection = Rejection { package_hash, message: error.to_string() };
                self.state.lock().record.rejections.push(rejection);
            }
            Err(_) => {}
        }
    }

    /// Writes `receipt` to a file: at 1,023 validators, one takes 45 KB.
    async fn save_receipt(&self, receipt: VerifiedReceipt) {
        let path = {
            let record = &mut self.state.lock().record;
            record.add_guarantee(receipt.guarantee());
            let name = format!("package-{}-{}", record.outcome.id, record.receipt_paths.len());
            let path = self.context.receipt_directory.join(name);
            record.receipt_paths.push(path.clone());
            path
        };
        let write = move || fs::write(path, receipt.to_receipt().to_bytes());
        // The checker counts a missing receipt as a violation.
        if let Err(error) = run_blocking(Pool::Short, write).await {
            eprintln!("cannot save a receipt: {error}");
        }
    }

    /// Returns the first package that was sent.
    pub fn get_first_package(&self) -> Option<SignedPackage> {
        self.state.lock().sent_packages.first().cloned()
    }

    /// Returns the packages that were sent, and releases their bytes.
    pub fn take_sent_packages(&self) -> Vec<SignedPackage> {
        mem::take(&mut self.state.lock().sent_packages)
    }

    /// Returns the first guarantee that the builder saw.
    pub fn get_first_guarantee(&self) -> Option<VerifiedGuarantee> {
        self.state.lock().record.guarantees.first().cloned()
    }

    /// Returns the record so far.
    pub fn get_record(&self) -> PackageRecord {
        self.state.lock().record.clone()
    }

    fn get_elapsed_ms(&self, outcome: &PackageOutcome) -> f64 {
        self.context.get_elapsed_ms(outcome.due_slot)
    }

    fn get_custody(&self, guarantee: &VerifiedGuarantee) -> Custody {
        let layout = &self.context.layout;
        let parameters = layout.schedule.parameters();
        let expiry_slot = parameters.get_expiry_slot(guarantee.anchor_slot());
        Custody {
            shard_len: guarantee.get_commitment(parameters).get_shard_len(),
            expiry_slot: layout.timebase.to_run_slot(expiry_slot),
        }
    }
}
