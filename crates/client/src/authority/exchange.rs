//! Brings the client's schedule and the validators' schedules to the same end (CE 209, 211, 233).

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use coreguard_protocol::{
    ChainView, EpochIndex, Parameters, Public, Roster, ValIndex, Validator, codec,
};
use coreguard_request::methods::OfferSchedule;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::{sync::OnceCell, time::Instant};

use crate::{Client, Error, client::REQUEST_TIMEOUT};

/// The outcome of [`Client::exchange_records`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Exchange {
    /// Validator indices that agree with the client's records and hold none that it lacks.
    pub answer_count: usize,
    /// Those among them that hold all of its records durably.
    pub holder_count: usize,
}

/// A key that holds an index or is meant to, with each address that it may have.
struct Contact {
    index: ValIndex,
    /// Whether a signed record names the key.
    is_scheduled: bool,
    entries: Vec<Validator>,
}

/// A validator that answered, and holds no record that the client lacks.
pub(super) struct Answer {
    index: ValIndex,
    /// The entry with the address at which it answered.
    pub validator: Validator,
    /// Its clock's reading, and when that arrived.
    clock_reading: (Duration, Instant),
    is_scheduled: bool,
    end_epoch: EpochIndex,
}

/// Limits for how long validators that lack records prolong an exchange. They also get the records
/// from their peers, and a liar can claim to lack the whole history in every exchange.
#[derive(Default)]
struct OfferDeadline {
    holder_indices: BTreeSet<ValIndex>,
    /// Set once a quorum holds every record.
    deadline: Option<Instant>,
}

impl OfferDeadline {
    fn add_holder(&mut self, index: ValIndex, quorum: usize) {
        self.holder_indices.insert(index);
        if self.holder_indices.len() >= quorum {
            self.deadline.get_or_insert(Instant::now() + REQUEST_TIMEOUT);
        }
    }

    fn has_passed(&self) -> bool {
        self.deadline.is_some_and(|deadline| deadline <= Instant::now())
    }
}

/// Returns the median of what the clocks of `answers` read now, to within the duration of a request.
pub(super) fn get_median_time(answers: &[Answer]) -> Duration {
    let readings = answers.iter().map(|answer| answer.clock_reading);
    let mut times = Vec::from_iter(readings.map(|(time, instant)| time + instant.elapsed()));
    times.sort_unstable();
    times.get(times.len() / 2).copied().unwrap_or_default()
}

/// Returns the number of indices of `answers`. A key that no record names yet stands in for its
/// index, or lost keys could never be replaced. It may have missed records, so it counts only if the
/// scheduled keys are enough to include a member of every quorum.
pub(super) fn count_indices<'a>(
    answers: impl Iterator<Item = &'a Answer> + Clone,
    parameters: &Parameters,
) -> usize {
    let scheduled = answers.clone().filter(|answer| answer.is_scheduled);
    let mut indices: BTreeSet<_> = scheduled.map(|answer| answer.index).collect();
    if indices.len() + parameters.quorum() > parameters.validator_count.into() {
        indices.extend(answers.map(|answer| answer.index));
    }
    indices.len()
}

impl Client {
    /// Fetches newer records from every current validator, and offers each the records it lacks.
    pub async fn exchange_records(&self) -> Result<Exchange, Error> {
        let answers = self.exchange_with_all(&self.schedule.get_last_record().roster).await;
        if answers.is_empty() {
            return Err(self.explain_silence());
        }
        Ok(self.summarize_exchange(&answers))
    }

    /// As [`Self::exchange_records`], also with the keys and addresses of `target`.
    pub(super) async fn exchange_with_all(&self, target: &Roster) -> Vec<Answer> {
        let (announcements, deadline) = (&OnceCell::new(), &Mutex::default());
        let exchange = |contact| async move {
            let answer = self.pull_records(contact, announcements).await?;
            let end_epoch = self.offer_records(&answer, deadline).await?;
            if end_epoch == self.schedule.end_epoch() {
                deadline.lock().add_holder(answer.index, self.parameters().quorum());
            }
            Some(Answer { end_epoch, ..answer })
        };
        let contacts = self.list_contacts(target).await;
        join_all(contacts.into_iter().map(exchange)).await.into_iter().flatten().collect()
    }

    /// As [`Self::exchange_with_all`], but offers nothing.
    pub(super) async fn pull_from_all(&self, target: &Roster) -> Vec<Answer> {
        let contacts = self.list_contacts(target).await;
        let announcements = &OnceCell::new();
        let pulls = contacts.into_iter().map(|contact| self.pull_records(contact, announcements));
        join_all(pulls).await.into_iter().flatten().collect()
    }

    pub(super) fn summarize_exchange(&self, answers: &[Answer]) -> Exchange {
        let (end_epoch, parameters) = (self.schedule.end_epoch(), self.parameters());
        let holders = answers.iter().filter(|answer| answer.end_epoch == end_epoch);
        Exchange {
            answer_count: count_indices(answers.iter(), parameters),
            holder_count: count_indices(holders, parameters),
        }
    }

    /// Returns the keys of the current epoch, of the last record and of `target`.
    async fn list_contacts(&self, target: &Roster) -> Vec<Contact> {
        // If no address in the schedule answers, one in `target` still may.
        let _ = self.fetch_epochs_since(0).await;
        let current = self.schedule.get_latest_epoch(self.get_current_epoch_index());
        let last = self.schedule.get_last_record();
        let mut contacts = BTreeMap::<(ValIndex, Public), Contact>::new();
        for (roster, is_scheduled) in
            [(&**current.roster(), true), (&*last.roster, true), (target, false)]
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

    /// Returns `None` if `contact` answers at no address, or claims records that it withholds.
    async fn pull_records(&self, contact: Contact, announcements: &OnceCell<()>) -> Option<Answer> {
        let Contact { index, is_scheduled, entries } = contact;
        for validator in entries {
            self.dial_validator(&validator, announcements).await;
            let Ok(status) = self.fetch_node_status(&validator).await else { continue };
            let clock_reading = (Duration::from_millis(status.time_ms), Instant::now());
            let end_epoch = status.schedule_end_epoch;
            self.schedule_fetcher.fetch_epochs(&validator.to_peer(), 0..end_epoch).await.ok()?;
            let answer = Answer { index, validator, clock_reading, is_scheduled, end_epoch };
            return self.schedule.find_missing(0..end_epoch).is_none().then_some(answer);
        }
        None
    }

    /// Returns where the validator's durable schedule ends, or `None` if it refuses the records.
    async fn offer_records(
        &self,
        answer: &Answer,
        deadline: &Mutex<OfferDeadline>,
    ) -> Option<EpochIndex> {
        let mut peer_end = answer.end_epoch;
        loop {
            // The last record is offered even if it is held, so that a different one is noticed.
            let own_end = self.schedule.end_epoch();
            let records = self.schedule.get_record_message(peer_end.min(own_end - 1));
            let Some(offered_end) = records.0.last().map(|last| last.record.epochs().end) else {
                return Some(peer_end);
            };
            let (peer, offer) = (answer.validator.to_peer(), codec::encode(&records));
            let new_end = self.call::<OfferSchedule>(peer, &offer).await.ok()?;
            if new_end >= own_end || new_end < offered_end || deadline.lock().has_passed() {
                return Some(new_end).filter(|&end| end <= self.schedule.end_epoch());
            }
            peer_end = new_end;
        }
    }
}
