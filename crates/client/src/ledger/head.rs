//! Decides which headers to trust, and keeps the latest.
//!
//! Retired or future keys can sign any history. So a header is trusted only if a quorum of its signers are in
//! the roster that the authority has signed for the present. A ledger that has halted before a
//! replacement may have no such header, and then more than a third of that roster must name it.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    sync::{Arc, OnceLock},
    time::Duration,
};

use coreguard_ledger::{
    CertifiedHeader, Header, MAX_READ_WAIT_MS, Position, ReadAnswer, ReadQuery, ReadReply,
    VoterKeys,
};
use coreguard_protocol::{ChainView, Epoch, PeerDetails, Slot, ValIndex};
use coreguard_runtime::{Pool, run_blocking};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{
    request::{CATCH_UP_WAIT, Failure},
    scan::Scanner,
};
use crate::{Client, Error, client::REQUEST_TIMEOUT};

/// A head may be two block intervals and this much old before other validators are asked.
const HEAD_AGE_MARGIN: Duration = Duration::from_secs(1);
/// If none has a recent head, the latest of this many is taken. A third of the validators supply
/// all of them once in 729 times, and the next call asks others.
const STALE_SAMPLE_SIZE: usize = 6;
/// Bounds the rate of long polls that fail at once.
const MAX_ATTEMPTS_PER_WAIT: u32 = 8;
const RECENT_HEAD_COUNT: usize = 4;
const MAX_WAIT: Duration = Duration::from_millis(MAX_READ_WAIT_MS as u64);
/// How much longer than the first two thirds the other validators get to name their heads.
const CONFIRMATION_WAIT: Duration = Duration::from_millis(500);

/// What a client has learned of the ledger.
#[derive(Default)]
pub(crate) struct LedgerCache {
    state: Mutex<CacheState>,
    pub(super) scanner: Scanner,
    /// Held while the present roster is asked for its heads. It has the end of the last such poll.
    confirmation_time: tokio::sync::Mutex<Option<Instant>>,
    /// See [`Client::trust_last_known_roster`], whose clients share `unconfirmed`.
    trusts_last_roster: bool,
    unconfirmed: OnceLock<Arc<Self>>,
    /// Whether a validator has answered a comparison of clocks.
    pub(crate) has_compared_clock: AtomicBool,
    /// When the last comparison ended. Concurrent first reads share one, even if it fails.
    clock_comparison: tokio::sync::Mutex<Option<Instant>>,
}

#[derive(Default)]
struct CacheState {
    head: Option<Header>,
    /// The last headers that have been verified. Concurrent reads get different ones.
    recent_heads: VecDeque<Header>,
    /// The keys that have verified the last header.
    keys: Option<Arc<VoterKeys>>,
    /// The validator that is asked first, and since when.
    preferred_peer: Option<(PeerDetails, Instant)>,
    /// When a sample of validators last had no later head.
    sample_time: Option<Instant>,
    /// The slot in which the schedule was last known to reach the present, or to have ended.
    schedule_slot: Option<Slot>,
    /// The slot in which a validator last failed to confirm the schedule's end.
    unconfirmed_slot: Option<Slot>,
}

impl LedgerCache {
    pub(super) fn get_position(&self) -> Position {
        self.state.lock().head.map(|head| head.get_position()).unwrap_or_default()
    }

    pub(crate) fn get_voter_keys(&self) -> Option<Arc<VoterKeys>> {
        self.state.lock().keys.clone()
    }

    pub(super) fn get_preferred_peer(&self) -> Option<PeerDetails> {
        self.state.lock().preferred_peer.clone().map(|(peer, _)| peer)
    }

    pub(super) fn set_preferred_peer(&self, peer: PeerDetails) {
        let preferred = &mut self.state.lock().preferred_peer;
        if preferred.as_ref().is_none_or(|(other, _)| other.id != peer.id) {
            *preferred = Some((peer, Instant::now()));
        }
    }

    fn is_preferred_peer_new(&self, max_age: Duration) -> bool {
        self.state.lock().preferred_peer.as_ref().is_some_and(|(_, time)| time.elapsed() < max_age)
    }

    pub(super) fn forget_preferred_peer(&self) {
        self.state.lock().preferred_peer = None;
    }

