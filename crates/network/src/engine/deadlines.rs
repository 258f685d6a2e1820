//! The next deadline of each connection.

use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

use coreguard_runtime::advance_deadline;

use super::ConnectionKey;

/// How long a deferrable deadline waits for a wake-up that has another cause. It exceeds what
/// [`advance_deadline`] subtracts.
const MAX_DEFERRAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Deadline {
    pub due_at: Instant,
    pub is_deferrable: bool,
}

impl Deadline {
    /// Returns when the driver must wake for this deadline.
    pub fn get_wake_time(&self) -> Instant {
        if self.is_deferrable { self.due_at + MAX_DEFERRAL } else { self.due_at }
    }
}

/// Two queues, indexed by [`Deadline::is_deferrable`].
#[derive(Default)]
pub(super) struct Deadlines([BTreeSet<(Instant, ConnectionKey)>; 2]);

impl Deadlines {
    /// Replaces the `entry` of the connection `key` with `deadline`.
    pub fn replace_entry(
        &mut self,
        key: ConnectionKey,
        entry: &mut Option<Deadline>,
        deadline: Option<Deadline>,
    ) {
        if *entry == deadline {
            return;
        }
        if let Some(previous) = std::mem::replace(entry, deadline) {
            self.0[usize::from(previous.is_deferrable)].remove(&(previous.due_at, key));
        }
        if let Some(deadline) = deadline {
            self.0[usize::from(deadline.is_deferrable)].insert((deadline.due_at, key));
        }
    }

    pub fn find_due_connection(&self, now: Instant) -> Option<ConnectionKey> {
        let (due_at, key) = self.0.iter().filter_map(BTreeSet::first).min()?;
        (*due_at <= now).then_some(*key)
    }

    pub fn get_wake_time(&self) -> Option<Instant> {
        let get_first_wake_time = |is_deferrable| {
            let &(due_at, _) = self.0[usize::from(is_deferrable)].first()?;
            let wake_time = Deadline { due_at, is_deferrable }.get_wake_time();
            Some(if is_deferrable { advance_deadline(wake_time.into()).into() } else { wake_time })
        };
        [false, true].into_iter().filter_map(get_first_wake_time).min()
    }
}
