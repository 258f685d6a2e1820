//! Catching up: missed shards, old and empty disks, restarts and new validators.

mod restarts;

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
        mpsc,
    },
    time::Duration,
};

use coreguard_client::{Error, PackageBuilder};
use coreguard_network::simulation::Link;
use coreguard_protocol::{
    ChainView, Reason, Receipt, Schedule, Slot, VerifiedReceipt, codec,
    messages::{
        GuaranteeKey, GuaranteeLookup, ListRequest, ListResponse, MAX_LISTED_GUARANTEES, kind,
    },
};
use coreguard_simulation::{Cluster, ClusterConfig, HostIndex};
use tokio::time::sleep;

use crate::support::*;

fn verify_offline(cluster: &Cluster, receipt: &VerifiedReceipt) {
    let parsed = Receipt::from_bytes(&receipt.to_receipt().to_bytes()).expect("it parses");
    let first_record = Schedule::new(cluster.schedule.network().clone());
    parsed.clone().verify_unconfirmed(&first_record).expect("it verifies with network.json alone");
    parsed.verify_with_schedule(&cluster.schedule).expect("it verifies with the records");
}

#[test]
fn failure_mode_6_assurer_that_missed_its_shard_gets_it_later() {
    // The second outage outlasts the guarantors' pushes, and the third the settled pass.
    for outage_slots in [1, 4, 30] {
        run(async |cluster| {
            let (assurer, package) =
                (list_non_guarantors(cluster, 0)[0], prepare_small(cluster, 0));
            cluster.isolate(&[assurer]);
            let guarantee = certify(cluster, &package).await.guarantee().clone();
            cluster.wait_slots(outage_slots).await;
            let packages = [package];
            assert!(!cluster.has_shards(assurer, &packages));
            cluster.isolate(&[]);
            wait_for_shards(cluster, assurer, &packages, 4).await;
            let client = cluster.create_client();
            let messages: [&[u8]; 1] = [&guarantee.report_hash().0];
            let reply = exchange(client.endpoint(), assurer, kind::GET_ASSURANCE, &messages).await;
            check_assurance(cluster, &guarantee, assurer, &reply.unwrap());
        });
    }
}

#[test]
fn empty_and_old_disks_are_backfilled_by_reconstruction() {
    run(async |cluster| {
        let mut packages = certify_series(cluster, 2).await;
        cluster.wait_slots(60).await;
        let old_disk = cluster.get_host(1).disk.snapshot();
        packages.extend(certify_series(cluster, 4).await);
        cluster.wait_slots(30).await;
        packages.extend(certify_series(cluster, 2).await);
        cluster.wipe_disk(0);
        cluster.replace_disk(1, old_disk);
        // This empties every signer's cache.
        cluster.restart(cluster.list_hosts()).await;
        for host in [0, 1] {
            wait_for_shards(cluster, host, &packages, 2).await;
        }
        cluster.kill(4..9);
        check_readable(cluster, &packages).await;
    });
}

#[test]
fn backfill_requests_each_guarantee_once() {
    run(async |cluster| {
        let packages = certify_series(cluster, 3).await;
        cluster.wait_slots(30).await;
        cluster.wipe_disk(0);
        let key_count = Arc::new(AtomicUsize::new(0));
        let counter = key_count.clone();
        cluster.get_host(0).behavior.lock().rewrite = Some(Box::new(move |context, message| {
            if (context.kind, context.is_initiator) == (kind::FIND_GUARANTEES, true) {
                let keys: Vec<GuaranteeKey> = codec::decode_sequence(&message).unwrap();
                counter.fetch_add(keys.len(), Ordering::Relaxed);
            }
            Some(message)
        }));
        cluster.restart([0]).await;
        wait_for_shards(cluster, 0, &packages, 4).await;
        assert_eq!(key_count.load(Ordering::Relaxed), packages.len());
    });
}

