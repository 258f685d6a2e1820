//! The validator's head of the ledger, for the metrics and the dashboard.

use coreguard_node::Status;
use coreguard_protocol::{ChainView, Slot};
use serde::Serialize;

use crate::backend::Backend;

#[derive(Clone, Copy, Serialize)]
pub struct LedgerHealth {
    /// Zero before the first block.
    pub height: u64,
    /// Before the first block, the time since this process started.
    pub age_ms: u64,
    /// A validator that is cut off from the others cannot tell that from a halt of the network.
    pub is_halted: bool,
    pub first_open_slot: Slot,
    pub first_retained_slot: Slot,
}

impl Backend {
    pub fn assess_ledger(&self, status: &Status) -> LedgerHealth {
        let (parameters, now) = (self.parameters(), self.node.get_clock().now());
        let mut head = status.ledger.head.unwrap_or_default();
        if head.height == 0 {
            head.time_ms = parameters.get_slot_start(self.monitor.start_slot).as_millis() as u64;
        }
        let epoch = self.node.schedule().get_latest_epoch(parameters.get_epoch_index(status.slot));
        LedgerHealth {
            height: head.height,
            age_ms: head.get_age(now).as_millis() as u64,
            is_halted: head.is_halted(now, epoch.roster().get_block_interval()),
            first_open_slot: head.closed_end,
            first_retained_slot: get_retained_start(status),
        }
    }
}

/// Returns the first anchor slot that has not expired. A halt stops expiry, so the clock cannot tell.
pub fn get_retained_start(status: &Status) -> Slot {
    status.ledger.head.map_or(0, |head| head.retained_start)
}
