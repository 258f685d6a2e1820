//! Follows the final order: each certified report of some cores once, in the same order everywhere.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use coreguard_ledger::{
    CoreEvents, Entry, Event, EventKind, Height, MAX_READ_RANGES, Position, RangeStart, ReadQuery,
};
use coreguard_network::TrafficClass;
use coreguard_protocol::{
    CoreIndex, Slot, VerifiedGuarantee,
    messages::{GuaranteeKey, GuaranteeLookup},
};
use coreguard_request::{methods::FindGuarantees, start_call};
use coreguard_runtime::{Pool, run_blocking};
use futures::future::{join_all, try_join_all};
use tokio::time::{sleep, timeout};

use super::{
    cursor::LedgerCursor,
    duplicates::CertifiedPackages,
    events::create_batches,
    head::increase_wait,
    merge::{Continuity, EventMerger, Step, get_start_tree},
};
use crate::{ArchiveError, Client, Error};

const RETRY_DELAY: Duration = Duration::from_secs(1);
/// The guarantees of one request, of up to 50 KB each.
const MAX_GUARANTEE_COUNT: usize = 64;
const GUARANTEES_TIMEOUT: Duration = Duration::from_secs(2);

/// A certified package, and its position in the final order.
#[derive(Clone, Debug)]
pub struct FinalPackage {
    /// The report that was certified.
    pub guarantee: VerifiedGuarantee,
    /// The block that has certified it.
    pub height: Height,
    /// Its index among that block's certifications of all cores.
    pub index: u32,
}

/// The certified packages that a [`LedgerCursor`] selects. See [`Client::follow_ledger`].
pub struct LedgerFollower {
    client: Client,
    cursor: LedgerCursor,
    merger: EventMerger,
    /// The events after the cursor, in the final order. Pages are fetched only while it is empty.
    steps: VecDeque<Step>,
    /// Those of some of `steps`.
    guarantees: BTreeMap<Entry, VerifiedGuarantee>,
    /// Those before the cursor, by core.
    certified: BTreeMap<CoreIndex, CertifiedPackages>,
    is_disputed: bool,
    /// How long a validator may wait for the next head. It grows in a halt.
    wait: Duration,
}

impl Client {
    /// Returns a follower of the final order that continues after `cursor`.
    pub fn follow_ledger(&self, cursor: LedgerCursor) -> Result<LedgerFollower, Error> {
        if cursor.network_id != self.network().id() {
            return Err(Error::ForeignCursor);
        }
        let cores = &cursor.filter().cores;
        cores.iter().try_for_each(|&core| self.check_core(core))?;
        Ok(LedgerFollower {
            client: self.clone(),
            merger: EventMerger::new(
                cores.iter().map(|&core| (core, cursor.trees.get(&core).copied())),
            ),
            // A cursor does not have the packages that an earlier follower has passed.
            certified: (cursor.trees.keys())
                .map(|&core| (core, CertifiedPackages::new(Slot::MAX)))
                .collect(),
            is_disputed: false,
            cursor,
            steps: VecDeque::new(),
            guarantees: BTreeMap::new(),
            wait: self.get_first_wait(),
        })
    }

