//! Follows cores: every certified package once, past and then live.
//!
//! Validators keep no certificates, so a follower lists guarantees and asks who holds their shards.
//! A *complete* poll reads a quorum of seals, and is the only one that moves the cursor's boundary.
//! In between, *sampled* polls ask a few validators, to find new packages early.

mod cursor;
mod order;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use coreguard_network::TrafficClass;
use coreguard_protocol::{
    Parameters, Slot, VerifiedGuarantee,
    messages::{ListPosition, SealScope},
};
use coreguard_request::seals::{SealTally, SlotVotes};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};

pub use self::cursor::{Cursor, PackageFilter};
use self::order::OrderedPackages;
use crate::{Client, Error, listing::Listing};

const POLLS_PER_SLOT: u32 = 24;
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(50);
const COMPLETE_POLL_INTERVAL_SLOTS: Slot = 4;
const SAMPLED_LISTER_COUNT: usize = 3;
/// Liars can list reports that do not exist, and that stay undecided while validators are down.
/// The boundary waits rather than add more of them than this to the cursor.
const MAX_UNDECIDED_COUNT: usize = 4_096;
/// The pairs of a core and an anchor slot in one poll, which bound its memory.
const MAX_CORE_SLOTS_PER_POLL: Slot = 16_384;
const MAX_CONCURRENT_LISTINGS: usize = 8;

/// The certified packages that a [`Cursor`] selects. See [`Client::follow`].
pub struct Follower {
    client: Client,
    cursor: Cursor,
    /// A quorum has closed the anchor slots before this one, and their reports are known.
    listed_end: Slot,
    /// Sampled polls leave the anchor slots before this one, which gain no pushes, to complete polls.
    settled_end: Slot,
    /// Where the next reading of the seals of undecided reports starts.
    next_revisited_slot: Slot,
    /// How far the client's clock was ahead of the validators' in the last complete poll.
    clock_lead_slots: Slot,
    /// Listed guarantees that no quorum has confirmed yet.
    candidates: BTreeMap<ListPosition, VerifiedGuarantee>,
    /// A poll runs only while this is empty.
    certified: OrderedPackages,
    /// The pause before each sampled poll.
    poll_interval: Duration,
    next_complete_poll: Instant,
    /// Until then, a candidate may be in the middle of its scatter, so every poll counts holders.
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
            settled_end: 0,
            next_revisited_slot: 0,
            clock_lead_slots: 0,
            cursor,
            candidates: BTreeMap::new(),
            certified: OrderedPackages::default(),
            poll_interval: self.parameters().slot_duration() / POLLS_PER_SLOT,
            next_complete_poll: Instant::now(),
            scatter_deadline: Instant::now(),
        })
    }
}

