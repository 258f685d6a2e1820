//! What the replica reads from this validator.

use std::time::Duration;

use coreguard_ledger::{Entry, Host, Origin};
use coreguard_protocol::{ChainView, EpochIndex, PeerId, Public, RecordList};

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
        let slot = chain.parameters().get_slot(chain.agreement.get_steady_time()?);
        let epoch = chain.get_latest_epoch(chain.parameters().get_epoch_index(slot));
        let record = chain.schedule.find_record(epoch.index())?;
        Some(Origin {
            authority: chain.schedule.get_signer(record.epochs().end),
            record,
            retention_time_ms: chain.get_retention_time().unwrap_or_default().as_millis() as u64,
        })
    }

    fn get_records(&self, first_epoch: EpochIndex, max_count: usize) -> RecordList {
        self.handles.peers.chain.schedule.get_records(first_epoch, max_count)
    }

    fn find_shard(&self, entry: &Entry) -> Option<bool> {
        self.handles.custody.catalog.find_entry(entry).ok()
    }

    fn is_unreachable(&self, validator: &Public) -> bool {
        self.handles.peers.endpoint.get_peer_state(&PeerId(*validator)).is_unreachable
    }
}
