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
    time::{Instant, sleep_until, timeout},
};

use crate::{
    Recovery, ScheduleFetcher,
    record_finality::{Page, UnprovenPage},
};

/// This many validators are asked for records at first, and this many answers without a new record
/// end the search. With a third of the validators down, all are down once in 729 times.
const SAMPLE_SIZE: usize = 6;
/// The last known validators may be retired, so the pages that more than a third of the sample have
/// sent come first.
const MIN_SENDER_COUNT: usize = SAMPLE_SIZE / 3 + 1;
/// After this time one sender suffices, because a client may reach only its bootstrap peer.
const AGREEMENT_TIMEOUT: Duration = Duration::from_secs(1);
/// This many are asked before unknown validators may prove a page, since a retired authority key can
/// appoint those. With a third of the validators lying, all lie less than once in 10^11 times.
pub(crate) const WIDE_SAMPLE_SIZE: usize = 24;
/// How long they get to answer. All may have been replaced and stopped.
pub(crate) const WIDE_SAMPLE_TIMEOUT: Duration = Duration::from_secs(3);

/// The pages of one search so far, by sender.
#[derive(Default)]
struct Replies {
    pages: BTreeMap<Public, (PeerDetails, Bytes)>,
    /// Set at the end of the first sample: whether anyone has answered.
    has_answer: Option<bool>,
    /// Whether a signed page lacks a proof by known validators.
    needs_wide_sample: bool,
    has_wide_sample: bool,
}

impl Replies {
    /// The wide sample may ask `peer` again. It can then only extend its page, so no page loses a sender.
    fn add_page(&mut self, peer: PeerDetails, page: Bytes) {
        if self.pages.get(&peer.id.0).is_none_or(|(_, earlier)| page.starts_with(earlier)) {
            self.pages.insert(peer.id.0, (peer, page));
        }
    }

    /// The page of a validator that holds further records starts with the bytes of the shorter page.
    fn list_senders(&self, page: &Bytes) -> Vec<PeerDetails> {
        let senders = self.pages.values().filter(|(_, other)| other.starts_with(page));
        senders.map(|(peer, _)| peer.clone()).collect()
    }

