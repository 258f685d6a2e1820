//! Late timers alone, as a hypervisor causes them, refuse no package.

use std::time::Duration;

use coreguard_simulation::ClusterConfig;
use futures::future::join_all;
use tokio::time::{advance, sleep};

use crate::support::*;

#[test]
fn backlog_is_admitted_while_timers_are_late_and_assurers_are_prompt() {
    run_with(
        ClusterConfig { packages_per_slot: 48, ..ClusterConfig::new(1, 9) },
        async |cluster| {
            let (client, lead) = (cluster.create_client(), cluster.get_guarantors(0)[0]);
            let backlog = [(); 3].map(|()| prepare_small(cluster, 0));
            let pauses = tokio::spawn(async {
                loop {
                    sleep(Duration::from_millis(3)).await;
                    advance(Duration::from_millis(41)).await;
                }
            });
            cluster.wait_slots(2).await;
            certify_small(cluster, 0).await;
            let status = cluster.get_host(lead).get_status().expect("the lead is running");
            assert!(
                status.queueing_delay > Duration::from_millis(12),
                "{:?}",
                status.queueing_delay
            );

            let submissions =
                backlog.iter().map(|package| submit_to(&client, lead, &package.signed));
            for result in join_all(submissions).await {
                result.expect("no package is refused");
            }
            pauses.abort();
        },
    );
}
