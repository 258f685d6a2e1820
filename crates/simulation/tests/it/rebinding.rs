//! Receipts while NATs give established flows new source ports.

use tokio::time::timeout;

use crate::support::*;

#[test]
fn failure_mode_16_receipts_resume_within_a_slot_of_a_rebinding() {
    run(async |cluster| {
        let client = cluster.create_client();
        let (clients, hosts): (Vec<_>, Vec<_>) =
            (cluster.list_clients().collect(), cluster.list_hosts().collect());
        // A flow's first port is the published one, so only a second rebinding closes a port.
        for rebound in [&vec![], &clients, &clients, &hosts, &hosts, &hosts] {
            rebound.iter().for_each(|&index| cluster.network.rebind_flows(index));
            let packages = [prepare_small(cluster, 0)];
            let submission = client.submit(&packages[0].signed, Default::default());
            timeout(cluster.parameters().slot_duration(), submission).await.unwrap().unwrap();
            cluster.wait_slots(1).await;
            assert!(cluster.list_hosts().all(|host| cluster.has_shards(host, &packages)));
        }
    });
}
