//! A whole state, for a validator's disk and for peers that are far behind.

use std::sync::Arc;

use coreguard_protocol::{
    Network, Roster, Slot,
    codec::{Decode, Encode},
};

use super::{
    CoreState, Overview, State,
    entries::{Changes, Entries, Registration, SetHash},
    retention::RetentionMarks,
    schedule::ScheduleWindow,
};
use crate::{
    BlockError, Certificate, CoreSummary, Entry, Header, KeyAnnouncement, Subject, Voters,
    keys::VoterKey, tree::Frontier, voters::KeyTable,
};

/// A head, its certificate and its state.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Snapshot {
    /// The head.
    pub header: Header,
    /// The precommits that make it final.
    pub certificate: Certificate,
    first_slot: Slot,
    listed: Vec<Entry>,
    cores: Vec<(Slot, Frontier)>,
    marks: RetentionMarks,
    schedule: ScheduleWindow,
    keys: Vec<KeyAnnouncement>,
    entries: Vec<(Entry, Registration)>,
}

impl State {
    /// Returns the length of those parts of a snapshot that can grow beyond a megabyte.
    pub fn estimate_snapshot_len(&self) -> usize {
        let entry_len = (Entry::default(), Registration::Certified).encoded_size();
        (self.count_entries() + self.overview.listed.len()) * entry_len
            + self.overview.schedule.encoded_size()
    }

    /// Copies the state. `certificate` must be that of the head.
    pub fn to_snapshot(&self, certificate: Certificate) -> Snapshot {
        let Overview { header, listed, cores, marks, schedule, keys, .. } = &self.overview;
        Snapshot {
            header: *header,
            certificate,
            first_slot: self.overview.first_slot,
            listed: listed.to_vec(),
            cores: cores
                .iter()
                .map(|core| (core.summary.closed_end, core.events.clone()))
                .collect(),
            marks: marks.clone(),
            schedule: schedule.clone(),
            keys: keys.values().map(|key| key.announcement.clone()).collect(),
            entries: self
                .entries
                .registrations
                .iter()
                .map(|(&entry, &value)| (entry, value))
                .collect(),
        }
    }
}

impl Snapshot {
    /// Returns the state, if a quorum of `roster` has made the head final. The caller takes `roster`
    /// from the schedule that it trusts, at the header's `voter_epoch`. The keys that `known` lists
    /// need no second check.
    pub fn verify(
        &self,
        network: Arc<Network>,
        roster: Arc<Roster>,
        known: Option<&State>,
    ) -> Result<State, BlockError> {
        // Only the signers' keys are ever listed, which bounds the work before the certificate's check.
        let validators = Voters::new(roster.clone(), &KeyTable::new());
        if !self.keys.is_sorted_by(|left, right| left.validator < right.validator)
            || self.keys.iter().any(|key| validators.find_index(&key.validator).is_none())
        {
            return Err(BlockError::UnknownVoters);
        }
        let keys = self.load_keys(|announcement| {
            let known = known.and_then(|state| state.overview.keys.get(&announcement.validator));
            let known = known.filter(|key| key.announcement == *announcement);
            known.cloned().or_else(|| announcement.clone().verify(&network.id()))
        })?;
        let ballot = self.certificate.ballot;
        if ballot.subject != Subject::Precommit(self.header.compute_hash())
            || self.header.network_id != network.id()
            || !self.certificate.is_valid(&Voters::new(roster, &keys))
        {
            return Err(BlockError::Certificate);
        }
        self.build_state(network, keys)
    }

    /// Returns the state of a snapshot from this validator's own disk.
    pub fn load(&self, network: Arc<Network>) -> Result<State, BlockError> {
        self.build_state(network, self.load_keys(|announcement| announcement.clone().trust())?)
    }

    fn load_keys(
        &self,
        load_key: impl Fn(&KeyAnnouncement) -> Option<VoterKey>,
    ) -> Result<KeyTable, BlockError> {
        let keys = self.keys.iter().map(|key| Some((key.validator, load_key(key)?)));
        keys.collect::<Option<_>>().ok_or(BlockError::Key)
    }

    fn build_state(&self, network: Arc<Network>, keys: KeyTable) -> Result<State, BlockError> {
        let parameters = network.parameters();
        // The rosters are used before the rest of the header is compared.
        if !self.schedule.is_consistent()
            || self.schedule.get_hash() != self.header.schedule_hash
            || self.cores.len() != usize::from(parameters.core_count())
            || !self.cores.iter().all(|(_, events)| events.is_well_formed())
        {
            return Err(BlockError::Header);
        }
        let load_core = |(closed_end, events): &(Slot, Frontier)| {
            let (event_count, root) = (events.leaf_count, events.compute_root());
            let summary = CoreSummary { closed_end: *closed_end, event_count, root };
            Arc::new(CoreState { summary, events: events.clone() })
        };
        let changes =
            Changes::from_iter(self.entries.iter().map(|&(entry, value)| (entry, Some(value))));
        let (mut entries, schedule) = (Entries::default(), self.schedule.clone());
        let next_roster = schedule
            .get_record(schedule.get_next_voter_epoch(parameters, &self.header))
            .roster
            .clone();
        let mut overview = Overview {
            header: self.header,
            hash: Default::default(),
            first_slot: self.first_slot,
            listed: self.listed[..].into(),
            cores: self.cores.iter().map(load_core).collect(),
            entries_hash: entries.update_hash(SetHash::default(), &changes),
            marks: self.marks.clone(),
            schedule,
            keys: Arc::default(),
            keys_hash: Default::default(),
            voters: Arc::new(Voters::new(next_roster, &keys)),
        };
        overview.set_keys(keys);
        overview.complete_header();
        if overview.header != self.header {
            return Err(BlockError::Header);
        }
        entries.apply_changes(&changes);
        Ok(State { network, overview, entries })
    }
}
