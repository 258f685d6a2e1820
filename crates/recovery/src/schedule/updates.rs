//! Fetches the blocks or the snapshot that follow a head of the ledger (CE 226). The caller verifies them.
//!
//! A long update comes in parts from one validator, and continues at its offset after a lost
//! connection. Only silence ends it. A liar could send slowly, so another validator is tried at growing
//! intervals, and takes over if it would be much faster. See `journal/snapshot-transfer.md`.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use coreguard_ledger::{MAX_REPLY_LEN, MAX_REQUEST_LEN, Position, Request, Update};
use coreguard_network::ReceiveHalf;
use coreguard_protocol::{
    ChainView, Hash, Parameters, PeerDetails, Reason, Refusal, codec,
    messages::{MAX_SMALL_MESSAGE_LEN, kind},
};
use coreguard_request::{CallError, Fanout, Method, call, format::Encoded, start_call};
use coreguard_runtime::{Pool, run_blocking};
use futures::{
    FutureExt,
    future::{BoxFuture, Shared, ready},
};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::ScheduleFetcher;

/// How long a validator may take to begin a reply that needs no long snapshot.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const SHORT_UPDATE_TIMEOUT: Duration = Duration::from_secs(30);
/// A download ends if no chunk arrives for this long.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(60);
const CHUNK_LEN: usize = 16 << 10;
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// How long a second validator is tried, and the first interval between two such probes.
const PROBE_DURATION: Duration = Duration::from_secs(4);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(64);
/// A probed validator takes over if it would need less than this part of the remaining time.
const MAX_TIME_RATIO: f64 = 0.5;
const CONCURRENT_POLL_COUNT: usize = 128;

/// A request of CE 226. Only [`Request::GetSnapshotLen`] has this reply.
struct QueryLedger;

impl Method for QueryLedger {
    const KIND: u8 = kind::LEDGER;
    type Request = Encoded<Request, MAX_SMALL_MESSAGE_LEN>;
    type Reply = Encoded<(Position, u64), MAX_SMALL_MESSAGE_LEN>;
}

/// How far a download has come, in bytes.
#[derive(Default)]
struct Progress {
    received_len: AtomicU64,
    total_len: AtomicU64,
}

/// What the downloads for one head share.
#[derive(Clone)]
struct Query<'a> {
    fetcher: &'a ScheduleFetcher,
    head: (Position, Hash),
    /// The sender refuses a longer update.
    max_len: u64,
    /// The limit on an update that is longer than a block. It is evaluated after the first part, so
    /// that a liar pays for the poll that it causes.
    plausible_len: Shared<BoxFuture<'a, u64>>,
    /// How long the first chunk may take.
    first_timeout: Duration,
}

/// The bytes of one update that one validator has sent.
struct Download<'a, 'b> {
    query: Query<'a>,
    peer: &'b PeerDetails,
    progress: &'b Progress,
    id: Hash,
    len: u64,
    bytes: Vec<u8>,
    deadline: Instant,
}

impl ScheduleFetcher {
    /// Returns what `peer` has after the block with the position and hash in `head`, or `None` if that
    /// needs [`Self::fetch_long_update`].
    pub async fn fetch_short_update(
        &self,
        peer: &PeerDetails,
        head: (Position, Hash),
    ) -> Result<Option<Update>, Refusal> {
        let (max_len, first_timeout) = (Update::PART_LEN as u64, REQUEST_TIMEOUT);
        let plausible_len = ready(max_len).boxed().shared();
        let query = Query { fetcher: self, head, max_len, plausible_len, first_timeout };
        match timeout(SHORT_UPDATE_TIMEOUT, query.download_update(peer, &Progress::default())).await
        {
            Ok(Err(refusal)) if refusal.reason == Reason::Oversize => Ok(None),
            Ok(result) => result.map(Some),
            Err(_) => Ok(None),
        }
    }

