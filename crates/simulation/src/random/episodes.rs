//! Sequences of faults that independent draws would almost never produce. Each draws its own hosts,
//! order and durations.

use std::time::Duration;

use bytes::Bytes;
use coreguard_client::PackageBuilder;
use coreguard_network::TrafficClass;
use coreguard_protocol::{
    Slot, codec,
    messages::{ShareHeader, kind},
};
use coreguard_request::{call, methods::GetAssurance};
use futures::future::join_all;
use rand::{
    Rng,
    seq::{IndexedRandom, IteratorRandom},
};
use tokio::time::sleep;

use super::{MAX_RESYNC_SLOTS, checks, faults::FaultInjector, workload::Workload};
use crate::{Cluster, FaultyPeer, HostIndex, TestPackage, Violation, get_peer};

/// A read's timeout is 20 slots or more.
const MAX_SILENT_SLOTS: Slot = 10;
/// Covers two rounds of the backfill, with their timeouts.
const MISLED_SLOTS: Slot = 16;
/// Exceeds the length of a run.
const LONG_ERROR_SLOTS: Slot = 1_200;
/// From a restarted validator's connection to a quorum until it signs and assures.
const MAX_FIRST_SYNC_SLOTS: Slot = 2;

/// Puts all clocks ahead and corrects them, around the loss of a guarantor's disk. That guarantor
/// is asked twice for a signature that never becomes a guarantee.
pub async fn correct_all_clocks(
    cluster: &mut Cluster,
    workload: &mut Workload,
    injector: &mut FaultInjector,
) {
    *workload.counters.entry("corrections of all clocks").or_default() += 1;
    let error_slots = cluster.rng.random_range(1..=24);
    tracing::info!(error_slots, "setting all clocks ahead");
    cluster.set_clocks_ahead(error_slots);
    cluster.wait_slots(2).await;
    let _ = cluster.wait_until_signing(MAX_RESYNC_SLOTS).await;
    workload.run(cluster, 1.0).await;

    let (slot, unreliable_hosts) = (cluster.get_slot(), injector.list_unreliable_hosts());
    let groups = (0..cluster.parameters().core_count()).map(|core| {
        (core, cluster.get_guarantors(core).map(|index| cluster.get_holder(index, slot)))
    });
    let (core, group, signer) = (groups.into_iter())
        .find_map(|(core, group)| {
            Some((core, group, group.into_iter().find(|host| unreliable_hosts.contains(host))?))
        })
        .expect("each unreliable index is in a group");
    let sharer = group.into_iter().find(|&host| host != signer).expect("a group has three hosts");
    let package = cluster.prepare(core, PackageBuilder::compute(1));
    request_signature(cluster, sharer, signer, &package).await;

    let wipe_step = cluster.rng.random_range(0..2);
    for step in 0..2 {
        if step == wipe_step {
            injector.wipe_disk(cluster, signer).await;
            cluster.get_host(signer).behavior.lock().alters_repeated_refines = true;
        } else {
            tracing::info!("correcting all clocks");
            cluster.set_clocks_ahead(0);
        }
        cluster.wait_slots(2).await;
    }
    cluster.follow_host_time(sharer);
    cluster.wait_for_slot(slot).await;
    request_signature(cluster, sharer, signer, &package).await;
    cluster.get_host(signer).behavior.lock().alters_repeated_refines = false;

    // An outage that is longer than the network's offset would end it, and move the slots.
    for error_slots in [LONG_ERROR_SLOTS, 0] {
        cluster.set_clocks_ahead(error_slots);
        cluster.wait_slots(2).await;
    }
    cluster.follow_host_time(sharer);
}

/// Shares `package` with the key of `sharer`, whose node learns nothing of it.
async fn request_signature(
    cluster: &mut Cluster,
    sharer: HostIndex,
    signer: HostIndex,
    package: &TestPackage,
) {
    let messages = build_share(package);
    FaultyPeer::start(cluster, sharer).send_request(signer, kind::SHARE_BUNDLE, messages).await;
    cluster.restart([sharer]).await;
}

/// Returns the messages of CE 134.
pub fn build_share(package: &TestPackage) -> Vec<Bytes> {
    let header = ShareHeader {
        core: package.signed.core,
        shard_count: package.report.package_spec.erasure_shards,
        mappings: package.bundle.mappings().clone(),
    };
    vec![codec::encode(&header), package.bundle.encoded().clone()]
}

