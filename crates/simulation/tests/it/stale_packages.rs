//! A chain that resumes with a package that is no longer signable.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::{path::Path, sync::Arc, time::Duration};

use coreguard_client::{
    ChainJournal, ChainOptions, ChainSubmitter, EventKind, PackageBuilder, SubmitEvent,
    SubmitOptions,
};
use coreguard_network::simulation::Link;
use coreguard_simulation::{Cluster, get_builder_key};
use tokio::time::{sleep, timeout};

use crate::support::*;

async fn start_chain(cluster: &mut Cluster, directory: &Path) -> ChainSubmitter {
    let journal = Some(ChainJournal::open(directory.join("journal")).unwrap());
    let options = ChainOptions { journal, ..Default::default() };
    ChainSubmitter::start(&cluster.create_client(), get_builder_key(), 0, options).await.unwrap()
}

/// The stale package's computation has begun to download the imports that its replacement needs.
#[test]
fn resumed_block_does_not_wait_for_the_download_of_its_stale_package() {
    const SEGMENT_COUNT: u16 = 1_000;
    run(async |cluster| {
        let (directory, work) = (tempfile::tempdir().unwrap(), PackageBuilder::compute(1));
        let exporter = cluster.prepare(1, work.clone().export_count(SEGMENT_COUNT.into()));
        let root = certify(cluster, &exporter).await.guarantee().segments_root();
        let work = (0..SEGMENT_COUNT).fold(work, |work, index| work.import(root, index));
        let observer = cluster.observer.clone();
        let on_event = move |event: SubmitEvent<'_>| {
            if matches!(event.kind, EventKind::Started) {
                observer.register(event.package.clone());
            }
        };
        let options = SubmitOptions { on_event: Some(Arc::new(on_event)), ..Default::default() };
        let mut chain = start_chain(cluster, directory.path()).await;
        cluster.network.unbind(*cluster.list_clients().end());
        let pending = chain.submit_block(work.clone().build().unwrap(), options.clone()).await;
        sleep(Duration::from_millis(250)).await;
        chain.close().await;
        pending.unwrap().await.unwrap_err();
        cluster.wait_slots(8).await;

        let mut chain = start_chain(cluster, directory.path()).await;
        // The imports take 3.3 s.
        cluster.network.set_link(*cluster.list_clients().end(), Link { mbit: 10, ..cluster.link });
        let pending = chain.submit_block(work.build().unwrap(), options).await.unwrap();
        timeout(Duration::from_secs(20), pending).await.unwrap().unwrap();
    });
}
