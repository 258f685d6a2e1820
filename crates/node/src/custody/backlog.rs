//! All that `repair` knows of custody: which reports may be repaired, and which shards are taken.
//!
//! A report may be repaired once its guarantee is stored, unless the ledger has decided against it.

mod order;

use std::{future::ready, sync::Arc};

use coreguard_coding::Shard;
use coreguard_network::TrafficClass;
use coreguard_protocol::{
    PeerDetails, Reason, Slot, VerifiedGuarantee,
    messages::{ListPosition, RepairTarget, ShardParts},
};
use coreguard_runtime::{Pool, get_approximate_deadline, run_blocking};
use futures::{Stream, StreamExt, stream};
use tokio::time::{Instant, timeout_at};

use self::order::Pass;
pub(super) use self::order::Survey;
use super::{
    Bandwidth, Synchronizer, record::decode_guarantee, recoverability::Verdict, transfers::Lookup,
};
use crate::request::RequestError;

/// Shards that are still missing are tried again this often, once no new one is left.
const ROUNDS_PER_SLOT: u32 = 2;
/// The searches for damaged guarantees.
const CONCURRENT_SEARCH_COUNT: usize = 16;

/// A shard that this validator lacks and may take.
pub struct MissingShard {
    pub guarantee: VerifiedGuarantee,
    /// Otherwise rebuilding it has failed, and only earlier holders of the index are asked.
    pub may_rebuild: bool,
    /// Whether it may have enough holders despite such a failure, by a poll or by the ledger.
    pub is_recoverable: bool,
}

/// Why no source has supplied a shard.
#[derive(Clone, Copy)]
pub enum RepairFailure {
    Unavailable,
    /// This validator has decoded verified shards that are not one encoding.
    InvalidEncoding,
}

pub struct Backlog(pub Arc<Synchronizer>);

impl Backlog {
    /// Yields the positions of the missing shards, by fewest holders and then newest first. A list has
    /// whole slots, and ends once it has `get_min_len()` positions. When none is left, it yields those
    /// that are still missing again.
    pub fn follow_missing(
        &self,
        get_min_len: impl Fn() -> usize + Copy + Send + Sync,
    ) -> impl Stream<Item = Vec<ListPosition>> + Send {
        let synchronizer = &*self.0;
        let rounds = stream::unfold(None, move |refill_time| async move {
            let inventory = &synchronizer.inventory;
            match refill_time {
                Some(time) => _ = timeout_at(time, inventory.slot_queued.notified()).await,
                None => synchronizer.wait_for_inventory().await,
            }
            let refill_time = refill_time.filter(|&time| Instant::now() < time).or_else(|| {
                inventory.refill();
                Some(get_approximate_deadline(synchronizer.chain.timing.slot / ROUNDS_PER_SLOT))
            });
            let take_slots = move |pass| Pass::take_slots(pass, get_min_len());
            Some((stream::unfold(Pass::new(synchronizer), take_slots), refill_time))
        });
        rounds.flatten()
    }

    /// Yields the positions of the missing shards whose assurance a client has asked for.
    pub fn follow_awaited(&self, max_len: usize) -> impl Stream<Item = Vec<ListPosition>> + Send {
        let synchronizer = &*self.0;
        stream::repeat(()).then(move |()| synchronizer.custody.awaited_shards.take(max_len))
    }

    /// Returns those of `positions` whose shard is missing and worth asking for. After a local error
    /// it returns none, and they are yielded again.
    pub async fn look_up(&self, mut positions: Vec<ListPosition>) -> Vec<MissingShard> {
        let (synchronizer, verdicts) = (&*self.0, &self.0.inventory.verdicts);
        let copied_end = self.get_copied_end();
        positions.retain(|&position| {
            let verdicts = verdicts.lock();
            let may_copy = position.anchor_slot < copied_end
                && !verdicts.get(position).is_some_and(Verdict::rules_out_handover);
            may_copy || verdicts.may_rebuild(position)
        });
        if positions.is_empty() || !synchronizer.can_store_shards() {
            return Vec::new();
        }
        let lookups = synchronizer.look_up(positions.clone()).await.unwrap_or_default();
        let find_shard = |(position, lookup)| async move {
            let (may_rebuild, verdict) = {
                let verdicts = verdicts.lock();
                (verdicts.may_rebuild(position), verdicts.get(position))
            };
            let guarantee = match lookup {
                Lookup::ShardMissing(guarantee) => guarantee,
                Lookup::GuaranteeMissing if may_rebuild => self.search_guarantee(position).await?,
                Lookup::GuaranteeMissing | Lookup::Held => return None,
            };
            let is_recoverable = matches!(verdict, Some(Verdict::Recoverable | Verdict::Pending));
            Some(MissingShard { guarantee, may_rebuild, is_recoverable })
        };
        let shards = Vec::from_iter(positions.into_iter().zip(lookups).map(find_shard));
        stream::iter(shards).buffered(CONCURRENT_SEARCH_COUNT).filter_map(ready).collect().await
    }

