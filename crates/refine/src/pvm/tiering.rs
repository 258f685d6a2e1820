//! Chooses the backend of a program while it runs.
//!
//! Recompiled code is about 20 times as fast, but a sandbox takes up to 100 ms to start, and it and
//! the calling thread spin while they wait for each other. Without a free CPU for each, every host
//! call costs milliseconds. See `journal/pvm.md`.

use std::time::Duration;

use super::{deadline::Deadline, host::Host};
use crate::{ItemOutput, RefineFailure};

/// The growth of `budget` after an abandoned attempt, which bounds the time that attempts waste.
const BUDGET_FACTOR: u32 = 4;

/// The time and gas of the outer machine's instructions so far.
#[derive(Clone, Copy, Default)]
pub struct Usage {
    pub time: Duration,
    pub gas: u64,
}

impl Usage {
    /// Returns whether this run has lost more than `baseline.time` against the rate of `baseline`.
    fn is_behind(self, baseline: Self) -> bool {
        let gas_ratio = self.gas as f64 / baseline.gas.max(1) as f64;
        self.time.as_secs_f64() > baseline.time.as_secs_f64() * (1.0 + gas_ratio)
    }
}

/// Runs `interpreted` for `budget`, and then the same program from its start on the recompiler.
/// If that is slower or fails, `interpreted` continues.
pub fn run_tiered<'a>(
    mut interpreted: Host<'a>,
    start_recompiled: impl Fn() -> Result<Option<Host<'a>>, RefineFailure>,
    mut budget: Duration,
    deadline: &mut Deadline<'_>,
) -> Result<ItemOutput, RefineFailure> {
    loop {
        if let Some(output) = interpreted.run_until(deadline, |usage| usage.time > budget)? {
            return Ok(output);
        }
        let baseline = interpreted.usage;
        let attempt = start_recompiled().and_then(|host| match host {
            Some(mut host) => host.run_until(deadline, |usage| usage.is_behind(baseline)),
            None => Ok(None),
        });
        match attempt {
            Ok(Some(output)) => return Ok(output),
            Ok(None) => {}
            Err(RefineFailure(error)) => tracing::warn!(error, "the recompiled PVM program failed"),
        }
        budget = baseline.time * BUDGET_FACTOR;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn run_is_behind_once_it_has_lost_the_time_of_the_baseline() {
        let to_usage = |(ms, gas)| Usage { time: Duration::from_millis(ms), gas };
        let usages = [(99, 0), (101, 0), (399, 3_000), (401, 3_000)].map(to_usage);
        let results = usages.map(|usage| usage.is_behind(to_usage((100, 1_000))));
        assert_eq!(results, [false, true, false, true]);
    }
}
