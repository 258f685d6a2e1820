//! When stand-ins push shards and how fast they assure, both copied from the real validators.
//!
//! Constants would hide the cost of a change: a node that holds back other cores' shards while it
//! refines would gain from that, and never wait for assurers that do the same.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use coreguard_protocol::ValIndex;
use futures::{FutureExt, channel::oneshot, future::Shared};
use parking_lot::Mutex;
use rand::{Rng, seq::IteratorRandom};
use tokio::time::{Instant, sleep_until};

use crate::timebase::Timestamp;

/// Arrivals are drawn from this many of a class's most recent real packages.
const REPLAYED_PACKAGE_COUNT: usize = 3;
/// Reply times are drawn from this many of the most recent pushes to real validators.
const REPLAYED_PUSH_COUNT: usize = 32;

/// When the parts of one push arrived, in microseconds after its package's due time plus `refine_ms`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Arrival {
    /// The bundle shard and the segment shards, if they came before the guarantee.
    pub early_us: Option<[i64; 2]>,
    pub end_us: i64,
}

/// The pushes of one package, by stand-in.
type Arrivals = BTreeMap<ValIndex, Vec<Arrival>>;

/// The class, due time and ID of a real package.
pub(super) type PackageKey = (usize, Timestamp, u32);

#[derive(Default)]
pub(super) struct Measurements {
    arrivals: Mutex<BTreeMap<PackageKey, Arrivals>>,
    /// Newest push first, each with the time at which an immediate reply would arrive. Some are
    /// still unanswered.
    reply_times: Mutex<VecDeque<(Instant, Shared<oneshot::Receiver<Duration>>)>>,
}

impl Measurements {
    /// Records that a push of the real `package` reached `assurer`.
    pub fn record_arrival(&self, package: PackageKey, assurer: ValIndex, arrival: Arrival) {
        let mut arrivals = self.arrivals.lock();
        arrivals.entry(package).or_default().entry(assurer).or_default().push(arrival);
    }

    /// Returns the arrivals at one stand-in, duplicates included, of a recent real package of
    /// `class` that was due before `due_limit`.
    pub fn draw_arrivals(
        &self,
        class: usize,
        due_limit: Timestamp,
        rng: &mut impl Rng,
    ) -> Option<Vec<Arrival>> {
        let arrivals = self.arrivals.lock();
        let recent = arrivals.range((class, 0, 0)..(class, due_limit, 0)).rev();
        let (_, package) = recent.take(REPLAYED_PACKAGE_COUNT).choose(rng)?;
        package.values().choose(rng).cloned()
    }

    /// Returns the share of the real `packages` that were scattered, or 1 if there are none.
    pub fn get_scattered_share(&self, packages: &[PackageKey]) -> f64 {
        let arrivals = self.arrivals.lock();
        let lost_count = packages.iter().filter(|key| !arrivals.contains_key(key)).count();
        1.0 - lost_count as f64 / packages.len().max(1) as f64
    }

    /// Registers a push to a real validator that starts now. Its reply time, less `round_trip_time`,
    /// goes to the result.
    pub fn register_push(&self, round_trip_time: Duration) -> oneshot::Sender<Duration> {
        let ((sender, receiver), now) = (oneshot::channel(), Instant::now());
        let mut reply_times = self.reply_times.lock();
        reply_times.push_front((now + round_trip_time, receiver.shared()));
        let in_transit_count = reply_times.iter().filter(|(due_time, _)| *due_time > now).count();
        reply_times.truncate(in_transit_count + REPLAYED_PUSH_COUNT);
        sender
    }

    /// Waits, from `arrival`, as long as a real validator takes for a push of about the same time.
    ///
    /// It copies only a push that started a round trip before `arrival`. The reply time of a later
    /// one would become known after the wait has to end.
    pub async fn wait_for_reply_time(&self, arrival: Instant) {
        let push = (self.reply_times.lock().iter())
            .filter(|(due_time, _)| *due_time <= arrival)
            .choose(&mut rand::rng())
            .map(|(_, push)| push.clone());
        if let Some(push) = push
            && let Ok(reply_time) = push.await
        {
            sleep_until(arrival + reply_time).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn arrivals_come_from_the_same_class_before_the_limit_and_keep_duplicates() {
        let (measurements, rng) = (Measurements::default(), &mut rand::rng());
        let to_arrival = |end_us| Arrival { early_us: None, end_us };
        for (class, due_time, end_us) in [(0, 10, 1), (1, 10, 2), (1, 10, 3), (1, 20, 4)] {
            // Two packages that are due together are not duplicates of each other.
            for id in 0..2 {
                measurements.record_arrival((class, due_time, id), 7, to_arrival(end_us));
            }
        }
        assert_eq!(measurements.draw_arrivals(1, 20, rng), Some([2, 3].map(to_arrival).into()));
        assert_eq!(measurements.draw_arrivals(1, 10, rng), None);
    }

    #[test]
    fn package_without_an_arrival_is_not_scattered() {
        let measurements = Measurements::default();
        let packages = [0, 1, 2, 3].map(|id| (0, 10, id));
        measurements.record_arrival(packages[0], 7, Arrival { early_us: None, end_us: 0 });
        assert_eq!(measurements.get_scattered_share(&packages), 0.25);
        assert_eq!(measurements.get_scattered_share(&[]), 1.0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_reply_waits_for_a_real_validator_that_has_not_answered_yet() {
        let (measurements, arrival) = (Measurements::default(), Instant::now());
        let sender = measurements.register_push(Duration::ZERO);
        let answer_push = async {
            tokio::time::sleep(SECOND).await;
            sender.send(SECOND * 2).unwrap();
        };
        tokio::join!(measurements.wait_for_reply_time(arrival), answer_push);
        assert_eq!(arrival.elapsed(), SECOND * 2);
    }

    #[tokio::test(start_paused = true)]
    async fn a_reply_does_not_wait_for_the_round_trip_of_a_later_push() {
        let (measurements, reply_time) = (Measurements::default(), SECOND / 10);
        measurements.register_push(Duration::ZERO).send(reply_time).unwrap();
        let _in_transit =
            [(); 2 * REPLAYED_PUSH_COUNT].map(|()| measurements.register_push(SECOND));
        let arrival = Instant::now();
        tokio::time::timeout(SECOND, measurements.wait_for_reply_time(arrival)).await.unwrap();
        assert_eq!(arrival.elapsed(), reply_time);
    }
}
