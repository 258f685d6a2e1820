//! Replaced validators that hide the later records decide neither the time nor a final answer.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::{ops::Range, sync::Arc, time::Duration};

use coreguard_client::{Client, ClientConfig, Cursor, Error, PackageFilter};
use coreguard_protocol::{
    ChainView, EpochIndex, Schedule, Slot, ValIndex, codec,
    messages::{GuaranteeKey, kind},
};
use coreguard_runtime::TokioClock;
use coreguard_simulation::{Cluster, ClusterConfig, FaultyPeer, HostIndex, TestPackage, get_peer};

use crate::{schedule_conflicts::write_schedule_log, support::*};

/// The only validator of the first record that is not replaced.
const REMAINING_HOST: HostIndex = 5;
const YEAR: Duration = Duration::from_secs(365 * 24 * 3_600);

/// Replaces hosts 0 to 4, and runs `scenario` with a package of the new validators. The replaced keys
/// claim that the schedule has ended and that their time is `lead` ahead, and [`REMAINING_HOST`] is down.
fn run_with_retired_roster(
    lead: Duration,
    retention_slots: Slot,
    scenario: impl AsyncFnOnce(&mut Cluster, &TestPackage),
) {
    let mut config = ClusterConfig { epoch_count: 2, ..ClusterConfig::new(1, 6) };
    config.parameters.retention_slots = retention_slots;
    run_with(config, async |cluster| {
        let first_schedule = Arc::new(Schedule::new(cluster.schedule.network().clone()));
        let successors =
            Vec::from_iter((0..REMAINING_HOST).map(|index| cluster.replace_validator(index, 1)));
        cluster.append_record(100, |_| {});
        cluster.publish_schedule().await;
        cluster.restart(successors).await;
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(9)).await;
        let package = certify_small(cluster, 0).await;
        cluster.wait_slots(30).await;

        let schedule = std::mem::replace(&mut cluster.schedule, first_schedule);
        let _peers = Vec::from_iter((0..REMAINING_HOST).map(|host| {
            cluster.get_host(host).set_clock_offset(lead.as_millis() as i64);
            FaultyPeer::start(cluster, host)
        }));
        cluster.schedule = schedule;
        cluster.kill([REMAINING_HOST]);
        scenario(cluster, &package).await;
    });
}

/// Returns a client that knows only the first record. Call it at the start of a slot.
pub fn create_new_client(cluster: &Cluster) -> Client {
    let schedule = Arc::new(Schedule::new(cluster.schedule.network().clone()));
    let config = ClientConfig {
        clock: Arc::new(TokioClock::new(cluster.parameters().get_slot_start(cluster.get_slot()))),
        seed: [1; 32].into(),
        ..ClientConfig::new(schedule, cluster.network.bind(1_000, cluster.link))
    };
    Client::new(config).unwrap()
}

#[test]
fn new_client_takes_no_time_and_no_denial_from_replaced_validators() {
    run_with_retired_roster(YEAR, 10_000, async |cluster, package| {
        let (client, key) = (create_new_client(cluster), GuaranteeKey::Package(package.hash()));
        assert!(!client.sync_clock().await);
        let result = client.find_guarantee(key).await;
        assert!(matches!(result, Err(Error::UnknownEpoch { .. })), "{result:?}");
        client.confirm_absence(key).await.unwrap_err();
        client.list_guarantees(0, 0..Slot::MAX).await.unwrap_err();

        cluster.restart([REMAINING_HOST]).await;
        cluster.wait_slots(4).await;
        assert_eq!(client.list_guarantees(0, 0..Slot::MAX).await.unwrap().len(), 1);
    });
}

