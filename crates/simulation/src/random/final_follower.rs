//! Followers of the final order: one that stays up for the whole run, and one that starts at its end.

use std::sync::Arc;

use coreguard_client::{Client, Error, LedgerCursor, PackageFilter};
use coreguard_ledger::{Entry, Height};
use coreguard_protocol::{ChainView, Slot};
use parking_lot::Mutex;
use tokio::task::JoinSet;

use crate::{Cluster, Observer, Violation};

/// How long a certified package may still be missing after the faults.
const MAX_DELAY_SLOTS: Slot = 40;
/// The follower is rebuilt from the text of its cursor after this many packages.
const RESUME_INTERVAL: usize = 5;

/// A package's height, its index in that block, and its entry.
type Certification = (Height, u32, Entry);

pub struct FinalFollower {
    returned: Arc<Mutex<Vec<Certification>>>,
    _task: JoinSet<()>,
}

impl FinalFollower {
    pub fn start(cluster: &mut Cluster) -> Self {
        let (returned, mut task) = (Arc::<Mutex<_>>::default(), JoinSet::new());
        task.spawn(follow_ledger(
            cluster.create_client(),
            cluster.observer.clone(),
            Arc::clone(&returned),
        ));
        Self { returned, _task: task }
    }

    /// Checks invariant 9: the follower returns the checker's order, and omits no retained package.
    pub async fn check_order(&self, cluster: &Cluster) -> usize {
        let report = |cause| cluster.observer.report(Violation::Ledger { invariant: 9, cause });
        let expected = cluster.observer.ledger.lock().certified.clone();
        let list_skipped = |cluster: &Cluster| {
            let (returned, retained_start) = (
                self.returned.lock(),
                cluster.observer.get_ledger_state().header().get_complete_start(),
            );
            let retained = expected.iter().filter(|(entry, _)| entry.anchor_slot >= retained_start);
            let retained = retained.map(|(&entry, &(height, index))| (height, index, entry));
            Vec::from_iter(retained.filter(|each| returned.binary_search(each).is_err()))
        };
        if !cluster.wait_until(MAX_DELAY_SLOTS, |cluster| list_skipped(cluster).is_empty()).await {
            let skipped =
                list_skipped(cluster).into_iter().map(|(height, index, _)| (height, index));
            let (skipped, count) = (Vec::from_iter(skipped), self.returned.lock().len());
            report(format!("follow_ledger has returned {count} packages, but not {skipped:?}"));
        }
        let returned = self.returned.lock().clone();
        let certified = cluster.observer.ledger.lock().certified.clone();
        if !returned.is_sorted_by(|left, right| left < right) {
            report("follow_ledger repeats or reorders packages".into());
        }
        for (height, index, entry) in &returned {
            if certified.get(entry) != Some(&(*height, *index)) {
                report(format!("block {height} does not certify {entry:?} at index {index}"));
            }
        }
        returned.len()
    }
}

async fn follow_ledger(
    client: Client,
    observer: Arc<Observer>,
    returned: Arc<Mutex<Vec<Certification>>>,
) {
    let report = |cause| observer.report(Violation::Ledger { invariant: 9, cause });
    let cores = (0..client.parameters().core_count()).collect();
    let mut cursor =
        LedgerCursor::new(client.schedule().network(), PackageFilter { cores, builder: None }, 0);
    'cursors: loop {
        tracing::debug!(?cursor, "resuming");
        cursor = cursor.to_string().parse().expect("a cursor's text is valid");
        let mut follower = client.follow_ledger(cursor).expect("the cursor is of this network");
        for _ in 0..RESUME_INTERVAL {
            match follower.next_package().await {
                Ok(package) => {
                    returned.lock().push((
                        package.height,
                        package.index,
                        (&package.guarantee).into(),
                    ));
                }
                Err(Error::ExpiredLedgerCursor { oldest_retained, next_cursor }) => {
                    if oldest_retained > observer.get_ledger_state().header().get_complete_start() {
                        report(format!("a cursor expires before slot {oldest_retained} does"));
                    }
                    cursor = *next_cursor;
                    continue 'cursors;
                }
                Err(error) => return report(format!("follow_ledger fails: {error}")),
            }
        }
        cursor = follower.cursor().clone();
    }
}
