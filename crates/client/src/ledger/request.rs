//! Asks one validator after another. The last one that has answered is asked first, so a client
//! usually needs one connection.

use std::{collections::BTreeSet, time::Duration};

use coreguard_ledger::{
    Header, MAX_READ_REPLY_LEN, Position, Read, ReadAnswer, ReadQuery, ReadReply, Request,
};
use coreguard_network::TrafficClass;
use coreguard_protocol::{
    Epoch, PeerDetails, Validator,
    messages::{MAX_SMALL_MESSAGE_LEN, kind},
};
use coreguard_request::{Method, call, format::Encoded};
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::{Client, Error, RequestError, client::REQUEST_TIMEOUT};

/// After this time, and again after each doubling of it, as many validators are asked again as are in
/// progress.
const HEDGE_DELAY: Duration = Duration::from_millis(500);
/// A read fails after this many refusals and invalid replies, which a third of the validators
/// cause once in 43 million reads.
const MAX_REFUSAL_COUNT: usize = 16;
const READ_TIMEOUT: Duration = Duration::from_secs(15);
/// Added to two round trips, for a validator to acknowledge a request. A stalled machine needs it.
const PROBE_MARGIN: Duration = Duration::from_millis(250);
/// A validator may get the client's head this much later than the one that has supplied it.
pub(super) const CATCH_UP_WAIT: Duration = Duration::from_millis(400);

struct ReadLedger;

impl Method for ReadLedger {
    const KIND: u8 = kind::LEDGER;
    type Request = Encoded<Request, MAX_SMALL_MESSAGE_LEN>;
    type Reply = Encoded<ReadReply, MAX_READ_REPLY_LEN>;
}

/// Why one validator has supplied no verified reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Failure {
    Silent,
    /// It has refused the request, or its reply is invalid.
    Refused,
}

impl Client {
    /// Returns the unverified reply of `peer`, which may wait for up to `wait` for `min_position`.
    pub(super) async fn request_reply(
        &self,
        peer: &PeerDetails,
        (min_position, wait): (Position, Duration),
        query: &ReadQuery,
    ) -> Result<ReadReply, Failure> {
        let wait_ms = wait.as_millis().try_into().unwrap_or(u16::MAX);
        let request = Request::Read(Read { min_position, wait_ms, query: query.clone() });
        let reply = call::<ReadLedger>(&self.endpoint, peer, TrafficClass::Critical, &request);
        match timeout(wait + REQUEST_TIMEOUT, reply).await {
            Ok(Ok(reply)) if reply.head.header.get_position() >= min_position => Ok(reply),
            Ok(Ok(_) | Err(RequestError::Refused(_) | RequestError::Decode(_))) => {
                Err(Failure::Refused)
            }
            _ => Err(Failure::Silent),
        }
    }

    /// Returns the unverified head of `peer`, or `Some(None)` if it refuses, as one without a ledger
    /// does. It is `None` if `peer` is silent.
    pub(crate) async fn request_claimed_head(&self, peer: &PeerDetails) -> Option<Option<Header>> {
        let reply = self.request_reply(peer, Default::default(), &ReadQuery::Head).await;
        (!matches!(reply, Err(Failure::Silent))).then(|| reply.ok().map(|reply| reply.head.header))
    }

    /// Returns once `peer`, which serves a long poll, has ignored a request. The first one is sent half
    /// a block interval after the next head is due. It uses the same connection, so a late block causes
    /// no handshake.
    pub(super) async fn wait_until_silent(&self, present: &Epoch, peer: &PeerDetails) {
        let mut delay = present.roster().get_block_interval() * 3 / 2;
        loop {
            sleep(delay).await;
            let (start, get_state) = (Instant::now(), || self.endpoint.get_peer_state(&peer.id));
            let probe_timeout = 2 * get_state().rtt.unwrap_or(REQUEST_TIMEOUT) + PROBE_MARGIN;
            let probe = self.request_reply(peer, Default::default(), &ReadQuery::Head);
            let is_answered = matches!(timeout(probe_timeout, probe).await, Ok(Ok(_)));
            // An acknowledgement suffices, because the reply may wait behind a long one.
            if !is_answered && get_state().answered_at < Some(start) {
                return;
            }
            delay *= 2;
        }
    }

