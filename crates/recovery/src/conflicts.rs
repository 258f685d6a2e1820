//! Decides between reports that claim the same package hash or segments root.

use std::time::Duration;

use coreguard_protocol::{
    Parameters, SegmentTreeRoot, VerifiedGuarantee, WorkPackageHash, messages::GuaranteeKey,
};
use coreguard_refine::is_report_of;
use coreguard_request::gather::{BACKOFF, Decision, Fanout};
use tokio::time::{Instant, sleep_until};

use crate::{
    Error, FetchOptions, Recovery,
    recovery::Fetch,
    survey::{Survey, Tally},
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
        if self.check_retention(&guarantee).is_err() {
            return Ok(vec![guarantee]);
        }
        self.fetch_holder_records(guarantee.slot()).await;
        match self.fetch_work_package(&guarantee, Fetch::start(options)).await {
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
        let (fetch, mut retry_index) = (Fetch::start(options), 0);
        loop {
            let result = self.survey_reports(package_hash, found.clone(), fetch).await;
            let retry_time = Instant::now() + BACKOFF.get_delay(retry_index, package_hash.0);
            let is_undecided = matches!(result, Err(Error::Unreachable));
            if !is_undecided || self.inner.local.is_some() || retry_time >= fetch.deadline {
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
        fetch: Fetch,
    ) -> Result<Vec<VerifiedGuarantee>, Error> {
        let (retained, expired): (Vec<_>, Vec<_>) =
            found.into_iter().partition(|guarantee| self.check_retention(guarantee).is_ok());
        let mut survey = Survey::new(self, GuaranteeKey::Package(package_hash), fetch);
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
            Err(error) => return Err(error),
        }
        match candidates.is_empty() {
            true if survey.is_incomplete => Err(Error::Unreachable),
            true => Ok(expired.into_iter().take(1).collect()),
            false => select_certified(self.parameters(), candidates),
        }
    }

    /// Returns a guarantee with segments root `root` whose data can be rebuilt: the first to succeed,
    /// of attempts that start with the reports that have the most holders.
    pub async fn find_exporter(
        &self,
        root: SegmentTreeRoot,
        options: FetchOptions,
    ) -> Result<VerifiedGuarantee, Error> {
        let fetch = Fetch::start(options);
        let rebuild = |guarantee: VerifiedGuarantee| async move {
            self.rebuild_package(&guarantee, fetch).await.map(|_| guarantee)
        };
        self.race_exporters(root, fetch, rebuild).await
    }

    /// Returns the first success of `attempt` among the guarantees with `root` that have holders.
    pub(crate) async fn race_exporters<T, F: Future<Output = Result<T, Error>>>(
        &self,
        root: SegmentTreeRoot,
        fetch: Fetch,
        attempt: impl Fn(VerifiedGuarantee) -> F,
    ) -> Result<T, Error> {
        let mut survey = Survey::new(self, GuaranteeKey::SegmentsRoot(root), fetch);
        let mut result = Err(Error::RootUnavailable(root));
        while result.is_err()
            && let Some(page) = survey.fetch_next_page().await?
        {
            if !page.is_empty() {
                let (guarantees, _): (_, Vec<_>) = page.into_iter().unzip();
                result = race_candidates(guarantees, &attempt).await;
            }
        }
        result
    }
}

/// Returns the first success of `attempt`. The attempts in progress double while none ends, so
/// holders that never answer cannot use up the fetch's time. The error is `InvalidEncoding` only if
/// that is true of every candidate.
async fn race_candidates<T, F: Future<Output = Result<T, Error>>>(
    candidates: Vec<VerifiedGuarantee>,
    attempt: impl Fn(VerifiedGuarantee) -> F,
) -> Result<T, Error> {
    let attempts = Fanout::new(candidates.into_iter().map(attempt), 1);
    let mut outcome = Err(Error::NoGuarantee);
    let add_result = |result: Result<T, Error>| {
        if result.is_ok()
            || matches!(outcome, Err(Error::NoGuarantee | Error::InvalidEncoding { .. }))
        {
            outcome = result;
        }
        Decision::stop_if(outcome.is_ok())
    };
    attempts.widen_every(ATTEMPT_INTERVAL).run(add_result).await;
    outcome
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
