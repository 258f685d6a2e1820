//! The sources of segments, and the errors of a segment fetch. All times are virtual.

use std::time::Duration;

use coreguard_protocol::messages::kind;
use coreguard_recovery::{Error, FetchOptions, Recovery, SegmentSelection};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::cluster::{
    Behavior, Cluster, FROM_ANY, FROM_SHARDS, Link, RETENTION_SLOTS, SLOT, TestPackage, measure,
};

async fn assert_fetches(
    client: &Recovery,
    package: &TestPackage,
    indices: impl IntoIterator<Item = u16>,
    options: FetchOptions,
) {
    let selections = [package.select(indices)];
    let segments =
        client.fetch_segments(&selections, options).await.expect("a source is available");
    package.assert_segments(&selections[0].indices, &segments[0]);
}

/// Returns the segments from the cache, from guarantors and from shards.
fn count_sources(client: &Recovery) -> [u64; 3] {
    let stats = client.get_stats();
    [stats.cache_segment_count, stats.signer_segment_count, stats.shard_segment_count]
}

#[tokio::test(start_paused = true)]
async fn every_source_returns_segments_in_request_order() {
    let mut cluster = Cluster::start(12, &[2]);
    let client = cluster.create_client().await;
    for export_count in [1, 2, 64, 65, 130] {
        let package = cluster.publish(1, 100, export_count.into());
        let guarantor = cluster.create_validator_recovery(package.guarantors[0]);
        let last = export_count - 1;
        for (reader, options) in
            [(&client, FROM_ANY), (&client, FROM_SHARDS), (&guarantor, FROM_ANY)]
        {
            assert_fetches(reader, &package, [last, 0, last / 2, last], options).await;
            assert_fetches(reader, &package, (0..export_count).rev(), options).await;
        }
        assert_eq!(guarantor.get_stats().request_count, 0);
        assert_eq!(count_sources(&guarantor)[1..], [0, 0]);
    }
    assert_eq!(count_sources(&client), [0, 274, 274]);
}

#[tokio::test(start_paused = true)]
async fn a_large_fetch_is_split_between_the_guarantors() {
    let mut cluster = Cluster::start(24, &[10]);
    let package = cluster.publish(2, 100, 1_536);
    assert_fetches(&cluster.create_client().await, &package, 0..1_536, FROM_ANY).await;
    let counts = cluster.count_requests(kind::GET_SEGMENTS);
    assert_eq!(package.guarantors.map(|validator| counts[usize::from(validator)]), [8, 8, 8]);
}

#[tokio::test(start_paused = true)]
async fn faulty_guarantors_cost_under_a_second() {
    let faults: [fn(&Cluster, &[u16]); 4] = [
        |cluster, validators| cluster.disconnect(validators),
        |cluster, validators| cluster.change_links(validators, |link| Link { mbit: 10, ..link }),
        |cluster, validators| cluster.set_behavior(validators, Behavior::Mute),
        |cluster, validators| cluster.set_behavior(validators, Behavior::AlterMessages(1.0)),
    ];
    for (inject_fault, faulty_count) in faults.into_iter().flat_map(|f| [(f, 2), (f, 3)]) {
        let mut cluster = Cluster::start(24, &[10]);
        let package = cluster.publish(2, 100, 1_000);
        let client = cluster.create_client().await;
        inject_fault(&cluster, &package.guarantors[..faulty_count]);
        let ((), elapsed) = measure(assert_fetches(&client, &package, 0..900, FROM_ANY)).await;
        assert!(elapsed < Duration::from_secs(1), "{elapsed:?} with {faulty_count} faulty");
        assert_eq!(count_sources(&client)[2] > 0, faulty_count == 3);
    }
}

#[tokio::test(start_paused = true)]
async fn each_package_may_have_other_holders() {
    let mut cluster = Cluster::start(48, &[2]);
    let exports = [70, 3, 200].map(|count| cluster.generate_exports(count));
    let packages = exports.map(|exports| cluster.guarantee(5, 100, &exports, &exports));
    for package in &packages {
        for &validator in &cluster.shuffle_validators()[..cluster.parameters().recovery_threshold()]
        {
            cluster.get_server(validator).store(package);
        }
    }
    let selections = packages.each_ref().map(|package| package.select([2, 1]));
    let result = cluster.create_client().await.fetch_segments(&selections, FROM_SHARDS).await;
    for (package, segments) in packages.iter().zip(result.unwrap()) {
        package.assert_segments(&[2, 1], &segments);
    }
}

