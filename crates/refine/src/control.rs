//! Pauses, resumes and cancels a refine from another thread.

use std::{sync::Arc, time::Duration};

use parking_lot::{Condvar, Mutex};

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

#[derive(Debug, Default)]
struct State {
    phase: Phase,
    worker_cpu_time: Duration,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Running,
    Paused,
    Cancelled,
}

impl RefineControl {
    /// Stops the refine at its next checkpoint, until [`Self::resume`] or [`Self::cancel`].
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

    fn set_phase(&self, phase: Phase) {
        let mut state = self.0.state.lock();
        if state.phase != Phase::Cancelled {
            state.phase = phase;
            self.0.phase_changed.notify_all();
        }
    }
}
