//! Decides whether fetched schedule records are final.
//!
//! The authority's signature does not show that: it may sign a second record after the loss of its
//! file, and a retired key can sign any. A header of the ledger that commits to the record does. So
//! do more than a third of the validators that hold it, which is the only proof before the first block.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use coreguard_ledger::{Header, Read, ReadAnswer, ReadQuery, ReadReply, Request, VoterKeys};
use coreguard_protocol::{
    ChainView, EpochIndex, Hash, PeerDetails, Schedule, Validator, codec,
    messages::{MAX_SMALL_MESSAGE_LEN, ScheduleRequest, kind},
};
use coreguard_request::{
    Fanout, Method, call,
    format::{Encoded, Raw},
};
use coreguard_runtime::{Pool, run_blocking};
use tokio::time::timeout;

use crate::{Recovery, ScheduleFetcher, schedule::PAGE_TIMEOUT};

/// After this time, a further sender of a page is asked for its head.
const HEDGE_DELAY: Duration = Duration::from_millis(500);

/// A [`Read`]. The limit admits the hashes of half a million records.
struct ReadHead;

impl Method for ReadHead {
    const KIND: u8 = kind::LEDGER;
    type Request = Encoded<Request, MAX_SMALL_MESSAGE_LEN>;
    type Reply = Raw<{ 16 << 20 }>;
}

/// A header that a quorum of the validators of its `voter_epoch` has signed, by the sender's records.
pub struct VerifiedHead {
    /// The header.
    pub header: Header,
    /// Whether its signers include more than a third of a roster that was known before. Otherwise a
    /// retired authority key alone could have appointed them.
    pub has_known_signers: bool,
    /// The hashes of the final records from the requested epoch on.
    record_hashes: BTreeSet<Hash>,
}

impl ScheduleFetcher {
    /// Returns the header that `peer` claims as its head, without any check.
    pub async fn fetch_claimed_header(&self, peer: &PeerDetails) -> Option<Header> {
        Some(self.read_head(peer, ReadQuery::Head).await?.head.header)
    }

    /// Returns the head of `peer`, or `None` if it sends no valid one. It adds no record.
    pub async fn fetch_verified_head(&self, peer: &PeerDetails) -> Option<VerifiedHead> {
        self.fetch_record_proof(peer, EpochIndex::MAX, self.schedule.clone()).await
    }

    async fn read_head(&self, peer: &PeerDetails, query: ReadQuery) -> Option<ReadReply> {
        let request = Request::Read(Read { min_position: Default::default(), wait_ms: 0, query });
        let reply = call::<ReadHead>(&self.endpoint, peer, self.class, &request);
        let reply = timeout(PAGE_TIMEOUT, reply).await.ok()?.ok()?;
        run_blocking(Pool::Short, move || codec::decode(&reply).ok()).await
    }

    /// `signed` has the known records, and any others that `peer` has already sent.
    async fn fetch_record_proof(
        &self,
        peer: &PeerDetails,
        first_epoch: EpochIndex,
        signed: Arc<Schedule>,
    ) -> Option<VerifiedHead> {
        let ReadReply { head, answer: ReadAnswer::Schedule(announcements, suffix) } =
            self.read_head(peer, ReadQuery::Schedule(first_epoch)).await?
        else {
            return None;
        };
        let (header, voter_epoch) = (head.header, head.header.voter_epoch);
        let signed = self.fetch_signed_epoch(peer, voter_epoch, signed).await;
        let roster = signed.get_epoch(voter_epoch)?.roster().clone();
        let (schedule, known_keys) = (self.schedule.clone(), self.voter_keys.clone());
        run_blocking(Pool::Short, move || {
            let network_id = schedule.network().id();
            // Concurrent calls wait here, and so verify each key once.
            let mut known_keys = known_keys.lock();
            let keys = VoterKeys::new(roster.clone(), known_keys.as_ref());
            let keys = keys.replace_keys(&network_id, &announcements).ok()?;
            head.verify(&network_id, keys.voters()).ok()?;
            *known_keys = Some(keys);
            let known = schedule.get_latest_epoch(voter_epoch);
            let known_count = (head.signatures.iterate_signers())
                .map(|index| &roster.validators[usize::from(index)].ed25519)
                .filter(|key| known.find_validator(key).is_some())
                .count();
            (suffix.compute_hash() == header.schedule_hash).then(|| VerifiedHead {
                header,
                has_known_signers: known_count >= schedule.parameters().confirmation_threshold(),
                record_hashes: suffix.record_hashes.into_iter().collect(),
            })
        })
        .await
    }

