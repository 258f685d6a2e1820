//! The signed `packages_per_slot` and `bytes_per_slot`, and changes of them in a running network.

use coreguard_coding::EncodedPackage;
use coreguard_protocol::{CoreBudget, Roster, Slot, get_group_quota};
use coreguard_simulation::{FaultyPeer, RepeatedKey};

use super::*;

const EPOCH_SLOTS: Slot = 2 * ROTATION_SLOTS;

/// Runs `scenario` in the second rotation of a network that admits `packages_per_slot`, and whose
/// schedule ends with that rotation.
fn run_with_rate(packages_per_slot: u32, scenario: impl AsyncFnOnce(&mut Cluster, &Builder)) {
    let mut config = ClusterConfig { epoch_count: 1, packages_per_slot, ..build_config() };
    config.parameters.epoch_slots = EPOCH_SLOTS;
    run_with(config, async |cluster| {
        let builder = Builder::new(cluster, get_builder_key(), 0);
        cluster.wait_for_slot(ROTATION_SLOTS).await;
        scenario(cluster, &builder).await;
    });
}

async fn publish_change(cluster: &mut Cluster, edit: impl FnOnce(&mut Roster)) {
    cluster.append_record(10, edit);
    cluster.publish_schedule().await;
}

/// Offers `rate` packages of `len` bytes per slot to one lead until `end_slot`, without retries.
/// Returns the numbers of offers and of receipts. Every other package must be `RateLimited`.
async fn offer_until(
    cluster: &mut Cluster,
    builder: &Builder,
    (rate, len): (u32, usize),
    end_slot: Slot,
) -> (usize, usize) {
    let mut submissions = Vec::new();
    while cluster.get_slot() < end_slot {
        let (client, lead) = (builder.client.clone(), cluster.get_guarantors(0)[0]);
        let package = builder.prepare(cluster, len, Duration::ZERO);
        submissions.push(tokio::spawn(async move {
            let refusal = submit_to(&client, lead, &package.signed).await.err();
            refusal.inspect(|refusal| assert_eq!(refusal.reason, Reason::RateLimited)).is_none()
        }));
        sleep(SLOT / rate).await;
    }
    let results = Vec::from_iter(join_all(submissions).await.into_iter().map(Result::unwrap));
    (results.len(), results.iter().filter(|&&has_receipt| has_receipt).count())
}

#[test]
fn running_network_raises_its_rate_from_the_next_signed_epoch() {
    run_with_rate(2, async |cluster, builder| {
        publish_change(cluster, |roster| roster.set_packages_per_slot(48)).await;
        let (_, receipt_count) = offer_until(cluster, builder, (8, 1_000), EPOCH_SLOTS).await;
        assert!((20..=26).contains(&receipt_count), "{receipt_count}");
        // The backlog of the old rate drains first.
        cluster.wait_for_slot(EPOCH_SLOTS + 2).await;
        let end_slot = EPOCH_SLOTS + ROTATION_SLOTS - 1;
        let (offer_count, receipt_count) =
            offer_until(cluster, builder, (48, 1_000), end_slot).await;
        assert_eq!(receipt_count, offer_count);
    });
}

#[test]
fn lower_rate_does_not_refuse_the_reports_of_the_previous_epoch() {
    run_with_rate(24, async |cluster, builder| {
        publish_change(cluster, |roster| roster.set_packages_per_slot(1)).await;
        let (offer_count, receipt_count) =
            offer_until(cluster, builder, (16, 1_000), EPOCH_SLOTS - 1).await;
        assert_eq!(receipt_count, offer_count);
        // Its shards reach the assurers in the new epoch.
        let package = builder.prepare(cluster, 1_000, SLOT * 5 / 4);
        submit_to(&builder.client, cluster.get_guarantors(0)[0], &package.signed).await.unwrap();
        cluster.wait_for_slot(EPOCH_SLOTS + 1).await;
        let (_, receipt_count) = offer_until(cluster, builder, (8, 1_000), EPOCH_SLOTS + 9).await;
        assert!((8..=10).contains(&receipt_count), "{receipt_count}");
    });
}

#[test]
fn package_whose_report_exceeds_bytes_per_slot_is_refused_as_oversize() {
    run_with_rate(48, async |cluster, builder| {
        let report = builder.prepare(cluster, 200_000, Duration::ZERO).report.clone();
        let budget = coreguard_protocol::CoreBudget::find(&*cluster.schedule, cluster.get_slot());
        let limit = budget.unwrap().measure_report(&report) as u32 - 1;
        publish_change(cluster, |roster| roster.set_bytes_per_slot(Some(limit))).await;
        cluster.wait_for_slot(EPOCH_SLOTS).await;
        let (package, lead) =
            (builder.prepare(cluster, 200_000, Duration::ZERO), cluster.get_guarantors(0)[0]);
        expect_refusal(Reason::Oversize, submit_to(&builder.client, lead, &package.signed)).await;
        assert_eq!(cluster.observer.count_refines(lead, &package), 1);
    });
}

