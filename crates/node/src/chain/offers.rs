//! The records that the authority has offered, and that no block has made final yet.
//!
//! They are only in memory, since the authority repeats its offer.

use coreguard_protocol::{EpochIndex, RecordList, ScheduleError, SignedRecord, Slot};
use tokio::sync::watch;

use super::Chain;

/// Verified consecutive records, of which the first followed the schedule when they were offered.
pub type Offers = watch::Sender<Vec<SignedRecord>>;

impl Chain {
    /// Keeps the new records of `offered` for a block, in place of an earlier offer. It blocks.
    pub(super) fn add_offer(&self, offered: RecordList) -> Result<(), ScheduleError> {
        let extended = self.schedule.as_ref().clone();
        let end_epoch = extended.end_epoch();
        if extended.extend(offered.clone())? > 0 {
            let is_new = |signed: &SignedRecord| signed.record.first_epoch >= end_epoch;
            self.offers.send_replace(offered.0.into_iter().filter(is_new).collect());
        }
        Ok(())
    }

    /// Returns whether the schedule or the offered records reach `slot`.
    pub fn is_covered_or_offered(&self, slot: Slot) -> bool {
        let offered_end =
            self.offers.borrow().last().map_or(0, |signed| signed.record.epochs().end);
        self.parameters().get_epoch_index(slot) < offered_end.max(self.schedule.end_epoch())
    }

    /// Returns whether the validators of `slot` are known to be those that this one polls: the schedule
    /// covers it, or an offered record does and has the keys of the last final one. Anyone can replay
    /// an offer, so one that replaces a key vouches for none.
    pub(super) fn is_roster_known(&self, slot: Slot) -> bool {
        let (last, epoch) =
            (self.schedule.get_last_record(), self.parameters().get_epoch_index(slot));
        let has_same_keys = |signed: &SignedRecord| {
            let mut pairs = signed.record.roster.validators.iter().zip(&last.roster.validators);
            pairs.all(|(offered, known)| offered.ed25519 == known.ed25519)
        };
        epoch < last.epochs().end
            || (self.list_next_records(last.epochs().end, usize::MAX).0.iter())
                .take_while(|signed| has_same_keys(signed))
                .any(|signed| signed.record.epochs().contains(&epoch))
    }

    /// Returns up to `max_count` records from `first_epoch` on, which are the schedule's if it has any,
    /// and otherwise the offered ones.
    pub fn list_next_records(&self, first_epoch: EpochIndex, max_count: usize) -> RecordList {
        if first_epoch < self.schedule.end_epoch() {
            return self.schedule.get_records(first_epoch, max_count);
        }
        let offers = self.offers.borrow();
        let next = offers.iter().skip_while(|signed| signed.record.first_epoch != first_epoch);
        RecordList(next.take(max_count).cloned().collect())
    }
}
