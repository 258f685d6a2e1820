//! Enforces `repair_mbit`. The downloads for this validator and those for its peers share it equally,
//! and each gets what the other leaves.

use std::time::Duration;

use coreguard_network::get_transfer_time;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// A download may start this much before the earlier ones are paid for, so that late timers cost no rate.
const BURST: Duration = Duration::from_millis(10);
/// A waiter notices a refund within this time.
const MAX_SLEEP_DURATION: Duration = Duration::from_millis(250);

/// For whom a download is.
#[derive(Clone, Copy)]
pub enum Beneficiary {
    Own,
    Peers,
}

pub struct Bandwidth {
    rate_mbit: u32,
    debts: Mutex<Debts>,
    /// Each beneficiary's downloads start in order of arrival.
    queues: [tokio::sync::Mutex<()>; 2],
}

/// The time that each beneficiary's downloads so far still take at the full rate.
struct Debts {
    durations: [Duration; 2],
    update_time: Instant,
}

impl Bandwidth {
    pub fn new(rate_mbit: u32) -> Self {
        let debts = Debts { durations: Default::default(), update_time: Instant::now() };
        Self { rate_mbit, debts: Mutex::new(debts), queues: Default::default() }
    }

    /// Waits until the earlier downloads for `beneficiary` are paid for, and then counts `len` bytes.
    pub async fn acquire(&self, beneficiary: Beneficiary, len: usize) {
        let _first = self.queues[beneficiary as usize].lock().await;
        while let debt = self.update_debt(beneficiary, |debt| debt)
            && debt > BURST
        {
            // If the other beneficiary takes its half, the next iteration waits for the rest.
            sleep(MAX_SLEEP_DURATION.min(debt - BURST)).await;
        }
        self.charge(beneficiary, len);
    }

    /// Counts `len` bytes without waiting.
    pub fn charge(&self, beneficiary: Beneficiary, len: usize) {
        self.update_debt(beneficiary, |debt| debt + get_transfer_time(len, self.rate_mbit));
    }

    /// Subtracts `len` bytes that were counted but not downloaded.
    pub fn refund(&self, beneficiary: Beneficiary, len: usize) {
        let cost = get_transfer_time(len, self.rate_mbit);
        self.update_debt(beneficiary, |debt| debt.saturating_sub(cost));
    }

    /// Pays off the time since the last call, and returns the debt after `update`.
    fn update_debt(
        &self,
        beneficiary: Beneficiary,
        update: impl Fn(Duration) -> Duration,
    ) -> Duration {
        let (now, Debts { durations, update_time }) = (Instant::now(), &mut *self.debts.lock());
        let elapsed = now - std::mem::replace(update_time, now);
        let shared = (elapsed / 2).min(durations[0]).min(durations[1]);
        *durations = durations.map(|debt| debt.saturating_sub(elapsed - shared));
        let debt = &mut durations[beneficiary as usize];
        *debt = update(*debt);
        *debt
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::*;

    /// Returns the megabytes that start in 100 s at 8 Mbit/s, in downloads of `len` bytes.
    async fn count_megabytes(bandwidth: &Bandwidth, beneficiary: Beneficiary, len: usize) -> usize {
        let mut total_len = 0;
        let downloads = async {
            loop {
                bandwidth.acquire(beneficiary, len).await;
                total_len += len;
            }
        };
        let _ = timeout(Duration::from_millis(99_900), downloads).await;
        (total_len + 500_000) / 1_000_000
    }

    #[tokio::test(start_paused = true)]
    async fn one_beneficiary_gets_the_whole_rate_and_two_get_half_whatever_their_lengths() {
        assert_eq!(count_megabytes(&Bandwidth::new(8), Beneficiary::Own, 1_300).await, 100);
        let bandwidth = Bandwidth::new(8);
        let counts = tokio::join!(
            count_megabytes(&bandwidth, Beneficiary::Own, 1_300),
            count_megabytes(&bandwidth, Beneficiary::Peers, 10_000_000)
        );
        assert_eq!(counts, (50, 50));
    }
}
