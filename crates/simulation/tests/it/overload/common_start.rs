//! Validators that start together do not ask all of their peers at the same time.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use coreguard_protocol::messages::kind;
use coreguard_simulation::ClusterConfig;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::support::*;

#[test]
fn validators_that_start_together_count_holders_at_different_times() {
    const VALIDATOR_COUNT: u16 = 36;
    run_with(ClusterConfig::new(1, VALIDATOR_COUNT), async |cluster| {
        let count_starts = Arc::new(Mutex::new(BTreeMap::new()));
        for host in cluster.list_hosts() {
            let starts = count_starts.clone();
            cluster.get_host(host).behavior.lock().rewrite =
                Some(Box::new(move |context, message| {
                    if context.kind == kind::LIST_MISSING_SHARDS && context.is_initiator {
                        starts.lock().entry(host).or_insert_with(Instant::now);
                    }
                    Some(message)
                }));
        }
        certify_small(cluster, 0).await;
        let is_complete = |_: &_| count_starts.lock().len() == usize::from(VALIDATOR_COUNT);
        assert!(cluster.wait_until(60, is_complete).await);
        let mut starts = Vec::from_iter(count_starts.lock().values().copied());
        starts.sort();
        let spans = starts.windows(starts.len() / 3).map(|third| third[third.len() - 1] - third[0]);
        let min_span = spans.min().unwrap();
        assert!(min_span > Duration::from_secs(1), "{min_span:?}");
    });
}