    async fn search_guarantee(&self, position: ListPosition) -> Option<VerifiedGuarantee> {
        self.0.load.pace_background(1).await;
        let guarantee = self.0.search_guarantee(position).await.ok()?;
        if guarantee.is_none() {
            self.record_failure(position, RepairFailure::Unavailable);
        }
        guarantee
    }

    /// Returns the earlier holders of this validator's index, newest first, each with the first anchor
    /// slot that it is not asked for.
    pub fn list_predecessors(&self) -> Vec<(PeerDetails, Slot)> {
        let tenures = self.0.list_storing_predecessors();
        tenures
            .iter()
            .map(|tenure| (tenure.holder.to_peer(), self.0.get_handover_end(tenure)))
            .collect()
    }

    /// Returns the first anchor slot that no predecessor is asked for.
    pub fn get_copied_end(&self) -> Slot {
        self.list_predecessors().into_iter().map(|(_, end)| end).max().unwrap_or(0)
    }

    /// Verifies and stores `shards`, and returns whether each is false. One that is refused for another
    /// reason stays missing, and is yielded again.
    pub async fn store_shards(&self, shards: Vec<(VerifiedGuarantee, Shard)>) -> Vec<bool> {
        let results = self.0.store_shards(shards).await.into_iter();
        results
            .map(|result| result.is_err_and(|error| error.0.reason == Reason::BadShard))
            .collect()
    }

    /// Asks the signers of `guarantee` for the shard, and returns false if none supplies it.
    pub async fn copy_from_signers(&self, guarantee: &VerifiedGuarantee) -> bool {
        self.0.load.pace_background(1).await;
        self.0.copy_shard(guarantee, TrafficClass::Background).await
    }

    /// Delays or ends the attempts to rebuild the shard at `position`.
    pub fn record_failure(&self, position: ListPosition, failure: RepairFailure) {
        let verdict = match failure {
            RepairFailure::Unavailable => Verdict::Undecided,
            RepairFailure::InvalidEncoding => Verdict::InvalidEncoding,
        };
        self.0.inventory.verdicts.lock().insert(position, verdict, self.0.chain.timing.slot);
    }

    /// Returns this validator's shards of `positions`, as CE 231 does.
    pub async fn read_shards(
        &self,
        positions: Vec<ListPosition>,
    ) -> Result<Vec<Option<ShardParts>>, RequestError> {
        let catalog = self.0.custody.catalog.clone();
        let read = move || positions.into_iter().map(|each| catalog.read_shard_at(each)).collect();
        run_blocking(Pool::Background, read).await
    }

    /// Returns the `targets` that no stored guarantee contradicts, in their order.
    pub async fn select_possible(&self, mut targets: Vec<RepairTarget>) -> Vec<RepairTarget> {
        if targets.is_empty() {
            return targets;
        }
        let catalog = self.0.custody.catalog.clone();
        let select = move || {
            targets.retain(|target| {
                let record = catalog.find_at(target.position).ok().flatten();
                let guarantee = record.and_then(|record| decode_guarantee(&record).ok());
                guarantee.is_none_or(|guarantee| RepairTarget::from(&guarantee) == *target)
            });
            targets
        };
        run_blocking(Pool::Background, select).await
    }

    pub fn get_bandwidth(&self) -> &Bandwidth {
        &self.0.bandwidth
    }
}
