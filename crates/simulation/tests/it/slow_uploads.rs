//! Builders whose links are far slower than their `link_mbit`.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::{fs, sync::Arc, time::Duration};

use coreguard_client::{EventKind, FileJournal, FileOptions, PackageBuilder, SubmitEvent};
use coreguard_network::{get_transfer_time, simulation::Link};
use coreguard_protocol::ChainView;
use coreguard_simulation::{Cluster, get_builder_key};
use tokio::time::Instant;

use crate::support::*;

/// Submits `len` bytes at `mbit`, and requires a receipt within 1.3 times their transfer time.
async fn check_upload(cluster: &mut Cluster, mbit: u32, len: usize) {
    let (client, work) = (cluster.create_client(), build_work(cluster, len));
    let link = Link { mbit: mbit.into(), queue: Duration::from_millis(200), ..cluster.link };
    cluster.network.set_link(*cluster.list_clients().end(), link);
    let (package, start) = (cluster.prepare(0, work.clone()), Instant::now());
    let (work, key) = (work.build().unwrap(), get_builder_key());
    let receipt = client.submit_work(&work, &key, 0, &[1], Default::default()).await.unwrap();
    assert_eq!(*receipt.guarantee().report(), package.report);
    let ratio = start.elapsed().div_duration_f64(get_transfer_time(len, mbit));
    assert!(ratio < 1.3, "{ratio} times the transfer time at {mbit} Mbit/s");
}

#[test]
fn slow_upload_is_sent_once_even_across_a_rotation() {
    run(async |cluster| {
        // The rotation ends after 24 s, during the second upload, and again during the third.
        for (mbit, len) in [(20, 12_000_000), (2, 6_000_000), (3, 7_000_000)] {
            check_upload(cluster, mbit, len).await;
        }
    });
}

#[test]
fn slow_upload_is_forwarded_past_a_dead_guarantor() {
    run(async |cluster| {
        cluster.wait_slots(2).await;
        let next_slot = cluster.parameters().get_rotation(cluster.get_slot()).end;
        let next_group =
            cluster.schedule.get_epoch_at(next_slot).unwrap().get_guarantors(0, next_slot);
        cluster.kill([next_group.unwrap()[0]]);
        check_upload(cluster, 2, 6_000_000).await;
    });
}

#[test]
fn parts_of_a_file_take_turns_on_a_slow_uplink() {
    run(async |cluster| {
        // One part takes 25 s, and its signing window has 36 s.
        let (mbit, len) = (4, 3 * PackageBuilder::max_file_len());
        let (client, directory) = (cluster.create_client(), tempfile::tempdir().unwrap());
        let link = Link { mbit: mbit.into(), queue: Duration::from_millis(200), ..cluster.link };
        cluster.network.set_link(*cluster.list_clients().end(), link);
        let path = directory.path().join("file");
        fs::write(&path, Vec::from_iter((0..len).map(|offset| (offset >> 20) as u8))).unwrap();
        let journal = FileJournal::open(directory.path().join("journal")).unwrap();
        let (observer, mut options) = (cluster.observer.clone(), FileOptions::default());
        options.submit_options.on_event = Some(Arc::new(move |event: SubmitEvent<'_>| {
            if matches!(event.kind, EventKind::Started) {
                observer.register(event.package.clone());
            }
        }));
        let (key, start) = (get_builder_key(), Instant::now());
        client.submit_file(&path, &key, &journal, options, drop).await.unwrap();
        let ratio = start.elapsed().div_duration_f64(get_transfer_time(len, mbit));
        assert!(ratio < 1.3, "{ratio} times the transfer time");
    });
}
