//! An expired package gets no receipt, and a follower skips no package that gets one.
//!
//! Where either of two results would keep the promise, a test accepts both.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::{sync::Arc, time::Duration};

use coreguard_client::{
    Client, ClientConfig, Cursor, Follower, PackageFilter, Source, SubmitError, SubmitOptions,
};
use coreguard_coding::EncodedPackage;
use coreguard_protocol::{
    ChainView, Slot, VerifiedGuarantee, VerifiedReceipt,
    messages::{GuaranteeKey, kind},
};
use coreguard_runtime::TokioClock;
use coreguard_simulation::{Cluster, ClusterConfig, FaultyPeer, Forgery, Pair, Route, TestPackage};

use crate::{follow::collect_hashes, support::*};

/// Exceeds the 16 slots from a package's anchor to its settled slot.
const CLOCK_ERROR_SLOTS: Slot = 24;
/// Covers a sweep of each validator, and the repair of its shard.
const SYNC_SLOTS: Slot = 80;

fn create_follower(cluster: &mut Cluster) -> Follower {
    let filter = PackageFilter { cores: [0].into(), builder: None };
    let cursor = Cursor::new(cluster.schedule.network(), filter, 0);
    cluster.create_client().follow(cursor).unwrap()
}

/// Requires that `follower` returns the package of `guarantee` if it has a receipt now.
async fn check_followed_if_certified(
    cluster: &mut Cluster,
    follower: &mut Follower,
    guarantee: &VerifiedGuarantee,
) {
    if cluster.create_client().collect_receipt(guarantee).await.is_ok() {
        let (expected, mut new_follower) = ([guarantee.package_hash()], create_follower(cluster));
        assert_eq!(collect_hashes(cluster, &mut new_follower, 10).await, expected);
        assert_eq!(
            collect_hashes(cluster, follower, 40).await,
            expected,
            "the package has a receipt and a new follower returns it, but the running follower does not"
        );
    }
}

/// All validators are honest. The guarantors cannot send shards until after the settled slot.
#[test]
fn follower_returns_a_package_that_repair_certifies_after_its_settled_slot() {
    const SHARD_KINDS: [u8; 3] = [kind::PUSH_SHARD, kind::PUSH_SHARD_EARLY, kind::GET_SHARD];
    run(async |cluster| {
        let (package, group) = (prepare_small(cluster, 0), cluster.get_guarantors(0));
        let assurers = list_non_guarantors(cluster, 0);
        for host in group {
            cluster.get_host(host).behavior.lock().rewrite = Some(Box::new(|context, message| {
                (!SHARD_KINDS.contains(&context.kind)).then_some(message)
            }));
        }
        let client = cluster.create_client();
        submit_to(&client, group[0], &package.signed).await.unwrap_err();
        let guarantee = client.find_guarantee(GuaranteeKey::Package(package.hash())).await.unwrap();
        let mut follower = create_follower(cluster);
        assert_eq!(collect_hashes(cluster, &mut follower, 24).await, []);

        for host in group {
            cluster.get_host(host).behavior.lock().rewrite = None;
        }
        // A restart discards `Verdict::TooFewHolders`, so repair copies the shard from a signer.
        cluster.restart([assurers[0]]).await;
        cluster.wait_slots(SYNC_SLOTS).await;
        check_followed_if_certified(cluster, &mut follower, &guarantee).await;
    });
}

/// A package whose two faulty signers sent a shard to one honest validator, which was then replaced
/// and keeps running. No validator is down, and the signers are a third of the six.
struct WithheldPackage {
    package: Arc<TestPackage>,
    guarantee: VerifiedGuarantee,
    signers: Pair,
}

impl WithheldPackage {
    fn create_config() -> ClusterConfig {
        ClusterConfig { epoch_count: 2, ..ClusterConfig::new(1, 6) }
    }

    /// Returns after the replacement. Until [`Self::publish`], the signers deny the guarantee.
    async fn sign(cluster: &mut Cluster) -> Self {
        let (package, signers) = (prepare_small(cluster, 0), cluster.get_pair(0));
        let guarantee = sign_guarantee(cluster, package.report.clone());
        let predecessor = list_non_guarantors(cluster, 0)[0];
        let successor = cluster.replace_validator(predecessor, 100);
        cluster.publish_schedule().await;

        // After the recent pass of the anchor slot, no other validator copies the guarantee.
        cluster.wait_slots(6).await;
        let shard_index = cluster.parameters().get_shard_index(0, predecessor);
        let shard = package.shards.get_shard(shard_index).unwrap();
        let messages: [&[u8]; 4] =
            [&guarantee.encode(), &shard.bundle_shard, &shard.segment_shards, &shard.justification];
        let endpoint = cluster.impersonate(signers[0]);
        exchange(&endpoint, predecessor, kind::PUSH_SHARD, &messages).await.unwrap();
        endpoint.close().await;

        // A process that started in the distribution window would copy the guarantee.
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(2)).await;
        cluster.restart([signers[0], successor]).await;
        assert!(cluster.wait_until_signing(4).await);
        Self { package, guarantee, signers }
    }

    /// Has the signers list the guarantee and serve its shards, and waits for sync and repair.
    async fn publish(&self, cluster: &mut Cluster) -> [FaultyPeer; 2] {
        let (code, package) = (cluster.parameters().code(), &self.package);
        let shards = EncodedPackage::encode(code, package.bundle.encoded(), &package.exports);
        let forgeries =
            [Forgery { guarantee: self.guarantee.clone(), shards: Some(Arc::new(shards)) }];
        let peers = self.signers.map(|host| FaultyPeer::start(cluster, host));
        for peer in &peers {
            peer.distribute(Route::Listing, &forgeries).await;
        }
        cluster.wait_slots(SYNC_SLOTS).await;
        peers
    }
}

