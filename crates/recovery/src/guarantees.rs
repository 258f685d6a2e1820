//! Finds guarantees by report hash, package hash or segments root: locally, then with CE 205.

use std::time::Duration;

use coreguard_network::TrafficClass;
use coreguard_protocol::{
    PeerDetails, VerifiedGuarantee, WorkReportHash,
    messages::{GuaranteeKey, MAX_GUARANTEE_KEYS},
};
use coreguard_refine::is_report_of;
use coreguard_request::gather::BACKOFF;
use coreguard_runtime::{Pool, run_blocking};
use futures::{
    FutureExt,
    future::{Either, join_all, select, try_join_all},
};
use tokio::time::{Instant, sleep_until, timeout};

use crate::{
    Error, FetchOptions, Recovery, Source,
    holder_query::HolderQuery,
    lookup::PollOptions,
    peers::Holder,
    recovery::Fetch,
    search::{Search, get_unresolved_keys},
};

/// A guarantee may be on its way, so peers are polled again until this time has passed.
const UNKNOWN_DELAY: Duration = Duration::from_millis(900);
/// The most answers that a poll waits for if it is going to be repeated.
const MAX_EARLY_ANSWER_COUNT: usize = 24;
const TIMEOUT: Duration = Duration::from_secs(5);
/// A validator settles for this many denials, which bounds the cost of an invalid import. They may
/// all come from one side of a partition, so its refusal is not final. A client's answer is.
const MAX_VALIDATOR_DENIAL_COUNT: usize = 32;
pub(crate) const CONFLICT_TIMEOUT: Duration = Duration::from_secs(60);

impl Recovery {
    /// Returns the verified guarantees that match each of `keys`; none means that the key is
    /// unknown. It takes a round trip for a key that is not stored locally, one more for the hash of
    /// a package that was not refined locally, and a second for an unknown key.
    ///
    /// A segments root may have more guarantees than the few that are returned. A package hash has
    /// several only if it is disputed: see [`Self::authenticate_reports`].
    pub async fn find_guarantees(
        &self,
        keys: &[GuaranteeKey],
        class: TrafficClass,
    ) -> Result<Vec<Vec<VerifiedGuarantee>>, Error> {
        self.run_searches(keys.iter().copied().map(Search::new).collect(), class).await
    }

    /// As [`Self::find_guarantees`], but it also finds an uncertified package that only its signers
    /// hold. An unknown key takes up to 900 ms longer while a validator is silent.
    pub async fn find_uncertified_guarantees(
        &self,
        keys: &[GuaranteeKey],
        class: TrafficClass,
    ) -> Result<Vec<Vec<VerifiedGuarantee>>, Error> {
        let create_search = |&key| Search { needs_all_answers: true, ..Search::new(key) };
        self.run_searches(keys.iter().map(create_search).collect(), class).await
    }

    /// Returns the guarantees that peers have for each of `keys`, also of a package with few holders.
    /// They are not compared with their packages, and an empty list proves nothing.
    pub async fn find_claimed_guarantees(
        &self,
        keys: &[GuaranteeKey],
        class: TrafficClass,
    ) -> Vec<Vec<VerifiedGuarantee>> {
        let create_search = |&key| Search { needs_all_answers: true, ..Search::new(key) };
        let mut searches = Vec::from_iter(keys.iter().map(create_search));
        for searches in searches.chunks_mut(MAX_GUARANTEE_KEYS) {
            // An error concerns only the keys that were not resolved.
            let _ = self.search(searches, class).await;
        }
        searches.into_iter().map(|search| search.guarantees).collect()
    }

