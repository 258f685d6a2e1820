//! Decides between reports that claim the same package hash or segments root.
//!
//! A report hash names one report, but a package hash or a segments root may name several. Honest
//! packages often have equal exports, and any two guarantors can sign a report that repeats a
//! package's hash.
//!
//! A reader first looks the key up over CE 205, which returns its newest four reports. The key is
//! unknown if two thirds of the current validators are synced and deny it. For an import, the last
//! poll waits up to 900 ms for all peers, or for 64, because at first only the guarantors hold a
//! parent. The lookup is complete when enough answers name one report and no other:
//!
//! | Key | Enough answers |
//! |---|---|
//! | Package hash | Two thirds of the validators, which include an honest holder of every certified report. A validator may instead ask a random sample that misses every honest holder with a probability below 2^-40, and asks nobody once the ledger has closed the slot and it stores every certified or pending report of the hash. |
//! | Segments root | More than a third returned the report, or at least 16 and twice as many as have yet to answer |
//!
//! So that reads continue when fewer than two thirds answer, a reader then accepts a sole report
//! that R validators return.
//!
//! A report for a package hash counts only if its core, authorizer, context and export count are
//! those of the package itself. The package comes from a guarantor's cache or the bundle's first
//! shard (CE 247), or else from the decoded bundle.
//!
//! If the lookup does not settle the key, the reader runs a *survey* over CE 225. It asks every
//! validator, including replaced ones, for the reports of that key whose shard it holds. It reads
//! all pages, and keeps the reports that may have R holders. A validator whose full page proves to
//! have a position without a guarantee counts as silent.
//!
//! | Key | When the reader surveys | What it then does |
//! |---|---|---|
//! | Segments root | The newest report has not supplied the segments within 500 ms plus three transfer times | It tries each report until segments verify against the root. |
//! | Package hash | The lookup found several reports, or too few answered | It drops the reports that differ from the package, and then those that at most a third of the validators can hold. |
//!
//! If several reports of a package hash remain, the reader or importing guarantor refines their
//! bundles. It uses a report that refine reproduces, if all others are refuted or its mappings are
//! proven, within 240 s. Otherwise the hash is `Disputed`. It proves a mapping by refining the
//! parent in the same way. After the parents and eight earlier ancestors, it refines only those
//! that are disputed too, so a longer chain proves no mapping. An expired ancestor needs a confirmed
//! root.

use std::{ops::Range, time::Duration};

use coreguard_protocol::{
    Parameters, SegmentTreeRoot, Slot, VerifiedGuarantee, WorkPackageHash, messages::GuaranteeKey,
};
use coreguard_refine::is_report_of;
use coreguard_request::gather::{BACKOFF, Decision, Fanout};
use tokio::time::{Instant, sleep, sleep_until};

use crate::{
    Error, FetchOptions, Recovery,
    holder_query::{HolderQuery, Tally},
    race_with_fallback,
    recovery::Fetch,
};

/// How long `race_candidates` waits for a result before it starts more attempts.
const ATTEMPT_INTERVAL: Duration = Duration::from_millis(500);

impl Recovery {
    /// Returns `guarantee`, the only one that claims its package hash, unless the package refutes it.
    pub(crate) async fn authenticate_sole_report(
        &self,
        guarantee: VerifiedGuarantee,
        options: FetchOptions,
    ) -> Result<Vec<VerifiedGuarantee>, Error> {
        if self.check_readable(&guarantee).is_err() {
            return Ok(vec![guarantee]);
        }
        self.fetch_holder_records(guarantee.slot()).await;
        match self.fetch_work_package(&guarantee, &Fetch::start(options)).await {
            Ok(package) if is_report_of(&package, guarantee.report()) => Ok(vec![guarantee]),
            Ok(_) | Err(Error::InvalidEncoding { .. }) => Ok(Vec::new()),
            Err(error) => Err(error),
        }
    }

