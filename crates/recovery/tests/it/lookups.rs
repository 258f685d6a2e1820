//! Finding guarantees. All times are virtual.

use std::time::Duration;

use coreguard_network::TrafficClass;
use coreguard_protocol::{
    WorkReportHash,
    messages::{GuaranteeKey, kind},
};
use coreguard_recovery::{Error, Recovery};
use tokio::time::sleep;

use crate::cluster::{Behavior, Cluster, RETENTION_SLOTS, SLOT, measure};

fn get_unknown_key() -> GuaranteeKey {
    GuaranteeKey::Package([7; 32].into())
}

async fn find_reports(
    client: &Recovery,
    keys: &[GuaranteeKey],
) -> Result<Vec<Vec<WorkReportHash>>, Error> {
    let found = client.find_guarantees(keys, TrafficClass::Critical).await?;
    Ok(found.iter().map(|matches| matches.iter().map(|g| g.report_hash()).collect()).collect())
}

#[tokio::test(start_paused = true)]
async fn local_keys_need_no_request_and_unknown_ones_take_a_second() {
    let mut cluster = Cluster::start(102, &[20]);
    let guarantee = cluster.publish(4, 100, 1).guarantee.clone();
    let report = guarantee.report_hash();
    let keys = [
        GuaranteeKey::Report(report),
        GuaranteeKey::Package(guarantee.package_hash()),
        GuaranteeKey::SegmentsRoot(guarantee.segments_root()),
    ];
    let (validator, client) = (cluster.create_validator_recovery(0), cluster.create_client().await);
    assert_eq!(find_reports(&validator, &[keys[0], keys[2]]).await, Ok(vec![vec![report]; 2]));
    assert_eq!(validator.get_stats().request_count, 0);
    for reader in [&validator, &client] {
        assert_eq!(find_reports(reader, &keys).await, Ok(vec![vec![report]; 3]));
    }
    let many_keys = [vec![keys[0]; 1_500], vec![get_unknown_key()]].concat();
    let (result, elapsed) = measure(find_reports(&client, &many_keys)).await;
    assert_eq!(result, Ok([vec![vec![report]; 1_500], vec![vec![]]].concat()));
    assert!(elapsed < Duration::from_millis(1_100), "{elapsed:?}");
}

#[tokio::test(start_paused = true)]
async fn a_package_hash_costs_its_guarantor_nothing_and_another_validator_a_sample() {
    let mut cluster = Cluster::start(300, &[2]);
    let package = cluster.publish(4, 100, 1);
    let keys = [GuaranteeKey::Package(package.guarantee.package_hash())];
    let other = (0..).find(|index| !package.guarantors.contains(index)).unwrap();
    let [guarantor, validator] =
        [package.guarantors[0], other].map(|index| cluster.create_validator_recovery(index));
    let client = cluster.create_client().await;
    // The last request is for the package itself.
    for (reader, request_count) in [(guarantor, 0), (validator, 80 + 1), (client, 300 + 1)] {
        assert_eq!(
            find_reports(&reader, &keys).await,
            Ok(vec![vec![package.guarantee.report_hash()]])
        );
        assert_eq!(reader.get_stats().request_count, request_count);
    }
}

#[tokio::test(start_paused = true)]
async fn a_guarantee_that_is_still_being_pushed_is_found() {
    let mut cluster = Cluster::start(102, &[20]);
    let (validator, client) = (cluster.create_validator_recovery(0), cluster.create_client().await);
    // The validator gets only its own copy; the client sees a third of the validators get theirs.
    for (reader, recipients) in [(&validator, 0..1), (&client, 1..35)] {
        let exports = cluster.generate_exports(1);
        let package = cluster.guarantee(0, 100, &exports, &exports);
        let keys = [GuaranteeKey::SegmentsRoot(package.guarantee.segments_root())];
        let (result, ()) = tokio::join!(find_reports(reader, &keys), async {
            sleep(Duration::from_millis(600)).await;
            recipients.for_each(|validator| cluster.get_server(validator).store(&package));
        });
        assert_eq!(result, Ok(vec![vec![package.guarantee.report_hash()]]));
    }
}

