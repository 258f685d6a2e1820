//! A follower that stays up for the whole run.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use coreguard_client::{Client, Cursor, Error, PackageFilter};
use coreguard_ledger::Entry;
use coreguard_protocol::{ChainView, Slot, WorkReportHash};
use coreguard_runtime::Clock;
use parking_lot::Mutex;
use rand::Rng;
use tokio::task::JoinSet;

use super::workload::Workload;
use crate::{Cluster, Observer, TestPackage, Violation};

/// How long after the last fault a certified package may still be missing.
const MAX_DELAY_SLOTS: Slot = 40;
/// The follower is rebuilt from its cursor after this many packages.
const RESUME_INTERVAL: usize = 7;

#[derive(Default)]
struct State {
    /// The reports that the current cursor has returned.
    returned: BTreeSet<WorkReportHash>,
    /// Those that the expired cursors returned.
    earlier_returned: BTreeSet<WorkReportHash>,
}

pub struct Follower {
    state: Arc<Mutex<State>>,
    _task: JoinSet<()>,
}

impl Follower {
    pub fn start(cluster: &mut Cluster) -> Self {
        let (state, mut task) = (Arc::<Mutex<State>>::default(), JoinSet::new());
        // At the default interval, the follower sends more requests than all other hosts together.
        let poll_interval = (!cluster.rng.random_ratio(1, 32)).then(|| {
            cluster.parameters().slot_duration().mul_f64(cluster.rng.random_range(0.5..2.0))
        });
        let driver = Driver {
            client: cluster.create_client(),
            observer: cluster.observer.clone(),
            network_clock: cluster.network_clock.clone(),
            poll_interval,
            state: state.clone(),
        };
        task.spawn(driver.follow_cores());
        Self { state, _task: task }
    }

    pub fn has_returned(&self, package: &TestPackage) -> bool {
        let (state, report) = (self.state.lock(), package.report.hash());
        state.returned.contains(&report) || state.earlier_returned.contains(&report)
    }

    /// Requires that every retained, certified package is returned, and returns the number so far.
    pub async fn check_complete(&self, cluster: &Cluster, workload: &Workload) -> usize {
        // A follower omits the false ones of several reports with one package hash.
        let mut certified = BTreeMap::<_, Vec<Entry>>::new();
        for &entry in cluster.observer.ledger.lock().certified.keys() {
            certified.entry(entry.package_hash).or_default().push(entry);
        }
        certified.retain(|_, entries| entries.len() == 1);
        // A receipt certifies a report too, and its event may come after that of a false one.
        for package in workload.list_certified() {
            if let Some(entries) = certified.get_mut(&package.hash().0) {
                entries.retain(|entry| entry.report_hash == package.report.hash().0);
            }
        }
        let list_skipped = |cluster: &Cluster| {
            let (packages, state) = (workload.list_retained(cluster, 0), self.state.lock());
            let oldest_anchor = cluster.parameters().get_oldest_retained_anchor(cluster.get_slot());
            // With a third down, a follower cannot tell a false claim of a repetition from a true one.
            let history = cluster.observer.ledger.lock();
            let may_be_omitted =
                |entry: &Entry| history.omissible_reports.contains(&entry.report_hash);
            let entries = (certified.values().flatten())
                .filter(|entry| entry.anchor_slot >= oldest_anchor && !may_be_omitted(entry));
            let reports = (packages.into_iter().map(|package| package.report.hash()))
                .chain(entries.map(|entry| entry.report_hash.into()));
            BTreeSet::from_iter(reports.filter(|report| !state.returned.contains(report)))
        };
        if !cluster.wait_until(MAX_DELAY_SLOTS, |cluster| list_skipped(cluster).is_empty()).await {
            for report in list_skipped(cluster) {
                let cause = "it is certified and was skipped";
                cluster.observer.report(Violation::FalseFollow { report, cause });
            }
        }
        let state = self.state.lock();
        state.returned.union(&state.earlier_returned).count()
    }
}

struct Driver {
    client: Client,
    observer: Arc<Observer>,
    network_clock: Arc<dyn Clock>,
    poll_interval: Option<Duration>,
    state: Arc<Mutex<State>>,
}

impl Driver {
    /// Replaces each cursor that expires with a new one, which must return every retained package.
    async fn follow_cores(self) {
        let parameters = self.client.parameters();
        let filter = PackageFilter { cores: (0..parameters.core_count()).collect(), builder: None };
        loop {
            let cursor = Cursor::new(self.client.schedule().network(), filter.clone(), 0);
            let error = self.follow_cursor(cursor).await;
            // A floor can be ahead by the allowed skew.
            let slot = parameters.get_slot(self.network_clock.now()) + 1;
            let has_expired = matches!(error, Error::ExpiredCursor { first_slot, .. }
                if first_slot < parameters.get_oldest_retained_anchor(slot));
            if !has_expired {
                self.observer
                    .report(Violation::FalseCursorExpiry { slot, cause: error.to_string() });
            }
            let State { returned, earlier_returned } = &mut *self.state.lock();
            earlier_returned.append(returned);
        }
    }

    async fn follow_cursor(&self, mut cursor: Cursor) -> Error {
        loop {
            let mut follower = self.client.follow(cursor).expect("the cursor is of this network");
            if let Some(poll_interval) = self.poll_interval {
                follower.set_poll_interval(poll_interval);
            }
            for _ in 0..RESUME_INTERVAL {
                let report = match follower.next_package().await {
                    Ok(guarantee) => guarantee.report_hash(),
                    Err(error) => return error,
                };
                if !self.state.lock().returned.insert(report) {
                    let cause = "it was returned twice";
                    self.observer.report(Violation::FalseFollow { report, cause });
                }
            }
            cursor = follower.cursor().clone();
        }
    }
}
