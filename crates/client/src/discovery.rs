//! Finds validators that answer, and fetches the schedule records that a call needs from them.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use coreguard_protocol::{ChainView, Epoch, EpochIndex, PeerDetails, Public, Slot, Validator};
use futures::future::{join, join_all};
use parking_lot::Mutex;
use tokio::{sync::Notify, time::sleep};

use crate::{Client, Error};

/// This many validators are asked for records at first, and this many answers without a new record
/// end the search. With a third of the validators down, all are down once in 729 times.
const SAMPLE_SIZE: usize = 6;
/// Records are fetched for this many epochs beyond the needed ones, so that few calls wait for one.
const PREFETCH_EPOCHS: EpochIndex = 4;
/// A validator may hold a second signed record for an epoch, so records are taken once more than a
/// third of the sample have sent them.
const MIN_SENDER_COUNT: usize = SAMPLE_SIZE / 3 + 1;
/// After this time one sender suffices, because a client may reach only its bootstrap peer.
const AGREEMENT_TIMEOUT: Duration = Duration::from_secs(1);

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
                self.schedule_fetcher.fetch_page(&validator.to_peer(), request).await.is_ok()
            };
            let has_answered = join_all(epoch.roster().validators.iter().map(ask)).await;
            if self.schedule.find_missing(epochs) == missing {
                return if has_answered.contains(&false) { Err(error) } else { Ok(epoch) };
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

    /// Fetches every record that validators hold, including those of future epochs.
    pub async fn fetch_schedule(&self) -> Result<(), Error> {
        self.fetch_epochs(0..EpochIndex::MAX).await
    }

    /// Returns once any validator answers, or fails with [`Error::NoValidatorAnswered`].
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
            let _guard = self.schedule_fetch_lock.lock().await;
            let end_epoch = epochs.end.saturating_add(PREFETCH_EPOCHS);
            while is_incomplete() && self.search_new_records(epochs.start..end_epoch).await? {}
        }
        Ok(())
    }

    /// Asks validators for the first missing records of `epochs` until one has a new record, and
    /// returns whether one had.
    async fn search_new_records(&self, epochs: Range<EpochIndex>) -> Result<bool, Error> {
        let missing = self.schedule.find_missing(epochs.clone());
        let roster = self.schedule.get_last_record().roster;
        let (epochs, new_record) = (&epochs, &Notify::new());
        let (request, new_page) = (missing.unwrap_or_default(), &Notify::new());
        let pages = &Mutex::new(BTreeMap::new());
        let insert_pages = |min_sender_count| async move {
            let ranked_pages = rank_pages(&pages.lock(), min_sender_count);
            for page in ranked_pages {
                // An invalid page counts as an empty one, which its sender could send as well.
                let _ = self.schedule_fetcher.insert_page(request, page).await;
                if self.schedule.find_missing(epochs.clone()) != missing {
                    return new_record.notify_one();
                }
            }
        };
        let ask = |peer: PeerDetails| async move {
            let page = self.schedule_fetcher.request_page(&peer, request).await.ok()?;
            if !page.is_empty() {
                pages.lock().insert(peer.id.0, page);
                new_page.notify_one();
                insert_pages(MIN_SENDER_COUNT).await;
            }
            Some(())
        };
        let insert_after_timeout = async {
            loop {
                new_page.notified().await;
                sleep(AGREEMENT_TIMEOUT).await;
                insert_pages(1).await;
            }
        };
        let mut peers = Vec::from_iter(roster.validators.iter().map(Validator::to_peer));
        // A bootstrap peer's address is newer than the record's.
        peers.retain(|peer| self.bootstrap_peers.iter().all(|other| other.id != peer.id));
        let sampled = self.recovery.ask_sample(peers, SAMPLE_SIZE, ask);
        // Replaced validators may still answer with old records, so these are always awaited.
        let named = join_all(self.bootstrap_peers.iter().cloned().map(ask));
        let has_answer = tokio::select! {
            biased;
            () = new_record.notified() => true,
            never = insert_after_timeout => never,
            (sampled, named) = join(sampled, named) => {
                if self.schedule.find_missing(epochs.clone()) == missing {
                    insert_pages(1).await;
                }
                !sampled.is_empty() || named.iter().any(Option::is_some)
            }
        };
        let has_new_record = self.schedule.find_missing(epochs.clone()) != missing;
        (has_answer || has_new_record).then_some(has_new_record).ok_or(Error::NoValidatorAnswered)
    }
}

/// Returns the distinct `pages` with at least `min_sender_count` senders, those with the most first.
/// The page of a validator that holds further records starts with the bytes of the shorter page.
fn rank_pages(pages: &BTreeMap<Public, Bytes>, min_sender_count: usize) -> Vec<Bytes> {
    let count_senders =
        |page: &Bytes| pages.values().filter(|other| other.starts_with(page)).count();
    let ranked = BTreeSet::from_iter(pages.values().map(|page| (count_senders(page), page)));
    let agreed = ranked.into_iter().rev().take_while(|&(count, _)| count >= min_sender_count);
    agreed.map(|(_, page)| page.clone()).collect()
}
