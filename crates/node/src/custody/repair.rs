//! Regains missing and damaged shards one by one, slowly enough to protect live traffic.
//!
//! A copy from a signer or an earlier holder costs one shard of bandwidth, so it is tried first.
//! Reconstruction costs R. The newest shards go first: they stay retained for the longest.

use std::{num::NonZero, sync::Arc, time::Duration};

use coreguard_coding::Shard;
use coreguard_network::TrafficClass;
use coreguard_protocol::{Slot, VerifiedGuarantee, messages::ListPosition};
use coreguard_recovery::{Error, FetchOptions, Source};
use coreguard_request::Fanout;
use futures::{FutureExt, Stream, StreamExt, future::join, stream};
use tokio::{
    sync::mpsc,
    time::{Instant, timeout_at},
};

use super::{
    Synchronizer,
    inventory::Queue,
    recoverability::Verdict,
    transfers::{Claim, Claims, Lookup, get_total_len},
};
use crate::timing::REPAIR_TIMEOUT;

const CONCURRENT_REPAIR_COUNT: usize = 4;
/// The default for all validators together. When a third of 1,023 repair at once, their requests
/// then stay below the number that live packages cause.
const NETWORK_REQUESTS_PER_SLOT: u32 = 49_152;
/// With its lookups and its share of a commit, a copy takes the CPU time of this many small requests.
const REQUESTS_PER_COPY: usize = 6;
const HOLDER_SAMPLE_SIZE: usize = 8;
/// A commit and the recount after it cost more than the copy of a small shard. So repaired shards wait
/// for each other, for `repair_commit_delay` or until they have this length.
const SUFFICIENT_COMMIT_LEN: usize = 256 << 10;

/// A verified shard that is not stored yet.
struct Download<'a> {
    shards: Vec<(VerifiedGuarantee, Shard)>,
    claim: Claim<'a>,
}

#[derive(Clone, Copy)]
enum Method {
    Copy(TrafficClass),
    Reconstruct,
}

impl Synchronizer {
    pub(super) async fn repair_shards(self: Arc<Self>) {
        self.wait_for_inventory().await;
        let (this, started) = (&*self, &Claims::default());
        let (sender, downloads) = mpsc::channel(1);
        let sender = &sender;
        let download = |(position, lookup)| async move {
            let Some(_claim) = started.try_claim(position) else { return };
            match this.download_shard(position, lookup).await {
                Ok(download) => drop(sender.send(download).await),
                Err(Some(verdict)) => this.inventory.verdicts.lock().insert(position, verdict),
                Err(None) => {}
            }
        };
        let downloader =
            this.follow_missing().for_each_concurrent(CONCURRENT_REPAIR_COUNT, download).boxed();
        join(downloader, this.store_downloads(downloads)).await;
    }

    async fn store_downloads(&self, mut downloads: mpsc::Receiver<Download<'_>>) {
        while let Some(Download { mut shards, claim }) = downloads.recv().await {
            let deadline = Instant::now() + self.chain.timing.repair_commit_delay;
            let mut claims = vec![claim];
            while get_total_len(&shards) < SUFFICIENT_COMMIT_LEN
                && let Ok(Some(download)) = timeout_at(deadline, downloads.recv()).await
            {
                shards.extend(download.shards);
                claims.push(download.claim);
            }
            // A shard that is not stored stays missing, and is tried again.
            let _ = self.store_shards(shards).await;
        }
    }

    /// Yields each shard that goes missing. Once none is left, it yields those that are still
    /// missing again, at most once per slot.
    fn follow_missing(&self) -> impl Stream<Item = (ListPosition, Lookup)> + Send {
        let rounds = stream::unfold(Instant::now(), move |mut refill_time| async move {
            let _ = timeout_at(refill_time, self.inventory.slot_queued.notified()).await;
            if Instant::now() >= refill_time {
                self.inventory.refill(Queue::Repair);
                refill_time = Instant::now() + self.chain.parameters().slot_duration();
            }
            Some((self.drain_missing(Queue::Repair, Slot::MAX), refill_time))
        });
        // Concurrent lookups would finish, and so reach the pacers, in any order.
        rounds.flatten().filter_map(move |position| async move {
            let verdict = self.inventory.verdicts.lock().get(position);
            verdict.is_none_or(|verdict| verdict == Verdict::Recoverable).then_some(())?;
            Some((position, self.look_up(vec![position]).await.ok()?.pop()?))
        })
    }

    /// Pulls the shard of a guarantee that a standard peer announced. It is live traffic, not repair.
    pub(super) async fn pull_announced_shard(&self, guarantee: VerifiedGuarantee) {
        if let Some(_claim) = self.claim_if_missing(ListPosition::from(&guarantee)).await
            && let Ok(shards) = self.fetch(&guarantee, Method::Copy(TrafficClass::Shards)).await
        {
            // After any failure the shard is missing, so repair takes over.
            let _ = self.store_shards(shards).await;
        }
    }

