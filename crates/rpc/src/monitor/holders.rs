//! Finds the fewest holders of a package, and the network's backlog of missing shards.

use std::ops::Range;

use coreguard_node::{Node, Status};
use coreguard_protocol::{
    ChainView, PeerDetails, Slot,
    messages::{RepairBacklog, RepairStatus, list_weakest_slots},
};
use coreguard_request::methods::CheckShards;

use super::status_poll::query_peers;

/// The state of repair at the validators that have answered a survey.
#[derive(Clone, Copy)]
pub struct NetworkRepair {
    pub checked_slot: Slot,
    /// `None` if this validator stores no package, or cannot read its index.
    pub fewest_holders: Option<usize>,
    pub backlog: RepairBacklog,
}

impl NetworkRepair {
    /// Counts holders in the slots in which most of `peers` are incomplete. No status names the slot
    /// of an unrecoverable shard, so if one `has_unrecoverable_shards`, it also samples the oldest.
    pub async fn measure(
        node: &Node,
        status: &Status,
        peers: Vec<(PeerDetails, RepairStatus)>,
        has_unrecoverable_shards: bool,
    ) -> Self {
        let (peers, mut statuses): (Vec<_>, Vec<_>) = peers.into_iter().unzip();
        statuses.extend(status.validator_index.map(|_| status.repair.clone()));
        let mut ranges = list_weakest_slots(&statuses);
        ranges.extend(has_unrecoverable_shards.then_some(0..status.slot));
        let fewest_holders = count_fewest_holders(node, status, peers, ranges).await;
        Self { checked_slot: status.slot, fewest_holders, backlog: RepairBacklog::new(&statuses) }
    }
}

/// Outside `ranges`, all of `peers` and this validator hold every package.
async fn count_fewest_holders(
    node: &Node,
    status: &Status,
    peers: Vec<PeerDetails>,
    ranges: Vec<Range<Slot>>,
) -> Option<usize> {
    let (parameters, is_assurer) = (node.schedule().parameters(), status.validator_index.is_some());
    let answer_count = peers.len() + usize::from(is_assurer);
    // A peer whose clock is ahead may have deleted the oldest slot.
    let oldest_anchor = parameters.get_oldest_retained_anchor(status.slot.saturating_add(1));
    let mut pages = Vec::new();
    for slots in ranges.into_iter().filter(|slots| slots.end > oldest_anchor) {
        pages.push(
            node.list_stored_positions(slots.start.max(oldest_anchor)..slots.end).await.ok()?,
        );
    }
    let positions = &parameters.select_checked_positions(pages);
    if positions.is_empty() {
        return (status.store.record_count > 0).then_some(answer_count);
    }
    let check = |peer| async move { node.call_peer::<CheckShards>(&peer, positions).await };
    let mut answers = query_peers(peers, check).await;
    if is_assurer {
        answers.push(node.check_shards(positions.clone()).await.ok()?);
    }
    let counts = positions.iter().enumerate().filter_map(|(index, position)| {
        let count = answers.iter().filter(|is_held| is_held.get(index) == Some(&true)).count();
        // A recent package may be uncertified, or still on its way to its holders.
        let is_decided = status.slot >= parameters.get_decided_slot(position.anchor_slot);
        (count >= parameters.quorum() || is_decided).then_some(count)
    });
    Some(counts.fold(answer_count, usize::min))
}
