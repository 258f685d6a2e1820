//! Finds guarantees by report hash, package hash or segments root: locally, then with CE 205.
//!
//! Peers are asked in waves of doubling size. A certified package is known to at least half of the
//! live validators, so the first waves find it; the later ones find a package whose shards are
//! still being pushed.

use std::{collections::BTreeSet, time::Duration};

use coreguard_network::TrafficClass;
use coreguard_protocol::{
    EpochIndex, GuaranteeError, PeerDetails, ValIndex, VerifiedGuarantee, WorkReport,
    WorkReportHash, codec,
    messages::{
        GuaranteeKey, GuaranteeLookup, MAX_GUARANTEE_KEYS, MAX_GUARANTEE_LEN,
        MAX_GUARANTEES_PER_KEY, kind,
    },
};
use coreguard_runtime::{Pool, run_blocking};
use futures::{StreamExt, future::try_join_all, stream::FuturesUnordered};
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use crate::{
    Error, FetchOptions, Recovery, Source, gather::Failure, peers::Holder, recovery::Fetch,
    send_request, survey::Survey,
};

/// When each wave starts, in milliseconds, and how many peers it asks.
const WAVES: [(u64, usize); 7] =
    [(0, 3), (60, 6), (200, 12), (450, 16), (800, 24), (1_500, 48), (2_500, 96)];
/// From this time on, a wave asks at least as many peers as must deny a key.
const WIDE_WAVE_OFFSET_MS: u64 = 800;
/// From this time on, a key that enough peers do not know is reported as unknown.
const UNKNOWN_DELAY: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_secs(5);
/// A validator settles for this many denials, which bounds the cost of an invalid import. They may
/// all come from one side of a partition, so its refusal is not final. A client's answer is.
const MAX_VALIDATOR_DENIAL_COUNT: usize = 32;
/// The peers that must return the same report for a key that is not unique.
const MIN_SAMPLE_SIZE: usize = 16;
const CONFLICT_TIMEOUT: Duration = Duration::from_secs(60);
/// The rest of a longer reply is not read. The next wave asks for those keys again.
const MAX_REPLY_LEN: usize = 1 << 20;
const MAX_LOOKUP_LEN: usize = MAX_GUARANTEES_PER_KEY * MAX_GUARANTEE_LEN;

/// The state of the search for one key.
struct Search {
    key: GuaranteeKey,
    guarantees: Vec<VerifiedGuarantee>,
    /// Whether one of `guarantees` is retained. An expired one may have a newer equivalent.
    has_retained: bool,
    /// Whether a competing report would have been seen. One peer could show only a false one.
    is_corroborated: bool,
    /// The validators that answered, other than with `NotSynced`.
    responders: BTreeSet<ValIndex>,
    /// Those of them that returned a guarantee.
    holders: BTreeSet<ValIndex>,
    has_unsynced_reply: bool,
    /// The epoch of a guarantee that could not be verified for lack of its schedule record.
    unknown_epoch: Option<EpochIndex>,
}

impl Recovery {
    /// Returns the verified guarantees that match each of `keys`; none means that the key is
    /// unknown. It takes a round trip for a package hash or a key that is not stored locally, and a
    /// second for an unknown key.
    ///
    /// A segments root may have more guarantees than the few that are returned. A package hash has
    /// several only if it is disputed: see [`Self::authenticate_reports`].
    pub async fn find_guarantees(
        &self,
        keys: &[GuaranteeKey],
        class: TrafficClass,
    ) -> Result<Vec<Vec<VerifiedGuarantee>>, Error> {
        let mut searches: Vec<_> = keys.iter().copied().map(Search::new).collect();
        let chunks = searches.chunks_mut(MAX_GUARANTEE_KEYS);
        try_join_all(chunks.map(|searches| self.search(searches, class))).await?;
        let options = FetchOptions { source: Source::Any, class, timeout: CONFLICT_TIMEOUT };
        try_join_all(searches.into_iter().map(
            |Search { key, mut guarantees, is_corroborated, .. }| async move {
                let is_doubtful = guarantees.len() == 1 && !is_corroborated;
                match key {
                    GuaranteeKey::SegmentsRoot(_) if is_doubtful => {
                        let mut survey = Survey::new(self, key, Fetch::start(options));
                        let known_hash = guarantees[0].report_hash();
                        let held = Box::pin(survey.fetch_next_page()).await?.into_iter().flatten();
                        guarantees.extend(
                            held.map(|(other, _)| other)
                                .filter(|other| other.report_hash() != known_hash),
                        );
                        Ok(guarantees)
                    }
                    GuaranteeKey::Package(hash) if is_doubtful || guarantees.len() > 1 => {
                        Box::pin(self.authenticate_reports(hash, guarantees, options)).await
                    }
                    _ => Ok(guarantees),
                }
            },
        ))
        .await
    }

