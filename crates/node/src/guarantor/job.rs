//! One package in one term: the state that its streams and its pipeline share.

use std::{collections::BTreeMap, time::Duration};

use coreguard_protocol::{
    CoreIndex, Package, Parameters, Reason, Refusal, SCATTER_SLOTS, SignedMessage, ValIndex,
    VerifiedBundle, VerifiedGuarantee, get_guarantee_message,
    messages::{Progress, ReportSignature, Stage},
};
use parking_lot::Mutex;
use tokio::{sync::watch, time::Instant};

use super::{assurances::AssuranceSet, term::Term};
use crate::{CpuTimes, Milestone, Timeline, chain::Chain};

pub struct Job {
    pub core: CoreIndex,
    pub package: Package,
    pub term: Term,
    /// Whether the signing log held the package at admission.
    pub was_signed: bool,
    /// When a signature may no longer leave.
    pub release_deadline: Instant,
    /// When all work on the job has ended.
    pub deadline: Instant,
    pub state: watch::Sender<JobState>,
    /// Apart from `state`, so that a thousand assurances do not wake every waiter each time.
    pub assurances: watch::Sender<AssuranceSet>,
    admission_instant: Instant,
    timeline: Mutex<Timeline>,
}

#[derive(Default)]
pub struct JobState {
    /// Uploads and shares that are being read.
    pub source_count: usize,
    /// The most bundle bytes that one source has delivered.
    pub received_len: usize,
    pub has_extrinsics: bool,
    /// Whether a source delivered a verified bundle. The first one wins.
    pub is_started: bool,
    /// That bundle, until the pipeline takes it.
    pub bundle: Option<VerifiedBundle>,
    /// Verified signatures of the group, possibly of different reports.
    pub signatures: BTreeMap<ValIndex, ReportSignature>,
    /// The latest share to each co-guarantor.
    pub shares: BTreeMap<ValIndex, ShareState>,
    pub guarantee: Option<VerifiedGuarantee>,
    /// Whether a quorum of assurances has been verified.
    pub is_certified: bool,
    /// Streams that report this job's status to a builder.
    pub watcher_count: usize,
    /// Whether the scatter has ended with a quorum, which may be unverified.
    pub is_finished: bool,
    /// Why the pipeline ended early. A resubmission then gets a new job.
    pub failure: Option<Refusal>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ShareState {
    Active,
    Failed(Refusal),
}

impl Job {
    pub fn new(
        chain: &Chain,
        core: CoreIndex,
        package: Package,
        term: Term,
        is_lead: bool,
        was_signed: bool,
    ) -> Self {
        let release_deadline = chain.get_instant(term.release_end_slot());
        let timeline = Timeline {
            package_hash: package.hash(),
            core,
            anchor_slot: package.anchor_slot(),
            is_lead,
            admission_time: chain.now(),
            milestones: Vec::new(),
            cpu_times: CpuTimes::default(),
            refusal: None,
        };
        Self {
            was_signed,
            core,
            package,
            term,
            release_deadline,
            deadline: release_deadline + chain.parameters().slot_duration() * SCATTER_SLOTS,
            state: watch::Sender::default(),
            assurances: watch::Sender::new(AssuranceSet::new(chain.parameters().validator_count)),
            admission_instant: Instant::now(),
            timeline: Mutex::new(timeline),
        }
    }

    /// Waits until `select` returns a value.
    pub async fn wait_for<T>(&self, mut select: impl FnMut(&JobState) -> Option<T>) -> T {
        let mut receiver = self.state.subscribe();
        loop {
            if let Some(value) = select(&receiver.borrow_and_update()) {
                return value;
            }
            receiver.changed().await.expect("the job owns the sender");
        }
    }

    pub async fn wait_until_started(&self) {
        self.wait_for(|state| state.is_started.then_some(())).await;
    }

    /// Changes a counter that nobody waits for.
    pub fn update_silently(&self, update: impl FnOnce(&mut JobState)) {
        self.state.send_if_modified(|state| {
            update(state);
            false
        });
    }

