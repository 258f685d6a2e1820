//! Finds validators that answer, and fetches schedule records from them (CE 210).

use std::{future::ready, sync::Arc, time::Duration};

use coreguard_protocol::{
    ChainView, Epoch, EpochIndex, PeerDetails, RecordList, codec,
    messages::{MAX_RECORD_LIST_LEN, kind},
};
use coreguard_runtime::{Pool, run_blocking};
use futures::{StreamExt, stream, stream::FuturesUnordered};
use tokio::time::sleep;

use crate::{Client, Error, RequestError};

/// This many validators are asked for records at first, and this many answers without a new record
/// end the search. With a third of the validators down, all are down once in 729 times.
const SAMPLE_SIZE: usize = 6;
/// The number of validators asked doubles at this interval, so that a search of 1,023 validators
/// that are all down takes about 10 s.
const DOUBLING_INTERVAL: Duration = Duration::from_millis(750);

impl Client {
    /// Returns epoch `index`, fetching schedule records from validators if necessary.
    pub async fn fetch_epoch(&self, index: EpochIndex) -> Result<Arc<Epoch>, Error> {
        if index >= self.schedule.end_epoch() {
            let _guard = self.schedule_fetch_lock.lock().await;
            while index >= self.schedule.end_epoch() && self.search_new_records().await? {}
        }
        let end_epoch = self.schedule.end_epoch();
        self.schedule.get_epoch(index).ok_or(Error::UnknownEpoch { epoch: index, end_epoch })
    }

    /// Returns the current epoch, or the last one if the schedule has ended. Validators keep serving
    /// reads after that.
    pub(crate) async fn fetch_latest_epoch(&self) -> Result<Arc<Epoch>, Error> {
        match self.fetch_epoch(self.parameters().get_epoch_index(self.get_current_slot())).await {
            Err(Error::UnknownEpoch { end_epoch, .. }) => self.fetch_epoch(end_epoch - 1).await,
            result => result,
        }
    }

    /// Fetches every record that validators hold, including those of future epochs.
    pub async fn fetch_schedule(&self) -> Result<(), Error> {
        let _guard = self.schedule_fetch_lock.lock().await;
        while self.search_new_records().await? {}
        Ok(())
    }

    /// Returns once any validator answers, or fails with [`Error::NoValidatorAnswered`].
    pub async fn check_reachable(&self) -> Result<(), Error> {
        self.search_new_records().await.map(drop)
    }

    /// Asks validators until one has a new record, and returns whether one had.
    async fn search_new_records(&self) -> Result<bool, Error> {
        let (old_end_epoch, roster) =
            (self.schedule.end_epoch(), self.schedule.get_last_record().roster);
        let is_answered = |peer, delay: Duration| async move {
            if !delay.is_zero() {
                sleep(delay).await;
            }
            self.fetch_records(peer).await.is_ok()
        };
        let sampled: FuturesUnordered<_> = (self.shuffle_validators().into_iter())
            .map(|index| roster.validators[usize::from(index)].to_peer())
            // A bootstrap peer's address is newer than the record's.
            .filter(|peer| self.bootstrap_peers.iter().all(|other| other.id != peer.id))
            .enumerate()
            .map(|(rank, peer)| {
                is_answered(peer, DOUBLING_INTERVAL * (rank / SAMPLE_SIZE + 1).ilog2())
            })
            .collect();
        // Replaced validators may still answer with old records, so these are always awaited.
        let named: FuturesUnordered<_> = self
            .bootstrap_peers
            .iter()
            .map(|peer| is_answered(peer.clone(), Duration::ZERO))
            .collect();
        let mut answers =
            stream::select(sampled.filter(|&is_ok| ready(is_ok)).take(SAMPLE_SIZE), named);
        let mut has_answer = false;
        while let Some(is_ok) = answers.next().await {
            if self.schedule.end_epoch() > old_end_epoch {
                return Ok(true);
            }
            has_answer |= is_ok;
        }
        if has_answer { Ok(false) } else { Err(Error::NoValidatorAnswered) }
    }

    /// Appends the next page of `peer`'s records to the schedule.
    pub(crate) async fn fetch_records(&self, peer: PeerDetails) -> Result<(), RequestError> {
        let request = Some(codec::encode(&self.schedule.end_epoch()));
        let records: RecordList =
            self.send_request(peer, kind::GET_SCHEDULE, request, MAX_RECORD_LIST_LEN).await?;
        let schedule = self.schedule.clone();
        run_blocking(Pool::Short, move || schedule.extend(records)).await?;
        Ok(())
    }
}
