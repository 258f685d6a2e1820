//! The local time limit of a package's programs. Gas alone permits minutes of cache misses or page
//! zeroing.

use std::time::Duration;

use crate::{RefineControl, RefineFailure};

pub struct Deadline<'a> {
    pub control: &'a RefineControl,
    start_time: Duration,
    timeout: Duration,
}

impl<'a> Deadline<'a> {
    /// The time during which `control` is paused does not count towards `timeout`.
    pub fn start(control: &'a RefineControl, timeout: Duration) -> Self {
        Self { control, start_time: control.get_running_time(), timeout }
    }

    /// Passes a checkpoint, and returns the remaining time. Time differs between machines, so a
    /// timeout is a local failure and never part of a report.
    pub fn check_timeout(&self) -> Result<Duration, RefineFailure> {
        self.control.checkpoint()?;
        let Self { control, start_time, timeout } = self;
        timeout.checked_sub(control.get_running_time() - *start_time).ok_or_else(|| {
            RefineFailure(format!("the package's PVM programs timed out after {timeout:?}"))
        })
    }
}
