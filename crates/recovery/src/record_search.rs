//! Fetches final schedule records from a sample of the validators.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    future::pending,
    ops::Range,
    time::Duration,
};

use bytes::Bytes;
use coreguard_protocol::{EpochIndex, PeerDetails, Public};
use futures::future::{join, join_all};
use tokio::{
    sync::watch,
    time::{Instant, sleep_until},
};

use crate::{Recovery, ScheduleFetcher, record_finality::Page};

/// This many validators are asked for records at first, and this many answers without a new record
/// end the search. With a third of the validators down, all are down once in 729 times.
const SAMPLE_SIZE: usize = 6;
/// A retired authority key can appoint validators that prove its records, so the pages that more than
/// a third of the sample have sent come first.
const MIN_SENDER_COUNT: usize = SAMPLE_SIZE / 3 + 1;
/// After this time one sender suffices, because a client may reach only its bootstrap peer.
const AGREEMENT_TIMEOUT: Duration = Duration::from_secs(1);

/// The pages of one search so far, by sender.
#[derive(Default)]
struct Replies {
    pages: BTreeMap<Public, (PeerDetails, Bytes)>,
    /// Set at the end: whether anyone has answered.
    has_answer: Option<bool>,
}

impl Replies {
    /// Returns each page with its senders, those with the most first. The page of a validator that
    /// holds further records starts with the bytes of the shorter page.
    fn rank_pages(&self) -> Vec<(Bytes, Vec<PeerDetails>)> {
        let list_senders = |page: &Bytes| {
            let senders = self.pages.values().filter(|(_, other)| other.starts_with(page));
            (page.clone(), Vec::from_iter(senders.map(|(peer, _)| peer.clone())))
        };
        let pages = BTreeSet::from_iter(self.pages.values().map(|(_, page)| page));
        let mut ranked = Vec::from_iter(pages.into_iter().map(list_senders));
        ranked.sort_by_key(|(_, senders)| Reverse(senders.len()));
        ranked
    }
}

impl Recovery {
    /// Asks validators for the first missing records of `epochs`, and adds those that are final.
    /// Returns whether there was a new one, or `None` if nobody answered.
    pub async fn search_records(
        &self,
        fetcher: &ScheduleFetcher,
        bootstrap_peers: &[PeerDetails],
        epochs: Range<EpochIndex>,
    ) -> Option<bool> {
        let missing = fetcher.schedule.find_missing(epochs.clone());
        let (request, replies) =
            (missing.unwrap_or_default(), &watch::Sender::<Replies>::default());
        let ask = |peer: PeerDetails| async move {
            let page = fetcher.request_page(&peer, request).await.ok()?;
            if !page.is_empty() {
                replies.send_modify(|replies| _ = replies.pages.insert(peer.id.0, (peer, page)));
            }
            Some(())
        };
        let is_bootstrap_peer =
            |peer: &PeerDetails| bootstrap_peers.iter().any(|other| other.id == peer.id);
        let collect_pages = async {
            let mut peers =
                fetcher.list_other_peers(&fetcher.schedule.get_last_record().roster.validators);
            // A bootstrap peer's address is newer than the record's.
            peers.retain(|peer| !is_bootstrap_peer(peer));
            // Replaced validators may still answer with old records, so these are always awaited.
            let named = join_all(bootstrap_peers.iter().cloned().map(ask));
            let (sampled, named) = join(self.ask_sample(peers, SAMPLE_SIZE, ask), named).await;
            let has_answer = !sampled.is_empty() || named.iter().any(Option::is_some);
            replies.send_modify(|replies| replies.has_answer = Some(has_answer));
            pending().await
        };
        let insert_pages = async {
            let required_count = MIN_SENDER_COUNT.min(self.parameters().confirmation_threshold());
            let (mut receiver, mut attempts, mut deadline) =
                (replies.subscribe(), BTreeSet::new(), None);
            while fetcher.schedule.find_missing(epochs.clone()) == missing {
                let (ranked, has_answer) = {
                    let replies = receiver.borrow_and_update();
                    (replies.rank_pages(), replies.has_answer)
                };
                if !ranked.is_empty() {
                    deadline.get_or_insert(Instant::now() + AGREEMENT_TIMEOUT);
                }
                let wait_end = deadline.filter(|&end| has_answer.is_none() && Instant::now() < end);
                let next = ranked.into_iter().find(|(bytes, senders)| {
                    (senders.len() >= required_count || wait_end.is_none())
                        && attempts.insert((bytes.clone(), senders.len()))
                });
                if let Some((bytes, senders)) = next {
                    let needs_known_signers = fetcher.needs_known_signers
                        && senders.len() < required_count
                        && !senders.iter().any(is_bootstrap_peer);
                    let page = Page { request, bytes, senders, needs_known_signers };
                    self.insert_final_records(fetcher, page).await;
                } else if let Some(has_answer) = has_answer {
                    return has_answer.then_some(false);
                } else {
                    tokio::select! {
                        biased;
                        _ = receiver.changed() => {}
                        () = sleep_until(wait_end.unwrap_or_else(Instant::now)), if wait_end.is_some() => {}
                    }
                }
            }
            Some(true)
        };
        tokio::select! {
            biased;
            result = collect_pages => result,
            result = insert_pages => result,
        }
    }

    /// Fetches the missing records of `epochs`, which `peer` claims to have. It is asked itself only if
    /// a search finds none.
    pub async fn fetch_named_records(
        &self,
        fetcher: &ScheduleFetcher,
        peer: &PeerDetails,
        epochs: Range<EpochIndex>,
    ) {
        let find_missing = || fetcher.schedule.find_missing(epochs.clone());
        if find_missing().is_some() {
            let _guard = fetcher.search_lock.lock(&fetcher.schedule, epochs.end - 1).await;
            while find_missing().is_some()
                && self.search_records(fetcher, &[], epochs.clone()).await == Some(true)
            {
            }
        }
        let mut last_request = None;
        while let Some(request) = find_missing()
            && last_request.replace(request) != Some(request)
            && let Ok(bytes) = fetcher.request_page(peer, request).await
        {
            let page =
                Page { request, bytes, senders: vec![peer.clone()], needs_known_signers: true };
            self.insert_final_records(fetcher, page).await;
        }
    }
}