impl Follower {
    /// Sets the pause between two searches for live packages, each of which sends three requests per
    /// core. The default is a 24th of a slot, and the minimum is 50 ms.
    pub fn set_poll_interval(&mut self, poll_interval: Duration) {
        self.poll_interval = poll_interval;
    }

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
            if Instant::now() < self.next_complete_poll {
                sleep(self.poll_interval.max(MIN_POLL_INTERVAL)).await;
                // The next complete poll reports an error that persists.
                let _ = self.run_sampled_poll().await;
                continue;
            }
            match self.run_complete_poll().await {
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

    async fn run_sampled_poll(&mut self) -> Result<(), Error> {
        let (client, is_known) = (&self.client, &|position: &_| self.is_known(position));
        let oldest_slot = client.parameters().get_oldest_retained_anchor(client.get_current_slot());
        let first_slot = self.listed_end.max(self.settled_end).max(oldest_slot);
        let mut listings = Vec::new();
        for &core in &self.cursor.filter().cores {
            let listing =
                Listing { client, core, max_lister_count: SAMPLED_LISTER_COUNT, is_known };
            listings.push(listing.run(first_slot..Slot::MAX));
        }
        let guarantees =
            stream::iter(listings).buffer_unordered(MAX_CONCURRENT_LISTINGS).try_concat().await?;
        self.add_candidates(guarantees);
        if Instant::now() < self.scatter_deadline {
            self.check_candidates().await?;
        }
        Ok(())
    }

    async fn run_complete_poll(&mut self) -> Result<(), Error> {
        let (client, first_slot) = (self.client.clone(), self.listed_end);
        let (parameters, quorum) = (client.parameters(), client.parameters().quorum());
        let local_slot = client.get_current_slot();
        let expected_slot = local_slot.saturating_sub(self.clock_lead_slots);
        let start = first_slot.max(parameters.get_oldest_retained_anchor(expected_slot));
        // A guarantor's clock may already be in the next slot.
        let live_end = local_slot.saturating_add(2);
        let scope = self.create_scope(start..live_end);
        let tally =
            client.fetch_seals(scope, quorum, |tally| is_sufficient(parameters, tally)).await?;
        let actual = tally.count_indices();
        let slot = tally.get_confirmed_slot().filter(|_| actual >= quorum);
        let mut slot = slot.ok_or(Error::TooFewAnswers { quorum, actual })?;
        if slot > client.get_current_slot() {
            client.sync_clock().await;
        }
        // What has expired is final, so it follows the validators' time. Their seals state their wall
        // clocks, more than a third of which can be ahead for a while.
        let oldest_open =
            self.cursor.undecided.first().map_or(first_slot, |first| first.anchor_slot);
        if first_slot.min(oldest_open) < get_expired_end(parameters, slot) {
            slot = client.limit_to_floors(slot).await?;
        }
        let oldest_retained = parameters.get_oldest_retained_anchor(slot);
        self.clock_lead_slots = local_slot.saturating_sub(slot);
        if self.cursor.has_advanced && first_slot < oldest_retained {
            return Err(Error::ExpiredCursor { first_slot, oldest_retained });
        }
        if start > first_slot.max(oldest_retained) {
            // The scope omitted retained slots. The next poll starts at once.
            return Ok(());
        }

        let expired_end = get_expired_end(parameters, slot);
        let (mut closed_end, mut attested, mut doubtful) =
            (start, BTreeSet::new(), BTreeSet::new());
        for anchor_slot in tally.anchor_slots() {
            let votes = tally.count_votes(anchor_slot);
            self.remove_excluded(anchor_slot, &votes);
            let SlotVotes { unlisted, listed, .. } = votes;
            let is_closed = unlisted.is_excluded_by_quorum(parameters) || anchor_slot < expired_end;
            closed_end += Slot::from(closed_end == anchor_slot && is_closed);
            for (report_hash, votes) in listed {
                let position = ListPosition { anchor_slot, report_hash };
                if !self.is_known(&position) && !votes.is_excluded_by_quorum(parameters) {
                    let is_attested = votes.has_honest_holder(parameters);
                    (if is_attested { &mut attested } else { &mut doubtful }).insert(position);
                }
            }
        }
        self.add_candidates(client.copy_sealed(&tally, attested.clone()).await?);
        self.drop_excluded().await?;
        self.restore_undecided(oldest_retained).await;
        self.check_candidates().await?;

        // Whatever is neither certified nor excluded stays among the cursor's exceptions.
        let room = MAX_UNDECIDED_COUNT.saturating_sub(self.cursor.undecided.len());
        closed_end =
            closed_end.min(doubtful.iter().nth(room).map_or(Slot::MAX, |next| next.anchor_slot));
        let undecided = Vec::from_iter(
            (attested.iter().chain(&doubtful).chain(self.candidates.keys()).copied())
                .filter(|position| position.anchor_slot < closed_end)
                .filter(|position| {
                    !self.cursor.is_finished(position) && !self.certified.contains(position)
                }),
        );
        self.cursor.undecided.extend(undecided);
        (self.listed_end, self.settled_end) = (closed_end, parameters.get_settled_anchor_end(slot));
        if closed_end < tally.anchor_slots().end || closed_end >= live_end {
            self.next_complete_poll =
                Instant::now() + parameters.slot_duration() * COMPLETE_POLL_INTERVAL_SLOTS;
        }
        Ok(())
    }

    /// Makes each retained position of `cursor.undecided` a candidate, if its guarantee is found.
    async fn restore_undecided(&mut self, oldest_retained: Slot) {
        self.candidates.retain(|position, _| position.anchor_slot >= oldest_retained);
        self.cursor.undecided.retain(|position| position.anchor_slot >= oldest_retained);
        let mut positions = self.cursor.undecided.clone();
        positions.retain(|position| !self.is_known(position));
        // An invented report, about which validators are unsure, must not hide the others.
        let hashes = Vec::from_iter(positions.iter().map(|position| position.report_hash));
        let found = self.client.recovery.find_known_reports(&hashes, TrafficClass::Reads).await;
        let is_expected = |guarantee: &VerifiedGuarantee| positions.contains(&guarantee.into());
        self.add_candidates(found.into_iter().flatten().filter(is_expected).collect());
    }

    /// Drops the undecided reports of one scope that a quorum has excluded since. The scopes take turns.
    async fn drop_excluded(&mut self) -> Result<(), Error> {
        let (parameters, undecided) = (self.client.parameters(), &self.cursor.undecided);
        let next = undecided.range(ListPosition::from_slot(self.next_revisited_slot)..).next();
        let Some((first, last)) = next.or(undecided.first()).zip(undecided.last()) else {
            return Ok(());
        };
        // A request for a single slot would ask the validators for an outcome.
        let scope = self.create_scope(first.anchor_slot..last.anchor_slot.saturating_add(2));
        let is_sufficient = |tally: &SealTally| is_sufficient(parameters, tally);
        let tally = self.client.fetch_seals(scope, parameters.quorum(), is_sufficient).await?;
        for anchor_slot in tally.anchor_slots() {
            self.remove_excluded(anchor_slot, &tally.count_votes(anchor_slot));
        }
        self.next_revisited_slot = tally.anchor_slots().end;
        Ok(())
    }

    fn remove_excluded(&mut self, anchor_slot: Slot, votes: &SlotVotes) {
        let is_excluded = |position: &ListPosition| {
            let votes = votes.listed.get(&position.report_hash).unwrap_or(&votes.unlisted);
            votes.is_excluded_by_quorum(self.client.parameters())
        };
        let positions =
            ListPosition::from_slot(anchor_slot)..ListPosition::from_slot(anchor_slot + 1);
        let candidates = self.candidates.extract_if(positions.clone(), |each, _| is_excluded(each));
        candidates.for_each(drop);
        self.cursor.undecided.extract_if(positions, is_excluded).for_each(drop);
    }

    /// Returns the longest scope of one poll at the start of `anchor_slots`.
    fn create_scope(&self, Range { start, end }: Range<Slot>) -> SealScope {
        let cores = self.cursor.filter().cores.clone();
        let max_end = start.saturating_add(MAX_CORE_SLOTS_PER_POLL / cores.len().max(1) as Slot);
        SealScope::new(self.client.parameters(), start..end.clamp(start, max_end), cores)
    }

    fn is_known(&self, position: &ListPosition) -> bool {
        self.cursor.is_finished(position) || self.candidates.contains_key(position)
    }

    fn add_candidates(&mut self, guarantees: Vec<VerifiedGuarantee>) {
        for guarantee in guarantees {
            // Seals list unsure reports whatever their core.
            if !self.cursor.filter().cores.contains(&guarantee.core()) {
                self.cursor.mark_finished((&guarantee).into());
                continue;
            }
            self.scatter_deadline = Instant::now() + self.client.parameters().slot_duration();
            self.candidates.insert((&guarantee).into(), guarantee);
        }
    }

    /// Moves the candidates that a quorum holds to `certified`. Repair may certify the others at any
    /// time during retention.
    async fn check_candidates(&mut self) -> Result<(), Error> {
        let guarantees = Vec::from_iter(self.candidates.values().cloned());
        let is_certified = self.client.check_certified(&guarantees).await?;
        let confirmed: Vec<_> = (self.candidates.keys().zip(is_certified))
            .filter_map(|(&position, is_certified)| is_certified.then_some(position))
            .collect();
        let guarantees = confirmed.iter().map(|position| self.candidates[position].clone());
        let (selected, others): (Vec<_>, Vec<_>) =
            guarantees.partition(|guarantee| self.cursor.filter().is_match(guarantee));
        self.certified = OrderedPackages::fetch(&self.client, selected).await;
        others.iter().for_each(|guarantee| self.cursor.mark_finished(guarantee.into()));
        confirmed.iter().for_each(|position| _ = self.candidates.remove(position));
        Ok(())
    }
}

/// Returns the end of the anchor slots that expire within two complete polls of `slot`. With a very
/// short retention, they expire before they are closed.
fn get_expired_end(parameters: &Parameters, slot: Slot) -> Slot {
    parameters.get_oldest_retained_anchor(slot.saturating_add(2 * COMPLETE_POLL_INTERVAL_SLOTS))
}

/// Returns whether a quorum has answered for each slot of `tally`, and more answers would exclude
/// nothing more.
fn is_sufficient(parameters: &Parameters, tally: &SealTally) -> bool {
    tally.anchor_slots().all(|slot| {
        let SlotVotes { unlisted, listed, .. } = tally.count_votes(slot);
        unlisted.count_all() >= parameters.quorum()
            && unlisted.is_exclusion_known(parameters)
            && listed.values().all(|votes| votes.is_exclusion_known(parameters))
    })
}