#[tokio::test(start_paused = true)]
async fn a_validator_counts_its_own_shard() {
    let mut cluster = Cluster::start(6, &[2]);
    let package = cluster.publish(0, 100, 3);
    cluster.disconnect(&[3, 4, 5]);
    assert_fetches(&cluster.create_validator_recovery(0), &package, [1], FROM_SHARDS).await;
}

#[tokio::test(start_paused = true)]
async fn shards_that_are_still_being_pushed_are_awaited() {
    let mut cluster = Cluster::start(12, &[2]);
    let exports = cluster.generate_exports(4);
    let package = cluster.guarantee(0, 100, &exports, &exports);
    let client = cluster.create_client().await;
    let (result, elapsed) = measure(client.fetch_segments(&[package.select([1])], FROM_ANY)).await;
    assert!(matches!(result, Err(Error::Unavailable { actual: 0, .. })) && elapsed < SLOT / 2);
    tokio::join!(assert_fetches(&client, &package, [1], FROM_SHARDS), async {
        sleep(Duration::from_millis(500)).await;
        cluster.distribute(&package);
    });
}

#[tokio::test(start_paused = true)]
async fn a_replaced_validator_is_asked_when_its_successor_lacks_the_shard() {
    let mut cluster = Cluster::start(6, &[2]);
    let package = cluster.publish(0, 100, 3);
    cluster.replace_validator(2);
    sleep(SLOT * 601).await;
    let client = cluster.create_client().await;
    cluster.disconnect(&[3, 4, 5]);
    assert_fetches(&client, &package, [1], FROM_SHARDS).await;
}

#[tokio::test(start_paused = true)]
async fn another_erasure_root_of_the_same_segments_is_tried() {
    let mut cluster = Cluster::start(12, &[2]);
    let client = cluster.create_client().await;
    let intact = cluster.publish(0, 100, 5);
    sleep(SLOT).await;
    let other_exports = cluster.generate_exports(5);
    let invalid = cluster.guarantee(1, 100, &intact.exports, &other_exports);
    cluster.distribute(&invalid);
    let undistributed = cluster.guarantee(2, 100, &intact.exports, &intact.exports);
    let guarantees = [&intact, &invalid, &undistributed].map(|p| p.guarantee.clone()).to_vec();
    let selection = SegmentSelection { guarantees, indices: vec![3] };
    let segments = client.fetch_segments(&[selection], FROM_SHARDS).await.unwrap();
    intact.assert_segments(&[3], &segments[0]);

    let result = client.fetch_segments(&[invalid.select([3])], FROM_SHARDS).await;
    assert_eq!(result, Err(Error::InvalidEncoding { package: invalid.guarantee.package_hash() }));
    assert_eq!(client.get_stats().bad_reply_count, 0, "assurers are not blamed for it");
}

#[tokio::test(start_paused = true)]
async fn concurrent_fetches_share_a_download_and_survive_its_cancellation() {
    let mut cluster = Cluster::start(12, &[20]);
    let package = cluster.publish(0, 100, 10);
    let client = cluster.create_client().await;
    join_all((0..50).map(|index| assert_fetches(&client, &package, index % 10..10, FROM_ANY)))
        .await;
    assert_eq!(client.get_stats().request_count, 1);

    let cancelled =
        timeout(Duration::from_millis(5), assert_fetches(&client, &package, [1], FROM_ANY));
    let (result, ()) =
        tokio::join!(biased; cancelled, assert_fetches(&client, &package, [1], FROM_ANY));
    assert!(result.is_err());
    assert_eq!(client.get_stats().request_count, 3);
}

