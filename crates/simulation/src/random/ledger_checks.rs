//! The ledger's invariants that hold once the faults have ended.

use std::time::Duration;

use coreguard_ledger::{Entry, Header};
use coreguard_protocol::{Slot, hex::to_hex};
use rand::{Rng, seq::SliceRandom};

use super::workload::Workload;
use crate::{Cluster, Violation};

/// Covers the rounds after a long halt, and 16 blocks until a pending entry is listed again.
const MAX_RECOVERY_SLOTS: Slot = 40;
/// With a longer retention, the scenario does not wait for its end.
const MAX_AWAITED_RETENTION_SLOTS: Slot = 100;

/// With the slowest syncs, a height takes about ten rounds. This covers three heights.
const MAX_RECORD_DELAY: Duration = Duration::from_secs(600);

/// Returns whether the head of every current validator satisfies `condition`.
fn have_all_heads(cluster: &Cluster, condition: impl Fn(Header) -> bool) -> bool {
    (0..cluster.parameters().validator_count).all(|validator| {
        let status =
            cluster.get_host(cluster.get_holder(validator, cluster.get_slot())).get_status();
        status.and_then(|status| status.ledger.head).is_some_and(&condition)
    })
}

/// Returns the entries that a quorum has assured, and that are retained
/// but not certified.
fn list_uncertified_receipts(cluster: &Cluster) -> Vec<Entry> {
    let (history, parameters) = (cluster.observer.ledger.lock(), cluster.parameters());
    let oldest_anchor = parameters.get_oldest_retained_anchor(cluster.get_slot());
    let uncertified = history.entries.iter().filter(|(entry, assured)| {
        assured.assurers.len() >= parameters.quorum()
            && entry.anchor_slot >= oldest_anchor
            && !(assured.has_lost_assurer
                && history.unrepairable_reports.contains(&entry.report_hash))
            && !history.certified.contains_key(entry)
    });
    uncertified.map(|(entry, _)| *entry).collect()
}

/// Checks invariants 3 and 8, and in half of the runs that the schedule can be extended.
pub async fn check_ledger_recovery(
    cluster: &mut Cluster,
    workload: &mut Workload,
    awaits_retention: bool,
) {
    check_decisions(cluster, workload, awaits_retention).await;
    if cluster.rng.random() {
        check_schedule_extension(cluster, workload).await;
    }
}

/// Requires that a bare quorum makes a record final and then signs, with slow syncs, after the end of
/// the schedule, or both.
async fn check_schedule_extension(cluster: &mut Cluster, workload: &mut Workload) {
    let (parameters, slot) = (cluster.parameters().clone(), cluster.get_slot());
    let mut hosts = Vec::from_iter(
        (0..parameters.validator_count).map(|index| cluster.get_holder(index, slot)),
    );
    hosts.shuffle(&mut cluster.rng);
    hosts.truncate(parameters.quorum());
    cluster.kill(cluster.list_hosts().filter(|host| !hosts.contains(host)));
    let (end_epoch, case) = (cluster.schedule.end_epoch(), cluster.rng.random_range(0..3));
    let (has_slow_syncs, has_ended) = (case != 0, case != 1);
    tracing::info!(?hosts, has_slow_syncs, has_ended, "extending the schedule");
    // The validators do not know this record yet.
    cluster.append_record(end_epoch, |_| {});
    if has_ended {
        *workload.counters.entry("ended schedules").or_default() += 1;
        cluster.set_clocks_ahead(parameters.get_epoch_start(end_epoch));
        let restart_count = cluster.rng.random_range(0..=hosts.len());
        cluster.restart(hosts[..restart_count].iter().copied()).await;
    }
    if has_slow_syncs {
        *workload.counters.entry("records with slow syncs").or_default() += 1;
        let delay = Duration::from_millis(cluster.rng.random_range(300..=2_000));
        hosts.iter().for_each(|&host| cluster.set_sync_delay(host, delay));
    }
    let idle_slots = cluster.rng.random_range(1..=10);
    cluster.wait_slots(idle_slots).await;
    cluster.publish_schedule().await;
    let max_slots = MAX_RECORD_DELAY.as_millis() as Slot / parameters.slot_ms;
    let has_record = |cluster: &Cluster| {
        let mut statuses = cluster.hosts.iter().filter_map(|host| host.get_status());
        statuses.all(|status| status.sync.schedule_end_epoch > end_epoch)
    };
    let is_final = cluster.wait_until(max_slots, has_record).await;
    if !is_final || !cluster.wait_until_signing(MAX_RECOVERY_SLOTS).await {
        let cause = format!("the schedule does not continue; is_final is {is_final}");
        cluster.observer.report(Violation::NoProgress(cause));
    }
    hosts.iter().for_each(|&host| cluster.set_sync_delay(host, Duration::ZERO));
}

