//! Compares the schedule with those of peers, and replaces a record that two thirds contradict.
//!
//! A retired authority key, or the authority of an earlier release, can sign a second record for an
//! epoch. More than a third of the validators are honest holders of each published record, so two
//! thirds never contradict one. See `journal/bugs/lying-validator-serves-retired-keys-record.md`.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use coreguard_network::TrafficClass;
use coreguard_protocol::{
    ChainView, EpochIndex, Hash, PeerDetails, Public, RecordList, Roster, Schedule, SignedRecord,
    Validator,
    messages::{MAX_LISTED_RECORDS, ScheduleRequest},
};
use coreguard_recovery::ScheduleFetcher;
use coreguard_request::methods::GetScheduleRange;
use coreguard_runtime::{Pool, run_blocking, run_durable_write};
use futures::future::join_all;
use jam_std_common::hash_encoded;
use rand::seq::{IteratorRandom, SliceRandom};
use rand_chacha::ChaCha8Rng;
use tokio::time::sleep;

use super::{Peers, ScheduleLog, clock::CONCURRENT_QUERY_COUNT};

/// The peers that are asked per slot while none has shown a different record.
const SAMPLE_SIZE: usize = 4;

/// What a peer has shown of the records after `confirmed_end`.
#[derive(Clone, Copy, Default, PartialEq)]
struct PeerView {
    /// The epoch up to which it has this validator's records.
    common_end: EpochIndex,
    /// The hash of its different record that starts there.
    conflict: Option<Hash>,
}

pub struct ScheduleComparison {
    peers: Peers,
    log: Arc<ScheduleLog>,
    /// Two thirds have shown the records before this epoch, and no peer has contradicted them since.
    confirmed_end: EpochIndex,
    /// The highest `confirmed_end` so far. No retired key can outvote the records before it.
    max_confirmed_end: EpochIndex,
    /// The first epoch of the page that [`Self::recheck_page`] compares next.
    recheck_epoch: EpochIndex,
    views: BTreeMap<Public, PeerView>,
    rng: ChaCha8Rng,
}

impl ScheduleComparison {
    pub fn new(peers: Peers, log: Arc<ScheduleLog>) -> Self {
        // Records that the disk has lost may be followed by different ones.
        let confirmed_end = log.loaded_confirmed_end.min(log.schedule.end_epoch());
        let rng = peers.chain.create_rng("schedule comparison");
        Self {
            peers,
            log,
            confirmed_end,
            max_confirmed_end: confirmed_end,
            recheck_epoch: 0,
            views: BTreeMap::new(),
            rng,
        }
    }

    /// Returns, which stops the node, once it has replaced the stored records. Every task assumes
    /// that records never change, so only a new process may use them.
    pub async fn run(mut self) {
        let mut saved_end = self.log.loaded_confirmed_end;
        loop {
            let (log, confirmed_end) = (self.log.clone(), self.max_confirmed_end);
            // The store reports a failing disk, and the next slot tries again.
            if confirmed_end != saved_end
                && run_durable_write(move || log.save_confirmed_end(confirmed_end)).await.is_ok()
            {
                saved_end = confirmed_end;
            }
            sleep(self.peers.chain.parameters().slot_duration()).await;
            self.recheck_page().await;
            if self.confirmed_end == self.log.schedule.end_epoch() {
                continue;
            }
            for record in self.compare_with_sample().await {
                if let Some(voters) = self.list_votes(&record)
                    && self.check_replaceable(record.record.first_epoch)
                    && self.replace_records(record, voters).await
                {
                    return;
                }
            }
            self.confirm_records();
        }
    }

    /// Compares one page with one connected validator, and goes through all pages in turn. Peers that
    /// have shown a record can lose it with their disks, and then accept another one.
    async fn recheck_page(&mut self) {
        let Peers { chain, endpoint } = &self.peers;
        let records = chain.schedule.get_records(self.recheck_epoch, MAX_LISTED_RECORDS).0;
        let (Some(first), Some(last)) = (records.first(), records.last()) else { return };
        let epochs = first.record.first_epoch..last.record.epochs().end;
        self.recheck_epoch = if epochs.end < chain.schedule.end_epoch() { epochs.end } else { 0 };
        let epoch =
            chain.get_latest_epoch(chain.parameters().get_epoch_index(chain.get_current_slot()));
        let peers = epoch.roster().validators.iter().map(Validator::to_peer);
        let connected = peers.filter(|peer| {
            let state = endpoint.get_peer_state(&peer.id);
            peer.id.0 != chain.own_key && state.is_connected && !state.is_unreachable
        });
        if let Some(peer) = connected.choose(&mut self.rng)
            && let Some((view, Some(_))) = self.compare_page(&peer, epochs).await
        {
            if view.common_end < self.confirmed_end {
                self.confirmed_end = view.common_end;
                self.views.clear();
            }
            self.set_view(&peer, view);
        }
    }

