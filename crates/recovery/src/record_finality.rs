//! Decides whether fetched schedule records are final.
//!
//! The authority's signature does not show that: it may sign a second record after the loss of its
//! file, and a retired key can sign any. A header of the ledger that commits to the record does. So
//! do more than a third of the validators that hold it, which is the only proof before the first block.
//! A retired key can also appoint validators, so either proof is weak unless they were known before.
//!
//! A proof counts at once only if more than a third of the present roster, or of the last one that
//! is known, have signed or sent it. Otherwise 24 validators of that roster get 3 s to send other
//! records, and if any does, all are asked. If no record has such a proof, that of unknown
//! validators counts, for the record with the most senders, but only if one of these vouches for it:
//!
//! - A bootstrap peer.
//! - Earlier heads that lead from the known roster to its signers, each with more than a third of the
//!   roster that the one before it proves.
//! - A third of the known roster, if nobody sends another record. `network recover` may leave no more.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use coreguard_ledger::{Header, Read, ReadAnswer, ReadQuery, ReadReply, Request, VoterKeys};
use coreguard_protocol::{
    ChainView, Epoch, EpochIndex, Hash, PeerDetails, Public, Roster, Schedule, Validator, codec,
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
/// How long the senders of a page may take for all earlier heads that prove its signers.
const ROSTER_PROOFS_TIMEOUT: Duration = Duration::from_secs(30);

/// A request whose reply is a [`ReadReply`]. The limit admits the hashes of half a million records.
struct ReadHead;

impl Method for ReadHead {
    const KIND: u8 = kind::LEDGER;
    type Request = Encoded<Request, MAX_SMALL_MESSAGE_LEN>;
    type Reply = Raw<{ 16 << 20 }>;
}

fn create_read(query: ReadQuery) -> Request {
    Request::Read(Read { min_position: Default::default(), wait_ms: 0, query })
}

/// A header that a quorum of the validators of its `voter_epoch` has signed, by the sender's records.
pub struct VerifiedHead {
    /// The header.
    pub header: Header,
    /// Whether its signers include more than a third of a roster that was known before. Otherwise a
    /// retired authority key alone could have appointed them.
    pub has_known_signers: bool,
    /// The hashes of the final records from the requested epoch on.
    pub(crate) record_hashes: BTreeSet<Hash>,
    signers: Vec<Public>,
}

/// Returns whether `signers` include more than a third of the validators of `epoch`.
fn has_signers_of(schedule: &Schedule, signers: &[Public], epoch: &Epoch) -> bool {
    let count = signers.iter().filter(|key| epoch.find_validator(key).is_some()).count();
    count >= schedule.parameters().confirmation_threshold()
}

impl ScheduleFetcher {
    /// Returns the header that `peer` claims as its head, without any check.
    pub async fn fetch_claimed_header(&self, peer: &PeerDetails) -> Option<Header> {
        Some(self.read_head(peer, create_read(ReadQuery::Head)).await?.head.header)
    }

    /// Returns the head of `peer`, or `None` if it sends no valid one. It adds no record.
    pub async fn fetch_verified_head(&self, peer: &PeerDetails) -> Option<VerifiedHead> {
        let request = create_read(ReadQuery::Schedule(EpochIndex::MAX));
        self.fetch_record_proof(peer, request, 0, self.schedule.clone()).await
    }

    async fn read_head(&self, peer: &PeerDetails, request: Request) -> Option<ReadReply> {
        let reply = call::<ReadHead>(&self.endpoint, peer, self.class, &request);
        let reply = timeout(PAGE_TIMEOUT, reply).await.ok()?.ok()?;
        run_blocking(Pool::Short, move || codec::decode(&reply).ok()).await
    }

    /// `signed` has the known records, and any others that `peer` has already sent. The known
    /// signers are those of the head's epoch, or of `min_known_epoch` if that is later.
    async fn fetch_record_proof(
        &self,
        peer: &PeerDetails,
        request: Request,
        min_known_epoch: EpochIndex,
        signed: Arc<Schedule>,
    ) -> Option<VerifiedHead> {
        let ReadReply { head, answer: ReadAnswer::Schedule(announcements, suffix) } =
            self.read_head(peer, request).await?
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
            let known = schedule.get_latest_epoch(voter_epoch.max(min_known_epoch));
            let get_key = |index| roster.validators[usize::from(index)].ed25519;
            let signers = Vec::from_iter(head.signatures.iterate_signers().map(get_key));
            (suffix.compute_hash() == header.schedule_hash).then(|| VerifiedHead {
                header,
                has_known_signers: has_signers_of(&schedule, &signers, &known),
                record_hashes: suffix.record_hashes.into_iter().collect(),
                signers,
            })
        })
        .await
    }

    /// Returns `Some` if earlier heads of `peer` lead from the validators of `known` to the signers of
    /// `head`. `signed` is as in [`Self::fetch_record_proof`].
    async fn verify_roster_proofs(
        &self,
        peer: &PeerDetails,
        mut known: Arc<Epoch>,
        head: &VerifiedHead,
        mut signed: Arc<Schedule>,
    ) -> Option<()> {
        while !has_signers_of(&signed, &head.signers, &known) {
            let request = Request::GetRosterProof(known.index());
            let proof = self.fetch_record_proof(peer, request, 0, signed.clone()).await?;
            let last_epoch = proof.header.schedule_end_epoch.checked_sub(1)?;
            let epoch = last_epoch.min(head.header.voter_epoch);
            (epoch > known.index() && has_signers_of(&signed, &proof.signers, &known))
                .then_some(())?;
            signed = self.fetch_signed_epoch(peer, epoch, signed).await;
            proof.record_hashes.get(&signed.find_record(epoch)?.compute_hash())?;
            known = signed.get_epoch(epoch)?;
        }
        Some(())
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

pub(crate) fn copy_with_page(
    schedule: &Schedule,
    request: &ScheduleRequest,
    page: &[u8],
) -> Arc<Schedule> {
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
}

/// A page whose first new record has a valid signature, and that no known signers have proven.
pub(crate) struct UnprovenPage {
    pub page: Page,
    /// The known records and those of the page.
    signed: Arc<Schedule>,
    /// A head that has the first new record.
    head: Option<VerifiedHead>,
    /// How many of the last known roster have sent the page, once all have been asked for it.
    pub holder_count: Option<usize>,
}

impl UnprovenPage {
    /// Returns whether only unknown signers have proven it.
    pub fn has_head(&self) -> bool {
        self.head.is_some()
    }
}

impl Recovery {
    /// Inserts the records of `page` that validators which were known before prove to be final.
    /// Returns the page if it has a new signed record without such a proof.
    pub(crate) async fn insert_proven_records(
        &self,
        fetcher: &ScheduleFetcher,
        page: Page,
    ) -> Option<UnprovenPage> {
        let (schedule, request, bytes) =
            (fetcher.schedule.clone(), page.request, page.bytes.clone());
        let find_record = move || {
            Some((
                schedule.find_new_record(&request, &bytes)?,
                copy_with_page(&schedule, &request, &bytes),
            ))
        };
        let ((first_epoch, hash), signed) = run_blocking(Pool::Short, find_record).await?;
        let epoch = self.parameters().get_epoch_index(self.get_slot());
        let fetch_proof = async |peer| {
            let request = create_read(ReadQuery::Schedule(first_epoch));
            let head = fetcher.fetch_record_proof(peer, request, epoch, signed.clone()).await;
            head.filter(|head| head.record_hashes.contains(&hash))
        };
        let requests = Fanout::new(Vec::from_iter(page.senders.iter().map(fetch_proof)), 1);
        let head = requests.widen_every(HEDGE_DELAY).collect_answers(1).await.pop();
        let mut unproven = UnprovenPage { page, signed, head, holder_count: None };
        let is_inserted = match &unproven.head {
            Some(head) if head.has_known_signers => {
                fetcher.insert_records(&unproven.page, Some(head)).await;
                self.insert_following_pages(fetcher, &unproven.page, head, &[]).await;
                true
            }
            Some(_) => false,
            None => self.insert_held_records(fetcher, &mut unproven).await,
        };
        (!is_inserted).then(|| {
            *fetcher.unproven_epoch.lock() = Some(first_epoch);
            unproven
        })
    }

    /// Inserts the page if more than a third of the last known roster send it, and returns whether they do.
    pub(crate) async fn insert_held_records(
        &self,
        fetcher: &ScheduleFetcher,
        unproven: &mut UnprovenPage,
    ) -> bool {
        let roster = fetcher.schedule.get_last_record().roster;
        if unproven.holder_count.is_some() {
            return false;
        }
        let result = self.insert_if_held(fetcher, &unproven.page, &roster).await;
        unproven.holder_count = result.err();
        result.is_ok()
    }

    /// Returns whether a sender of `unproven` has earlier heads that prove the signers of its head.
    pub(crate) async fn has_roster_proofs(
        &self,
        fetcher: &ScheduleFetcher,
        unproven: &UnprovenPage,
    ) -> bool {
        let UnprovenPage { page, signed, head: Some(head), .. } = unproven else { return false };
        let epoch = self.parameters().get_epoch_index(self.get_slot());
        let known = fetcher.schedule.get_latest_epoch(epoch.max(head.header.voter_epoch));
        let verify = |peer| fetcher.verify_roster_proofs(peer, known.clone(), head, signed.clone());
        let requests = Fanout::new(Vec::from_iter(page.senders.iter().map(verify)), 1);
        let answers = requests.widen_every(HEDGE_DELAY).collect_answers(1);
        timeout(ROSTER_PROOFS_TIMEOUT, answers).await.is_ok_and(|answers| !answers.is_empty())
    }

    /// Inserts the page if the validators that it names itself prove it, and returns whether they do.
    pub(crate) async fn insert_self_proven_records(
        &self,
        fetcher: &ScheduleFetcher,
        bootstrap_peers: &[PeerDetails],
        UnprovenPage { page, signed, head, .. }: &UnprovenPage,
        includes_following_pages: bool,
    ) -> bool {
        if let Some(head) = head {
            fetcher.insert_records(page, Some(head)).await;
            if includes_following_pages {
                self.insert_following_pages(fetcher, page, head, bootstrap_peers).await;
            }
            return true;
        }
        let epoch = self.parameters().get_epoch_index(self.get_slot());
        let signed = fetcher.fetch_signed_epoch(&page.senders[0], epoch, signed.clone()).await;
        let roster = signed.get_latest_epoch(epoch).roster().clone();
        roster.validators != fetcher.schedule.get_last_record().roster.validators
            && self.insert_if_held(fetcher, page, &roster).await.is_ok()
    }

    /// Inserts `page` if more than a third of `roster` send it. Otherwise the error has their count.
    async fn insert_if_held(
        &self,
        fetcher: &ScheduleFetcher,
        page: &Page,
        roster: &Roster,
    ) -> Result<(), usize> {
        let ask = |peer: PeerDetails| async move {
            let has_page = page.senders.iter().any(|sender| sender.id == peer.id)
                || fetcher.request_page(&peer, page.request).await.ok()?.starts_with(&page.bytes);
            has_page.then_some(())
        };
        let (peers, threshold) = (
            fetcher.list_other_peers(&roster.validators),
            self.parameters().confirmation_threshold(),
        );
        let holder_count = self.ask_sample(peers, threshold, ask).await.len();
        if holder_count < threshold {
            return Err(holder_count);
        }
        fetcher.insert_records(page, None).await;
        Ok(())
    }
}

impl ScheduleFetcher {
    /// Inserts the records of `page`, or only those that `head` has.
    pub(crate) async fn insert_records(&self, page: &Page, head: Option<&VerifiedHead>) {
        let (schedule, request, bytes) = (self.schedule.clone(), page.request, page.bytes.clone());
        let hashes = head.map(|head| head.record_hashes.clone());
        let is_final =
            move |hash: &Hash| hashes.as_ref().is_none_or(|hashes| hashes.contains(hash));
        let insert = move || schedule.insert_final_records(&request, &bytes, &is_final);
        let _ = run_blocking(Pool::Short, insert).await;
    }

    pub(crate) fn list_other_peers(&self, validators: &[Validator]) -> Vec<PeerDetails> {
        let peers = validators.iter().map(Validator::to_peer);
        peers.filter(|peer| peer.id != self.endpoint.local_id()).collect()
    }
}
