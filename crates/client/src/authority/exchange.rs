//! Fetches the validators' final records, and offers them new ones (CE 209, 211, 226 and 233).

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use coreguard_ledger::Header;
use coreguard_protocol::{
    ChainView, EpochIndex, Public, Roster, Schedule, ValIndex, Validator, codec,
};
use coreguard_request::{Fanout, methods::OfferSchedule};
use coreguard_runtime::Clock;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::{
    sync::OnceCell,
    time::{Instant, sleep},
};

use crate::{Client, Error, client::REQUEST_TIMEOUT};

/// This many validators are asked for their heads, or for the records that they claim. With a third
/// faulty, all of them are once in 6,561 times.
const SAMPLE_SIZE: usize = 8;
/// The least time between two offers to a validator that has not made the records final.
const OFFER_INTERVAL: Duration = Duration::from_millis(500);
const HEAD_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The outcome of [`Client::exchange_records`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Exchange {
    /// Validator indices that have answered.
    pub answer_count: usize,
    /// Those among them that hold all of the client's records durably, as final ones.
    pub holder_count: usize,
}

/// A key that holds an index or is meant to, with each address that it may have.
struct Contact {
    index: ValIndex,
    /// Whether a final record names the key.
    is_scheduled: bool,
    entries: Vec<Validator>,
}

/// A validator that has answered.
pub(super) struct Answer {
    index: ValIndex,
    /// The entry with the address at which it answered.
    pub validator: Validator,
    /// Its clock's reading, and when that arrived.
    clock_reading: (Duration, Instant),
    is_scheduled: bool,
    end_epoch: EpochIndex,
}

/// Limits for how long validators that lack records prolong an offer.
struct OfferDeadline {
    holder_indices: BTreeSet<ValIndex>,
    /// The greatest end that a validator has reported, up to the offered one.
    end_epoch: EpochIndex,
    deadline: Instant,
}

/// Returns the median of what the clocks of `answers` read now, to within the duration of a request.
pub(super) fn get_median_time(answers: &[Answer]) -> Duration {
    let readings = answers.iter().map(|answer| answer.clock_reading);
    let mut times = Vec::from_iter(readings.map(|(time, instant)| time + instant.elapsed()));
    times.sort_unstable();
    times.get(times.len() / 2).copied().unwrap_or_default()
}

/// Returns the number of indices for which a scheduled key is among `answers`.
pub(super) fn count_indices<'a>(answers: impl IntoIterator<Item = &'a Answer>) -> usize {
    let scheduled = answers.into_iter().filter(|answer| answer.is_scheduled);
    BTreeSet::from_iter(scheduled.map(|answer| answer.index)).len()
}

impl Client {
    /// Fetches newer records from the current validators, and offers each the records that it lacks.
    /// If a quorum answers, it waits until those are final, or until the ledger counts as halted.
    pub async fn exchange_records(&self) -> Result<Exchange, Error> {
        let mut answers = self.pull_from_all(&[]).await;
        if answers.is_empty() {
            return Err(self.explain_silence());
        }
        let holder_count = self.offer_to_all(&self.schedule, &mut answers).await;
        Ok(Exchange { answer_count: count_indices(&answers), holder_count })
    }

    /// Asks the validators of the current epoch, of the last record and of `rosters` for their status,
    /// and fetches the final records that they claim.
    pub(super) async fn pull_from_all(&self, rosters: &[&Roster]) -> Vec<Answer> {
        // If no address in the schedule answers, one in `rosters` still may.
        let _ = self.fetch_schedule().await;
        loop {
            let (announcements, old_end_epoch) = (&OnceCell::new(), self.schedule.end_epoch());
            let contacts = self.list_contacts(rosters).into_iter();
            let polls = contacts.map(|contact| self.poll_contact(contact, announcements));
            let answers = Vec::from_iter(join_all(polls).await.into_iter().flatten());
            self.fetch_claimed_records(&answers).await;
            // New records may name the keys that have answered, or others that would.
            if count_indices(&answers) >= self.parameters().quorum()
                || self.schedule.end_epoch() == old_end_epoch
            {
                return answers;
            }
        }
    }

    async fn fetch_claimed_records(&self, answers: &[Answer]) {
        loop {
            let is_ahead =
                |answer: &&Answer| self.schedule.find_missing(0..answer.end_epoch).is_some();
            let mut peers = Vec::from_iter(
                answers.iter().filter(is_ahead).map(|each| each.validator.to_peer()),
            );
            self.shuffle(&mut peers);
            peers.truncate(SAMPLE_SIZE);
            let search =
                self.recovery.search_records(&self.schedule_fetcher, &peers, 0..EpochIndex::MAX);
            if peers.is_empty() || search.await != Some(true) {
                return;
            }
        }
    }

    fn list_contacts(&self, rosters: &[&Roster]) -> Vec<Contact> {
        let current = self.schedule.get_latest_epoch(self.get_current_epoch_index());
        let last = self.schedule.get_last_record();
        let scheduled = [(&**current.roster(), true), (&*last.roster, true)];
        let mut contacts = BTreeMap::<(ValIndex, Public), Contact>::new();
        for (roster, is_scheduled) in
            scheduled.into_iter().chain(rosters.iter().map(|&roster| (roster, false)))
        {
            for (index, validator) in (0..).zip(&roster.validators) {
                let contact = (contacts.entry((index, validator.ed25519))).or_insert(Contact {
                    index,
                    is_scheduled,
                    entries: Vec::new(),
                });
                if !contact.entries.contains(validator) {
                    contact.entries.push(validator.clone());
                }
            }
        }
        contacts.into_values().collect()
    }