async fn check_import_from_slow_guarantors(validator_count: u16) {
    let mut cluster = Cluster::start(validator_count, &[2]);
    let exports = cluster.generate_exports(1);
    let package = cluster.guarantee(0, 100, &exports, &exports);
    package.guarantors.iter().for_each(|&index| cluster.get_server(index).store(&package));
    cluster.set_behavior(&package.guarantors, Behavior::Delayed(Duration::from_millis(500)));
    let other = (0..).find(|index| !package.guarantors.contains(index)).expect("a non-guarantor");
    let (validator, guarantee) = (cluster.create_validator_recovery(other), &package.guarantee);
    for key in [
        GuaranteeKey::SegmentsRoot(guarantee.segments_root()),
        GuaranteeKey::Package(guarantee.package_hash()),
    ] {
        let result = find_reports(&validator, &[key]).await;
        assert_eq!(
            result,
            Ok(vec![vec![guarantee.report_hash()]]),
            "unknown among {validator_count}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_parent_that_only_its_slow_guarantors_hold_is_found_for_an_import() {
    check_import_from_slow_guarantors(9).await;
    check_import_from_slow_guarantors(63).await;
}

#[tokio::test(start_paused = true)]
async fn a_parent_that_only_its_slow_guarantors_hold_is_found_for_an_audit() {
    for validator_count in [9, 102] {
        let mut cluster = Cluster::start(validator_count, &[2]);
        let exports = cluster.generate_exports(1);
        let package = cluster.guarantee(0, 100, &exports, &exports);
        package.guarantors.iter().for_each(|&index| cluster.get_server(index).store(&package));
        cluster.set_behavior(&package.guarantors, Behavior::Delayed(Duration::from_millis(500)));
        let guarantee = &package.guarantee;
        for key in [
            GuaranteeKey::SegmentsRoot(guarantee.segments_root()),
            GuaranteeKey::Package(guarantee.package_hash()),
        ] {
            let client = cluster.create_client().await;
            let found = client.find_uncertified_guarantees(&[key], TrafficClass::Reads).await;
            assert_eq!(found.unwrap()[0][0].report_hash(), guarantee.report_hash());
        }
    }
}

/// An open bug: see `journal/bugs/guaranteed-parent-called-unknown.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "unknown among 102")]
async fn a_parent_that_only_its_slow_guarantors_hold_is_found_in_a_large_network() {
    check_import_from_slow_guarantors(102).await;
}

#[tokio::test(start_paused = true)]
async fn silent_validators_delay_the_refusal_of_an_invented_root_by_less_than_a_second() {
    let cluster = Cluster::start(9, &[2]);
    let keys = [GuaranteeKey::SegmentsRoot([7; 32].into())];
    for (silent_validators, max_ms) in [(&[][..], 1_000), (&[6, 7, 8], 1_900)] {
        cluster.set_behavior(silent_validators, Behavior::Mute);
        let (result, elapsed) =
            measure(find_reports(&cluster.create_validator_recovery(0), &keys)).await;
        assert_eq!(result, Ok(vec![vec![]]));
        assert!(elapsed < Duration::from_millis(max_ms), "{elapsed:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn only_synced_honest_peers_make_a_key_unknown() {
    let mut cluster = Cluster::start(12, &[2]);
    cluster.publish(0, 100, 1);
    let (client, everyone) = (cluster.create_client().await, cluster.shuffle_validators());
    for (behavior, error) in [
        (Behavior::Unsynced, Error::NotSynced),
        (Behavior::Mute, Error::Unreachable),
        (Behavior::WrongGuarantee, Error::Unreachable),
    ] {
        cluster.set_behavior(&everyone[2..], behavior);
        assert_eq!(find_reports(&client, &[get_unknown_key()]).await, Err(error));
    }
    assert_eq!(client.get_stats().bad_responders.len(), 10);
}

#[tokio::test(start_paused = true)]
async fn an_expired_guarantee_is_returned_after_the_schedule_has_ended() {
    let mut cluster = Cluster::start(6, &[2]);
    let report = cluster.publish(0, 100, 1).guarantee.report_hash();
    sleep(SLOT * 2 * RETENTION_SLOTS).await;
    let client = cluster.create_client().await;
    assert_eq!(
        find_reports(&client, &[GuaranteeKey::Report(report)]).await,
        Ok(vec![vec![report]])
    );
}

#[tokio::test(start_paused = true)]
async fn the_minority_of_a_partition_cannot_make_a_certified_package_unknown_to_a_client() {
    let mut cluster = Cluster::start(150, &[20]);
    let (client, everyone) = (cluster.create_client().await, cluster.shuffle_validators());
    let exports = cluster.generate_exports(1);
    let package = cluster.guarantee(0, 100, &exports, &exports);
    let holders = &everyone[..cluster.parameters().quorum()];
    holders.iter().for_each(|&validator| cluster.get_server(validator).store(&package));
    cluster.set_behavior(holders, Behavior::Mute);
    let keys = [GuaranteeKey::Package(package.guarantee.package_hash())];
    assert_eq!(find_reports(&client, &keys).await, Err(Error::Unreachable));
}

#[tokio::test(start_paused = true)]
async fn denials_of_fewer_than_two_thirds_do_not_make_a_key_unknown_to_a_client() {
    let mut cluster = Cluster::start(12, &[2]);
    cluster.publish(0, 100, 1);
    let (client, everyone) = (cluster.create_client().await, cluster.shuffle_validators());
    let two_thirds = cluster.parameters().two_thirds();
    cluster.set_behavior(&everyone[two_thirds..], Behavior::Mute);
    assert_eq!(find_reports(&client, &[get_unknown_key()]).await, Ok(vec![vec![]]));
    // A faulty third and three validators outside the certificate would answer like this.
    cluster.set_behavior(&everyone[two_thirds - 1..], Behavior::Mute);
    assert_eq!(find_reports(&client, &[get_unknown_key()]).await, Err(Error::Unreachable));
}

#[tokio::test(start_paused = true)]
async fn an_expired_guarantee_does_not_answer_for_its_segments_root_while_peers_are_silent() {
    let mut cluster = Cluster::start(12, &[2]);
    let guarantee = cluster.publish(0, 100, 1).guarantee.clone();
    sleep(SLOT * 2 * RETENTION_SLOTS).await;
    let (client, everyone) = (cluster.create_client().await, cluster.shuffle_validators());
    let keys = [GuaranteeKey::SegmentsRoot(guarantee.segments_root())];
    let expired = Ok(vec![vec![guarantee.report_hash()]]);
    assert_eq!(find_reports(&client, &keys).await, expired);

    // The silent validators may hold a newer package with the same exports.
    cluster.set_behavior(&everyone[2..], Behavior::Mute);
    assert_eq!(find_reports(&client, &keys).await, Err(Error::Unreachable));
    // The two that answer may have signed the expired report to hide a certified one.
    let keys = [GuaranteeKey::Package(guarantee.package_hash())];
    assert_eq!(find_reports(&client, &keys).await, Err(Error::Unreachable));
    let keys = [GuaranteeKey::Report(guarantee.report_hash())];
    assert_eq!(find_reports(&client, &keys).await, expired);
}

/// Returns the lookups and the surveys with which a validator finds a young parent by its hash, and the
/// time that it takes. `set_behaviors` gets the other validators in random order.
async fn count_import_requests(
    validator_count: u16,
    set_behaviors: impl Fn(&Cluster, &[u16]),
) -> (usize, usize, Duration) {
    let mut cluster = Cluster::start(validator_count, &[20]);
    let package = cluster.publish(4, 100, 1);
    let mut others = cluster.shuffle_validators();
    others.retain(|index| !package.guarantors.contains(index));
    let validator = cluster.create_validator_recovery(others.remove(0));
    set_behaviors(&cluster, &others);
    let keys = [GuaranteeKey::Package(package.guarantee.package_hash())];
    let (result, elapsed) = measure(find_reports(&validator, &keys)).await;
    assert_eq!(result, Ok(vec![vec![package.guarantee.report_hash()]]));
    let count_requests = |kind| cluster.count_requests(kind).into_iter().sum();
    (count_requests(kind::FIND_GUARANTEES), count_requests(kind::SURVEY_KEY), elapsed)
}

#[tokio::test(start_paused = true)]
async fn slow_replies_do_not_widen_the_sample_for_a_package_hash() {
    for (validator_count, sample_size) in [(36, 35), (297, 80), (1_023, 96)] {
        let delay_replies = |cluster: &Cluster, others: &[u16]| {
            for (index, &validator) in (0..).zip(others) {
                let delay = Duration::from_millis(600 + 100 * (index % 30));
                cluster.set_behavior(&[validator], Behavior::Delayed(delay));
            }
        };
        let (lookup_count, survey_count, _) =
            count_import_requests(validator_count, delay_replies).await;
        assert_eq!((lookup_count, survey_count), (sample_size, 0), "among {validator_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_sample_for_a_package_hash_widens_for_mute_validators() {
    for (mute_count, max_lookup_count) in [(30, 192), (98, 2 * 297)] {
        let mute = |cluster: &Cluster, others: &[u16]| {
            cluster.set_behavior(&others[..mute_count], Behavior::Mute)
        };
        let (lookup_count, survey_count, elapsed) = count_import_requests(297, mute).await;
        assert!((81..=max_lookup_count).contains(&lookup_count), "{lookup_count} lookups");
        assert!(survey_count == 0 && elapsed < Duration::from_secs(2), "{elapsed:?}");
    }
}

/// The faulty third and the validators outside the certificate answer at once, with a false report.
#[tokio::test(start_paused = true)]
async fn fast_validators_without_a_certified_report_cannot_complete_the_sample() {
    let mut cluster = Cluster::start(297, &[2]);
    let exports = [(); 2].map(|()| cluster.generate_exports(1));
    let rng = cluster.rng.clone();
    let [certified, forged] = exports.map(|exports| {
        cluster.rng = rng.clone();
        cluster.guarantee(0, 100, &exports, &exports)
    });
    assert_eq!(certified.package.hash(), forged.package.hash());
    let mut everyone = cluster.shuffle_validators();
    everyone.sort_by_key(|index| certified.guarantors.contains(index));
    let (holders, others) = everyone.split_at(cluster.parameters().confirmation_threshold());
    holders.iter().for_each(|&validator| cluster.get_server(validator).store(&certified));
    others.iter().for_each(|&validator| cluster.get_server(validator).store(&forged));
    cluster.set_behavior(holders, Behavior::Delayed(Duration::from_secs(1)));
    let keys = [GuaranteeKey::Package(certified.package.hash())];
    let found = find_reports(&cluster.create_validator_recovery(others[0]), &keys).await;
    assert_ne!(found, Ok(vec![vec![forged.guarantee.report_hash()]]));
}
