//! Turns the node's events and state into metrics and the dashboard's data. Work happens
//! at each heartbeat, at each survey and per request.

mod cells;
mod dashboard;
mod health;
mod heartbeat;
mod history;
mod holders;
mod ledger;
mod metrics;
mod overload;
mod package;
mod readiness;
mod status_poll;

use std::{sync::Arc, time::Duration};

use coreguard_node::{Event, Node};
use coreguard_protocol::{ChainView, Public, Schedule, Slot};
use coreguard_runtime::Clock;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{
    Notify, OnceCell,
    broadcast::{Receiver, error::RecvError},
    watch,
};

pub use self::{
    cells::Position,
    dashboard::{Dashboard, Peer},
};
use self::{dashboard::Viewing, history::History, metrics::EventMetrics};

/// More than a handover stores between two heartbeats.
const MAX_QUEUED_EVENTS: usize = 16_384;

#[derive(Clone)]
pub struct Monitor {
    /// The events that `history` and `metrics` do not include yet, each with its time.
    queued_events: Arc<Mutex<Vec<(Duration, Event)>>>,
    clock: Arc<dyn Clock>,
    schedule: Arc<Schedule>,
    own_key: Public,
    history: Arc<Mutex<History>>,
    metrics: Arc<EventMetrics>,
    start_slot: Slot,
    /// Set once `history` has the grid's guarantees that earlier processes stored.
    grid_load: Arc<OnceCell<()>>,
    survey_request: Arc<Notify>,
    /// Notified whenever `history` has a new survey.
    survey_end: Arc<Notify>,
    viewing: Arc<Mutex<Option<Viewing>>>,
    pub is_syncing: watch::Sender<bool>,
}

impl Monitor {
    pub fn new(node: &Node) -> Self {
        let status = node.get_status();
        let history = History::new(node.schedule().parameters().clone(), status.slot);
        Self {
            queued_events: Arc::default(),
            clock: node.get_clock(),
            schedule: node.schedule().clone(),
            own_key: node.public_key(),
            history: Arc::new(Mutex::new(history)),
            metrics: Arc::default(),
            start_slot: status.slot,
            grid_load: Arc::default(),
            survey_request: Arc::default(),
            survey_end: Arc::default(),
            viewing: Arc::default(),
            is_syncing: watch::Sender::new(status.is_syncing),
        }
    }

    /// Runs on the node's executor. Waking the server's thread for each commit would cost a
    /// validator with small packages 5% of its CPU time.
    pub async fn queue_events(self, mut events: Receiver<Event>) {
        loop {
            match (events.recv().await, self.queued_events.lock()) {
                (Ok(event), mut queue) if queue.len() < MAX_QUEUED_EVENTS => {
                    queue.push((self.clock.now(), event))
                }
                (Ok(_), _) => _ = self.metrics.lost_events.inc(),
                (Err(RecvError::Lagged(count)), _) => _ = self.metrics.lost_events.inc_by(count),
                (Err(RecvError::Closed), _) => return,
            }
        }
    }

    /// Records the queued events, and returns the history with them.
    fn update_history(&self) -> MutexGuard<'_, History> {
        let mut history = self.history.lock();
        history.detect_pause(self.schedule.parameters().get_slot(self.clock.now()));
        let events = std::mem::take(&mut *self.queued_events.lock());
        events.into_iter().for_each(|(time, event)| self.record_event(&mut history, time, event));
        history
    }

    fn record_event(&self, history: &mut History, time: Duration, event: Event) {
        match event {
            Event::Stored { guarantee, has_shard } => {
                // Nobody pushes to a validator before or after its term, so it gets each guarantee
                // from the history sync, which says nothing about the guarantors' speed.
                let is_assurer = (self.schedule.get_epoch_at(guarantee.slot()))
                    .is_some_and(|epoch| epoch.find_validator(&self.own_key).is_some());
                if !is_assurer {
                    history.mark_unobserved(guarantee.slot());
                }
                if let Some(arrival) = history.add_arrival(time, &guarantee, has_shard)
                    && !arrival.is_backfilled
                {
                    self.metrics.record_arrival(&arrival);
                }
            }
            Event::PackageFinished(timeline) => {
                self.metrics.record_timeline(&timeline);
                history.add_finished_timeline(*timeline);
            }
            Event::TicketDecided { ticket, .. } => self.metrics.record_ticket(&ticket),
            Event::TicketsDropped { count, .. } => self.metrics.record_dropped_tickets(count),
            _ => {}
        }
    }
}