#[tokio::test(start_paused = true)]
async fn invalid_and_expired_selections_are_refused_without_a_request() {
    let mut cluster = Cluster::start(6, &[2]);
    let [first, second] = [0, 1].map(|core| cluster.publish(core, 100, 1_600));
    let client = cluster.create_client().await;
    let get_error = async |selections: &[SegmentSelection]| {
        client.fetch_segments(selections, FROM_ANY).await.unwrap_err()
    };
    let out_of_range = Error::SegmentIndexOutOfRange { index: 1_600, export_count: 1_600 };
    assert_eq!(get_error(&[first.select([0, 1_600])]).await, out_of_range);
    let too_many = [first.select(0..1_600), second.select(0..1_600)];
    assert_eq!(get_error(&too_many).await, Error::TooManySegments(3_200));
    let unguaranteed = SegmentSelection { guarantees: Vec::new(), indices: vec![0] };
    assert_eq!(get_error(&[unguaranteed]).await, Error::NoGuarantee);
    sleep(SLOT * (RETENTION_SLOTS + 12)).await;
    let expired = Error::Expired {
        package: first.guarantee.package_hash(),
        expiry_slot: RETENTION_SLOTS + 12,
    };
    let validator = cluster.create_validator_recovery(0);
    assert_eq!(
        validator.fetch_segments(&[first.select([0])], FROM_ANY).await.unwrap_err(),
        expired
    );
    assert_eq!(validator.fetch_bundle(&first.guarantee, FROM_ANY).await, Err(expired.clone()));
    assert_eq!(client.get_stats().request_count + validator.get_stats().request_count, 0);
    // A client reports the expiry only after its read has failed.
    client.fetch_bundle(&first.guarantee, FROM_ANY).await.unwrap();
    cluster.disconnect(&[0, 1, 2, 3, 4, 5]);
    assert_eq!(get_error(&[first.select([0])]).await, expired);
    assert_eq!(client.fetch_bundle(&first.guarantee, FROM_ANY).await, Err(expired));
}

#[tokio::test(start_paused = true)]
async fn progress_follows_the_order_of_the_selections() {
    let mut cluster = Cluster::start(24, &[10]);
    let mut packages = [1, 2].map(|core| cluster.publish(core, 100, 1_024));
    let client = cluster.create_client().await;
    for _ in 0..2 {
        let selections = packages.each_ref().map(|package| package.select(0..1_024));
        let reported = parking_lot::Mutex::new(Vec::new());
        let sink = |segments: &[_]| reported.lock().extend_from_slice(segments);
        client.stream_segments(&selections, FROM_ANY, &sink).await.unwrap();

        let reported = reported.into_inner();
        assert_eq!(reported.len(), 2_048);
        let first_root = selections[0].guarantees[0].segments_root();
        for segment in &reported[..512] {
            let (root, index) = segment.id();
            assert_eq!(root, first_root);
            packages[0].assert_segments(&[index], std::slice::from_ref(segment));
        }
        packages.reverse();
    }
}

#[tokio::test(start_paused = true)]
async fn a_distant_source_is_requested_before_the_near_ones() {
    let mut cluster = Cluster::start(24, &[10]);
    let (near, far) = (cluster.publish(1, 100, 2_048), cluster.publish(2, 100, 64));
    let round_trip = Duration::from_millis(180);
    cluster.change_links(&far.guarantors, |link| Link { delay: round_trip, ..link });
    let (client, selections) =
        (cluster.create_client().await, [near.select(0..2_048), far.select(0..64)]);
    let (result, elapsed) = measure(client.fetch_segments(&selections, FROM_ANY)).await;
    far.assert_segments(&selections[1].indices, &result.unwrap()[1]);
    // In the order of the selections, it would also take the near transfer's 135 ms.
    assert!(elapsed < round_trip * 5 / 4, "{elapsed:?}");
}

#[tokio::test(start_paused = true)]
async fn near_and_distant_replies_neither_collide_nor_leave_the_link_idle() {
    let mut cluster = Cluster::start(24, &[10]);
    let packages = [1, 2, 3].map(|core| cluster.publish(core, 100, 1_024));
    for (package, delay_ms) in packages[1..].iter().zip([80, 150]) {
        let delay = Duration::from_millis(delay_ms);
        cluster.change_links(&package.guarantors, |link| Link { delay, ..link });
    }
    let client = cluster.create_client().await;
    let selections = packages.each_ref().map(|package| package.select(0..1_024));
    let (result, elapsed) = measure(client.fetch_segments(&selections, FROM_ANY)).await;
    assert_eq!(result.unwrap().concat().len(), 3_072);
    // The replies occupy the link for 230 ms, from the nearest round trip on.
    assert!(elapsed < Duration::from_millis(265), "{elapsed:?}");
}

