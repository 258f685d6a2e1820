//! Flow control for transfers that share a link. `journal/flow-control.md` has the reasons.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    time::Duration,
};

use tokio::{sync::watch, time::Instant};

/// The delivered rate is measured over this time. It spans several progress messages.
const RATE_INTERVAL: Duration = Duration::from_secs(1);
/// The bytes in flight, as a multiple of those delivered in [`RATE_INTERVAL`]. Above 1, the window grows
/// until the link is full.
const WINDOW_GAIN: usize = 2;
/// Short transfers need no measurement. This takes about a second at 1 Mbit/s.
const MIN_WINDOW_LEN: usize = 128 << 10;
/// A transfer may start once the older ones have at most the window divided by this left, which is what
/// arrives while their progress is reported. The link would otherwise idle between long transfers.
const OVERLAP_DIVISOR: usize = 3;
/// The link is congested once more than the window has been waiting for this long.
const MIN_BACKLOG_TIME: Duration = Duration::from_secs(2);
/// On a congested link, a new path can take this long to deliver anything.
pub const CONGESTION_TIMEOUT: Duration = Duration::from_secs(4);

/// Admits transfers oldest first, as far as the link delivers all of them in about two seconds.
///
/// The oldest unfinished transfer is always admitted, whatever its length. Clones share the window.
#[derive(Clone, Debug, Default)]
pub struct TransferWindow(watch::Sender<State>);

/// One transfer in a [`TransferWindow`], until it is dropped.
#[derive(Debug)]
pub struct Transfer {
    window: TransferWindow,
    id: u64,
}

#[derive(Debug, Default)]
struct State {
    /// By ID, so oldest first.
    transfers: BTreeMap<u64, Entry>,
    /// The time and length of the deliveries within [`CONGESTION_TIMEOUT`], oldest first.
    deliveries: VecDeque<(Instant, usize)>,
    /// From this delivery on, each has left more than the window waiting.
    backlog_start: Option<Instant>,
}

#[derive(Debug)]
struct Entry {
    remaining_len: usize,
    delivery_time: Option<Instant>,
    older_delivery_time: Option<Instant>,
    timeout_start: Instant,
}

impl TransferWindow {
    /// Queues a transfer of `len` bytes behind all others.
    pub fn add_transfer(&self, len: usize) -> Transfer {
        let mut id = 0;
        self.0.send_if_modified(|State { transfers, .. }| {
            id = transfers.last_key_value().map_or(0, |(id, _)| id + 1);
            let entry = Entry {
                remaining_len: len,
                delivery_time: None,
                older_delivery_time: None,
                timeout_start: Instant::now(),
            };
            transfers.insert(id, entry);
            false
        });
        Transfer { window: self.clone(), id }
    }

    /// Returns a future that ends once a transfer has advanced, restarted or ended after this call.
    pub fn watch_change(&self) -> impl Future<Output = ()> + use<> {
        let mut receiver = self.0.subscribe();
        async move { drop(receiver.changed().await) }
    }

    /// Returns whether an unfinished transfer has just advanced, or the link has a backlog. Other requests
    /// may then be waiting behind a transfer, so their delay is no evidence against a peer.
    pub fn is_link_busy(&self) -> bool {
        let state = self.0.borrow();
        state.get_backlog().is_some()
            || state.transfers.values().any(|entry| {
                entry.remaining_len > 0
                    && entry.delivery_time.is_some_and(|time| time.elapsed() < RATE_INTERVAL)
            })
    }

    /// Returns the delivered bytes per second while the link is congested: it advances, and has been
    /// unable to deliver the waiting bytes for a while.
    pub fn get_congested_rate(&self) -> Option<f64> {
        self.0.borrow().get_congested_rate()
    }
}

impl Transfer {
    /// Returns the window that the transfer is in.
    pub fn window(&self) -> &TransferWindow {
        &self.window
    }

    /// Returns whether the transfer may start, or start again. That ends if the delivered rate falls.
    pub fn is_admitted(&self) -> bool {
        let state = self.window.0.borrow();
        let own_len = state.transfers[&self.id].remaining_len;
        let older_len: usize =
            state.transfers.range(..self.id).map(|(_, entry)| entry.remaining_len).sum();
        let window_len = state.get_window_len();
        own_len == 0
            || older_len <= window_len / OVERLAP_DIVISOR
            || older_len + own_len <= window_len
    }

    /// Waits until the transfer [is admitted](Self::is_admitted).
    pub async fn wait_until_admitted(&self) {
        loop {
            let change = self.window.watch_change();
            if self.is_admitted() {
                return;
            }
            change.await;
        }
    }

    /// Sets the bytes that have not arrived. A decrease counts as delivered, and an increase is a restart.
    pub fn set_remaining_len(&self, remaining_len: usize) {
        self.window.0.send_if_modified(|state| {
            let (now, mut entries) = (Instant::now(), state.transfers.range_mut(self.id..));
            let (_, entry) = entries.next().expect("a transfer has an entry");
            let previous_len = std::mem::replace(&mut entry.remaining_len, remaining_len);
            if remaining_len < previous_len {
                entry.delivery_time = Some(now);
                for (_, newer) in entries {
                    (newer.older_delivery_time, newer.timeout_start) = (Some(now), now);
                }
                state.record_delivery(now, previous_len - remaining_len);
            } else if remaining_len > previous_len {
                entry.delivery_time = None;
            }
            remaining_len != previous_len
        });
    }