    /// Returns an update of any length that the states of `validators` make plausible. It is that of
    /// `peer`, unless one of `validators` is much faster. They must be in random order.
    pub async fn fetch_long_update(
        &self,
        peer: &PeerDetails,
        head: (Position, Hash),
        validators: &[PeerDetails],
    ) -> Result<Update, Refusal> {
        let plausible_len = self.poll_max_len(peer, head.0, validators).boxed().shared();
        let (max_len, first_timeout) = (u64::MAX, SILENCE_TIMEOUT);
        let query = Query { fetcher: self, head, max_len, plausible_len, first_timeout };
        let start_download = |peer: &PeerDetails| {
            let (query, peer, progress) = (query.clone(), peer.clone(), Arc::<Progress>::default());
            let (id, shared) = (peer.id, progress.clone());
            (id, progress, async move { query.download_update(&peer, &shared).await }.boxed())
        };
        let (mut source_id, mut progress, mut download) = start_download(peer);
        let (mut others, mut interval) = (validators.iter().cycle(), PROBE_DURATION);
        loop {
            let start_len = progress.received_len.load(Relaxed);
            if let Ok(result) = timeout(interval, &mut download).await {
                return result;
            }
            let probe_start_len = progress.received_len.load(Relaxed);
            let rate = (probe_start_len - start_len) as f64 / interval.as_secs_f64();
            interval = MAX_PROBE_INTERVAL.min(2 * interval);
            let Some(other) = others.by_ref().take(2).find(|other| other.id != source_id) else {
                continue;
            };
            let (probe_id, probe_progress, mut probe) = start_download(other);
            let probe_result = tokio::select! {
                biased;
                result = &mut download => return result,
                result = timeout(PROBE_DURATION, &mut probe) => result.ok(),
            };
            // The link bounds the probe's rate, so no validator can displace one that has filled it.
            let [received_len, total_len, probed_len] =
                [&progress.received_len, &progress.total_len, &probe_progress.received_len]
                    .map(|len| len.load(Relaxed));
            let get_rate = |len: u64| len as f64 / PROBE_DURATION.as_secs_f64();
            let rate = rate.max(get_rate(received_len - probe_start_len));
            let remaining_share = 1.0 - received_len as f64 / total_len.max(1) as f64;
            if rate < get_rate(probed_len) * remaining_share * MAX_TIME_RATIO {
                match probe_result {
                    Some(Ok(update)) => return Ok(update),
                    Some(Err(_)) => {}
                    None => {
                        (source_id, progress, download) = (probe_id, probe_progress, probe);
                        interval = PROBE_DURATION;
                    }
                }
            }
        }
    }

    /// Returns a length that the snapshot of a correct validator does not exceed. Only a whole snapshot
    /// can be verified, so a liar could otherwise fill the memory.
    async fn poll_max_len(
        &self,
        peer: &PeerDetails,
        position: Position,
        validators: &[PeerDetails],
    ) -> u64 {
        let poll = |peer: PeerDetails| async move {
            let reply =
                call::<QueryLedger>(&self.endpoint, &peer, self.class, &Request::GetSnapshotLen);
            match timeout(REQUEST_TIMEOUT, reply).await.ok()? {
                Ok((other_position, len)) => (other_position > position).then_some(len),
                Err(error) => is_of_earlier_release(&error).then_some(MAX_REPLY_LEN as u64 / 2),
            }
        };
        let peers = validators.iter().filter(|other| other.id != peer.id).chain([peer]);
        let polls = Fanout::new(Vec::from_iter(peers.cloned().map(poll)), CONCURRENT_POLL_COUNT);
        let parameters = self.schedule.parameters();
        select_max_len(parameters, polls.collect_answers(parameters.quorum()).await)
    }
}

impl Query<'_> {
    async fn download_update(
        self,
        peer: &PeerDetails,
        progress: &Progress,
    ) -> Result<Update, Refusal> {
        let ((id, len, bytes), deadline) =
            (Default::default(), Instant::now() + self.first_timeout);
        let mut download = Download { query: self, peer, progress, id, len, bytes, deadline };
        while download.bytes.is_empty() || (download.bytes.len() as u64) < download.len {
            let Err(error) = download.fetch_part().await else { continue };
            if download.bytes.is_empty() && is_of_earlier_release(&error) {
                download.fetch_whole().await?;
                break;
            }
            let refusal = Refusal::from(error);
            // The sender may still be serving the request whose connection was lost.
            let is_transient = matches!(refusal.reason, Reason::Timeout | Reason::Overloaded);
            if !is_transient || download.bytes.is_empty() || Instant::now() >= download.deadline {
                return Err(refusal);
            }
            sleep(RETRY_DELAY).await;
        }
        let bytes = download.bytes;
        Ok(match bytes.len() {
            ..=MAX_SMALL_MESSAGE_LEN => codec::decode(&bytes)?,
            _ => run_blocking(Pool::Short, move || codec::decode(&bytes)).await?,
        })
    }
}

fn is_of_earlier_release(error: &CallError) -> bool {
    matches!(error, CallError::Refused(refusal) if refusal.reason == Reason::Malformed)
}

