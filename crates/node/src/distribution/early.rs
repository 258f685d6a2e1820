//! Sends shards before their guarantee exists (CE 241), while the uplink would be idle.
//!
//! Bundle shards do not depend on refine, and segment shards exist long before their hashes. The
//! push that follows the guarantee completes the same stream with a few hundred bytes.

use std::collections::BTreeMap;

use bytes::Bytes;
use coreguard_coding::{BundleShards, SegmentShards};
use coreguard_network::{Stream, TrafficClass};
use coreguard_protocol::{ChainView, PeerDetails, Public, codec, messages::kind};
use futures::FutureExt;

use super::{
    Distributor, ScatterTask,
    targets::{Duty, list_targets},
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
    pub stream: Stream,
    /// How many of a `Shard`'s messages the stream has carried.
    pub part_count: usize,
}

impl EarlyPushes {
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
        let Some(holders) = self.chain.get_epoch_at(self.chain.get_current_slot()) else { return };
        let header = codec::encode(&task.header);
        for target in list_targets(parameters, task.header.core, task.group, task.own_index, None) {
            let validator = target.validators.start;
            if validator == task.own_index
                || task.collector.borrow().contains(validator)
                || target.duty != Duty::Own
            {
                continue;
            }
            let assurer = holders.get_validator(validator).to_peer();
            let push = task.early_pushes.pushes.remove(&assurer.id.0);
            let Some(mut push) = push.or_else(|| self.begin_push(&assurer, header.clone())) else {
                continue;
            };
            let index = parameters.get_shard_index(task.header.core, validator);
            let rows = [
                bundle_shards.get_row(index),
                segment_shards.and_then(|shards| shards.get_row(index)),
            ];
            let unsent_rows: Vec<_> = rows.into_iter().flatten().skip(push.part_count).collect();
            push.part_count += unsent_rows.len();
            // A send queues all its data when it is first polled.
            push.stream.send_all(unsent_rows).now_or_never();
            task.early_pushes.pushes.insert(assurer.id.0, push);
        }
    }

    /// Returns `None` unless `assurer` is connected.
    fn begin_push(&self, assurer: &PeerDetails, header: Bytes) -> Option<EarlyPush> {
        let open = self.endpoint.open(assurer, kind::PUSH_SHARD_EARLY, TrafficClass::Shards);
        let mut stream = open.now_or_never()?.ok()?;
        stream.set_dormant(true);
        stream.send(header).now_or_never()?.ok()?;
        Some(EarlyPush { stream, part_count: 0 })
    }
}