    /// Returns the time between two requests at `repair_requests_per_slot`.
    pub(super) fn get_request_interval(&self) -> Duration {
        let parameters = self.chain.parameters();
        let default = NETWORK_REQUESTS_PER_SLOT / u32::from(parameters.validator_count);
        parameters.slot_duration()
            / self.settings.repair_requests_per_slot.map_or(default, NonZero::get)
    }

    /// Stores one shard at once. Returns a verdict if peers could not supply it.
    pub(super) async fn repair(&self, position: ListPosition, lookup: Lookup) -> Option<Verdict> {
        match self.download_shard(position, lookup).await {
            Ok(Download { shards, claim: _claim }) => {
                let _ = self.store_shards(shards).await;
                None
            }
            Err(verdict) => verdict,
        }
    }

    /// Fails with a verdict if peers could not supply the shard. After any other failure it is tried
    /// again as before.
    async fn download_shard(
        &self,
        position: ListPosition,
        lookup: Lookup,
    ) -> Result<Download<'_>, Option<Verdict>> {
        let parameters = self.chain.parameters();
        // The claim is held only from a download to its commit, so that handover never waits for a pacer.
        drop(self.transfers.claims.try_claim(position).ok_or(None)?);
        self.load.pace_background(REQUESTS_PER_COPY).await;
        let guarantee = match lookup {
            Lookup::Held => return Err(None),
            Lookup::ShardMissing(guarantee) => guarantee,
            Lookup::GuaranteeMissing => {
                self.search_guarantee(position).await.or(Err(None))?.ok_or(Verdict::Undecided)?
            }
        };
        let shard_len = guarantee.get_commitment(parameters).get_shard_len();

        self.transfers.requests.wait_for_turn(self.get_request_interval()).await;
        let mut claim = None;
        let copy = self.download_paced(shard_len, async {
            claim = self.claim_if_missing(position).await;
            claim.as_ref().ok_or(Verdict::Undecided)?;
            self.fetch(&guarantee, Method::Copy(TrafficClass::Background)).await
        });
        let (copy, claim) = (copy.await, claim.ok_or(None)?);
        if let Ok(shards) = copy {
            return Ok(Download { shards, claim });
        }
        drop(claim);

        let is_polled = self.inventory.verdicts.lock().get(position) == Some(Verdict::Recoverable);
        if !is_polled && !self.sample_holders(position).await.ok_or(None)? {
            return Err(Some(Verdict::Undecided));
        }
        let shard_count = parameters.recovery_threshold();
        self.load.pace_background(shard_count).await;
        let request_time = self.get_request_interval() * shard_count as u32;
        self.transfers.requests.wait_for_turn(request_time).await;
        self.wait_for_bandwidth(shard_len * shard_count).await;
        let claim = self.claim_if_missing(position).await.ok_or(None)?;
        Ok(Download { shards: self.fetch(&guarantee, Method::Reconstruct).await?, claim })
    }

    async fn claim_if_missing(&self, position: ListPosition) -> Option<Claim<'_>> {
        let claim = self.transfers.claims.try_claim(position)?;
        let lookup = self.look_up(vec![position]).await.ok()?.pop()?;
        (!matches!(lookup, Lookup::Held)).then_some(claim)
    }

    async fn fetch(
        &self,
        guarantee: &VerifiedGuarantee,
        method: Method,
    ) -> Result<Vec<(VerifiedGuarantee, Shard)>, Verdict> {
        let own_index = self.chain.get_own_index().ok_or(Verdict::Undecided)?;
        let index = self.chain.parameters().get_shard_index(guarantee.core(), own_index);
        let to_options =
            |class| FetchOptions { source: Source::Any, class, timeout: REPAIR_TIMEOUT };
        let result = match method {
            Method::Copy(class) => {
                self.recovery.copy_shard(guarantee, index, to_options(class)).await
            }
            Method::Reconstruct => {
                let options = to_options(TrafficClass::Background);
                self.recovery.reconstruct_shard(guarantee, index, options).await
            }
        };
        match result {
            Ok(shard) => Ok(vec![(guarantee.clone(), shard)]),
            Err(Error::InvalidEncoding { .. }) => Err(Verdict::InvalidEncoding),
            Err(_) => Err(Verdict::Undecided),
        }
    }

    /// Returns whether a sample suggests that R validators hold a shard, or `None` without peers.
    async fn sample_holders(&self, position: ListPosition) -> Option<bool> {
        let (parameters, mut rng) = (self.chain.parameters(), self.chain.create_rng("holders"));
        let peers = Vec::from_iter(self.peers.sample(&mut rng).take(HOLDER_SAMPLE_SIZE));
        let required_count = (NonZero::new(peers.len())?.get() * parameters.recovery_threshold())
            .div_ceil(parameters.validator_count.into());
        let queries = peers.into_iter().map(|peer| async move {
            (self.check_shards(&peer, &[position]).await == Ok(vec![true])).then_some(())
        });
        Some(Fanout::all(queries).collect_answers(required_count).await.len() == required_count)
    }
}
