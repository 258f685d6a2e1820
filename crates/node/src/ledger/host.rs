//! What the replica reads from this validator.

use std::time::Duration;

use coreguard_ledger::{Entry, Host, Origin};
use coreguard_protocol::{ChainView, EpochIndex, PeerId, Public, RecordList, ScheduleRecord};

use super::Ledger;

impl Host for Ledger {
    fn get_monotonic_time(&self) -> Duration {
        self.handles.peers.chain.get_uptime()
    }

    fn get_raw_time(&self) -> Duration {
        self.handles.raw_clock.now()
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

    fn is_unreachable(&self, validator: &Public) -> bool {
        self.handles.peers.endpoint.get_peer_state(&PeerId(*validator)).is_unreachable
    }
}
