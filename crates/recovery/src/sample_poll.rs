//! A validator's poll of a random sample of its peers for the reports of package hashes (CE 205).
//!
//! The sample's size does not follow the network's. It grows only to make up for validators that are
//! unreachable, or that stay silent after the others have answered. See `journal/imports-by-hash.md`.

use std::{collections::BTreeSet, time::Duration};

use coreguard_network::{CallOutcome, TrafficClass};
use coreguard_protocol::{
    codec::{self, Encode},
    messages::{GuaranteeKey, GuaranteeLookup, ListPosition, kind},
};
use coreguard_request::gather::{Collector, Failure, Policy};
use futures::{FutureExt, future::BoxFuture};
use rand::seq::SliceRandom;
use tokio::time::{Instant, timeout_at};

use crate::{
    Error, Recovery,
    gather::get_round_trip_percentile,
    lookup::{LOOKUP_LEN, Lookups, ROUND_TRIP_PERCENTILE, ReplyClock},
    peers::Holder,
    sample::{SAMPLE_SIZES, count_required_answers},
    search::Search,
};

/// A sample tolerates this many slow validators besides those that are expected to be silent.
const MIN_SPARE_COUNT: usize = 2;
/// No validator counts as silent before this time and two round trips have passed.
const MIN_SILENCE_TIMEOUT: Duration = Duration::from_millis(300);

/// Up to one overdue call in this many is repeated on a stream at once.
const MAX_LOSS_DIVISOR: usize = 8;

struct SamplePoll<'a> {
    recovery: &'a Recovery,
    searches: &'a mut [Search],
    class: TrafficClass,
    sample: &'a [Holder],
    /// The members of `sample` that have answered for every package hash.
    answer_count: usize,
    required_count: usize,
    min_settle_time: Instant,
    clock: ReplyClock,
}

impl Recovery {
    /// Corroborates the package hashes of `searches`, unless that takes a request to all `holders`.
    /// Fails if the sample has not answered by `deadline`, since more requests would not help.
    pub(crate) async fn poll_sample(
        &self,
        searches: &mut [Search],
        mut holders: Vec<Holder>,
        class: TrafficClass,
        deadline: Instant,
    ) -> Result<(), Error> {
        holders.shuffle(&mut self.inner.state.lock().rng);
        let is_unreachable =
            |holder: &&Holder| self.inner.endpoint.get_peer_state(&holder.id).is_unreachable;
        let mut silent_fraction = 0.0;
        for sample in SAMPLE_SIZES.iter().filter_map(|&size| holders.get(..size)) {
            let expected_silent_count = (sample.iter().filter(is_unreachable).count())
                .max((silent_fraction * sample.len() as f64) as usize);
            let Some(required_count) = count_required_answers(self.parameters(), sample.len())
                .filter(|count| count + expected_silent_count + MIN_SPARE_COUNT <= sample.len())
            else {
                continue;
            };
            if silent_fraction == 0.0 {
                self.call_sample(searches, sample, required_count, class, deadline).await;
            }
            let mut unanswered = sample.to_vec();
            unanswered.retain(|holder| !list_unanswered_keys(searches, holder).is_empty());
            let mut poll = SamplePoll {
                recovery: self,
                searches,
                class,
                sample,
                answer_count: sample.len() - unanswered.len(),
                required_count,
                min_settle_time: get_min_settle_time(sample),
                clock: ReplyClock::start(),
            };
            let (request_count, reply_len) = (unanswered.len(), poll.searches.len() * LOOKUP_LEN);
            let candidates = self.plan(unanswered, Policy::Staggered, request_count, reply_len);
            self.gather(candidates, &mut poll, deadline).await;
            silent_fraction = 1.0 - poll.answer_count as f64 / sample.len() as f64;
            if poll.get_deficit() == 0 {
                searches
                    .iter_mut()
                    .for_each(|each| each.is_corroborated |= each.needs_honest_holder());
                break;
            }
            if Instant::now() >= deadline {
                let is_unsynced = searches.iter().any(|search| search.has_unsynced_reply);
                return Err(if is_unsynced { Error::NotSynced } else { Error::Unreachable });
            }
        }
        Ok(())
    }

