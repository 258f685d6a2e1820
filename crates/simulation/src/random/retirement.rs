//! The operator's procedure for replaced validators, with a check of each permission to stop.

use std::slice::from_ref;

use super::workload::Workload;
use crate::{Cluster, HostIndex, Violation};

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
