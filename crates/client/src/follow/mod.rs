//! Follows cores: every certified package once, past and then live.
//!
//! Validators keep no certificates, so a follower lists guarantees and asks who holds their shards.
//! A *complete* round takes a listing that misses nothing, and is the only one that moves the
//! cursor's boundary. In between, *sampled* rounds ask a few validators, to find new packages early.

mod cursor;
mod order;

use std::{collections::BTreeMap, ops::Range, time::Duration};

use coreguard_protocol::{Slot, VerifiedGuarantee, messages::ListPosition};
use coreguard_request::Fanout;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};

pub use self::cursor::{Cursor, PackageFilter};
use self::order::OrderedPackages;
use crate::{Client, Error, listing::Listing};

const ROUNDS_PER_SLOT: u32 = 24;
const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(50);
const COMPLETE_ROUND_INTERVAL_SLOTS: Slot = 4;
const SAMPLED_LISTER_COUNT: usize = 3;
/// The pairs of a core and an anchor slot in one round, which bound its memory.
const MAX_CORE_SLOTS_PER_ROUND: Slot = 16_384;
const MAX_CONCURRENT_LISTINGS: usize = 8;

/// The certified packages that a [`Cursor`] selects. See [`Client::follow`].
pub struct Follower {
    client: Client,
    cursor: Cursor,
    /// Complete rounds have listed every certified package that is anchored before this slot.
    listed_end: Slot,
    /// Listed guarantees that no quorum has confirmed yet.
    candidates: BTreeMap<ListPosition, VerifiedGuarantee>,
    /// A round runs only while this is empty.
    certified: OrderedPackages,
    next_complete_round: Instant,
    /// Until then, a candidate may be in the middle of its scatter, so every round counts holders.
    scatter_deadline: Instant,
}

impl Client {
    /// Returns a follower that continues after `cursor`.
    pub fn follow(&self, cursor: Cursor) -> Result<Follower, Error> {
        if cursor.network_id != self.network().id() {
            return Err(Error::ForeignCursor);
        }
        cursor.filter().cores.iter().try_for_each(|&core| self.check_core(core))?;
        Ok(Follower {
            client: self.clone(),
            listed_end: cursor.boundary.anchor_slot,
            cursor,
            candidates: BTreeMap::new(),
            certified: OrderedPackages::default(),
            next_complete_round: Instant::now(),
            scatter_deadline: Instant::now(),
        })
    }

    /// Returns a slot that an honest validator's clock has reached, whatever the local clock says.
    async fn fetch_confirmed_slot(&self) -> Result<Slot, Error> {
        let (parameters, epoch) = (self.parameters(), self.fetch_latest_epoch().await?);
        let fetch_time =
            async |validator| Some(self.fetch_node_status(validator).await.ok()?.time_ms);
        let (requests, quorum) =
            (Fanout::all(epoch.roster().validators.iter().map(fetch_time)), parameters.quorum());
        let mut times_ms = requests.collect_answers(quorum).await;
        if times_ms.len() < quorum {
            return Err(Error::TooFewAnswers { quorum, actual: times_ms.len() });
        }
        times_ms.sort_unstable();
        let time_ms = times_ms[quorum - parameters.confirmation_threshold()];
        Ok(parameters.get_slot(Duration::from_millis(time_ms)))
    }
}

impl Follower {
    /// Returns the position after the last package that was returned. To apply each package exactly
    /// once, save it atomically with the effects of that package.
    pub fn cursor(&self) -> &Cursor {
        &self.cursor
    }

    /// Waits for the next certified package. Those that are already certified come in the order of
    /// their anchor slots, and the others as they are certified. It is cancel-safe.
    ///
    /// Network failures are logged and retried. The only error is [`Error::ExpiredCursor`].
    pub async fn next_package(&mut self) -> Result<VerifiedGuarantee, Error> {
        loop {
            if let Some(guarantee) = self.advance_cursor().await? {
                return Ok(guarantee);
            }
        }
    }

    /// As [`Self::next_package`], but returns `None` when the cursor has moved without a package.
    /// Saving it then keeps the cursor of an idle core from expiring.
    pub async fn advance_cursor(&mut self) -> Result<Option<VerifiedGuarantee>, Error> {
        let old_boundary = self.cursor.boundary;
        loop {
            let guarantee = self.pop_certified();
            if guarantee.is_some() || self.cursor.boundary != old_boundary {
                return Ok(guarantee);
            }
            let slot_duration = self.client.parameters().slot_duration();
            if Instant::now() < self.next_complete_round {
                sleep(MIN_ROUND_INTERVAL.max(slot_duration / ROUNDS_PER_SLOT)).await;
                // The next complete round reports an error that persists.
                let _ = self.run_sampled_round().await;
                continue;
            }
            match self.run_complete_round().await {
                Ok(()) => {}
                Err(error @ Error::ExpiredCursor { .. }) => return Err(error),
                Err(error) => {
                    tracing::warn!("{error}; retrying");
                    sleep(slot_duration).await;
                }
            }
        }
    }

