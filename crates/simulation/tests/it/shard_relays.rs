//! Small shards reach their assurers whatever the relay of their row does.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use coreguard_client::PackageBuilder;
use coreguard_network::simulation::Link;
use coreguard_node::ShardRelay;
use coreguard_protocol::{
    Assurance, Reason, Signature, codec,
    messages::{GroupUpdate, RelayReply, ShardParts, kind},
};
use coreguard_simulation::{Cluster, ClusterConfig, FaultyPeer, HostIndex, TestPackage, get_peer};
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use crate::support::*;

/// Runs `scenario` with the first relay of the first row, and a package that others guarantee.
fn run_with_relay(scenario: impl AsyncFnOnce(&mut Cluster, HostIndex, Arc<TestPackage>)) {
    let mut config = ClusterConfig::new(1, 9);
    config.settings.shard_relay = ShardRelay::Always;
    run_with(config, async |cluster| {
        let core = (0..3).find(|&core| !cluster.get_guarantors(core).contains(&0));
        let package =
            cluster.prepare(core.expect("it guards one core"), PackageBuilder::compute(1));
        scenario(cluster, 0, package).await;
    });
}

async fn check_prompt_delivery(cluster: &mut Cluster, relay: HostIndex, package: Arc<TestPackage>) {
    let start = Instant::now();
    certify(cluster, &package).await;
    assert!(start.elapsed() < cluster.parameters().slot_duration() / 2, "{:?}", start.elapsed());
    for host in cluster.list_hosts().filter(|&host| host != relay) {
        wait_for_shards(cluster, host, std::slice::from_ref(&package), 3).await;
    }
}

#[test]
fn rows_and_batches_travel_in_batch_streams() {
    run_with_relay(async |cluster, relay, package| {
        check_prompt_delivery(cluster, relay, package).await;
        let count_streams =
            |host| cluster.get_host(host).get_status().unwrap().network.opened_batch_streams;
        // The relay has two other members, and each of three rows has a relay.
        assert!(count_streams(relay) >= 2);
        assert!(cluster.list_hosts().map(count_streams).sum::<u64>() > 6);
    });
}

/// Makes `relay` drop its row's shards and answer for the whole row with false assurances.
fn make_relay_lie(cluster: &Cluster, relay: HostIndex) {
    cluster.get_host(relay).behavior.lock().rewrite =
        Some(Box::new(|context, message| match (context.kind, context.is_initiator) {
            (kind::PUSH_SHARDS, true) => None,
            (kind::RELAY_SHARDS, false) => {
                let signature = Signature([1; 64].into());
                Some(codec::encode(&Vec::from(
                    [0, 1, 2].map(|validator| Assurance { validator, signature }),
                )))
            }
            _ => Some(message),
        }));
}

#[test]
fn shards_for_a_slow_member_merge_into_fewer_batches() {
    const ROW_COUNT: u32 = 40;
    const MEMBER: HostIndex = 1;
    run_with_relay(async |cluster, relay, package| {
        let guarantee = certify(cluster, &package).await.guarantee().encode();
        let shard_index = cluster.parameters().get_shard_index(package.signed.core, MEMBER);
        let shard = ShardParts::from(package.shards.get_shard(shard_index).unwrap());
        let messages = vec![guarantee, codec::encode(&vec![(MEMBER, shard)])];
        let batch_count = Arc::new(AtomicUsize::new(0));
        let counter = batch_count.clone();
        cluster.get_host(relay).behavior.lock().rewrite =
            Some(Box::new(move |context, message| {
                if (context.kind, context.peer) == (kind::PUSH_SHARDS, get_peer(MEMBER).id) {
                    counter.fetch_add(1, Ordering::Relaxed);
                }
                Some(message)
            }));
        let slow_link = Link { delay: Duration::from_millis(900), ..cluster.link };
        cluster.network.set_link(MEMBER, slow_link);

        let sender = FaultyPeer::start(cluster, 8);
        let replies = join_all((0..ROW_COUNT).map(async |row_index| {
            sleep(Duration::from_millis(150) * row_index).await;
            sender.send_request(relay, kind::RELAY_SHARDS, messages.clone()).await.unwrap()
        }));
        for reply in replies.await {
            assert_eq!(RelayReply::decode(&reply).unwrap().assurances.len(), 1);
        }
        // Two batches per round trip, for 6 s and a last round trip.
        assert!(batch_count.load(Ordering::Relaxed) <= 16, "{batch_count:?}");
    });
}

