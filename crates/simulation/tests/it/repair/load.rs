//! Repair advances on busy validators, and costs little more than its least work.

use std::collections::BTreeMap;

use coreguard_network::simulation::Link;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::Instant;

use super::*;

/// Stops `hosts` for about `stall_ms` at a time. The stalls vary, or the samples of the timers' lag would
/// all fall at their ends.
fn delay_timers(cluster: &Cluster, hosts: Range<HostIndex>, stall_ms: u64) {
    for host in hosts {
        let cpus = cluster.cpus.clone();
        tokio::spawn(async move {
            let mut rng = ChaCha8Rng::seed_from_u64(host.into());
            loop {
                let stall_ms = rng.random_range(stall_ms / 2..=stall_ms * 3 / 2);
                cpus.stall_host(host, Duration::from_millis(stall_ms));
                sleep(Duration::from_millis(stall_ms + 7)).await;
            }
        });
    }
}

/// The streams of one kind, and the bytes of their replies.
#[derive(Clone, Copy, Debug, Default)]
struct Traffic {
    stream_count: usize,
    reply_len: usize,
}

/// Returns the traffic of all validators from now on, by stream kind.
fn record_traffic(cluster: &Cluster) -> Arc<Mutex<BTreeMap<u8, Traffic>>> {
    let traffic = Arc::<Mutex<BTreeMap<u8, Traffic>>>::default();
    for host in &cluster.hosts {
        let traffic = traffic.clone();
        host.behavior.lock().rewrite = Some(Box::new(move |context, message| {
            let mut traffic = traffic.lock();
            let entry = traffic.entry(context.kind).or_default();
            match context.is_initiator {
                true => entry.stream_count += usize::from(context.message_index == 0),
                false => entry.reply_len += message.len(),
            }
            Some(message)
        }));
    }
    traffic
}

/// Returns whether `hosts` have counted the slots of `packages`, and lack no shard.
fn are_complete(
    cluster: &Cluster,
    mut hosts: Range<HostIndex>,
    packages: &[Arc<TestPackage>],
) -> bool {
    hosts.all(|host| {
        let status = cluster.get_host(host).get_status().unwrap();
        status.missing_shard_count == 0 && status.store.record_count >= 2 * packages.len() as u64
    })
}

/// A third of the validators miss `slot_count` slots, and return over `return_duration`. Returns the time
/// from the last return until all are complete, and the streams and bytes as multiples of the least.
async fn measure_returns(
    cluster: &mut Cluster,
    slot_count: Slot,
    return_duration: Duration,
    stall_ms: u64,
) -> (Duration, f64, f64) {
    let parameters = cluster.parameters().clone();
    let returning = 0..parameters.validator_count / 3 - 1;
    let packages = miss_packages(cluster, returning.clone(), slot_count, 20_000).await;
    delay_timers(cluster, cluster.list_hosts(), stall_ms);
    let traffic = record_traffic(cluster);
    for host in returning.clone() {
        sleep(return_duration / returning.len() as u32).await;
        cluster.restart([host]).await;
    }
    let start = Instant::now();
    assert!(
        cluster.wait_until(40, |cluster| are_complete(cluster, returning.clone(), &packages)).await
    );
    let elapsed = start.elapsed();
    assert!(returning.clone().all(|host| cluster.has_shards(host, &packages)));

    // The packages of each slot are one group.
    let shard_count = parameters.recovery_threshold() + returning.len();
    let get_len =
        |each: &Arc<TestPackage>| build_request(0, each).targets[0].get_transfer_len(&parameters);
    let least_len = shard_count * packages.iter().map(get_len).sum::<usize>();
    let traffic = traffic.lock();
    let [copies, repairs] = [kind::COPY_SHARDS, kind::REPAIR_SHARDS].map(|kind| traffic[&kind]);
    let ratios = (
        (copies.stream_count + repairs.stream_count) as f64
            / (shard_count * slot_count as usize) as f64,
        (copies.reply_len + repairs.reply_len) as f64 / least_len as f64,
    );
    let delay = cluster.get_host(returning.end).get_status().unwrap().queueing_delay;
    println!(
        "{} packages, returns over {return_duration:?}, delay {delay:?}: complete after {elapsed:?}, \
         {ratios:.2?} times the least streams and bytes\n{traffic:?}",
        packages.len()
    );
    assert!(!delay.is_zero());
    (elapsed, ratios.0, ratios.1)
}

#[test]
fn staggered_returns_of_busy_validators_cost_under_twice_the_least_work() {
    run_with(build_config(36), async |cluster| {
        let (elapsed, stream_ratio, byte_ratio) =
            measure_returns(cluster, 8, Duration::from_secs(33), 60).await;
        assert!(elapsed < Duration::from_secs(30) && stream_ratio < 2.0 && byte_ratio < 2.0);
    });
}

