//! Issues the same work as further packages: with a later anchor, or on a fallback core.

use std::collections::BTreeSet;

use coreguard_protocol::{CoreIndex, MAX_CLOCK_SKEW, Reason, SigningKey, VerifiedReceipt};
use coreguard_runtime::{Pool, Transfer, run_scoped_job};
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::Instant;

use super::{
    Cause, Journal, JournalEntry, SubmitError, SubmitOptions, failover::Phase,
    fallback::CoreSelector, observer::Observer, submission::Submission,
};
use crate::{Client, SignedPackage, Work};

/// Signs and submits the packages of one work.
pub(super) struct Issuer<'a> {
    pub client: &'a Client,
    pub work: &'a Work,
    pub key: &'a SigningKey,
    pub journal: Option<&'a Journal>,
    pub observer: &'a Observer<'a>,
}

impl Issuer<'_> {
    /// Returns the first receipt. An error is final only if that of every package is.
    pub async fn run(
        &self,
        home_core: CoreIndex,
        fallback_cores: &[CoreIndex],
    ) -> Result<VerifiedReceipt, SubmitError> {
        let work = &self.client.select_layout(self.work).await;
        Issuer { work, ..*self }.submit_on_cores(home_core, fallback_cores).await
    }

    async fn submit_on_cores(
        &self,
        home_core: CoreIndex,
        fallback_cores: &[CoreIndex],
    ) -> Result<VerifiedReceipt, SubmitError> {
        let Self { client, observer, .. } = *self;
        let mut cores = [&[home_core], fallback_cores].concat();
        cores.iter().try_for_each(|&core| client.check_core(core))?;
        let (builder, start_time) = (self.key.public(), Instant::now());
        let has_fallback = !fallback_cores.is_empty();
        let quota_len = has_fallback.then(|| self.work.get_quota_len(client.network()));
        let list_admitting = |cores: &[CoreIndex]| {
            let slot = client.get_arrival_slot();
            let may_admit = |&core: &_| client.find_max_quota_len(core, builder, slot) >= quota_len;
            Vec::from_iter(cores.iter().copied().filter(may_admit))
        };
        client.monitor_package_cores(&cores);
        let mut admitting_cores = list_admitting(&cores);
        let home_core = admitting_cores.first().copied().unwrap_or(home_core);
        let selector = CoreSelector { client, observer, builder, home_core, start_time };
        let mut active_core =
            selector.select_first_core(&admitting_cores, self.work.extrinsics_len()).await?;
        let (mut submissions, mut used_cores) = (FuturesUnordered::new(), BTreeSet::new());
        let mut undecided = None;
        loop {
            if used_cores.insert(active_core) {
                submissions.push(async move {
                    (active_core, self.submit_on_core(active_core, has_fallback).await)
                });
            }
            let has_other_core = admitting_cores.iter().any(|&core| core != active_core);
            tokio::select! {
                biased;
                Some((core, result)) = submissions.next() => {
                    let error = match result {
                        Ok(_) | Err(SubmitError::ReportMismatch(_)) => return result,
                        Err(error) => error,
                    };
                    cores.retain(|&other| other != core);
                    admitting_cores = list_admitting(&cores);
                    observer.set_phase(core, Phase::Refused);
                    if submissions.is_empty() {
                        let Some(&next_core) = admitting_cores.first().filter(|_| error.is_core_specific()) else {
                            return Err(undecided.unwrap_or(error));
                        };
                        active_core = next_core;
                        observer.set_active_core(next_core);
                    }
                    if !error.is_final() {
                        undecided = Some(error);
                    }
                }
                core = selector.wait_for_replacement(active_core, &admitting_cores), if has_other_core => {
                    active_core = core;
                    observer.set_active_core(core);
                }
            }
        }
    }

    async fn submit_on_core(
        &self,
        core: CoreIndex,
        has_fallback: bool,
    ) -> Result<VerifiedReceipt, SubmitError> {
        // A faulty guarantor could pass an abandoned package to the next group, so work that must
        // be published at most once waits for the package to expire instead.
        let may_abandon = self.journal.is_none();
        loop {
            let package = self.issue_package(core, has_fallback).await?;
            let clock_offset = self.client.clock.get_offset();
            let submission = Submission::new(self.client, &package, self.observer);
            let submission = submission.run_unless_abandoned(may_abandon);
            match self.client.check_report_during(&package, self.observer, submission).await {
                Ok(Some(receipt)) => return Ok(receipt),
                Ok(None) => self.client.wait_for_slot(package.anchor_slot.saturating_add(1)).await,
                Err(SubmitError::Expired(Cause::Refused(refusal)))
                    if refusal.reason == Reason::AnchoredBeforeStart => {}
                // The package was anchored before the client knew the network's time.
                Err(SubmitError::Expired(_))
                    if self.client.clock.get_offset().abs_diff(clock_offset) > MAX_CLOCK_SKEW => {}
                Err(error) => return Err(error),
            }
        }
    }

    async fn issue_package(
        &self,
        core: CoreIndex,
        has_fallback: bool,
    ) -> Result<SignedPackage, SubmitError> {
        let client = self.client;
        // If one of only two members has restarted since the last probe, the package has no pair. Without a
        // fallback it would wait for the next rotation, so such a group is probed again.
        let is_ready = client.is_group_ready(core)
            && (has_fallback || client.count_unreachable_guarantors(core).await? == 0);
        let anchor_slot = match self.journal {
            _ if is_ready => client.get_current_slot(),
            None => client.wait_for_restarted_guarantor(core).await?,
            // An entry that nobody can sign would delay a later call until it has expired.
            Some(_) => client.wait_for_signable_slot(core).await?,
        };
        let package = self.work.sign(client.network(), core, anchor_slot, self.key);
        let Some(journal) = self.journal.cloned() else { return Ok(package) };
        let entry = JournalEntry { core, anchor_slot, package_hash: package.hash() };
        run_scoped_job(Pool::Short, move || journal.append(entry)).await?;
        Ok(package)
    }
}

impl Client {
    /// Signs `work` for `core`, anchored at the current slot, submits it and waits for the receipt.
    ///
    /// If the guarantors restarted too recently to sign that anchor, the work is anchored again,
    /// but only if they restarted before the first package was sent.
    ///
    /// If two guarantors of `core` are down or refuse, the work is also issued on the one of
    /// `fallback_cores` whose group has the least load. That is another package, and **both may be
    /// certified**. The receipt's guarantee names the core and hash of the first that was.
    ///
    /// Each call issues a new package. To retry safely, use [`submit_resumable`](Self::submit_resumable).
    pub async fn submit_work(
        &self,
        work: &Work,
        key: &SigningKey,
        core: CoreIndex,
        fallback_cores: &[CoreIndex],
        options: SubmitOptions,
    ) -> Result<VerifiedReceipt, SubmitError> {
        self.submit_transfer(work, key, core, fallback_cores, options, None).await
    }

    /// As [`Self::submit_work`]. With a `transfer`, the upload shares the link with the others of its window.
    pub(crate) async fn submit_transfer(
        &self,
        work: &Work,
        key: &SigningKey,
        core: CoreIndex,
        fallback_cores: &[CoreIndex],
        options: SubmitOptions,
        transfer: Option<&Transfer>,
    ) -> Result<VerifiedReceipt, SubmitError> {
        let observer = &Observer::new(&options).with_transfer(transfer);
        let issuer = Issuer { client: self, work, key, journal: None, observer };
        observer.run(self, core, issuer.run(core, fallback_cores)).await
    }
}
