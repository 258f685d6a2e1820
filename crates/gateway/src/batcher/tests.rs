//! Puts in the simulation.

use coreguard_network::{get_transfer_time, simulation::Link};
use coreguard_protocol::{Quota, Roster, SigningKey, codec::Encode, messages::GuaranteeKey};
use coreguard_refine::{BuilderAuthorizer, Program};
use coreguard_runtime::TokioClock;
use coreguard_simulation::{Cluster, ClusterConfig, get_builder_key, simulate};
use futures::future::join_all;
use tokio::time::timeout;

use super::*;
use crate::{
    Inclusion, Operation, StrictCores,
    commitment::{CertifiedCommitment, Commitment},
    cores::MAX_METADATA_LEN,
    reader::{fetch_input, fetch_proof},
};

const TIMEOUT: Duration = Duration::from_secs(90);

/// Returns a batcher on cores 0 and 1, whose link has `mbit` although its `link_mbit` is 500.
fn create_batcher(cluster: &mut Cluster, mbit: u32) -> Batcher {
    let client = cluster.create_client();
    let link = Link { mbit: mbit.into(), queue: Duration::from_millis(100), ..cluster.link };
    cluster.network.set_link(*cluster.list_clients().end(), link);
    let readiness = Arc::new(Readiness::new(client.clone()));
    Batcher::start(Arc::new(Publisher::new(client, get_builder_key(), [0, 1], TIMEOUT)), readiness)
}

async fn put_input(batcher: &Batcher, input: Bytes) -> PutResult {
    let permit = Operation::new("put", 1, 1).acquire_permit(input.len()).unwrap();
    batcher.publish_input(input, permit).await
}

#[test]
fn concurrent_puts_use_most_of_a_slow_uplink() {
    const INPUT_LEN: usize = 2_400_000;
    const LINK_MBIT: u32 = 2;
    simulate(ClusterConfig::new(1, 6), async |cluster| {
        cluster.wait_for_rotation().await;
        let (batcher, success_count) = (create_batcher(cluster, LINK_MBIT), Mutex::new(0));
        let run_client = async |client_index: u8| {
            for put_index in 0.. {
                let input = Bytes::from([client_index, put_index].repeat(INPUT_LEN / 2));
                loop {
                    let start_time = Instant::now();
                    let Err(failure) = put_input(&batcher, input.clone()).await else {
                        break;
                    };
                    assert!(start_time.elapsed() < TIMEOUT + Duration::from_secs(1));
                    assert!(failure.message.contains("uplink"), "{}", failure.message);
                }
                *success_count.lock() += 1;
            }
        };
        let duration = 30 * get_transfer_time(INPUT_LEN, LINK_MBIT);
        _ = timeout(duration, join_all((0..32).map(run_client))).await;
        let success_count = success_count.into_inner();
        assert!(success_count >= 20, "{success_count} puts succeeded in the time of 30");
    });
}

#[test]
fn small_puts_do_not_wait_for_each_other_on_a_distant_link() {
    simulate(ClusterConfig::new(1, 6), async |cluster| {
        cluster.wait_for_rotation().await;
        cluster.link.delay = Duration::from_millis(100);
        let batcher = create_batcher(cluster, 500);
        let measure_put = async |byte: u8| {
            let start_time = Instant::now();
            assert!(put_input(&batcher, vec![byte; 10_000].into()).await.is_ok());
            start_time.elapsed()
        };
        let single_duration = measure_put(0).await;
        let durations = join_all((1..=6).map(measure_put)).await;
        assert!(durations.iter().all(|each| *each < single_duration * 3 / 2), "{durations:?}");
    });
}

#[test]
fn put_fails_if_the_strict_rules_would_reject_its_commitment() {
    simulate(ClusterConfig::new(1, 6), async |cluster| {
        let client = cluster.create_client();
        for (byte, offset_secs, expected_status) in [(0, 20, None), (1, 600, Some(503))] {
            let l1_clock = TokioClock::new(client.clock().now() - Duration::from_secs(offset_secs));
            let publisher = Publisher::new(client.clone(), get_builder_key(), [0], TIMEOUT);
            let readiness = Readiness::new(client.clone());
            let batcher =
                Batcher::start(publisher.with_l1_clock(l1_clock).into(), readiness.into());
            let failure = put_input(&batcher, vec![byte; 100].into()).await.err();
            assert_eq!(failure.as_ref().map(|failure| failure.status.as_u16()), expected_status);
            assert!(failure.is_none_or(|failure| failure.message.contains("--strict-from")));
        }
    });
}

