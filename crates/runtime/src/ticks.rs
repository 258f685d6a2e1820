//! Common times for the timers that need no precision.
//!
//! A validator has dozens of periodic tasks. A timer of its own costs each of them two wake-ups of
//! the executor, because Tokio first wakes to move it to the lowest level of its timer wheel. A
//! *tick* is one wake-up for all of them. See `journal/wake-ups.md`.

use std::{sync::OnceLock, time::Duration};

use tokio::time::{Instant, Sleep, sleep_until};

/// The time that the lowest level of Tokio's timer wheel covers. A timer at a multiple of it costs
/// one wake-up.
const WHEEL_PERIOD: Duration = Duration::from_millis(64);
const TICK_INTERVAL: Duration = WHEEL_PERIOD.saturating_mul(6);
/// Tokio rounds a deadline up to a whole millisecond from the creation of its runtime.
const ROUNDING_MARGIN: Duration = Duration::from_micros(500);

static FIRST_TICK: OnceLock<Instant> = OnceLock::new();

/// Aligns the ticks with the timer wheel of the runtime that has just been built.
pub(crate) fn start_ticks() {
    let now = Instant::now();
    FIRST_TICK.get_or_init(|| now.checked_sub(ROUNDING_MARGIN).unwrap_or(now));
}

/// Sleeps until [`get_approximate_deadline`].
pub fn sleep_approximately(duration: Duration) -> Sleep {
    sleep_until(get_approximate_deadline(duration))
}

/// Returns the tick that is within 192 ms of the time `duration` from now. The result is exact if
/// `duration` is below 384 ms, or if the process has not called [`crate::build_executor`].
pub fn get_approximate_deadline(duration: Duration) -> Instant {
    let deadline = Instant::now() + duration;
    match FIRST_TICK.get() {
        Some(&first_tick) if duration >= TICK_INTERVAL => find_nearest_tick(first_tick, deadline),
        _ => deadline,
    }
}

/// Returns a time less than 64 ms before `deadline` at which a timer costs only one wake-up.
pub fn advance_deadline(deadline: Instant) -> Instant {
    FIRST_TICK.get().map_or(deadline, |&first_tick| round_down(deadline, first_tick, WHEEL_PERIOD))
}

fn find_nearest_tick(first_tick: Instant, deadline: Instant) -> Instant {
    round_down(deadline + TICK_INTERVAL / 2, first_tick, TICK_INTERVAL)
}

fn round_down(time: Instant, origin: Instant, period: Duration) -> Instant {
    time - Duration::from_nanos_u128((time - origin).as_nanos() % period.as_nanos())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn deadline_moves_to_the_nearest_tick() {
        let first_tick = Instant::now();
        let ticks_ms = [384, 575, 576, 1_500, 6_000].map(|deadline_ms| {
            let deadline = first_tick + Duration::from_millis(deadline_ms);
            (find_nearest_tick(first_tick, deadline) - first_tick).as_millis()
        });
        assert_eq!(ticks_ms, [384, 384, 768, 1_536, 6_144]);
    }
}