#[test]
fn bytes_per_slot_limits_large_packages_below_the_package_rate() {
    run_with_rate(48, async |cluster, builder| {
        publish_change(cluster, |roster| roster.set_bytes_per_slot(Some(1_000_000))).await;
        cluster.wait_for_slot(EPOCH_SLOTS).await;
        let package = builder.prepare(cluster, 1_000_000, Duration::ZERO);
        let submission = submit_to(&builder.client, cluster.get_guarantors(0)[0], &package.signed);
        expect_refusal(Reason::Oversize, submission).await;
        // Four fit a slot, and the burst is two slots.
        let (_, receipt_count) =
            offer_until(cluster, builder, (12, 225_000), EPOCH_SLOTS + 6).await;
        assert!((28..=34).contains(&receipt_count), "{receipt_count}");
    });
}

#[test]
fn builder_sees_its_quota_and_its_part_of_the_use() {
    let quota = Quota { packages_per_slot: NonZeroU32::new(1), bytes_per_slot: None };
    run_with_second_builder(quota, async |cluster, builder| {
        let package = builder.prepare(cluster, 50_000, Duration::ZERO);
        certify(cluster, &package).await;
        certify_small(cluster, 0).await;
        let fetch_status = async || {
            let statuses = builder.client.fetch_admission(builder.key.public()).await.unwrap();
            assert_eq!(statuses.len(), 1);
            statuses[0]
        };
        let status = fetch_status().await;
        assert_eq!((status.core, status.quota, status.budget.packages_per_slot), (0, quota, 2));
        let used = status.recent_use.unwrap();
        assert_eq!((used.builder_package_count, used.core_package_count), (1, 2));
        assert!(
            (62_312..63_000).contains(&used.builder_bytes) && used.core_bytes > 90_000,
            "{used:?}"
        );
        sleep(SLOT).await;
        assert_eq!(fetch_status().await.recent_use, Some(Default::default()));
        cluster.kill(cluster.get_guarantors(0));
        assert_eq!(fetch_status().await.recent_use, None);
    });
}

#[test]
fn restarted_group_keeps_the_rate_for_the_rest_of_its_rotation() {
    run_with_rate(48, async |cluster, builder| {
        offer_until(cluster, builder, (24, 1_000), ROTATION_SLOTS + 3).await;
        let group = cluster.get_guarantors(0);
        cluster.kill(group);
        cluster.restart(group).await;
        cluster.wait_for_slot(cluster.get_slot() + 1).await;
        let (offer_count, receipt_count) =
            offer_until(cluster, builder, (24, 1_000), EPOCH_SLOTS - 1).await;
        assert!(
            offer_count >= 48 && receipt_count == offer_count,
            "{receipt_count} of {offer_count}"
        );
    });
}

#[test]
fn assurers_charge_a_faulty_group_for_its_outputs() {
    run_with_rate(48, async |cluster, builder| {
        publish_change(cluster, |roster| roster.set_bytes_per_slot(Some(200_000))).await;
        cluster.wait_for_slot(EPOCH_SLOTS).await;
        let (pair, slot) = (cluster.get_pair(0), cluster.get_slot());
        let honest = builder.prepare(cluster, 1_000, Duration::ZERO);
        let mut template = TestPackage {
            signed: honest.signed.clone(),
            bundle: honest.bundle.clone(),
            report: honest.report.clone(),
            exports: honest.exports.clone(),
            shards: EncodedPackage::encode(
                cluster.parameters().code(),
                honest.bundle.encoded(),
                &honest.exports,
            ),
        };
        template.report.results[0].result = Ok(vec![1; 45_000].into());
        let budget = CoreBudget::find(&*cluster.schedule, slot).unwrap();
        let cost = budget.get_cost(budget.measure_report(&template.report));
        let limit = get_group_quota(&cluster.parameters().get_rotation(slot)) / cost;
        assert!(limit < 100, "{limit}");
        let (peer, assurer) = (FaultyPeer::start(cluster, pair[0]), cluster.get_guarantors(1)[0]);
        let mut stored_count = 0;
        for _ in 0..100 {
            let forgery = cluster.forge(&template, RepeatedKey::SegmentsRoot, pair, slot);
            stored_count += u64::from(peer.push_shard(assurer, &forgery).await.is_some());
        }
        assert_eq!(stored_count, limit);
    });
}