/// Takes packages to P2's bound: a bare quorum assures them, and the unreliable third loses its
/// disks. Then enough of the remaining holders are silent for a while that no read can finish.
pub async fn erode_holders(
    cluster: &mut Cluster,
    workload: &mut Workload,
    injector: &mut FaultInjector,
) {
    *workload.counters.entry("erosions to P2's bound").or_default() += 1;
    let (parameters, slot) = (cluster.parameters().clone(), cluster.get_slot());
    let current_hosts = Vec::from_iter(
        (0..parameters.validator_count).map(|index| cluster.get_holder(index, slot)),
    );
    let (mut holders, others): (Vec<_>, Vec<_>) =
        injector.list_reliable_hosts().into_iter().partition(|host| current_hosts.contains(host));
    let successors = Vec::from_iter(
        others
            .into_iter()
            .filter(|&host| host > current_hosts[usize::from(cluster.get_host(host).validator)]),
    );
    let is_replaced = |cluster: &Cluster, host| {
        successors
            .iter()
            .any(|&other| cluster.get_host(other).validator == cluster.get_host(host).validator)
    };
    let candidates =
        Vec::from_iter(holders.iter().copied().filter(|&host| !is_replaced(cluster, host)));
    let absent_count = usize::from(parameters.validator_count) - parameters.quorum();
    let mut absent_hosts = candidates.into_iter().choose_multiple(&mut cluster.rng, absent_count);
    holders.retain(|host| !absent_hosts.contains(host));
    absent_hosts.extend(&successors);
    tracing::info!(?absent_hosts, ?holders, "eroding");
    cluster.kill(absent_hosts.iter().copied());
    workload.run(cluster, 2.0).await;
    workload.wait_for_submissions(cluster).await;
    if let Some(&successor) = successors.first() {
        let has_started = |cluster: &Cluster| {
            cluster.get_holder(cluster.get_host(successor).validator, cluster.get_slot())
                == successor
        };
        let _ = cluster.wait_until(3 * parameters.epoch_slots, has_started).await;
    }
    let idle_slots = cluster.rng.random_range(0..2 * parameters.epoch_slots);
    cluster.wait_slots(idle_slots).await;

    // This empties the signers' caches.
    cluster.restart(holders.iter().copied()).await;
    let silent_count = (holders.len() + 1).saturating_sub(parameters.recovery_threshold());
    let weights = Vec::from_iter(
        holders.iter().map(|&host| (host, if is_replaced(cluster, host) { 4 } else { 1 })),
    );
    let silent =
        weights.choose_multiple_weighted(&mut cluster.rng, silent_count, |&(_, weight)| weight);
    let silent_hosts =
        Vec::from_iter(silent.expect("the weights are positive").map(|&(host, _)| host));
    tracing::info!(?silent_hosts, "silencing");
    cluster.kill(silent_hosts.iter().copied());
    for host in injector.list_unreliable_hosts() {
        injector.wipe_disk(cluster, host).await;
    }
    cluster.restart(absent_hosts).await;
    cluster.wait_slots(1).await;
    let reads = tokio::spawn(workload.read_by_receipt(cluster));
    let silent_slots = cluster.rng.random_range(1..=MAX_SILENT_SLOTS);
    cluster.wait_slots(silent_slots).await;
    // An operator who acted on this answer could not restart those hosts.
    super::retirement::list_released_hosts(cluster, workload, &injector.list_unreliable_hosts())
        .await;
    cluster.restart(silent_hosts).await;
    reads.await.expect("a read does not panic");
}

