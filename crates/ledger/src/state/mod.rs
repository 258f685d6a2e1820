//! The state after a block, which is a pure function of the blocks up to it.

mod entries;
mod limits;
mod retention;
mod schedule;
mod snapshot;
mod transition;

use std::{ops::RangeBounds, sync::Arc, time::Duration};

use coreguard_protocol::{
    CoreIndex, EpochIndex, Hash, Network, Parameters, Public, ScheduleRecord, SignedRecord, Slot,
};

pub(crate) use self::entries::MAX_RETRY_COUNT;
use self::{
    entries::{Entries, Registration, SetHash},
    retention::RetentionMarks,
    schedule::ScheduleWindow,
};
pub use self::{
    limits::StateLimits,
    snapshot::Snapshot,
    transition::{Draft, Transition},
};
use crate::{
    BlockError, CoreSummary, Entry, EventTrees, Header, Height, KeyAnnouncement, Origin, Status,
    Voters,
    tree::{CoreState, compute_summaries_root, hash_value},
    voters::KeyTable,
};

/// The part of the state that is small enough to be copied for each proposal.
#[derive(Clone, Debug)]
struct Overview {
    header: Header,
    /// The hash of `header`.
    hash: Hash,
    /// The slot of the first block's time, or `Slot::MAX` before that block.
    first_slot: Slot,
    /// The entries of that block.
    listed: Arc<[Entry]>,
    cores: Vec<Arc<CoreState>>,
    entries_hash: SetHash,
    marks: RetentionMarks,
    schedule: ScheduleWindow,
    /// The keys of the voters of that block and of the next.
    keys: Arc<KeyTable>,
    /// The hash of the announcements of `keys`.
    keys_hash: Hash,
    /// The voters of the next block.
    voters: Arc<Voters>,
}

impl Overview {
    fn get_next_voter_epoch(&self, parameters: &Parameters) -> EpochIndex {
        self.schedule.get_next_voter_epoch(parameters, &self.header)
    }

    fn set_keys(&mut self, keys: KeyTable) {
        self.keys_hash = hash_value(&Vec::from_iter(keys.values().map(|key| &key.announcement)));
        self.keys = keys.into();
    }

    /// Sets the fields of the header that commit to the state, and then its hash.
    fn complete_header(&mut self) {
        let summaries = || self.cores.iter().map(|core| core.summary);
        let Self { listed, entries_hash, marks, schedule, keys_hash, .. } = &*self;
        let rest =
            (entries_hash.compute_digest(), &listed[..], marks, schedule.get_bounds(), keys_hash);
        self.header = Header {
            closed_end: summaries().map(|core| core.closed_end).min().unwrap_or_default(),
            next_voters_hash: self.voters.hash(),
            schedule_end_epoch: schedule.get_end_epoch(),
            schedule_hash: schedule.get_hash(),
            state_root: hash_value(&(rest, self.first_slot)),
            events_root: compute_summaries_root(&self.cores),
            ..self.header
        };
        self.hash = self.header.compute_hash();
    }
}

/// Everything that is needed to check the next block.
#[derive(Clone, Debug)]
pub struct State {
    network: Arc<Network>,
    overview: Overview,
    entries: Entries,
}

impl State {
    /// Returns the state at height zero. Its hash depends only on the network and the voters, so
    /// that validators with slightly different origins vote on the same first block.
    pub fn from_origin(network: Arc<Network>, origin: &Origin) -> Result<Self, BlockError> {
        let voters = Arc::new(Voters::new(origin.record.roster.clone(), &KeyTable::new()));
        let mut overview = Overview {
            header: Header {
                network_id: network.id(),
                complete_start: origin.complete_start,
                ..Header::default()
            },
            hash: hash_value(&(b"coreguard_ledger_origin", network.id(), voters.hash())),
            first_slot: Slot::MAX,
            listed: Arc::default(),
            cores: vec![Arc::default(); network.parameters().core_count().into()],
            entries_hash: SetHash::default(),
            marks: RetentionMarks::new(origin.retention_time_ms),
            schedule: ScheduleWindow::new(&network, origin)?,
            keys: Arc::default(),
            keys_hash: Hash::default(),
            voters,
        };
        overview.set_keys(KeyTable::new());
        Ok(Self { network, overview, entries: Entries::default() })
    }

    /// Returns the network.
    pub fn network(&self) -> &Arc<Network> {
        &self.network
    }

    /// Returns the network's fixed parameters.
    pub fn parameters(&self) -> &Parameters {
        self.network.parameters()
    }

    /// Returns the bounds on the entries.
    pub fn get_limits(&self) -> StateLimits {
        self.entries.limits
    }

    /// Replaces the default bounds, also for all later heads.
    pub fn set_limits(&mut self, limits: StateLimits) {
        self.entries.limits = limits;
    }

    /// Returns how many pending entries of closed slots the state keeps for one core.
    pub fn get_undecided_capacity(&self) -> usize {
        self.get_limits().max_undecided_count / self.overview.cores.len()
    }

    /// Returns the header of the last block, which is called the head.
    pub fn header(&self) -> &Header {
        &self.overview.header
    }

    /// Returns the head's hash.
    pub fn hash(&self) -> Hash {
        self.overview.hash
    }

    /// Returns the entries that the head lists.
    pub fn get_listed_entries(&self) -> &Arc<[Entry]> {
        &self.overview.listed
    }

    /// Returns the voters of the next block.
    pub fn voters(&self) -> &Arc<Voters> {
        &self.overview.voters
    }

    /// Returns the record that names the voters of the next block.
    pub fn get_voter_record(&self) -> &Arc<ScheduleRecord> {
        self.overview.schedule.get_record(self.overview.get_next_voter_epoch(self.parameters()))
    }

