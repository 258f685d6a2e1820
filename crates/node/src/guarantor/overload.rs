//! Counts and logs the packages that each core has lost to overload.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};

use coreguard_protocol::{
    CoreIndex, Reason, Refusal, Slot,
    messages::{CoreQueue, FaultStatus},
};
use parking_lot::Mutex;

use super::{Guarantor, scheduler::Phase};
use crate::chain::Chain;

pub struct OverloadCounters {
    chain: Arc<Chain>,
    /// With the slot of each core's last count.
    cores: Mutex<BTreeMap<CoreIndex, (CoreQueue, Option<Slot>)>>,
}

impl OverloadCounters {
    pub fn new(chain: Arc<Chain>) -> Self {
        Self { chain, cores: Mutex::default() }
    }

    pub fn record_refusal(&self, core: CoreIndex, refusal: Refusal) {
        self.update(core, |counts| match refusal.reason {
            Reason::RateLimited => counts.rate_limited_count += 1,
            _ => counts.overloaded_count += 1,
        });
    }

    pub fn record_cancellation(&self, core: CoreIndex) {
        self.update(core, |counts| counts.cancelled_count += 1);
    }

    /// Returns the counters of each core that has any, with the `phases` of its packages counted.
    pub fn list_queues(&self, phases: Vec<(CoreIndex, Phase)>) -> BTreeMap<CoreIndex, CoreQueue> {
        let mut queues: BTreeMap<_, _> =
            self.cores.lock().iter().map(|(&core, &(counts, _))| (core, counts)).collect();
        for (core, phase) in phases {
            let queue = queues.entry(core).or_default();
            queue.running_count += u32::from(phase == Phase::Running);
            queue.waiting_count += u32::from(matches!(phase, Phase::Queued | Phase::Paused));
        }
        queues
    }

    /// Logs at most one line per core and slot, since a builder chooses how often it is refused.
    fn update(&self, core: CoreIndex, increment: impl FnOnce(&mut CoreQueue)) {
        let (slot, mut cores) = (self.chain.get_current_slot(), self.cores.lock());
        let (counts, log_slot) = cores.entry(core).or_default();
        increment(counts);
        if log_slot.replace(slot) != Some(slot) {
            let CoreQueue { cancelled_count, overloaded_count, rate_limited_count, .. } = *counts;
            tracing::warn!(
                core,
                cancelled_count,
                overloaded_count,
                rate_limited_count,
                "a core is offered more packages than it can take"
            );
        }
    }
}

impl Guarantor {
    /// Returns [`FaultStatus::overloads`].
    pub fn list_overloads(&self) -> Vec<(CoreIndex, Slot, CoreQueue)> {
        let queues = self.list_core_queues();
        let cores = self.overload.cores.lock();
        let mut overloads = Vec::from_iter(
            queues
                .into_iter()
                .filter_map(|(core, queue)| Some((core, cores.get(&core)?.1?, queue))),
        );
        overloads.sort_by_key(|&(_, slot, _)| Reverse(slot));
        overloads.truncate(FaultStatus::MAX_OVERLOAD_COUNT);
        overloads
    }
}
