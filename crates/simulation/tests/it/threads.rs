//! The one test on real thread pools, and thus in real time.

use std::{
    sync::{Arc, mpsc},
    thread,
    time::Duration,
};

use coreguard_protocol::messages::kind;
use coreguard_simulation::{Cluster, ClusterConfig};
use parking_lot::Mutex;
use tokio::runtime::Builder;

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
