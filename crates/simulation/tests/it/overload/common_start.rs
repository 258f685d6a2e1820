//! Validators that start together do not ask all of their peers.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering},
};

use coreguard_protocol::messages::kind;
use coreguard_simulation::ClusterConfig;

use crate::support::*;

#[test]
fn validators_that_start_together_count_no_holders() {
    run_with(ClusterConfig::new(1, 36), async |cluster| {
        let request_counts = Arc::new([const { AtomicUsize::new(0) }; 256]);
        for host in &cluster.hosts {
            let counts = request_counts.clone();
            host.behavior.lock().rewrite = Some(Box::new(move |context, message| {
                let count = &counts[usize::from(context.kind)];
                count.fetch_add(context.is_initiator.into(), Ordering::Relaxed);
                Some(message)
            }));
        }
        certify_small(cluster, 0).await;
        cluster.wait_slots(60).await;
        let get_count = |kind: u8| request_counts[usize::from(kind)].load(Ordering::Relaxed);
        assert_eq!(get_count(kind::CHECK_SHARDS), 0);
        // Each validator compares the newest slot with two peers.
        assert!(get_count(kind::LIST_GUARANTEES) < 36 * 60 * 3);
    });
}