    /// Returns the guarantees that the preferred validator has of `entries`.
    pub(crate) async fn request_guarantees(
        &self,
        entries: &[Entry],
    ) -> Option<Vec<VerifiedGuarantee>> {
        let keys =
            entries.iter().map(|entry| GuaranteeKey::Report(entry.report_hash.into())).collect();
        let (peer, mut found) = (self.ledger.get_preferred_peer()?, Vec::new());
        let receive = async {
            let replies =
                start_call::<FindGuarantees>(&self.endpoint, &peer, TrafficClass::Reads, &keys);
            let mut replies = replies.await.ok()?;
            for _ in entries {
                if let GuaranteeLookup::Found(guarantees) =
                    replies.receive(usize::MAX).await.ok()?
                {
                    found.extend(guarantees.into_iter().next());
                }
            }
            replies.receive_end().await.ok()
        };
        let _ = timeout(GUARANTEES_TIMEOUT, receive).await;
        let first_slot = entries.iter().map(|entry| entry.anchor_slot).min()?;
        // The local clock may be behind the head's, and a guarantee's slot follows its anchor.
        let (parameters, head) = (self.parameters(), self.get_ledger_head()?);
        let head_slot = parameters.get_slot(Duration::from_millis(head.time_ms));
        let epochs = parameters.get_epoch_range(first_slot..=head_slot);
        let epochs = epochs.start..epochs.end.min(head.schedule_end_epoch);
        Box::pin(self.fetch_epochs(epochs)).await.ok()?;
        let schedule = self.schedule.clone();
        let verify = move || VerifiedGuarantee::verify_all(&*schedule, found);
        Some(run_blocking(Pool::Short, verify).await.into_iter().flatten().collect())
    }
}

impl LedgerFollower {
    /// Returns the position after the last package that was returned. To apply each package exactly
    /// once, save it atomically with the effects of that package.
    pub fn cursor(&self) -> &LedgerCursor {
        &self.cursor
    }

    /// Returns whether the last package has the core, anchor slot and package hash of an earlier one
    /// of the final order. Colluding guarantors had both reports certified, so at least one is false.
    /// Every follower gives the same result.
    pub fn is_disputed(&self) -> bool {
        self.is_disputed
    }

    /// Waits for the next package of the final order, in which an importer can precede its exporter.
    /// It is cancel-safe.
    ///
    /// Network failures are logged and retried. The only errors are [`Error::ExpiredLedgerCursor`] and
    /// [`Error::LedgerFork`]. With an [archive](Client::with_archive), it returns expired packages too,
    /// and an [archive's fault](Error::is_archive_fault) replaces the first error.
    pub async fn next_package(&mut self) -> Result<FinalPackage, Error> {
        loop {
            if let Some(package) = self.advance_cursor().await? {
                return Ok(package);
            }
        }
    }

    /// As [`Self::next_package`], but returns `None` when the cursor has moved without a package.
    pub async fn advance_cursor(&mut self) -> Result<Option<FinalPackage>, Error> {
        loop {
            let Some(Event { entry, height, index, .. }) = self.find_selected_event().await? else {
                return Ok(None);
            };
            let Some(is_disputed) = self.certified.entry(entry.core).or_default().contains(&entry)
            else {
                Box::pin(self.read_passed_events()).await?;
                continue;
            };
            if let Some(guarantee) = self.guarantees.remove(&entry) {
                self.pass_step();
                self.cursor.is_start_open = false;
                let is_match = self.cursor.filter().is_match(&guarantee);
                if is_match {
                    self.is_disputed = is_disputed;
                }
                return Ok(is_match.then_some(FinalPackage { guarantee, height, index }));
            }
            match entry.anchor_slot < self.update_start() && self.client.archive.is_some() {
                true => Box::pin(self.read_archived_guarantees()).await?,
                false => Box::pin(self.fetch_guarantees(entry)).await,
            }
        }
    }

    /// As [`Self::next_package`], but returns only the certification. It fetches no guarantee, so it
    /// returns the packages of every builder.
    pub async fn next_event(&mut self) -> Result<Event, Error> {
        loop {
            if let Some(event) = self.find_selected_event().await? {
                self.guarantees.remove(&event.entry);
                self.pass_step();
                self.cursor.is_start_open = false;
                return Ok(event);
            }
        }
    }

    fn is_selected(&self, event: &Event) -> bool {
        event.kind == EventKind::Certified && event.entry.anchor_slot >= self.cursor.first_slot
    }

    fn pass_step(&mut self) {
        if let Some(Step { event, tree, position }) = self.steps.pop_front() {
            self.certified.entry(event.entry.core).or_default().add_event(&event);
            self.cursor.trees.insert(event.entry.core, tree);
            self.cursor.position = self.cursor.position.max(position);
        }
    }

