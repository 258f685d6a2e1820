//! Turns the node's events and state into metrics and the dashboard's data. Apart from the
//! heartbeat, work happens per event and per request.

mod dashboard;
mod heartbeat;
mod history;
mod lookups;
mod metrics;
mod readiness;
mod stalls;

use std::sync::Arc;

use coreguard_node::{Event, Node};
use coreguard_protocol::ChainView;
use coreguard_runtime::{Clock, SystemClock};
use parking_lot::Mutex;
use tokio::sync::{
    Semaphore,
    broadcast::{Receiver, error::RecvError},
    watch,
};

pub use self::{
    dashboard::{CoreDetails, Dashboard, Peer},
    lookups::QuorumCheck,
};
use self::{history::History, lookups::MAX_RUNNING_LOOKUPS, metrics::EventMetrics};

#[derive(Clone)]
pub struct Monitor {
    history: Arc<Mutex<History>>,
    metrics: Arc<EventMetrics>,
    lookup_permits: Arc<Semaphore>,
    pub is_syncing: watch::Sender<bool>,
}

impl Monitor {
    pub fn new(node: &Node) -> Self {
        let status = node.get_status();
        let history = History::new(node.schedule().parameters().clone(), status.slot);
        Self {
            history: Arc::new(Mutex::new(history)),
            metrics: Arc::default(),
            lookup_permits: Arc::new(Semaphore::new(MAX_RUNNING_LOOKUPS)),
            is_syncing: watch::Sender::new(status.is_syncing),
        }
    }

    pub async fn record_events(self, mut events: Receiver<Event>) {
        loop {
            match events.recv().await {
                Ok(event) => self.record_event(event),
                Err(RecvError::Lagged(count)) => _ = self.metrics.lost_events.inc_by(count),
                Err(RecvError::Closed) => return,
            }
        }
    }

    fn record_event(&self, event: Event) {
        match event {
            Event::Stored { guarantee, has_shard } => {
                let mut history = self.history.lock();
                if let Some(arrival) = history.add_arrival(SystemClock.now(), &guarantee, has_shard)
                    && !arrival.is_backfilled
                {
                    self.metrics.record_arrival(arrival);
                }
            }
            Event::PackageFinished(timeline) => {
                self.metrics.record_timeline(&timeline);
                self.history.lock().add_timeline(*timeline);
            }
            Event::TicketDecided { ticket, .. } => self.metrics.record_ticket(&ticket),
            _ => {}
        }
    }
}
