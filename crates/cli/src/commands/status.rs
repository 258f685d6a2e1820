//! `coreguard status`.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use coreguard_client::{AdmissionStatus, Client, NetworkStatus, RollupStatus, ValidatorStatus};
use coreguard_protocol::{
    CoreBudget, Group, MAX_CLOCK_SKEW, Parameters, Public, ValIndex,
    hex::parse_hex,
    messages::{CoreQueue, CustodyStatus, RepairBacklog},
};
use serde_json::Value;

use crate::{
    inputs::NetworkArg,
    output::{Report, format_time},
};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    network: NetworkArg,
    /// How many retained packages to count the holders of
    #[arg(long, value_name = "COUNT", default_value_t = 4, value_parser = clap::value_parser!(u8).range(..=64))]
    samples: u8,
    /// Also print this epoch's groups of guarantors, and batches for a rolling restart
    #[arg(long)]
    groups: bool,
    /// Also print the limits of the rollup with this public key, and their use
    #[arg(long, value_name = "KEY", value_parser = parse_hex::<Public>)]
    builder: Option<Public>,
}

pub async fn run(args: Args) -> Result<Report> {
    (args.network)
        .run_with_client(async |client| {
            let (status, parameters) = (client.fetch_network_status().await?, client.parameters());
            ensure!(status.count_live() > 0, client.explain_silence());
            let mut samples = client.sample_holder_counts(args.samples.into()).await?;
            if args.samples > 0 {
                samples.extend(client.find_weakest_package(&status).await);
            }
            let sampled_reports =
                BTreeSet::from_iter(samples.iter().map(|(guarantee, _)| guarantee.report_hash()));
            let backlog = RepairBacklog::new(status.repair_statuses.iter().flatten());
            let rollups = client.fetch_rollups().await?;
            // Most of the status is known even if the head is not.
            let head = client.trust_last_known_roster().fetch_ledger_head().await.ok();
            let (now, block_interval) =
                (client.clock().now(), status.epoch.roster().get_block_interval());
            let fewest_holders = samples.iter().min_by_key(|(_, holder_count)| holder_count);

            // The median is right even while some validators lie or lag.
            let mut end_epochs: Vec<_> = status
                .validators
                .iter()
                .flatten()
                .map(|status| status.node.schedule_end_epoch)
                .collect();
            end_epochs.sort_unstable();
            let end_epoch = end_epochs[end_epochs.len() / 2];
            let next_rotation_slot = parameters.get_rotation(status.slot).end;
            let format_slot = |slot| format_time(parameters.get_slot_start(slot));
            let is_skewed = |status: &ValidatorStatus| {
                u128::from(status.clock_offset_ms.unsigned_abs()) > MAX_CLOCK_SKEW.as_millis()
            };
            let is_syncing = |status: &ValidatorStatus| status.node.first_signable_anchor.is_none();
            let select_by_custody = |is_selected: fn(CustodyStatus) -> bool| {
                select_validators(&status, |status| {
                    status.and_then(|status| status.custody).is_some_and(is_selected)
                })
            };
            let budget = CoreBudget::new(parameters, status.epoch.roster());
            let mut report = Report::default()
                .with_hex("network_id", &client.network().id())
                .with("slot", status.slot)
                .with("epoch", parameters.get_epoch_index(status.slot))
                .with("validator_count", parameters.validator_count)
                .with("live_count", status.count_live())
                .with("assuring_count", status.count_assuring())
                .with("quorum", parameters.quorum())
                .with("has_quorum", status.count_assuring() >= parameters.quorum())
                .with(
                    "unreachable_validators",
                    select_validators(&status, |status| status.is_none()),
                )
                .with("partitioned_validators", status.get_partitioned_validators())
                .with(
                    "syncing_validators",
                    select_validators(&status, |status| status.is_some_and(is_syncing)),
                )
                .with(
                    "skewed_validators",
                    select_validators(&status, |status| status.is_some_and(is_skewed)),
                )
                .with(
                    "failing_disk_validators",
                    select_by_custody(|custody| custody.is_disk_failing),
                )
                .with(
                    "incomplete_validators",
                    select_validators(&status, |status| {
                        status.is_some_and(ValidatorStatus::may_be_incomplete)
                    }),
                )
                .with("replaced_still_needed", select_replaced(client, &status, Some(false)))
                .with("replaced_may_stop", select_replaced(client, &status, Some(true)))
                .with("replaced_unreachable", select_replaced(client, &status, None))
                .with("versions", group_by_version(&status))
                .with("rollups", describe_rollups(parameters, &rollups, false))
                .with("pending_rollups", describe_rollups(parameters, &rollups, true))
                .with("packages_per_slot", budget.packages_per_slot)
                .with("bytes_per_slot", budget.bytes_per_slot)
                .with("cores_without_pair", status.get_cores_without_pair())
                .with("overloaded_cores", describe_queues(&client.fetch_core_queues(&status).await))
                .with("ledger_height", head.map(|head| head.height))
                .with("ledger_age_ms", head.map(|head| head.get_age(now).as_millis() as u64))
                .with("is_ledger_halted", head.map(|head| head.is_halted(now, block_interval)))
                .with("first_open_slot", head.map(|head| head.closed_end))
                .with("first_retained_slot", head.map(|head| head.retained_start))
                .with("next_rotation_slot", next_rotation_slot)
                .with("next_rotation_time", format_slot(next_rotation_slot))
                .with("has_schedule_ended", parameters.get_epoch_index(status.slot) >= end_epoch)
                .with("schedule_end_epoch", end_epoch)
                .with("schedule_end_time", format_slot(parameters.get_epoch_start(end_epoch)))
                .with("sampled_package_count", sampled_reports.len())
                .with("fewest_holders", fewest_holders.map(|(_, holder_count)| *holder_count))
                .with("recovery_threshold", parameters.recovery_threshold())
                .with("missing_shard_count", backlog.missing_shard_count)
                .with("missing_bytes", backlog.missing_bytes)
                .with("repair_remaining_secs", backlog.remaining_time.map(|time| time.as_secs()));
            if let Some(builder) = args.builder {
                let statuses = client.fetch_admission(builder).await?;
                report = report
                    .with("admission", Value::from_iter(statuses.iter().map(describe_admission)));
            }
            if !args.groups {
                return Ok(report);
            }
            let groups: Vec<_> = status.get_groups().collect();
            let next_epoch_slot = parameters.get_epoch_start(status.epoch.index() + 1);
            Ok(report
                .with("groups", serde_json::to_value(&groups)?)
                .with("restart_batches", plan_restart_batches(&groups))
                .with("groups_end_time", format_slot(next_epoch_slot)))
        })
        .await
}