#[test]
fn puts_avoid_a_core_that_is_revoked() {
    simulate(ClusterConfig { epoch_count: 2, ..ClusterConfig::new(1, 6) }, async |cluster| {
        let batcher = create_batcher(cluster, 500);
        let first_slot = cluster.parameters().get_epoch_start(cluster.schedule.end_epoch());
        cluster.append_record(4, |roster| roster.authorizers[1].clear());
        cluster.publish_schedule().await;
        cluster.wait_for_slot(first_slot).await;
        // They are too long to share a package.
        let puts =
            (0..4).map(|byte| put_input(&batcher, vec![byte; MAX_SHARED_LEN / 2 + 1].into()));
        for result in join_all(puts).await {
            assert_eq!(result.unwrap().core, 0);
        }
    });
}

/// Returns a batcher on core 0, once a record in which `edit` has changed the roster is current.
async fn create_batcher_with_roster(
    cluster: &mut Cluster,
    edit: impl FnOnce(&mut Roster),
) -> Batcher {
    let first_slot = cluster.parameters().get_epoch_start(cluster.schedule.end_epoch());
    cluster.append_record(8, edit);
    cluster.publish_schedule().await;
    cluster.wait_for_slot(first_slot + 2).await;
    let client = cluster.create_client();
    let publisher = Publisher::new(client.clone(), get_builder_key(), [0], TIMEOUT);
    publisher.fetch_limits().await;
    Batcher::start(publisher.into(), Readiness::new(client).into())
}

/// Two packages per slot is the rate of a network that release 0.3.0 has created.
#[test]
fn one_core_carries_1000_puts_of_1_kb_per_second() {
    simulate(ClusterConfig { epoch_count: 2, ..ClusterConfig::new(1, 6) }, async |cluster| {
        let batcher =
            create_batcher_with_roster(cluster, |roster| roster.set_packages_per_slot(2)).await;
        let (slot_duration, start_time) = (cluster.parameters().slot_duration(), Instant::now());
        let create_input = |index: u32| Bytes::from(index.to_le_bytes().repeat(256));
        let run_put = async |index: u32| {
            let due_time = start_time + Duration::from_millis(index.into());
            sleep_until(due_time).await;
            let commitment = put_input(&batcher, create_input(index)).await.unwrap();
            // Half a slot in the queue, and up to three blocks, of which the simulation has one per slot.
            assert!(
                due_time.elapsed() < 4 * slot_duration,
                "put {index}: {:?}",
                due_time.elapsed()
            );
            commitment
        };
        let put_count = 8 * slot_duration.as_millis() as u32;
        let commitments = join_all((0..put_count).map(run_put)).await;
        let reader = cluster.create_client();
        for (index, &commitment) in (0..).zip(&commitments).step_by(997) {
            let input =
                fetch_input(&reader, Commitment::Certified(commitment), 0..1_024, None).await;
            assert_eq!(input.unwrap(), create_input(index));
        }
    });
}

#[test]
fn shared_packages_stay_within_the_quota() {
    simulate(ClusterConfig { epoch_count: 2, ..ClusterConfig::new(1, 6) }, async |cluster| {
        let authorizer = BuilderAuthorizer { core: 0, builder: get_builder_key().public() }.hash();
        let quota = Quota { bytes_per_slot: 100_000.try_into().ok(), ..Quota::default() };
        let add_quota =
            |roster: &mut Roster| roster.authorizers[0].extend(quota.to_entry(authorizer));
        let batcher = create_batcher_with_roster(cluster, add_quota).await;
        let max_len = batcher.publisher.get_limits().max_input_len;
        let lens = [10_000, 10_001, 10_002, 10_003, 10_004, 10_005, 10_006, max_len, 60_000];
        let results = join_all(lens.map(|len| put_input(&batcher, vec![1; len].into()))).await;
        let (oversized, others) = results.split_last().unwrap();
        assert_eq!(oversized.as_ref().unwrap_err().status, StatusCode::PAYLOAD_TOO_LARGE);
        let offsets = Vec::from_iter(others.iter().map(|result| result.as_ref().unwrap().offset));
        assert!(offsets.iter().any(|&offset| offset > 0), "{offsets:?}");
    });
}

