//! Follows cores: every certified package once, past and then live.
//!
//! Validators keep no certificates, so a follower lists guarantees and asks who holds their shards.
//! A *complete* poll reads a quorum of seals, and is the only one that moves the cursor's boundary.
//! In between, *sampled* polls ask a few validators, to find new packages early.

mod ancestry;
mod cursor;
mod deferral;
mod disputes;
mod order;
mod repetitions;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use coreguard_network::TrafficClass;
use coreguard_protocol::{
    Parameters, Slot, Statement, VerifiedGuarantee, Votes,
    messages::{ListPosition, SealScope},
};
use coreguard_request::seals::{SealTally, SlotVotes};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep, sleep_until};

pub use self::cursor::{Cursor, PackageFilter};
use self::{
    disputes::{ReturnedPackages, Selection},
    order::OrderedPackages,
};
use crate::{Client, Error, holders::PollMode, listing::Listing};

const POLLS_PER_SLOT: u32 = 24;
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(50);
const COMPLETE_POLL_INTERVAL_SLOTS: Slot = 4;
const SAMPLED_LISTER_COUNT: usize = 3;
/// Liars can list reports that do not exist, and that stay undecided while validators are down.
/// The boundary waits rather than add more of them than this to the cursor.
const MAX_UNDECIDED_COUNT: usize = 4_096;
/// The pairs of a core and an anchor slot in one poll, which bound its memory.
const MAX_CORE_SLOTS_PER_POLL: Slot = 16_384;
/// Failed polls halve their scope down to this many anchor slots, for the sake of a slow link.
const MIN_SLOTS_PER_POLL: Slot = 256;
/// A poll ends with the anchor slot in which it has found this many guarantees, of up to 50 KB each.
const MAX_GUARANTEES_PER_POLL: usize = 2_048;
/// Without a quorum of current validators, the boundary stays, so each package enlarges the cursor.
const MAX_UNCONFIRMED_FINISHED_COUNT: usize = 4_096;
const MAX_CONCURRENT_LISTINGS: usize = 8;
/// Guarantors get this fraction of the retention to return with the shards of an uncertified report.
const ABANDONED_RETENTION_DIVISOR: Slot = 8;
/// Repair can certify a report at any time, so a denial holds for its expiry only if it is at most
/// this many slots and this long before. That covers the last polls, even with timeouts.
const MAX_DENIAL_AGE_SLOTS: Slot = 4 * COMPLETE_POLL_INTERVAL_SLOTS;
const MAX_POLL_DURATION: Duration = Duration::from_secs(30);

/// The certified packages that a [`Cursor`] selects. See [`Client::follow`].
pub struct Follower {
    client: Client,
    cursor: Cursor,
    /// A quorum has closed the anchor slots before this one, and their reports are known.
    listed_end: Slot,
    /// Sampled polls leave the anchor slots before this one, which gain no pushes, to complete polls.
    settled_end: Slot,
    /// For a cursor with an open start: polls without a quorum have found every certified package
    /// before this anchor slot, except those that expired while the follower started.
    scanned_end: Slot,
    /// Where the next reading of the seals of undecided reports starts.
    next_revisited_slot: Slot,
    /// How far the client's clock was ahead of the validators' in the last complete poll.
    clock_lead_slots: Slot,
    /// Listed guarantees that no quorum has confirmed yet.
    candidates: BTreeMap<ListPosition, VerifiedGuarantee>,
    /// Unfinished positions that had no shards on two thirds of the validators when they were last
    /// checked, with the slot of that check.
    uncertified: BTreeMap<ListPosition, Slot>,
    /// Whether a slot that does not close kept the last complete poll from reaching `settled_end`.
    has_unlisted_slots: bool,
    /// The highest anchor slot of the importers that sampled polls have found since they last had a
    /// listing of two thirds.
    last_importer_slot: Option<Slot>,
    returned: ReturnedPackages,
    /// Those of the last `certified` packages that have another certified report.
    disputed: BTreeSet<ListPosition>,
    is_disputed: bool,
    is_order_uncertain: bool,
    /// The most anchor slots in the next complete poll.
    max_scope_slots: Slot,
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
            scanned_end: 0,
            next_revisited_slot: 0,
            clock_lead_slots: 0,
            uncertified: BTreeMap::new(),
            has_unlisted_slots: false,
            last_importer_slot: None,
            returned: ReturnedPackages::new(cursor.clone()),
            disputed: BTreeSet::new(),
            is_disputed: false,
            is_order_uncertain: false,
            max_scope_slots: MAX_CORE_SLOTS_PER_POLL,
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
    /// core, and more if it finds an importer. The default is a 24th of a slot,
    /// and the minimum is 50 ms.
    pub fn set_poll_interval(&mut self, poll_interval: Duration) {
        self.poll_interval = poll_interval;
    }

