//! A validator starts and runs with any content of a state file. The first byte selects the file.
#![no_main]

use std::{sync::LazyLock, time::Duration};

use coreguard_fuzz::{
    ClusterThread, FIXTURE, Fixture, Inputs, build_announcement, build_config, define_target,
};
use coreguard_ledger::Entry;
use coreguard_protocol::{ChainView, codec::Encode, messages::ListPosition};
use coreguard_simulation::Cluster;
use tokio::time::sleep;

const NAMES: [&str; 14] = [
    "time-floor",
    "closed-slots",
    "addresses",
    "settled-end",
    "lost-end",
    "scrub",
    "schedule",
    "custody-cursor",
    "indexed-events",
    "ledger-inherited",
    "parent-search",
    "revalidation",
    "quarantined-reports",
    "running-time",
];
const INPUTS_PER_CLUSTER: usize = 1_000;

static CLUSTER: LazyLock<ClusterThread> =
    LazyLock::new(|| ClusterThread::spawn(build_config(), restart_with_inputs));

async fn restart_with_inputs(cluster: &mut Cluster, inputs: &mut Inputs) {
    Fixture::create(cluster).await;
    let disk = cluster.get_host(0).disk.snapshot();
    for input in inputs.filter(|input| !input.is_empty()).take(INPUTS_PER_CLUSTER) {
        cluster.replace_disk(0, disk.snapshot());
        let name = NAMES[usize::from(input[0]) % NAMES.len()];
        cluster.open_store(0).files().write_state(name, &input[1..]).unwrap();
        cluster.restart([0]).await;
        sleep(Duration::from_secs(2)).await;
        cluster.get_host(0).get_status().unwrap();
    }
}

fn check(data: &[u8]) {
    CLUSTER.run_input(data);
}

fn build_seeds() -> Vec<Vec<u8>> {
    let position = ListPosition::from(FIXTURE.receipt.guarantee());
    vec![
        (0_u8, FIXTURE.schedule.parameters().genesis_time_ms, 0_u64).encode(),
        (1_u8, position.anchor_slot + 1, vec![position]).encode(),
        (2_u8, vec![build_announcement()]).encode(),
        (3_u8, 1_u32).encode(),
        (4_u8, 1_u32).encode(),
        (5_u8, 1_u64).encode(),
        (6_u8, FIXTURE.schedule.get_records(0, 1)).encode(),
        (7_u8, vec![(1_u64, vec![(0_u64, 1_u64)], None::<u8>); 2], 1_u32, vec![0_u8; 8]).encode(),
        (8_u8, vec![1_u64; 2]).encode(),
        (9_u8, 1_u32, vec![Entry::from(FIXTURE.receipt.guarantee())]).encode(),
        (10_u8, Some(0_u16), 1_u64, vec![(0_u32, 1_u32)]).encode(),
        (11_u8, 0_u32, None::<u8>, vec![(0_u32, 1_u32)]).encode(),
        (12_u8, vec![position]).encode(),
        (13_u8, 1_u64, vec![[1_u64; 2]], false).encode(),
    ]
}

define_target!(check, build_seeds);