#[test]
#[ignore = "a benchmark of several minutes"]
fn print_repair_costs() {
    std::thread::scope(|scope| {
        for (return_secs, stall_ms) in [(0, 20), (30, 20), (30, 60)] {
            scope.spawn(move || {
                run_with(build_config(105), async |cluster| {
                    measure_returns(cluster, 19, Duration::from_secs(return_secs), stall_ms).await;
                });
            });
        }
    });
}

/// Has 12 validators certify about 1,500 packages while host 0 is down.
async fn miss_many_packages(cluster: &mut Cluster) -> Vec<Arc<TestPackage>> {
    cluster.kill([0]);
    let (client, mut packages) = (cluster.create_client(), Vec::new());
    while packages.len() < 1_500 {
        let core_count = cluster.parameters().core_count();
        let cores = (0..4).flat_map(|_| 0..core_count);
        let batch = Vec::from_iter(cores.map(|core| prepare_small(cluster, core)));
        let submit = async |package: &Arc<TestPackage>| {
            client.submit(&package.signed, SubmitOptions::default()).await.unwrap()
        };
        join_all(batch.iter().map(submit)).await;
        packages.extend(batch);
        sleep(Duration::from_millis(500)).await;
    }
    cluster.wait_slots(12).await;
    packages
}

#[test]
fn busy_validator_copies_guarantees_at_a_minimum_rate_and_an_idle_one_from_several_peers() {
    run_with(ClusterConfig { packages_per_slot: 48, ..build_config(12) }, async |cluster| {
        let packages = miss_many_packages(cluster).await;
        delay_timers(cluster, 0..1, 150);
        cluster.restart([0]).await;
        assert!(cluster.wait_until(5, |cluster| are_complete(cluster, 0..1, &packages)).await);

        cluster.wipe_disk(1);
        let times = Arc::new(Mutex::new(Vec::new()));
        let request_times = times.clone();
        cluster.get_host(1).behavior.lock().rewrite = Some(Box::new(move |context, message| {
            if context.kind == kind::FIND_GUARANTEES && context.is_initiator {
                request_times.lock().push(Instant::now());
            }
            Some(message)
        }));
        cluster.link = Link { delay: Duration::from_millis(100), ..cluster.link };
        cluster.restart([1]).await;
        assert!(cluster.wait_until(5, |cluster| are_complete(cluster, 1..2, &packages)).await);
        let times = times.lock();
        let is_concurrent = |pair: &[Instant]| pair[1] - pair[0] < cluster.link.delay;
        assert!(times.windows(2).any(is_concurrent), "{times:?}");
    });
}

#[test]
fn one_lost_reply_does_not_fail_a_batch_with_exactly_r_holders() {
    run_with(build_config(12), async |cluster| {
        let packages = miss_packages(cluster, 0..1, 1, 20_000).await;
        cluster.wait_slots(10).await;
        // A repairer has its own shard, and those of hosts 1 to 3.
        for host in 4..12 {
            cluster.get_host(host).behavior.lock().rewrite = Some(Box::new(|context, message| {
                let is_reply = context.kind == kind::COPY_SHARDS && !context.is_initiator;
                Some(if is_reply { codec::encode(&None::<u8>) } else { message })
            }));
        }
        // Host 1 loses its first reply to each repairer.
        let mut askers = BTreeSet::new();
        cluster.get_host(1).behavior.lock().rewrite = Some(Box::new(move |context, message| {
            let is_reply = context.kind == kind::COPY_SHARDS && !context.is_initiator;
            (!is_reply || !askers.insert(context.peer.0)).then_some(message)
        }));
        cluster.restart([0]).await;
        wait_for_shards(cluster, 0, &packages, 7).await;
    });
}

#[test]
fn older_packages_with_fewer_holders_precede_newer_ones() {
    let mut config = build_config(12);
    config.settings.repair_mbit = 1.try_into().unwrap();
    run_with(config, async |cluster| {
        let older = miss_packages(cluster, 0..3, 6, 600_000).await;
        cluster.restart(1..3).await;
        // They count their missing shards, and regain none.
        for host in 1..3 {
            cluster.get_host(host).behavior.lock().rewrite = Some(Box::new(|context, message| {
                let is_repair = [kind::REPAIR_SHARDS, kind::COPY_SHARDS].contains(&context.kind);
                (!is_repair || !context.is_initiator).then_some(message)
            }));
        }
        let newer = certify_slots(cluster, 20, 600_000).await;
        cluster.wait_slots(10).await;
        for host in 3..12 {
            cluster.hosts[host].settings.repair_mbit = 100.try_into().unwrap();
        }
        cluster.restart((3..12).chain([0])).await;
        let count_held = |cluster: &Cluster, packages: &[Arc<TestPackage>]| {
            packages.chunks(1).filter(|each| cluster.has_shards(0, each)).count()
        };
        let has_most = |cluster: &Cluster| {
            let status = cluster.get_host(0).get_status().unwrap();
            status.restored_bytes as usize >= older.len() * 150_000 * 3 / 2
        };
        assert!(cluster.wait_until(40, has_most).await);
        let counts = (count_held(cluster, &older), count_held(cluster, &newer));
        assert!(counts.0 > counts.1, "{counts:?} of {} and {}", older.len(), newer.len());
    });
}

