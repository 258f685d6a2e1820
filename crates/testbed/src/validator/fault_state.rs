//! Which of a node's faults are in effect. Wrappers ask when they are called, so nothing polls.

use std::{sync::Arc, time::Duration};

use parking_lot::RwLock;
use tokio::time::{Instant, sleep};

use super::Notice;
use crate::{
    faults::Injection,
    link::{Impairment, Link},
    scenario::FaultKind,
    timebase::{Timebase, get_time_until, get_timestamp},
};

/// The time in which the transport hands a queued small message to the socket.
const TRANSMIT_TIME: Duration = Duration::from_millis(2);

pub(super) struct FaultState {
    timebase: Timebase,
    injections: RwLock<Vec<Injection>>,
    link: Option<Arc<Link>>,
}

/// Returns the effect of `injection` on its node's link.
pub(crate) fn get_impairment(injection: &Injection) -> Option<Impairment> {
    match injection.kind {
        FaultKind::Delay => Some(Impairment::Delay(Duration::from_secs_f64(injection.value / 1e3))),
        FaultKind::Throttle => Some(Impairment::Throttle(injection.value)),
        FaultKind::Partition => Some(Impairment::Partition),
        _ => None,
    }
}

impl FaultState {
    pub fn new(timebase: Timebase, injections: Vec<Injection>, link: Option<Arc<Link>>) -> Self {
        let state = Self { timebase, injections: RwLock::new(injections), link };
        for injection in state.injections.read().iter().filter(|fault| !fault.awaits_signature) {
            state.impair_link(injection, Duration::ZERO);
        }
        state
    }

    /// Returns the value of the fault of `kind`, if one is in effect.
    pub fn get_value(&self, kind: FaultKind) -> Option<f64> {
        let is_active = |injection: &&Injection| {
            injection.kind == kind
                && !injection.awaits_signature
                && injection.slots.contains(self.timebase.get_run_slot(get_timestamp()))
        };
        self.injections.read().iter().find(is_active).map(|injection| injection.value)
    }

    pub fn is_active(&self, kind: FaultKind) -> bool {
        self.get_value(kind).is_some()
    }

    /// Starts the faults that await a signature, because one is being queued. They take effect in
    /// this process at once, and the runner is told as soon as the signature has left.
    pub fn trigger(&self) {
        let run_slot = self.timebase.get_run_slot(get_timestamp());
        for (position, injection) in self.injections.write().iter_mut().enumerate() {
            if injection.awaits_signature && injection.slots.contains(run_slot) {
                (injection.slots.start, injection.awaits_signature) = (run_slot, false);
                let send_delay = self.link.as_deref().map(Link::get_send_delay).unwrap_or_default();
                self.impair_link(injection, TRANSMIT_TIME);
                tokio::spawn(async move {
                    sleep(TRANSMIT_TIME + send_delay).await;
                    Notice::Triggered { position, run_slot }.send();
                });
            }
        }
    }

    fn impair_link(&self, injection: &Injection, start_delay: Duration) {
        if let Some((link, impairment)) = self.link.as_ref().zip(get_impairment(injection)) {
            let to_instant = |slot| Instant::now() + get_time_until(self.timebase.get_time(slot));
            let start = to_instant(injection.slots.start) + start_delay;
            link.add_impairment(start..to_instant(injection.slots.end), impairment);
        }
    }
}
