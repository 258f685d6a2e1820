//! Runs every refine and encoding of a validator, in the order of one [`Queue`].

mod queue;
#[cfg(test)]
mod tests;

use std::{io, sync::Arc, time::Duration};

use coreguard_protocol::{CoreIndex, Refusal};
use coreguard_refine::RefineControl;
use coreguard_runtime::{ByteBudget, PausablePool, get_cpu_count};
use tokio::{
    sync::watch,
    time::{Instant, timeout},
};

pub use self::queue::{AccountKey, CATCH_UP_SLOTS, Claim, GroupProgress, Phase};
use self::queue::{EntryId, MAX_STARTED_COUNT, Queue, Time};
use crate::chain::Chain;

/// How often a waiting job checks for free memory, and for the end of a slot, a quantum or its timeout.
const SCHEDULE_INTERVAL: Duration = Duration::from_millis(50);

pub struct Scheduler {
    chain: Arc<Chain>,
    queue: watch::Sender<Queue>,
    threads: PausablePool,
}

/// A package's entry in the queue. Dropping it cancels its refine and frees its memory.
pub struct Reservation<'a> {
    scheduler: &'a Scheduler,
    id: EntryId,
    control: RefineControl,
    is_running: watch::Sender<bool>,
}

impl Scheduler {
    /// Each package takes its `Claim::memory_len` from `memory` when it starts.
    pub fn start(chain: Arc<Chain>, memory: ByteBudget) -> io::Result<Self> {
        let queue = Queue::new(chain.timing.slot, get_cpu_count(), memory, get_time(&chain));
        let threads = PausablePool::start("refine", MAX_STARTED_COUNT)?;
        Ok(Self { chain, queue: watch::Sender::new(queue), threads })
    }

    /// See [`Queue::check_admission`].
    pub fn check_admission(&self, claim: &Claim, receiving_count: u32) -> Result<(), Refusal> {
        self.update(|queue| queue.check_admission(claim, receiving_count))
    }

    pub fn reserve(&self, claim: Claim, progress: GroupProgress) -> Reservation<'_> {
        let id = self.update(|queue| {
            let id = queue.insert(claim);
            queue.set_group_progress(id, progress);
            id
        });
        let (control, is_running) = (RefineControl::default(), watch::Sender::new(false));
        Reservation { scheduler: self, id, control, is_running }
    }

    /// Returns the core and the phase of each package in the queue.
    pub fn list_phases(&self) -> Vec<(CoreIndex, Phase)> {
        self.queue.borrow().iterate_phases().collect()
    }

    /// Returns whether no package runs or waits for a CPU.
    pub fn is_idle(&self) -> bool {
        !self.queue.borrow().iterate_phases().any(|(_, phase)| phase.needs_cpu())
    }

    fn update<T>(&self, input: impl FnOnce(&mut Queue) -> T) -> T {
        let mut output = None;
        self.queue.send_if_modified(|queue| {
            queue.advance_time(get_time(&self.chain));
            output = Some(input(queue));
            queue.schedule()
        });
        output.expect("`send_if_modified` calls its closure")
    }
}

impl Reservation<'_> {
    /// Pauses and resumes the reservation's jobs as the queue directs, and tells `on_change` whether
    /// the package advances. Returns when the queue cancels the reservation. No job starts unless this is polled.
    pub async fn follow_queue(&self, on_change: impl Fn(bool)) {
        let mut receiver = self.scheduler.queue.subscribe();
        let mut was_advancing = false;
        loop {
            let (phase, is_deferred) = {
                let queue = receiver.borrow_and_update();
                (queue.get_phase(self.id), queue.is_deferred(self.id))
            };
            if phase == Phase::Cancelled {
                return;
            }
            let is_running = phase == Phase::Running;
            if is_running != *self.is_running.borrow() {
                if is_running {
                    self.control.resume()
                } else {
                    self.control.pause()
                }
                self.is_running.send_replace(is_running);
            }
            let is_advancing = is_running || is_deferred;
            if std::mem::replace(&mut was_advancing, is_advancing) != is_advancing {
                on_change(is_advancing);
            }
            let interval = if is_running { Duration::MAX } else { SCHEDULE_INTERVAL };
            if timeout(interval, receiver.changed()).await.is_err() {
                self.scheduler.update(|_| ());
            }
        }
    }

    pub async fn wait_until_running(&self) {
        drop(self.is_running.subscribe().wait_for(|&is_running| is_running).await);
    }

    pub async fn wait_until_deferred(&self) {
        drop(self.scheduler.queue.subscribe().wait_for(|queue| queue.is_deferred(self.id)).await);
    }

    /// Runs `job` once the reservation has a CPU. It pauses at each checkpoint of its argument.
    pub async fn run<T: Send + 'static>(
        &self,
        job: impl FnOnce(&RefineControl) -> T + Send + 'static,
    ) -> T {
        let control = self.control.clone();
        self.scheduler.threads.run(self.is_running.subscribe(), move || job(&control)).await
    }

    /// Returns whether some CPU computes no package.
    pub fn has_spare_cpu(&self) -> bool {
        self.scheduler.queue.borrow().has_spare_cpu()
    }

    /// See [`Queue::get_announced_end`].
    pub fn get_announced_end(&self) -> Option<Instant> {
        self.scheduler.queue.borrow().get_announced_end(self.id)
    }

    pub fn set_group_progress(&self, progress: GroupProgress) {
        self.scheduler.update(|queue| queue.set_group_progress(self.id, progress));
    }

    /// Returns when the queue takes back the memory of a finished reservation.
    pub async fn wait_until_evicted(&self) {
        let mut receiver = self.scheduler.queue.subscribe();
        drop(receiver.wait_for(|queue| queue.get_phase(self.id) == Phase::Cancelled).await);
    }

    /// Keeps the memory of a finished reservation until it is dropped.
    pub fn record_guarantee(&self) {
        self.scheduler.update(|queue| queue.record_guarantee(self.id));
    }

    /// Frees the CPU. The memory stays reserved.
    pub fn finish(&self) {
        self.scheduler.update(|queue| queue.finish(self.id));
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.control.cancel();
        self.scheduler.update(|queue| queue.remove(self.id));
    }
}

fn get_time(chain: &Chain) -> Time {
    Time { instant: Instant::now(), slot: chain.get_current_slot() }
}