#[test]
fn empty_disk_takes_no_time_and_no_history_from_replaced_validators() {
    for lead in [YEAR, Duration::ZERO] {
        run_with_retired_roster(lead, 10_000, async |cluster, package| {
            let host = cluster.get_holder(0, cluster.get_slot());
            cluster.wipe_disk(host);
            let others = Vec::from_iter(cluster.list_running_hosts());
            cluster.kill(others.clone());
            cluster.restart([host]).await;
            cluster.wait_slots(8).await;
            let status = cluster.get_host(host).get_status().unwrap();
            let time = Duration::from_millis(status.sync.time_ms);
            assert_eq!(cluster.parameters().get_slot(time), cluster.get_slot());
            assert!(!status.custody.is_complete_before(package.signed.anchor_slot + 1));

            cluster.restart(others.into_iter().chain([REMAINING_HOST])).await;
            wait_for_shards(
                cluster,
                host,
                &[cluster.observer.register(package.signed.clone())],
                20,
            )
            .await;
            assert!(cluster.wait_until_signing(8).await);
        });
    }
}

/// Anyone can replay the authority's records as an offer, and these cover the time that the liars claim.
#[test]
fn replayed_offer_gives_replaced_validators_no_say_in_the_time() {
    run_with_retired_roster(Duration::from_secs(600), 10_000, async |cluster, _| {
        cluster.kill(cluster.list_running_hosts());
        let host = cluster.get_holder(0, cluster.get_slot());
        restart_empty(cluster, host..host + 1).await;
        let (client, offer) = (cluster.create_client(), cluster.schedule.get_record_message(2));
        exchange(client.endpoint(), host, kind::OFFER_SCHEDULE, &[&codec::encode(&offer)])
            .await
            .unwrap();
        cluster.wait_slots(8).await;
        let time_ms = cluster.get_host(host).get_status().unwrap().sync.time_ms;
        let slot = cluster.parameters().get_slot(Duration::from_millis(time_ms));
        assert_eq!(slot, cluster.get_slot());
    });
}

#[test]
fn first_record_counts_for_nothing_after_its_retention_even_if_all_its_validators_agree() {
    run_with_retired_roster(YEAR, 40, async |cluster, package| {
        cluster.kill(cluster.list_running_hosts());
        cluster.wipe_disk(REMAINING_HOST);
        cluster.restart([REMAINING_HOST]).await;
        cluster.wait_slots(4).await;
        cluster.wait_for_rotation().await;
        let time_ms = cluster.get_host(REMAINING_HOST).get_status().unwrap().sync.time_ms;
        let slot = cluster.parameters().get_slot(Duration::from_millis(time_ms));
        assert_eq!(slot, cluster.get_slot());

        let client = create_new_client(cluster);
        assert!(!client.sync_clock().await);
        let result = client.find_guarantee(GuaranteeKey::Package(package.hash())).await;
        assert!(matches!(result, Err(Error::UnknownEpoch { .. })), "{result:?}");
    });
}

/// They run for long enough to close the package's slot, if they made blocks.
#[test]
fn replaced_validators_on_empty_disks_start_no_ledger_of_their_own() {
    run_with(ClusterConfig { epoch_count: 2, ..ClusterConfig::new(1, 6) }, async |cluster| {
        let successors = Vec::from_iter((0..6).map(|index| cluster.replace_validator(index, 1)));
        cluster.append_record(100, |_| {});
        cluster.publish_schedule().await;
        cluster.restart(successors).await;
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(10)).await;
        let key = GuaranteeKey::Package(certify_small(cluster, 0).await.hash());
        cluster.kill(0..6);
        restart_empty(cluster, 0..6).await;
        cluster.wait_slots(40).await;
        assert!(
            (0..6).all(|host| cluster.get_host(host).get_status().unwrap().ledger.head.is_none())
        );
        let client = cluster.create_client();
        client.list_guarantees(0, 0..Slot::MAX).await.unwrap_err();
        client.confirm_absence(key).await.unwrap_err();
    });
}

