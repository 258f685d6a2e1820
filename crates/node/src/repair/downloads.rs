//! Keeps repair's downloads from timing out on a slow downlink, and from piling up on it.
//!
//! A `TransferWindow` would let a few repairers that stall their replies block all others. Here a slow
//! reply counts only if over a third of the validators send one, of which one is correct.

use std::{collections::BTreeMap, pin::pin, sync::Arc, time::Duration};

use coreguard_network::get_transfer_time;
use coreguard_protocol::{Public, Reason};
use coreguard_request::observe_progress;
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};

use crate::{request::RequestError, timing::MESSAGE_TIMEOUT};

/// A reply does not time out while it gets its equal share of this rate, the lowest `repair_mbit`.
const MIN_LINK_MBIT: u32 = 1;
/// A reply that still arrives this long after its first part is slow.
const SLOW_REPLY_DURATION: Duration = Duration::from_secs(2);

#[derive(Clone, Default)]
pub struct Downloads(watch::Sender<State>);

#[derive(Default)]
struct State {
    /// The replies that have begun to arrive.
    started_count: usize,
    /// The number of slow ones, by their sender.
    slow_counts: BTreeMap<Public, usize>,
    /// The least deadline of each open request, by its peer and its index among all requests.
    min_deadlines: BTreeMap<(Public, u64), Instant>,
    request_count: u64,
}

/// One request, which is counted in `downloads` until it is dropped.
struct Download {
    downloads: Downloads,
    peer: Public,
    index: u64,
    deadline: Instant,
    start_time: Option<Instant>,
    is_slow: bool,
}

impl Downloads {
    /// Runs `request` to `peer`. It fails if no reply has begun at `deadline`, or the reply stalls. It
    /// waits behind the earlier replies of `peer`, so it never fails before one of those would.
    pub async fn run_request<T>(
        &self,
        peer: Public,
        mut deadline: Instant,
        request: impl Future<Output = Result<T, RequestError>>,
    ) -> Result<T, RequestError> {
        let mut index = 0;
        self.0.send_if_modified(|state| {
            (index, state.request_count) = (state.request_count, state.request_count + 1);
            state.min_deadlines.insert((peer, index), deadline);
            false
        });
        let (downloads, start_time) = (self.clone(), None);
        let download = Download { downloads, peer, index, deadline, start_time, is_slow: false };
        let download = Arc::new(Mutex::new(download));
        let observed = download.clone();
        let mut request = pin!(observe_progress(request, move |len| observed.lock().add_part(len)));
        while Instant::now() < deadline {
            match timeout_at(deadline, &mut request).await {
                Ok(result) => return result,
                Err(_) => deadline = self.0.borrow().min_deadlines[&(peer, index)],
            }
        }
        Err(Reason::Timeout.into())
    }

    /// Waits until fewer than `peer_count` validators are sending a slow reply.
    pub async fn wait_for_capacity(&self, peer_count: usize) {
        // The sender is in `self`.
        let _ = self.0.subscribe().wait_for(|state| state.slow_counts.len() < peer_count).await;
    }
}

impl Download {
    fn add_part(&mut self, len: usize) {
        let now = Instant::now();
        self.downloads.0.send_if_modified(
            |State { started_count, slow_counts, min_deadlines, .. }| {
                let mut deadline = now + MESSAGE_TIMEOUT;
                match self.start_time {
                    None => (self.start_time, *started_count) = (Some(now), *started_count + 1),
                    Some(start_time) => {
                        let allowance = get_transfer_time(len * *started_count, MIN_LINK_MBIT);
                        deadline = deadline.min(self.deadline + allowance);
                        if !self.is_slow && now - start_time >= SLOW_REPLY_DURATION {
                            self.is_slow = true;
                            *slow_counts.entry(self.peer).or_default() += 1;
                        }
                    }
                }
                self.deadline = self.deadline.max(deadline);
                for (_, later) in
                    min_deadlines.range_mut((self.peer, self.index)..=(self.peer, u64::MAX))
                {
                    *later = self.deadline.max(*later);
                }
                false
            },
        );
    }
}

impl Drop for Download {
    fn drop(&mut self) {
        self.downloads.0.send_if_modified(
            |State { started_count, slow_counts, min_deadlines, .. }| {
                min_deadlines.remove(&(self.peer, self.index));
                *started_count -= usize::from(self.start_time.is_some());
                if self.is_slow
                    && let Some(count) = slow_counts.remove(&self.peer).filter(|&count| count > 1)
                {
                    slow_counts.insert(self.peer, count - 1);
                }
                self.is_slow
            },
        );
    }
}