#[test]
fn members_that_answer_at_different_times_cause_few_messages() {
    const ROW_LEN: HostIndex = 9;
    let mut config = ClusterConfig::new(1, ROW_LEN * ROW_LEN);
    config.settings.shard_relay = ShardRelay::Always;
    run_with(config, async |cluster| {
        let [reply_count, update_count] = [(); 2].map(|()| Arc::new(AtomicUsize::new(0)));
        for host in cluster.list_hosts() {
            let (replies, updates) = (reply_count.clone(), update_count.clone());
            cluster.get_host(host).behavior.lock().rewrite =
                Some(Box::new(move |context, message| {
                    let is_reply = context.kind == kind::RELAY_SHARDS && !context.is_initiator;
                    let is_update = context.kind == kind::UPDATE_GROUP
                        && matches!(codec::decode(&message), Ok(GroupUpdate::Assured(_)));
                    replies.fetch_add(is_reply.into(), Ordering::Relaxed);
                    updates.fetch_add(is_update.into(), Ordering::Relaxed);
                    Some(message)
                }));
            // From a row's relay, each further member is 25 ms slower.
            let delay = Duration::from_millis(25) * (host % ROW_LEN).into();
            cluster.network.set_path_delay(host, host - host % ROW_LEN, delay);
        }
        certify_small(cluster, 0).await;
        cluster.wait_slots(1).await;
        let counts = [reply_count, update_count].map(|count| count.load(Ordering::Relaxed));
        // Two replies for each of the 9 rows, and three updates on each of the group's 6 streams.
        assert!((9..=18).contains(&counts[0]) && (6..=18).contains(&counts[1]), "{counts:?}");
    });
}

#[test]
fn dead_relay_is_bypassed() {
    run_with_relay(async |cluster, relay, package| {
        cluster.kill([relay]);
        check_prompt_delivery(cluster, relay, package).await;
    });
}

#[test]
fn mute_relay_is_bypassed() {
    run_with_relay(async |cluster, relay, package| {
        cluster.get_host(relay).behavior.lock().rewrite = Some(Box::new(|_, _| None));
        check_prompt_delivery(cluster, relay, package).await;
    });
}

#[test]
fn lying_relay_is_bypassed() {
    run_with_relay(async |cluster, relay, package| {
        make_relay_lie(cluster, relay);
        check_prompt_delivery(cluster, relay, package).await;
    });
}

#[test]
fn lying_relay_is_bypassed_when_the_builder_asks_only_later() {
    run_with_relay(async |cluster, relay, package| {
        make_relay_lie(cluster, relay);
        let (client, core) = (cluster.create_client(), package.signed.core);
        let header = [&core.to_le_bytes(), &package.signed.encoded[..]].concat();
        let lead = cluster.get_guarantors(core)[0];
        exchange(client.endpoint(), lead, kind::SUBMIT_PACKAGE, &[&header, &[]]).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        check_prompt_delivery(cluster, relay, package).await;
    });
}

/// Relays that are short of CPU time answer late, while every guarantor's timers are punctual.
#[test]
fn slow_relays_limit_a_core_to_one_package_in_progress() {
    run_with_relay(async |cluster, relay, first| {
        let (client, core) = (cluster.create_client(), first.signed.core);
        let lead = cluster.get_guarantors(core)[0];
        cluster.list_hosts().for_each(|host| cluster.stall_replies(host, &[kind::RELAY_SHARDS]));
        let submission = submit_to(&client, lead, &first.signed);
        timeout(cluster.parameters().slot_duration() * 3 / 2, submission).await.unwrap_err();
        let second = prepare_small(cluster, core);
        for host in cluster.get_guarantors(core) {
            expect_refusal(Reason::Overloaded, submit_to(&client, host, &second.signed)).await;
            assert!(!cluster.get_host(host).get_status().unwrap().is_overloaded);
        }

        cluster.list_hosts().for_each(|host| cluster.get_host(host).behavior.lock().rewrite = None);
        certify(cluster, &first).await;
        let third = prepare_small(cluster, core);
        check_prompt_delivery(cluster, relay, third).await;
        cluster.wait_slots(1).await;
        assert_eq!(get_max_queueing_delay(cluster), Duration::ZERO);
    });
}

#[test]
fn one_slow_relay_is_no_overload() {
    run_with_relay(async |cluster, relay, package| {
        cluster.stall_replies(relay, &[kind::RELAY_SHARDS]);
        certify(cluster, &package).await;
        assert_eq!(get_max_queueing_delay(cluster), Duration::ZERO);
    });
}

