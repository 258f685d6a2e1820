//! Finds validators that answer, and fetches the schedule records that a call needs from them.

use std::{ops::Range, sync::Arc};

use coreguard_protocol::{ChainView, Epoch, EpochIndex, Slot, Validator};
use futures::{FutureExt, future::join_all};

use crate::{Client, Error};

/// Records are fetched for this many epochs beyond the needed ones, so that few calls wait for one.
const PREFETCH_EPOCHS: EpochIndex = 4;

impl Client {
    /// Returns epoch `index`, fetching its schedule record from validators if necessary.
    pub async fn fetch_epoch(&self, index: EpochIndex) -> Result<Arc<Epoch>, Error> {
        self.fetch_epochs(index..index.saturating_add(1)).await?;
        let end_epoch = self.schedule.end_epoch();
        self.schedule.get_epoch(index).ok_or(Error::UnknownEpoch { epoch: index, end_epoch })
    }

    /// Returns the current epoch, or the last one if the schedule has ended. Validators keep serving
    /// reads after that.
    pub(crate) async fn fetch_latest_epoch(&self) -> Result<Arc<Epoch>, Error> {
        self.fetch_epochs_since(self.get_current_slot()).await
    }

    /// As [`Self::fetch_latest_epoch`], for a final answer or a time. Replaced validators can hide the
    /// later records, so the schedule has ended only if every validator of its last record says so,
    /// and only while that record's packages are retained.
    pub(crate) async fn fetch_confirmed_epoch(&self) -> Result<Arc<Epoch>, Error> {
        loop {
            let (index, epoch) = (self.get_current_epoch_index(), self.fetch_latest_epoch().await?);
            let epochs = index..index.saturating_add(1);
            let missing = self.schedule.find_missing(epochs.clone());
            let Some(request) = missing.filter(|_| epoch.index() < index) else {
                return Ok(self.schedule.get_latest_epoch(index.max(epoch.index())));
            };
            let end_epoch = epoch.index() + 1;
            let error = Error::UnknownEpoch { epoch: index, end_epoch };
            if !self.parameters().has_retained_epoch(end_epoch, self.get_current_slot()) {
                return Err(error);
            }
            let ask = async |validator: &Validator| {
                let (fetcher, peer) = (&self.schedule_fetcher, validator.to_peer());
                let Ok(page) = fetcher.request_page(&peer, request).await else { return false };
                if !page.is_empty() {
                    self.recovery.fetch_named_records(fetcher, &peer, epochs.clone()).await;
                }
                page.is_empty()
            };
            let has_ended = join_all(epoch.roster().validators.iter().map(ask)).await;
            if self.schedule.find_missing(epochs) == missing {
                return if has_ended.contains(&false) { Err(error) } else { Ok(epoch) };
            }
        }
    }

    /// As [`Self::fetch_latest_epoch`], and also fetches the records from `first_slot` on, which
    /// name the signers and every holder of a package that is anchored there.
    pub(crate) async fn fetch_epochs_since(&self, first_slot: Slot) -> Result<Arc<Epoch>, Error> {
        let slot = self.get_current_slot();
        let epochs = self.parameters().get_epoch_range(first_slot.min(slot)..=slot);
        self.fetch_epochs(epochs.clone()).await?;
        Ok(self.schedule.get_latest_epoch(epochs.end - 1))
    }

    /// Fetches every final record that validators hold, including those of future epochs.
    pub async fn fetch_schedule(&self) -> Result<(), Error> {
        self.fetch_epochs(0..EpochIndex::MAX).await
    }

    /// Returns once any validator answers, or fails with [`Self::explain_silence`].
    pub async fn check_reachable(&self) -> Result<(), Error> {
        let index = self.get_current_epoch_index().max(self.schedule.end_epoch());
        self.search_new_records(index..index.saturating_add(1)).await.map(drop)
    }

    pub(crate) fn get_current_epoch_index(&self) -> EpochIndex {
        self.parameters().get_epoch_index(self.get_current_slot())
    }

    /// Fetches the missing records of `epochs`, as far as validators hold them.
    pub(crate) async fn fetch_epochs(&self, epochs: Range<EpochIndex>) -> Result<(), Error> {
        let is_incomplete = || self.schedule.find_missing(epochs.clone()).is_some();
        if is_incomplete() {
            let _guard = self.schedule_fetch_lock.lock(&self.schedule, epochs.end - 1).await;
            let end_epoch = epochs.end.saturating_add(PREFETCH_EPOCHS);
            while is_incomplete() && self.search_new_records(epochs.start..end_epoch).await? {}
        }
        Ok(())
    }

    async fn search_new_records(&self, epochs: Range<EpochIndex>) -> Result<bool, Error> {
        let search =
            self.recovery.search_records(&self.schedule_fetcher, &self.bootstrap_peers, epochs);
        search.boxed().await.ok_or_else(|| self.explain_silence())
    }

    /// Returns the error for a call that no validator has answered.
    pub fn explain_silence(&self) -> Error {
        let stats = self.endpoint.get_stats();
        // A client that has had answers from its own network sees an outage.
        match stats.other_network_count > 0 && !self.has_reached_validator() {
            true => Error::OtherNetwork,
            false => Error::NoValidatorAnswered,
        }
    }

    fn has_reached_validator(&self) -> bool {
        let record = self.schedule.get_last_record();
        (record.roster.validators.iter()).any(|validator| {
            self.endpoint.get_peer_state(&validator.to_peer().id).answered_at.is_some()
        })
    }
}