    /// Returns the guarantee of each of `report_hashes` that some peer supplies.
    pub(crate) async fn find_known_reports(
        &self,
        report_hashes: &[WorkReportHash],
        class: TrafficClass,
    ) -> Vec<Option<VerifiedGuarantee>> {
        let mut searches: Vec<_> =
            report_hashes.iter().map(|&hash| Search::new(GuaranteeKey::Report(hash))).collect();
        for searches in searches.chunks_mut(MAX_GUARANTEE_KEYS) {
            // An error concerns only the hashes that were not found.
            let _ = self.search(searches, class).await;
        }
        for guarantee in searches.iter().flat_map(|search| &search.guarantees) {
            self.fetch_holder_records(guarantee.slot()).await;
        }
        searches.into_iter().map(|mut search| search.guarantees.pop()).collect()
    }

    /// Asks `peer` alone for the guarantees of `report_hashes`, and returns those that verify.
    ///
    /// A search asks several peers for every key, which suits a few urgent keys. This suits the
    /// hundreds that one peer has listed.
    pub async fn copy_guarantees(
        &self,
        peer: &PeerDetails,
        report_hashes: &[WorkReportHash],
        class: TrafficClass,
    ) -> Result<Vec<VerifiedGuarantee>, Error> {
        let keys = report_hashes.iter().copied().map(GuaranteeKey::Report).enumerate().collect();
        let reply = timeout(TIMEOUT, self.request_lookups(peer, keys, class)).await;
        let Ok(Ok(lookups)) = reply else { return Err(Error::Unreachable) };
        let (positions, unverified): (Vec<_>, Vec<_>) = (lookups.into_iter())
            .filter_map(|(position, lookup)| match lookup {
                GuaranteeLookup::Found(found) => Some((position, found.into_iter().next()?)),
                GuaranteeLookup::Unknown | GuaranteeLookup::NotSynced => None,
            })
            .unzip();
        let chain = self.inner.chain.clone();
        let verify = move || VerifiedGuarantee::verify_all(&*chain, unverified);
        let guarantees = (positions.into_iter().zip(run_blocking(Pool::Short, verify).await))
            .filter_map(|(position, result)| {
                result.ok().filter(|guarantee| guarantee.report_hash() == report_hashes[position])
            });
        Ok(guarantees.collect())
    }

    async fn search(&self, searches: &mut [Search], class: TrafficClass) -> Result<(), Error> {
        self.search_locally(searches).await;
        if searches.iter().all(Search::is_resolved) {
            return Ok(());
        }
        self.search_peers(searches, class).await
    }

    async fn search_locally(&self, searches: &mut [Search]) {
        let Some(local) = self.inner.local.clone() else { return };
        let (keys, is_synced) = (get_unresolved_keys(searches), local.is_synced());
        let find = move |(position, key)| (position, local.find_guarantees(key));
        let job = move || keys.into_iter().map(find).collect::<Vec<_>>();
        for (position, guarantees) in run_blocking(Pool::Short, job).await {
            let search: &mut Search = &mut searches[position];
            // A synced store can lack the last few slots. For a root that costs a retry, but for a
            // package hash it could give a false mapping.
            let is_root = matches!(search.key, GuaranteeKey::SegmentsRoot(_));
            search.is_corroborated |= is_root && is_synced && !guarantees.is_empty();
            guarantees.into_iter().for_each(|found| self.add_found(search, found));
        }
    }

