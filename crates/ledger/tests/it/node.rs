//! A real `Replica` with a host and a log in memory.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use coreguard_ledger::{Effects, Entry, Holdings, Host, Origin, Record, Replica, State, View};
use coreguard_protocol::{
    EpochIndex, Public, RecordList, ScheduleRecord, Slot, ValIndex,
    codec::{self, Encode},
};

use crate::fixture::Fixture;

pub struct TestHost {
    pub monotonic_time: Duration,
    pub raw_time: Duration,
    pub network_time: Option<Duration>,
    pub origin: Origin,
    pub shards: BTreeSet<Entry>,
    /// Whether every shard counts as stored, which saves the memory of `shards`.
    pub has_all_shards: bool,
}

impl Host for TestHost {
    fn get_monotonic_time(&self) -> Duration {
        self.monotonic_time
    }

    fn get_raw_time(&self) -> Duration {
        self.raw_time
    }

    fn get_network_time(&self) -> Option<Duration> {
        self.network_time
    }

    fn get_origin(&self) -> Option<Origin> {
        Some(self.origin.clone())
    }

    fn get_records(&self, _: EpochIndex, _: usize) -> RecordList {
        RecordList::default()
    }

    fn has_other_record(&self, _: &ScheduleRecord) -> bool {
        false
    }

    fn find_shard(&self, entry: &Entry) -> Option<bool> {
        Some(self.has_all_shards || self.shards.contains(entry))
    }

    fn is_unreachable(&self, _: &Public) -> bool {
        false
    }
}

pub struct Node {
    pub index: ValIndex,
    pub host: TestHost,
    pub view: Arc<View>,
    pub replica: Replica,
    pub log: Vec<Record>,
    uses_bls_key: bool,
}

impl Node {
    pub fn new(fixture: &Fixture, index: ValIndex, uses_bls_key: bool) -> Self {
        let host = TestHost {
            monotonic_time: Duration::ZERO,
            raw_time: Duration::ZERO,
            network_time: None,
            origin: fixture.origin.clone(),
            shards: BTreeSet::new(),
            has_all_shards: false,
        };
        let (view, replica) = create_replica(fixture, index, uses_bls_key, &[]);
        Self { index, host, view, replica, log: Vec::new(), uses_bls_key }
    }

    /// Replays the log. The head is not confirmed afterwards.
    pub fn restart_process(&mut self, fixture: &Fixture) {
        (self.view, self.replica) =
            create_replica(fixture, self.index, self.uses_bls_key, &self.log);
        self.view.holdings.lock().finish_scan(self.host.shards.iter().copied(), Slot::MAX);
    }

    /// Repeats the scan if a snapshot requires that, as a validator does. It seals no slot until then.
    pub fn scan_shards(&self) {
        if self.view.with_holdings(Holdings::begin_scan).flatten().is_some() {
            self.view.holdings.lock().finish_scan(self.host.shards.iter().copied(), Slot::MAX);
        }
    }

    pub fn read_state<T>(&self, read: impl FnOnce(&State) -> T) -> T {
        read(self.view.state.read().as_ref().unwrap())
    }

    pub fn confirm_head(&self) {
        self.read_state(|state| self.view.holdings.lock().confirm_head(state));
    }

    pub fn store_shard(&mut self, entry: Entry) {
        self.host.shards.insert(entry);
        self.view.holdings.lock().add_entry(entry, self.host.monotonic_time);
    }

    /// Takes the replica's effects, and writes their records.
    pub fn flush_effects(&mut self) -> Effects {
        let effects = self.replica.take_effects();
        match effects.needs_checkpoint {
            true => self.log = self.replica.create_checkpoint(),
            false => self.log.extend(effects.records.iter().cloned()),
        }
        effects
    }
}

fn create_replica(
    fixture: &Fixture,
    index: ValIndex,
    uses_bls_key: bool,
    log: &[Record],
) -> (Arc<View>, Replica) {
    let view = Arc::new(View { limits: fixture.limits, ..View::default() });
    let secret = fixture.secrets[usize::from(index)].clone();
    view.holdings.lock().set_term_start(0);
    view.holdings.lock().finish_scan([], Slot::MAX);
    let records = log.iter().map(|record| codec::decode(&record.encode()).unwrap());
    let (network, seed) = (fixture.network.clone(), [index as u8; 32]);
    (view.clone(), Replica::new(network, secret, uses_bls_key, seed, view, records))
}
