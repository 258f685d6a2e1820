//! Issues the same work as further packages: with a later anchor, or on a fallback core.

use coreguard_protocol::{CoreIndex, SigningKey, VerifiedReceipt};
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::sleep;

use super::{
    SubmitError, SubmitOptions,
    failover::Failover,
    guarantors::PROBE_INTERVAL,
    submission::{Observer, Submission},
};
use crate::{Client, Work};

impl Client {
    /// Signs `work` for `core`, anchored at the current slot, submits it and waits for the receipt.
    ///
    /// If the guarantors restarted too recently to sign that anchor, the work is anchored again,
    /// but only when the first package cannot have been guaranteed.
    ///
    /// If two guarantors of `core` are down or refuse, the work is also issued on one of
    /// `fallback_cores` whose group is up. That is another package, and **both may be certified**.
    /// The receipt's guarantee names the core and hash of the first that was.
    pub async fn submit_work(
        &self,
        work: &Work,
        key: &SigningKey,
        core: CoreIndex,
        fallback_cores: &[CoreIndex],
        options: SubmitOptions,
    ) -> Result<VerifiedReceipt, SubmitError> {
        let mut unused_cores = [&[core], fallback_cores].concat();
        unused_cores.iter().try_for_each(|&core| self.check_core(core))?;
        let observer = Observer::new(&options);
        let submissions = async {
            let mut latest_core = self.choose_first_core(&unused_cores).await?.unwrap_or(core);
            let mut submissions = FuturesUnordered::new();
            submissions.push(self.submit_on_core(work, key, latest_core, &observer));
            loop {
                unused_cores.retain(|&core| core != latest_core);
                tokio::select! {
                    biased;
                    Some(result) = submissions.next() => {
                        if result.is_ok() || submissions.is_empty() {
                            return result;
                        }
                    }
                    core = self.wait_for_fallback(latest_core, &unused_cores, &observer),
                        if !unused_cores.is_empty() =>
                    {
                        latest_core = core;
                        submissions.push(self.submit_on_core(work, key, core, &observer));
                    }
                }
            }
        };
        observer.apply_timeout(submissions).await
    }

    async fn submit_on_core(
        &self,
        work: &Work,
        key: &SigningKey,
        core: CoreIndex,
        observer: &Observer<'_>,
    ) -> Result<VerifiedReceipt, SubmitError> {
        loop {
            let package = work.sign(self.network(), core, self.get_current_slot(), key);
            let submission = Submission::new(self, &package, observer);
            if let Some(receipt) = submission.run(Failover::is_safe_to_reanchor).await? {
                return Ok(receipt);
            }
            self.wait_for_slot(package.anchor_slot.saturating_add(1)).await;
        }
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
            if observer.has_guarantee()
                || (!observer.is_refused(core) && self.probe_group(core).await)
            {
                continue;
            }
            let mut probes: FuturesUnordered<_> = (candidates.iter())
                .map(|&candidate| async move { (candidate, self.probe_group(candidate).await) })
                .collect();
            while let Some((candidate, is_up)) = probes.next().await {
                if is_up && !observer.has_guarantee() {
                    return candidate;
                }
            }
        }
    }
}
