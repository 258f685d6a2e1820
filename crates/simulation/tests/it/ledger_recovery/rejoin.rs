//! A validator that is far behind regains the schedule and the ledger's state.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::time::Duration;

use coreguard_ledger::{Position, Request};
use coreguard_network::{get_transfer_time, simulation::Link};
use coreguard_protocol::{codec, messages::kind};
use coreguard_simulation::{Cluster, ClusterConfig, HostIndex};
use tokio::time::{Instant, sleep};

use crate::{
    ledger::get_head,
    retired_rosters::create_new_client,
    schedule_conflicts::{build_config, get_schedule, write_schedule_log},
    support::*,
};

const LINK_MBIT: u32 = 1;

fn has_recent_head(cluster: &Cluster, host: HostIndex) -> bool {
    let status = cluster.get_host(host).get_status().unwrap().ledger;
    let height = cluster.observer.get_ledger_state().header().height;
    status.is_head_confirmed && get_head(cluster, host).height + 2 >= height
}

/// Of the validators that host 0 knows, only those before `first_replaced` remain.
#[test]
fn validator_and_client_learn_the_schedule_from_the_last_validators_that_they_know() {
    for (validator_count, first_replaced, is_wiped) in
        [(6, 3, false), (6, 2, false), (6, 2, true), (12, 2, false)]
    {
        run_with(build_config(validator_count), async |cluster| {
            cluster.wait_slots(3).await;
            let backup = cluster.get_host(0).disk.snapshot();
            let replaced = first_replaced..validator_count;
            let successors =
                Vec::from_iter(replaced.clone().map(|index| cluster.replace_validator(index, 2)));
            let last_epoch = cluster.schedule.end_epoch();
            cluster.append_record(100, |_| {});
            cluster.publish_schedule().await;
            cluster.restart(successors).await;
            cluster.wait_for_slot(cluster.parameters().get_epoch_start(last_epoch + 2)).await;
            cluster.kill(replaced);
            cluster.restart([1]).await;
            match is_wiped {
                true => cluster.wipe_disk(0),
                false => cluster.replace_disk(0, backup),
            }
            cluster.kill([0]);
            cluster.wait_slots(2).await;
            let client = create_new_client(cluster);
            client.fetch_ledger_head().await.unwrap();

            cluster.restart([0]).await;
            let has_rejoined = cluster.wait_until(10, |cluster| has_recent_head(cluster, 0)).await;
            assert!(has_rejoined, "{validator_count} validators, {first_replaced} remain");
            assert_eq!(get_schedule(cluster, 0).end_epoch(), cluster.schedule.end_epoch());
        });
    }
}

/// Runs `scenario` when host 0 returns without a ledger behind a slow link. The state's future records
/// make its snapshot long. The second argument is the least time of that transfer.
fn run_with_long_snapshot(scenario: impl AsyncFnOnce(&mut Cluster, Duration)) {
    run_with(ClusterConfig { block_ms: Some(500), ..build_config(6) }, async |cluster| {
        for _ in 0..40 {
            cluster.append_record(100, |roster| {
                roster.code_hashes = (0..3_000_u16)
                    .map(|index| std::array::from_fn(|i| index.to_be_bytes()[i % 2]).into())
                    .collect();
            });
        }
        cluster.publish_schedule().await;
        let end_epoch = cluster.schedule.end_epoch();
        let is_final = |cluster: &Cluster| get_head(cluster, 1).schedule_end_epoch == end_epoch;
        assert!(cluster.wait_until(10, is_final).await);
        let endpoint = cluster.impersonate(0);
        let request = codec::encode(&Request::GetUpdate(Position::default(), [0; 32]));
        let len = exchange(&endpoint, 1, kind::LEDGER, &[&request]).await.unwrap()[0].len();
        let transfer_time = get_transfer_time(len, LINK_MBIT);
        assert!(transfer_time > Duration::from_secs(30), "the snapshot has {len} bytes");
        drop(endpoint);
        // The peers discard the blocks with the records.
        cluster.restart(1..6).await;
        cluster.wipe_disk(0);
        write_schedule_log(cluster, 0);
        cluster.wait_slots(2).await;
        cluster.link = Link { mbit: LINK_MBIT.into(), ..cluster.link };
        cluster.restart([0]).await;
        scenario(cluster, transfer_time).await;
    });
}

async fn expect_recent_head(cluster: &Cluster, max_duration: Duration) {
    let start = Instant::now();
    while !has_recent_head(cluster, 0) {
        assert!(start.elapsed() < max_duration, "host 0 has no recent head after {max_duration:?}");
        sleep(Duration::from_millis(100)).await;
    }
    println!("{:?} of {max_duration:?}", start.elapsed());
}

/// The ledger makes over 60 blocks during the transfer.
#[test]
fn long_snapshot_arrives_once_over_a_slow_link() {
    run_with_long_snapshot(async |cluster, transfer_time| {
        expect_recent_head(cluster, transfer_time * 8 / 5).await;
    });
}

#[test]
fn interrupted_snapshot_continues_at_its_offset() {
    run_with_long_snapshot(async |cluster, transfer_time| {
        sleep(transfer_time).await;
        assert_eq!(get_head(cluster, 0).height, 0);
        cluster.isolate(&[0]);
        sleep(Duration::from_secs(20)).await;
        cluster.isolate(&[]);
        expect_recent_head(cluster, transfer_time * 9 / 10).await;
    });
}

#[test]
fn stalled_sender_of_a_snapshot_is_replaced() {
    run_with_long_snapshot(async |cluster, transfer_time| {
        let get_sent_len = |cluster: &Cluster, host| {
            cluster.get_host(host).get_status().unwrap().network.sent_bytes
        };
        let start_lens =
            Vec::from_iter(cluster.list_hosts().map(|host| get_sent_len(cluster, host)));
        sleep(Duration::from_secs(5)).await;
        let sender = (1..6)
            .max_by_key(|&host| get_sent_len(cluster, host) - start_lens[usize::from(host)])
            .unwrap();
        cluster.stall_replies(sender, &[kind::LEDGER]);
        expect_recent_head(cluster, transfer_time * 8 / 5 + Duration::from_secs(30)).await;
    });
}