    /// Returns each page with its senders, those with the most first.
    fn rank_pages(&self) -> Vec<(Bytes, Vec<PeerDetails>)> {
        let list_senders = |page: &Bytes| (page.clone(), self.list_senders(page));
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
                replies.send_modify(|replies| replies.add_page(peer, page));
            }
            Some(())
        };
        let mut peers =
            fetcher.list_other_peers(&fetcher.schedule.get_last_record().roster.validators);
        // A bootstrap peer's address is newer than the record's.
        peers.retain(|peer| !contains_peer(bootstrap_peers, peer));
        let take_sample = async {
            // Replaced validators may still answer with old records, so these are always awaited.
            let named = join_all(bootstrap_peers.iter().cloned().map(ask));
            let (sampled, named) =
                join(self.ask_sample(peers.clone(), SAMPLE_SIZE, ask), named).await;
            let has_answer = !sampled.is_empty() || named.iter().any(Option::is_some);
            replies.send_modify(|replies| replies.has_answer = Some(has_answer));
        };
        let take_wide_sample = async {
            _ = replies.subscribe().wait_for(|replies| replies.needs_wide_sample).await;
            let sample = self.ask_sample(peers.clone(), WIDE_SAMPLE_SIZE, ask);
            let _ = timeout(WIDE_SAMPLE_TIMEOUT, sample).await;
            replies.send_modify(|replies| replies.has_wide_sample = true);
        };
        let collect_pages = async {
            join(take_sample, take_wide_sample).await;
            pending().await
        };
        let insert_pages = async {
            let required_count = MIN_SENDER_COUNT.min(self.parameters().confirmation_threshold());
            let (mut receiver, mut attempts, mut deadline) =
                (replies.subscribe(), BTreeSet::new(), None);
            let mut unproven = BTreeMap::<Bytes, UnprovenPage>::new();
            while fetcher.schedule.find_missing(epochs.clone()) == missing {
                let (ranked, has_answer, has_wide_sample) = {
                    let replies = receiver.borrow_and_update();
                    (replies.rank_pages(), replies.has_answer, replies.has_wide_sample)
                };
                if !ranked.is_empty() {
                    deadline.get_or_insert(Instant::now() + AGREEMENT_TIMEOUT);
                }
                let wait_end = deadline.filter(|&end| has_answer.is_none() && Instant::now() < end);
                let next = ranked.into_iter().find(|(bytes, senders)| {
                    (senders.len() >= required_count || wait_end.is_none())
                        && !unproven
                            .get(bytes)
                            .is_some_and(|page| page.has_head() || !has_wide_sample)
                        && attempts.insert((bytes.clone(), senders.len()))
                });
                if let Some((bytes, senders)) = next {
                    let page = Page { request, bytes, senders };
                    if let Some(page) = self.insert_proven_records(fetcher, page).await {
                        unproven.insert(page.page.bytes.clone(), page);
                        replies.send_modify(|replies| replies.needs_wide_sample = true);
                    }
                } else if has_wide_sample && wait_end.is_none() && !unproven.is_empty() {
                    let mut pages = Vec::from_iter(std::mem::take(&mut unproven).into_values());
                    for UnprovenPage { page, .. } in &mut pages {
                        page.senders = replies.borrow().list_senders(&page.bytes);
                    }
                    self.insert_best_page(fetcher, bootstrap_peers, pages).await;
                } else if let Some(has_answer) = has_answer.filter(|_| unproven.is_empty()) {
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

    /// Inserts at most one of `pages`, after a wide sample has had none with a head of known signers.
    async fn insert_best_page(
        &self,
        fetcher: &ScheduleFetcher,
        bootstrap_peers: &[PeerDetails],
        mut pages: Vec<UnprovenPage>,
    ) {
        pages.sort_by_key(|each| Reverse(each.page.senders.len()));
        let longest = pages.iter().map(|each| &each.page.bytes).max_by_key(|bytes| bytes.len());
        let is_contested = longest
            .is_some_and(|longest| pages.iter().any(|each| !longest.starts_with(&each.page.bytes)));
        let is_vouched = join_all(pages.iter().map(async |each| {
            each.page.senders.iter().any(|sender| contains_peer(bootstrap_peers, sender))
                || self.has_roster_proofs(fetcher, each).await
        }))
        .await;
        // Asking the whole known roster is costly, and only needed to choose or if no other proof counts.
        if is_contested || is_vouched.contains(&false) {
            for page in &mut pages {
                if self.insert_held_records(fetcher, page).await {
                    return;
                }
            }
        }
        // No quorum has signed the records of `network recover`, which leaves at least this many voters.
        let min_holder_count =
            usize::from(self.parameters().validator_count) + 1 - self.parameters().quorum();
        for (page, is_vouched) in pages.iter().zip(is_vouched) {
            if (is_vouched || !is_contested && page.holder_count >= Some(min_holder_count))
                && self.insert_self_proven_records(fetcher, bootstrap_peers, page, is_vouched).await
            {
                return;
            }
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
            let page = Page { request, bytes, senders: vec![peer.clone()] };
            if let Some(mut unproven) = self.insert_proven_records(fetcher, page).await {
                self.insert_held_records(fetcher, &mut unproven).await;
            }
        }
    }
}

pub(crate) fn contains_peer(peers: &[PeerDetails], peer: &PeerDetails) -> bool {
    peers.iter().any(|other| other.id == peer.id)
}

#[cfg(test)]
mod tests {
    use std::net::Ipv6Addr;

    use coreguard_protocol::{Validator, development::get_seed};

    use super::*;

    #[test]
    fn page_keeps_a_sender_that_later_contradicts_it() {
        let peer = Validator::new(&get_seed(0), (Ipv6Addr::LOCALHOST, 1).into()).to_peer();
        let (mut replies, pages) = (Replies::default(), ["a", "b", "ac"].map(Bytes::from));
        let counts = pages.clone().map(|page| {
            replies.add_page(peer.clone(), page);
            pages.clone().map(|page| replies.list_senders(&page).len())
        });
        assert_eq!(counts, [[1, 0, 0], [1, 0, 0], [1, 0, 1]]);
    }
}