/// Splits the validators into six batches, each with one member of half of the groups. One member
/// of every group would be a third of the validators, which leaves one fewer than the quorum.
fn plan_restart_batches(groups: &[Group]) -> Vec<Vec<ValIndex>> {
    (groups.chunks(groups.len().div_ceil(2)))
        .flat_map(|half| (0..3).map(|member| half.iter().map(|group| group[member]).collect()))
        .collect()
}

/// Returns the indices of the validators that answered, by release.
fn group_by_version(status: &NetworkStatus) -> Value {
    let mut indices = BTreeMap::<&str, Vec<ValIndex>>::new();
    for index in select_validators(status, |status| status.is_some()) {
        let version = status.versions[usize::from(index)].as_deref();
        indices.entry(version.unwrap_or("unknown")).or_default().push(index);
    }
    indices.into_iter().collect()
}

fn describe_rollups(parameters: &Parameters, rollups: &[RollupStatus], is_pending: bool) -> Value {
    let format_epoch =
        |epoch| format_time(parameters.get_slot_start(parameters.get_epoch_start(epoch)));
    let describe_rollup = |rollup: &RollupStatus| {
        let mut report = Report::default()
            .with("core", rollup.core)
            .with_hex("authorizer_hash", &rollup.authorizer_hash);
        if let Some(epoch) = rollup.start_epoch {
            report = report.with("start_epoch", epoch).with("start_time", format_epoch(epoch));
        }
        if let Some(epoch) = rollup.end_epoch {
            report = report.with("end_epoch", epoch).with("end_time", format_epoch(epoch));
        }
        report.into_json()
    };
    rollups
        .iter()
        .filter(|rollup| rollup.start_epoch.is_some() == is_pending)
        .map(describe_rollup)
        .collect()
}

