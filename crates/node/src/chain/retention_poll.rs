//! Takes the running time that a validator lacks, after downtime or a restore, from its peers.
//!
//! Alone, it cannot tell downtime from a jump of the network's time. It would keep expired sections
//! for another retention period, beside the ones that it refills.

use std::time::Duration;

use coreguard_protocol::Slot;
use coreguard_request::{Fanout, methods::GetRetentionTime};
use coreguard_runtime::Backoff;
use tokio::time::sleep;

use super::{Chain, Peers, clock::CONCURRENT_QUERY_COUNT, floor::to_milliseconds};
use crate::request::{Call, RequestError};

/// A lag of less than this fraction of retention costs too little disk to ask.
const MAX_LAG_DIVISOR: Slot = 64;
const MIN_POLL_INTERVAL_SLOTS: Slot = 4;

impl Chain {
    /// Serves CE 228.
    pub async fn serve_retention_time(
        &self,
        mut call: Call<'_, GetRetentionTime>,
    ) -> Result<(), RequestError> {
        call.receive().await?;
        let time_ms = self.retention_clock.lock().get_time().map(to_milliseconds);
        call.reply(&time_ms).await
    }
}

impl Peers {
    /// Advances the retention clock to the time that those of two thirds of the validators have reached.
    pub async fn follow_retention_times(self) {
        let (chain, parameters) = (&self.chain, self.chain.parameters());
        let min_interval = parameters.slot_duration() * MIN_POLL_INTERVAL_SLOTS;
        let max_lag = (parameters.slot_duration() * (parameters.retention_slots / MAX_LAG_DIVISOR))
            .max(min_interval);
        // After a jump or an outage of the whole network, all validators lag for a retention period.
        let (backoff, mut retry_index) = (Backoff::new(min_interval, max_lag), 0);
        loop {
            sleep(backoff.get_delay(retry_index, chain.own_key)).await;
            let own_time = chain.retention_clock.lock().get_time();
            match own_time.zip(chain.agreement.get_expiry_time()) {
                Some((own_time, confirmed_time)) if own_time + max_lag < confirmed_time => {
                    if let Some(time) = self.fetch_retention_time().await {
                        chain.retention_clock.lock().advance_time(time.min(confirmed_time));
                    }
                    retry_index = retry_index.saturating_add(1);
                }
                _ => retry_index = 0,
            }
        }
    }

    async fn fetch_retention_time(&self) -> Option<Duration> {
        if !self.is_roster_current().await {
            return None;
        }
        let peers = Vec::from_iter(self.sample(&mut self.chain.create_rng("retention")));
        let requests = peers.into_iter().map(|peer| async move {
            self.call::<GetRetentionTime>(&peer, &()).await.ok().flatten()
        });
        let mut times_ms =
            Fanout::new(requests, CONCURRENT_QUERY_COUNT).collect_answers(usize::MAX).await;
        times_ms.sort_unstable();
        // A third may lie, and others may have started on empty disks after a jump.
        let time_ms = times_ms.into_iter().nth_back(self.chain.parameters().two_thirds() - 1)?;
        Some(Duration::from_millis(time_ms))
    }
}