/// Each slot also has entries that the disk holds already, between those that it lacks.
#[test]
fn backfill_copies_a_page_once_and_polls_no_holder() {
    run(async |cluster| {
        let mut packages = Vec::new();
        for core in [0, 1, 2, 0, 1, 2] {
            packages.push(certify_small(cluster, core).await);
        }
        let old_disk = cluster.get_host(0).disk.snapshot();
        for core in [0, 1, 2, 0, 1, 2] {
            packages.push(certify_small(cluster, core).await);
        }
        cluster.wait_slots(30).await;
        cluster.replace_disk(0, old_disk);

        let (sender, requests) = mpsc::channel();
        cluster.get_host(0).behavior.lock().rewrite = Some(Box::new(move |context, message| {
            let _ = context.is_initiator.then(|| sender.send(context.kind));
            Some(message)
        }));
        cluster.restart([0]).await;
        wait_for_shards(cluster, 0, &packages, 6).await;
        let kinds = Vec::from_iter(requests.try_iter());
        let count_requests = |kind| kinds.iter().filter(|&&other| other == kind).count();
        assert_eq!(count_requests(kind::FIND_GUARANTEES), 1);
        assert_eq!(count_requests(kind::CHECK_SHARDS), 0, "{kinds:?}");
    });
}

#[test]
fn backfill_survives_peers_that_list_guarantees_and_withhold_them() {
    run(async |cluster| {
        let packages = certify_series(cluster, 3).await;
        cluster.wait_slots(30).await;
        for host in 1..8 {
            cluster.get_host(host).behavior.lock().rewrite = Some(Box::new(|context, message| {
                Some(match (context.kind, context.is_initiator) {
                    (kind::FIND_GUARANTEES, false) => codec::encode(&GuaranteeLookup::NotSynced),
                    _ => message,
                })
            }));
        }
        cluster.wipe_disk(0);
        cluster.restart([0]).await;
        wait_for_shards(cluster, 0, &packages, 4).await;
    });
}

#[test]
fn repaired_small_shards_share_their_commits() {
    run(async |cluster| {
        cluster.kill([0]);
        let mut packages = Vec::new();
        for _ in 0..20 {
            for core in 0..3 {
                packages.push(certify_small(cluster, core).await);
            }
            cluster.wait_slots(1).await;
        }
        cluster.wait_slots(30).await;
        let operation_count = cluster.get_host(0).disk.get_operation_count();
        cluster.restart([0]).await;
        wait_for_shards(cluster, 0, &packages, 4).await;
        // A commit is one write and one sync.
        let operation_count = cluster.get_host(0).disk.get_operation_count() - operation_count;
        assert!(operation_count < 2 * packages.len() as u64, "{operation_count} operations");
    });
}

#[test]
fn backfill_obeys_the_bandwidth_cap() {
    run(async |cluster| {
        let work = build_work(cluster, 4_000_000);
        let packages = [0, 1, 2].map(|core| cluster.prepare(core, work.clone()));
        for package in &packages {
            certify(cluster, package).await;
        }
        cluster.wait_slots(4).await;
        cluster.wipe_disk(0);
        cluster.hosts[0].settings.repair_mbit = 1.try_into().unwrap();
        cluster.restart([0]).await;
        // A shard has 8 Mbit, so the third may start after 16 s.
        sleep(Duration::from_secs(15)).await;
        assert_eq!(cluster.hosts[0].get_status().unwrap().missing_shard_count, 1);
        assert!(!cluster.has_shards(0, &packages));
        wait_for_shards(cluster, 0, &packages, 2).await;
    });
}

pub async fn look_up(cluster: &mut Cluster, host: HostIndex, key: &[u8]) -> GuaranteeLookup {
    let client = cluster.create_client();
    let replies = exchange(client.endpoint(), host, kind::FIND_GUARANTEES, &[key]).await;
    codec::decode(&replies.expect("the key is valid")[0]).expect("the reply is valid")
}

