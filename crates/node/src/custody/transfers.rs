//! What handover and repair share: the download rate, and the shards in progress.

use std::{collections::BTreeSet, time::Duration};

use coreguard_coding::Shard;
use coreguard_network::get_transfer_time;
use coreguard_protocol::{Reason, VerifiedGuarantee, messages::ListPosition};
use coreguard_runtime::{Pool, RateLimiter, run_blocking};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use super::{
    Arrival, Origin, Synchronizer,
    divergence::Divergences,
    record::decode_guarantee,
    throughput::{Amount, Throughput},
};
use crate::{limits::PeerTurns, request::RequestError};

#[derive(Default)]
pub struct Transfers {
    /// The shards that are being downloaded.
    pub(super) claims: Claims,
    /// Enforces `repair_requests_per_slot`.
    pub(super) requests: Pacer,
    /// A pull reserves memory that imports share, and its announcer may never answer.
    pub(super) pulls: PeerTurns,
    /// Held during a round of `admission`.
    pub(super) round_lock: tokio::sync::Mutex<()>,
    pub(super) divergences: Mutex<Divergences>,
    /// Enforces `repair_mbit`.
    bandwidth: Pacer,
    pub(super) throughput: Mutex<Throughput>,
}

impl Transfers {
    /// Returns the length of all shards and proofs that handover and repair have stored.
    pub fn get_restored_bytes(&self) -> u64 {
        self.throughput.lock().restored.len
    }
}

/// Starts operations in order of arrival, each when the cost of the earlier ones has elapsed.
#[derive(Default)]
pub struct Pacer(Mutex<RateLimiter>);

impl Pacer {
    pub async fn wait_for_turn(&self, cost: Duration) {
        let start = self.0.lock().reserve(Instant::now(), cost);
        sleep_until(start).await;
    }
}

#[derive(Default)]
pub struct Claims(Mutex<BTreeSet<ListPosition>>);

/// Holds one position of [`Claims`] until it is dropped.
pub struct Claim<'a>(&'a Claims, ListPosition);

impl Claims {
    pub fn try_claim(&self, position: ListPosition) -> Option<Claim<'_>> {
        let is_new = self.0.lock().insert(position);
        is_new.then(|| Claim(self, position))
    }
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1);
    }
}

/// What the store has at one position.
pub enum Lookup {
    Held,
    ShardMissing(VerifiedGuarantee),
    /// The record's head is damaged.
    GuaranteeMissing,
}

impl Synchronizer {
    pub(super) async fn look_up(
        &self,
        positions: Vec<ListPosition>,
    ) -> Result<Vec<Lookup>, RequestError> {
        let own_index = self.chain.get_own_index().ok_or(Reason::NotAssigned)?;
        let (catalog, chain) = (self.custody.catalog.clone(), self.chain.clone());
        let look_up = move |position| {
            let Some(record) = catalog.find_at(position)? else {
                return Ok(Lookup::GuaranteeMissing);
            };
            let shard_index = chain.parameters().get_shard_index(record.entry.core, own_index);
            if record.shard_index() == Some(shard_index) {
                return Ok(Lookup::Held);
            }
            decode_guarantee(&record).map(Lookup::ShardMissing)
        };
        let job = move || positions.into_iter().map(look_up).collect::<Result<Vec<_>, _>>();
        let lookups = run_blocking(Pool::Short, job).await?;
        let mut throughput = self.transfers.throughput.lock();
        for lookup in &lookups {
            if let Lookup::ShardMissing(guarantee) = lookup {
                let commitment = guarantee.get_commitment(self.chain.parameters());
                throughput.record_missing(commitment.get_shard_len());
            }
        }
        Ok(lookups)
    }

    /// Runs `download` once `repair_mbit` allows `expected_len` more bytes. What counts against
    /// the rate in the end is the length of the shards that it returns.
    pub(super) async fn download_paced<E>(
        &self,
        expected_len: usize,
        download: impl Future<Output = Result<Vec<(VerifiedGuarantee, Shard)>, E>>,
    ) -> Result<Vec<(VerifiedGuarantee, Shard)>, E> {
        self.wait_for_bandwidth(expected_len).await;
        let result = download.await;
        let [old_cost, new_cost] = [expected_len, result.as_deref().map_or(0, get_total_len)]
            .map(|len| get_transfer_time(len, self.settings.repair_mbit.get()));
        let (now, mut limiter) = (Instant::now(), self.transfers.bandwidth.0.lock());
        limiter.reserve(now, new_cost);
        limiter.refund(now, old_cost);
        result
    }

    pub(super) async fn wait_for_bandwidth(&self, len: usize) {
        let cost = get_transfer_time(len, self.settings.repair_mbit.get());
        self.transfers.bandwidth.wait_for_turn(cost).await;
    }

    /// Stores the valid ones of `shards`, and returns the first reason for which one was refused.
    pub(super) async fn store_shards(
        &self,
        shards: Vec<(VerifiedGuarantee, Shard)>,
    ) -> Result<(), RequestError> {
        let amount =
            Amount { shard_count: shards.len() as u64, len: get_total_len(&shards) as u64 };
        let arrivals =
            shards.into_iter().map(|(guarantee, shard)| Arrival::new(guarantee, Some(shard)));
        // Their guarantees are stored already.
        let outcomes = self.custody.ingest.store_all(Origin::Admitted, arrivals.collect()).await?;
        self.refresh_inventory().await?;
        outcomes.into_iter().try_for_each(|outcome| outcome.map(drop))?;
        self.transfers.throughput.lock().record_commit(Instant::now(), amount);
        Ok(())
    }
}

pub fn get_total_len(shards: &[(VerifiedGuarantee, Shard)]) -> usize {
    let get_len = |shard: &Shard| {
        shard.bundle_shard.len() + shard.segment_shards.len() + shard.justification.len()
    };
    shards.iter().map(|(_, shard)| get_len(shard)).sum()
}
