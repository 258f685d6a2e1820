//! Sends shards before their guarantee exists (CE 241), while the uplink would be idle.
//!
//! Bundle shards do not depend on refine, and segment shards exist long before their hashes. The
//! push that follows the guarantee completes the same stream with a few hundred bytes.

use std::collections::BTreeMap;

use bytes::Bytes;
use coreguard_coding::{BundleShards, SegmentShards};
use coreguard_network::{Stream, TrafficClass};
use coreguard_protocol::{
    ChainView, PeerDetails, Public, codec,
    messages::{EarlyShardHeader, kind},
};
use futures::FutureExt;

use super::{Distributor, GroupView, ScatterTask, targets::list_targets};

/// A shorter shard takes less time on the wire than its two extra messages take on the CPUs.
const MIN_EARLY_SHARD_LEN: usize = 8 << 10;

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
    /// Queues the rows that `task.early_pushes` still lacks, for the assurers that this guarantor
    /// serves first. Any failure only means that the assurer gets its whole shard later.
    pub fn send_early(
        &self,
        task: &mut ScatterTask<'_, impl GroupView>,
        bundle_shards: &BundleShards,
        segment_shards: Option<&SegmentShards>,
    ) {
        let parameters = self.chain.parameters();
        let shard_len: usize = task.package.get_part_lens(parameters).into_iter().flatten().sum();
        if shard_len < MIN_EARLY_SHARD_LEN || task.collector.borrow().has_quorum() {
            return;
        }
        let Some(holders) = self.chain.get_epoch_at(self.chain.get_current_slot()) else { return };
        let age_ms = task.admission_instant.elapsed().as_millis().try_into().unwrap_or(u16::MAX);
        let header = codec::encode(&EarlyShardHeader { package: task.package, age_ms });
        for target in list_targets(parameters, task.package.core, task.group, task.own_index, None)
        {
            let validator = target.validators.start;
            if validator == task.own_index
                || !target.is_assigned(task.group_view.borrow().get_presence(target.owner))
            {
                continue;
            }
            let assurer = holders.get_validator(validator).to_peer();
            let push = task.early_pushes.pushes.remove(&assurer.id.0);
            let Some(mut push) = push.or_else(|| self.begin_push(&assurer, header.clone())) else {
                continue;
            };
            let index = parameters.get_shard_index(task.package.core, validator);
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
