//! Sends shards before their guarantee exists (CE 241), while the uplink would be idle.
//!
//! Bundle shards do not depend on refine, and segment shards exist long before their hashes. The
//! push that follows the guarantee completes the same stream with a few hundred bytes.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    future::pending,
};

use bytes::{Buf, Bytes};
use coreguard_coding::{BundleShards, EncodedPackage, SegmentShards};
use coreguard_network::{Stream, TrafficClass, get_transfer_time};
use coreguard_protocol::{
    ChainView, PeerDetails, Public, ValIndex, codec,
    messages::{
        EarlyShardHeader, MAX_GUARANTEE_LEN, MAX_JUSTIFICATION_LEN, MAX_SMALL_MESSAGE_LEN, kind,
    },
};
use futures::FutureExt;
use tokio::time::{sleep, timeout};

use super::{
    Distributor, GroupView, Presence, ScatterTask,
    plan::get_required_count,
    targets::{Duty, Target},
};
use crate::{
    limits::Urgency,
    timing::{MIN_TAKEOVER_DELAY, TAKEOVER_BATCH_DURATION, UPLINK_POLL_INTERVAL},
};

/// Fewer bytes take less time on the wire than their extra message takes on the CPUs.
const MIN_EARLY_LEN: usize = 8 << 10;
/// Shorter messages take as much CPU time from refine as they save on the wire, and lengthen the
/// tail. See `journal/early-scatter.md`.
const MIN_EARLY_LEN_BESIDE_REFINE: usize = 512 << 10;

/// The shards that exist at one point of a report's computation.
pub enum EarlyShards<'a> {
    DuringRefine { bundle_shards: &'a BundleShards, has_spare_cpu: bool },
    AfterRefine(&'a BundleShards, &'a SegmentShards),
}

/// The pushes of one package that have begun. Dropping it makes the assurers discard their bytes.
#[derive(Default)]
pub struct EarlyPushes {
    /// By the assurer's key, since its index may change hands before the guarantee exists.
    pushes: BTreeMap<Public, EarlyPush>,
}

pub struct EarlyPush {
    validator: ValIndex,
    pub stream: Stream,
    /// How many of a `Shard`'s messages the stream has carried.
    pub part_count: usize,
}

impl EarlyPushes {
    /// Makes each target with an early push one of this guarantor's own, to be completed at once.
    pub fn claim_targets(&self, targets: &mut [Target]) {
        let validators: BTreeSet<_> = self.pushes.values().map(|push| push.validator).collect();
        for target in targets.iter_mut() {
            if validators.contains(&target.validators.start) {
                target.duty = Duty::Own;
            }
        }
        targets.sort_by_key(|target| target.duty);
    }

    pub fn is_empty(&self) -> bool {
        self.pushes.is_empty()
    }

    pub fn contains(&self, assurer: &PeerDetails) -> bool {
        self.pushes.contains_key(&assurer.id.0)
    }

    /// Removes a push in order to complete it.
    pub fn remove(&mut self, assurer: &PeerDetails) -> Option<EarlyPush> {
        let mut push = self.pushes.remove(&assurer.id.0)?;
        push.stream.set_dormant(false);
        Some(push)
    }
}

impl Distributor {
    /// Queues the rows that `task.early_pushes` still lacks, for this guarantor's own third.
    /// Any failure only means that the assurer gets its whole shard later.
    pub fn send_early<G>(&self, task: &mut ScatterTask<'_, G>, shards: EarlyShards<'_>) {
        let parameters = self.chain.parameters();
        let Some([bundle_shard_len, segment_shards_len]) = task.header.get_part_lens(parameters)
        else {
            return;
        };
        let (bundle_shards, segment_shards, is_worthwhile) = match shards {
            EarlyShards::DuringRefine { bundle_shards, has_spare_cpu } => {
                let min_len =
                    if has_spare_cpu { MIN_EARLY_LEN } else { MIN_EARLY_LEN_BESIDE_REFINE };
                (bundle_shards, None, bundle_shard_len >= min_len)
            }
            EarlyShards::AfterRefine(bundle_shards, segment_shards) => (
                bundle_shards,
                Some(segment_shards),
                bundle_shard_len + segment_shards_len >= MIN_EARLY_LEN,
            ),
        };
        if !is_worthwhile || task.collector.borrow().has_quorum() {
            return;
        }
        let targets = self.list_targets(task, None);
        for target in targets.iter().filter(|target| target.duty == Duty::Own) {
            self.queue_rows(task, target.validators.start, |index| {
                [bundle_shards.get_row(index), segment_shards.and_then(|rows| rows.get_row(index))]
            });
        }
    }