    /// Returns the position after the last package that was returned. To apply each package exactly
    /// once, save it atomically with the effects of that package.
    pub fn cursor(&self) -> &Cursor {
        &self.cursor
    }

    /// Returns whether colluding guarantors had another report of the last package certified.
    ///
    /// The follower audits such reports, and omits those that it proves false. It returns a package
    /// hash again only with this flag, if the later report is correct or cannot be audited.
    pub fn is_disputed(&self) -> bool {
        self.is_disputed
    }

    /// Returns whether the last package may precede one that it imports from: that one has no
    /// certificate yet or a later anchor slot, or repeated segments roots leave their order unproven.
    pub fn is_order_uncertain(&self) -> bool {
        self.is_order_uncertain
    }

    /// Waits for the next certified package. Those that are already certified come in the order of
    /// their anchor slots, and the others as they are certified. It is cancel-safe.
    ///
    /// Network failures are logged and retried. The only error is [`Error::ExpiredCursor`]: a
    /// package that may have been certified has expired before the follower could confirm it, or
    /// the first slot of a new cursor has expired.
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
        let old_state = (self.cursor.boundary, self.cursor.has_advanced);
        loop {
            let guarantee = self.pop_certified();
            if guarantee.is_some() || (self.cursor.boundary, self.cursor.has_advanced) != old_state
            {
                return Ok(guarantee);
            }
            let slot_duration = self.client.parameters().slot_duration();
            if Instant::now() < self.next_complete_poll {
                sleep(self.poll_interval.max(MIN_POLL_INTERVAL)).await;
                // The next complete poll reports an error that persists.
                if !self.has_unlisted_slots {
                    let _ = self.run_sampled_poll().boxed().await;
                    continue;
                }
                // A sampled poll would return live packages before those of the unlisted slots.
                let _ = self.run_unconfirmed_poll().boxed().await;
                if self.certified.get_lowest_position().is_none() {
                    sleep_until(self.next_complete_poll).await;
                }
                continue;
            }
            match self.run_complete_poll().boxed().await {
                Ok(()) => {
                    self.max_scope_slots = (2 * self.max_scope_slots).min(MAX_CORE_SLOTS_PER_POLL)
                }
                Err(error @ Error::ExpiredCursor { .. }) => return Err(error),
                Err(error) => {
                    tracing::warn!("{error}; retrying");
                    self.max_scope_slots = (self.max_scope_slots / 2).max(MIN_SLOTS_PER_POLL);
                    // Its other errors add nothing to the one above.
                    if matches!(error, Error::UnknownEpoch { .. } | Error::TooFewAnswers { .. })
                        && let Err(error @ Error::ExpiredCursor { .. }) =
                            self.run_unconfirmed_poll().boxed().await
                    {
                        return Err(error);
                    }
                    // By a slow clock, the poll may have asked replaced validators.
                    tokio::join!(self.client.sync_clock().boxed(), sleep(slot_duration));
                }
            }
        }
    }

    /// Returns the next certified package, and moves the cursor past it.
    fn pop_certified(&mut self) -> Option<VerifiedGuarantee> {
        let guarantee = self.certified.pop_next();
        if let Some(guarantee) = &guarantee {
            self.cursor.mark_finished(guarantee.into());
            self.returned.insert(guarantee);
            self.is_disputed = self.disputed.remove(&guarantee.into());
            self.is_order_uncertain = self.certified.uncertain.remove(&guarantee.into());
            if self.is_order_uncertain {
                let hash = coreguard_protocol::hex::to_hex(&guarantee.package_hash());
                tracing::warn!("package {hash} may precede a package that it imports from");
            }
        }
        let next_slot =
            self.certified.get_lowest_position().map_or(Slot::MAX, |next| next.anchor_slot);
        self.cursor.advance_to(ListPosition::from_slot(next_slot.min(self.listed_end)));
        guarantee
    }

    /// Fails if a package that the cursor has not passed may have expired by `slot`.
    fn check_expiry(&self, slot: Slot) -> Result<(), Error> {
        let parameters = self.client.parameters();
        let oldest_retained = parameters.get_oldest_retained_anchor(slot);
        let max_age_slots = MAX_DENIAL_AGE_SLOTS
            + MAX_POLL_DURATION.div_duration_f64(parameters.slot_duration()) as Slot;
        let unconfirmed = self.cursor.undecided.iter().find(|position| {
            self.uncertified.get(position).is_none_or(|checked_slot| {
                checked_slot.saturating_add(max_age_slots)
                    < parameters.get_expiry_slot(position.anchor_slot)
            })
        });
        let required_slots = unconfirmed.map(|position| position.anchor_slot).into_iter();
        let scanned_end = if self.cursor.is_start_open() { self.scanned_end } else { 0 };
        let required_slot = self.cursor.get_required_slot().map(|slot| slot.max(scanned_end));
        match required_slots.chain(required_slot).min() {
            Some(first_slot) if first_slot < oldest_retained => {
                let next_cursor = self.cursor.skip_expired_reports(oldest_retained).map(Box::new);
                Err(Error::ExpiredCursor { first_slot, oldest_retained, next_cursor })
            }
            _ => Ok(()),
        }
    }

    /// Finds the certified packages that two thirds of the last known validators list. They are too
    /// few to exclude a report, or may have been replaced, so their listings move no boundary.
    async fn run_unconfirmed_poll(&mut self) -> Result<(), Error> {
        let (client, slot) = (self.client.clone(), self.client.get_current_slot());
        let mut proven_slot = slot;
        if self.check_expiry(slot).is_err() {
            let epoch = client.fetch_latest_epoch().await?;
            proven_slot = client.limit_to_floors_of(&epoch, slot).await?;
            self.check_expiry(proven_slot)?;
        }
        let first_slot =
            self.listed_end.max(client.parameters().get_oldest_retained_anchor(proven_slot));
        let mut end_slot = client.parameters().get_settled_anchor_end(proven_slot);
        let mut checked_end = Slot::MAX;
        for start in (first_slot..=slot).step_by(MIN_SLOTS_PER_POLL as usize) {
            if self.cursor.finished.len() + self.candidates.len() >= MAX_UNCONFIRMED_FINISHED_COUNT
            {
                end_slot = end_slot.min(start);
                break;
            }
            let end = start.saturating_add(MIN_SLOTS_PER_POLL);
            let prefix_end = self.list_synced_prefix(start..end).await?;
            if prefix_end == first_slot {
                return Ok(());
            }
            if prefix_end < end {
                // A later candidate may import from a package of the unlisted slots.
                (end_slot, checked_end) = (end_slot.min(prefix_end), prefix_end);
                break;
            }
        }
        let uncertified =
            BTreeSet::from_iter(self.check_candidates(PollMode::Complete, checked_end).await?);
        let elapsed_slots = client.get_current_slot().saturating_sub(slot);
        let reliable_slot =
            get_expired_end(client.parameters(), proven_slot.saturating_add(elapsed_slots));
        for (position, checked_slot) in &mut self.uncertified {
            if position.anchor_slot >= reliable_slot && uncertified.contains(position) {
                *checked_slot = proven_slot;
            }
        }
        if self.cursor.get_required_slot().is_none() {
            self.scanned_end = get_expired_end(client.parameters(), proven_slot);
        }
        let mut candidates = self.candidates.range(ListPosition::from_slot(self.scanned_end)..);
        let waiting = candidates.find(|(position, _)| !uncertified.contains(position));
        let waiting_slot = waiting.map_or(Slot::MAX, |(position, _)| position.anchor_slot);
        self.scanned_end = self.scanned_end.max(end_slot.min(waiting_slot));
        Ok(())
    }

    /// Lists the longest prefix of `anchor_slots` for which two thirds are synced, by binary search, and
    /// returns its end. One unsynced slot makes a validator's page of the whole range unsynced.
    async fn list_synced_prefix(&mut self, anchor_slots: Range<Slot>) -> Result<Slot, Error> {
        let (Range { mut start, end: mut max_end }, mut end) =
            (anchor_slots.clone(), anchor_slots.end);
        while start < max_end {
            match self.list_candidates(start..end, usize::MAX).await {
                Ok(_) => start = end,
                Err(Error::TooFewListings { .. }) => max_end = end - 1,
                Err(error) => return Err(error),
            }
            end = start + (max_end - start).div_ceil(2);
        }
        Ok(start)
    }

    async fn run_sampled_poll(&mut self) -> Result<(), Error> {
        let client = &self.client;
        if self
            .check_expiry(client.get_current_slot().saturating_sub(self.clock_lead_slots))
            .is_err()
        {
            // The host may have been suspended. Only a complete poll can tell.
            self.next_complete_poll = Instant::now();
            return Ok(());
        }
        let oldest_slot = client.parameters().get_oldest_retained_anchor(client.get_current_slot());
        let first_slot = self.listed_end.max(self.settled_end).max(oldest_slot);
        let importer_slot =
            self.list_candidates(first_slot..Slot::MAX, SAMPLED_LISTER_COUNT).await?;
        self.last_importer_slot = self.last_importer_slot.max(importer_slot);
        // An exporter may arrive after its core was listed, and later still at the sampled listers.
        while let Some(slot) = self.last_importer_slot {
            let anchor_slots = first_slot..slot.saturating_add(1);
            self.last_importer_slot = self.list_candidates(anchor_slots, usize::MAX).await?;
        }
        if Instant::now() < self.scatter_deadline {
            self.check_candidates(PollMode::Repeated, Slot::MAX).await?;
        }
        Ok(())
    }

    /// Returns the highest anchor slot of a new package that has imports.
    async fn list_candidates(
        &mut self,
        anchor_slots: Range<Slot>,
        max_lister_count: usize,
    ) -> Result<Option<Slot>, Error> {
        let (client, is_known) = (&self.client, &|position: &_| self.is_known(position));
        let (epoch, mut listings) = (client.fetch_latest_epoch().await?, Vec::new());
        for &core in &self.cursor.filter().cores {
            let listing = Listing { client, core, max_lister_count, is_known };
            listings.push(listing.run(&epoch, anchor_slots.clone()));
        }
        let guarantees: Vec<_> =
            stream::iter(listings).buffer_unordered(MAX_CONCURRENT_LISTINGS).try_concat().await?;
        let importers = guarantees.iter().filter(|guarantee| guarantee.count_imports() > 0);
        let importer_slot = importers.map(VerifiedGuarantee::anchor_slot).max();
        self.add_candidates(guarantees);
        Ok(importer_slot)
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
        if slot > client.get_current_slot() && client.sync_clock().await {
            // The scope came from a slow clock. The next poll starts at once.
            return Ok(());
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
        self.check_expiry(slot)?;
        if start > first_slot.max(oldest_retained) {
            // The scope omitted retained slots. The next poll starts at once.
            return Ok(());
        }

        if tally.anchor_slots().end < oldest_retained {
            // The clock is still slow, and the boundary must not move to an expired slot.
            sleep(parameters.slot_duration()).await;
            return Ok(());
        }

        let expired_end = get_expired_end(parameters, slot);
        let (mut closed_end, mut attested, mut doubtful) =
            (start, BTreeSet::new(), BTreeSet::new());
        let (denial_slots, mut is_truncated) = (get_denial_slots(parameters, &tally, slot), false);
        for anchor_slot in tally.anchor_slots() {
            if attested.len() >= MAX_GUARANTEES_PER_POLL && anchor_slot >= expired_end {
                is_truncated = true;
                break;
            }
            let votes = tally.count_listing_votes(anchor_slot);
            let is_denial = denial_slots.contains(&anchor_slot);
            self.remove_excluded(anchor_slot, &votes, is_denial);
            let SlotVotes { unlisted, listed, .. } = votes;
            let (is_expiring, actual) = (anchor_slot < expired_end, unlisted.count_all());
            // A slot looks empty if its lists did not arrive. Two thirds include an honest holder.
            let is_required = self.cursor.get_required_slot().is_some();
            if is_expiring && is_required && actual < parameters.two_thirds() {
                return Err(Error::TooFewAnswers { quorum, actual });
            }
            let is_closed = unlisted.is_excluded_by_quorum(parameters) || is_expiring;
            closed_end += Slot::from(closed_end == anchor_slot && is_closed);
            for (report_hash, votes) in listed {
                let position = ListPosition { anchor_slot, report_hash };
                if !self.is_known(&position) && !is_excluded(parameters, &votes, is_denial) {
                    let is_attested = votes.has_honest_holder(parameters);
                    (if is_attested { &mut attested } else { &mut doubtful }).insert(position);
                }
            }
        }
        self.add_candidates(client.copy_sealed(&tally, attested.clone()).await?);
        self.drop_excluded(slot).await?;
        self.candidates.retain(|position, _| position.anchor_slot >= oldest_retained);
        self.cursor.undecided.retain(|position| position.anchor_slot >= oldest_retained);
        let capacity = MAX_UNDECIDED_COUNT.saturating_sub(self.cursor.undecided.len());
        closed_end = closed_end
            .min(doubtful.iter().nth(capacity).map_or(Slot::MAX, |next| next.anchor_slot));
        // A report that enters the cursor is looked up now, since it may expire before the next poll.
        let entering = doubtful.range(..ListPosition::from_slot(closed_end));
        let positions = self.cursor.undecided.iter().chain(entering).copied().collect();
        // A report that no lookup has found may be certified, since the lookup may have failed.
        let missing = self.find_candidates(positions).await;
        let mut uncertified = client.select_denied(missing).boxed().await?;
        uncertified.extend(self.check_candidates(PollMode::Complete, Slot::MAX).await?);
        // Validators deny what has expired during this poll, so the earlier results stand for that.
        let end_slot = slot.saturating_add(client.get_current_slot().saturating_sub(local_slot));
        let reliable_start = ListPosition::from_slot(get_expired_end(parameters, end_slot));
        self.uncertified.retain(|position, _| {
            *position < reliable_start && position.anchor_slot >= oldest_retained
        });
        self.uncertified
            .extend(uncertified.range(reliable_start..).map(|&position| (position, slot)));
        self.returned.remove_finished_slots(&self.cursor);

        // Whatever is neither certified nor excluded stays among the cursor's exceptions.
        // A cursor with an open start has no claim to the packages that expire while it starts.
        let required_start = if self.cursor.is_start_open() { expired_end } else { 0 };
        let undecided = Vec::from_iter(
            (attested.iter().chain(&doubtful).chain(self.candidates.keys()).copied())
                .filter(|position| (required_start..closed_end).contains(&position.anchor_slot))
                .filter(|position| {
                    !self.cursor.is_finished(position) && !self.certified.contains(position)
                }),
        );
        self.warn_of_waiting_packages();
        self.cursor.undecided.extend(undecided);
        self.cursor.advance_to(ListPosition::from_slot(start));
        self.cursor.has_advanced = true;
        (self.listed_end, self.settled_end) = (closed_end, parameters.get_settled_anchor_end(slot));
        self.has_unlisted_slots = tally.anchor_slots().end < self.settled_end;
        if !is_truncated && (closed_end < tally.anchor_slots().end || closed_end >= live_end) {
            self.next_complete_poll =
                Instant::now() + parameters.slot_duration() * COMPLETE_POLL_INTERVAL_SLOTS;
        }
        Ok(())
    }

    fn warn_of_waiting_packages(&self) {
        let mut waiting = (self.cursor.undecided.iter())
            .filter(|position| !self.uncertified.contains_key(position))
            .filter(|position| self.candidates.contains_key(position));
        if let Some(first) = waiting.next() {
            tracing::warn!(
                "waiting for a quorum to confirm {} packages, the oldest of anchor slot {}",
                1 + waiting.count(),
                first.anchor_slot
            );
        }
    }

    /// Makes each of `positions` a candidate, if its guarantee is found. Returns the others.
    async fn find_candidates(
        &mut self,
        mut positions: BTreeSet<ListPosition>,
    ) -> BTreeSet<ListPosition> {
        positions.retain(|position| !self.is_known(position));
        // An invented report, about which validators are unsure, must not hide the others.
        let hashes = Vec::from_iter(positions.iter().map(|position| position.report_hash));
        let found = self.client.recovery.find_known_reports(&hashes, TrafficClass::Reads).await;
        let is_expected = |guarantee: &VerifiedGuarantee| positions.remove(&guarantee.into());
        self.add_candidates(found.into_iter().flatten().filter(is_expected).collect());
        positions
    }

    /// Drops the undecided reports of one scope that a quorum has excluded since. The scopes take turns.
    async fn drop_excluded(&mut self, slot: Slot) -> Result<(), Error> {
        let (parameters, undecided) = (self.client.parameters(), &self.cursor.undecided);
        let next = undecided.range(ListPosition::from_slot(self.next_revisited_slot)..).next();
        let Some((first, last)) = next.or(undecided.first()).zip(undecided.last()) else {
            return Ok(());
        };
        // A request for a single slot asks the validators for an outcome. If no builder does, an
        // abandoned report stays in the cursor, and ends a follower that is stopped when it expires.
        let abandoned_slot = (parameters.get_settled_slot(first.anchor_slot))
            .saturating_add(parameters.retention_slots / ABANDONED_RETENTION_DIVISOR);
        let slot_positions = get_slot_positions(first.anchor_slot);
        let is_abandoned = slot >= abandoned_slot
            && undecided.range(slot_positions).all(|each| self.uncertified.contains_key(each));
        let end_slot = match is_abandoned {
            true => first.anchor_slot.saturating_add(1),
            false => last.anchor_slot.saturating_add(2),
        };
        let scope = self.create_scope(first.anchor_slot..end_slot);
        let is_sufficient = |tally: &SealTally| is_sufficient(parameters, tally);
        let tally = self.client.fetch_seals(scope, parameters.quorum(), is_sufficient).await?;
        let denial_slots = get_denial_slots(parameters, &tally, slot);
        for anchor_slot in tally.anchor_slots() {
            let votes = tally.count_listing_votes(anchor_slot);
            self.remove_excluded(anchor_slot, &votes, denial_slots.contains(&anchor_slot));
        }
        self.next_revisited_slot = tally.anchor_slots().end;
        Ok(())
    }

    fn remove_excluded(&mut self, anchor_slot: Slot, votes: &SlotVotes, is_denial: bool) {
        let is_excluded = |position: &ListPosition| {
            let votes = votes.listed.get(&position.report_hash).unwrap_or(&votes.unlisted);
            is_excluded(self.client.parameters(), votes, is_denial)
        };
        let positions = get_slot_positions(anchor_slot);
        let candidates = self.candidates.extract_if(positions.clone(), |each, _| is_excluded(each));
        candidates.for_each(drop);
        self.cursor.undecided.extract_if(positions, is_excluded).for_each(drop);
    }

    /// Returns the longest scope of one poll at the start of `anchor_slots`.
    fn create_scope(&self, Range { start, end }: Range<Slot>) -> SealScope {
        let cores = self.cursor.filter().cores.clone();
        let slot_count = MAX_CORE_SLOTS_PER_POLL / cores.len().max(1) as Slot;
        let max_end = start.saturating_add(slot_count.min(self.max_scope_slots));
        SealScope::new(self.client.parameters(), start..end.clamp(start, max_end), cores)
    }

    fn is_known(&self, position: &ListPosition) -> bool {
        self.cursor.is_finished(position) || self.candidates.contains_key(position)
    }

    fn add_candidates(&mut self, guarantees: Vec<VerifiedGuarantee>) {
        for guarantee in guarantees {
            // Seals list unsure reports whatever their core.
            let filter = self.cursor.filter();
            if !filter.cores.contains(&guarantee.core()) || !filter.is_match(&guarantee) {
                self.cursor.mark_finished((&guarantee).into());
                continue;
            }
            self.scatter_deadline = Instant::now() + self.client.parameters().slot_duration();
            self.candidates.insert((&guarantee).into(), guarantee);
        }
    }

    /// Moves the candidates that a quorum holds to `certified`. Repair may certify the others at any
    /// time during retention. Returns the positions of those that are proven to have no certificate yet.
    /// It skips the candidates that are anchored in `end_slot` or later.
    async fn check_candidates(
        &mut self,
        mode: PollMode,
        end_slot: Slot,
    ) -> Result<Vec<ListPosition>, Error> {
        let candidates = self.candidates.range(..ListPosition::from_slot(end_slot));
        let guarantees = Vec::from_iter(candidates.map(|(_, guarantee)| guarantee.clone()));
        let results = self.client.poll_certified(&guarantees, mode).boxed().await?;
        let (mut selected, mut uncertified) = (Vec::new(), Vec::new());
        for (guarantee, is_certified) in guarantees.into_iter().zip(results) {
            match is_certified {
                Some(true) => selected.push(guarantee),
                Some(false) => uncertified.push(ListPosition::from(&guarantee)),
                None => {}
            }
        }
        let Selection { mut accepted, disputed, rejected } =
            self.returned.select_reports(&self.client, selected).await?;
        rejected.iter().for_each(|guarantee| self.cursor.mark_finished(guarantee.into()));
        rejected.iter().for_each(|guarantee| _ = self.candidates.remove(&guarantee.into()));
        let accepted_count = accepted.len();
        let slot = self.client.get_current_slot().saturating_sub(self.clock_lead_slots);
        self.defer_importers(&mut accepted, slot).boxed().await;
        if accepted.len() < accepted_count {
            self.scatter_deadline = Instant::now() + self.client.parameters().slot_duration();
        }
        let overtaking = self.list_overtaking_importers(&accepted, slot).boxed().await;
        self.certified = OrderedPackages::fetch(&self.client, &self.cursor, accepted).await;
        self.disputed = disputed;
        self.candidates.retain(|position, _| !self.certified.contains(position));
        self.certified.uncertain.extend(overtaking);
        self.certified.mark_importers_by_hash(self.candidates.values());
        Ok(uncertified)
    }
}

