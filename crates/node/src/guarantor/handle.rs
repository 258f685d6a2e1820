//! Shares one job's state between its driver and its streams, and records its timeline.

use std::time::Duration;

use coreguard_protocol::{
    CoreIndex, Package, Reason, Refusal, SignedMessage, ValIndex, VerifiedBundle,
    VerifiedGuarantee, get_guarantee_message,
    messages::{EarlyShardHeader, Progress, ReportSignature},
};
use coreguard_runtime::get_thread_cpu_time;
use parking_lot::Mutex;
use tokio::{sync::watch, time::Instant};

use super::{
    assignment::Assignment,
    bundle::Assembly,
    job::{JobState, Reception},
    scheduler::Claim,
};
use crate::{
    CpuTimes, Milestone, Timeline,
    chain::Chain,
    distribution::{Collector, ScatterTask},
};

pub struct Job {
    pub core: CoreIndex,
    pub package: Package,
    pub assignment: Assignment,
    pub claim: Claim,
    /// Whether an earlier group's guarantee of the package was stored at admission.
    pub is_repeated: bool,
    /// Whether an earlier job of the package has failed in this rotation.
    pub is_retry: bool,
    pub admission_instant: Instant,
    /// When a signature may no longer leave.
    pub release_deadline: Instant,
    /// When all work on the job has ended.
    pub deadline: Instant,
    pub assembly: Assembly,
    pub collector: Collector,
    /// As the latest direct submission names it.
    pub aggregator: Mutex<Option<ValIndex>>,
    state: watch::Sender<JobState>,
    timeline: Mutex<Timeline>,
}

impl Job {
    #[expect(clippy::too_many_arguments, reason = "admission is its only caller")]
    pub fn new(
        chain: &Chain,
        claim: Claim,
        package: Package,
        assignment: Assignment,
        is_lead: bool,
        was_signed: bool,
        is_repeated: bool,
        is_retry: bool,
    ) -> Self {
        let Claim { account: (core, _), release_deadline, .. } = claim;
        let timeline = Timeline {
            package_hash: package.hash(),
            core,
            anchor_slot: package.anchor_slot(),
            is_lead,
            admission_time: chain.now(),
            milestones: Vec::new(),
            cpu_times: CpuTimes::default(),
            refusal: None,
            is_refused: false,
        };
        Self {
            state: watch::Sender::new(JobState::new(assignment.own_index, was_signed)),
            core,
            package,
            assignment,
            claim,
            is_repeated,
            is_retry,
            admission_instant: Instant::now(),
            release_deadline,
            deadline: release_deadline + chain.timing.scatter_timeout,
            assembly: Assembly::default(),
            collector: Collector::new(chain.parameters()),
            aggregator: Mutex::default(),
            timeline: Mutex::new(timeline),
        }
    }

    pub fn read<T>(&self, select: impl FnOnce(&JobState) -> T) -> T {
        select(&self.state.borrow())
    }

    /// Applies `transition`, and wakes every waiter.
    pub fn update<T>(&self, transition: impl FnOnce(&mut JobState) -> T) -> T {
        let mut output = None;
        self.state.send_modify(|state| output = Some(transition(state)));
        output.expect("`send_modify` calls its closure")
    }

    /// Wakes no waiter, since each part of a bundle causes an update.
    pub fn update_reception(&self, update: impl FnOnce(&mut Reception)) {
        self.state.send_if_modified(|state| {
            state.update_reception(update);
            false
        });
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

    pub async fn wait_until(&self, condition: impl Fn(&JobState) -> bool) {
        self.wait_for(|state| condition(state).then_some(())).await;
    }

    /// Returns a future that ends at the first update after this call.
    pub fn watch_update(&self) -> impl Future<Output = ()> + use<> {
        let mut receiver = self.state.subscribe();
        async move { drop(receiver.changed().await) }
    }

    /// Counts one more source of the bundle, until the guard is dropped.
    pub fn register_source(&self) -> impl Drop + use<'_> {
        self.update_reception(|reception| reception.source_count += 1);
        scopeguard::guard(self, |job| job.update_reception(|reception| reception.source_count -= 1))
    }

    /// Gives the driver its bundle, unless it has one. Returns whether this was the first.
    pub fn set_bundle(&self, bundle: VerifiedBundle) -> bool {
        self.record(Milestone::Verified);
        self.update(|state| state.handle_bundle(bundle))
    }

