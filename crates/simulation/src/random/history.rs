//! A long history: indices that change hands repeatedly, and a roster edit in every epoch.

use coreguard_protocol::{EpochIndex, ValIndex};
use coreguard_store::{Fault, FaultKind};
use rand::{Rng, seq::IteratorRandom};

use super::{checks, retirement, workload::Workload};
use crate::{Cluster, HostIndex, get_peer};

/// Of six validators, the other two do not rebuild a package.
const MAX_REPLACED_INDEX_COUNT: usize = 4;
const GENERATION_COUNT: usize = 2;
/// More than one reply holds.
const EDIT_COUNT: EpochIndex = 40;

/// Replaces some indices `GENERATION_COUNT` times each, one per epoch, and stops each former holder
/// once `status` permits it. Returns the number of replacements.
pub async fn run(cluster: &mut Cluster, workload: &mut Workload) -> usize {
    let validator_count = cluster.parameters().validator_count;
    let index_count = cluster.rng.random_range(1..=MAX_REPLACED_INDEX_COUNT);
    let validators = (0..validator_count).choose_multiple(&mut cluster.rng, index_count);
    // The last holders then have nothing, and reads depend on their predecessors.
    let has_full_disks = cluster.rng.random();
    tracing::info!(?validators, has_full_disks, "replacing");
    let first_epoch = cluster.schedule.end_epoch();
    let successors = sign_records(cluster, &validators.repeat(GENERATION_COUNT));
    cluster.publish_schedule().await;

    let last_holders = &successors[successors.len() - index_count..];
    for (epoch, &successor) in (first_epoch..).zip(&successors) {
        cluster.restart([successor]).await;
        if has_full_disks && last_holders.contains(&successor) {
            let fault = Fault { kind: FaultKind::NoSpace, after_operations: 0 };
            cluster.get_host(successor).disk.set_fault(Some(fault));
        }
        workload.run(cluster, 1.0).await;
        checks::check_completeness_claim(cluster, workload, successor);
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(epoch)).await;
        workload.collect_finished(cluster);
        stop_former_holders(cluster, workload).await;
    }
    // Until the next epoch, the last predecessor is still asked as a recent validator.
    cluster.wait_slots(cluster.parameters().epoch_slots).await;
    workload.read_all(cluster).await;

    last_holders.iter().for_each(|&host| cluster.get_host(host).disk.set_fault(None));
    workload.wait_for_submissions(cluster).await;
    checks::wait_for_repair(cluster, workload).await;
    stop_former_holders(cluster, workload).await;
    successors.len()
}

/// Signs one record for each replacement, and then `EDIT_COUNT` more. Returns the new hosts.
fn sign_records(cluster: &mut Cluster, validators: &[ValIndex]) -> Vec<HostIndex> {
    let successors: Vec<_> =
        validators.iter().map(|&validator| cluster.replace_validator(validator, 1)).collect();
    for _ in 0..EDIT_COUNT {
        let authorizer = cluster.rng.random::<[u8; 32]>().into();
        cluster.append_record(1, |roster| {
            roster.authorizers[0].truncate(1);
            roster.authorizers[0].push(authorizer);
        });
    }
    cluster.append_record(1_000, |_| {});
    // The few remaining validators of `network.json` may all lose their disks.
    let peers: Vec<_> = successors.iter().copied().map(get_peer).collect();
    cluster.hosts.iter_mut().for_each(|host| host.settings.bootstrap_peers = peers.clone());
    successors
}

async fn stop_former_holders(cluster: &mut Cluster, workload: &mut Workload) {
    let hosts = retirement::list_released_hosts(cluster, workload, &[]).await;
    for host in cluster.list_running_hosts() {
        let holder = cluster.get_holder(cluster.get_host(host).validator, cluster.get_slot());
        if holder > host {
            checks::check_completeness_claim(cluster, workload, holder);
        }
    }
    tracing::info!(?hosts, "stopping former holders");
    cluster.kill(hosts);
}
