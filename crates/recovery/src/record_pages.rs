//! Fetches further pages of a long schedule once a head has proven one.
//!
//! A search waits for the last known roster, which has stopped if the page is old. So the rosters of
//! several pages are asked concurrently. See `journal/bugs/long-schedule-takes-minutes.md`.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use coreguard_protocol::{Hash, PeerDetails, PeerId, Schedule, messages::ScheduleRequest};
use coreguard_runtime::{Pool, run_blocking};
use futures::future::{join, join_all};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::{
    Recovery, ScheduleFetcher,
    record_finality::{Page, VerifiedHead, copy_with_page},
    record_search::{WIDE_SAMPLE_SIZE, WIDE_SAMPLE_TIMEOUT, contains_peer},
    schedule::PAGE_TIMEOUT,
};

/// Each page dials up to `WIDE_SAMPLE_SIZE` validators at once.
const MAX_PAGE_COUNT: usize = 16;

/// A page whose records a head has, with the schedule before and after its insertion.
struct FollowingPage {
    request: ScheduleRequest,
    bytes: Bytes,
    sender_id: PeerId,
    before: Arc<Schedule>,
    after: Arc<Schedule>,
}

impl Recovery {
    /// Inserts the next pages of the request of `inserted`, as far as `head` has their records. If the
    /// signers of `head` are unknown, it stops at a page that a validator contradicts, and leaves that
    /// to a search.
    pub(crate) async fn insert_following_pages(
        &self,
        fetcher: &ScheduleFetcher,
        inserted: &Page,
        head: &VerifiedHead,
        bootstrap_peers: &[PeerDetails],
    ) {
        let (mut senders, others): (Vec<_>, Vec<_>) =
            inserted.senders.iter().partition(|sender| contains_peer(bootstrap_peers, sender));
        // If a bootstrap peer has vouched for `inserted`, another sender may have forged `head`.
        if senders.is_empty() || head.has_known_signers {
            senders.extend(others);
        }
        let pages = fetch_pages(fetcher, &senders, inserted.request, head).await;
        let witnesses = [&inserted.senders, bootstrap_peers].concat();
        // The newest roster is the likeliest to run, so its dials must not wait behind the others.
        let checks = pages.iter().rev().map(async |page| {
            head.has_known_signers || !self.is_contradicted(fetcher, page, &witnesses).await
        });
        for (page, is_accepted) in pages.iter().zip(join_all(checks).await.into_iter().rev()) {
            if !is_accepted {
                return;
            }
            let (request, bytes) = (page.request, page.bytes.clone());
            fetcher.insert_records(&Page { request, bytes, senders: Vec::new() }, Some(head)).await;
        }
    }

    /// Returns whether `witnesses` or a sample of the roster before `page` send another signed record.
    async fn is_contradicted(
        &self,
        fetcher: &ScheduleFetcher,
        page: &FollowingPage,
        witnesses: &[PeerDetails],
    ) -> bool {
        let other_replies = &Mutex::new(Vec::new());
        let ask = |peer: PeerDetails| async move {
            let reply = fetcher.request_page(&peer, page.request).await.ok()?;
            if !page.bytes.starts_with(&reply) && !reply.starts_with(&page.bytes) {
                other_replies.lock().push(reply);
            }
            Some(())
        };
        let peers = fetcher.list_other_peers(&page.before.get_last_record().roster.validators);
        let requests = join(
            self.ask_sample(peers, WIDE_SAMPLE_SIZE, ask),
            join_all(witnesses.iter().filter(|peer| peer.id != page.sender_id).cloned().map(ask)),
        );
        let _ = timeout(WIDE_SAMPLE_TIMEOUT, requests).await;
        let replies = std::mem::take(&mut *other_replies.lock());
        let (request, before, after) = (page.request, page.before.clone(), page.after.clone());
        let has_other_record = move |reply: &Bytes| {
            copy_with_page(&before, &request, reply).find_difference(&after).is_some()
        };
        run_blocking(Pool::Short, move || replies.iter().any(has_other_record)).await
    }
}

/// Returns pages for the missing epochs of `request`. The `senders` take turns, and each has
/// `PAGE_TIMEOUT` in all, so that one that withholds, delays or shortens its pages costs only that time
/// and its turns.
async fn fetch_pages(
    fetcher: &ScheduleFetcher,
    senders: &[&PeerDetails],
    request: ScheduleRequest,
    head: &VerifiedHead,
) -> Vec<FollowingPage> {
    let epochs = request.first_epoch..request.end_epoch;
    let mut senders = VecDeque::from_iter(senders.iter().map(|&sender| (sender, PAGE_TIMEOUT)));
    let (mut schedule, mut pages) = (fetcher.schedule.clone(), Vec::new());
    while pages.len() < MAX_PAGE_COUNT
        && let Some(request) = schedule.find_missing(epochs.clone())
        && request.first_epoch < head.header.schedule_end_epoch
        && let Some((sender, remaining_time)) = senders.pop_front()
    {
        let start_time = Instant::now();
        let Ok(Ok(bytes)) = timeout(remaining_time, fetcher.request_page(sender, request)).await
        else {
            continue;
        };
        let remaining_time = remaining_time.saturating_sub(start_time.elapsed());
        let (hashes, known, sender_id) = (head.record_hashes.clone(), schedule.clone(), sender.id);
        let verify = move || {
            // Concurrent searches extend the fetcher's schedule, so the comparison needs a copy.
            let [before, after] = [(); 2].map(|()| Arc::new(Schedule::clone(&known)));
            let is_final = |hash: &Hash| hashes.contains(hash);
            let _ = after.insert_final_records(&request, &bytes, &is_final);
            FollowingPage { request, bytes, sender_id, before, after }
        };
        let page = run_blocking(Pool::Short, verify).await;
        if page.after.find_missing(epochs.clone()) != Some(request) {
            schedule = page.after.clone();
            pages.push(page);
            senders.push_back((sender, remaining_time));
        }
    }
    pages
}
