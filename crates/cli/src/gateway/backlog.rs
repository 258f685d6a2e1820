//! Keeps new puts behind those that a core has refused for lack of capacity.
//!
//! A refused put retries after a delay, while a new one is sent at once. Under sustained load, new
//! puts would take all capacity that becomes free, and an old one could wait until it expires.

use std::sync::Arc;

use coreguard_client::{AttemptError, EventHandler, EventKind};
use coreguard_protocol::Reason;
use parking_lot::Mutex;
use tokio::sync::watch;

/// Each put that waits to be admitted holds a receiver.
#[derive(Default)]
pub struct Backlog(watch::Sender<()>);

impl Backlog {
    /// Waits until the backlog is empty. The returned handler keeps its submission in the backlog
    /// from a refusal until it is admitted or the handler is dropped.
    pub async fn wait_for_turn(&self) -> EventHandler {
        self.0.closed().await;
        let (backlog, entry) = (self.0.clone(), Mutex::new(None));
        Arc::new(move |event| match event.kind {
            EventKind::Failed(AttemptError::Refused(refusal))
                if matches!(refusal.reason, Reason::RateLimited | Reason::Overloaded) =>
            {
                *entry.lock() = Some(backlog.subscribe())
            }
            EventKind::Progress(_) | EventKind::Guaranteed(_) => *entry.lock() = None,
            _ => {}
        })
    }
}
