//! Detects a schedule record of a long-running client that two thirds of the validators contradict.
//!
//! A client that starts in an outage takes records from the few validators that run. Every task
//! assumes that records never change, so only a new client can use other ones.

use std::collections::BTreeMap;

use coreguard_protocol::{
    ChainView, EpochIndex, PeerDetails, SignedRecord, Validator, codec, messages::ScheduleRequest,
};
use coreguard_runtime::{Pool, run_blocking};
use futures::{StreamExt, stream};
use tokio::time::sleep;

use crate::Client;

const CONCURRENT_REQUEST_COUNT: usize = 6;

/// Two thirds of the validators have one validly signed record that differs from the client's.
#[derive(Debug, thiserror::Error)]
#[error("two thirds of the validators have a different record for epoch {0}; restart this process")]
pub struct ContradictedRecord(pub EpochIndex);

impl Client {
    /// Compares each new record with the validators', and returns once they contradict one. The
    /// caller must then replace this client.
    pub async fn wait_for_contradiction(&self) -> ContradictedRecord {
        let mut confirmed_end = self.network().first_record().epochs().end;
        loop {
            sleep(self.parameters().slot_duration()).await;
            for signed in self.schedule.get_records(confirmed_end, 1).0 {
                match self.compare_records(signed.record.first_epoch).await {
                    Ok(end_epoch) => confirmed_end = end_epoch,
                    Err(error) => return error,
                }
            }
        }
    }

    /// Returns the epoch up to which more than a third have the records from `first_epoch` on, so
    /// that two thirds cannot contradict them.
    async fn compare_records(
        &self,
        first_epoch: EpochIndex,
    ) -> Result<EpochIndex, ContradictedRecord> {
        let epoch = self.schedule.get_latest_epoch(self.get_current_epoch_index());
        let (validators, two_thirds) = (&epoch.roster().validators, self.parameters().two_thirds());
        let mut replies = stream::iter(self.shuffle_validators())
            .map(|index| {
                self.compare_page(Validator::to_peer(&validators[usize::from(index)]), first_epoch)
            })
            .buffer_unordered(CONCURRENT_REQUEST_COUNT);
        let (mut holder_count, mut confirmed_end) = (0, EpochIndex::MAX);
        let mut vote_counts = BTreeMap::new();
        while let Some(reply) = replies.next().await {
            match reply {
                Some((common_end, _)) if common_end > first_epoch => {
                    holder_count += 1;
                    confirmed_end = confirmed_end.min(common_end);
                    if holder_count + two_thirds > validators.len() {
                        return Ok(confirmed_end);
                    }
                }
                Some((_, Some(signed))) => {
                    let vote_count = vote_counts.entry(codec::encode(&signed.record)).or_insert(0);
                    *vote_count += 1;
                    if *vote_count >= two_thirds {
                        return Err(ContradictedRecord(first_epoch));
                    }
                }
                _ => {}
            }
        }
        Ok(first_epoch)
    }

    async fn compare_page(
        &self,
        peer: PeerDetails,
        first_epoch: EpochIndex,
    ) -> Option<(EpochIndex, Option<SignedRecord>)> {
        let (schedule, end_epoch) = (self.schedule.clone(), self.schedule.end_epoch());
        let request = ScheduleRequest { gap_start: first_epoch, first_epoch, end_epoch };
        let page = self.schedule_fetcher.request_page(&peer, request).await.ok()?;
        run_blocking(Pool::Short, move || schedule.compare_page(first_epoch, &page).ok()).await
    }
}
