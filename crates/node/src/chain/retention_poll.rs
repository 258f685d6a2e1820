//! Takes the running time that a validator lacks, after downtime or on another disk, from its peers.
//!
//! Alone, it cannot tell downtime from a jump of the network's time. It would keep expired sections
//! for another retention period, beside the ones that it refills.

use std::time::Duration;

use coreguard_protocol::{Reason, Slot};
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
        let time_ms = self.retention_clock.lock().get_stated_time().map(to_milliseconds);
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
        let (backoff, mut retry_index) = (Backoff::new(min_interval, max_lag), 0_u32);
        loop {
            chain.agreement.wait_for_expiry_time().await;
            let (own_time, stated_time) = {
                let clock = chain.retention_clock.lock();
                (clock.get_time(), clock.get_stated_time())
            };
            let may_be_upgraded = own_time != stated_time;
            // An empty disk asks before it is whole. An upgraded one gives all peers time to connect.
            if may_be_upgraded {
                sleep(min_interval).await;
            }
            let confirmed_time = chain.agreement.wait_for_expiry_time().await;
            let own_time = chain.retention_clock.lock().get_time().unwrap_or(confirmed_time);
            if may_be_upgraded
                || own_time.max(parameters.get_slot_start(0)) + max_lag < confirmed_time
            {
                self.adopt_retention_time(own_time, confirmed_time, max_lag).await;
                retry_index = retry_index.saturating_add(1);
            } else {
                retry_index = 0;
            }
            sleep(backoff.get_delay(retry_index.saturating_sub(1), chain.own_key)).await;
        }
    }

    async fn adopt_retention_time(
        &self,
        own_time: Duration,
        confirmed_time: Duration,
        max_lag: Duration,
    ) {
        if !self.is_roster_current().await {
            return;
        }
        let parameters = self.chain.parameters();
        let has_own_time = own_time >= parameters.get_slot_start(0);
        // An earlier release deletes by the confirmed time. That may contain a jump, so a directory
        // that shows when such a release last ran on it continues from there.
        let earlier_release_time = {
            let clock = self.chain.retention_clock.lock();
            let may_be_upgraded = clock.get_stated_time().is_none();
            clock.get_upgraded_time().filter(|_| may_be_upgraded).unwrap_or(confirmed_time)
        };
        let peers = Vec::from_iter(self.sample(&mut self.chain.create_rng("retention")));
        let requests = peers.into_iter().map(|peer| async move {
            match self.call::<GetRetentionTime>(&peer, &()).await {
                Err(error) if error.0.reason == Reason::Unsupported && !has_own_time => {
                    Some(Some(earlier_release_time))
                }
                reply => Some(reply.ok()?.map(Duration::from_millis)),
            }
        });
        let mut times =
            Fanout::new(requests, CONCURRENT_QUERY_COUNT).collect_answers(usize::MAX).await;
        times.sort_unstable();
        let mut clock = self.chain.retention_clock.lock();
        // A validator without a time deletes nothing, so a third must not be able to withhold one. The
        // peers that have supplied an offset also suffice to end it.
        let required_count = match has_own_time && !clock.is_adopted() {
            true => parameters.two_thirds(),
            false => parameters.confirmation_threshold(),
        };
        // A much earlier time shows a jump, unless it is a lie.
        let upgraded_time = clock.get_upgraded_time().unwrap_or(confirmed_time);
        let is_agreeing =
            |time: &&Option<Duration>| time.is_none_or(|time| time + max_lag >= upgraded_time);
        let agreeing_count = times.iter().filter(is_agreeing).count() + 1;
        match times.iter().nth_back(required_count - 1) {
            Some(&Some(time)) => clock.advance_time(time.min(confirmed_time)),
            _ if agreeing_count >= parameters.two_thirds() => clock.confirm_upgrade(),
            _ => {}
        }
    }
}
