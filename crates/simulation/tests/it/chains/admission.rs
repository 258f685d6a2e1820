//! Blocks that a core does not admit: which core takes them, and when they can be replaced.

use std::num::NonZeroU32;

use coreguard_protocol::{AuthorizerHash, Quota, Roster, SegmentTreeRoot};
use coreguard_refine::BuilderAuthorizer;

use super::*;

/// Runs `scenario` shortly before the first epoch whose roster has `edit`.
fn run_with_edit(edit: impl Fn(&mut Roster), scenario: impl AsyncFn(&mut Cluster, Rollup)) {
    for report_check in [ReportCheck::default(), ReportCheck::Skip] {
        let defaults = ClusterConfig::new(1, 12);
        let link = Link { delay: LINK_DELAY, ..defaults.link };
        let config = ClusterConfig { epoch_count: 1, packages_per_slot: 48, link, ..defaults };
        run_with(config, async |cluster| {
            cluster.append_record(100, &edit);
            cluster.publish_schedule().await;
            cluster.wait_for_slot(cluster.parameters().get_epoch_start(1) - 1).await;
            wait_before_rotation(cluster, Duration::from_millis(2_120)).await;
            let log = Arc::new(Mutex::new(Log::new(cluster.observer.clone())));
            scenario(cluster, Rollup { report_check, log, confirmations: Vec::new() }).await;
        });
    }
}

fn get_authorizer_hash(core: CoreIndex) -> AuthorizerHash {
    BuilderAuthorizer { core, builder: get_builder_key().public() }.hash()
}

fn revoke_core(roster: &mut Roster, core: CoreIndex) {
    roster.authorizers[usize::from(core)].retain(|&hash| hash != get_authorizer_hash(core));
}

fn limit_bytes(roster: &mut Roster, core: CoreIndex, len: u32) {
    let quota = Quota { bytes_per_slot: NonZeroU32::new(len), ..Quota::default() };
    roster.authorizers[usize::from(core)].extend(quota.to_entry(get_authorizer_hash(core)));
}

/// Submits `block` as block 0 of the journal in `directory`.
async fn submit_first_block(
    cluster: &mut Cluster,
    rollup: &mut Rollup,
    directory: &Path,
    block: PackageBuilder,
) -> Result<(), ChainError> {
    let mut chain = start_chain(cluster, with_journal(directory)).await;
    let result = rollup.submit_work(&mut chain, block.build().unwrap()).await;
    let confirmation = rollup.collect_results().await.pop().transpose();
    chain.close().await;
    result.and(confirmation.map(drop))
}

#[test]
fn chain_leaves_a_home_core_that_is_revoked() {
    let revoke = |roster: &mut Roster| (0..2).for_each(|core| revoke_core(roster, core));
    run_with_edit(revoke, async |cluster, mut rollup| {
        let options = ChainOptions { fallback_cores: vec![1, 2], ..Default::default() };
        let mut chain = start_chain(cluster, options).await;
        rollup.submit_blocks(&mut chain, 20).await;
        let (receipts, latencies) = rollup.expect_chain(0..20).await;
        assert_eq!([&receipts[..7], &receipts[9..]].map(list_cores), [[0].into(), [2].into()]);
        check_latencies(&latencies, Duration::from_millis(1_200));
    });
}

#[test]
fn work_in_flight_moves_when_its_core_is_revoked() {
    run_with_edit(
        |roster| revoke_core(roster, 0),
        async |cluster, mut rollup| {
            let options = ChainOptions { fallback_cores: vec![2], ..Default::default() };
            let mut chain = start_chain(cluster, options).await;
            let (client, key) = (cluster.create_client(), get_builder_key());
            // The blocks reach their group only after the rotation.
            let hosts = Vec::from_iter(cluster.list_hosts());
            for &host in &hosts {
                cluster.network.set_link(host, Link { delay: 30 * LINK_DELAY, ..cluster.link });
            }
            rollup.submit_blocks(&mut chain, 9).await;
            hosts.iter().for_each(|&host| cluster.network.set_link(host, cluster.link));
            rollup.expect_chain(0..9).await;

            let observer = cluster.observer.clone();
            let on_event =
                move |event: SubmitEvent<'_>| drop(observer.register(event.package.clone()));
            let options =
                SubmitOptions { on_event: Some(Arc::new(on_event)), ..Default::default() };
            let work = build_work(cluster, 100).build().unwrap();
            let receipt = client.submit_work(&work, &key, 0, &[2], options).await.unwrap();
            assert_eq!(receipt.guarantee().core(), 2);
        },
    );
}

#[test]
fn chain_skips_a_fallback_core_whose_quota_is_below_its_blocks() {
    for fallback_cores in [vec![1, 2], vec![1]] {
        run_with_edit(
            |roster| limit_bytes(roster, 1, 20_000),
            async |cluster, mut rollup| {
                cluster.wait_for_rotation().await;
                let options =
                    ChainOptions { fallback_cores: fallback_cores.clone(), ..Default::default() };
                let mut chain = start_chain(cluster, options).await;
                rollup.submit_blocks(&mut chain, 4).await;
                rollup.expect_chain(0..4).await;
                cluster.kill(cluster.get_pair(0));
                // An idle chain moves to core 1.
                sleep(Duration::from_secs(3)).await;
                rollup.submit_blocks(&mut chain, 8).await;
                rollup.expect_chain(4..12).await;
                assert!(
                    rollup.log.lock().registered.iter().all(|package| package.signed.core != 1)
                );
            },
        );
    }
}

#[test]
fn block_above_its_quota_is_rejected_and_can_be_replaced_at_once() {
    run_with_edit(
        |roster| limit_bytes(roster, 0, 100_000),
        async |cluster, mut rollup| {
            cluster.wait_for_rotation().await;
            let directory = tempfile::tempdir().unwrap();
            let (path, large) =
                (directory.path(), build_block(0).extrinsic(vec![1; 100_000].into()));
            let error = submit_first_block(cluster, &mut rollup, path, large).await.unwrap_err();
            let expected =
                "the chain stopped at block 0, which may be replaced: the guarantors rejected";
            assert!(error.to_string().starts_with(expected), "{error}");
            submit_first_block(cluster, &mut rollup, path, build_block(0)).await.unwrap();
        },
    );
}

#[test]
fn block_with_an_unknown_outcome_can_be_replaced_once_its_packages_have_expired() {
    run_chain(async |cluster, mut rollup| {
        let directory = tempfile::tempdir().unwrap();
        let mut submit = async |cluster: &mut Cluster, block| {
            submit_first_block(cluster, &mut rollup, directory.path(), block).await
        };
        let invalid = build_block(0).import(SegmentTreeRoot::from([7; 32]), 0);
        let error = submit(cluster, invalid.clone()).await.unwrap_err();
        let result = submit(cluster, build_block(0)).await;
        assert!(matches!(result, Err(ChainError::OtherBlock(0))), "{result:?}");
        cluster.wait_slots(20).await;
        submit(cluster, build_block(0)).await.unwrap();
        assert!(
            error.to_string().contains("may be replaced only if its packages expire"),
            "{error}"
        );

        // The replacement is certified, so it resumes, and nothing replaces it.
        cluster.wait_slots(20).await;
        for other in [invalid, build_block(0).export_count(4)] {
            assert!(matches!(submit(cluster, other).await, Err(ChainError::OtherBlock(0))));
        }
        submit(cluster, build_block(0)).await.unwrap();
        assert_eq!(rollup.count_packages(), 2);
    });
}