/// Returns the limit for a snapshot, given the `lens` of those validators that have a later head.
fn select_max_len(parameters: &Parameters, mut lens: Vec<u64>) -> u64 {
    let threshold = parameters.confirmation_threshold();
    // All of fewer validators than `network recover` needs may be liars.
    let max_len = if lens.len() + 1 < threshold { MAX_REPLY_LEN as u64 } else { u64::MAX };
    lens.sort_unstable();
    // The state may grow meanwhile, and the estimates omit its small parts and any authority blocks.
    let add_margin = |len: &u64| len.saturating_mul(2).saturating_add(MAX_REQUEST_LEN as u64);
    lens.get(lens.len().saturating_sub(threshold)).map_or(max_len, add_margin).min(max_len)
}

impl Download<'_, '_> {
    async fn fetch_part(&mut self) -> Result<(), CallError> {
        let (Query { head, max_len, .. }, offset) = (&self.query, self.bytes.len() as u64);
        let start = (offset > 0).then_some((self.id, offset));
        let request = Request::GetUpdatePart { head: *head, max_len: *max_len, start };
        let mut receiver = self.send_request(request).await?;
        let reply = timeout_at(self.deadline, receiver.receive(MAX_SMALL_MESSAGE_LEN)).await??;
        let (id, len) = codec::decode(&reply)?;
        if len > *max_len || offset > 0 && (id, len) != (self.id, self.len) {
            return Err(CallError::Refused(Reason::Oversize.into()));
        }
        (self.id, self.len) = (id, len);
        let remaining_len = usize::try_from(len - offset).unwrap_or(usize::MAX);
        let len = timeout_at(self.deadline, receiver.receive_len(remaining_len)).await??;
        // Short parts would let the sender postpone the deadline at no cost.
        if len < remaining_len.clamp(1, Update::PART_LEN) {
            return Err(CallError::Refused(Reason::NotFound.into()));
        }
        self.receive_chunks(receiver).await
    }

    /// Release 0.4.0 sends an update as one message, and ends that after 15 s.
    async fn fetch_whole(&mut self) -> Result<(), CallError> {
        let (position, hash) = self.query.head;
        let mut receiver = self.send_request(Request::GetUpdate(position, hash)).await?;
        let max_len = self.query.max_len.min(MAX_REPLY_LEN as u64) as usize;
        self.len = timeout_at(self.deadline, receiver.receive_len(max_len)).await?? as u64;
        self.receive_chunks(receiver).await
    }

    async fn send_request(&self, request: Request) -> Result<ReceiveHalf, CallError> {
        let ScheduleFetcher { endpoint, class, .. } = self.query.fetcher;
        let replies = start_call::<QueryLedger>(endpoint, self.peer, *class, &request);
        Ok(timeout_at(self.deadline, replies).await??.into_receiver())
    }

    async fn receive_chunks(&mut self, mut receiver: ReceiveHalf) -> Result<(), CallError> {
        self.progress.total_len.store(self.len, Relaxed);
        while receiver.get_remaining_len() > 0 {
            let len = receiver.get_remaining_len().min(CHUNK_LEN);
            let chunk = timeout_at(self.deadline, receiver.read_exact(len)).await??;
            self.bytes.extend_from_slice(&chunk);
            self.progress.received_len.store(self.bytes.len() as u64, Relaxed);
            if self.bytes.len() >= Update::PART_LEN
                && self.len > MAX_REQUEST_LEN as u64
                && self.len > self.query.plausible_len.clone().await
            {
                return Err(CallError::Refused(Reason::Oversize.into()));
            }
            self.deadline = Instant::now() + SILENCE_TIMEOUT;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_admits_any_state_of_correct_validators_and_follows_no_liar() {
        const LEN: u64 = 10 << 30;
        let select = |lens: &[u64]| {
            select_max_len(&Parameters::new(6, std::time::Duration::ZERO), lens.to_vec())
        };
        let expected = 2 * LEN + MAX_REQUEST_LEN as u64;
        assert_eq!(select(&[0, LEN, LEN, 0, LEN]), expected);
        assert_eq!(select(&[u64::MAX, LEN, LEN, u64::MAX, LEN]), expected);
        assert_eq!(select(&[LEN, u64::MAX]), expected);
        assert_eq!(select(&[u64::MAX]), MAX_REPLY_LEN as u64);
        assert_eq!(select(&[]), MAX_REPLY_LEN as u64);
    }
}