async fn check_decisions(cluster: &Cluster, workload: &mut Workload, awaits_retention: bool) {
    let (parameters, slot) = (cluster.parameters(), cluster.get_slot());
    let report = |invariant, cause| cluster.observer.report(Violation::Ledger { invariant, cause });
    let describe_heads = || {
        let statuses =
            cluster.hosts.iter().map(|host| host.get_status().map(|status| status.ledger));
        let heads = statuses.map(|status| {
            let (status, head) = status.zip(status?.head)?;
            Some((head.height, status.round, head.closed_end, head.retained_start))
        });
        format!("heights, rounds, closed_end and retained_start are {:?}", Vec::from_iter(heads))
    };
    let settled_end = parameters.get_settled_anchor_end(slot);
    let time_ms = parameters.get_slot_start(slot).as_millis() as u64;
    let has_recovered = |cluster: &Cluster| {
        have_all_heads(cluster, |head| head.time_ms >= time_ms && head.closed_end >= settled_end)
    };
    if !cluster.wait_until(MAX_RECOVERY_SLOTS, has_recovered).await {
        return report(8, format!("slot {settled_end} does not close; {}", describe_heads()));
    }
    // A receipt can also have assurances of faulty peers, which no probe observes.
    let list_uncertified_packages = |cluster: &Cluster| {
        let mut packages = workload.list_retained(cluster, 0);
        packages.retain(|package| !cluster.observer.is_certified(package));
        Vec::from_iter(packages.iter().map(|package| to_hex(&package.hash())))
    };
    let is_certified = |cluster: &Cluster| {
        list_uncertified_receipts(cluster).is_empty()
            && list_uncertified_packages(cluster).is_empty()
    };
    if !cluster.wait_until(MAX_RECOVERY_SLOTS, is_certified).await {
        let (packages, entries) =
            (list_uncertified_packages(cluster), list_uncertified_receipts(cluster));
        report(
            8,
            format!("receipts are not certified: packages {packages:?}, entries {entries:?}"),
        );
    }
    if awaits_retention && parameters.retention_slots <= MAX_AWAITED_RETENTION_SLOTS {
        // Halts and jumps delay the end of retention for one retention period.
        let max_slots = 2 * parameters.get_expiry_slot(0) + MAX_RECOVERY_SLOTS;
        *workload.counters.entry("ends of retention in the ledger").or_default() += 1;
        if !cluster
            .wait_until(max_slots, |cluster| {
                have_all_heads(cluster, |head| head.retained_start > slot)
            })
            .await
        {
            report(8, format!("the retention of slot {slot} does not end; {}", describe_heads()));
        }
    }

    let history = cluster.observer.ledger.lock();
    for package in
        workload.list_expired().filter(|package| history.is_certified(&package.report.hash().0))
    {
        report(3, format!("package {} is certified", to_hex(&package.hash())));
    }
    let height = history.state.as_ref().map_or(0, |state| state.header().height);
    let uncertified_count =
        history.entries.keys().filter(|entry| !history.certified.contains_key(entry)).count();
    workload.counters.extend([
        ("ledger blocks", height),
        ("ledger blocks after a round change", history.late_block_count),
        ("stored entries that the ledger has certified", history.certified.len() as u64),
        ("stored entries that it has not certified", uncertified_count as u64),
    ]);
}