    /// Returns the time between two blocks that the voters' record asks for.
    pub fn get_block_interval(&self) -> Duration {
        self.get_voter_record().roster.get_block_interval()
    }

    /// Returns the epoch after the last final record.
    pub fn get_schedule_end_epoch(&self) -> EpochIndex {
        self.overview.schedule.get_end_epoch()
    }

    /// Returns the key that signs the next schedule record.
    pub fn get_authority(&self) -> Public {
        self.overview.schedule.get_authority()
    }

    /// Returns the slot of the head's time.
    pub fn get_slot(&self) -> Slot {
        self.parameters().get_slot(Duration::from_millis(self.header().time_ms))
    }

    /// Returns the slot of the first block, or `Slot::MAX` before it. Release 0.3.0 can have called only
    /// packages of earlier slots expired.
    pub fn get_first_block_slot(&self) -> Slot {
        self.overview.first_slot
    }

    /// Returns the first anchor slot that is not settled.
    pub fn get_settled_end(&self) -> Slot {
        self.parameters().get_settled_anchor_end(self.get_slot())
    }

    /// Returns the closure and the events of `core`, which must exist.
    pub fn get_core_summary(&self, core: CoreIndex) -> CoreSummary {
        self.overview.cores[usize::from(core)].summary
    }

    /// Returns the head with the peaks of each core's events.
    pub fn get_event_trees(&self) -> EventTrees {
        EventTrees { header: self.overview.header, cores: self.overview.cores.clone() }
    }

    /// Returns a function that lists the BLS keys of the head's voters and of the next block's.
    pub fn share_announcements(&self) -> impl Fn() -> Vec<KeyAnnouncement> + use<> {
        let keys = self.overview.keys.clone();
        move || keys.values().map(|key| key.announcement.clone()).collect()
    }

    /// Returns the status of `entry`.
    pub fn get_status(&self, entry: &Entry) -> Status {
        self.overview.get_status(entry, self.entries.registrations.get(entry).copied())
    }

    /// Returns whether the state has certified an entry with the core, slot and report hash of `report`.
    pub fn has_certified_report(&self, report: &Entry) -> bool {
        let range = Entry::get_prefix_range(report.core, report.anchor_slot, &report.report_hash);
        self.iterate_entries(range).any(|entry| self.get_status(entry) == Status::Certified)
    }

    /// Returns how many blocks have listed `entry` again, up to a limit, if it is pending.
    pub(crate) fn get_retry_count(&self, entry: &Entry) -> Option<u8> {
        self.find_last_listing(entry).map(|(_, retry_count)| retry_count)
    }

    /// Returns the height of the last block that lists `entry`, and its retry count, if it is pending.
    pub(crate) fn find_last_listing(&self, entry: &Entry) -> Option<(Height, u8)> {
        match *self.entries.registrations.get(entry)? {
            Registration::Pending { due_height, retry_count } => {
                Some((due_height.saturating_sub(1 << retry_count), retry_count))
            }
            Registration::Certified | Registration::Dropped => None,
        }
    }

    /// Returns the number of entries in the state.
    pub fn count_entries(&self) -> usize {
        self.entries.registrations.len()
    }

    /// Returns the number of pending entries.
    pub fn count_pending_entries(&self) -> usize {
        self.entries.count_pending()
    }

    /// Iterates over the entries of the state that are in `range`.
    pub fn iterate_entries(&self, range: impl RangeBounds<Entry>) -> impl Iterator<Item = &Entry> {
        self.entries.iterate_range(range)
    }

    /// Iterates over the pending entries of `core`, in no useful order.
    pub(crate) fn iterate_pending_entries(&self, core: CoreIndex) -> impl Iterator<Item = &Entry> {
        self.entries.iterate_due(core, Height::MAX - 1)
    }

    /// Iterates in ascending order over the anchor slots of the entries of `core` that are settled but
    /// not closed. Each comes with whether its entry is certified.
    pub(crate) fn iterate_settled_anchors(
        &self,
        core: CoreIndex,
    ) -> impl Iterator<Item = (Slot, bool)> {
        let slots = self.get_core_summary(core).closed_end..self.get_settled_end();
        (self.entries.registrations.range(Entry::get_range(core, slots))).map(
            |(entry, registration)| (entry.anchor_slot, *registration == Registration::Certified),
        )
    }

    /// Returns the longest prefix of `records` that the next block can add.
    pub(crate) fn select_valid_records(
        &self,
        records: impl Iterator<Item = SignedRecord>,
    ) -> Vec<SignedRecord> {
        let mut schedule = self.overview.schedule.clone();
        records.take_while(|signed| schedule.append(&self.network, signed).is_ok()).collect()
    }

    /// Makes the block of `transition` the head.
    ///
    /// # Panics
    /// If `transition` was computed for another head.
    pub fn commit(&mut self, transition: &Transition) {
        assert_eq!(transition.overview.header.parent_hash, self.hash());
        self.entries.apply_changes(&transition.changes);
        self.overview = transition.overview.clone();
    }
}

impl Overview {
    fn get_status(&self, entry: &Entry, registration: Option<Registration>) -> Status {
        let core = self.cores.get(usize::from(entry.core));
        match registration {
            Some(Registration::Pending { .. }) => Status::Pending,
            _ if core.is_none_or(|core| entry.anchor_slot < core.summary.closed_end) => {
                Status::Closed
            }
            Some(Registration::Certified) => Status::Certified,
            Some(Registration::Dropped) => Status::Dropped,
            None => Status::Unregistered,
        }
    }
}