    fn set_view(&mut self, peer: &PeerDetails, view: PeerView) {
        if self.views.insert(peer.id.0, view) != Some(view) && view.conflict.is_some() {
            let first_epoch = view.common_end;
            tracing::warn!(peer = %peer.id, first_epoch, "a peer has a different schedule record");
        }
    }

    /// Returns whether two thirds may outvote the record at `first_epoch`, and logs a refusal. Keys may
    /// leak after their retirement, so a confirmed record needs the current authority and validators.
    fn check_replaceable(&self, first_epoch: EpochIndex) -> bool {
        let (chain, schedule) = (&self.peers.chain, &self.log.schedule);
        let is_replaceable = first_epoch >= self.max_confirmed_end
            || (schedule.get_signer(first_epoch) == schedule.get_authority()
                && chain
                    .parameters()
                    .has_retained_epoch(schedule.end_epoch(), chain.get_current_slot()));
        if !is_replaceable {
            tracing::error!(
                first_epoch,
                "two thirds of the validators have a different schedule record, but retired keys may \
                 have forged it; see \"Different records\" in the operator guide"
            );
        }
        is_replaceable
    }

    /// Returns the rosters that decide the record which starts at `first_epoch`. A false record may
    /// have appointed the current validators, so the members of the record before it also ask each
    /// other, while its packages are retained and it has never been confirmed.
    fn list_voting_rosters(&self, first_epoch: EpochIndex) -> Vec<Arc<Roster>> {
        let (chain, slot) = (&self.peers.chain, self.peers.chain.get_current_slot());
        let current = chain.get_latest_epoch(chain.parameters().get_epoch_index(slot));
        let previous = (first_epoch >= self.max_confirmed_end
            && chain.parameters().has_retained_epoch(first_epoch, slot))
        .then(|| chain.get_latest_epoch(first_epoch.saturating_sub(1)))
        .filter(|epoch| epoch.find_validator(&chain.own_key).is_some());
        [current].into_iter().chain(previous).map(|epoch| epoch.roster().clone()).collect()
    }

    fn get_view(&self, key: &Public) -> PeerView {
        self.views.get(key).copied().unwrap_or_default()
    }

    /// Returns random voters that are not known to hold every record.
    fn select_sample(&mut self) -> Vec<PeerDetails> {
        let Peers { chain, endpoint } = &self.peers;
        let is_connected = |peer: &PeerDetails| {
            let state = endpoint.get_peer_state(&peer.id);
            state.is_connected && !state.is_unreachable
        };
        let conflicts = self.views.values().filter(|view| view.conflict.is_some());
        let conflict_epoch = (conflicts.map(|view| view.common_end))
            .filter(|&epoch| epoch >= self.confirmed_end)
            .min();
        let (mut voters, mut may_dial) = (BTreeMap::new(), conflict_epoch.is_some());
        for epoch in [self.confirmed_end].into_iter().chain(conflict_epoch) {
            for roster in self.list_voting_rosters(epoch) {
                let peers = roster.validators.iter().map(Validator::to_peer);
                let connected_count = peers.clone().filter(is_connected).count();
                may_dial |= connected_count + 1 < chain.parameters().two_thirds();
                voters.extend(peers.map(|peer| (peer.id.0, peer)));
            }
        }
        let end_epoch = chain.schedule.end_epoch();
        voters.retain(|key, _| *key != chain.own_key && self.get_view(key).common_end < end_epoch);
        let mut sample =
            Vec::from_iter(voters.into_values().filter(|peer| may_dial || is_connected(peer)));
        sample.shuffle(&mut self.rng);
        sample.sort_by_key(|peer| self.get_view(&peer.id.0).conflict.is_some());
        sample.truncate(conflict_epoch.map_or(SAMPLE_SIZE, |_| CONCURRENT_QUERY_COUNT));
        sample
    }

    /// Updates the views of some peers, and returns the different records that they have shown.
    async fn compare_with_sample(&mut self) -> Vec<SignedRecord> {
        let (sample, mut records) = (self.select_sample(), BTreeMap::new());
        let replies = join_all(sample.iter().map(|peer| self.compare_next_page(peer))).await;
        for (peer, reply) in sample.iter().zip(replies) {
            let Some((view, record)) = reply else { continue };
            self.set_view(peer, view);
            records.extend(view.conflict.zip(record));
        }
        records.into_values().collect()
    }