/// The host was down while all others were replaced, so it knows only the first record.
#[test]
fn replaced_validators_that_confirm_a_wrong_clock_expire_no_shard() {
    run_with(ClusterConfig { epoch_count: 2, ..ClusterConfig::new(1, 6) }, async |cluster| {
        let first_schedule = Arc::new(Schedule::new(cluster.schedule.network().clone()));
        let packages = [certify_small(cluster, 0).await];
        wait_for_shards(cluster, REMAINING_HOST, &packages, 1).await;
        cluster.kill(cluster.list_hosts());
        (0..REMAINING_HOST).for_each(|index| _ = cluster.replace_validator(index, 1));
        cluster.append_record(100, |_| {});
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(9)).await;

        cluster.schedule = first_schedule;
        cluster.hosts.iter().for_each(|host| host.set_clock_offset(YEAR.as_millis() as i64));
        let _peers =
            Vec::from_iter((0..REMAINING_HOST).map(|host| FaultyPeer::start(cluster, host)));
        cluster.restart([REMAINING_HOST]).await;
        cluster.wait_slots(8).await;
        assert!(cluster.has_shards(REMAINING_HOST, &packages));

        cluster.get_host(REMAINING_HOST).set_clock_offset(0);
        let time_ms = cluster.get_host(REMAINING_HOST).get_status().unwrap().sync.time_ms;
        let slot = cluster.parameters().get_slot(Duration::from_millis(time_ms));
        assert_eq!(slot, cluster.get_slot());
    });
}

#[test]
fn client_with_a_slow_clock_works_after_most_validators_of_its_epoch_have_stopped() {
    run_with(ClusterConfig { epoch_count: 2, ..ClusterConfig::new(1, 6) }, async |cluster| {
        let successors = Vec::from_iter((0..4).map(|index| cluster.replace_validator(index, 1)));
        cluster.append_record(100, |_| {});
        cluster.publish_schedule().await;
        cluster.restart(successors).await;
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(9)).await;
        let package = prepare_small(cluster, 0);
        let guarantee = certify(cluster, &package).await.guarantee().clone();
        cluster.kill(0..4);
        let mut clients = (0..5).map(|index| {
            let schedule = Arc::new(Schedule::new(cluster.schedule.network().clone()));
            let config = ClientConfig {
                clock: Arc::new(TokioClock::new(cluster.parameters().get_slot_start(0))),
                seed: [1 + index as u8; 32].into(),
                ..ClientConfig::new(schedule, cluster.network.bind(1_000 + index, cluster.link))
            };
            Client::new(config).unwrap()
        });
        let mut create_client = || clients.next().unwrap();
        create_client().find_guarantee(GuaranteeKey::Package(package.hash())).await.unwrap();
        create_client().collect_receipt(&guarantee).await.unwrap();
        assert_eq!(create_client().list_guarantees(0, 0..Slot::MAX).await.unwrap().len(), 1);
        let timeout = cluster.parameters().slot_duration() * 10;
        let filter = PackageFilter { cores: [0].into(), builder: None };
        let cursor = Cursor::new(cluster.schedule.network(), filter, 0);
        let mut follower = create_client().follow(cursor).unwrap();
        tokio::time::timeout(timeout, follower.next_package()).await.unwrap().unwrap();
        let client = create_client();
        let slot = tokio::time::timeout(timeout, client.wait_for_signable_slot(0)).await.unwrap();
        assert!(slot.unwrap() + 1 >= cluster.get_slot());
    });
}

/// The end of the first record in the tests of a time offset. No corrected wall clock reaches it.
const FIRST_END_EPOCH: EpochIndex = 50;
const LAST_RECORD_EPOCHS: u32 = 100;

fn run_with_six(scenario: impl AsyncFnOnce(&mut Cluster)) {
    run_with(ClusterConfig { epoch_count: FIRST_END_EPOCH, ..ClusterConfig::new(1, 6) }, scenario);
}