    /// Returns the first slot that the client's head retains whole, and raises an open start to it.
    fn update_start(&mut self) -> Slot {
        let first_retained =
            self.client.get_ledger_head().map_or(0, |head| head.get_complete_start());
        if self.cursor.is_start_open && !self.needs_archived_start() {
            self.cursor.first_slot = self.cursor.first_slot.max(first_retained);
        }
        first_retained
    }

    /// Returns whether the cursor is a new one of slot 0, which stands for the archive's first slot.
    fn needs_archived_start(&self) -> bool {
        let LedgerCursor { is_start_open, first_slot, trees, .. } = &self.cursor;
        *is_start_open && *first_slot == 0 && trees.is_empty() && self.client.archive.is_some()
    }

    /// Fails if the cursor's first slot has expired before each core's start was found.
    fn check_start(&self, first_retained: Slot) -> Result<(), Error> {
        let is_start_expired = self.cursor.first_slot < first_retained;
        if !self.merger.has_started() && is_start_expired && self.client.archive.is_none() {
            return Err(self.create_expiry_error(first_retained));
        }
        Ok(())
    }

    fn create_expiry_error(&self, oldest_retained: Slot) -> Error {
        let mut next_cursor = Box::new(self.cursor.clone());
        next_cursor.is_start_open = true;
        Error::ExpiredLedgerCursor { oldest_retained, next_cursor }
    }

    /// Returns the next selected event without passing it, or `None` if the cursor has moved and
    /// there is none yet.
    async fn find_selected_event(&mut self) -> Result<Option<Event>, Error> {
        let (mut has_moved, mut retry_delay) = (false, RETRY_DELAY);
        loop {
            let first_retained = self.update_start();
            self.steps.extend(std::iter::from_fn(|| self.merger.pop_step()));
            while let Some(&Step { event, .. }) = self.steps.front() {
                if !self.is_selected(&event) {
                    self.guarantees.remove(&event.entry);
                    self.pass_step();
                    has_moved = true;
                } else if event.entry.anchor_slot < first_retained
                    && !self.guarantees.contains_key(&event.entry)
                    && self.client.archive.is_none()
                {
                    return Err(self.create_expiry_error(first_retained));
                } else {
                    return Ok(Some(event));
                }
            }
            let (starts, after) = self.merger.plan_read(self.cursor.first_slot);
            // From the head on, no package may expire unseen.
            has_moved |= after.is_some() && std::mem::take(&mut self.cursor.is_start_open);
            if has_moved {
                return Ok(None);
            }
            // Validators refuse a start whose events they have deleted.
            self.check_start(first_retained)?;
            match Box::pin(self.fetch_restored_pages(&starts, after)).await {
                Ok(pages) => has_moved = self.add_pages(&starts, pages)?,
                Err(error) if error.is_archive_fault() => return Err(error),
                Err(error) => {
                    tracing::warn!(%error, "cannot read the ledger; retrying");
                    self.client.ledger.forget_preferred_peer();
                    Box::pin(self.client.sync_clock()).await;
                    sleep(self.client.draw_duration(retry_delay / 2..=retry_delay)).await;
                    retry_delay = increase_wait(retry_delay);
                }
            }
        }
    }

