//! The operator's procedure for replaced validators, with a check of each permission to stop.

use std::slice::from_ref;

use coreguard_protocol::Slot;

use super::workload::Workload;
use crate::{Cluster, HostIndex, Violation};

const RELEASE_POLL_INTERVAL_SLOTS: Slot = 8;
const MAX_RELEASE_POLL_COUNT: usize = 8;

/// Returns the hosts that `status` says may stop. The successor of each must have its shards, unless
/// it is one of `unreliable_hosts`.
pub async fn list_released_hosts(
    cluster: &mut Cluster,
    workload: &mut Workload,
    unreliable_hosts: &[HostIndex],
) -> Vec<HostIndex> {
    if cluster.hosts.len() == usize::from(cluster.parameters().validator_count) {
        return Vec::new();
    }
    let client = cluster.create_client();
    let replaced = client.fetch_network_status().await.map(|status| status.replaced_validators);
    client.close().await;
    workload.collect_finished(cluster);
    let mut hosts = Vec::new();
    for replaced in replaced.into_iter().flatten().filter(|replaced| replaced.may_stop) {
        let is_holder =
            |&host: &HostIndex| cluster.get_host(host).public_key == replaced.tenure.holder.ed25519;
        let host = cluster.list_hosts().find(is_holder).expect("every validator has a host");
        let successor = cluster.get_holder(replaced.index, cluster.get_slot());
        hosts.push(host);
        if unreliable_hosts.contains(&successor) {
            continue;
        }
        *workload.counters.entry("permissions to stop checked").or_default() += 1;
        let packages = workload.list_retained(cluster, 2);
        if !cluster.has_shards(successor, &packages)
            && let Some(package) = packages.iter().find(|&package| {
                cluster.has_shards(host, from_ref(package))
                    && !cluster.has_shards(successor, from_ref(package))
            })
        {
            cluster.observer.report(Violation::FalseRelease { host, package: package.hash() });
        }
    }
    hosts
}

/// Requires that each replaced validator that still runs is told to stop.
pub async fn wait_until_released(cluster: &mut Cluster, workload: &mut Workload) {
    let oldest_anchor =
        |cluster: &Cluster| cluster.parameters().get_oldest_retained_anchor(cluster.get_slot());
    // `status` lists it from the end of its last epoch until the end of retention.
    let is_due = |cluster: &Cluster, host| {
        let (validator, slot) = (cluster.get_host(host).validator, cluster.get_slot());
        let earlier_slot = slot.saturating_sub(2 * cluster.parameters().epoch_slots);
        cluster.get_holder(validator, earlier_slot) > host
            && cluster.get_holder(validator, oldest_anchor(cluster)) <= host
    };
    let mut hosts = cluster.list_running_hosts();
    for _ in 0..MAX_RELEASE_POLL_COUNT {
        hosts.retain(|&host| is_due(cluster, host));
        if hosts.is_empty() {
            return;
        }
        let released_hosts = list_released_hosts(cluster, workload, &[]).await;
        hosts.retain(|host| !released_hosts.contains(host));
        cluster.wait_slots(RELEASE_POLL_INTERVAL_SLOTS).await;
    }
    hosts.retain(|&host| is_due(cluster, host));
    if !hosts.is_empty() {
        cluster.observer.report(Violation::NoProgress(format!("hosts {hosts:?} may not stop")));
    }
}
