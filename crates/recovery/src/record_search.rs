//! Fetches a client's schedule records from several validators, and counts their senders.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use coreguard_protocol::{EpochIndex, PeerDetails, Public, Schedule, Validator};
use futures::future::{join, join_all};
use parking_lot::Mutex;
use tokio::{sync::Notify, time::sleep};

use crate::{Recovery, ScheduleFetcher};

/// This many validators are asked for records at first, and this many answers without a new record
/// end the search. With a third of the validators down, all are down once in 729 times.
const SAMPLE_SIZE: usize = 6;
/// A validator may hold a second signed record for an epoch, so records are taken once more than a
/// third of the sample have sent them.
const MIN_SENDER_COUNT: usize = SAMPLE_SIZE / 3 + 1;
/// After this time one sender suffices, because a client may reach only its bootstrap peer.
const AGREEMENT_TIMEOUT: Duration = Duration::from_secs(1);

impl Recovery {
    /// Asks validators for the first missing records of `epochs`, and returns whether there was a new
    /// one, or `None` if nobody answered. Records with too few senders are added as unconfirmed.
    pub async fn search_records(
        &self,
        fetcher: &ScheduleFetcher,
        bootstrap_peers: &[PeerDetails],
        epochs: Range<EpochIndex>,
    ) -> Option<bool> {
        self.poll_records(
            fetcher,
            list_last_peers(&fetcher.schedule),
            bootstrap_peers,
            epochs,
            true,
        )
        .await
    }

    /// As [`Self::search_records`], but adds only records with enough senders, and to `confirmed`.
    pub async fn search_confirmed_records(
        &self,
        fetcher: &ScheduleFetcher,
        confirmed: &Arc<Schedule>,
        bootstrap_peers: &[PeerDetails],
        epochs: Range<EpochIndex>,
    ) -> bool {
        // The validators of a false record may not run, and those of an old one may have left.
        let mut rosters = vec![list_last_peers(&fetcher.schedule), list_last_peers(confirmed)];
        rosters.dedup();
        let fetcher = ScheduleFetcher { schedule: confirmed.clone(), ..fetcher.clone() };
        for peers in rosters {
            if self.poll_records(&fetcher, peers, bootstrap_peers, epochs.clone(), false).await
                == Some(true)
            {
                return true;
            }
        }
        false
    }

    /// Fetches the missing records of `epochs`, which `peer` claims to have. Its own are taken, as
    /// unconfirmed, only if a search finds none.
    pub async fn fetch_named_records(
        &self,
        fetcher: &ScheduleFetcher,
        peer: &PeerDetails,
        epochs: Range<EpochIndex>,
    ) {
        let is_incomplete = || fetcher.schedule.find_missing(epochs.clone()).is_some();
        if is_incomplete() {
            let _guard = fetcher.search_lock.lock(&fetcher.schedule, epochs.end - 1).await;
            while is_incomplete()
                && self.search_records(fetcher, &[], epochs.clone()).await == Some(true)
            {
            }
        }
        if is_incomplete() {
            fetcher.schedule.create_confirmed_copy();
            let _ = fetcher.fetch_epochs(peer, epochs).await;
        }
    }

    async fn poll_records(
        &self,
        fetcher: &ScheduleFetcher,
        mut peers: Vec<PeerDetails>,
        bootstrap_peers: &[PeerDetails],
        epochs: Range<EpochIndex>,
        allows_unconfirmed: bool,
    ) -> Option<bool> {
        let missing = fetcher.schedule.find_missing(epochs.clone());
        let required_count =
            MIN_SENDER_COUNT.min(usize::from(self.parameters().validator_count) / 3 + 1);
        let fallback_count = if allows_unconfirmed { 1 } else { required_count };
        let (epochs, new_record) = (&epochs, &Notify::new());
        let (request, new_page) = (missing.unwrap_or_default(), &Notify::new());
        let pages = &Mutex::new(BTreeMap::new());
        let insert_pages = |min_sender_count| async move {
            let ranked_pages = rank_pages(&pages.lock(), min_sender_count);
            for (sender_count, page) in ranked_pages {
                if sender_count < required_count {
                    fetcher.schedule.create_confirmed_copy();
                }
                // An invalid page counts as an empty one, which its sender could send as well.
                let _ = fetcher.insert_page(request, page).await;
                if fetcher.schedule.find_missing(epochs.clone()) != missing {
                    return new_record.notify_one();
                }
            }
        };
        let ask = |peer: PeerDetails| async move {
            let page = fetcher.request_page(&peer, request).await.ok()?;
            if !page.is_empty() {
                pages.lock().insert(peer.id.0, page);
                new_page.notify_one();
                insert_pages(required_count).await;
            }
            Some(())
        };
        let insert_after_timeout = async {
            loop {
                new_page.notified().await;
                sleep(AGREEMENT_TIMEOUT).await;
                insert_pages(fallback_count).await;
            }
        };
        // A bootstrap peer's address is newer than the record's.
        peers.retain(|peer| bootstrap_peers.iter().all(|other| other.id != peer.id));
        let sampled = self.ask_sample(peers, SAMPLE_SIZE, ask);
        // Replaced validators may still answer with old records, so these are always awaited.
        let named = join_all(bootstrap_peers.iter().cloned().map(ask));
        let has_answer = tokio::select! {
            biased;
            () = new_record.notified() => true,
            never = insert_after_timeout => never,
            (sampled, named) = join(sampled, named) => {
                if fetcher.schedule.find_missing(epochs.clone()) == missing {
                    insert_pages(fallback_count).await;
                }
                !sampled.is_empty() || named.iter().any(Option::is_some)
            }
        };
        let has_new_record = fetcher.schedule.find_missing(epochs.clone()) != missing;
        (has_answer || has_new_record).then_some(has_new_record)
    }
}

fn list_last_peers(schedule: &Schedule) -> Vec<PeerDetails> {
    schedule.get_last_record().roster.validators.iter().map(Validator::to_peer).collect()
}

/// Returns the distinct `pages` with at least `min_sender_count` senders, those with the most first.
/// The page of a validator that holds further records starts with the bytes of the shorter page.
fn rank_pages(pages: &BTreeMap<Public, Bytes>, min_sender_count: usize) -> Vec<(usize, Bytes)> {
    let count_senders =
        |page: &Bytes| pages.values().filter(|other| other.starts_with(page)).count();
    let ranked = BTreeSet::from_iter(pages.values().map(|page| (count_senders(page), page)));
    let agreed = ranked.into_iter().rev().take_while(|&(count, _)| count >= min_sender_count);
    agreed.map(|(count, page)| (count, page.clone())).collect()
}