    /// Returns `schedule` with the record of `epoch`, if `peer` has a signed one. That record need not be
    /// final, so it is added to a copy.
    async fn fetch_signed_epoch(
        &self,
        peer: &PeerDetails,
        epoch: EpochIndex,
        mut schedule: Arc<Schedule>,
    ) -> Arc<Schedule> {
        let mut last_request = None;
        while let Some(request) = schedule.find_missing(epoch..epoch.saturating_add(1))
            && last_request.replace(request) != Some(request)
            && let Ok(page) = self.request_page(peer, request).await
        {
            schedule =
                run_blocking(Pool::Short, move || copy_with_page(&schedule, &request, &page)).await;
        }
        schedule
    }
}

fn copy_with_page(schedule: &Schedule, request: &ScheduleRequest, page: &[u8]) -> Arc<Schedule> {
    let copy = schedule.clone();
    // An invalid page counts as an empty one, which its sender could send as well.
    let _ = copy.insert_page(request, page);
    Arc::new(copy)
}

/// A reply to `request`, and the validators whose replies start with it.
pub(crate) struct Page {
    pub request: ScheduleRequest,
    pub bytes: Bytes,
    pub senders: Vec<PeerDetails>,
    /// Whether only validators that were known before can prove it.
    pub needs_known_signers: bool,
}

impl Recovery {
    /// Inserts the records of `page` that are proven to be final.
    pub(crate) async fn insert_final_records(&self, fetcher: &ScheduleFetcher, page: Page) {
        let (schedule, request, bytes) =
            (fetcher.schedule.clone(), page.request, page.bytes.clone());
        let find_record = move || {
            Some((
                schedule.find_new_record(&request, &bytes)?,
                copy_with_page(&schedule, &request, &bytes),
            ))
        };
        let Some(((first_epoch, hash), signed)) = run_blocking(Pool::Short, find_record).await
        else {
            return;
        };
        let is_proof = |head: &VerifiedHead| {
            head.record_hashes.contains(&hash)
                && (head.has_known_signers || !page.needs_known_signers)
        };
        let fetch_proof = async |peer| {
            fetcher.fetch_record_proof(peer, first_epoch, signed.clone()).await.filter(is_proof)
        };
        let requests = Fanout::new(Vec::from_iter(page.senders.iter().map(fetch_proof)), 1);
        let head = requests.widen_every(HEDGE_DELAY).collect_answers(1).await.pop();
        if head.is_some() || self.is_held_by_a_third(fetcher, &page, signed.clone()).await {
            let schedule = fetcher.schedule.clone();
            let _ = run_blocking(Pool::Short, move || {
                let is_final = |hash: &Hash| {
                    head.as_ref().is_none_or(|head| head.record_hashes.contains(hash))
                };
                schedule.insert_final_records(&request, &page.bytes, &is_final)
            })
            .await;
        } else {
            *fetcher.unproven_epoch.lock() = Some(first_epoch);
        }
    }

    /// Returns whether more than a third of the last known or the present validators send `page`.
    async fn is_held_by_a_third(
        &self,
        fetcher: &ScheduleFetcher,
        page: &Page,
        signed: Arc<Schedule>,
    ) -> bool {
        let Some(sender) = page.senders.first() else { return false };
        let parameters = self.parameters();
        let (threshold, epoch) =
            (parameters.confirmation_threshold(), parameters.get_epoch_index(self.get_slot()));
        let mut rosters = vec![fetcher.schedule.get_last_record().roster];
        if !page.needs_known_signers {
            let signed = fetcher.fetch_signed_epoch(sender, epoch, signed).await;
            rosters.insert(0, signed.get_latest_epoch(epoch).roster().clone());
        }
        rosters.dedup_by(|left, right| left.validators == right.validators);
        let ask = |peer: PeerDetails| async move {
            let has_page = page.senders.iter().any(|sender| sender.id == peer.id)
                || fetcher.request_page(&peer, page.request).await.ok()?.starts_with(&page.bytes);
            has_page.then_some(())
        };
        for roster in rosters {
            let peers = fetcher.list_other_peers(&roster.validators);
            if self.ask_sample(peers, threshold, ask).await.len() >= threshold {
                return true;
            }
        }
        false
    }
}

impl ScheduleFetcher {
    pub(crate) fn list_other_peers(&self, validators: &[Validator]) -> Vec<PeerDetails> {
        let peers = validators.iter().map(Validator::to_peer);
        peers.filter(|peer| peer.id != self.endpoint.local_id()).collect()
    }
}