fn get_slot_positions(anchor_slot: Slot) -> Range<ListPosition> {
    ListPosition::from_slot(anchor_slot)..ListPosition::from_slot(anchor_slot.saturating_add(1))
}

/// Returns the end of the anchor slots that expire within two complete polls of `slot`. With a very
/// short retention, they expire before they are closed.
fn get_expired_end(parameters: &Parameters, slot: Slot) -> Slot {
    parameters.get_oldest_retained_anchor(slot.saturating_add(2 * COMPLETE_POLL_INTERVAL_SLOTS))
}

/// Returns the anchor slots in which a seal without a report counts as a denial of its shards. They
/// expire so soon after `slot` that later denials could be due to the expiry, but honest validators
/// still retained them when they sent the seals of `tally`.
fn get_denial_slots(parameters: &Parameters, tally: &SealTally, slot: Slot) -> Range<Slot> {
    let seal_slot = tally.get_confirmed_slot().map_or(Slot::MAX, |slot| slot.saturating_add(1));
    parameters.get_oldest_retained_anchor(seal_slot)..get_expired_end(parameters, slot)
}

/// Returns whether a follower drops the report that has `votes`. `is_denial` is whether its anchor
/// slot is in [`get_denial_slots`].
fn is_excluded(parameters: &Parameters, votes: &Votes, is_denial: bool) -> bool {
    votes.is_excluded_by_quorum(parameters) || is_denial && votes.is_uncertified(parameters)
}

/// Returns whether a quorum has answered for each slot of `tally`, and more answers would exclude
/// nothing more.
fn is_sufficient(parameters: &Parameters, tally: &SealTally) -> bool {
    let denial_slots = get_denial_slots(parameters, tally, tally.get_confirmed_slot().unwrap_or(0));
    tally.anchor_slots().all(|slot| {
        let SlotVotes { unlisted, listed, .. } = tally.count_listing_votes(slot);
        let is_known = |votes: &Votes| {
            let lister_count = votes.get_count(Statement::Held) + votes.get_count(Statement::Open);
            let is_denial_known = votes.is_uncertified(parameters)
                || lister_count >= parameters.confirmation_threshold();
            votes.is_exclusion_known(parameters)
                && (is_denial_known || !denial_slots.contains(&slot))
        };
        unlisted.count_all() >= parameters.quorum()
            && unlisted.is_exclusion_known(parameters)
            && listed.values().all(is_known)
    })
}
