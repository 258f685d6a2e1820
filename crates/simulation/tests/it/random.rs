//! The random scenario at fixed seeds, its determinism, and whether its checks can fail.

use coreguard_simulation::{ClusterConfig, Violation, random::run_seed, simulate};
use coreguard_store::MemoryFileSystem;

use crate::support::*;

#[test]
#[cfg_attr(not(tokio_unstable), ignore = "only `--cfg tokio_unstable` lets Tokio be seeded")]
fn seed_determines_every_message() {
    assert_eq!(run_seed(0).digest, run_seed(0).digest);
}

#[test]
fn fixed_seeds_break_no_promise() {
    let mut digests = Vec::new();
    for seed in 0..5 {
        let outcome = run_seed(seed);
        assert!(!digests.contains(&outcome.digest));
        digests.push(outcome.digest);
        assert_eq!(outcome.violations, [], "seed {seed}");
        assert!(outcome.output["receipts"] >= 10, "seed {seed}: {:?}", outcome.output);
    }
}

#[test]
fn observer_detects_unexpected_refines_and_signatures_and_lost_shards() {
    let outcome = simulate(ClusterConfig::new(1, 6), async |cluster| {
        certify_series(cluster, 1).await;
        cluster.hosts[0].disk = MemoryFileSystem::new(0);
        cluster.check_assurances(0);
        let work = build_work(cluster, 10);
        let (client, unregistered) = (cluster.create_client(), cluster.sign(0, work));
        submit_to(&client, cluster.get_guarantors(0)[0], &unregistered).await.unwrap();
    });
    use Violation::*;
    let violations = &outcome.violations[..];
    assert!(
        matches!(
            violations,
            [LostShard { host: 0, .. }, UncommittedInput { .. }, .., WrongReport { .. }]
        ),
        "{violations:?}"
    );
}

#[test]
#[should_panic = "a task panicked"]
fn panic_of_a_detached_task_fails_the_run() {
    simulate(ClusterConfig::new(1, 6), async |cluster| {
        tokio::spawn(async { panic!("injected") });
        cluster.wait_slots(1).await;
    });
}