    /// As [`Self::fetch_pages`], with the events that only the archive still has.
    async fn fetch_restored_pages(
        &mut self,
        starts: &[(CoreIndex, RangeStart)],
        after: Option<Position>,
    ) -> Result<Vec<CoreEvents>, Error> {
        let (client, first_slot) = (self.client.clone(), self.cursor.first_slot);
        if client.archive.is_none() {
            return self.fetch_pages(starts, after).await;
        }
        // The first head determines an open start, and which start has expired.
        let Some(head) = client.get_ledger_head() else {
            return client.refresh_ledger_head().await.map(|_| Vec::new());
        };
        if self.needs_archived_start() {
            let slots = starts.iter().map(|&(core, _)| client.find_first_archived_slot(core));
            let slots = try_join_all(Vec::from_iter(slots)).await?;
            self.cursor.first_slot =
                slots.into_iter().fold(0, Slot::max).min(head.get_complete_start());
            self.cursor.is_start_open = false;
            return Ok(Vec::new());
        }
        let mut starts = starts.to_vec();
        for (core, start) in &mut starts {
            if matches!(*start, RangeStart::Slot(slot) if slot < head.get_complete_start())
                && !self.cursor.is_start_open
            {
                *start = RangeStart::Index(client.find_archived_start(*core, first_slot).await?);
            }
        }
        let mut pages = Vec::new();
        for (page, (core, start)) in self.fetch_pages(&starts, after).await?.into_iter().zip(starts)
        {
            pages.push(match start {
                RangeStart::Index(index) if !self.has_early_start(&page) => {
                    client.restore_events(core, index..u64::MAX, page).await?
                }
                _ => page,
            });
        }
        Ok(pages)
    }

    /// Returns whether no event before `page` can be selected.
    fn has_early_start(&self, page: &CoreEvents) -> bool {
        let is_early =
            |event: &Event| event.get_slot(self.client.parameters()) < self.cursor.first_slot;
        page.range.get_indices().start == 0 || page.range.events.first().is_some_and(is_early)
    }

    /// Returns a page for each of `starts`, or none if the caller should plan again.
    async fn fetch_pages(
        &mut self,
        starts: &[(CoreIndex, RangeStart)],
        after: Option<Position>,
    ) -> Result<Vec<CoreEvents>, Error> {
        let client = &self.client;
        let has_later_head =
            |after| client.get_ledger_head().is_some_and(|head| head.get_position() > after);
        match after {
            None if starts.is_empty() => std::future::pending().await,
            None if client.get_ledger_head().is_none() => {
                // The first head determines an open start.
                client.refresh_ledger_head().await?;
                return Ok(Vec::new());
            }
            None => _ = client.refresh_ledger_head().await?,
            Some(after) if has_later_head(after) => {}
            Some(after) if starts.len() > MAX_READ_RANGES => {
                _ = client.wait_for_ledger_head(after).await
            }
            Some(after) => {
                let queries = create_batches(starts, Slot::MAX).remove(0);
                let query = ReadQuery::Ranges(queries.clone());
                let Some((header, answer)) = client.poll_ledger(after, self.wait, &query).await
                else {
                    self.wait = increase_wait(self.wait);
                    return Ok(Vec::new());
                };
                self.wait = client.get_first_wait();
                return Ok(client.verify_ranges(&header, &queries, answer).unwrap_or_default());
            }
        }
        self.wait = client.get_first_wait();
        client.fetch_event_pages(self.cursor.position, starts, Slot::MAX).await
    }

    /// Returns whether the cursor has moved.
    fn add_pages(
        &mut self,
        starts: &[(CoreIndex, RangeStart)],
        pages: Vec<CoreEvents>,
    ) -> Result<bool, Error> {
        let (first_retained, mut has_moved) = (self.update_start(), false);
        self.check_start(first_retained)?;
        for (&(core, _), page) in starts.iter().zip(pages) {
            let continuity = self.merger.check_page(core, &page);
            match continuity {
                Continuity::Extends => {}
                Continuity::Forks => {
                    return Err(Error::LedgerFork { core, height: page.header.height });
                }
                Continuity::Skips if !self.has_early_start(&page) => {
                    return Err(self.create_expiry_error(first_retained));
                }
                Continuity::Starts if !self.has_early_start(&page) => {
                    let first_slot = self.cursor.first_slot;
                    return Err(ArchiveError::LateStart { core, first_slot }.into());
                }
                Continuity::Starts | Continuity::Skips => {
                    self.cursor.trees.insert(core, get_start_tree(&page));
                    self.cursor.position = self.cursor.position.max(page.header.get_position());
                    has_moved = true;
                }
            }
            self.merger.add_page(core, &page);
        }
        Ok(has_moved)
    }