    /// Asks `sample` by calls whether it has any other report than the one that is known for each hash.
    /// A call costs half the datagrams of a stream, and no task or thread. It returns once
    /// `required_count` have said no, or the others need streams.
    async fn call_sample(
        &self,
        searches: &mut [Search],
        sample: &[Holder],
        required_count: usize,
        class: TrafficClass,
        deadline: Instant,
    ) {
        let mut request = Vec::new();
        for search in searches.iter().filter(|search| search.needs_honest_holder()) {
            let [known] = &search.guarantees[..] else { return };
            (search.key, ListPosition::from(known)).encode_to(&mut request);
        }
        let (mut calls, messages) =
            (self.inner.endpoint.create_call_set(kind::FIND_GUARANTEES), [request.into()]);
        let is_sent = |&tag: &u16| calls.send(tag, &sample[usize::from(tag)].id, class, &messages);
        let mut pending = BTreeSet::from_iter((0..sample.len() as u16).filter(is_sent));
        self.update_stats(|stats| stats.request_count += pending.len() as u64);
        let (mut timely, mut answer_count) = (pending.clone(), 0);
        let (mut clock, min_settle_time) = (ReplyClock::start(), get_min_settle_time(sample));
        while (answer_count + 1..=answer_count + pending.len()).contains(&required_count) {
            // A few overdue calls are lost. Many mean that the network is slow.
            if timely.is_empty() && MAX_LOSS_DIVISOR * pending.len() <= sample.len() {
                return;
            }
            let settle_time =
                clock.get_silence_time().max(min_settle_time) + self.get_load_allowance();
            let Ok(outcomes) = timeout_at(settle_time.min(deadline), calls.receive()).await else {
                return;
            };
            for (tag, outcome) in outcomes {
                timely.remove(&tag);
                if outcome != CallOutcome::Overdue
                    && pending.remove(&tag)
                    && let CallOutcome::Reply(reply) = outcome
                    && matches!(codec::decode(&reply), Ok(GuaranteeLookup::Unknown))
                {
                    for search in searches.iter_mut().filter(|each| each.needs_honest_holder()) {
                        search.responders.insert(sample[usize::from(tag)].validator);
                    }
                    answer_count += 1;
                    clock.record_reply();
                }
            }
        }
    }
}

/// Returns the earliest time at which a member of `sample` that is asked now counts as silent.
fn get_min_settle_time(sample: &[Holder]) -> Instant {
    let round_trip = get_round_trip_percentile(sample, ROUND_TRIP_PERCENTILE);
    Instant::now() + MIN_SILENCE_TIMEOUT + 2 * round_trip
}

/// Returns the package hashes for which `holder` has not answered, each with its index in `searches`.
fn list_unanswered_keys(searches: &[Search], holder: &Holder) -> Vec<(usize, GuaranteeKey)> {
    let unanswered = searches.iter().enumerate().filter(|(_, search)| {
        search.needs_honest_holder() && !search.responders.contains(&holder.validator)
    });
    unanswered.map(|(index, search)| (index, search.key)).collect()
}

impl<'a> Collector<Holder> for SamplePoll<'a> {
    type Reply = Lookups;
    type Request = BoxFuture<'a, Result<Lookups, Failure>>;

    fn get_deficit(&self) -> usize {
        self.required_count.saturating_sub(self.answer_count)
    }

    /// At most a third of the validators is faulty, so a silent half means that the network is slow.
    fn get_settle_time(&self) -> Option<Instant> {
        (2 * self.answer_count >= self.sample.len()).then(|| {
            self.clock.get_silence_time().max(self.min_settle_time)
                + self.recovery.get_load_allowance()
        })
    }

    fn start_request(&mut self, holder: Holder) -> Self::Request {
        let keys = list_unanswered_keys(self.searches, &holder);
        self.recovery.request_lookups(holder.to_peer(), keys, self.class).boxed()
    }

    async fn add_reply(&mut self, holder: Holder, lookups: Lookups) -> Result<(), Failure> {
        self.recovery.add_lookups(self.searches, holder.validator, lookups).await?;
        if !list_unanswered_keys(self.searches, &holder).is_empty() {
            return Err(Failure::UNANSWERED);
        }
        self.answer_count += 1;
        self.clock.record_reply();
        Ok(())
    }
}