    async fn search_peers(
        &self,
        searches: &mut [Search],
        class: TrafficClass,
    ) -> Result<(), Error> {
        let (parameters, started_at) = (self.parameters(), Instant::now());
        let mut holders =
            self.rank_validators(&*self.get_latest_epoch()?, 0..parameters.validator_count);
        holders.retain(|holder| holder.id != self.inner.endpoint.local_id());
        // If more validators lack a guarantee than are outside a quorum, it has no certificate.
        let required_denial_count = match self.inner.local {
            Some(_) => parameters.confirmation_threshold().min(MAX_VALIDATOR_DENIAL_COUNT),
            None => parameters.confirmation_threshold(),
        };
        let is_settled = |search: &Search| {
            search.is_resolved() || search.responders.len() >= required_denial_count
        };

        let mut rotation = holders.iter().copied().cycle();
        let mut waves = WAVES.iter().peekable();
        let mut requests = FuturesUnordered::new();
        while !searches.iter().all(Search::is_resolved) {
            let can_conclude = searches.iter().all(is_settled);
            let end_time = started_at + if can_conclude { UNKNOWN_DELAY } else { TIMEOUT };
            let wave_time = (waves.peek())
                .map_or(end_time, |(offset_ms, _)| started_at + Duration::from_millis(*offset_ms));
            tokio::select! {
                biased;
                Some((holder, reply)) = requests.next() => {
                    if let Err(Failure::Invalid) = self.add_lookups(searches, holder, reply).await {
                        self.record_bad_reply(holder.id);
                    }
                    self.update_corroboration(searches, requests.len());
                    continue;
                }
                () = sleep_until(end_time) => { self.search_locally(searches).await; break; }
                () = sleep_until(wave_time) => {}
            }
            let Some(&(offset_ms, mut peer_count)) = waves.next() else { continue };
            if offset_ms > 0 {
                self.search_locally(searches).await;
            }
            if offset_ms == 0 && searches.iter().any(|search| !search.is_corroborated) {
                // Enough answer even if a third is silent.
                peer_count = peer_count.max(MIN_SAMPLE_SIZE * 3 / 2);
            }
            if offset_ms == 0 && !searches.iter().all(|search| self.accepts_sample(search.key)) {
                peer_count = holders.len();
            }
            if offset_ms >= WIDE_WAVE_OFFSET_MS {
                peer_count = peer_count.max(required_denial_count);
            }
            let keys = get_unresolved_keys(searches);
            let peer_count = if keys.is_empty() { 0 } else { peer_count.min(holders.len()) };
            let mut wave: Vec<_> = rotation.by_ref().take(peer_count).collect();
            if offset_ms == WIDE_WAVE_OFFSET_MS && !can_conclude {
                let former_holders = timeout_at(end_time, self.fetch_former_holders()).await;
                wave.extend(former_holders.unwrap_or(Ok(Vec::new()))?);
            }
            self.update_stats(|stats| stats.request_count += wave.len() as u64);
            requests.extend(wave.into_iter().map(|holder| {
                let keys = keys.clone();
                async move { (holder, self.request_lookups(&holder.to_peer(), keys, class).await) }
            }));
        }
        for search in searches.iter().filter(|search| !search.has_final_answer()) {
            // A peer that withholds the record for its own guarantee must not veto a verified one.
            match search.unknown_epoch.filter(|_| !search.has_retained) {
                Some(epoch) => return Err(Error::UnknownEpoch(epoch)),
                None if is_settled(search) => {}
                // R can be a third or less, and reads must work when only R validators are left.
                None if search.holders.len() >= parameters.recovery_threshold() => {}
                None if search.has_unsynced_reply => return Err(Error::NotSynced),
                None => return Err(Error::Unreachable),
            }
        }
        Ok(())
    }

    /// Returns the keys that were replaced during the retention window.
    async fn fetch_former_holders(&self) -> Result<Vec<Holder>, Error> {
        let parameters = self.parameters();
        let oldest_anchor = parameters.get_oldest_retained_anchor(self.get_slot());
        self.fetch_holder_records(oldest_anchor).await;
        let mut holders = self.rank_assurers(parameters.get_epoch_index(oldest_anchor))?;
        Ok(holders.split_off(parameters.validator_count.into()))
    }

    async fn request_lookups(
        &self,
        peer: &PeerDetails,
        keys: Vec<(usize, GuaranteeKey)>,
        class: TrafficClass,
    ) -> Result<Vec<(usize, GuaranteeLookup)>, Failure> {
        let request = codec::encode_sequence(keys.iter().map(|(_, key)| key));
        let endpoint = &self.inner.endpoint;
        let mut stream =
            send_request(endpoint, peer, kind::FIND_GUARANTEES, class, request).await?;
        let (mut lookups, mut reply_len) = (Vec::new(), 0);
        for (position, _) in keys {
            let message = stream.receive(MAX_LOOKUP_LEN).await?;
            let lookup = codec::decode(&message)?;
            self.fetch_signer_records(peer, &lookup).await;
            lookups.push((position, lookup));
            reply_len += message.len();
            if reply_len > MAX_REPLY_LEN {
                return Ok(lookups);
            }
        }
        stream.receive_end().await?;
        Ok(lookups)
    }