    /// Returns the next certified package, and moves the cursor past it.
    fn pop_certified(&mut self) -> Option<VerifiedGuarantee> {
        let guarantee =
            self.certified.pop_next().inspect(|next| self.cursor.mark_finished(next.into()));
        let listed_end = ListPosition::from_slot(self.listed_end);
        let next_position = self.certified.get_lowest_position();
        self.cursor.advance_to(next_position.map_or(listed_end, |next| next.min(listed_end)));
        guarantee
    }

    async fn run_sampled_round(&mut self) -> Result<(), Error> {
        self.list_candidates(self.listed_end..Slot::MAX, SAMPLED_LISTER_COUNT).await?;
        if Instant::now() < self.scatter_deadline {
            self.check_candidates().await?;
        }
        Ok(())
    }

    async fn run_complete_round(&mut self) -> Result<(), Error> {
        let (client, first_slot) = (self.client.clone(), self.listed_end);
        let parameters = client.parameters();
        let confirmed_slot = client.fetch_confirmed_slot().await?;
        if confirmed_slot > client.get_current_slot() {
            client.sync_clock().await;
        }
        let slot = confirmed_slot.min(client.get_current_slot());
        let oldest_retained = parameters.get_oldest_retained_anchor(client.get_current_slot());
        if self.cursor.has_advanced && first_slot < oldest_retained {
            return Err(Error::ExpiredCursor { first_slot, oldest_retained });
        }
        self.restore_undecided(oldest_retained).await?;

        let core_count = self.cursor.filter().cores.len().max(1) as Slot;
        let end_slot =
            first_slot.max(oldest_retained).saturating_add(MAX_CORE_SLOTS_PER_ROUND / core_count);
        self.list_candidates(first_slot..end_slot, usize::MAX).await?;
        self.check_candidates().await?;

        // With a very short retention, anchor slots expire before they settle.
        let later_slot = slot.saturating_add(2 * COMPLETE_ROUND_INTERVAL_SLOTS);
        let settled_end = (slot.saturating_add(1).saturating_sub(parameters.get_settled_slot(0)))
            .max(parameters.get_oldest_retained_anchor(later_slot));
        self.listed_end = first_slot.max(end_slot.min(settled_end));
        let settled = self.candidates.range(..ListPosition::from_slot(self.listed_end));
        self.cursor.undecided.extend(settled.map(|(position, _)| position));
        if end_slot >= settled_end {
            self.next_complete_round =
                Instant::now() + parameters.slot_duration() * COMPLETE_ROUND_INTERVAL_SLOTS;
        }
        Ok(())
    }

    /// Makes each retained position of `cursor.undecided` a candidate.
    async fn restore_undecided(&mut self, oldest_retained: Slot) -> Result<(), Error> {
        self.candidates.retain(|position, _| position.anchor_slot >= oldest_retained);
        self.cursor.undecided.retain(|position| position.anchor_slot >= oldest_retained);
        let mut positions = self.cursor.undecided.clone();
        positions.retain(|position| !self.is_known(position));
        let guarantees = self.client.find_listed(positions).await?;
        self.candidates.extend(guarantees.into_iter().map(|found| ((&found).into(), found)));
        Ok(())
    }

    fn is_known(&self, position: &ListPosition) -> bool {
        self.cursor.is_finished(position) || self.candidates.contains_key(position)
    }

    async fn list_candidates(
        &mut self,
        anchor_slots: Range<Slot>,
        max_lister_count: usize,
    ) -> Result<(), Error> {
        let is_known = &|position: &ListPosition| self.is_known(position);
        let mut listings = Vec::new();
        for &core in &self.cursor.filter().cores {
            let listing = Listing { client: &self.client, core, max_lister_count, is_known };
            listings.push(listing.run(anchor_slots.clone()));
        }
        let guarantees: Vec<_> =
            stream::iter(listings).buffer_unordered(MAX_CONCURRENT_LISTINGS).try_concat().await?;
        if !guarantees.is_empty() {
            self.scatter_deadline = Instant::now() + self.client.parameters().slot_duration();
        }
        self.candidates.extend(guarantees.into_iter().map(|found| ((&found).into(), found)));
        Ok(())
    }

    /// Moves the candidates that a quorum holds to `certified`, and drops those that it never will:
    /// their scatter has ended, and too few shards exist for repair.
    async fn check_candidates(&mut self) -> Result<(), Error> {
        let guarantees = Vec::from_iter(self.candidates.values().cloned());
        let (parameters, mut confirmed) = (self.client.parameters(), Vec::new());
        for (position, count) in self.client.fetch_holder_counts(&guarantees).await? {
            if count.confirmed >= parameters.quorum() {
                confirmed.push(position);
            } else if position.anchor_slot < self.listed_end
                && count.possible < parameters.recovery_threshold()
            {
                self.candidates.remove(&position);
                self.cursor.mark_finished(position);
            }
        }
        let guarantees = confirmed.iter().map(|position| self.candidates[position].clone());
        let (selected, others): (Vec<_>, Vec<_>) =
            guarantees.partition(|guarantee| self.cursor.filter().is_match(guarantee));
        self.certified = OrderedPackages::fetch(&self.client, selected).await;
        others.iter().for_each(|guarantee| self.cursor.mark_finished(guarantee.into()));
        confirmed.iter().for_each(|position| _ = self.candidates.remove(position));
        Ok(())
    }
}
