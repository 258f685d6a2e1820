//! Follows the packages that a jump of the network's time has overtaken. See [`crate::retention`].

use coreguard_protocol::{Epoch, Slot, messages::ListPosition};

use super::{Follower, MAX_GUARANTEES_PER_POLL, MIN_SLOTS_PER_POLL, get_expired_end};
use crate::Error;

impl Follower {
    /// Returns the slot by which validators delete packages while the network is in `slot`.
    pub(super) fn get_deletion_slot(&self, slot: Slot) -> Slot {
        slot.saturating_sub(self.overtaken_slot_count)
    }

    /// Sets `overtaken_slot_count`. It sends requests only if an open slot has expired by `slot`.
    pub(super) async fn count_overtaken_slots(
        &mut self,
        epoch: &Epoch,
        slot: Slot,
    ) -> Result<(), Error> {
        let oldest_retained = self.client.parameters().get_oldest_retained_anchor(slot);
        let oldest_stored = match self.cursor.get_first_open_slot() < oldest_retained {
            true => self.client.poll_stored_anchor(epoch, slot).await?,
            false => oldest_retained,
        };
        self.overtaken_slot_count = oldest_retained.saturating_sub(oldest_stored);
        Ok(())
    }

    /// Returns whether the next anchor slots to list are overtaken in `slot`.
    pub(super) fn has_overtaken_slots(&self, slot: Slot) -> bool {
        self.overtaken_slot_count > 0
            && self.listed_end < self.client.parameters().get_oldest_retained_anchor(slot)
    }

    /// Adds the candidates of the overtaken slots, and returns the first of those slots that is left
    /// to the next poll. It merges listings, because the seal of an expired slot excludes nothing.
    pub(super) async fn list_overtaken_slots(&mut self, slot: Slot) -> Result<Option<Slot>, Error> {
        let (client, first_slot) = (self.client.clone(), self.listed_end);
        let end_slot = client.parameters().get_oldest_retained_anchor(slot);
        let min_end = get_expired_end(client.parameters(), self.get_deletion_slot(slot));
        let mut unlisted_slot = None;
        'ranges: for mut range in client.find_overtaken_ranges(first_slot..end_slot, slot).await? {
            while !range.is_empty() {
                let listed =
                    ListPosition::from_slot(first_slot)..ListPosition::from_slot(range.start);
                if range.start >= min_end
                    && self.candidates.range(listed.clone()).count()
                        + self.cursor.finished.range(listed).count()
                        >= MAX_GUARANTEES_PER_POLL
                {
                    unlisted_slot = Some(range.start);
                    break 'ranges;
                }
                let max_end = range.end.min(range.start.saturating_add(MIN_SLOTS_PER_POLL));
                let anchor_slots = self.create_scope(range.start..max_end).anchor_slots;
                range.start = anchor_slots.end;
                self.list_candidates(anchor_slots, usize::MAX).await?;
            }
        }
        // Validators may have deleted packages during the listing.
        self.count_overtaken_slots(&*client.fetch_confirmed_epoch().await?, slot).await?;
        self.check_expiry(slot)?;
        Ok(unlisted_slot)
    }
}
