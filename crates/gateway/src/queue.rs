//! Tells when the cores and the gateway's uplink have capacity for another package.
//!
//! A refused put retries after a delay, so new puts would take all capacity that becomes free. And
//! uploads that share a slow uplink would all reach their timeouts unfinished.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use coreguard_client::{AttemptError, EventHandler, EventKind};
use coreguard_protocol::{
    Reason, ValIndex,
    messages::{Progress, Stage},
};
use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};

/// Uploads in progress may exceed [`MIN_UPLOAD_BUDGET`] by the bytes that were uploaded in this time.
/// It covers a round trip, and is below the time after which a waiting upload changes its guarantor.
const RATE_WINDOW: Duration = Duration::from_secs(1);
/// It takes about [`RATE_WINDOW`] at 10 Mbit/s.
const MIN_UPLOAD_BUDGET: usize = 1 << 20;
/// An upload that has not advanced for this long waits for its core, and not for the uplink.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct PutQueue {
    next_id: u64,
    state: watch::Sender<State>,
}

#[derive(Default)]
struct State {
    /// The started puts.
    uploads: BTreeMap<u64, Upload>,
    /// The end time and the length of each recent upload.
    finished_uploads: VecDeque<(Instant, usize)>,
}

struct Upload {
    input_len: usize,
    received_lens: BTreeMap<ValIndex, u32>,
    /// When it stops counting towards the budget, unless it advances.
    stall_time: Instant,
    is_finished: bool,
    /// Whether its core has refused it for lack of capacity, and has not admitted it since.
    is_refused: bool,
}

/// Removes its upload when dropped.
struct UploadGuard {
    id: u64,
    state: watch::Sender<State>,
}

impl PutQueue {
    /// Waits until a package of `input_len` bytes may start.
    pub async fn wait_for_capacity(&self, input_len: usize) {
        let mut changes = self.state.subscribe();
        loop {
            let Some(retry_time) = changes.borrow_and_update().find_retry_time(input_len) else {
                return;
            };
            _ = timeout_at(retry_time, changes.changed()).await;
        }
    }

    /// The handler must get the events of the package's submission, and be dropped when that ends.
    pub fn start_upload(&mut self, input_len: usize) -> EventHandler {
        self.next_id += 1;
        let guard = UploadGuard { id: self.next_id, state: self.state.clone() };
        let stall_time = Instant::now() + STALL_TIMEOUT;
        let upload = Upload {
            input_len,
            received_lens: BTreeMap::new(),
            stall_time,
            is_finished: false,
            is_refused: false,
        };
        self.state.send_modify(|state| _ = state.uploads.insert(guard.id, upload));
        Arc::new(move |event| guard.handle_event(event.validator, event.kind))
    }
}

impl State {
    /// Returns when to check again unless the state changes, or `None` if the put may start.
    fn find_retry_time(&self, input_len: usize) -> Option<Instant> {
        let now = Instant::now();
        if self.uploads.values().any(|upload| upload.is_refused) {
            return Some(now + STALL_TIMEOUT);
        }
        let advancing = self.uploads.values().filter(|upload| now < upload.stall_time);
        let recent = self.finished_uploads.iter().filter(|(time, _)| now < *time + RATE_WINDOW);
        let budget = MIN_UPLOAD_BUDGET + recent.map(|(_, len)| len).sum::<usize>();
        let used_len: usize = advancing.clone().map(|upload| upload.input_len).sum();
        advancing.map(|upload| upload.stall_time).min().filter(|_| used_len + input_len > budget)
    }

    fn handle_event(&mut self, id: u64, validator: ValIndex, kind: EventKind) {
        let (Some(upload), now) = (self.uploads.get_mut(&id), Instant::now()) else { return };
        match kind {
            EventKind::Failed(AttemptError::Refused(refusal)) => {
                upload.is_refused |=
                    matches!(refusal.reason, Reason::RateLimited | Reason::Overloaded)
            }
            EventKind::Progress(Progress { stage, count }) if stage < Stage::Refining => {
                upload.is_refused = false;
                if upload.received_lens.insert(validator, count) != Some(count) {
                    upload.stall_time = now + STALL_TIMEOUT;
                }
            }
            EventKind::Progress(_) | EventKind::Guaranteed(_) => {
                (upload.is_refused, upload.stall_time) = (false, now);
                if !std::mem::replace(&mut upload.is_finished, true) {
                    self.finished_uploads.retain(|(time, _)| now < *time + RATE_WINDOW);
                    self.finished_uploads.push_back((now, upload.input_len));
                }
            }
            _ => {}
        }
    }
}

impl UploadGuard {
    fn handle_event(&self, validator: ValIndex, kind: EventKind) {
        self.state.send_modify(|state| state.handle_event(self.id, validator, kind));
    }
}

impl Drop for UploadGuard {
    fn drop(&mut self) {
        self.state.send_modify(|state| _ = state.uploads.remove(&self.id));
    }
}
