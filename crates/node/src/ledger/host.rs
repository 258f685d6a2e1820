//! What the replica reads from this validator.

use std::{sync::Arc, time::Duration};

use coreguard_ledger::{Entry, Host, Origin};
use coreguard_protocol::{ChainView, EpochIndex, PeerId, Public, RecordList, ScheduleRecord};
use coreguard_runtime::sleep_approximately;

use super::Ledger;

/// A shorter step of the raw clock counts even if it exceeds a slot. Busy hosts stall for that long.
const MIN_JUMP: Duration = Duration::from_secs(2);

impl Ledger {
    /// Reads the raw clock so often that only a jump or a pause causes a long step.
    pub(super) async fn observe_raw_clock(self: Arc<Self>) {
        loop {
            self.get_raw_time();
            sleep_approximately(self.handles.peers.chain.timing.slot.max(MIN_JUMP) / 2).await;
        }
    }
}

impl Host for Ledger {
    fn get_monotonic_time(&self) -> Duration {
        self.handles.peers.chain.get_uptime()
    }

    /// A long step between two readings is a jump or a pause, and must not count as retention.
    fn get_raw_time(&self) -> Duration {
        let raw_time = self.handles.raw_clock.now();
        let (last_time, total) = &mut *self.observed_time.lock();
        let step = raw_time.saturating_sub(std::mem::replace(last_time, raw_time));
        if step <= self.handles.peers.chain.timing.slot.max(MIN_JUMP) {
            *total += step;
        }
        *total
    }

    /// A time that the network can still take back would settle slots that then occur again.
    fn get_network_time(&self) -> Option<Duration> {
        self.handles.peers.chain.agreement.get_irreversible_time()
    }

    fn get_origin(&self) -> Option<Origin> {
        let chain = &self.handles.peers.chain;
        let time = chain.agreement.get_last_confirmed_time()?;
        let slot = chain.parameters().get_slot(time);
        let epoch = chain.get_latest_epoch(chain.parameters().get_epoch_index(slot));
        let record = chain.schedule.find_record(epoch.index())?;
        let first_stored_anchor = self.handles.custody.catalog.get_first_stored_anchor();
        // Replaced validators on empty disks know only their own record, and their ledger would deny
        // every package of their successors. The authority's offer shows that there are none.
        if first_stored_anchor.is_none() && !chain.is_covered_or_offered(slot) {
            return None;
        }
        let retention_time = chain.get_origin_retention_time(time, first_stored_anchor);
        Some(Origin {
            base_hash: chain.schedule.compute_chain_hash(record.first_epoch)?,
            authority: chain.schedule.get_signer(record.epochs().end),
            record,
            retention_time_ms: retention_time.as_millis() as u64,
            complete_start: chain.parameters().get_oldest_retained_anchor(slot),
        })
    }

    fn get_records(&self, first_epoch: EpochIndex, max_count: usize) -> RecordList {
        self.handles.peers.chain.list_next_records(first_epoch, max_count)
    }

    fn has_other_record(&self, record: &ScheduleRecord) -> bool {
        let own = self.handles.peers.chain.schedule.find_record(record.first_epoch);
        own.is_some_and(|own| own != *record)
    }

    fn find_shard(&self, entry: &Entry) -> Option<bool> {
        self.handles.custody.catalog.find_entry(entry).ok()
    }

    fn can_store_events(&self) -> bool {
        self.events.get().is_none_or(|events| events.has_capacity())
    }

    fn is_unreachable(&self, validator: &Public) -> bool {
        self.handles.peers.endpoint.get_peer_state(&PeerId(*validator)).is_unreachable
    }
}