    fn record_head(&self, header: Header) {
        let CacheState { head, recent_heads, .. } = &mut *self.state.lock();
        if !recent_heads.contains(&header) {
            recent_heads.truncate(RECENT_HEAD_COUNT - 1);
            recent_heads.push_front(header);
        }
        if head.is_none_or(|head| head.get_position() < header.get_position()) {
            *head = Some(header);
        }
    }
}

/// Returns the wait of the long poll after one that has had no result.
pub(super) fn increase_wait(wait: Duration) -> Duration {
    MAX_WAIT.min(2 * wait).max(wait)
}

/// Returns the first position after `position`.
fn get_next_position(position: Position) -> Position {
    Position { height: position.height.saturating_add(1), ..position }
}

impl Client {
    /// Returns the latest head that this client has verified. It sends no request.
    pub fn get_ledger_head(&self) -> Option<Header> {
        self.ledger.state.lock().head
    }

    /// Returns the ledger's head, which is never before one that this client has returned.
    ///
    /// One validator with a recent head suffices. In a halt, all are asked, and the latest head counts.
    pub async fn fetch_ledger_head(&self) -> Result<Header, Error> {
        Ok(self.poll_ledger_head().await?.0)
    }

    /// As [`Self::fetch_ledger_head`], but it fails with [`Error::TooFewAnswers`] if the ledger may
    /// have a much later head.
    pub async fn fetch_confirmed_ledger_head(&self) -> Result<Header, Error> {
        let (head, confirmation) = self.poll_ledger_head().await?;
        confirmation.map(|()| head)
    }

    /// As [`Self::fetch_ledger_head`], and also returns an error if that head is old and fewer than two
    /// thirds have answered. Those may be cut off from a ledger that continues.
    pub(crate) async fn poll_ledger_head(&self) -> Result<(Header, Result<(), Error>), Error> {
        let head = self.sample_ledger_heads().await?;
        if self.is_head_recent(&head) {
            return Ok((head, Ok(())));
        }
        self.poll_all_heads(head).await
    }

    /// As [`Self::poll_ledger_head`], but it asks all validators for a later head than `head`.
    pub(crate) async fn poll_all_heads(
        &self,
        head: Header,
    ) -> Result<(Header, Result<(), Error>), Error> {
        let present = &self.fetch_present_epoch().await?;
        let request = |_, peer: PeerDetails| async move {
            self.request_trusted(present, &peer, Default::default(), &ReadQuery::Head).await
        };
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        let replies =
            self.recovery.query_all_validators(present, CONFIRMATION_WAIT, deadline, request).await;
        let (head, parameters) = (self.get_ledger_head().unwrap_or(head), self.parameters());
        let (quorum, actual) = (parameters.quorum(), replies.iter().flatten().flatten().count());
        let is_latest = actual >= parameters.two_thirds() || self.is_head_recent(&head);
        Ok((head, is_latest.then_some(()).ok_or(Error::TooFewAnswers { quorum, actual })))
    }

    /// Returns a client that trusts the last known roster, although its validators may have been
    /// replaced. The heads that it accepts stay apart from those of this client.
    pub fn trust_last_known_roster(&self) -> Self {
        let create_cache =
            || Arc::new(LedgerCache { trusts_last_roster: true, ..Default::default() });
        let mut client = self.clone();
        if !self.ledger.trusts_last_roster {
            client.ledger = self.ledger.unconfirmed.get_or_init(create_cache).clone();
        }
        client
    }

    /// Returns the client with which to look for a certification: this one, unless the schedule has
    /// ended and a validator does not confirm that. Then it trusts the last roster, as a count of holders
    /// does, and comes with the error to report in place of any answer other than "certified".
    pub async fn select_certification_reader(&self) -> Result<(Self, Option<Error>), Error> {
        let (slot, end_epoch) = (self.get_current_slot(), self.schedule.end_epoch());
        let epoch = self.parameters().get_epoch_index(slot);
        // Each attempt waits for the silent validator's timeout.
        let has_failed = self.ledger.state.lock().unconfirmed_slot == Some(slot);
        let result = match has_failed && end_epoch <= epoch {
            true => Err(Error::UnknownEpoch { epoch, end_epoch }),
            false => self.fetch_present_epoch().await,
        };
        let slot = if has_failed { slot } else { self.get_current_slot() };
        match result {
            Err(error @ Error::UnknownEpoch { end_epoch, .. })
                if self.parameters().has_retained_epoch(end_epoch, slot) =>
            {
                self.ledger.state.lock().unconfirmed_slot = Some(slot);
                Ok((self.trust_last_known_roster(), Some(error)))
            }
            result => result.map(|_| (self.clone(), None)),
        }
    }

