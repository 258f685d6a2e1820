//! Pauses, resumes and cancels a refine from another thread.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::{Condvar, Mutex};
use rustix::process::{Pid, Signal, kill_process};

use crate::RefineFailure;

/// Controls one [`refine_bundle`](crate::refine_bundle) call. Clones share their state.
///
/// Only [`Self::checkpoint`] blocks. No method changes a report.
#[derive(Clone, Debug, Default)]
pub struct RefineControl(Arc<Shared>);

#[derive(Debug, Default)]
struct Shared {
    state: Mutex<State>,
    phase_changed: Condvar,
}

#[derive(Debug)]
struct State {
    phase: Phase,
    phase_start: Instant,
    /// The time in `Phase::Running` before `phase_start`.
    running_time: Duration,
    worker: Option<Pid>,
    worker_cpu_time: Duration,
}

impl Default for State {
    fn default() -> Self {
        Self {
            phase: Phase::Running,
            phase_start: Instant::now(),
            running_time: Duration::ZERO,
            worker: None,
            worker_cpu_time: Duration::ZERO,
        }
    }
}

impl State {
    fn get_running_time(&self, now: Instant) -> Duration {
        let is_running = self.phase == Phase::Running;
        self.running_time + if is_running { now - self.phase_start } else { Duration::ZERO }
    }

    fn signal_worker(&self) {
        let signal = match self.phase {
            Phase::Running => Signal::CONT,
            Phase::Paused => Signal::STOP,
            Phase::Cancelled => Signal::KILL,
        };
        // An attached worker is a child that has not been reaped, so the call cannot fail.
        let _ = self.worker.map(|worker| kill_process(worker, signal));
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Running,
    Paused,
    Cancelled,
}

impl RefineControl {
    /// Stops a PVM worker at once, and a native program at its next checkpoint,
    /// until [`Self::resume`] or [`Self::cancel`].
    pub fn pause(&self) {
        self.set_phase(Phase::Paused);
    }

    /// Continues a paused refine.
    pub fn resume(&self) {
        self.set_phase(Phase::Running);
    }

    /// Ends the refine with a [`RefineFailure`]. Later calls of `pause` and `resume` have no effect.
    pub fn cancel(&self) {
        self.set_phase(Phase::Cancelled);
    }

    /// Blocks while the refine is paused, and fails once it is cancelled.
    pub fn checkpoint(&self) -> Result<(), RefineFailure> {
        let mut state = self.0.state.lock();
        self.0.phase_changed.wait_while(&mut state, |state| state.phase == Phase::Paused);
        match state.phase {
            Phase::Cancelled => Err(RefineFailure("cancelled".into())),
            _ => Ok(()),
        }
    }

    /// Returns the CPU time of the refine's worker processes that have exited. The CPU clock of the
    /// calling thread does not include it.
    pub fn get_worker_cpu_time(&self) -> Duration {
        self.0.state.lock().worker_cpu_time
    }

    /// Returns the process ID of the worker that runs a program of this refine now.
    pub fn get_worker_id(&self) -> Option<i32> {
        self.0.state.lock().worker.map(Pid::as_raw_pid)
    }

    /// Returns the time since this control was created, without its pauses.
    pub(crate) fn get_running_time(&self) -> Duration {
        self.0.state.lock().get_running_time(Instant::now())
    }

    /// Applies the current phase, and each later one, to the process `worker`.
    pub(crate) fn attach_worker(&self, worker: Pid) {
        let mut state = self.0.state.lock();
        state.worker = Some(worker);
        state.signal_worker();
    }

    pub(crate) fn detach_worker(&self) {
        self.0.state.lock().worker = None;
    }

    pub(crate) fn add_worker_cpu_time(&self, time: Duration) {
        self.0.state.lock().worker_cpu_time += time;
    }

    fn set_phase(&self, phase: Phase) {
        let mut state = self.0.state.lock();
        if state.phase != Phase::Cancelled {
            let now = Instant::now();
            state.running_time = state.get_running_time(now);
            (state.phase, state.phase_start) = (phase, now);
            state.signal_worker();
            self.0.phase_changed.notify_all();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn running_time_excludes_pauses() {
        let control = RefineControl::default();
        let get_time_after = |seconds| {
            control.0.state.lock().get_running_time(Instant::now() + Duration::from_secs(seconds))
        };
        control.pause();
        let time = control.get_running_time();
        assert_eq!(get_time_after(100), time);
        control.resume();
        assert!(get_time_after(100) >= time + Duration::from_secs(100));
    }
}