    async fn add_lookups(
        &self,
        searches: &mut [Search],
        holder: Holder,
        reply: Result<Vec<(usize, GuaranteeLookup)>, Failure>,
    ) -> Result<(), Failure> {
        let (mut positions, mut unverified) = (Vec::new(), Vec::new());
        for (position, lookup) in reply? {
            let search = &mut searches[position];
            match lookup {
                _ if search.is_resolved() => {}
                GuaranteeLookup::Found(found) if found.len() > MAX_GUARANTEES_PER_KEY => {
                    return Err(Failure::Invalid);
                }
                GuaranteeLookup::Found(found)
                    if !found.is_empty()
                        && found.iter().all(|other| search.contains(&other.report)) =>
                {
                    search.add_holder(holder.validator)
                }
                GuaranteeLookup::Found(found) => {
                    positions.extend(found.iter().map(|_| position));
                    unverified.extend(found);
                }
                GuaranteeLookup::Unknown => drop(search.responders.insert(holder.validator)),
                GuaranteeLookup::NotSynced => search.has_unsynced_reply = true,
            }
        }
        if unverified.is_empty() {
            return Ok(());
        }
        let chain = self.inner.chain.clone();
        let verify = move || VerifiedGuarantee::verify_all(&*chain, unverified);
        let current_epoch = self.parameters().get_epoch_index(self.get_slot());
        for (position, result) in positions.into_iter().zip(run_blocking(Pool::Short, verify).await)
        {
            let search = &mut searches[position];
            match result {
                Ok(guarantee) if search.key.is_match(&guarantee) => {
                    self.add_found(search, guarantee);
                    search.add_holder(holder.validator);
                }
                Err(GuaranteeError::UnknownEpoch(epoch)) if epoch <= current_epoch => {
                    search.unknown_epoch = Some(epoch);
                }
                _ => return Err(Failure::Invalid),
            }
        }
        Ok(())
    }

    /// Marks the searches whose guarantees enough peers have returned.
    fn update_corroboration(&self, searches: &mut [Search], pending_count: usize) {
        let (parameters, is_validator) = (self.parameters(), self.inner.local.is_some());
        let threshold = parameters.confirmation_threshold();
        for search in searches {
            let is_root = matches!(search.key, GuaranteeKey::SegmentsRoot(_));
            // Two thirds include an honest holder of every certified report.
            let silent_count = usize::from(parameters.validator_count)
                .saturating_sub(search.responders.len() + usize::from(is_validator));
            let is_proven =
                search.holders.len() >= threshold && (is_root || silent_count < threshold);
            // Faulty peers can answer first, so a sample must outnumber the pending requests.
            let has_sample = search.holders.len() >= MIN_SAMPLE_SIZE.max(2 * pending_count);
            search.is_corroborated |= is_proven || has_sample && self.accepts_sample(search.key);
        }
    }

    /// A segments root verifies its own data. For a package hash, only an import cannot afford to
    /// ask every validator.
    fn accepts_sample(&self, key: GuaranteeKey) -> bool {
        self.inner.local.is_some() || !matches!(key, GuaranteeKey::Package(_))
    }

    fn add_found(&self, search: &mut Search, guarantee: VerifiedGuarantee) {
        search.has_retained |= self.check_retention(&guarantee).is_ok();
        if !search.contains(guarantee.report()) {
            search.guarantees.push(guarantee);
        }
    }
}

impl Search {
    fn new(key: GuaranteeKey) -> Self {
        Self {
            key,
            guarantees: Vec::new(),
            has_retained: false,
            is_corroborated: matches!(key, GuaranteeKey::Report(_)),
            responders: BTreeSet::new(),
            holders: BTreeSet::new(),
            has_unsynced_reply: false,
            unknown_epoch: None,
        }
    }

    fn add_holder(&mut self, validator: ValIndex) {
        self.responders.insert(validator);
        self.holders.insert(validator);
    }

    fn contains(&self, report: &WorkReport) -> bool {
        self.guarantees.iter().any(|known| known.report() == report)
    }

    fn is_resolved(&self) -> bool {
        self.has_retained && self.is_corroborated
    }

    /// Only a segments root can have a retained guarantee besides an expired one.
    fn has_final_answer(&self) -> bool {
        match self.key {
            GuaranteeKey::SegmentsRoot(_) => self.is_resolved(),
            _ => self.is_corroborated && !self.guarantees.is_empty(),
        }
    }
}

/// Returns each unresolved key with its position in `searches`.
fn get_unresolved_keys(searches: &[Search]) -> Vec<(usize, GuaranteeKey)> {
    let unresolved = searches.iter().enumerate().filter(|(_, search)| !search.is_resolved());
    unresolved.map(|(position, search)| (position, search.key)).collect()
}