    /// Tries once to read the events before the first step, of its anchor slot and all open ones.
    async fn read_passed_events(&mut self) -> Result<(), Error> {
        let (first_retained, Step { event, tree, position }) = (self.update_start(), self.steps[0]);
        let Entry { core, anchor_slot, .. } = event.entry;
        let first_slot =
            anchor_slot.min(event.closed_end.max(self.cursor.first_slot).max(first_retained));
        let end = (tree.event_count - 1, position);
        match self.client.fetch_certified_packages(core, first_slot, end).await {
            Ok(packages) => _ = self.certified.insert(core, packages),
            Err(error) if error.is_archive_fault() => return Err(error),
            // The guarantee may have been fetched before its slot expired.
            Err(_) if anchor_slot < first_retained && self.client.archive.is_none() => {
                return Err(self.create_expiry_error(first_retained));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot read the events before the cursor; retrying");
                self.client.ledger.forget_preferred_peer();
                self.client.sync_clock().await;
                sleep(RETRY_DELAY).await;
            }
        }
        Ok(())
    }

    /// Tries once to read the guarantee of the first step, with those of the next selected events.
    async fn read_archived_guarantees(&mut self) -> Result<(), Error> {
        let selected = self.steps.iter().filter(|step| self.is_selected(&step.event));
        let reads = selected.take(MAX_GUARANTEE_COUNT).map(|step| {
            self.client.read_archived_guarantee(step.tree.event_count - 1, step.event.entry)
        });
        let results = join_all(Vec::from_iter(reads)).await;
        for (index, result) in results.into_iter().enumerate() {
            match result {
                Ok(guarantee) => self.add_guarantee(guarantee),
                Err(_) if index > 0 => {}
                Err(error) if error.is_archive_fault() => return Err(error),
                Err(error) => {
                    tracing::warn!(%error, "cannot read an archived report; retrying");
                    sleep(RETRY_DELAY).await;
                }
            }
        }
        Ok(())
    }

    /// Tries once to fetch the guarantee of `first`, with those of the next selected events.
    async fn fetch_guarantees(&mut self, first: Entry) {
        let selected =
            self.steps.iter().map(|step| &step.event).filter(|event| self.is_selected(event));
        let missing =
            selected.map(|event| event.entry).filter(|entry| !self.guarantees.contains_key(entry));
        let (client, entries) = (&self.client, Vec::from_iter(missing.take(MAX_GUARANTEE_COUNT)));
        let mut found = client.request_guarantees(&entries).await.unwrap_or_default();
        if !found.iter().any(|guarantee| Entry::from(guarantee) == first) {
            client.ledger.forget_preferred_peer();
            // A slow clock selects validators that may have been replaced.
            client.sync_clock().await;
            let keys = [GuaranteeKey::Report(first.report_hash.into())];
            match client.recovery.find_guarantees(&keys, TrafficClass::Reads).await {
                Ok(guarantees) if !guarantees[0].is_empty() => found.extend(guarantees.concat()),
                result => {
                    tracing::warn!(error = ?result.err(), "cannot fetch a certified report; retrying");
                    sleep(RETRY_DELAY).await;
                }
            }
            // It selects another validator, and shows whether the report has expired.
            let _ = client.sample_ledger_heads().await;
        }
        found.retain(|guarantee| entries.contains(&guarantee.into()));
        found.into_iter().for_each(|guarantee| self.add_guarantee(guarantee));
    }

    /// `guarantee` must be that of a selected step.
    fn add_guarantee(&mut self, guarantee: VerifiedGuarantee) {
        self.client.parent_cache.insert_root(guarantee.segments_root());
        self.guarantees.insert(Entry::from(&guarantee), guarantee);
    }
}
