//! A follower that stays up for the whole run.

use std::{collections::BTreeSet, sync::Arc};

use coreguard_client::{Client, Cursor, PackageFilter};
use coreguard_protocol::{ChainView, Slot, WorkReportHash};
use parking_lot::Mutex;
use tokio::task::JoinSet;

use super::workload::Workload;
use crate::{Cluster, Observer, TestPackage, Violation};

/// How long after the last fault a certified package may still be missing.
const MAX_DELAY_SLOTS: Slot = 40;
/// The follower is rebuilt from its cursor after this many packages.
const RESUME_INTERVAL: usize = 7;

#[derive(Default)]
struct State {
    returned: BTreeSet<WorkReportHash>,
    /// Earlier anchors were given up with an expired cursor.
    first_slot: Slot,
}

pub struct Follower {
    state: Arc<Mutex<State>>,
    _task: JoinSet<()>,
}

impl Follower {
    pub fn start(cluster: &mut Cluster) -> Self {
        let (state, mut task) = (Arc::<Mutex<State>>::default(), JoinSet::new());
        task.spawn(follow_cores(cluster.create_client(), cluster.observer.clone(), state.clone()));
        Self { state, _task: task }
    }

    pub fn has_returned(&self, package: &TestPackage) -> bool {
        self.state.lock().returned.contains(&package.report.hash())
    }

    /// Requires that every retained, certified package is returned, and returns the number so far.
    pub async fn check_complete(&self, cluster: &Cluster, workload: &Workload) -> usize {
        let list_skipped = |cluster: &Cluster| {
            let (mut packages, first_slot) =
                (workload.list_retained(cluster, 0), self.state.lock().first_slot);
            packages.retain(|package| {
                package.signed.anchor_slot >= first_slot && !self.has_returned(package)
            });
            packages
        };
        if !cluster.wait_until(MAX_DELAY_SLOTS, |cluster| list_skipped(cluster).is_empty()).await {
            for package in list_skipped(cluster) {
                let (report, cause) = (package.report.hash(), "it is certified and was skipped");
                cluster.observer.report(Violation::FalseFollow { report, cause });
            }
        }
        self.state.lock().returned.len()
    }
}

async fn follow_cores(client: Client, observer: Arc<Observer>, state: Arc<Mutex<State>>) {
    let cores = (0..client.parameters().core_count()).collect();
    let filter = PackageFilter { cores, builder: None };
    let create_cursor =
        |first_slot| Cursor::new(client.schedule().network(), filter.clone(), first_slot);
    let mut cursor = create_cursor(0);
    loop {
        let mut follower = client.follow(cursor).expect("the cursor is of this network");
        let mut is_expired = false;
        for _ in 0..RESUME_INTERVAL {
            let Ok(guarantee) = follower.next_package().await else {
                is_expired = true;
                break;
            };
            let report = guarantee.report_hash();
            if !state.lock().returned.insert(report) {
                observer.report(Violation::FalseFollow { report, cause: "it was returned twice" });
            }
        }
        cursor = follower.cursor().clone();
        if is_expired {
            state.lock().first_slot = client.get_current_slot() + 1;
            cursor = create_cursor(state.lock().first_slot);
        }
    }
}
