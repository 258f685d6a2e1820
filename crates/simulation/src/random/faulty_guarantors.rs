//! Episodes in which unreliable hosts misuse their turn as guarantors, while all others are healthy.

use std::slice::from_ref;

use coreguard_client::PackageBuilder;
use coreguard_protocol::{
    Assurance, Signature, Slot, codec,
    messages::{GroupUpdate, kind},
};
use futures::future::join_all;
use rand::{
    Rng,
    seq::{IteratorRandom, SliceRandom},
};

use super::{
    collusion::draw_pair, episodes::build_share, faults::FaultInjector, workload::Workload,
};
use crate::{
    Cluster, FaultyPeer, HostIndex, RepeatedKey, Route, Violation, gauges::get_group_quota,
};

/// A healthy scatter takes a fraction of a slot.
const MAX_SCATTER_SLOTS: Slot = 4;
/// Covers two rounds of each validator, and some repair.
const ADMISSION_SLOTS: Slot = 10;
const MAX_PAIR_SEARCH_ROTATIONS: usize = 4;

fn list_current_hosts(cluster: &Cluster) -> Vec<HostIndex> {
    let validators = 0..cluster.parameters().validator_count;
    validators.map(|validator| cluster.get_holder(validator, cluster.get_slot())).collect()
}

/// A lead shares a package, pushes no shard, and forwards invalid assurances of random validators.
/// Its co-guarantors must still scatter the package.
pub async fn forward_false_assurances(
    cluster: &mut Cluster,
    workload: &mut Workload,
    injector: &FaultInjector,
) {
    cluster.wait_for_rotation().await;
    let (slot, unreliable_hosts) = (cluster.get_slot(), injector.list_unreliable_hosts());
    let turns = Vec::from_iter((0..cluster.parameters().core_count()).flat_map(|core| {
        let group = cluster.get_guarantors(core).map(|index| cluster.get_holder(index, slot));
        let leads = group.into_iter().filter(|host| unreliable_hosts.contains(host));
        leads.map(move |lead| (core, group, lead))
    }));
    let Some((core, group, lead)) = turns.into_iter().choose(&mut cluster.rng) else { return };
    let validator_count = cluster.parameters().validator_count;
    let count = cluster.rng.random_range(0..=usize::from(validator_count));
    let validators = (0..validator_count).choose_multiple(&mut cluster.rng, count);
    tracing::info!(lead, ?validators, "forwarding invalid assurances");
    let assurances = (validators.into_iter())
        .map(|validator| Assurance { validator, signature: Signature([1; 64].into()) });
    let update = codec::encode(&GroupUpdate::Assured(assurances.collect()));

    let package = cluster.prepare(core, PackageBuilder::compute(2));
    workload.add_interrupted(cluster, package.clone());
    let peer = FaultyPeer::start(cluster, lead);
    join_all(group.into_iter().filter(|&host| host != lead).map(async |host| {
        let messages = vec![codec::encode(&package.hash()), update.clone()];
        let mut stream = peer.open_stream(host, kind::UPDATE_GROUP, messages).await?;
        stream.finish();
        peer.send_request(host, kind::SHARE_BUNDLE, build_share(&package)).await
    }))
    .await;
    cluster.wait_slots(MAX_SCATTER_SLOTS).await;
    if group.iter().all(|&host| host == lead || cluster.observer.has_signed(host, &package)) {
        *workload.counters.entry("scatters beside invalid assurances").or_default() += 1;
        let mut holders = list_current_hosts(cluster);
        holders.retain(|&host| host != lead && cluster.has_shards(host, from_ref(&package)));
        if holders.len() < cluster.parameters().quorum() {
            let cause = format!("after invalid assurances, only hosts {holders:?} have a shard");
            cluster.observer.report(Violation::NoProgress(cause));
        }
    }
    drop(peer);
    cluster.restart([lead]).await;
}

/// A pair pushes a whole quota of different reports to each of several disjoint sets of validators,
/// and then lists them all. No validator may store much more than one quota.
pub async fn exceed_quota(
    cluster: &mut Cluster,
    workload: &mut Workload,
    injector: &FaultInjector,
) {
    let mut pair = None;
    for _ in 0..MAX_PAIR_SEARCH_ROTATIONS {
        cluster.wait_for_rotation().await;
        pair = draw_pair(cluster, &injector.list_unreliable_hosts(), cluster.get_slot());
        if pair.is_some() {
            break;
        }
    }
    let Some(pair) = pair else { return };
    *workload.counters.entry("attempts to exceed a quota").or_default() += 1;
    let (parameters, slot) = (cluster.parameters().clone(), cluster.get_slot());
    let quota = get_group_quota(cluster, slot);
    // Two thirds of holders lift the quota, and more than a third keep a report from being excluded.
    let max_set_len =
        (parameters.two_thirds() - pair.len() - 1).min(parameters.confirmation_threshold() - 1);
    let set_len = cluster.rng.random_range(1..=max_set_len);
    let first_hosts = list_current_hosts(cluster);
    let mut honest_hosts = first_hosts.clone();
    honest_hosts.retain(|host| !pair.contains(host));
    honest_hosts.shuffle(&mut cluster.rng);
    tracing::info!(?pair, quota, set_len, ?honest_hosts, "exceeding a quota");

    let template = cluster.prepare(0, PackageBuilder::compute(3));
    let forgeries = Vec::from_iter(
        (0..quota * honest_hosts.len().div_ceil(set_len))
            .map(|_| cluster.forge(&template, RepeatedKey::SegmentsRoot, pair, slot)),
    );
    let peers = pair.map(|host| FaultyPeer::start(cluster, host));
    let pushes =
        forgeries.chunks(quota).zip(honest_hosts.chunks(set_len)).flat_map(|(batch, hosts)| {
            hosts.iter().flat_map(move |&host| batch.iter().map(move |forgery| (host, forgery)))
        });
    join_all(pushes.map(|(host, forgery)| peers[0].push_shard(host, forgery))).await;
    for peer in &peers {
        peer.distribute(Route::Listing, &forgeries).await;
    }
    cluster.wait_for_slot(parameters.get_settled_slot(slot) + ADMISSION_SLOTS).await;
    let mut hosts = list_current_hosts(cluster);
    hosts.retain(|host| !first_hosts.contains(host));
    hosts.extend(honest_hosts);
    let select_stored = |host| {
        cluster.select_stored(host, forgeries.iter().map(|forgery| forgery.guarantee.report_hash()))
    };
    for host in hosts {
        let stored = select_stored(host);
        // A successor may fill one quota before it takes over the reports of its predecessor's term.
        let inherited_count = match cluster.get_holder(cluster.get_host(host).validator, slot) {
            holder if holder == host => 0,
            // A member of the pair claims to hold every report.
            predecessor if pair.contains(&predecessor) => quota,
            predecessor => select_stored(predecessor).intersection(&stored).count().min(quota),
        };
        // A lost push leaves room for another set's report, which can then reach two thirds.
        if stored.len() > inherited_count + quota + quota / 2 {
            cluster.observer.report(Violation::ExceededQuota { host, count: stored.len(), quota });
        }
    }
    drop(peers);
    cluster.restart(pair).await;
}