    /// Asks validators until one has a recent head, or `STALE_SAMPLE_SIZE` have answered.
    pub(super) async fn sample_ledger_heads(&self) -> Result<Header, Error> {
        let (present, min_position) =
            (&self.fetch_present_epoch().await?, self.ledger.get_position());
        let request = |peer: PeerDetails| async move {
            let bounds = (min_position, CATCH_UP_WAIT);
            Ok(self.request_trusted(present, &peer, bounds, &ReadQuery::Head).await?.0)
        };
        let is_enough = |heads: &[Header]| {
            heads.len() >= STALE_SAMPLE_SIZE || heads.iter().any(|head| self.is_head_recent(head))
        };
        let heads = self.ask_sample(present, request, is_enough).await?;
        self.ledger.state.lock().sample_time = Some(Instant::now());
        Ok(self.get_ledger_head().unwrap_or(heads[0]))
    }

    /// Waits for a head that is later than `after`, for however long the ledger is halted or unreachable.
    pub async fn wait_for_ledger_head(&self, after: Position) -> Header {
        let mut wait = self.get_first_wait();
        loop {
            if let Some(head) = self.get_ledger_head().filter(|head| head.get_position() > after) {
                return head;
            }
            if self.poll_ledger(after, wait, &ReadQuery::Head).await.is_none() {
                wait = increase_wait(wait);
            }
        }
    }

    /// Lets the preferred validator wait for a head after `after`, and returns its unverified answer
    /// with that head.
    ///
    /// A validator without a recent head is replaced by one other, at most once in `wait`. Thousands
    /// of followers would otherwise answer each late block with handshakes to many validators.
    pub(super) async fn poll_ledger(
        &self,
        after: Position,
        wait: Duration,
        query: &ReadQuery,
    ) -> Option<(Header, ReadAnswer)> {
        let start = Instant::now();
        let request = async {
            let present = self.fetch_present_epoch().await.map_err(|_| Failure::Silent)?;
            let min_position = get_next_position(after).max(self.ledger.get_position());
            let peer = self.ledger.get_preferred_peer().ok_or(Failure::Silent)?;
            let result = tokio::select! {
                biased;
                result = self.request_trusted(&present, &peer, (min_position, wait), query) => result,
                () = self.wait_until_silent(&present, &peer), if !self.ledger.is_preferred_peer_new(wait) => {
                    Err(Failure::Silent)
                }
            };
            match result {
                Ok((header, _)) if self.is_head_recent(&header) => {}
                Ok(_) if self.ledger.is_preferred_peer_new(wait) => {}
                Ok(_) | Err(Failure::Refused) => self.prefer_random_peer(&present),
                Err(Failure::Silent) => {}
            }
            result
        };
        match timeout(wait + HEAD_AGE_MARGIN, request).await.unwrap_or(Err(Failure::Silent)) {
            Ok(reply) => return Some(reply),
            Err(Failure::Refused) => {}
            Err(Failure::Silent) => {
                let is_first_request = self.ledger.get_preferred_peer().is_none();
                self.ledger.forget_preferred_peer();
                match self
                    .read_ledger(Position::default(), ReadQuery::Head, |head, _| Some(*head))
                    .await
                {
                    Ok(head) if is_first_request || head.get_position() > after => return None,
                    Ok(_) => {}
                    Err(error) => {
                        tracing::debug!(%error, "cannot fetch the ledger's head");
                        // A slow clock selects validators that may have been replaced.
                        Box::pin(self.sync_clock()).await;
                        sleep(wait).await;
                    }
                }
            }
        }
        sleep_until(start + wait / MAX_ATTEMPTS_PER_WAIT).await;
        None
    }

