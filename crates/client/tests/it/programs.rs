//! One rollup's PVM program against another rollup.
#![allow(clippy::unwrap_used)]

use std::time::Duration;

use bytes::Bytes;
use coreguard_client::{PackageBuilder, ReportCheck, SignedPackage, SubmitOptions};
use coreguard_protocol::{Package, Parameters, WorkPackage, codec};
use coreguard_refine::BuilderAuthorizer;
use futures::future::join_all;

use crate::cluster::{Cluster, get_builder_key, get_group, get_parameters, wait_until};

const BLOB: &[u8] = include_bytes!("../../../../programs/blobs/mistakes.jam");

/// Returns a package of core 0 whose 16 items zero 10 GB of pages each.
fn build_slow_package(cluster: &Cluster, id: u32) -> SignedPackage {
    let builder = PackageBuilder::pvm(Bytes::from_static(BLOB)).payload(b"pages");
    let work = builder.refine_gas_limit(jam_types::max_refine_gas() / 16).build().unwrap();
    let (client, key) = (&cluster.client, get_builder_key());
    let signed = work.sign(client.network(), 0, client.get_current_slot(), &key);
    let mut contents: WorkPackage = codec::decode(&signed.encoded).unwrap();
    contents.items[0].service = id;
    contents.items = vec![contents.items[0].clone(); 16].try_into().unwrap();
    BuilderAuthorizer::sign(&mut contents, 0, &key);
    SignedPackage::new(0, &Package::new(contents).unwrap(), vec![signed.extrinsics[0].clone(); 16])
}

#[tokio::test(flavor = "multi_thread")]
async fn slow_programs_of_an_earlier_core_do_not_block_the_next_core() {
    let parameters = Parameters { rotation_slots: 12, ..get_parameters(6) };
    let cluster = Cluster::start(parameters).await;
    let client = &cluster.client;
    wait_until(|| client.get_current_slot() % 12 == 8).await;
    let slow_group = get_group(client, 0);
    let packages = Vec::from_iter((0..9).map(|id| build_slow_package(&cluster, id)));
    let options = SubmitOptions { report_check: ReportCheck::Skip, ..Default::default() };
    let slow_submissions =
        join_all(packages.iter().map(|package| client.submit(package, options.clone())));

    let certify_next_core = async {
        wait_until(|| get_group(client, 1) == slow_group).await;
        let work = PackageBuilder::pvm(Bytes::from_static(BLOB)).build().unwrap();
        // Unlike `submit_work`, this cannot wait for a later group with a new anchor.
        let package = work.sign(client.network(), 1, client.get_current_slot(), &get_builder_key());
        let options = SubmitOptions { timeout: Duration::from_secs(20), ..options.clone() };
        client.submit(&package, options).await.unwrap()
    };
    let receipt = tokio::select! {
        receipt = certify_next_core => receipt,
        never = async { slow_submissions.await; std::future::pending().await } => never,
    };
    let guarantee = receipt.guarantee();
    assert!(
        guarantee.is_successful() && guarantee.signers().all(|signer| slow_group.contains(&signer))
    );
}
