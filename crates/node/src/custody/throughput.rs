//! Counts the shards that repair restores.

use std::{collections::VecDeque, time::Duration};

use tokio::time::Instant;

/// The rates are those of the commits of this period.
const RATE_PERIOD: Duration = Duration::from_secs(60);
/// One commit alone is no rate, so a shorter series counts as lasting this long.
const MIN_RATE_PERIOD: Duration = Duration::from_secs(5);

/// A number of shards, and their length.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Amount {
    pub shard_count: u64,
    pub len: u64,
}

impl Amount {
    pub fn add(&mut self, other: Self) {
        self.shard_count += other.shard_count;
        self.len += other.len;
    }
}

#[derive(Default)]
pub struct Throughput {
    pub restored: Amount,
    /// The time of each recent commit, with `restored` before it.
    commits: VecDeque<(Instant, Amount)>,
}

impl Throughput {
    pub fn record_commit(&mut self, now: Instant, amount: Amount) {
        self.commits.drain(..self.count_expired(now));
        self.commits.push_back((now, self.restored));
        self.restored.add(amount);
    }

    /// Returns what is restored during `duration` at the recent rate.
    pub fn get_rate(&self, now: Instant, duration: Duration) -> Amount {
        let Some(&(start, earlier)) = self.commits.get(self.count_expired(now)) else {
            return Amount::default();
        };
        let factor = duration.div_duration_f64(MIN_RATE_PERIOD.max(now - start));
        let scale = |value: u64| (value as f64 * factor).ceil() as u64;
        Amount {
            shard_count: scale(self.restored.shard_count - earlier.shard_count),
            len: scale(self.restored.len - earlier.len),
        }
    }

    fn count_expired(&self, now: Instant) -> usize {
        self.commits.partition_point(|&(time, _)| now - time > RATE_PERIOD)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rate_follows_the_commits_of_the_last_minute() {
        let (start, mut throughput) = (Instant::now(), Throughput::default());
        let get_time = |seconds| start + Duration::from_secs(seconds);
        for seconds in 0..200 {
            let shard_count = if seconds < 100 { 50 } else { 2 };
            throughput.record_commit(get_time(seconds), Amount { shard_count, len: 1_000 });
        }
        let expected = Amount { shard_count: 120, len: 60_000 };
        assert_eq!(throughput.get_rate(get_time(200), RATE_PERIOD), expected);
        assert_eq!(throughput.get_rate(get_time(260), RATE_PERIOD), Amount::default());
    }
}