    pub(super) fn prefer_random_peer(&self, present: &Epoch) {
        let validator = present.get_validator(self.shuffle_validators()[0]);
        self.ledger.set_preferred_peer(validator.to_peer());
    }

    /// Returns the first wait of a long poll. It outlasts a round whose leader is down.
    pub(super) fn get_first_wait(&self) -> Duration {
        2 * self.get_max_head_age()
    }

    /// Fetches the head, unless the known one is recent or has just been compared with others.
    pub(crate) async fn refresh_ledger_head(&self) -> Result<Header, Error> {
        let sample_time = self.ledger.state.lock().sample_time;
        let is_sampled = sample_time.is_some_and(|time| time.elapsed() < HEAD_AGE_MARGIN);
        match self.get_ledger_head().filter(|head| is_sampled || self.is_head_recent(head)) {
            Some(head) => Ok(head),
            None => self.sample_ledger_heads().await,
        }
    }

    /// Returns the age that a head does not exceed while every leader is up.
    pub(super) fn get_max_head_age(&self) -> Duration {
        let epoch = self.schedule.get_latest_epoch(self.get_current_epoch_index());
        2 * epoch.roster().get_block_interval() + HEAD_AGE_MARGIN
    }

    pub(super) fn is_head_recent(&self, head: &Header) -> bool {
        self.clock().now() <= Duration::from_millis(head.time_ms) + self.get_max_head_age()
    }

    /// Returns the current epoch, or the last one if the schedule is known to have ended.
    pub(super) async fn fetch_present_epoch(&self) -> Result<Arc<Epoch>, Error> {
        // A slow clock would select a retired roster, whose keys may have leaked.
        if !self.ledger.has_compared_clock.load(Relaxed) {
            let wait_start = Instant::now();
            let mut last_end = self.ledger.clock_comparison.lock().await;
            if last_end.is_none_or(|end| end <= wait_start) {
                Box::pin(self.sync_clock()).await;
                *last_end = Some(Instant::now());
            }
        }
        let slot = self.get_current_slot();
        if self.ledger.state.lock().schedule_slot != Some(slot) {
            match self.ledger.trusts_last_roster {
                true => Box::pin(self.fetch_latest_epoch()).await?,
                false => Box::pin(self.fetch_confirmed_epoch()).await?,
            };
            self.ledger.state.lock().schedule_slot = Some(slot);
        }
        Ok(self.schedule.get_latest_epoch(self.parameters().get_epoch_index(slot)))
    }

    /// Returns a trusted head of `peer`, with its unverified answer to `query`.
    pub(super) async fn request_trusted(
        &self,
        present: &Epoch,
        peer: &PeerDetails,
        bounds: (Position, Duration),
        query: &ReadQuery,
    ) -> Result<(Header, ReadAnswer), Failure> {
        let reply = self.request_trusted_reply(present, peer, bounds, query).await?;
        Ok((reply.head.header, reply.answer))
    }

    /// As [`Self::request_trusted`]. The signatures of a header that was trusted before are unverified.
    pub(super) async fn request_trusted_reply(
        &self,
        present: &Epoch,
        peer: &PeerDetails,
        mut bounds: (Position, Duration),
        query: &ReadQuery,
    ) -> Result<ReadReply, Failure> {
        let (mut deadline, mut later_present) = (None, None::<Arc<Epoch>>);
        loop {
            let present = later_present.as_deref().unwrap_or(present);
            let reply = self.request_reply(peer, bounds, query).await?;
            let header = reply.head.header;
            if self.ledger.state.lock().recent_heads.contains(&header) {
                return Ok(reply);
            }
            let voters = Box::pin(self.fetch_epoch(header.voter_epoch)).await;
            let voters = voters.map_err(|_| Failure::Refused)?;
            if self.has_present_signers(present, &voters, &reply.head) {
                self.verify_signatures(peer, &voters, reply.head.clone()).await?;
                self.ledger.record_head(header);
                return Ok(reply);
            }
            // Future validators can sign any history too, so only a slow clock explains their head.
            if voters.index() > present.index() && later_present.is_none() {
                Box::pin(self.sync_clock()).await;
                later_present =
                    Some(self.fetch_present_epoch().await.map_err(|_| Failure::Refused)?);
                continue;
            }
            // The present roster signs from the second block of its epoch on.
            let deadline = *deadline.get_or_insert(Instant::now() + self.get_max_head_age());
            if self.is_head_recent(&header) && Instant::now() < deadline {
                let next = (get_next_position(header.get_position()), deadline - Instant::now());
                if self.request_reply(peer, next, &ReadQuery::Head).await.is_ok() {
                    bounds.0 = next.0;
                    continue;
                }
            }
            self.confirm_heads(present).await;
            let is_confirmed = self.get_ledger_head() == Some(header);
            return is_confirmed.then_some(reply).ok_or(Failure::Refused);
        }
    }

