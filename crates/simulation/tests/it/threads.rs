//! The tests on real thread pools, and thus in real time.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
        mpsc,
    },
    thread,
    time::Duration,
};

use coreguard_protocol::messages::kind;
use coreguard_simulation::{Cluster, ClusterConfig};
use parking_lot::Mutex;
use tokio::{runtime::Builder, time::timeout};

use crate::support::*;

#[test]
fn failure_mode_5_assurances_and_reads_continue_while_a_refine_blocks() {
    // Another test may have enabled inline execution on this thread.
    let run_test =
        || Builder::new_current_thread().enable_time().build().unwrap().block_on(block_refine());
    thread::spawn(run_test).join().unwrap();
}

async fn block_refine() {
    let mut config = ClusterConfig::new(1, 6);
    config.parameters.slot_ms = 500;
    (config.parameters.rotation_slots, config.parameters.epoch_slots) = (600, 600);
    let cluster = &mut Cluster::start(config).await;
    let (blocked, assured) = (prepare_small(cluster, 0), prepare_small(cluster, 1));
    let guarantor = cluster.get_guarantors(0)[0];
    let (unblock, receiver) = mpsc::sync_channel::<()>(0);
    let receiver = Mutex::new(Some(receiver));
    // If this ran on the executor, it would time out and close the channel.
    let block = move || {
        _ = receiver.lock().take().map(|receiver| receiver.recv_timeout(Duration::from_secs(60)))
    };
    cluster.get_host(guarantor).behavior.lock().on_refine = Some(Arc::new(block));
    let (client, signed) = (cluster.create_client(), blocked.signed.clone());
    let submission = tokio::spawn(async move { submit_to(&client, guarantor, &signed).await });
    assert!(
        cluster
            .wait_until(100, |cluster| cluster.observer.count_refines(guarantor, &blocked) > 0)
            .await
    );

    let endpoint = cluster.impersonate(cluster.get_guarantors(1)[0]);
    let guarantee = sign_guarantee(cluster, assured.report.clone());
    let shard_index = cluster.parameters().get_shard_index(1, guarantor);
    let shard = assured.shards.get_shard(shard_index).expect("the index is below V");
    let messages: [&[u8]; 4] =
        [&guarantee.encode(), &shard.bundle_shard, &shard.segment_shards, &shard.justification];
    let reply = exchange(&endpoint, guarantor, kind::PUSH_SHARD, &messages).await;
    check_assurance(cluster, &guarantee, guarantor, &reply.expect("the shard is valid"));
    let request = [&guarantee.erasure_root().0[..], &shard_index.to_le_bytes()].concat();
    let replies = exchange(&endpoint, guarantor, kind::GET_BUNDLE_SHARD, &[&request]).await;
    assert_eq!(replies.expect("the shard is stored")[0], shard.bundle_shard);

    unblock.send(()).expect("the refine is still blocked");
    submission.await.expect("it does not panic").expect("the package is valid");
}

#[test]
fn reads_continue_while_many_signatures_wait_for_a_stalled_sync() {
    let run_test =
        || Builder::new_current_thread().enable_time().build().unwrap().block_on(stall_syncs());
    thread::spawn(run_test).join().unwrap();
}

async fn stall_syncs() {
    /// More than the threads that serve reads.
    const PACKAGE_COUNT: usize = 10;
    let mut config = ClusterConfig::new(1, 6);
    config.parameters.slot_ms = 500;
    (config.parameters.rotation_slots, config.parameters.epoch_slots) = (600, 600);
    let cluster = &mut Cluster::start(config).await;
    let (guarantor, stored) = (cluster.get_guarantors(0)[0], prepare_small(cluster, 1));
    let endpoint = cluster.impersonate(cluster.get_guarantors(1)[0]);
    let guarantee = sign_guarantee(cluster, stored.report.clone());
    let shard_index = cluster.parameters().get_shard_index(1, guarantor);
    let shard = stored.shards.get_shard(shard_index).expect("the index is below V");
    let messages: [&[u8]; 4] =
        [&guarantee.encode(), &shard.bundle_shard, &shard.segment_shards, &shard.justification];
    exchange(&endpoint, guarantor, kind::PUSH_SHARD, &messages).await.expect("the shard is valid");

    let is_stalled = Arc::new(AtomicBool::new(true));
    // With a guarantee, the stalled commit of its shard would stop admission.
    for host in cluster.get_guarantors(0) {
        let is_stalled = is_stalled.clone();
        cluster.get_host(host).disk.set_sync_hook(move || {
            while is_stalled.load(Ordering::SeqCst) {
                thread::sleep(Duration::from_millis(10));
            }
        });
    }
    for _ in 0..PACKAGE_COUNT {
        let (package, client) = (prepare_small(cluster, 0), cluster.create_client());
        let signed = package.signed.clone();
        tokio::spawn(async move { submit_to(&client, guarantor, &signed).await });
        cluster.wait_slots(1).await;
    }
    let request = [&guarantee.erasure_root().0[..], &shard_index.to_le_bytes()].concat();
    let read = async { exchange(&endpoint, guarantor, kind::GET_BUNDLE_SHARD, &[&request]).await };
    let replies = timeout(Duration::from_secs(60), read).await;
    is_stalled.store(false, Ordering::SeqCst);
    let replies = replies.expect("the read does not wait for a sync");
    assert_eq!(replies.expect("the shard is stored")[0], shard.bundle_shard);
}