    /// Returns the guarantees that speak for `package_hash`, of which a lookup has `found` some that
    /// claim to. Two or more mean that the package's own core may have certified different reports.
    ///
    /// While silent validators leave that undecided, a client asks again until its timeout. A
    /// guarantor refuses at once, since its builder retries.
    pub async fn authenticate_reports(
        &self,
        package_hash: WorkPackageHash,
        found: Vec<VerifiedGuarantee>,
        options: FetchOptions,
    ) -> Result<Vec<VerifiedGuarantee>, Error> {
        let (fetch, mut retry_index) = (&Fetch::start(options), 0);
        loop {
            let result = self.survey_reports(package_hash, found.clone(), fetch).await;
            let retry_time = Instant::now() + BACKOFF.get_delay(retry_index, package_hash.0);
            let is_undecided = matches!(result, Err(Error::Unreachable));
            if !is_undecided || self.inner.local.is_some() || retry_time >= fetch.deadline.get() {
                return result;
            }
            sleep_until(retry_time).await;
            retry_index += 1;
        }
    }

    /// Asks every validator and fetches the package, since only that names its core.
    async fn survey_reports(
        &self,
        package_hash: WorkPackageHash,
        found: Vec<VerifiedGuarantee>,
        fetch: &Fetch,
    ) -> Result<Vec<VerifiedGuarantee>, Error> {
        let (retained, expired): (Vec<_>, Vec<_>) =
            found.into_iter().partition(|guarantee| self.check_readable(guarantee).is_ok());
        let first_anchor = self.get_first_surveyed_anchor(&retained);
        let mut survey =
            HolderQuery::new(self, GuaranteeKey::Package(package_hash), first_anchor, fetch);
        let mut candidates = Vec::new();
        while let Some(page) = survey.fetch_next_page().await? {
            candidates.extend(page);
        }
        // A package can be imported before it has holders.
        for guarantee in retained {
            if candidates.iter().all(|(other, _)| other.report_hash() != guarantee.report_hash()) {
                self.fetch_holder_records(guarantee.slot()).await;
                candidates.push((guarantee, Tally::default()));
            }
        }

        let guarantees: Vec<_> =
            candidates.iter().map(|(guarantee, _)| guarantee.clone()).collect();
        let read_package = |guarantee: VerifiedGuarantee| async move {
            self.fetch_work_package(&guarantee, fetch).await
        };
        match race_candidates(guarantees, read_package).await {
            Ok(package) => {
                candidates.retain(|(guarantee, _)| is_report_of(&package, guarantee.report()))
            }
            Err(Error::InvalidEncoding { .. } | Error::NoGuarantee) => candidates.clear(),
            Err(Error::Expired { .. }) if survey.is_incomplete => return Err(Error::Unreachable),
            Err(error) => return Err(error),
        }
        match candidates.is_empty() {
            true if survey.is_incomplete => Err(Error::Unreachable),
            true => Ok(expired.into_iter().take(1).collect()),
            false => select_certified(self.parameters(), candidates),
        }
    }

    /// Returns the oldest retained anchor, or that of an older one of `found` that may still be read.
    pub(crate) fn get_first_surveyed_anchor(&self, found: &[VerifiedGuarantee]) -> Slot {
        let readable = found.iter().filter(|guarantee| self.check_readable(guarantee).is_ok());
        let oldest_anchor = self.parameters().get_oldest_retained_anchor(self.get_retention_slot());
        readable.map(VerifiedGuarantee::anchor_slot).fold(oldest_anchor, Slot::min)
    }

    /// Returns a guarantee with segments root `root` whose data can be rebuilt: the first to succeed,
    /// of attempts that start with the reports that have the most holders.
    pub async fn find_exporter(
        &self,
        root: SegmentTreeRoot,
        options: FetchOptions,
    ) -> Result<VerifiedGuarantee, Error> {
        let fetch = &Fetch::start(options);
        let rebuild = |guarantee: VerifiedGuarantee| async move {
            self.rebuild_package(&guarantee, fetch).await.map(|_| guarantee)
        };
        self.race_exporters(root, fetch, rebuild).await
    }

