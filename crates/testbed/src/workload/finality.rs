//! The follower of the final order that measures `final_p99_ms`.

use std::{collections::HashMap, sync::Arc, time::Duration};

use coreguard_client::{Client, LedgerCursor, PackageFilter};
use coreguard_protocol::Hash;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{Context, PackageRecord};
use crate::{checker::MAX_WAIT_BLOCKS, timebase::get_timestamp};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// When a follower of all cores has verified each package's certification.
#[derive(Default)]
pub(super) struct FinalityLog(Mutex<HashMap<Hash, u64>>);

impl FinalityLog {
    /// Ends only if the follower fails, which leaves the later packages without a time.
    pub async fn follow_ledger(self: Arc<Self>, client: Client) {
        let filter =
            PackageFilter { cores: (0..client.parameters().core_count()).collect(), builder: None };
        let cursor = LedgerCursor::new(client.network(), filter, 0);
        let mut follower = client.follow_ledger(cursor).expect("the cursor is of this network");
        loop {
            match follower.next_event().await {
                Ok(event) => {
                    _ = self.0.lock().entry(event.entry.package_hash).or_insert(get_timestamp())
                }
                Err(error) => {
                    return eprintln!("the follower of the final order has failed: {error}");
                }
            }
        }
    }

    fn find_time(&self, package: &PackageRecord) -> Option<u64> {
        self.0.lock().get(&package.outcome.receipt_hash?.0).copied()
    }

    /// Waits until the follower has seen those of `packages` that have a receipt, or should have.
    pub async fn wait_for_packages(&self, context: &Context, packages: &[PackageRecord]) {
        let deadline = Instant::now() + get_follower_timeout(context);
        for package in packages.iter().filter(|package| package.outcome.receipt_hash.is_some()) {
            while self.find_time(package).is_none() && Instant::now() < deadline {
                sleep(POLL_INTERVAL).await;
            }
        }
    }

    pub fn set_followed_times(&self, context: &Context, packages: &mut [PackageRecord]) {
        for package in packages {
            let due_time = context.layout.timebase.get_time(package.outcome.due_slot);
            let elapsed_us = self.find_time(package).map(|time| time.saturating_sub(due_time));
            package.outcome.followed_ms = elapsed_us.map(|elapsed_us| elapsed_us as f64 / 1e3);
        }
    }
}

/// Returns how long a follower may take to return a package after its receipt.
pub(super) fn get_follower_timeout(context: &Context) -> Duration {
    context.layout.schedule.get_last_record().roster.get_block_interval() * MAX_WAIT_BLOCKS
}