#[test]
fn node_that_has_not_synced_answers_not_synced_and_never_unknown() {
    run(async |cluster| {
        let package = certify_small(cluster, 0).await;
        cluster.wait_slots(40).await;
        cluster.wipe_disk(0);
        cluster.isolate(&[0]);
        cluster.restart([0]).await;
        cluster.wait_slots(2).await;
        assert_eq!(look_up(cluster, 0, &encode_key(&package)).await, GuaranteeLookup::NotSynced);
        let (client, new_package) = (cluster.create_client(), prepare_small(cluster, 0));
        let refusal =
            expect_refusal(Reason::Syncing, submit_to(&client, 0, &new_package.signed)).await;
        assert!(refusal.retry_after_ms > 0);

        cluster.isolate(&[]);
        let end_slot = cluster.get_slot() + 4;
        let lookup = loop {
            match look_up(cluster, 0, &encode_key(&package)).await {
                GuaranteeLookup::NotSynced => assert!(cluster.get_slot() < end_slot),
                lookup => break lookup,
            }
        };
        assert!(matches!(lookup, GuaranteeLookup::Found(_)), "{lookup:?}");
        cluster.wait_slots(1).await;
        assert_eq!(look_up(cluster, 0, &encode_key(&new_package)).await, GuaranteeLookup::Unknown);
    });
}

#[test]
fn empty_nodes_that_reach_only_each_other_never_call_a_certified_package_unknown() {
    // Four of twelve may lose their disks, and R is four too. The fifth missed the package.
    run_with(ClusterConfig::new(1, 12), async |cluster| {
        let minority = list_non_guarantors(cluster, 0)[..5].to_vec();
        cluster.kill([minority[4]]);
        let package = certify_small(cluster, 0).await;
        cluster.wait_slots(40).await;
        minority[..4].iter().for_each(|&host| cluster.wipe_disk(host));
        cluster.isolate(&minority);
        cluster.restart(minority.clone()).await;
        cluster.wait_slots(4).await;
        for &host in &minority {
            assert_eq!(
                look_up(cluster, host, &encode_key(&package)).await,
                GuaranteeLookup::NotSynced
            );
        }
        cluster.isolate(&[]);
        for host in minority {
            wait_for_shards(cluster, host, std::slice::from_ref(&package), 4).await;
        }
    });
}

#[test]
fn nodes_on_the_small_side_of_a_partition_do_not_vouch_for_each_other() {
    run_with(ClusterConfig::new(1, 18), async |cluster| {
        let minority = list_non_guarantors(cluster, 0)[..5].to_vec();
        cluster.isolate(&minority);
        let packages = [certify_small(cluster, 0).await];
        cluster.wait_slots(40).await;
        for &host in &minority {
            assert_eq!(
                look_up(cluster, host, &encode_key(&packages[0])).await,
                GuaranteeLookup::NotSynced
            );
        }
        cluster.isolate(&[]);
        for host in minority {
            wait_for_shards(cluster, host, &packages, 4).await;
        }
    });
}

#[test]
fn small_side_of_a_new_partition_cannot_give_a_client_an_incomplete_listing() {
    run_with(ClusterConfig::new(1, 51), async |cluster| {
        let minority = list_non_guarantors(cluster, 0)[..16].to_vec();
        cluster.isolate(&minority);
        certify_small(cluster, 0).await;
        cluster.kill(cluster.list_hosts().filter(|host| !minority.contains(host)));
        let result = cluster.create_client().list_guarantees(0, 0..Slot::MAX).await;
        assert!(matches!(result, Err(Error::TooFewListings { .. })), "{result:?}");
    });
}

#[test]
fn sync_continues_after_all_clocks_jump_forward_and_back() {
    run(async |cluster| {
        for slot_count in [600, 0] {
            cluster.set_clocks_ahead(slot_count);
            cluster.wait_slots(6).await;
        }
        let assurer = list_non_guarantors(cluster, 0)[0];
        cluster.isolate(&[assurer]);
        let packages = [certify_small(cluster, 0).await];
        cluster.wait_slots(4).await;
        cluster.isolate(&[]);
        wait_for_shards(cluster, assurer, &packages, 4).await;
    });
}

#[test]
fn sync_continues_after_a_clock_jump_that_ends_before_peers_are_asked() {
    let mut config = ClusterConfig::new(1, 6);
    config.parameters.slot_ms = 500;
    run_with(config, async |cluster| {
        // The poll of a peer's clock now stalls for five seconds, which outlasts the jump.

        for host in &cluster.hosts[1..] {
            host.behavior.lock().rewrite = Some(Box::new(|context, message| {
                (context.kind != kind::GET_NODE_STATUS).then_some(message)
            }));
        }
        cluster.wait_slots(2).await;
        for offset_ms in [60_000, 0] {
            cluster.hosts[0].set_clock_offset(offset_ms);
            cluster.wait_slots(5).await;
        }
        cluster.wait_slots(10).await;
        assert_eq!(cluster.hosts[0].get_status().unwrap().sync.first_synced_anchor, 0);
    });
}