    async fn compare_next_page(
        &self,
        peer: &PeerDetails,
    ) -> Option<(PeerView, Option<SignedRecord>)> {
        let first_epoch = self.get_view(&peer.id.0).common_end.max(self.confirmed_end);
        self.compare_page(peer, first_epoch..self.log.schedule.end_epoch()).await
    }

    async fn compare_page(
        &self,
        peer: &PeerDetails,
        epochs: Range<EpochIndex>,
    ) -> Option<(PeerView, Option<SignedRecord>)> {
        let (schedule, first_epoch) = (self.log.schedule.clone(), epochs.start);
        let request =
            ScheduleRequest { gap_start: first_epoch, first_epoch, end_epoch: epochs.end };
        let page = self.peers.call::<GetScheduleRange>(peer, &request).await.ok()?;
        run_blocking(Pool::Short, move || {
            let (common_end, record) = schedule.compare_page(first_epoch, &page).ok()?;
            let conflict = record.as_ref().map(|signed| hash_encoded(&signed.record));
            Some((PeerView { common_end, conflict }, record))
        })
        .await
    }

    fn confirm_records(&mut self) {
        let chain = &self.peers.chain;
        for signed in chain.schedule.get_records(self.confirmed_end, MAX_LISTED_RECORDS).0 {
            let epochs = signed.record.epochs();
            let is_holder = |&&Validator { ed25519: key, .. }: &&Validator| {
                key == chain.own_key || self.get_view(&key).common_end >= epochs.end
            };
            let is_confirmed = self.list_voting_rosters(epochs.start).iter().all(|roster| {
                roster.validators.iter().filter(is_holder).count()
                    >= chain.parameters().two_thirds()
            });
            if !is_confirmed {
                break;
            }
            self.confirmed_end = epochs.end;
            self.max_confirmed_end = self.max_confirmed_end.max(epochs.end);
        }
    }

    /// Returns the peers that have shown `signed`, if they are two thirds of a voting roster.
    fn list_votes(&self, signed: &SignedRecord) -> Option<Vec<PeerDetails>> {
        let conflict = Some(hash_encoded(&signed.record));
        let is_voter = |entry: &&Validator| self.get_view(&entry.ed25519).conflict == conflict;
        self.list_voting_rosters(signed.record.first_epoch).iter().find_map(|roster| {
            let voters = roster.validators.iter().filter(is_voter).map(Validator::to_peer);
            Some(Vec::from_iter(voters))
                .filter(|voters| voters.len() >= self.peers.chain.parameters().two_thirds())
        })
    }

    /// Stores the common records, `signed` and those that `voters` have after it, and returns whether
    /// that has succeeded.
    async fn replace_records(
        &mut self,
        signed: SignedRecord,
        mut voters: Vec<PeerDetails>,
    ) -> bool {
        let (Peers { chain, endpoint }, log) = (&self.peers, self.log.clone());
        let (old, first_epoch) = (log.schedule.clone(), signed.record.first_epoch);
        let schedule = run_blocking(Pool::Long, move || {
            let schedule = Schedule::new(old.network().clone());
            (old.get_deltas(0).into_iter())
                .take_while(|delta| delta.end_epoch() <= first_epoch)
                .try_for_each(|delta| schedule.append_delta(delta))
                .and_then(|()| schedule.extend(RecordList(vec![signed])))
                .expect("every record has been verified against those before it");
            Arc::new(schedule)
        })
        .await;
        // The validators of an old record may all have stopped, so the next process needs later ones.
        let class = TrafficClass::Background;
        let fetcher = ScheduleFetcher::new(endpoint.clone(), schedule.clone(), class);
        let current_epoch = chain.parameters().get_epoch_index(chain.get_current_slot());
        voters.shuffle(&mut self.rng);
        let fetch_records = |peer| fetcher.fetch_epochs(peer, 0..current_epoch.saturating_add(1));
        // Concurrently, so that a peer that sends one record per request delays nothing.
        let results = join_all(voters.iter().take(SAMPLE_SIZE).map(fetch_records)).await;
        for error in results.into_iter().filter_map(Result::err) {
            tracing::debug!(%error, "cannot fetch the later schedule records from a peer");
        }
        let result = run_durable_write(move || log.replace_records(&schedule)).await;
        tracing::error!(
            first_epoch,
            is_replaced = result.is_ok(),
            "two thirds of the validators have a different schedule record, which this validator \
             stores and uses from its next start"
        );
        result.is_ok()
    }
}
