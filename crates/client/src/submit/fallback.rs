//! Decides when work moves to another core, and to which. `journal/fallback.md` has the reasons.

use std::time::Duration;

use coreguard_protocol::{CoreIndex, Public, messages::GuarantorLoad};
use coreguard_request::{Decision, Fanout};
use tokio::time::{Instant, sleep, sleep_until};

use super::{failover::Phase, guarantors::PROBE_INTERVAL, observer::Observer};
use crate::{Client, Error};

/// After the first group has answered, the others have as long again, plus this time.
const MIN_STRAGGLER_TIMEOUT: Duration = Duration::from_millis(50);
/// Work defers to a fallback group's other builders for at most this fraction of a slot.
const MAX_DEFERRAL_DIVISOR: u32 = 5;

/// Selects among the cores of one work.
pub(super) struct CoreSelector<'a> {
    pub client: &'a Client,
    pub observer: &'a Observer<'a>,
    pub builder: Public,
    pub home_core: CoreIndex,
    pub start_time: Instant,
}

/// A core whose group can sign. The least one is preferred.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Candidate {
    has_refused: bool,
    is_fallback: bool,
    load: GuarantorLoad,
    /// The order of the answers, which differs between builders.
    answer_index: usize,
    core: CoreIndex,
}

impl CoreSelector<'_> {
    /// Returns the home core, unless its group is known to be down and another of `cores` can sign.
    /// Comparing their loads takes a few round trips, which only a long upload is worth.
    pub async fn select_first_core(
        &self,
        cores: &[CoreIndex],
        upload_len: usize,
    ) -> Result<CoreIndex, Error> {
        let Self { client, home_core, .. } = *self;
        let slot = client.get_arrival_slot();
        if client.is_short_upload(upload_len)
            && let Some(core) = client.find_replacement(home_core, cores, slot)
        {
            return Ok(core);
        }
        if client.is_group_blocked(home_core, slot)
            || client.count_unreachable_guarantors(home_core).await? > 1
        {
            return Ok(self.select_replacement(home_core, cores).await.unwrap_or(home_core));
        }
        Ok(home_core)
    }

    /// Waits until the group of `active_core` is down or refuses, and another of `cores` can sign.
    pub async fn wait_for_replacement(
        &self,
        active_core: CoreIndex,
        cores: &[CoreIndex],
    ) -> CoreIndex {
        loop {
            sleep(PROBE_INTERVAL).await;
            if self.is_blocked(active_core).await
                && let Some(core) = self.select_replacement(active_core, cores).await
                && self.observer.get_guarantee().is_none()
            {
                return core;
            }
        }
    }

    async fn is_blocked(&self, core: CoreIndex) -> bool {
        match self.observer.get_phase(core) {
            _ if self.observer.get_guarantee().is_some() => false,
            Some(Phase::Refused) => true,
            _ => !self.observer.is_uploading(core) && !self.client.probe_group(core).await,
        }
    }

    /// Returns the best of `cores` other than `failed_core`, if any can sign.
    ///
    /// Builders tend to submit at the same time, when every group still looks idle. The random
    /// deferral lets a busy group's own package go first, and lets fallbacks see each other.
    pub async fn select_replacement(
        &self,
        failed_core: CoreIndex,
        cores: &[CoreIndex],
    ) -> Option<CoreIndex> {
        let mut best = self.find_best_candidate(failed_core, cores).await?;
        let max_deferral = Duration::from_millis(best.load.recent_compute_ms.into())
            .min(self.client.parameters().slot_duration() / MAX_DEFERRAL_DIVISOR);
        let send_time =
            self.start_time + self.client.draw_duration(max_deferral / 2..=max_deferral);
        if best.is_fallback && send_time > Instant::now() {
            sleep_until(send_time).await;
            best = self.find_best_candidate(failed_core, cores).await?;
        }
        Some(best.core)
    }

    /// All groups are probed at once, so the delay does not grow with the number that are down.
    async fn find_best_candidate(
        &self,
        failed_core: CoreIndex,
        cores: &[CoreIndex],
    ) -> Option<Candidate> {
        let others = cores.iter().copied().filter(|&core| core != failed_core);
        let (probe_start, mut deadline, mut candidates) = (Instant::now(), None, Vec::new());
        let add_candidate = |candidate: Option<Candidate>| {
            if let Some(candidate) = candidate {
                candidates.push(Candidate { answer_index: candidates.len(), ..candidate });
                deadline
                    .get_or_insert(Instant::now() + probe_start.elapsed() + MIN_STRAGGLER_TIMEOUT);
            }
            deadline.map_or(Decision::Continue, Decision::StopAt)
        };
        Fanout::all(others.map(|core| self.probe_candidate(core))).run(add_candidate).await;
        candidates.into_iter().min()
    }

    async fn probe_candidate(&self, core: CoreIndex) -> Option<Candidate> {
        let (client, has_refused) =
            (self.client, self.observer.get_phase(core) == Some(Phase::Refused));
        let (can_sign, load) = tokio::join!(
            biased;
            client.probe_group(core),
            client.fetch_group_load(core, self.builder),
        );
        let (is_fallback, load) = (core != self.home_core, load.unwrap_or_default());
        can_sign.then_some(Candidate { has_refused, is_fallback, load, answer_index: 0, core })
    }
}