#[test]
fn refill_uses_most_of_a_link_that_is_slower_than_repair_mbit() {
    const LINK_MBIT: u32 = 10;
    run_with(build_config(6), async |cluster| {
        let packages = certify_slots(cluster, 20, 4_000_000).await;
        cluster.wait_slots(10).await;
        cluster.link = Link { mbit: LINK_MBIT.into(), ..cluster.link };
        replace_disks(cluster, 0..1).await;
        let start = Instant::now();
        let is_complete =
            cluster.wait_until(60, |cluster| are_complete(cluster, 0..1, &packages)).await;
        let status = cluster.get_host(0).get_status().unwrap();
        let least_time = get_transfer_time(status.restored_bytes as usize, LINK_MBIT);
        println!(
            "{:?} for {least_time:?}, {} bytes for {}",
            start.elapsed(),
            status.network.received_bytes,
            status.restored_bytes
        );
        assert!(is_complete && start.elapsed() < 2 * least_time);
    });
}

#[test]
fn handover_over_a_slow_link_needs_no_repairer_and_follows_the_ledger() {
    let config = ClusterConfig { epoch_count: 2, block_ms: Some(1_000), ..build_config(6) };
    run_with(config, async |cluster| {
        let packages = certify_slots(cluster, 8, 12_000_000).await;
        let successor = cluster.replace_validator(0, 100);
        cluster.publish_schedule().await;
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(2) - 2).await;
        let request_count = Arc::new(AtomicUsize::new(0));
        let counter = request_count.clone();
        cluster.get_host(successor).behavior.lock().rewrite =
            Some(Box::new(move |context, message| {
                let is_request = context.kind == kind::REPAIR_SHARDS && context.is_initiator;
                counter.fetch_add(is_request.into(), Ordering::Relaxed);
                Some(message)
            }));
        cluster.link = Link { mbit: 10, ..cluster.link };
        cluster.restart([successor]).await;
        cluster.wait_slots(1).await;
        let get_height = |host| crate::ledger::get_head(cluster, host).height;
        let (start, mut max_lag) = (Instant::now(), 0);
        while !cluster.has_shards(successor, &packages) {
            assert!(start.elapsed() < Duration::from_secs(300), "the handover has not ended");
            max_lag = get_height(1).saturating_sub(get_height(successor)).max(max_lag);
            sleep(Duration::from_secs(1)).await;
        }
        let request_count = request_count.load(Ordering::Relaxed);
        println!("{:?}, {request_count} requests, {max_lag} blocks behind", start.elapsed());
        assert!(request_count == 0 && max_lag < 5);
    });
}

#[test]
fn false_lengths_of_a_target_count_against_repair_mbit_and_fail_no_other_target() {
    const LIAR: HostIndex = 17;
    const REPAIR_MBIT: u32 = 2;
    let mut config = build_config(18);
    config.settings.repair_mbit = REPAIR_MBIT.try_into().unwrap();
    run_with(config, async |cluster| {
        let packages = certify_slots(cluster, 1, 1_500_000).await;
        let mut requests = Vec::from_iter(packages.iter().map(|each| build_request(LIAR, each)));
        requests.sort_by_key(|request| request.targets[0]);
        let (mut request, true_target) = (requests[0].clone(), requests[1].targets[0]);
        request.targets[0] = RepairTarget { bundle_len: 1, export_count: 0, ..request.targets[0] };
        let endpoint = &cluster.impersonate(LIAR);
        let mixed =
            RepairRequest { targets: vec![request.targets[0], true_target], ..request.clone() };
        let replies = exchange(endpoint, 1, kind::REPAIR_SHARDS, &[&codec::encode(&mixed)]).await;
        assert!(matches!(codec::decode(&replies.unwrap()[1]), Ok(RepairReply::Shard(_))));

        // Without the guarantee, the repairer learns the true length only from the holders.
        cluster.get_host(0).behavior.lock().rewrite = Some(Box::new(|context, message| {
            (context.kind != kind::FIND_GUARANTEES || !context.is_initiator).then_some(message)
        }));
        cluster.wait_slots(3).await;
        replace_disks(cluster, 0..1).await;
        cluster.wait_slots(2).await;
        let get_received_bytes = || cluster.hosts[0].get_status().unwrap().network.received_bytes;
        let (start_bytes, duration) = (get_received_bytes(), Duration::from_secs(60));
        let flood = async {
            loop {
                let _ = send_request(endpoint, 0, &request).await;
                sleep(Duration::from_millis(100)).await;
            }
        };
        let _ = timeout(duration, flood).await;
        let received_bytes = (get_received_bytes() - start_bytes) as usize;
        assert!(
            received_bytes > 0 && get_transfer_time(received_bytes, REPAIR_MBIT) < duration,
            "{received_bytes}"
        );
    });
}
