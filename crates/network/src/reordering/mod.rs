//! Restores the order of a connection's packets before quinn processes them.
//!
//! quinn discards a packet that is over 128 numbers late, which is 3 ms at 500 Mbit/s, and its
//! sender declares a packet lost once it is 3 numbers late. Packets that follow a gap therefore
//! wait for it to be filled. The timeout follows the reordering that the connection has observed,
//! so it is zero on a path that only loses packets. See `journal/reordering.md`.

mod filter;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque, btree_map::Entry},
    ops::Range,
    time::{Duration, Instant},
};

pub(crate) use filter::PacketFilter;

/// Twice the granularity of timers.
const MIN_TIMEOUT: Duration = Duration::from_millis(2);
/// Also bounds memory: all buffers together hold at most what the endpoint receives in this time.
const MAX_TIMEOUT: Duration = Duration::from_millis(50);
/// The timeout as a multiple of the longest time that a gap took to be filled.
const TIMEOUT_FACTOR: u32 = 2;
/// The timeout returns to zero after this long without reordering of a similar extent.
const TIMEOUT_LIFETIME: Duration = Duration::from_secs(60);
const MAX_SKIPPED_GAPS: usize = 64;

/// The datagrams of one connection that wait for a packet with a lower number.
pub(crate) struct ReorderBuffer<T> {
    filter: PacketFilter,
    /// The successor of the highest packet number that was passed to quinn.
    next_number: u64,
    /// Datagrams and their arrival times, by packet number.
    datagrams: BTreeMap<u64, (Instant, T)>,
    /// The keys of `datagrams`, by arrival time.
    arrivals: BTreeSet<(Instant, u64)>,
    /// The latest gaps that timed out, and when each appeared.
    skipped_gaps: VecDeque<(Range<u64>, Instant)>,
    timeout: Duration,
    timeout_expires_at: Instant,
}

impl<T> ReorderBuffer<T> {
    pub fn new(filter: PacketFilter, now: Instant) -> Self {
        Self {
            filter,
            next_number: 0,
            datagrams: BTreeMap::new(),
            arrivals: BTreeSet::new(),
            skipped_gaps: VecDeque::new(),
            timeout: Duration::ZERO,
            timeout_expires_at: now,
        }
    }

    /// Calls `process_datagram`, which passes a datagram to quinn, and returns `true`. If its packet
    /// must wait, quinn ignores it; the result of `copy_datagram` is buffered and `false` returned.
    pub fn filter_datagram(
        &mut self,
        process_datagram: impl FnOnce(),
        copy_datagram: impl FnOnce() -> T,
        now: Instant,
    ) -> bool {
        let max_number = self.get_max_number(now);
        match self.filter.apply_limit(max_number, process_datagram) {
            Some(number) if number > max_number => {
                if let Entry::Vacant(entry) = self.datagrams.entry(number) {
                    entry.insert((now, copy_datagram()));
                    self.arrivals.insert((now, number));
                }
                return false;
            }
            Some(number) => self.record_processed(number, now),
            None => {}
        }
        true
    }

    /// Returns when the first gap times out.
    pub fn get_deadline(&self) -> Option<Instant> {
        Some(self.get_first_arrival()? + self.timeout)
    }

    /// Removes the first datagram, if the gap before it was filled or has timed out.
    pub fn pop_datagram(&mut self, now: Instant) -> Option<T> {
        let first_arrival = self.get_first_arrival()?;
        let entry = self.datagrams.first_entry()?;
        if *entry.key() > self.next_number && now < first_arrival + self.timeout {
            return None;
        }
        let (number, (arrived_at, datagram)) = entry.remove_entry();
        self.arrivals.remove(&(arrived_at, number));
        self.advance_number(number, first_arrival);
        Some(datagram)
    }

    fn get_first_arrival(&self) -> Option<Instant> {
        self.arrivals.first().map(|(arrived_at, _)| *arrived_at)
    }

    fn get_max_number(&self, now: Instant) -> u64 {
        if now < self.timeout_expires_at { self.next_number } else { u64::MAX }
    }

    fn record_processed(&mut self, number: u64, now: Instant) {
        let gap_appeared_at = if number == self.next_number {
            self.get_first_arrival()
        } else {
            self.skipped_gaps.iter().find(|(gap, _)| gap.contains(&number)).map(|(_, at)| *at)
        };
        if let Some(appeared_at) = gap_appeared_at {
            self.update_timeout(now - appeared_at, now);
        }
        self.advance_number(number, now);
    }

    fn advance_number(&mut self, number: u64, gap_appeared_at: Instant) {
        if number > self.next_number {
            if self.skipped_gaps.len() == MAX_SKIPPED_GAPS {
                self.skipped_gaps.pop_front();
            }
            self.skipped_gaps.push_back((self.next_number..number, gap_appeared_at));
        }
        self.next_number = self.next_number.max(number + 1);
    }

    fn update_timeout(&mut self, gap_duration: Duration, now: Instant) {
        let timeout = (gap_duration * TIMEOUT_FACTOR).clamp(MIN_TIMEOUT, MAX_TIMEOUT);
        if timeout > self.timeout || now >= self.timeout_expires_at {
            self.timeout = timeout;
        }
        if timeout >= self.timeout / 2 {
            self.timeout_expires_at = now + TIMEOUT_LIFETIME;
        }
    }
}
