//! `/ready` and the metrics of a validator that cannot do its duties.

use std::{sync::Arc, thread, time::Duration};

use coreguard_client::Client;
use coreguard_rpc::Server;
use coreguard_runtime::{Clock, SystemClock, TokioClock};
use coreguard_store::{Fault, FaultKind, MemoryFileSystem};

use crate::fixture::*;

async fn read_metric(server: &Server, name: &str) -> u64 {
    let (metrics, prefix) = (send_get(server, "/metrics").await.1, format!("coreguard_{name} "));
    metrics.lines().find_map(|line| line.strip_prefix(&prefix)).unwrap().parse().unwrap()
}

async fn is_unready_for(server: &Server, reason: &str) -> bool {
    let (status, body) = send_get(server, "/ready").await;
    status == 503 && body.contains(reason)
}

#[tokio::test(flavor = "multi_thread")]
async fn full_disk_is_reported_until_space_is_freed() {
    let (mut environments, disk) = (bind_environments(), MemoryFileSystem::new(1));
    environments[0].file_system = Arc::new(disk.clone());
    let test = TestNetwork::start_in(build_parameters(), environments).await;
    let (server, client) = (&test.servers[0], Client::connect(test.network.clone()).unwrap());
    disk.set_fault(Some(Fault { kind: FaultKind::NoSpace, after_operations: 0 }));
    let package = test.sign_package(0, &build_file(100), &get_builder_key());
    client.submit(&package, Default::default()).await.unwrap();
    wait_until(async || is_unready_for(server, "writes to the data directory fail").await).await;
    assert_eq!(read_metric(server, "disk_failing").await, 1);
    assert!(read_metric(server, "failed_writes_total").await > 0);

    disk.set_fault(None);
    wait_until(async || send_get(server, "/ready").await.0 == 200).await;
    assert_eq!(read_metric(server, "disk_failing").await, 0);
}

#[tokio::test]
async fn overload_is_reported_while_the_executor_lags() {
    let test = TestNetwork::start(build_parameters()).await;
    let server = &test.servers[0];
    wait_until(async || {
        // The validators run on this thread, and the servers do not.
        thread::sleep(Duration::from_millis(500));
        is_unready_for(server, "overloaded").await && read_metric(server, "overloaded").await == 1
    })
    .await;
    wait_until(async || send_get(server, "/ready").await.0 == 200).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn remaining_time_of_the_schedule_follows_the_validators_clock() {
    let (mut environments, offset) = (bind_environments(), Duration::from_secs(7_200));
    let clock = Arc::new(TokioClock::new(SystemClock.now() + offset));
    environments.iter_mut().for_each(|environment| environment.clock = clock.clone());
    let test = TestNetwork::start_in(build_parameters(), environments).await;
    let parameters = test.network.parameters();
    let end_slot = parameters.get_epoch_start(test.network.first_record().epochs().end);
    let max_remaining = parameters.get_slot_start(end_slot) - clock.now();
    let remaining_secs = read_metric(&test.servers[0], "schedule_remaining_seconds").await;
    assert!((1..=max_remaining.as_secs()).contains(&remaining_secs), "{remaining_secs}");
}