    /// Returns when an older transfer last advanced. Until then, this one may have waited behind it.
    pub fn get_older_delivery_time(&self) -> Option<Instant> {
        self.window.0.borrow().transfers[&self.id].older_delivery_time
    }

    /// Waits until `timeout` has passed since the transfer was added, and since an older one last
    /// advanced or ended. The wait in a queue that moves thus does not count.
    pub async fn wait_for_timeout(&self, timeout: Duration) {
        let get_elapsed = || self.window.0.borrow().transfers[&self.id].timeout_start.elapsed();
        while let Some(time) = timeout.checked_sub(get_elapsed()).filter(|time| !time.is_zero()) {
            tokio::time::sleep(time).await;
        }
    }
}

impl Drop for Transfer {
    fn drop(&mut self) {
        self.window.0.send_modify(|State { transfers, .. }| {
            transfers.remove(&self.id);
            let now = Instant::now();
            transfers.range_mut(self.id..).for_each(|(_, newer)| newer.timeout_start = now);
        });
    }
}

impl State {
    fn record_delivery(&mut self, now: Instant, len: usize) {
        let is_old = |(time, _): &mut (Instant, usize)| now - *time >= CONGESTION_TIMEOUT;
        while self.deliveries.pop_front_if(is_old).is_some() {}
        let backlog_start = self.backlog_start.filter(|_| !self.deliveries.is_empty());
        self.deliveries.push_back((now, len));
        let remaining_len: usize = self.transfers.values().map(|entry| entry.remaining_len).sum();
        self.backlog_start =
            (remaining_len > self.get_window_len()).then_some(backlog_start.unwrap_or(now));
    }

    /// Returns the first and the last delivery that have left a backlog, if the last is recent.
    fn get_backlog(&self) -> Option<Range<Instant>> {
        let &(last_time, _) = self.deliveries.back()?;
        Some(self.backlog_start?..last_time).filter(|_| last_time.elapsed() < CONGESTION_TIMEOUT)
    }

    fn get_congested_rate(&self) -> Option<f64> {
        let Range { start, end } = self.get_backlog()?;
        let interval = (end - start).min(CONGESTION_TIMEOUT);
        (interval >= MIN_BACKLOG_TIME)
            .then(|| self.sum_deliveries(end, interval) as f64 / interval.as_secs_f64())
    }

    /// Returns the bytes that were delivered in the `interval` before `end`.
    fn sum_deliveries(&self, end: Instant, interval: Duration) -> usize {
        let recent = self.deliveries.iter().filter(|&&(time, _)| end - time < interval);
        recent.map(|(_, len)| len).sum()
    }

    fn get_window_len(&self) -> usize {
        (WINDOW_GAIN * self.sum_deliveries(Instant::now(), RATE_INTERVAL)).max(MIN_WINDOW_LEN)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    const LEN: usize = 1_000_000;

    #[tokio::test(start_paused = true)]
    async fn window_follows_the_delivered_rate_and_always_admits_the_oldest() {
        let window = TransferWindow::default();
        let transfers = [LEN; 4].map(|len| window.add_transfer(len));
        let list_admitted = || transfers.each_ref().map(Transfer::is_admitted);
        assert_eq!(list_admitted(), [true, false, false, false]);
        transfers[0].set_remaining_len(LEN / 2);
        assert_eq!((list_admitted(), window.is_link_busy()), ([true, false, false, false], true));
        transfers[0].set_remaining_len(0);
        assert_eq!((list_admitted(), window.is_link_busy()), ([true, true, true, false], true));
        sleep(RATE_INTERVAL).await;
        assert_eq!(list_admitted(), [true, true, false, false]);
        transfers[0].set_remaining_len(LEN);
        assert_eq!(list_admitted(), [true, false, false, false]);
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_lasting_backlog_that_advances_is_congestion() {
        let window = TransferWindow::default();
        let get_state = || (window.is_link_busy(), window.get_congested_rate());
        window.add_transfer(LEN).set_remaining_len(0);
        assert_eq!(get_state(), (false, None));
        let transfer = window.add_transfer(10 * LEN);
        for (remaining_count, rate) in [(9, None), (8, None), (7, Some(LEN as f64))] {
            sleep(RATE_INTERVAL).await;
            transfer.set_remaining_len(remaining_count * LEN);
            assert_eq!(get_state(), (true, rate));
        }
        sleep(CONGESTION_TIMEOUT).await;
        assert_eq!(get_state(), (false, None));
        transfer.set_remaining_len(6 * LEN);
        assert_eq!(get_state(), (true, None));
        transfer.set_remaining_len(0);
        assert_eq!(get_state(), (false, None));
    }

    #[tokio::test(start_paused = true)]
    async fn only_progress_of_an_older_transfer_postpones_the_timeout() {
        let (window, start, step) =
            (TransferWindow::default(), Instant::now(), Duration::from_secs(4));
        let [older, transfer, newer] = [LEN; 3].map(|len| window.add_transfer(len));
        let make_progress = async {
            sleep(step).await;
            older.set_remaining_len(0);
            sleep(step).await;
            drop(older);
            sleep(step).await;
            transfer.set_remaining_len(0);
            newer.set_remaining_len(0);
        };
        let wait = async {
            transfer.wait_for_timeout(Duration::from_secs(5)).await;
            start.elapsed()
        };
        assert_eq!(tokio::join!(biased; make_progress, wait).1, Duration::from_secs(13));
    }
}
