//! Issues the same work as further packages: with a later anchor, or on a fallback core.

use coreguard_protocol::{CoreIndex, SigningKey, VerifiedReceipt};
use coreguard_runtime::{Pool, run_blocking};
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::sleep;

use super::{
    Journal, JournalEntry, SubmitError, SubmitOptions, failover::Failover,
    guarantors::PROBE_INTERVAL, observer::Observer, submission::Submission,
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
        core: CoreIndex,
        fallback_cores: &[CoreIndex],
    ) -> Result<VerifiedReceipt, SubmitError> {
        let (client, mut unused_cores) = (self.client, [&[core], fallback_cores].concat());
        unused_cores.iter().try_for_each(|&core| client.check_core(core))?;
        let mut latest_core = client.choose_first_core(&unused_cores).await?.unwrap_or(core);
        let (mut submissions, mut undecided) = (FuturesUnordered::new(), None);
        submissions.push(self.submit_on_core(latest_core));
        loop {
            unused_cores.retain(|&core| core != latest_core);
            tokio::select! {
                biased;
                Some(result) = submissions.next() => match result {
                    Ok(receipt) => return Ok(receipt),
                    Err(error) if submissions.is_empty() => return Err(undecided.unwrap_or(error)),
                    Err(error) if error.is_final() => {}
                    Err(error) => undecided = Some(error),
                },
                core = client.wait_for_fallback(latest_core, &unused_cores, self.observer),
                    if !unused_cores.is_empty() =>
                {
                    latest_core = core;
                    submissions.push(self.submit_on_core(core));
                }
            }
        }
    }

    async fn submit_on_core(&self, core: CoreIndex) -> Result<VerifiedReceipt, SubmitError> {
        loop {
            let package = self.issue_package(core).await?;
            let submission = Submission::new(self.client, &package, self.observer);
            if let Some(receipt) = submission.run_until(Failover::is_safe_to_reanchor).await? {
                return Ok(receipt);
            }
            self.client.wait_for_slot(package.anchor_slot.saturating_add(1)).await;
        }
    }

    async fn issue_package(&self, core: CoreIndex) -> Result<SignedPackage, SubmitError> {
        let sign = |slot| self.work.sign(self.client.network(), core, slot, self.key);
        let Some(journal) = self.journal.cloned() else {
            return Ok(sign(self.client.get_current_slot()));
        };
        // An entry that nobody can sign would delay a later call until it has expired.
        let anchor_slot = self.client.wait_for_signable_slot(core).await?;
        let package = sign(anchor_slot);
        let entry = JournalEntry { core, anchor_slot, package_hash: package.hash() };
        run_blocking(Pool::Short, move || journal.append(entry)).await?;
        Ok(package)
    }
}

impl Client {
    /// Signs `work` for `core`, anchored at the current slot, submits it and waits for the receipt.
    ///
    /// If the guarantors restarted too recently to sign that anchor, the work is anchored again,
    /// but only when the first package cannot have been guaranteed.
    ///
    /// If two guarantors of `core` are down or refuse, the work is also issued on one of
    /// `fallback_cores` whose group is up. That is another package, and **both may be certified**.
    /// The receipt's guarantee names the core and hash of the first that was.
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
        let observer = &Observer::new(&options);
        let issuer = Issuer { client: self, work, key, journal: None, observer };
        observer.run(self, core, issuer.run(core, fallback_cores)).await
    }

    /// Returns the first of `cores` that is not known to be down.
    async fn choose_first_core(
        &self,
        cores: &[CoreIndex],
    ) -> Result<Option<CoreIndex>, SubmitError> {
        for &core in cores {
            if !self.is_group_unreachable(core).await? {
                return Ok(Some(core));
            }
        }
        Ok(None)
    }

    /// Waits until the group of `core` is down or refuses and that of one of `candidates` is up.
    ///
    /// All candidates are probed at once, so the delay does not grow with the number that are down.
    async fn wait_for_fallback(
        &self,
        core: CoreIndex,
        candidates: &[CoreIndex],
        observer: &Observer<'_>,
    ) -> CoreIndex {
        loop {
            sleep(PROBE_INTERVAL).await;
            if observer.get_guarantee().is_some()
                || (!observer.is_refused(core) && self.probe_group(core).await)
            {
                continue;
            }
            let mut probes: FuturesUnordered<_> = (candidates.iter())
                .map(|&candidate| async move { (candidate, self.probe_group(candidate).await) })
                .collect();
            while let Some((candidate, is_up)) = probes.next().await {
                if is_up && observer.get_guarantee().is_none() {
                    return candidate;
                }
            }
        }
    }
}