#[test]
fn network_resumes_after_all_nodes_lose_power() {
    run(async |cluster| {
        let packages = certify_series(cluster, 3).await;
        cluster.list_hosts().for_each(|host| cluster.cut_power(host));
        cluster.wait_slots(20).await;
        cluster.restart(cluster.list_hosts()).await;
        check_readable(cluster, &packages).await;
        assert!(cluster.wait_until_signing(2).await);
        let importer = cluster.prepare(1, PackageBuilder::compute(1).import(packages[0].hash(), 0));
        certify(cluster, &importer).await;
    });
}

#[test]
fn successor_takes_over_the_shards_and_old_receipts_still_verify() {
    run_with(ClusterConfig { epoch_count: 2, ..ClusterConfig::new(1, 6) }, async |cluster| {
        let packages = [prepare_small(cluster, 0)];
        let old_receipt = certify(cluster, &packages[0]).await;
        let successor = cluster.replace_validator(2, 100);
        cluster.publish_schedule().await;
        // Without the signers' caches, only the previous holder has the shard.
        cluster.restart(cluster.list_hosts()).await;
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(2)).await;
        assert!(cluster.has_shards(successor, &packages));

        // The quorum of five now needs the successor, from its first slot.
        cluster.kill([2, 0]);
        let core = (0..2).find(|&core| cluster.get_guarantors(core).contains(&2)).unwrap();
        let (client, package) = (cluster.create_client(), prepare_small(cluster, core));
        let new_receipt = submit_to(&client, 2, &package.signed).await.unwrap();
        cluster.wait_slots(30).await;
        let fresh_receipt = client.collect_receipt(old_receipt.guarantee()).await.unwrap();
        [old_receipt, new_receipt, fresh_receipt]
            .iter()
            .for_each(|receipt| verify_offline(cluster, receipt));
        cluster.kill([1, 3]);
        check_readable(cluster, &packages).await;
    });
}

#[test]
fn package_that_spans_a_replacement_is_held_by_the_successor() {
    run_with(ClusterConfig { epoch_count: 2, ..ClusterConfig::new(1, 6) }, async |cluster| {
        let successor = cluster.replace_validator(2, 100);
        cluster.publish_schedule().await;
        cluster.restart([successor]).await;
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(2) - 1).await;
        sleep(cluster.parameters().slot_duration() - Duration::from_millis(100)).await;
        let packages = [prepare_small(cluster, 0)];
        let receipt = certify(cluster, &packages[0]).await;
        verify_offline(cluster, &receipt);
        wait_for_shards(cluster, successor, &packages, 3).await;
    });
}

#[test]
fn builder_that_lost_its_state_lists_its_packages_and_gets_a_fresh_receipt() {
    run(async |cluster| {
        let packages = certify_series(cluster, 3).await;
        certify_small(cluster, 1).await;
        cluster.wait_slots(50).await;
        cluster.kill([3, 7]);
        let client = cluster.create_client();
        let listed = client.list_guarantees(0, 0..u32::MAX).await.unwrap();
        assert!(
            listed
                .iter()
                .map(|entry| entry.report())
                .eq(packages.iter().map(|package| &package.report))
        );
        let guarantee = client.find_guarantee(GuaranteeKey::Package(packages[1].hash())).await;
        verify_offline(cluster, &client.collect_receipt(&guarantee.unwrap()).await.unwrap());
    });
}

#[test]
fn replaced_validator_finishes_syncing_after_a_restart() {
    let mut config = ClusterConfig { epoch_count: 2, ..ClusterConfig::new(1, 6) };
    // The first pass then covers guarantees past their distribution, which need a confirmation.
    config.parameters.rotation_slots = 1;
    run_with(config, async |cluster| {
        let successor = cluster.replace_validator(2, 100);
        cluster.publish_schedule().await;
        cluster.restart([successor]).await;
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(4)).await;
        cluster.kill([2]);
        certify_series(cluster, 10).await;
        cluster.restart([2]).await;
        assert!(cluster.wait_until_signing(8).await);
    });
}