fn describe_admission(AdmissionStatus { core, quota, recent_use, .. }: &AdmissionStatus) -> Value {
    Report::default()
        .with("core", *core)
        .with("quota_packages_per_slot", quota.packages_per_slot.map(u32::from))
        .with("quota_bytes_per_slot", quota.bytes_per_slot.map(u32::from))
        .with("builder_package_count", recent_use.map(|used| used.builder_package_count))
        .with("builder_bytes", recent_use.map(|used| used.builder_bytes))
        .with("core_package_count", recent_use.map(|used| used.core_package_count))
        .with("core_bytes", recent_use.map(|used| used.core_bytes))
        .into_json()
}

/// Describes the cores that have a waiting package, or have had a refusal or a cancellation. One
/// whose guarantors do not answer has `null` counts.
fn describe_queues(queues: &[Option<CoreQueue>]) -> Value {
    (queues.iter().enumerate())
        .filter(|(_, queue)| {
            queue
                .is_none_or(|queue| CoreQueue { running_count: 0, ..queue } != CoreQueue::default())
        })
        .map(|(core, queue)| {
            Report::default()
                .with("core", core)
                .with("running_count", queue.map(|queue| queue.running_count))
                .with("waiting_count", queue.map(|queue| queue.waiting_count))
                .with("cancelled_count", queue.map(|queue| queue.cancelled_count))
                .with("overloaded_count", queue.map(|queue| queue.overloaded_count))
                .with("rate_limited_count", queue.map(|queue| queue.rate_limited_count))
                .into_json()
        })
        .collect()
}

fn select_validators(
    status: &NetworkStatus,
    is_selected: impl Fn(Option<&ValidatorStatus>) -> bool,
) -> Vec<ValIndex> {
    (0..)
        .zip(&status.validators)
        .filter_map(|(index, result)| is_selected(result.as_ref().ok()).then_some(index))
        .collect()
}

/// Returns the replaced validators that answered `may_stop`, as `network peers` prints them.
fn select_replaced(client: &Client, status: &NetworkStatus, may_stop: Option<bool>) -> Vec<String> {
    (status.replaced_validators.iter())
        .filter(|replaced| replaced.is_reachable.then_some(replaced.may_stop) == may_stop)
        .map(|replaced| client.get_reached_peer(&replaced.tenure.holder).to_string())
        .collect()
}

#[cfg(test)]
mod tests {
    use coreguard_protocol::Parameters;

    use super::*;

    #[test]
    fn restart_batches_cover_all_validators_and_leave_a_quorum_and_every_pair() {
        for validator_count in [6, 9, 12, 1_023] {
            let validators: Vec<ValIndex> = (0..validator_count).collect();
            let quorum = Parameters::new(validator_count, Default::default()).quorum();
            let batches = plan_restart_batches(validators.as_chunks().0);
            for batch in &batches {
                assert!(validators.len() - batch.len() >= quorum);
                assert!(batch.is_sorted_by(|left, right| left / 3 < right / 3));
            }
            let mut restarted = batches.concat();
            restarted.sort_unstable();
            assert_eq!(restarted, validators);
        }
    }
}