/// A reliable host returns after an outage. The unreliable third claims that it missed nothing, and
/// most or all other hosts do not answer its questions about history.
pub async fn mislead_backfill(
    cluster: &mut Cluster,
    workload: &mut Workload,
    injector: &FaultInjector,
) {
    *workload.counters.entry("backfills beside a third that lists nothing").or_default() += 1;
    let mut hosts = injector.list_reliable_hosts();
    hosts.retain(|&host| {
        cluster.get_holder(cluster.get_host(host).validator, cluster.get_slot()) == host
    });
    let host = hosts.swap_remove(cluster.rng.random_range(0..hosts.len()));
    cluster.kill([host]);
    workload.run(cluster, 1.0).await;
    workload.wait_for_submissions(cluster).await;
    let open_slots = cluster.parameters().get_settled_slot(cluster.get_slot()) - cluster.get_slot();
    let outage_slots = cluster.rng.random_range(open_slots / 2..=3 * open_slots / 2);
    cluster.wait_slots(outage_slots).await;

    let stalled_count = hosts.len() - usize::from(cluster.rng.random_ratio(1, 4));
    let stalled_hosts = hosts.into_iter().choose_multiple(&mut cluster.rng, stalled_count);
    tracing::info!(host, ?stalled_hosts, outage_slots, "misleading a backfill");
    for &stalled_host in &stalled_hosts {
        cluster.stall_replies(stalled_host, &[kind::LIST_GUARANTEES, kind::LEDGER]);
    }
    let liars = injector.list_unreliable_hosts();
    let peers = Vec::from_iter(liars.iter().map(|&liar| FaultyPeer::start(cluster, liar)));
    cluster.restart([host]).await;
    for _ in 0..MISLED_SLOTS {
        cluster.wait_slots(1).await;
        checks::check_completeness_claim(cluster, workload, host);
    }
    drop(peers);
    stalled_hosts.iter().for_each(|&host| cluster.get_host(host).behavior.lock().rewrite = None);
    cluster.restart(liars).await;
}

/// Up to a third of a healthy network miss some packages, and return on machines whose timers are late.
pub async fn restart_under_load(cluster: &mut Cluster, workload: &mut Workload) {
    let (parameters, slot) = (cluster.parameters().clone(), cluster.get_slot());
    let max_count = usize::from(parameters.validator_count) - parameters.quorum();
    let count = cluster.rng.random_range(1..=max_count);
    let validators = (0..parameters.validator_count).choose_multiple(&mut cluster.rng, count);
    let hosts = Vec::from_iter(validators.into_iter().map(|index| cluster.get_holder(index, slot)));
    let stall_time = Duration::from_millis(cluster.rng.random_range(0..=60));
    tracing::info!(?hosts, ?stall_time, "restarting under load");
    *workload.counters.entry("restarts under load").or_default() += count as u64;
    cluster.kill(hosts.iter().copied());
    workload.run(cluster, 2.0).await;

    let (cpus, stalled_hosts) = (cluster.cpus.clone(), hosts.clone());
    let stalls = tokio::spawn(async move {
        loop {
            stalled_hosts.iter().for_each(|&host| cpus.stall_host(host, stall_time));
            sleep(stall_time + Duration::from_millis(10)).await;
        }
    });
    // A validator measures its load while it connects, which takes seconds in a large network.
    cluster.isolate(&hosts);
    cluster.restart(hosts.iter().copied()).await;
    sleep(Duration::from_secs(2)).await;
    cluster.isolate(&[]);
    let (client, cluster) = (cluster.create_client(), &*cluster);
    let check_sync = async |&host: &HostIndex| {
        let node = cluster.get_host(host).node.as_ref().expect("the host has restarted");
        let has_quorum = |_: &Cluster| node.count_connections().live_count >= parameters.quorum();
        let is_synced = |_: &Cluster| !node.get_status().is_syncing;
        if !(cluster.wait_until(MAX_RESYNC_SLOTS, has_quorum).await
            && cluster.wait_until(MAX_FIRST_SYNC_SLOTS, is_synced).await)
        {
            let cause = format!("restarted host {host} does not sign: {:?}", node.get_status());
            cluster.observer.report(Violation::NoProgress(cause));
        }
    };
    join_all(hosts.iter().map(check_sync)).await;
    // No guarantor signs a package that is anchored before its start.
    let _ = cluster.wait_until_signing(MAX_FIRST_SYNC_SLOTS).await;
    let package = cluster.prepare(0, PackageBuilder::compute(1));
    let submission = client.submit(&package.signed, Default::default()).await.map(drop);
    cluster.wait_slots(1).await;
    // The observer misses the assurances of guarantors and relays, which need no message.
    for &host in &hosts {
        let holder = cluster.get_holder(cluster.get_host(host).validator, cluster.get_slot());
        let (peer, report_hash) = (get_peer(holder), package.report.hash());
        let reply =
            call::<GetAssurance>(client.endpoint(), &peer, TrafficClass::Reads, &report_hash);
        if let (Err(error), true) = (reply.await, holder == host) {
            let cause = format!("restarted host {host} does not assure: {error}; {submission:?}");
            cluster.observer.report(Violation::NoProgress(cause));
        }
    }
    stalls.abort();
    workload.wait_for_submissions(cluster).await;
}