/// A slot begins while the validator waits for its peers' listings.
#[test]
fn refilled_validator_is_synced_only_once_it_has_every_recent_package() {
    let mut config = ClusterConfig::new(1, 6);
    config.parameters.slot_ms = 1_000;
    run_with(config, async |cluster| {
        let mut packages = Vec::new();
        cluster.wait_slots(30).await;
        for _ in 0..10 {
            cluster.wait_for_slot(cluster.get_slot() + 1).await;
            packages.push(certify_small(cluster, 0).await);
        }
        cluster.wipe_disk(5);
        let mut network = Some(cluster.network.clone());
        let slow_link = Link { delay: Duration::from_millis(1_100), ..cluster.link };
        cluster.get_host(5).behavior.lock().rewrite = Some(Box::new(move |context, message| {
            // Only the first comparison after a start has no end slot.
            if context.kind == kind::LIST_GUARANTEES
                && context.is_initiator
                && codec::decode(&message)
                    .is_ok_and(|request: ListRequest| request.end_slot < Slot::MAX)
                && let Some(network) = network.take()
            {
                network.set_link(5, slow_link);
            }
            Some(message)
        }));
        cluster.start_node(5).await.expect("the node starts");
        let get_status = || cluster.get_host(5).get_status().expect("the node runs").custody;
        let end_slot = cluster.get_slot() + 40;
        while get_status().unsynced_slot_count > 0 {
            assert!(cluster.get_slot() < end_slot, "host 5 is not synced after 40 slots");
            sleep(Duration::from_secs(2)).await;
            cluster.network.set_link(5, cluster.link);
        }
        let client = cluster.create_client();
        for package in packages {
            let request = package.report.hash().0;
            let reply = exchange(client.endpoint(), 5, kind::GET_REPORT, &[&request]).await;
            assert!(reply.is_ok(), "anchor_slot = {}: {reply:?}", package.signed.anchor_slot);
        }
    });
}

#[test]
fn returned_validator_is_synced_only_after_all_pages_of_a_long_listing() {
    check_long_listing(12, 3);
}

#[test]
fn returned_validator_syncs_a_slot_of_more_than_eight_pages() {
    check_long_listing(30, 1);
}

/// Each listed package fills a page, as 4,096 would. The ledger is halted, and so shows none of them.
fn check_long_listing(validator_count: u16, slot_count: Slot) {
    run_with(ClusterConfig::new(1, validator_count), async |cluster| {
        for host in &cluster.hosts {
            host.behavior.lock().rewrite = Some(Box::new(|context, message| match context.kind {
                kind::LEDGER if context.is_initiator => None,
                kind::LIST_GUARANTEES if !context.is_initiator => {
                    let mut page: ListResponse = codec::decode(&message).ok()?;
                    page.entries.truncate(1);
                    page.entries = page.entries.repeat(MAX_LISTED_GUARANTEES);
                    Some(codec::encode(&page))
                }
                _ => Some(message),
            }));
        }
        cluster.wait_slots(10).await;
        cluster.kill([0]);
        let mut packages = Vec::new();
        for _ in 0..slot_count {
            cluster.wait_for_slot(cluster.get_slot() + 1).await;
            let cores = 0..cluster.parameters().core_count();
            for package in Vec::from_iter(cores.map(|core| prepare_small(cluster, core))) {
                certify(cluster, &package).await;
                packages.push(package);
            }
        }
        cluster.wait_for_slot(cluster.get_slot() + 3).await;
        cluster.restart([0]).await;
        let is_synced = |cluster: &Cluster| {
            let status = cluster.get_host(0).get_status().expect("the node runs");
            status.sync.first_synced_anchor <= packages[0].signed.anchor_slot
        };
        assert!(cluster.wait_until(2, is_synced).await);
        let client = cluster.create_client();
        for package in &packages {
            let request = package.report.hash().0;
            let reply = exchange(client.endpoint(), 0, kind::GET_REPORT, &[&request]).await;
            assert!(reply.is_ok(), "anchor_slot = {}: {reply:?}", package.signed.anchor_slot);
        }
    });
}