    /// Sends shards of the other thirds while this guarantor has signed and has no guarantee, so
    /// that a late second signer need not transfer its own before the quorum. It uses only an idle
    /// uplink, and charges the retry budget, since the owners will send the same shards.
    /// See `journal/waiting-signer.md`.
    pub async fn take_over_early<G: GroupView>(
        &self,
        task: &mut ScatterTask<'_, G>,
        shards: &EncodedPackage,
    ) -> Infallible {
        let (parameters, timing) = (self.chain.parameters(), &self.chain.timing);
        let [bundle_shard_len, segment_shards_len] =
            task.header.get_part_lens(parameters).unwrap_or_default();
        let shard_len = bundle_shard_len + segment_shards_len;
        // With long bundle shards, a late signer has sent half of its bytes during its refine.
        if shard_len < MIN_EARLY_LEN || bundle_shard_len >= MIN_EARLY_LEN_BESIDE_REFINE {
            return pending().await;
        }
        let third_count = usize::from(parameters.validator_count / 3);
        let shard_time = get_transfer_time(shard_len, self.link_mbit);
        // The own third is leaving meanwhile, and a timely second signer makes any takeover a duplicate.
        sleep(MIN_TAKEOVER_DELAY.max(shard_time * third_count as u32 / 2)).await;

        let targets = self.list_targets(task, None);
        let is_absent = |owner| task.group_view.borrow().get_presence(owner) == Presence::Absent;
        let own_count = targets.partition_point(|target| target.duty == Duty::Own);
        // The shards of an absent owner are no duplicates.
        let absent_owner = task.group.into_iter().find(|&owner| is_absent(owner));
        let validators: Vec<_> = (targets.iter())
            .filter(|target| target.duty != Duty::Own)
            .filter(|target| absent_owner.is_none_or(|owner| target.owner == owner))
            .map(|target| target.validators.start)
            // A late guarantor needs its downlink for the bundle.
            .filter(|validator| !task.group.contains(validator))
            .take(get_required_count(parameters).saturating_sub(own_count))
            .collect();
        let batch_len = (TAKEOVER_BATCH_DURATION.div_duration_f64(shard_time) as usize).max(1);
        let take_over = async {
            for batch in validators.chunks(batch_len) {
                while self.endpoint.has_queued_data() {
                    sleep(UPLINK_POLL_INTERVAL).await;
                }
                if !self.load.try_retry(batch.len(), Urgency::Deferrable) {
                    break;
                }
                for &validator in batch {
                    self.queue_rows(task, validator, |index| {
                        let Some(shard) = shards.get_shard(index) else { return [None, None] };
                        [Some(shard.bundle_shard), Some(shard.segment_shards)]
                    });
                }
                sleep((shard_time * batch.len() as u32).saturating_sub(UPLINK_POLL_INTERVAL)).await;
            }
            pending::<()>().await
        };
        let _ = timeout(timing.early_shard_timeout, take_over).await;
        // The assurers have dropped these bytes, so completing the pushes would repeat them.
        task.early_pushes.pushes.retain(|_, push| !validators.contains(&push.validator));
        pending().await
    }

    /// Queues those of `get_rows(shard_index)` that the push to `validator` has not carried.
    fn queue_rows<G>(
        &self,
        task: &mut ScatterTask<'_, G>,
        validator: ValIndex,
        get_rows: impl FnOnce(u16) -> [Option<Bytes>; 2],
    ) {
        if validator == task.own_index || task.collector.borrow().contains(validator) {
            return;
        }
        let Some(holders) = self.chain.get_epoch_at(self.chain.get_current_slot()) else { return };
        let assurer = holders.get_validator(validator).to_peer();
        let push = task.early_pushes.pushes.remove(&assurer.id.0);
        let Some(mut push) = push.or_else(|| self.begin_push(&assurer, validator, &task.header))
        else {
            return;
        };
        let mut rows =
            get_rows(self.chain.parameters().get_shard_index(task.header.core, validator));
        if let [Some(bundle_shard), Some(segment_shards)] = &mut rows {
            self.omit_overlap(&assurer, bundle_shard, segment_shards);
        }
        let unsent_rows: Vec<_> = rows.into_iter().flatten().skip(push.part_count).collect();
        push.part_count += unsent_rows.len();
        // A send queues all its data when it is first polled.
        push.stream.send_all(unsent_rows).now_or_never();
        task.early_pushes.pushes.insert(assurer.id.0, push);
    }

    /// Removes the start of `segment_shards` that repeats `bundle_shard`, if `assurer` can restore it.
    pub(super) fn omit_overlap(
        &self,
        assurer: &PeerDetails,
        bundle_shard: &[u8],
        segment_shards: &mut Bytes,
    ) {
        let len = self.chain.parameters().code().measure_overlap(bundle_shard, segment_shards);
        if len > 0 && self.endpoint.is_current_release(&assurer.id) {
            segment_shards.advance(len);
        }
    }

    /// Returns `None` unless `assurer` is connected.
    fn begin_push(
        &self,
        assurer: &PeerDetails,
        validator: ValIndex,
        header: &EarlyShardHeader,
    ) -> Option<EarlyPush> {
        let part_lens = header.get_part_lens(self.chain.parameters())?;
        let len = part_lens.iter().sum::<usize>()
            + MAX_SMALL_MESSAGE_LEN
            + MAX_JUSTIFICATION_LEN
            + MAX_GUARANTEE_LEN;
        let open =
            self.endpoint.open_short(assurer, kind::PUSH_SHARD_EARLY, TrafficClass::Shards, len);
        let mut stream = open.now_or_never()?.ok()?;
        stream.set_dormant(true);
        stream.send(codec::encode(header)).now_or_never()?.ok()?;
        Some(EarlyPush { validator, stream, part_count: 0 })
    }
}