/// Creates the offset, replaces one of `indices` per epoch, and stops the predecessors.
async fn replace_with_offset(cluster: &mut Cluster, indices: Range<ValIndex>) {
    let successors =
        Vec::from_iter(indices.clone().map(|index| cluster.replace_validator(index, 1)));
    let stop_slot = cluster.parameters().get_epoch_start(cluster.schedule.end_epoch() + 3);
    cluster.append_record(LAST_RECORD_EPOCHS, |_| {});
    cluster.publish_schedule().await;
    let peers = Vec::from_iter((0..6).map(|index| get_peer(cluster.get_holder(index, stop_slot))));
    cluster.hosts.iter_mut().for_each(|host| host.settings.bootstrap_peers = peers.clone());
    cluster.set_clocks_ahead(cluster.parameters().get_epoch_start(FIRST_END_EPOCH - 2));
    cluster.restart(successors).await;
    cluster.wait_for_slot(stop_slot).await;
    cluster.set_clocks_ahead(0);
    cluster.kill(indices);
    cluster.wait_slots(2).await;
}

async fn restart_empty(cluster: &mut Cluster, hosts: Range<HostIndex>) {
    hosts.clone().for_each(|host| cluster.wipe_disk(host));
    cluster.restart(hosts).await;
}

/// As [`restart_empty`], but `host` keeps the schedule, which too few of the running peers could prove.
async fn restart_with_only_records(cluster: &mut Cluster, host: HostIndex) {
    cluster.wipe_disk(host);
    write_schedule_log(cluster, host);
    cluster.restart([host]).await;
}

/// Lets `hosts` claim a floor that is `lead_epochs` ahead of the true wall clock.
fn start_liars(cluster: &mut Cluster, hosts: &[HostIndex], lead_epochs: u32) -> Vec<FaultyPeer> {
    let parameters = cluster.parameters();
    let lead = parameters.slot_duration() * parameters.get_epoch_start(lead_epochs);
    Vec::from_iter(hosts.iter().map(|&host| {
        cluster.get_host(host).set_clock_offset(lead.as_millis() as i64);
        FaultyPeer::start(cluster, host)
    }))
}

async fn assert_stays_in_first_record(cluster: &Cluster, host: HostIndex) {
    let end_slot = cluster.parameters().get_epoch_start(FIRST_END_EPOCH);
    let get_status = |cluster: &Cluster| cluster.get_host(host).get_status().unwrap();
    let has_moved = cluster.wait_until(24, |cluster| get_status(cluster).slot >= end_slot).await;
    assert!(!has_moved, "liars have moved the time of host {host}");
}

fn check_restore(replaced_count: ValIndex, restored_hosts: Range<HostIndex>) {
    run_with_six(async |cluster| {
        replace_with_offset(cluster, 0..replaced_count).await;
        restart_empty(cluster, restored_hosts).await;
        assert!(cluster.wait_until_signing(6).await, "a restored validator does not sign");
        certify_small(cluster, 0).await;
    });
}

#[test]
fn empty_disks_take_the_offset_from_a_later_roster() {
    check_restore(2, 4..6);
    check_restore(3, 5..6);
    check_restore(4, 5..7);
}

#[test]
fn empty_disk_takes_the_offset_after_all_its_peers_were_replaced() {
    check_restore(5, 5..6);
}

#[test]
fn future_roster_moves_no_time() {
    // The future validators lie during an outage, and then with a third of the current ones.
    for (current_liars, stopped_hosts) in [(0..0, 0..5), (0..0, 0..4), (3..5, 0..1)] {
        run_with_six(async |cluster| {
            let mut liars = Vec::from_iter((0..3).map(|index| cluster.replace_validator(index, 1)));
            cluster.append_record(LAST_RECORD_EPOCHS, |_| {});
            cluster.publish_schedule().await;
            cluster.wait_slots(2).await;
            liars.extend(current_liars);
            let _peers = start_liars(cluster, &liars, FIRST_END_EPOCH + 10);
            cluster.kill(stopped_hosts);
            cluster.restart([5]).await;
            assert_stays_in_first_record(cluster, 5).await;
        });
    }
}

