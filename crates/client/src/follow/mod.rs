//! Follows cores: every certified package once, past and then live.
//!
//! | Module | Duty |
//! |---|---|
//! | `cursor` | The position, which outlasts the follower |
//! | `polls` | Finds candidates in the ledger's events and in the validators' listings |
//! | `disputes`, `repetitions` | Omit false reports of a package hash |
//! | `order`, `ancestry`, `deferral` | Return exporters before their importers |
//!
//! A follower repeats these steps:
//!
//! 1. Fetch the ledger's head. Fail if the cursor has advanced and its boundary's slot is no longer
//!    retained, unless this follower has listed that slot. One that has not advanced fails with its
//!    first finished position.
//! 2. Read the events from the boundary's slot on, and those of the undecided positions. Remove the
//!    positions that the ledger has dropped, or has not registered before their slot closed. Fail
//!    if another unfinished position is no longer retained.
//! 3. The candidates are the undecided positions, and the reports that a listing has and that are
//!    not done.
//! 4. Return the certified candidates in ascending order, and mark each as finished and not
//!    undecided. If the cursor has a builder key, mark the packages of other builders without
//!    returning them. Unless two thirds deny on CE 219 that its hash repeats, compare a report with
//!    its package, and omit it if they differ. Audit reports that share an anchor slot and a
//!    package hash, and return no false one. Among one builder's packages with one anchor slot, on
//!    any core, an exporter must precede its importers, whose packages CE 247 or their bundles
//!    supply. Until that slot is settled, defer an importer whose exporter is uncertified, and the
//!    builder's importers of a deferred package. To find such exporters, list two guarantors of
//!    each group that can have signed one, and look up each import that is still unknown. If that
//!    finds no exporter, mark the importer as uncertain.
//! 5. Add the other candidates of the closed slots to the undecided ones.
//! 6. Advance the boundary to the first slot that is open on one of the cores. Remove the finished
//!    positions before it.
//!
//! Without a trusted head, skip steps 2, 5 and 6, and take retention from the (V/3 + 1)th highest
//! floor, plus 500 ms, or from the (V/3 + 1)th highest claimed head if that retains more. Step 4 may
//! also run in between on the CE 208 listings of a few validators, which finds new packages sooner.

mod ancestry;
mod cursor;
mod deferral;
mod disputes;
mod order;
mod polls;
mod repetitions;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use coreguard_protocol::{Slot, VerifiedGuarantee, messages::ListPosition};
use futures::FutureExt;
use tokio::time::{Instant, sleep};

pub use self::cursor::{Cursor, PackageFilter};
use self::{
    disputes::{ReturnedPackages, Selection},
    order::{ImportKeys, OrderedPackages},
    polls::Progress,
};
use crate::{Client, Error};

const POLLS_PER_SLOT: u32 = 24;
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The certified packages that a [`Cursor`] selects. See [`Client::follow`].
pub struct Follower {
    client: Client,
    cursor: Cursor,
    progress: Progress,
    /// Unfinished guarantees that are not in `certified`.
    candidates: BTreeMap<ListPosition, VerifiedGuarantee>,
    returned: ReturnedPackages,
    /// Those of the last `certified` packages that have another certified report.
    disputed: BTreeSet<ListPosition>,
    is_disputed: bool,
    is_order_uncertain: bool,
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
            progress: Progress::new(&cursor),
            returned: ReturnedPackages::new(cursor.clone()),
            disputed: BTreeSet::new(),
            is_disputed: false,
            is_order_uncertain: false,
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
            if Instant::now() < self.next_complete_poll {
                sleep(self.poll_interval.max(MIN_POLL_INTERVAL)).await;
                // The next complete poll reports an error that persists.
                let _ = self.run_sampled_poll().boxed().await;
                continue;
            }
            match self.run_complete_poll().boxed().await {
                Ok(()) => {}
                Err(error @ Error::ExpiredCursor { .. }) => return Err(error),
                Err(error) => {
                    tracing::warn!("{error}; retrying");
                    self.progress.shrink_scope();
                    if self.certified.get_lowest_position().is_none() {
                        // By a slow clock, the poll may have asked replaced validators.
                        let slot_duration = self.client.parameters().slot_duration();
                        tokio::join!(self.client.sync_clock().boxed(), sleep(slot_duration));
                    }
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
        self.cursor.advance_to(ListPosition::from_slot(next_slot.min(self.progress.closed_end)));
        guarantee
    }

    fn is_known(&self, position: &ListPosition) -> bool {
        self.cursor.is_finished(position) || self.candidates.contains_key(position)
    }

    fn add_candidates(&mut self, guarantees: Vec<VerifiedGuarantee>) {
        for guarantee in guarantees {
            let filter = self.cursor.filter();
            if !filter.cores.contains(&guarantee.core()) || !filter.is_match(&guarantee) {
                self.cursor.mark_finished((&guarantee).into());
                continue;
            }
            self.scatter_deadline = Instant::now() + self.client.parameters().slot_duration();
            self.candidates.insert((&guarantee).into(), guarantee);
        }
    }

    /// Moves the candidates at `positions`, which are certified, to `certified`. Those that wait for an
    /// audit or for an exporter stay candidates.
    async fn select_candidates(&mut self, positions: BTreeSet<ListPosition>) -> Result<(), Error> {
        let selected = positions.iter().filter_map(|position| self.candidates.get(position));
        let selected = Vec::from_iter(selected.cloned());
        let Selection { mut accepted, disputed, rejected } =
            self.returned.select_reports(&self.client, selected).await?;
        rejected.iter().for_each(|guarantee| self.cursor.mark_finished(guarantee.into()));
        rejected.iter().for_each(|guarantee| _ = self.candidates.remove(&guarantee.into()));
        let accepted_count = accepted.len();
        let slot = self.client.get_current_slot().saturating_sub(self.progress.clock_lead_slots);
        let import_keys = &ImportKeys::default();
        let unresolved = self.defer_importers(&mut accepted, import_keys, slot).boxed().await;
        if accepted.len() < accepted_count {
            self.scatter_deadline = Instant::now() + self.client.parameters().slot_duration();
        }
        let overtaking = self.list_overtaking_importers(&accepted, import_keys, slot).boxed().await;
        self.certified =
            OrderedPackages::fetch(&self.client, &self.cursor, accepted, import_keys).await;
        self.disputed = disputed;
        self.candidates.retain(|position, _| !self.certified.contains(position));
        self.certified.uncertain.extend(overtaking.into_iter().chain(unresolved));
        self.certified.mark_importers_by_hash(self.candidates.values());
        Ok(())
    }
}

fn get_slot_positions(anchor_slot: Slot) -> Range<ListPosition> {
    ListPosition::from_slot(anchor_slot)..ListPosition::from_slot(anchor_slot.saturating_add(1))
}