#[test]
fn silent_relays_delay_only_the_first_package() {
    run_with_relay(async |cluster, _, _| {
        // A guarantor in the silent row would complete the quorum with its own assurance.
        let (core, row) = ((0..3).flat_map(|core| (0..3).map(move |row| (core, row))))
            .find(|&(core, row)| cluster.get_guarantors(core).iter().all(|host| host / 3 != row))
            .expect("a row has no guarantor of some core");
        for host in [3 * row, 3 * row + 1] {
            cluster.get_host(host).behavior.lock().rewrite =
                Some(Box::new(|context, message| match (context.kind, context.is_initiator) {
                    (kind::PUSH_SHARDS, true) | (kind::RELAY_SHARDS, false) => None,
                    _ => Some(message),
                }));
        }
        let (package, start) = (cluster.prepare(core, PackageBuilder::compute(2)), Instant::now());
        certify(cluster, &package).await;
        assert!(start.elapsed() > cluster.parameters().slot_duration(), "the relays had no effect");
        let (package, start) = (cluster.prepare(core, PackageBuilder::compute(3)), Instant::now());
        certify(cluster, &package).await;
        assert!(start.elapsed() < cluster.parameters().slot_duration(), "{:?}", start.elapsed());
    });
}

fn get_max_queueing_delay(cluster: &Cluster) -> Duration {
    let statuses = cluster.list_hosts().filter_map(|host| cluster.get_host(host).get_status());
    statuses.map(|status| status.queueing_delay).max().expect("a host is running")
}

#[test]
fn shards_of_dead_validators_are_not_relayed_again_until_they_return() {
    run_with_relay(async |cluster, _, package| {
        let (client, core) = (cluster.create_client(), package.signed.core);
        let mut dead_hosts = list_non_guarantors(cluster, core);
        dead_hosts.retain(|host| host % 3 != 0);
        dead_hosts.truncate(3);
        cluster.kill(dead_hosts.clone());
        let row_count = Arc::new(AtomicUsize::new(0));
        for host in cluster.list_running_hosts() {
            cluster.get_host(host).node.as_ref().unwrap().ping_silent_validators(usize::MAX);
            let counter = row_count.clone();
            cluster.get_host(host).behavior.lock().rewrite =
                Some(Box::new(move |context, message| {
                    let key = (context.kind, context.is_initiator, context.message_index);
                    let is_row = key == (kind::RELAY_SHARDS, true, 0);
                    counter.fetch_add(is_row.into(), Ordering::Relaxed);
                    Some(message)
                }));
        }
        let lead = cluster.get_guarantors(core)[0];
        let submission = submit_to(&client, lead, &package.signed);
        timeout(cluster.parameters().slot_duration() * 3, submission).await.unwrap_err();
        assert_eq!(row_count.load(Ordering::Relaxed), 3);

        cluster.restart(dead_hosts).await;
        submit_to(&client, lead, &package.signed).await.unwrap();
    });
}

#[test]
fn loaded_validator_asks_few_more_peers_when_listings_fail() {
    run_with_relay(async |cluster, _, package| {
        let (client, slot) = (cluster.create_client(), cluster.parameters().slot_duration());
        let lead = cluster.get_guarantors(package.signed.core)[0];
        let request_count = Arc::new(AtomicUsize::new(0));
        for host in cluster.list_hosts() {
            let counter = request_count.clone();
            cluster.get_host(host).behavior.lock().rewrite =
                Some(Box::new(move |context, message| {
                    match (context.kind, context.is_initiator) {
                        (kind::RELAY_SHARDS, false) => None,
                        (kind::LIST_GUARANTEES, false) if context.peer == get_peer(lead).id => {
                            counter.fetch_add(1, Ordering::Relaxed);
                            Some(codec::encode(&u8::MAX))
                        }
                        _ => Some(message),
                    }
                }));
        }
        // Load postpones the comparison of the newest slots, so older ones must be pending.
        cluster.wait_slots(3).await;
        timeout(slot * 3 / 2, submit_to(&client, lead, &package.signed)).await.unwrap_err();
        request_count.store(0, Ordering::Relaxed);
        sleep(slot).await;
        // Two at once, and then one in 1.5 s, instead of all eight.
        assert!((2..=6).contains(&request_count.load(Ordering::Relaxed)), "{request_count:?}");
    });
}
