//! Sends packages again, to tempt guarantors into a second report. Resends are not measured.

use std::{sync::Arc, time::Duration};

use coreguard_client::{AttemptError, ReportCheck, SignedPackage, SubmitError, SubmitOptions};
use coreguard_protocol::{Reason, Slot, ValIndex};
use futures::future::join_all;

use super::{GIVE_UP_SLOTS, builder::Builder, plan::PlannedPackage, trace::Trace};
use crate::{faults::Injection, scenario::Resend};

const RESTART_RETRY_DELAY: Duration = Duration::from_millis(250);

impl Builder {
    /// Performs the planned resends of a package, and those that follow restarts.
    pub(super) async fn resend_package(
        self: Arc<Self>,
        planned: PlannedPackage,
        trace: Arc<Trace>,
    ) {
        trace.uploaded.cancelled().await;
        let first_package = trace.get_first_package().filter(|_| !planned.resends.is_empty());
        let planned_resends = (first_package.iter()).flat_map(|package| {
            planned.resends.iter().map(|&resend| self.resend_as_planned(resend, package, &trace))
        });
        let restart_resends = async {
            trace.finished.cancelled().await;
            let packages = trace.take_sent_packages();
            let resends = packages.iter().flat_map(|package| {
                let restarts = self.list_restarts(package, planned.due_slot);
                restarts.map(|restart| self.resend_after_restart(restart, package, &trace))
            });
            join_all(resends).await;
        };
        tokio::join!(join_all(planned_resends), restart_resends);
    }

    async fn resend_as_planned(&self, resend: Resend, package: &SignedPackage, trace: &Arc<Trace>) {
        let mut slot = self.client.get_current_slot();
        if resend != Resend::AllGuarantors {
            slot = self.client.parameters().get_rotation(slot).end;
            self.client.wait_for_slot(slot).await;
        }
        self.context.add_to_counter("resends.planned", 1);
        let (validators, core) = match resend {
            Resend::NextRotation => {
                let result = self.client.submit(package, self.get_options(trace)).await;
                return trace.save_result(Some(package.hash()), result).await;
            }
            Resend::AllGuarantors => (
                self.context.layout.get_guarantors(package.core, slot).to_vec(),
                Some(package.core),
            ),
            Resend::OtherCore => (self.list_first_signers(package, trace), None),
        };
        let resends = validators.into_iter().map(|validator| async move {
            if let Some(core) = core.or_else(|| self.find_assigned_core(validator, slot)) {
                let package = SignedPackage { core, ..package.clone() };
                let result = self.client.submit_to(validator, &package, self.get_options(trace));
                trace.save_result(Some(package.hash()), result.await).await;
            }
        });
        join_all(resends).await;
    }

    fn list_first_signers(&self, package: &SignedPackage, trace: &Trace) -> Vec<ValIndex> {
        match trace.get_first_guarantee() {
            Some(guarantee) => guarantee.signers().collect(),
            None => self.context.layout.get_guarantors(package.core, package.anchor_slot).to_vec(),
        }
    }

    /// Iterates over the faults that kill a validator which may have signed `package`, and restart
    /// it while the package is signable. The signer may be on another host, so the plan decides.
    fn list_restarts(
        &self,
        package: &SignedPackage,
        due_slot: f64,
    ) -> impl Iterator<Item = &Injection> {
        let context = &*self.context;
        let window = self.client.parameters().get_signing_window(package.anchor_slot);
        context.layout.plan.injections.iter().filter(move |injection| {
            let slots = injection.slots;
            let kill_slot = if injection.awaits_signature { slots.end } else { slots.start };
            let was_assigned = |slot: Slot| {
                context.layout.get_guarantors(package.core, slot).contains(&injection.index)
            };
            injection.kind.causes_restart()
                && due_slot < kill_slot
                && window.contains(&context.get_network_slot(slots.end))
                && (window.start..=context.get_network_slot(kill_slot)).any(was_assigned)
        })
    }

    /// Repeats the resend until the restarted validator has decided on the package.
    async fn resend_after_restart(
        &self,
        restart: &Injection,
        package: &SignedPackage,
        trace: &Arc<Trace>,
    ) {
        self.context.sleep_until(restart.slots.end).await;
        let window = self.client.parameters().get_signing_window(package.anchor_slot);
        while window.contains(&self.client.get_current_slot()) {
            let result =
                self.client.submit_to(restart.index, package, self.get_options(trace)).await;
            let counter = match &result {
                Ok(_) => "resends.after_restart.available".into(),
                Err(SubmitError::Attempt(AttemptError::Refused(refusal)))
                    if !is_transient(refusal.reason) =>
                {
                    format!("resends.after_restart.{:?}", refusal.reason)
                }
                Err(_) => {
                    tokio::time::sleep(RESTART_RETRY_DELAY).await;
                    continue;
                }
            };
            self.context.add_to_counter(&counter, 1);
            return trace.save_result(Some(package.hash()), result).await;
        }
    }

    fn get_options(&self, trace: &Arc<Trace>) -> SubmitOptions {
        SubmitOptions {
            timeout: self.client.parameters().slot_duration().mul_f64(GIVE_UP_SLOTS),
            on_event: Some(trace.create_resend_handler()),
            report_check: ReportCheck::Skip,
        }
    }
}

fn is_transient(reason: Reason) -> bool {
    matches!(reason, Reason::Syncing | Reason::RateLimited | Reason::Overloaded)
}
