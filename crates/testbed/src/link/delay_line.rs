//! Batches of datagrams that wait for their delivery time.

use std::{
    collections::BTreeMap,
    pin::Pin,
    task::{Context, Poll, Waker},
    time::Duration,
};

use tokio::time::{Instant, Sleep, sleep_until};

/// Tokio's timers fire 0 to 2 ms late. Releasing this much early centres the error on zero, and
/// lets a batch that meets an idle link pass without a copy or a timer.
pub(super) const TIMER_LATENESS: Duration = Duration::from_millis(1);
/// Bounds memory when a long delay meets a link without a rate cap.
const MAX_HELD_BYTES: usize = 256 << 20;

/// Returns whether a batch that is due at `due_at` may be released now.
pub(super) fn is_due(due_at: Instant, now: Instant) -> bool {
    due_at <= now + TIMER_LATENESS
}

/// Batches with headers of type `T`, ordered by due time and then by arrival.
#[derive(Debug)]
pub(super) struct DelayLine<T> {
    batches: BTreeMap<(Instant, u64), (T, Vec<u8>)>,
    pushed_count: u64,
    held_bytes: usize,
    timer: Pin<Box<Sleep>>,
    /// The task that waits in [`Self::poll_pop`].
    waker: Option<Waker>,
}

impl<T> DelayLine<T> {
    pub fn new(now: Instant) -> Self {
        let timer = Box::pin(sleep_until(now));
        Self { batches: BTreeMap::new(), pushed_count: 0, held_bytes: 0, timer, waker: None }
    }

    /// Returns whether a batch that is due at `due_at` can skip the line without reordering.
    pub fn can_bypass(&self, due_at: Instant, now: Instant) -> bool {
        is_due(due_at, now) && self.get_first_due_time().is_none_or(|first| first > due_at)
    }

    /// Holds a copy of `contents` until `due_at`, or drops it if the line is full.
    pub fn push(&mut self, due_at: Instant, header: T, contents: &[u8]) {
        if self.held_bytes + contents.len() > MAX_HELD_BYTES {
            return;
        }
        if self.get_first_due_time().is_none_or(|first| due_at < first) {
            self.wake();
        }
        self.held_bytes += contents.len();
        self.pushed_count += 1;
        self.batches.insert((due_at, self.pushed_count), (header, contents.to_vec()));
    }

    /// Removes the first batch once it is due.
    pub fn poll_pop(&mut self, context: &mut Context, now: Instant) -> Poll<(T, Vec<u8>)> {
        if let Some(entry) = self.batches.first_entry() {
            let due_at = entry.key().0;
            if is_due(due_at, now) || poll_timer(&mut self.timer, due_at, context).is_ready() {
                self.held_bytes -= entry.get().1.len();
                return Poll::Ready(entry.remove());
            }
        }
        self.waker = Some(context.waker().clone());
        Poll::Pending
    }

    /// Wakes the task that waits in [`Self::poll_pop`].
    pub fn wake(&mut self) {
        if let Some(waker) = self.waker.take() {
            waker.wake();
        }
    }

    /// Keeps [`Self::push`] from waking a caller that is about to poll anyway.
    pub fn clear_waker(&mut self) {
        self.waker = None;
    }

    fn get_first_due_time(&self) -> Option<Instant> {
        self.batches.first_key_value().map(|((due_at, _), _)| *due_at)
    }
}

fn poll_timer(timer: &mut Pin<Box<Sleep>>, due_at: Instant, context: &mut Context) -> Poll<()> {
    let deadline = due_at - TIMER_LATENESS;
    if timer.deadline() != deadline {
        timer.as_mut().reset(deadline);
    }
    timer.as_mut().poll(context)
}