#[test]
fn third_of_liars_moves_no_time() {
    run_with_six(async |cluster| {
        replace_with_offset(cluster, 0..3).await;
        let _peers = start_liars(cluster, &[3, 4], FIRST_END_EPOCH + 50);
        cluster.kill(6..9);
        restart_empty(cluster, 5..6).await;
        assert_stays_in_first_record(cluster, 5).await;
        restart_with_only_records(cluster, 5).await;
        assert_stays_in_first_record(cluster, 5).await;
    });
}

#[test]
fn third_of_liars_does_not_raise_the_adopted_floor() {
    run_with_six(async |cluster| {
        replace_with_offset(cluster, 0..3).await;
        let _peers = start_liars(cluster, &[3, 4], FIRST_END_EPOCH + 50);
        restart_empty(cluster, 5..6).await;
        cluster.wait_slots(6).await;
        assert!(cluster.get_host(5).get_status().unwrap().slot.abs_diff(cluster.get_slot()) <= 1);
    });
}

/// Host 5 cannot tell whether the roster of hosts 4, 6 and 7 is retired, since its successor is silent.
#[test]
fn roster_that_may_be_retired_moves_no_time() {
    run_with_six(async |cluster| {
        replace_with_offset(cluster, 0..2).await;
        (0..2).for_each(|index| _ = cluster.replace_validator(index, LAST_RECORD_EPOCHS));
        cluster.kill(cluster.list_running_hosts());
        let _peers = start_liars(cluster, &[4, 6, 7], FIRST_END_EPOCH + 50);
        restart_empty(cluster, 5..6).await;
        assert_stays_in_first_record(cluster, 5).await;
        restart_with_only_records(cluster, 5).await;
        assert_stays_in_first_record(cluster, 5).await;
    });
}

#[test]
fn retired_roster_of_the_wall_clock_moves_no_time() {
    run_with_six(async |cluster| {
        replace_with_offset(cluster, 0..3).await;
        cluster.kill(cluster.list_running_hosts());
        let _peers = start_liars(cluster, &[0, 1, 2], FIRST_END_EPOCH + 50);
        restart_empty(cluster, 5..6).await;
        assert_stays_in_first_record(cluster, 5).await;
        restart_with_only_records(cluster, 5).await;
        assert_stays_in_first_record(cluster, 5).await;
    });
}

#[test]
fn status_follows_the_offset_after_most_validators_were_replaced() {
    for replaced_count in [4, 6] {
        run_with_six(async |cluster| {
            replace_with_offset(cluster, 0..replaced_count).await;
            let status = cluster.create_client().fetch_network_status().await.unwrap();
            assert_eq!(status.count_assuring(), 6);
        });
    }
}

/// The forged receipt is from another run of the same network, whose package this ledger never sees.
#[test]
fn receipt_that_only_retired_validators_know_does_not_verify() {
    let (config, mut forged) = (ClusterConfig { epoch_count: 2, ..ClusterConfig::new(1, 6) }, None);
    run_with(config.clone(), async |cluster| {
        let package = prepare_small(cluster, 1);
        forged = Some(certify(cluster, &package).await.to_receipt());
    });
    run_with(config, async |cluster| {
        let package = prepare_small(cluster, 0);
        let genuine = certify(cluster, &package).await.to_receipt();
        let successors = Vec::from_iter((0..5).map(|index| cluster.replace_validator(index, 2)));
        let end_slot = cluster.parameters().get_epoch_start(cluster.schedule.end_epoch());
        cluster.append_record(100, |_| {});
        cluster.publish_schedule().await;
        cluster.restart(successors).await;
        cluster.wait_for_slot(end_slot).await;

        let (client, forged) = (cluster.create_client(), forged.unwrap());
        client.verify_receipt_signatures(forged.clone()).await.unwrap();
        let result = client.verify_receipt(forged).await;
        assert!(matches!(result, Err(coreguard_client::Error::DeniedReceipt(_))), "{result:?}");
        client.verify_receipt(genuine).await.unwrap();
    });
}
