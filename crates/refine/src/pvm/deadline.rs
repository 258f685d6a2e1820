//! The local time limit of a program. Gas alone permits minutes of cache misses or page zeroing,
//! during which one rollup's packages would occupy every refine thread.

use std::time::Instant;

use parking_lot::{Mutex, MutexGuard};

use super::PvmConfig;
use crate::RefineFailure;

pub struct Deadline<'a> {
    start: Instant,
    config: PvmConfig,
    overrun_lock: &'a Mutex<()>,
    overrun_guard: Option<MutexGuard<'a, ()>>,
}

impl<'a> Deadline<'a> {
    pub fn start(config: PvmConfig, overrun_lock: &'a Mutex<()>) -> Self {
        Self { start: Instant::now(), config, overrun_lock, overrun_guard: None }
    }

    /// Time differs between machines, so a timeout is a local failure and never part of a report.
    pub fn check_timeout(&mut self) -> Result<(), RefineFailure> {
        let elapsed = self.start.elapsed();
        if elapsed < self.config.soft_timeout {
            return Ok(());
        }
        self.overrun_guard = self.overrun_guard.take().or_else(|| self.overrun_lock.try_lock());
        if self.overrun_guard.is_some() && elapsed < self.config.hard_timeout {
            return Ok(());
        }
        Err(RefineFailure(format!("the PVM program timed out after {elapsed:.1?}")))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn one_program_at_a_time_exceeds_the_soft_timeout() {
        let (soft_timeout, hard_timeout) = (Duration::ZERO, Duration::MAX);
        let config = PvmConfig { soft_timeout, hard_timeout, ..Default::default() };
        let lock = Mutex::new(());
        let [mut first, mut second] = [(); 2].map(|()| Deadline::start(config, &lock));
        assert!(first.check_timeout().is_ok());
        assert!(second.check_timeout().is_err());
        assert!(first.check_timeout().is_ok());
        drop(first);
        assert!(second.check_timeout().is_ok());
    }
}