    /// Increments the counter that `select` returns, until the guard is dropped.
    pub fn count(&self, select: fn(&mut JobState) -> &mut usize) -> impl Drop + use<'_> {
        self.update_silently(|state| *select(state) += 1);
        scopeguard::guard((), move |()| self.update_silently(|state| *select(state) -= 1))
    }

    /// Gives the pipeline its bundle, unless it has one. Returns whether this was the first.
    pub fn start(&self, bundle: VerifiedBundle) -> bool {
        self.record(Milestone::Verified);
        self.state.send_if_modified(|state| {
            let is_first = !std::mem::replace(&mut state.is_started, true);
            if is_first {
                state.bundle = Some(bundle);
            }
            is_first
        })
    }

    /// Verifies and adds the signature of co-guarantor `signer`.
    pub fn add_signature(&self, signer: ValIndex, signed: ReportSignature) -> Result<(), Reason> {
        // The reply to a share and a group update both carry it.
        if self.state.borrow().signatures.get(&signer) == Some(&signed) {
            return Ok(());
        }
        // One verification takes less time than a hand-over to another thread.
        let claim = SignedMessage {
            signer: self.term.epoch.get_validator(signer).ed25519,
            message: get_guarantee_message(signed.report_hash),
            signature: signed.signature,
        };
        if !claim.is_valid() {
            return Err(Reason::BadGuarantee);
        }
        self.state.send_modify(|state| _ = state.signatures.entry(signer).or_insert(signed));
        Ok(())
    }

    /// Sets the guarantee, unless the job has one, and returns the job's guarantee.
    pub fn set_guarantee(&self, guarantee: VerifiedGuarantee) -> VerifiedGuarantee {
        self.record(Milestone::Guaranteed);
        let mut result = guarantee;
        self.state
            .send_modify(|state| result = state.guarantee.get_or_insert(result.clone()).clone());
        result
    }

    pub fn get_age(&self) -> Duration {
        self.admission_instant.elapsed()
    }

    /// Returns whether the job has a source or a bundle, and no quorum yet.
    pub fn is_in_progress(&self, parameters: &Parameters) -> bool {
        let state = self.state.borrow();
        (state.is_started || state.source_count > 0)
            && self.assurances.borrow().len() < parameters.quorum()
    }

    pub fn has_failed(&self) -> bool {
        self.state.borrow().failure.is_some()
    }

    pub fn get_progress(&self) -> Progress {
        let state = self.state.borrow();
        let (stage, count) = if state.guarantee.is_some() {
            (Stage::Scattering, self.assurances.borrow().len())
        } else if state.signatures.contains_key(&self.term.own_index) {
            (Stage::Signed, 0)
        } else if state.is_started {
            (Stage::Refining, 0)
        } else if state.has_extrinsics {
            (Stage::Importing, state.received_len)
        } else {
            (Stage::Receiving, state.received_len)
        };
        Progress { stage, count: count as u32 }
    }

    /// Notes the first time that the job reaches `milestone`.
    pub fn record(&self, milestone: Milestone) {
        let milestones = &mut self.timeline.lock().milestones;
        if milestones.iter().all(|&(reached, _)| reached != milestone) {
            milestones.push((milestone, self.get_age()));
        }
    }

    pub fn record_cpu_times(&self, cpu_times: CpuTimes) {
        self.timeline.lock().cpu_times = cpu_times;
    }

    /// Notes why a source or the pipeline failed, unless an earlier failure explains it.
    pub fn record_refusal(&self, refusal: Refusal) {
        self.timeline.lock().refusal.get_or_insert(refusal);
    }

    pub fn get_timeline(&self) -> Timeline {
        let mut timeline = self.timeline.lock().clone();
        if timeline.milestones.iter().any(|&(reached, _)| reached == Milestone::Assured) {
            timeline.refusal = None;
        }
        timeline
    }
}