    /// Returns what `verify` makes of the first answer to `query` that it accepts. That answer's head
    /// is trusted, and is not before `min_position` or the last trusted one.
    pub(super) async fn read_ledger<T>(
        &self,
        min_position: Position,
        query: ReadQuery,
        verify: impl Fn(&Header, ReadAnswer) -> Option<T>,
    ) -> Result<T, Error> {
        let present = self.fetch_present_epoch().await?;
        let min_position = min_position.max(self.ledger.get_position());
        let request = |peer: PeerDetails| {
            let (present, query, verify) = (&present, &query, &verify);
            async move {
                let bounds = (min_position, CATCH_UP_WAIT);
                let (header, answer) = self.request_trusted(present, &peer, bounds, query).await?;
                verify(&header, answer).ok_or(Failure::Refused)
            }
        };
        Ok(self.ask_until(self.order_peers(&present), request, |_| true).await?.remove(0))
    }

    /// As [`Self::ask_until`], for an answer that a validator can withhold. Only the first one that is
    /// asked may be the same in each call, once any has answered.
    pub(super) async fn ask_sample<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        present: &Epoch,
        request: impl Fn(PeerDetails) -> F,
        is_enough: impl Fn(&[T]) -> bool,
    ) -> Result<Vec<T>, Error> {
        let mut peers = self.order_peers(present);
        if self.ledger.get_preferred_peer().is_some() {
            self.shuffle(&mut peers[1..]);
        }
        let results = self.ask_until(peers, request, is_enough).await;
        // Only the bootstrap peers may be reachable.
        results.inspect_err(|_| self.ledger.forget_preferred_peer())
    }

    /// Runs `request` for further `peers` until `is_enough` accepts the results. Returns them if
    /// there is any, also once no peer or no time is left.
    async fn ask_until<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        peers: Vec<PeerDetails>,
        request: impl Fn(PeerDetails) -> F,
        is_enough: impl Fn(&[T]) -> bool,
    ) -> Result<Vec<T>, Error> {
        let (mut peers, mut requests) = (peers.into_iter(), FuturesUnordered::new());
        let (mut results, mut refusal_count, mut start_count) = (Vec::new(), 0, 1);
        let start = Instant::now();
        let (deadline, mut hedge_time) = (start + READ_TIMEOUT, start + HEDGE_DELAY);
        while refusal_count < MAX_REFUSAL_COUNT && Instant::now() < deadline {
            for peer in peers.by_ref().take(start_count) {
                let result = request(peer.clone());
                requests.push(async move { (peer, result.await) });
            }
            start_count = 1;
            tokio::select! {
                biased;
                next = requests.next() => match next {
                    Some((peer, Ok(result))) => {
                        results.push(result);
                        if is_enough(&results) {
                            self.ledger.set_preferred_peer(peer);
                            break;
                        }
                    }
                    Some((_, Err(failure))) => refusal_count += usize::from(failure == Failure::Refused),
                    None => break,
                },
                () = sleep_until(hedge_time) => {
                    (hedge_time, start_count) = (deadline.min(hedge_time + (hedge_time - start)), requests.len());
                    // Silent validators do not delay a caller that has a result for the whole timeout.
                    if !results.is_empty() && peers.len() == 0 {
                        break;
                    }
                }
            }
        }
        match (results.is_empty(), refusal_count) {
            (false, _) => Ok(results),
            (true, 0) => Err(self.explain_silence()),
            (true, _) => Err(Error::LedgerUnavailable),
        }
    }

    /// Returns the preferred validator, the bootstrap peers, and then the others in random order. Until
    /// one is preferred, a connected one is first, since any other may be down.
    fn order_peers(&self, present: &Epoch) -> Vec<PeerDetails> {
        let mut validators =
            Vec::from_iter(present.roster().validators.iter().map(Validator::to_peer));
        self.shuffle(&mut validators);
        let peers = self.bootstrap_peers.iter().cloned().chain(validators);
        let is_connected = |peer: &PeerDetails| self.endpoint.get_peer_state(&peer.id).is_connected;
        let first = self.ledger.get_preferred_peer().or_else(|| peers.clone().find(is_connected));
        let peers = first.into_iter().chain(peers);
        let mut listed = BTreeSet::new();
        Vec::from_iter(peers.filter(|peer| listed.insert(peer.id.0)))
    }
}