#[tokio::test(start_paused = true)]
async fn fetches_follow_a_slow_downlink_until_it_has_recovered() {
    let mut cluster = Cluster::start(24, &[80]);
    let package = cluster.publish(1, 100, 3_072);
    let client = cluster.create_client().await;
    let measure_fetch = async || {
        let (selections, lost_bytes) = ([package.select(0..3_072)], cluster.count_lost_bytes());
        let (result, elapsed) = measure(client.fetch_segments(&selections, FROM_ANY)).await;
        assert_eq!(result.unwrap()[0].len(), 3_072);
        sleep(SLOT).await;
        (elapsed.as_millis(), cluster.count_lost_bytes() - lost_bytes)
    };
    cluster.set_first_reader_link(Link { mbit: 200, ..Link::default() });
    let (_, first_lost_bytes) = measure_fetch().await;
    // The replies occupy the link for 575 ms.
    let (elapsed_ms, lost_bytes) = measure_fetch().await;
    assert!(first_lost_bytes > 4_000_000, "{first_lost_bytes}");
    assert!(elapsed_ms < 750 && lost_bytes < 800_000, "{elapsed_ms} ms, {lost_bytes} bytes lost");

    cluster.set_first_reader_link(Link::default());
    sleep(SLOT * 6).await;
    let (elapsed_ms, _) = measure_fetch().await;
    assert!(elapsed_ms < 450, "{elapsed_ms} ms");
}

/// Half of the sources are no longer cached.
#[tokio::test(start_paused = true)]
async fn slow_validators_cost_a_fetch_from_many_sources_one_hedge_delay() {
    let faults: [fn(&Cluster, &[u16]); 3] = [
        |_, _| {},
        |cluster, validators| cluster.change_links(validators, |link| Link { mbit: 10, ..link }),
        |cluster, validators| cluster.set_behavior(validators, Behavior::Mute),
    ];
    let mut cluster = Cluster::start(60, &[10]);
    let packages = Vec::from_iter((0..200).map(|index| cluster.publish(index % 20, 100, 10)));
    for package in packages.iter().step_by(2) {
        for &validator in &package.guarantors {
            cluster
                .get_server(validator)
                .state
                .lock()
                .packages
                .remove(&package.guarantee.erasure_root());
        }
    }
    let selections = Vec::from_iter(packages.iter().map(|package| package.select(0..10)));
    // A tenth, in different groups. Two in one group cost a hedge delay each.
    let slow = Vec::from_iter(packages[..6].iter().map(|package| package.guarantors[0]));
    let mut times = Vec::new();
    for inject_fault in faults {
        let client = cluster.create_client().await;
        inject_fault(&cluster, &slow);
        let (result, elapsed) = measure(client.fetch_segments(&selections, FROM_ANY)).await;
        assert_eq!(result.unwrap().concat().len(), 2_000);
        cluster.change_links(&slow, |link| link);
        times.push(elapsed);
    }
    // A hedge delay is 96 ms here, and asking the other two guarantors takes 24 ms.
    assert!(times.iter().all(|&time| time < times[0] + Duration::from_millis(120)), "{times:?}");
}

#[tokio::test(start_paused = true)]
async fn one_refusal_of_an_old_package_starts_its_shards() {
    let mut cluster = Cluster::start(12, &[2]);
    let exports = cluster.generate_exports(4);
    let package = cluster.guarantee(0, 100, &exports, &exports);
    for validator in (0..12).filter(|index| !package.guarantors.contains(index)) {
        cluster.get_server(validator).store(&package);
    }
    let client = cluster.create_client().await;
    for expected_total in [2, 3] {
        assert_fetches(&client, &package, [1], FROM_ANY).await;
        assert_eq!(
            cluster.count_requests(kind::GET_SEGMENTS).iter().sum::<usize>(),
            expected_total
        );
        sleep(SLOT * 16).await;
    }
}