    async fn run_searches(
        &self,
        mut searches: Vec<Search>,
        class: TrafficClass,
    ) -> Result<Vec<Vec<VerifiedGuarantee>>, Error> {
        let chunks = searches.chunks_mut(MAX_GUARANTEE_KEYS);
        try_join_all(chunks.map(|searches| self.search(searches, class))).await?;
        let options = FetchOptions { source: Source::Any, class, timeout: CONFLICT_TIMEOUT };
        try_join_all(searches.into_iter().map(
            |Search { key, mut guarantees, is_corroborated, .. }| async move {
                let is_doubtful = guarantees.len() == 1 && !is_corroborated;
                match key {
                    GuaranteeKey::SegmentsRoot(_) if is_doubtful => {
                        let first_anchor = self.get_first_surveyed_anchor(&guarantees);
                        let mut survey =
                            HolderQuery::new(self, key, first_anchor, &Fetch::start(options));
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
    pub async fn find_known_reports(
        &self,
        report_hashes: &[WorkReportHash],
        class: TrafficClass,
    ) -> Vec<Option<VerifiedGuarantee>> {
        let mut searches = create_searches(report_hashes);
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
        let mut searches = create_searches(report_hashes);
        let keys = get_unresolved_keys(&searches);
        let reply = timeout(TIMEOUT, self.request_lookups(peer.clone(), keys, class)).await;
        let Ok(Ok(lookups)) = reply else { return Err(Error::Unreachable) };
        // No answers are counted, so the index of `peer` does not matter.
        if self.add_lookups(&mut searches, 0, lookups).await.is_err() {
            self.record_bad_reply(peer.id);
        }
        Ok(searches.into_iter().filter_map(|mut search| search.guarantees.pop()).collect())
    }

    async fn search(&self, searches: &mut [Search], class: TrafficClass) -> Result<(), Error> {
        self.search_locally(searches).await;
        if searches.iter().all(Search::is_resolved) {
            return Ok(());
        }
        // The package will authenticate a stored report, unless the poll finds another.
        let mut prefetches = Vec::new();
        for search in searches.iter().filter(|each| each.has_retained && each.needs_honest_holder())
        {
            if let [sole] = &search.guarantees[..] {
                let options = FetchOptions { source: Source::Any, class, timeout: TIMEOUT };
                prefetches.push(self.prefetch_package(sole.clone(), options).boxed());
            }
        }
        match select(self.search_peers(searches, class).boxed(), join_all(prefetches)).await {
            Either::Left((result, _)) => result,
            Either::Right((_, search)) => search.await,
        }
    }

    async fn search_locally(&self, searches: &mut [Search]) {
        let Some(local) = self.inner.local.clone() else { return };
        // An overload delays the sync, and a poll for each import would then sustain the overload.
        // See `journal/overload-feedback.md`.
        let is_complete = local.is_synced() || !local.get_queueing_delay().is_zero();
        let keys = get_unresolved_keys(searches);
        // The slot is read first, because it may advance past a report that is stored meanwhile.
        let find = move |(position, key)| {
            let complete_end = match key {
                GuaranteeKey::Package(hash) => local.get_complete_end(hash),
                _ => 0,
            };
            (position, complete_end, local.find_guarantees(key))
        };
        let job = move || keys.into_iter().map(find).collect::<Vec<_>>();
        for (position, complete_end, guarantees) in run_blocking(Pool::Short, job).await {
            let search: &mut Search = &mut searches[position];
            // A synced store can lack the last few slots. For a root that costs a retry, but for a
            // package hash it could give a false mapping. All reports of one package have its anchor.
            let is_root = matches!(search.key, GuaranteeKey::SegmentsRoot(_));
            search.is_corroborated |= match is_root {
                true => is_complete && !guarantees.is_empty(),
                false => guarantees.iter().any(|found| {
                    self.has_computed_mapping(found)
                        || found.anchor_slot() < complete_end && !self.may_be_expired(found)
                }),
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
        // A client asks every validator for a package hash. An import cannot afford that.
        if self.inner.local.is_some() && searches.iter().any(Search::needs_honest_holder) {
            self.poll_sample(searches, holders.clone(), class, started_at + TIMEOUT)
                .boxed()
                .await?;
            if searches.iter().all(Search::is_resolved) {
                return Ok(());
            }
        }
        let is_settled = |search: &Search| self.is_settled(search);
        let (settle_time, mut deadline) = (started_at + UNKNOWN_DELAY, Instant::now() + TIMEOUT);
        // Faulty peers can deny first, so a poll waits for twice the required answers.
        let max_answer_count = 2 * self.count_required_answers();
        let create_options = |max_answer_count, deadline| PollOptions {
            class,
            max_answer_count,
            min_answer_count: 0,
            settle_time: Instant::now() + UNKNOWN_DELAY,
            deadline,
        };
        // At first only its guarantors hold an imported parent, and its shards delay their replies.
        // The other validators' denials would end every poll before those replies arrive.
        let is_import = self.inner.local.is_some() && class == TrafficClass::Critical;
        let min_answer_count = match searches.iter().any(|search| search.needs_all_answers) {
            true => holders.len(),
            false if is_import => 2 * MAX_VALIDATOR_DENIAL_COUNT,
            false => 0,
        };
        let request_count = match searches.iter().any(Search::needs_honest_holder) {
            true => holders.len(),
            false => MAX_EARLY_ANSWER_COUNT,
        };

        for retry_index in 0.. {
            let queued_at = Instant::now();
            let permit = self.acquire_request_permit(request_count).await;
            deadline += queued_at.elapsed();
            let is_last = Instant::now() >= settle_time;
            let options = match is_last {
                true => {
                    PollOptions { min_answer_count, ..create_options(max_answer_count, deadline) }
                }
                false => create_options(max_answer_count.min(MAX_EARLY_ANSWER_COUNT), deadline),
            };
            permit.run_operation(self.poll_peers(searches, holders.clone(), options).boxed()).await;
            let now = Instant::now();
            let is_final = is_last || now >= options.settle_time && searches.iter().all(is_settled);
            if searches.iter().all(Search::is_resolved) {
                break;
            }
            sleep_until(
                settle_time.min(now + BACKOFF.get_delay(retry_index, self.inner.config.seed)),
            )
            .await;
            self.search_locally(searches).await;
            if is_final || now >= deadline {
                break;
            }
            searches.iter_mut().for_each(|search| search.responders = search.holders.clone());
        }
        if !searches.iter().all(is_settled) {
            let holders = self.fetch_former_holders().await?;
            let options = create_options(max_answer_count, Instant::now() + TIMEOUT);
            let responders = Vec::from_iter(searches.iter().map(|each| each.responders.clone()));
            self.poll_peers(searches, holders, options).await;
            // A replaced key can supply a guarantee, but its denial binds nobody.
            for (search, responders) in searches.iter_mut().zip(responders) {
                if !search.has_retained {
                    search.responders = responders;
                }
            }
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
        let oldest_anchor = parameters.get_oldest_retained_anchor(self.get_retention_slot());
        self.fetch_holder_records(oldest_anchor).await;
        let mut holders = self.rank_assurers(parameters.get_epoch_index(oldest_anchor))?;
        Ok(holders.split_off(parameters.validator_count.into()))
    }

    /// Returns how many validators must answer before a key is unknown. Any two thirds include an
    /// honest holder of each certified package.
    fn count_required_denials(&self) -> usize {
        match self.inner.local {
            Some(_) => self.count_required_answers(),
            None => self.parameters().two_thirds(),
        }
    }

    /// Returns how many validators must answer before a key that was found stops being looked up.
    fn count_required_answers(&self) -> usize {
        let threshold = self.parameters().confirmation_threshold();
        if self.inner.local.is_some() {
            threshold.min(MAX_VALIDATOR_DENIAL_COUNT)
        } else {
            threshold
        }
    }

    pub(crate) fn is_settled(&self, search: &Search) -> bool {
        search.is_settled(match search.has_retained {
            true => self.count_required_answers(),
            false => self.count_required_denials(),
        })
    }

    pub(crate) fn add_found(&self, search: &mut Search, guarantee: VerifiedGuarantee) {
        search.has_retained |= !self.may_be_expired(&guarantee);
        if !search.contains(guarantee.report()) {
            search.guarantees.push(guarantee);
        }
    }
}

fn create_searches(report_hashes: &[WorkReportHash]) -> Vec<Search> {
    report_hashes.iter().map(|&hash| Search::new(GuaranteeKey::Report(hash))).collect()
}