    pub(super) fn has_present_signers(
        &self,
        present: &Epoch,
        voters: &Epoch,
        head: &CertifiedHeader,
    ) -> bool {
        let is_present = |index: &ValIndex| {
            let signer = voters.roster().validators.get(usize::from(*index));
            signer.is_some_and(|signer| present.find_validator(&signer.ed25519).is_some())
        };
        voters.index() == present.index()
            || head.signatures.iterate_signers().filter(is_present).count()
                >= self.parameters().quorum()
    }

    /// Verifies `head` with the known BLS keys, or else with those of `peer`, and returns the keys.
    pub(super) async fn verify_signatures(
        &self,
        peer: &PeerDetails,
        voters: &Epoch,
        head: CertifiedHeader,
    ) -> Result<Arc<VoterKeys>, Failure> {
        let (network_id, roster) = (self.network().id(), voters.roster().clone());
        let known = self.ledger.state.lock().keys.clone();
        let (keys, head, result) = run_blocking(Pool::Short, move || {
            let keys = match known {
                Some(keys) if *keys.voters().roster() == roster => keys,
                known => Arc::new(VoterKeys::new(roster, known.as_deref())),
            };
            let result = head.verify(&network_id, keys.voters());
            (keys, head, result)
        })
        .await;
        let keys = match result {
            Ok(()) => keys,
            Err(_) => self.fetch_voter_keys(peer, keys, head).await?,
        };
        self.ledger.state.lock().keys = Some(keys.clone());
        Ok(keys)
    }

    /// Returns the roster of `known` with keys from `peer` that verify `head`.
    async fn fetch_voter_keys(
        &self,
        peer: &PeerDetails,
        known: Arc<VoterKeys>,
        head: CertifiedHeader,
    ) -> Result<Arc<VoterKeys>, Failure> {
        let bounds = (head.header.get_position(), Duration::ZERO);
        let reply = self.request_reply(peer, bounds, &ReadQuery::Keys).await?;
        let ReadAnswer::Keys(announcements) = reply.answer else { return Err(Failure::Refused) };
        let network_id = self.network().id();
        let verify = move || {
            let keys = known.replace_keys(&network_id, &announcements)?;
            head.verify(&network_id, keys.voters()).map(|()| Arc::new(keys))
        };
        run_blocking(Pool::Short, verify).await.map_err(|_| Failure::Refused)
    }

    /// Trusts each header that more than a third of the `present` roster name as their head, since
    /// one of them is correct. Concurrent callers share one poll.
    async fn confirm_heads(&self, present: &Epoch) {
        let mut confirmation_time = self.ledger.confirmation_time.lock().await;
        if confirmation_time.is_some_and(|time| time.elapsed() < HEAD_AGE_MARGIN) {
            return;
        }
        let request = |_, peer: PeerDetails| async move {
            let reply = self.request_reply(&peer, Default::default(), &ReadQuery::Head).await;
            reply.map(|reply| reply.head.header)
        };
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        let replies =
            self.recovery.query_all_validators(present, CONFIRMATION_WAIT, deadline, request).await;
        let mut counts = BTreeMap::<_, usize>::new();
        for header in replies.into_iter().flatten().flatten() {
            let count = counts.entry(header.compute_hash()).or_default();
            *count += 1;
            if *count == self.parameters().confirmation_threshold() {
                self.ledger.record_head(header);
            }
        }
        *confirmation_time = Some(Instant::now());
    }
}
