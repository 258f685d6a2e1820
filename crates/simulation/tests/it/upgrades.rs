//! The first start on a directory of an earlier release deletes nothing early.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use coreguard_client::Source;
use coreguard_protocol::{SCATTER_SLOTS, Slot, codec, messages::kind};
use coreguard_simulation::{Cluster, ClusterConfig, FaultyPeer};
use coreguard_store::FileSystem;

use crate::support::*;

const RETENTION_SLOTS: Slot = 150;
const JUMP_SLOTS: Slot = 2_400;

/// What an earlier release has left in `state/`.
#[derive(Clone, Copy, Debug)]
enum EarlierState {
    /// Release 0.1.0 or 6912f48 has saved its cursor just before it stopped.
    SettledEnd,
    /// As `SettledEnd`, but the file holds no slot.
    InvalidSettledEnd,
    /// Release 0.1.0 or 6912f48 has not saved its cursor yet.
    Empty,
    /// Release 0.2.0 has saved its floor.
    Floor,
    /// As `Floor`, but the file holds no floor.
    InvalidFloor,
}

fn build_config() -> ClusterConfig {
    let mut config = ClusterConfig { epoch_count: 10_000, ..ClusterConfig::new(1, 6) };
    config.parameters.retention_slots = RETENTION_SLOTS;
    config
}

/// Stops all hosts, and replaces their state files.
async fn stop_as_earlier_release(cluster: &mut Cluster, state: EarlierState) {
    let settled_end = cluster.get_slot() - cluster.parameters().window_slots() - SCATTER_SLOTS - 1;
    cluster.kill(cluster.list_hosts());
    cluster.wait_slots(1).await;
    for host in cluster.list_hosts() {
        let floor = cluster.open_store(host).files().read_state("time-floor").unwrap().unwrap();
        let disk = &cluster.get_host(host).disk;
        for (path, _) in disk.list_files() {
            if path.starts_with("/data/state") {
                disk.remove(&path).unwrap();
            }
        }
        let (name, value) = match state {
            EarlierState::SettledEnd => ("settled-end", codec::encode(&settled_end)),
            EarlierState::InvalidSettledEnd => ("settled-end", codec::encode(&0_u8)),
            EarlierState::Empty => continue,
            EarlierState::Floor => ("time-floor", floor),
            EarlierState::InvalidFloor => ("time-floor", codec::encode(&0_u8)),
        };
        cluster.open_store(host).files().write_state(name, &value).unwrap();
    }
}

fn check_upgrade_with_jump(state: EarlierState) {
    // Peers confirm the upgrade four slots after the start, and the first save takes up to two.
    for first_run_slots in [None, Some(1), Some(3), Some(10)] {
        run_with(build_config(), async |cluster| {
            let packages = [prepare_small(cluster, 0)];
            let guarantee = certify(cluster, &packages[0]).await.guarantee().clone();
            cluster.wait_slots(100).await;
            let expiry_slot = cluster.parameters().get_expiry_slot(guarantee.anchor_slot());
            let remaining_slots = expiry_slot - cluster.get_slot();
            stop_as_earlier_release(cluster, state).await;
            cluster.set_clocks_ahead(JUMP_SLOTS);
            cluster.restart(cluster.list_hosts()).await;
            if let Some(slot_count) = first_run_slots {
                cluster.wait_slots(slot_count).await;
                cluster.kill(cluster.list_hosts());
                cluster.restart(cluster.list_hosts()).await;
            }
            cluster.wait_slots(remaining_slots - first_run_slots.unwrap_or(0) - 2).await;
            let case = format!("{state:?}, first_run_slots = {first_run_slots:?}");
            assert!((0..6).all(|host| cluster.has_shards(host, &packages)), "deleted: {case}");
            let client = cluster.create_client();
            client.fetch_bundle(&guarantee, Source::Shards).await.expect(&case);

            // Without a time from the earlier run, deletion waits for a whole retention period.
            let has_time = matches!(state, EarlierState::SettledEnd | EarlierState::Floor);
            let is_saved = first_run_slots != Some(1);
            cluster.wait_slots(if has_time && is_saved { 20 } else { RETENTION_SLOTS }).await;
            assert!((0..6).all(|host| !cluster.has_shards(host, &packages)), "kept: {case}");
        });
    }
}

#[test]
fn jump_at_an_upgrade_from_a_release_without_a_floor_deletes_nothing_early() {
    check_upgrade_with_jump(EarlierState::SettledEnd);
}

#[test]
fn jump_at_an_upgrade_from_a_release_with_a_floor_deletes_nothing_early() {
    check_upgrade_with_jump(EarlierState::Floor);
}

#[test]
fn jump_at_an_upgrade_without_state_files_deletes_nothing_early() {
    check_upgrade_with_jump(EarlierState::Empty);
}

#[test]
fn jump_at_an_upgrade_with_an_invalid_cursor_deletes_nothing_early() {
    check_upgrade_with_jump(EarlierState::InvalidSettledEnd);
}

#[test]
fn jump_at_an_upgrade_with_an_invalid_floor_deletes_nothing_early() {
    check_upgrade_with_jump(EarlierState::InvalidFloor);
}

#[test]
fn jump_while_half_of_the_validators_run_an_earlier_release_deletes_nothing_early() {
    for state in [EarlierState::SettledEnd, EarlierState::Floor] {
        run_with(build_config(), async |cluster| {
            let packages = [certify_small(cluster, 0).await];
            cluster.wait_slots(100).await;
            stop_as_earlier_release(cluster, state).await;
            cluster.set_clocks_ahead(JUMP_SLOTS);
            let peers = Vec::from_iter((3..6).map(|host| FaultyPeer::start(cluster, host)));
            peers.iter().for_each(|peer| peer.set_unsupported_kinds(&[kind::GET_RETENTION_TIME]));
            cluster.restart(0..3).await;
            cluster.wait_slots(50).await;
            assert!((0..3).all(|host| cluster.has_shards(host, &packages)), "deleted: {state:?}");
            cluster.wait_slots(25).await;
            assert!((0..3).all(|host| !cluster.has_shards(host, &packages)), "kept: {state:?}");
        });
    }
}