    /// Verifies and adds the signature of co-guarantor `signer`.
    pub fn add_signature(&self, signer: ValIndex, signed: ReportSignature) -> Result<(), Reason> {
        // The reply to a share and a group update both carry it.
        if self.read(|state| state.get_signature(signer)) == Some(signed) {
            return Ok(());
        }
        // One verification takes less time than a hand-over to another thread.
        let claim = SignedMessage {
            signer: self.assignment.epoch.get_validator(signer).ed25519,
            message: get_guarantee_message(signed.report_hash),
            signature: signed.signature,
        };
        if !claim.is_valid() {
            return Err(Reason::BadGuarantee);
        }
        self.update(|state| {
            state.handle_signature(signer, signed);
            state.handle_expected_end(signer, Instant::now());
        });
        Ok(())
    }

    /// Sets the guarantee, unless the job has one, and returns the job's guarantee.
    pub fn set_guarantee(&self, guarantee: VerifiedGuarantee) -> VerifiedGuarantee {
        self.record(Milestone::Guaranteed);
        self.update(|state| state.handle_guarantee(guarantee))
    }

    pub fn to_scatter_task(&self, bundle: &VerifiedBundle) -> ScatterTask<'_, JobState> {
        ScatterTask {
            header: EarlyShardHeader {
                package_hash: self.package.hash(),
                core: self.core,
                bundle_len: bundle.encoded().len() as u32,
                export_count: self.package.export_count() as u16,
            },
            group: self.assignment.group,
            own_index: self.assignment.own_index,
            deadline: self.deadline,
            group_view: self.state.subscribe(),
            collector: &self.collector,
            aggregator: *self.aggregator.lock(),
            early_pushes: Default::default(),
        }
    }

    pub fn get_age(&self) -> Duration {
        self.admission_instant.elapsed()
    }

    /// Returns whether the job has a source or a bundle, and its parents, but no quorum yet.
    pub fn is_in_progress(&self) -> bool {
        !self.read(JobState::is_abandoned)
            && !self.assembly.is_seeking_parents()
            && !self.collector.borrow().has_quorum()
    }

    pub fn get_progress(&self) -> Progress {
        let assurance_count = self.collector.borrow().len();
        self.read(|state| state.get_progress(assurance_count))
    }

    /// Notes the first time that the job reaches `milestone`.
    pub fn record(&self, milestone: Milestone) {
        let milestones = &mut self.timeline.lock().milestones;
        if milestones.iter().all(|&(reached, _)| reached != milestone) {
            milestones.push((milestone, self.get_age()));
        }
    }

    pub fn record_refine(&self, cpu_time: Duration) {
        self.record(Milestone::Refined);
        self.timeline.lock().cpu_times.refine = cpu_time;
    }

    /// Runs `encode`, and adds its CPU time to the timeline.
    pub fn measure_encoding<T>(&self, encode: impl FnOnce() -> T) -> T {
        let start = get_thread_cpu_time();
        let output = encode();
        self.timeline.lock().cpu_times.encode += get_thread_cpu_time() - start;
        output
    }

    /// Notes why a source or the driver failed, unless an earlier failure explains it.
    pub fn record_refusal(&self, refusal: Refusal) {
        self.timeline.lock().refusal.get_or_insert(refusal);
    }

    pub fn get_timeline(&self) -> Timeline {
        let group_refusal = self.read(JobState::get_guarantee_outcome).and_then(Result::err);
        let is_abandoned = self.read(JobState::is_abandoned);
        let (mut timeline, assurances) = (self.timeline.lock().clone(), self.collector.borrow());
        timeline.refusal = timeline.refusal.or(group_refusal);
        timeline.is_refused =
            group_refusal.is_some() || (is_abandoned && timeline.refusal.is_some());
        for (milestone, instant) in [
            (Milestone::Assured, assurances.quorum_instant()),
            (Milestone::Scattered, assurances.completion_instant()),
        ] {
            if let Some(instant) = instant {
                timeline.milestones.push((milestone, instant - self.admission_instant));
                timeline.refusal = None;
            }
        }
        timeline.milestones.sort_by_key(|&(_, age)| age);
        timeline
    }
}
