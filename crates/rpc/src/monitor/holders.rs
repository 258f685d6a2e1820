//! Finds the fewest holders of a package, and the network's backlog of missing shards.

use std::future::ready;

use coreguard_client::SamplingScope;
use coreguard_node::{Node, Status};
use coreguard_protocol::{
    ChainView, PeerDetails, Reason, Slot,
    messages::{FaultStatus, RepairBacklog, RepairStatus},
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
    /// `faults` has the answer of each validator with unrecoverable shards, this one included.
    pub async fn measure(
        node: &Node,
        status: &Status,
        peers: Vec<(PeerDetails, RepairStatus)>,
        faults: &[Option<FaultStatus>],
    ) -> Self {
        let (peers, mut statuses): (Vec<_>, Vec<_>) = peers.into_iter().unzip();
        statuses.extend(status.validator_index.map(|_| status.repair.clone()));
        let fewest_holders = count_fewest_holders(node, status, peers, &statuses, faults).await;
        Self { checked_slot: status.slot, fewest_holders, backlog: RepairBacklog::new(&statuses) }
    }
}

/// All of `peers` and this validator hold every package that `statuses` and `faults` do not cover.
async fn count_fewest_holders(
    node: &Node,
    status: &Status,
    peers: Vec<PeerDetails>,
    statuses: &[RepairStatus],
    faults: &[Option<FaultStatus>],
) -> Option<usize> {
    let (parameters, is_assurer) = (node.schedule().parameters(), status.validator_index.is_some());
    let epoch = node.schedule().get_latest_epoch(parameters.get_epoch_index(status.slot));
    let get_scope =
        || SamplingScope::new(parameters, &epoch, status.ledger.head, node.get_clock().now());
    let mut pages = Vec::new();
    for slots in get_scope().list_slots(statuses, faults) {
        pages.push(node.list_stored_positions(slots).await.ok()?);
    }
    let positions = &get_scope().select_positions(pages, faults);
    if positions.is_empty() {
        return (status.store.record_count > 0).then_some(statuses.len());
    }
    let check = |peer| async move { node.call_peer::<CheckShards>(&peer, positions).await };
    let mut answers = query_peers(peers, check).await;
    if is_assurer {
        answers.push(node.check_shards(positions.clone()).await.ok()?);
    }
    let count_holders =
        |index| answers.iter().filter(|is_held| is_held.get(index) == Some(&true)).count();
    let mut candidates =
        Vec::from_iter((0..positions.len()).map(count_holders).zip(positions.iter().copied()));
    candidates.sort_unstable();
    let scope = get_scope();
    for (count, position) in candidates {
        let decision = match node.find_decision(position).await {
            // A peer can name a position at which no report exists.
            Err(refusal) if refusal.reason == Reason::NotFound => continue,
            result => result.ok()?,
        };
        if scope.is_counted(position, count, answers.len(), ready(decision)).await {
            return Some(count);
        }
    }
    Some(statuses.len())
}