    /// Returns `None` if `contact` answers at no address.
    async fn poll_contact(&self, contact: Contact, announcements: &OnceCell<()>) -> Option<Answer> {
        let Contact { index, is_scheduled, entries } = contact;
        for validator in entries {
            self.dial_validator(&validator, announcements).await;
            let Ok(status) = self.fetch_node_status(&validator).await else { continue };
            let clock_reading = (Duration::from_millis(status.time_ms), Instant::now());
            let end_epoch = status.schedule_end_epoch;
            return Some(Answer { index, validator, clock_reading, is_scheduled, end_epoch });
        }
        None
    }

    /// Offers each of `answers` the records of `offered` that it lacks, and fetches those that have
    /// become final. Returns the number of indices whose durable schedules have reached its end.
    pub(super) async fn offer_to_all(&self, offered: &Schedule, answers: &mut [Answer]) -> usize {
        let has_quorum = count_indices(&*answers) >= self.parameters().quorum();
        let timeout = if has_quorum { self.get_halt_timeout() } else { Duration::ZERO };
        let progress = &Mutex::new(OfferDeadline {
            holder_indices: BTreeSet::new(),
            end_epoch: 0,
            deadline: Instant::now() + timeout,
        });
        let offer = async |answer: &mut Answer| {
            let start_instant = Instant::now();
            while self.offer_records(offered, answer).await.is_some()
                && self.should_repeat_offer(progress, answer, offered.end_epoch(), timeout)
            {
                sleep(OFFER_INTERVAL.min(start_instant.elapsed())).await;
            }
        };
        join_all(answers.iter_mut().map(offer)).await;
        self.fetch_claimed_records(answers).await;
        progress.lock().holder_indices.len()
    }

    /// Notes the reply of `answer` to an offer that ends at `end_epoch`. Validators also get final
    /// records from their peers, and a liar can claim to lack the whole history in every exchange.
    fn should_repeat_offer(
        &self,
        progress: &Mutex<OfferDeadline>,
        answer: &Answer,
        end_epoch: EpochIndex,
        timeout: Duration,
    ) -> bool {
        let (mut progress, now, quorum) =
            (progress.lock(), Instant::now(), self.parameters().quorum());
        let reached_epoch = answer.end_epoch.min(end_epoch);
        if progress.holder_indices.len() < quorum && reached_epoch > progress.end_epoch {
            (progress.end_epoch, progress.deadline) = (reached_epoch, now + timeout);
        }
        if reached_epoch == end_epoch
            && answer.is_scheduled
            && progress.holder_indices.insert(answer.index)
            && progress.holder_indices.len() == quorum
        {
            progress.deadline = now + REQUEST_TIMEOUT;
        }
        reached_epoch < end_epoch && answer.is_scheduled && now < progress.deadline
    }

    /// Sends one offer, and updates the end of the validator's durable schedule.
    async fn offer_records(&self, offered: &Schedule, answer: &mut Answer) -> Option<()> {
        // The last record is offered even if it is held, so that a different one is noticed.
        let records = offered.get_record_message(answer.end_epoch.min(offered.end_epoch() - 1));
        if !records.0.is_empty() {
            let (peer, offer) = (answer.validator.to_peer(), codec::encode(&records));
            answer.end_epoch = self.call::<OfferSchedule>(peer, &offer).await.ok()?;
        }
        Some(())
    }

    pub(super) fn get_halt_timeout(&self) -> Duration {
        let epoch = self.schedule.get_latest_epoch(self.get_current_epoch_index());
        Header::get_halt_timeout(epoch.roster().get_block_interval())
    }

    /// Returns whether `answers` show no recent head for a whole halt timeout. A ledger that is only
    /// starting must not defer a replacement by a record.
    pub(super) async fn is_ledger_halted(&self, answers: &[Answer]) -> bool {
        let deadline = Instant::now() + self.get_halt_timeout();
        while self.lacks_recent_head(answers).await {
            if Instant::now() >= deadline {
                return true;
            }
            sleep(HEAD_POLL_INTERVAL).await;
        }
        false
    }

    async fn lacks_recent_head(&self, answers: &[Answer]) -> bool {
        let mut scheduled = Vec::from_iter(answers.iter().filter(|answer| answer.is_scheduled));
        self.shuffle(&mut scheduled);
        let min_time = self.clock.now().saturating_sub(self.get_halt_timeout());
        let find_recent_head = async |answer: &Answer| {
            let head =
                self.schedule_fetcher.fetch_verified_head(&answer.validator.to_peer()).await?;
            (Duration::from_millis(head.header.time_ms) >= min_time).then_some(())
        };
        let requests =
            Vec::from_iter(scheduled.into_iter().take(SAMPLE_SIZE).map(find_recent_head));
        Fanout::new(requests, 2).collect_answers(1).await.is_empty()
    }
}