    /// Returns the first success of `attempt` among the guarantees with `root` that have holders.
    pub(crate) async fn race_exporters<T, F: Future<Output = Result<T, Error>>>(
        &self,
        root: SegmentTreeRoot,
        fetch: &Fetch,
        attempt: impl Fn(VerifiedGuarantee) -> F,
    ) -> Result<T, Error> {
        let (parameters, slot) = (self.parameters(), self.get_retention_slot());
        let race = |anchors| Box::pin(self.race_exporters_in(root, anchors, fetch, &attempt));
        if self.inner.local.is_some() {
            return race(parameters.get_oldest_retained_anchor(slot)..Slot::MAX).await;
        }
        // A client prefers the packages that outlast its read, and then tries all that are stored.
        let read_slots = fetch.timeout.div_duration_f64(parameters.slot_duration()).ceil() as Slot;
        let end_slot = slot.saturating_add(read_slots.min(parameters.retention_slots / 2));
        let first_lasting = parameters.get_oldest_retained_anchor(end_slot);
        if first_lasting == 0 {
            return race(0..Slot::MAX).await;
        }
        let mut error = Error::NoGuarantee;
        let lasting =
            async { race(first_lasting..Slot::MAX).await.map_err(|first| error = first).ok() };
        let result =
            race_with_fallback(lasting, sleep(fetch.timeout / 4), race(0..first_lasting)).await;
        let lasting_result = Err(error);
        match result {
            // A retained package may lack holders, and so be absent from the survey.
            Err(Error::Expired { .. }) => lasting_result,
            result => std::cmp::max_by_key(result, lasting_result, rank_result),
        }
    }

    async fn race_exporters_in<T, F: Future<Output = Result<T, Error>>>(
        &self,
        root: SegmentTreeRoot,
        anchors: Range<Slot>,
        fetch: &Fetch,
        attempt: &impl Fn(VerifiedGuarantee) -> F,
    ) -> Result<T, Error> {
        let mut survey =
            HolderQuery::new(self, GuaranteeKey::SegmentsRoot(root), anchors.start, fetch);
        let mut result = Err(Error::RootUnavailable(root));
        while result.is_err()
            && let Some(page) = survey.fetch_next_page().await?
        {
            let (guarantees, later): (Vec<_>, Vec<_>) =
                (page.into_iter().map(|(guarantee, _)| guarantee))
                    .partition(|guarantee| guarantee.anchor_slot() < anchors.end);
            if !guarantees.is_empty() {
                result = race_candidates(guarantees, attempt).await;
            }
            if !later.is_empty() {
                break;
            }
        }
        result
    }
}

/// Returns the first success of `attempt`. The attempts in progress double while none ends, so
/// holders that never answer cannot use up the fetch's time. The error is `InvalidEncoding` only if
/// that is true of every candidate.
pub(crate) async fn race_candidates<T, F: Future<Output = Result<T, Error>>>(
    candidates: Vec<VerifiedGuarantee>,
    attempt: impl Fn(VerifiedGuarantee) -> F,
) -> Result<T, Error> {
    let attempts = Fanout::new(candidates.into_iter().map(attempt), 1);
    let mut outcome = Err(Error::NoGuarantee);
    let add_result = |result: Result<T, Error>| {
        if rank_result(&result) > rank_result(&outcome) {
            outcome = result;
        }
        Decision::stop_if(outcome.is_ok())
    };
    attempts.widen_every(ATTEMPT_INTERVAL).run(add_result).await;
    outcome
}

/// Orders the results of alternative attempts. An error that is final for one candidate must not hide
/// that another may yet be read.
fn rank_result<T>(result: &Result<T, Error>) -> u8 {
    match result {
        Err(Error::NoGuarantee) => 0,
        Err(Error::RootUnavailable(_)) => 1,
        Err(Error::InvalidEncoding { .. }) => 2,
        Err(Error::Expired { .. }) => 3,
        Err(_) => 4,
        Ok(_) => 5,
    }
}

/// Keeps the candidates that may be certified, or all if none may. A certified report can be down to
/// a third of the validators plus one, since the other assurers may have lost or denied their shards.
fn select_certified(
    parameters: &Parameters,
    mut candidates: Vec<(VerifiedGuarantee, Tally)>,
) -> Result<Vec<VerifiedGuarantee>, Error> {
    let threshold = parameters.confirmation_threshold();
    let may_be_certified =
        |(_, tally): &(_, Tally)| tally.holder_count + tally.unknown_count >= threshold;
    if candidates.iter().any(may_be_certified) {
        candidates.retain(may_be_certified);
        // A dispute is final for a builder, so it must not rest on validators that were silent.
        let held_count =
            candidates.iter().filter(|(_, tally)| tally.holder_count >= threshold).count();
        if candidates.len() > 1 && held_count < 2 {
            return Err(Error::Unreachable);
        }
    }
    Ok(candidates.into_iter().map(|(guarantee, _)| guarantee).collect())
}