#[test]
fn follower_returns_a_package_that_is_first_listed_after_its_settled_slot() {
    run_with(WithheldPackage::create_config(), async |cluster| {
        let withheld = WithheldPackage::sign(cluster).await;
        let mut follower = create_follower(cluster);
        assert_eq!(collect_hashes(cluster, &mut follower, 12).await, []);
        let _peers = withheld.publish(cluster).await;
        check_followed_if_certified(cluster, &mut follower, &withheld.guarantee).await;
    });
}

/// Requires that `second` is not a receipt if `first` is a final error.
#[track_caller]
fn assert_no_receipt_after_final_error(
    first: Result<VerifiedReceipt, SubmitError>,
    second: Result<VerifiedReceipt, SubmitError>,
) {
    if let Err(error) = first {
        assert!(
            !error.is_final() || second.is_err(),
            "submit returned a receipt for a package after the final error \"{error}\""
        );
    }
}

#[test]
fn expired_package_gets_no_receipt_if_a_replaced_validator_holds_its_shard() {
    run_with(WithheldPackage::create_config(), async |cluster| {
        let withheld = WithheldPackage::sign(cluster).await;
        let signed = &withheld.package.signed;
        let first = cluster.create_client().submit(signed, SubmitOptions::default()).await;
        let _peers = withheld.publish(cluster).await;
        let second = cluster.create_client().submit(signed, SubmitOptions::default()).await;
        assert_no_receipt_after_final_error(first, second);
    });
}

/// Sets the clocks of all hosts `slot_count` slots ahead of the true time.
fn set_clocks_ahead(cluster: &Cluster, slot_count: Slot) {
    let offset = cluster.parameters().slot_duration() * slot_count;
    cluster.hosts.iter().for_each(|host| host.set_clock_offset(offset.as_millis() as i64));
}

/// Returns a client whose clock is `slot_count` slots ahead. Call it at the start of a slot.
fn create_client_ahead(cluster: &Cluster, slot_count: Slot) -> Client {
    let time = cluster.parameters().get_slot_start(cluster.get_slot() + slot_count);
    let config = ClientConfig {
        clock: Arc::new(TokioClock::new(time)),
        seed: [1; 32].into(),
        ..ClientConfig::new(cluster.schedule.clone(), cluster.network.bind(1_000, cluster.link))
    };
    Client::new(config).unwrap()
}

/// The builder and the validators share a time source, as in failure mode 17.
#[test]
fn expired_package_gets_no_receipt_after_all_clocks_are_corrected() {
    run(async |cluster| {
        let package = prepare_small(cluster, 0);
        set_clocks_ahead(cluster, CLOCK_ERROR_SLOTS);
        let options = SubmitOptions { timeout: Duration::from_secs(36), ..Default::default() };
        let client = create_client_ahead(cluster, CLOCK_ERROR_SLOTS);
        let first = client.submit(&package.signed, options).await;
        set_clocks_ahead(cluster, 0);
        let second = cluster.create_client().submit(&package.signed, Default::default()).await;
        assert_no_receipt_after_final_error(first, second);
    });
}

#[test]
fn follower_whose_clock_is_ahead_skips_no_retained_package() {
    let mut config = ClusterConfig::new(1, 6);
    config.parameters.retention_slots = 120;
    run_with(config, async |cluster| {
        let first = certify_small(cluster, 0).await;
        cluster.wait_slots(60).await;
        let filter = PackageFilter { cores: [0].into(), builder: None };
        let cursor = Cursor::new(cluster.schedule.network(), filter, 0);
        let mut follower = create_client_ahead(cluster, 100).follow(cursor).unwrap();
        assert_eq!(collect_hashes(cluster, &mut follower, 10).await, [first.hash()]);
    });
}

#[test]
fn listing_of_a_client_whose_clock_is_ahead_omits_no_retained_package() {
    let mut config = ClusterConfig::new(1, 6);
    config.parameters.retention_slots = 120;
    run_with(config, async |cluster| {
        let package = certify_small(cluster, 0).await;
        cluster.wait_slots(60).await;
        let listed = create_client_ahead(cluster, 100).list_guarantees(0, 0..Slot::MAX).await;
        let hashes = Vec::from_iter(listed.unwrap().iter().map(|each| each.package_hash()));
        assert_eq!(hashes, [package.hash()]);
    });
}

#[test]
fn client_whose_clock_is_ahead_reads_a_package_until_the_validators_expire_it() {
    let mut config = ClusterConfig::new(1, 6);
    // A new certificate names the client's epoch, so its clock must not be whole epochs ahead.
    (config.parameters.retention_slots, config.parameters.epoch_slots) = (120, 600);
    run_with(config, async |cluster| {
        let package = prepare_small(cluster, 0);
        let guarantee = certify(cluster, &package).await.guarantee().clone();
        cluster.wait_slots(60).await;
        for key in package.list_keys() {
            let client = create_client_ahead(cluster, 100);
            assert!(package.read_by_key(&client, key, Source::Shards).await.unwrap());
        }
        create_client_ahead(cluster, 100).collect_receipt(&guarantee).await.unwrap();
        let client = create_client_ahead(cluster, 100);
        client.fetch_bundle(&guarantee, Source::Shards).await.unwrap();

        cluster.wait_slots(80).await;
        let error = client.fetch_bundle(&guarantee, Source::Shards).await.unwrap_err();
        assert!(error.to_string().contains("has expired"), "{error}");
    });
}