#[test]
fn input_of_the_announced_length_fits_the_budget_of_the_core() {
    // The second input is transposed.
    for bytes_per_slot in [100_000, 4_000_000] {
        simulate(ClusterConfig { epoch_count: 2, ..ClusterConfig::new(1, 18) }, async |cluster| {
            let set_budget = |roster: &mut Roster| {
                roster.set_bytes_per_slot(Some(bytes_per_slot));
                roster.code_hashes.push(Program::PublishTransposed.code_hash());
            };
            let batcher = create_batcher_with_roster(cluster, set_budget).await;
            let max_len = batcher.publisher.get_limits().max_input_len;
            assert!(2 * max_len + 50_000 > bytes_per_slot as usize, "{max_len}");
            let commitment = put_input(&batcher, vec![1; max_len].into()).await.unwrap();

            // With 1,023 validators, nothing else covers an excess of these.
            let (client, key) =
                (cluster.create_client(), GuaranteeKey::SegmentsRoot(commitment.segments_root));
            let guarantee = client.find_guarantee(key).await.unwrap();
            let package = client.find_package(&guarantee).await.unwrap();
            let len = guarantee.report().encoded_size() + package.encoded().len();
            assert!(len < MAX_METADATA_LEN, "{len}");
        });
    }
}

#[test]
fn package_of_another_builder_is_invalid_under_the_strict_cores() {
    simulate(ClusterConfig::new(1, 6), async |cluster| {
        let commitment = put_input(&create_batcher(cluster, 500), "batch".into()).await.unwrap();
        let (client, other) = (cluster.create_client(), SigningKey::new([7; 32]));
        for (key, expected) in [(get_builder_key(), Ok("batch".into())), (other, Err(418))] {
            let (cores, builder) = ([commitment.core].into(), Some(key.public()));
            let cores = Some(StrictCores { cores, builder, start: Duration::ZERO });
            let inclusion = Inclusion { time: client.clock().now(), is_pending: false, cores };
            let result =
                fetch_input(&client, Commitment::Certified(commitment), 0..5, Some(&inclusion));
            assert_eq!(result.await.map_err(|failure| failure.status.as_u16()), expected);
        }
    });
}

#[test]
fn input_is_served_but_never_rejected_while_the_end_of_the_schedule_is_unconfirmed() {
    let config = ClusterConfig { epoch_count: 2, uses_bls_keys: true, ..ClusterConfig::new(1, 9) };
    simulate(config, async |cluster| {
        cluster.wait_for_rotation().await;
        let valid = put_input(&create_batcher(cluster, 500), "batch".into()).await.unwrap();
        let invalid = [
            CertifiedCommitment { segments_root: [1; 32].into(), ..valid },
            CertifiedCommitment { offset: 100_000, ..valid },
        ];
        let get = async |client: &_, commitment| {
            let result = fetch_input(client, Commitment::Certified(commitment), 0..5, None).await;
            result.map_err(|failure| failure.status.as_u16())
        };
        let running = cluster.create_client();
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(3)).await;
        for (stopped_count, expected_status) in [(0, 418), (1, 503)] {
            cluster.kill(0..stopped_count);
            cluster.wait_slots(3).await;
            for client in [&running, &cluster.create_client()] {
                assert_eq!(get(client, valid).await, Ok("batch".into()));
                assert!(fetch_proof(client, valid).await.is_ok());
                for commitment in invalid {
                    assert_eq!(get(client, commitment).await, Err(expected_status));
                }
            }
        }
    });
}

#[test]
fn put_waits_for_the_longest_block_interval() {
    let config = ClusterConfig { block_ms: Some(60_000), ..ClusterConfig::new(1, 6) };
    simulate(config, async |cluster| {
        let batcher = create_batcher(cluster, 500);
        // Each put after the first starts just after a block, and so waits for two more.
        for byte in 0..2 {
            let result = put_input(&batcher, vec![byte; 100].into()).await;
            assert_eq!(result.err().map(|failure| failure.message), None);
        }
    });
}
