//! Looks missing shards up, and stores those that arrive other than by a push.

use std::collections::BTreeSet;

use coreguard_coding::Shard;
use coreguard_network::TrafficClass;
use coreguard_protocol::{Reason, Slot, VerifiedGuarantee, messages::ListPosition};
use coreguard_recovery::{FetchOptions, Source};
use coreguard_runtime::{Pool, run_blocking};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{
    Arrival, Origin, Synchronizer,
    backlog::Survey,
    record::decode_guarantee,
    throughput::{Amount, Throughput},
};
use crate::{limits::PerPeerMutex, request::RequestError, timing::REPAIR_TIMEOUT};

#[derive(Default)]
pub struct Transfers {
    /// The shards that are being copied from their signers.
    claims: Claims,
    /// A pull reserves memory that imports share, and its announcer may never answer.
    pub(super) pulls: PerPeerMutex,
    pub(super) throughput: Mutex<Throughput>,
    /// Repair skips these anchor slots while their guarantees are copied, so that it requests each whole.
    pub(super) deferred_slots: Mutex<BTreeSet<Slot>>,
    pub(super) survey: Mutex<Survey>,
}

impl Transfers {
    /// Returns the length of all shards and proofs that repair has stored.
    pub fn get_restored_bytes(&self) -> u64 {
        self.throughput.lock().restored.len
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
        run_blocking(Pool::Short, job).await
    }

    /// Copies the shard of `guarantee` from a signer's cache or another holder of this index, unless it
    /// is held or being copied. Returns false if they do not supply it.
    pub(super) async fn copy_shard(
        &self,
        guarantee: &VerifiedGuarantee,
        class: TrafficClass,
    ) -> bool {
        let position = ListPosition::from(guarantee);
        let Some(_claim) = self.transfers.claims.try_claim(position) else { return true };
        let lookups = self.look_up(vec![position]).await.unwrap_or_default();
        let (Some(own_index), [Lookup::ShardMissing(_) | Lookup::GuaranteeMissing]) =
            (self.chain.get_own_index(), &lookups[..])
        else {
            return true;
        };
        let index = self.chain.parameters().get_shard_index(guarantee.core(), own_index);
        let options = FetchOptions { source: Source::Any, class, timeout: REPAIR_TIMEOUT };
        let Ok(shard) = self.recovery.copy_shard(guarantee, index, options).await else {
            return false;
        };
        // After a local failure the shard is still missing, and is tried again.
        self.store_shards(vec![(guarantee.clone(), shard)]).await;
        true
    }

    /// Stores the valid ones of `shards`, whose guarantees are stored already. Returns one result for each.
    pub(super) async fn store_shards(
        &self,
        shards: Vec<(VerifiedGuarantee, Shard)>,
    ) -> Vec<Result<(), RequestError>> {
        let lens = Vec::from_iter(shards.chunks(1).map(get_total_len));
        let arrivals =
            shards.into_iter().map(|(guarantee, shard)| Arrival::new(guarantee, Some(shard)));
        let results =
            match self.custody.ingest.store_all(Origin::Admitted, arrivals.collect()).await {
                Ok(outcomes) => {
                    Vec::from_iter(outcomes.into_iter().map(|outcome| outcome.map(drop)))
                }
                Err(reason) => vec![Err(reason.into()); lens.len()],
            };
        let mut amount = Amount::default();
        for (len, _) in lens.into_iter().zip(&results).filter(|(_, result)| result.is_ok()) {
            amount.add(Amount { shard_count: 1, len: len as u64 });
        }
        self.transfers.throughput.lock().record_commit(Instant::now(), amount);
        // After an error, the store's maintenance refreshes it.
        let _ = self.refresh_inventory().await;
        results
    }
}

pub fn get_total_len(shards: &[(VerifiedGuarantee, Shard)]) -> usize {
    let get_len = |shard: &Shard| {
        shard.bundle_shard.len() + shard.segment_shards.len() + shard.justification.len()
    };
    shards.iter().map(|(_, shard)| get_len(shard)).sum()
}
