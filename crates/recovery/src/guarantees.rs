//! Finds guarantees by report hash, package hash or segments root: locally, then with CE 205.
//!
//! Peers are asked in waves of doubling size. A certified package is known to at least half of the
//! live validators, so the first waves find it; the later ones find a package whose shards are
//! still being pushed.

use std::{collections::BTreeSet, time::Duration};

use coreguard_network::TrafficClass;
use coreguard_protocol::{
    GuaranteeError, PeerDetails, VerifiedGuarantee, WorkReportHash,
    codec::Encode,
    messages::{GuaranteeKey, GuaranteeLookup, MAX_GUARANTEE_KEYS, MAX_GUARANTEES_PER_KEY},
};
use coreguard_refine::is_report_of;
use coreguard_request::{methods::FindGuarantees, start_call};
use coreguard_runtime::{Pool, run_blocking};
use futures::{StreamExt, future::try_join_all, stream::FuturesUnordered};
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use crate::{
    Error, FetchOptions, Recovery, Source,
    gather::Failure,
    peers::Holder,
    recovery::Fetch,
    search::{MIN_ROOT_SAMPLE_SIZE, Poll, Search},
    survey::Survey,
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
/// A validator first asks this many random peers for a package hash. A few may then be silent.
const FIRST_SAMPLE_SIZE: usize = 128;
/// From this time on, each wave triples that sample.
const SAMPLE_GROWTH_OFFSET_MS: u64 = 200;
const CONFLICT_TIMEOUT: Duration = Duration::from_secs(60);
/// The rest of a longer reply is not read. The next wave asks for those keys again.
const MAX_REPLY_LEN: usize = 1 << 20;

impl Recovery {
    /// Returns the verified guarantees that match each of `keys`; none means that the key is
    /// unknown. It takes a round trip for a key that is not stored locally, two for the hash of a
    /// package that was not refined locally, and a second for an unknown key.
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
                    GuaranteeKey::Package(_) => match guarantees.pop() {
                        Some(sole) => Box::pin(self.authenticate_sole_report(sole, options)).await,
                        None => Ok(guarantees),
                    },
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
            search.is_corroborated |= match is_root {
                true => is_synced && !guarantees.is_empty(),
                false => guarantees.iter().any(|found| self.has_computed_mapping(found)),
            };
            guarantees.into_iter().for_each(|found| self.add_found(search, found));
        }
    }

    /// Returns whether this validator has refined the package of `guarantee` to the same exports.
    fn has_computed_mapping(&self, guarantee: &VerifiedGuarantee) -> bool {
        self.get_refined_package(guarantee.package_hash()).is_some_and(|refined| {
            refined.segments_root == guarantee.segments_root()
                && is_report_of(&refined.package, guarantee.report())
        })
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

        let is_validator = self.inner.local.is_some();
        let mut poll = Poll { is_validator, random_sample: BTreeSet::new(), pending_count: 0 };
        // A client asks every validator for a package hash. An import cannot afford that.
        let is_sampling = is_validator && searches.iter().any(Search::needs_honest_holder);
        if is_sampling {
            holders.shuffle(&mut self.inner.state.lock().rng);
        }
        let mut rotation = holders.iter().copied().cycle();
        let mut waves = WAVES.iter().peekable();
        let (mut requests, mut pending_peers) = (FuturesUnordered::new(), BTreeSet::new());
        while !searches.iter().all(Search::is_resolved) {
            // If most requests are unanswered, the network is slow, and further ones would slow it more.
            let is_backlogged = searches.iter().all(|search| {
                search.is_resolved()
                    || search.has_retained
                        && !search.needs_honest_holder()
                        && search.responders.len() < requests.len()
            });
            let can_conclude = searches.iter().all(is_settled) && !is_backlogged;
            let end_time = started_at + if can_conclude { UNKNOWN_DELAY } else { TIMEOUT };
            let wave_time = (waves.peek())
                .map_or(end_time, |(offset_ms, _)| started_at + Duration::from_millis(*offset_ms));
            tokio::select! {
                biased;
                Some((holder, reply)) = requests.next() => {
                    let holder: Holder = holder;
                    pending_peers.remove(&holder.id.0);
                    if let Err(Failure::Invalid) = self.add_lookups(searches, holder, reply).await {
                        self.record_bad_reply(holder.id);
                    }
                    poll.pending_count = requests.len();
                    for search in &mut *searches {
                        search.update_corroboration(parameters, &poll);
                    }
                    continue;
                }
                () = sleep_until(end_time) => { self.search_locally(searches).await; break; }
                () = sleep_until(wave_time) => {}
            }
            let Some(&(offset_ms, mut peer_count)) = waves.next() else { continue };
            if is_backlogged && waves.peek().is_some() {
                continue;
            }
            if offset_ms > 0 {
                self.search_locally(searches).await;
            }
            if offset_ms == 0 && searches.iter().any(|search| !search.is_corroborated) {
                // Enough answer even if a third is silent.
                peer_count = peer_count.max(MIN_ROOT_SAMPLE_SIZE * 3 / 2);
            }
            if searches.iter().any(Search::needs_honest_holder) {
                let sample_size = poll.random_sample.len();
                peer_count = peer_count.max(match offset_ms {
                    0 if is_sampling => FIRST_SAMPLE_SIZE,
                    0 => holders.len(),
                    SAMPLE_GROWTH_OFFSET_MS.. => (2 * sample_size).min(holders.len() - sample_size),
                    _ => 0,
                });
            }
            if offset_ms >= WIDE_WAVE_OFFSET_MS {
                peer_count = peer_count.max(required_denial_count);
            }
            let keys = get_unresolved_keys(searches);
            let peer_count = if keys.is_empty() { 0 } else { peer_count.min(holders.len()) };
            let mut wave: Vec<_> = rotation.by_ref().take(peer_count).collect();
            if is_sampling {
                poll.random_sample.extend(wave.iter().map(|holder| holder.validator));
            }
            if offset_ms == WIDE_WAVE_OFFSET_MS && !can_conclude {
                let former_holders = timeout_at(end_time, self.fetch_former_holders()).await;
                wave.extend(former_holders.unwrap_or(Ok(Vec::new()))?);
            }
            // A second request would queue behind the first, and take a stream from other lookups.
            wave.retain(|holder| pending_peers.insert(holder.id.0));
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
        let request = keys.iter().map(|&(_, key)| key).collect();
        let endpoint = &self.inner.endpoint;
        let mut replies = start_call::<FindGuarantees>(endpoint, peer, class, &request).await?;
        let (mut lookups, mut reply_len) = (Vec::new(), 0);
        for (position, _) in keys {
            let lookup = replies.receive(usize::MAX).await?;
            self.fetch_signer_records(peer, &lookup).await;
            reply_len += lookup.encoded_size();
            lookups.push((position, lookup));
            if reply_len > MAX_REPLY_LEN {
                return Ok(lookups);
            }
        }
        replies.receive_end().await?;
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

    fn add_found(&self, search: &mut Search, guarantee: VerifiedGuarantee) {
        search.has_retained |= self.check_retention(&guarantee).is_ok();
        if !search.contains(guarantee.report()) {
            search.guarantees.push(guarantee);
        }
    }
}

/// Returns each unresolved key with its position in `searches`.
fn get_unresolved_keys(searches: &[Search]) -> Vec<(usize, GuaranteeKey)> {
    let unresolved = searches.iter().enumerate().filter(|(_, search)| !search.is_resolved());
    unresolved.map(|(position, search)| (position, search.key)).collect()
}
