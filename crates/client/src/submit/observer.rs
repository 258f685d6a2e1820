//! What one call learns about its packages, across attempts, rotations and cores.

use std::collections::BTreeMap;

use coreguard_protocol::{CoreIndex, Reason, ValIndex, VerifiedGuarantee};
use coreguard_runtime::Transfer;
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch},
    time::sleep,
};

use super::{
    Cause, EventKind, ReportCheck, SubmitError, SubmitEvent, SubmitOptions,
    assembly::ReceiptAssembler, failover::Phase,
};
use crate::{Client, SignedPackage};

/// Passes events to the caller's handler, and keeps what outlives the submissions of one call.
pub(super) struct Observer<'a> {
    options: &'a SubmitOptions,
    state: Mutex<State>,
    /// Notified by each refusal that a wrong local clock would explain.
    clock_refusal: Notify,
    /// If it is set, only the package of this core starts attempts.
    active_core: watch::Sender<Option<CoreIndex>>,
    /// The attempts verify one certificate at a time, since the first valid one ends them all.
    pub verification_lock: tokio::sync::Mutex<()>,
    pub assembler: ReceiptAssembler,
    /// The call's upload, if it shares a window with those of other blocks or parts.
    pub transfer: Option<&'a Transfer>,
}

#[derive(Default)]
struct State {
    guarantee: Option<VerifiedGuarantee>,
    cause: Option<Cause>,
    last_events: BTreeMap<ValIndex, EventKind>,
    phases: BTreeMap<CoreIndex, Phase>,
}

impl<'a> Observer<'a> {
    pub fn new(options: &'a SubmitOptions) -> Self {
        let (state, clock_refusal, active_core, verification_lock, assembler) = Default::default();
        Self {
            options,
            state,
            clock_refusal,
            active_core,
            verification_lock,
            assembler,
            transfer: None,
        }
    }

    pub fn with_transfer(self, transfer: Option<&'a Transfer>) -> Self {
        Self { transfer, ..self }
    }

    /// Runs `submissions` until the caller's timeout. Meanwhile, after a `clock_refusal`, it
    /// compares the clock with the guarantors of `core`.
    pub async fn run<T>(
        &self,
        client: &Client,
        core: CoreIndex,
        submissions: impl Future<Output = Result<T, SubmitError>>,
    ) -> Result<T, SubmitError> {
        let check_clock = async {
            loop {
                self.clock_refusal.notified().await;
                if let Some(offset) = client.measure_clock_offset(core).await {
                    self.record_cause(Cause::Clock(offset));
                }
            }
        };
        tokio::select! {
            biased;
            result = self.apply_timeout(submissions) => result,
            never = check_clock => never,
        }
    }

    /// Runs `submissions` until the caller's timeout.
    pub async fn apply_timeout<T>(
        &self,
        submissions: impl Future<Output = Result<T, SubmitError>>,
    ) -> Result<T, SubmitError> {
        let timeout = self.options.timeout;
        let wait_for_timeout = async {
            match self.transfer {
                Some(transfer) => transfer.wait_for_timeout(timeout).await,
                None => sleep(timeout).await,
            }
        };
        tokio::select! {
            biased;
            result = submissions => return result,
            () = wait_for_timeout => {}
        }
        let State { guarantee, cause, last_events, .. } = std::mem::take(&mut *self.state.lock());
        Err(SubmitError::Timeout {
            timeout,
            cause: cause.unwrap_or_default(),
            guarantee,
            last_events: last_events.into_iter().collect(),
        })
    }

    /// Returns the latest guarantee of any package of the call.
    pub fn get_guarantee(&self) -> Option<VerifiedGuarantee> {
        self.state.lock().guarantee.clone()
    }

    /// The first guarantee replaces `cause`, since whatever delayed signing has ended.
    pub fn record_guarantee(&self, guarantee: VerifiedGuarantee) {
        self.set_active_core(guarantee.core());
        let mut state = self.state.lock();
        if state.guarantee.replace(guarantee).is_none() {
            state.cause = Some(Cause::Refused(Reason::NoQuorum.into()));
        }
    }

    /// Keeps `cause` unless an earlier one is more specific, and returns the one that is kept.
    pub fn record_cause(&self, cause: Cause) -> Cause {
        let kept = &mut self.state.lock().cause;
        kept.take_if(|kept| kept.get_specificity() <= cause.get_specificity());
        kept.get_or_insert(cause).clone()
    }

    /// Forgets all packages so far, whose outcomes must be final.
    pub fn reset(&self) {
        *self.state.lock() = State::default();
        self.active_core.send_replace(None);
    }

    pub fn report_check(&self) -> &ReportCheck {
        &self.options.report_check
    }

    pub fn get_phase(&self, core: CoreIndex) -> Option<Phase> {
        self.state.lock().phases.get(&core).copied()
    }

    /// Returns whether a probe of `core` could time out behind an upload, which a further one would slow.
    pub fn is_uploading(&self, core: CoreIndex) -> bool {
        self.get_phase(core) == Some(Phase::Uploading)
            || self.transfer.is_some_and(|transfer| transfer.window().is_link_busy())
    }

    pub fn set_phase(&self, core: CoreIndex, phase: Phase) {
        self.state.lock().phases.insert(core, phase);
    }

    pub fn set_active_core(&self, core: CoreIndex) {
        self.active_core.send_replace(Some(core));
    }

    pub fn watch_active_core(&self) -> watch::Receiver<Option<CoreIndex>> {
        self.active_core.subscribe()
    }

    /// Lets a timeout name `validator` although no attempt has reached it.
    pub fn record_dial(&self, validator: ValIndex) {
        self.state.lock().last_events.entry(validator).or_insert(EventKind::Started);
    }

    pub fn report_event(&self, package: &SignedPackage, validator: ValIndex, kind: EventKind) {
        match &kind {
            EventKind::Guaranteed(guarantee) => self.record_guarantee(guarantee.clone()),
            EventKind::Failed(error) => {
                use Reason::{FutureAnchor, NotAssigned, StaleAnchor};
                let reason = error.get_refusal().map(|refusal| refusal.reason);
                self.record_cause(
                    reason.map_or(Cause::NoAnswer, |reason| Cause::Refused(reason.into())),
                );
                if let Some(FutureAnchor | NotAssigned | StaleAnchor) = reason {
                    self.clock_refusal.notify_one();
                }
            }
            _ => {}
        }
        let mut state = self.state.lock();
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
