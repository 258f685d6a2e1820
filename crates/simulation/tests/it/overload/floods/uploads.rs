//! Anyone who has a signed package can upload it, with any parts and any number of times.

use coreguard_client::SubmitOptions;
use coreguard_network::Role;
use coreguard_protocol::{
    ChainView, Reason,
    messages::{DirectHeader, MAX_STATUS_LEN, PART_LEN, SharePlan, ShareRoute},
};
use coreguard_request::find_refusal;
use coreguard_simulation::{FaultyPeer, get_builder_key};

use super::*;

/// Sends the header and the package of CE 252, and returns once `host` has admitted that.
async fn open_upload(
    endpoint: &Endpoint,
    host: HostIndex,
    package: &TestPackage,
    is_split: bool,
) -> Stream {
    let header = DirectHeader { core: 0, parents: Vec::new(), aggregator: None, is_split };
    for _ in 0..100 {
        let (peer, class) = (get_peer(host), TrafficClass::Critical);
        let mut stream = endpoint.open(&peer, kind::SUBMIT_DIRECT, class).await.unwrap();
        stream.send_all([codec::encode(&header), package.signed.encoded.clone()]).await.unwrap();
        if stream.receive(MAX_STATUS_LEN).await.is_ok() {
            return stream;
        }
        sleep(SECOND / 10).await;
    }
    panic!("host {host} refuses the package");
}

/// Returns `part_count` adjacent parts of `part_len` zeros, from the start of the extrinsics.
fn encode_parts(package: &TestPackage, part_len: usize, part_count: usize) -> Vec<Bytes> {
    let offsets = (package.signed.encoded.len() as u32..).step_by(part_len).take(part_count);
    offsets.map(|offset| [&offset.to_le_bytes()[..], &vec![0; part_len]].concat().into()).collect()
}

/// Returns the reason of the reset that ends the statuses on `stream` within a second.
async fn receive_refusal(stream: &mut Stream) -> Option<Reason> {
    let receive_error = async {
        loop {
            if let Err(error) = stream.receive(MAX_STATUS_LEN).await {
                return error;
            }
        }
    };
    Some(find_refusal(&timeout(SECOND, receive_error).await.ok()?)?.reason)
}

fn prepare_package(cluster: &mut Cluster, extrinsic_len: usize) -> Arc<TestPackage> {
    let work = build_work(cluster, extrinsic_len);
    cluster.prepare(0, work)
}

#[test]
fn split_upload_of_tiny_or_empty_parts_is_refused() {
    for (part_len, expected) in [(1, Reason::Oversize), (0, Reason::Malformed)] {
        run(async |cluster| {
            let (package, host) =
                (prepare_package(cluster, 1_000_000), cluster.get_guarantors(0)[0]);
            let mut upload = open_upload(&create_endpoint(cluster), host, &package, true).await;
            let parts = encode_parts(&package, 1, 10_000);
            let _ = upload.send_all(parts.iter().map(|part| part.slice(..4 + part_len))).await;
            assert_eq!(receive_refusal(&mut upload).await, Some(expected));
        });
    }
}

#[test]
fn forwarded_parts_without_a_reader_do_not_block_the_connections_between_guarantors() {
    run_with(
        ClusterConfig { packages_per_slot: 48, ..ClusterConfig::new(1, 6) },
        async |cluster| {
            let ([lead, co_guarantors @ ..], mut uploads) = (cluster.get_guarantors(0), Vec::new());
            let endpoint = create_endpoint(cluster);
            // Together, they exceed the flow control window of a connection.
            for _ in 0..5 {
                let package = prepare_package(cluster, 12_000_000);
                for host in co_guarantors {
                    drop(open_upload(&endpoint, host, &package, false).await);
                }
                let mut upload = open_upload(&endpoint, lead, &package, true).await;
                upload.send_all(encode_parts(&package, PART_LEN, 180)).await.unwrap();
                uploads.push(upload);
            }
            sleep(2 * SECOND).await;
            let (package, client) = (prepare_small(cluster, 0), cluster.create_client());
            timeout(SECOND, submit_to(&client, lead, &package.signed)).await.unwrap().unwrap();
        },
    );
}

#[test]
fn forwarded_parts_of_an_unknown_package_do_not_block_the_connection() {
    run(async |cluster| {
        let ([host, sender, _], package) = (cluster.get_guarantors(0), prepare_small(cluster, 0));
        let (endpoint, mut streams) = (cluster.impersonate(sender), Vec::new());
        let (peer, start) = (get_peer(host), Instant::now());
        for _ in 0..5 {
            let class = TrafficClass::Critical;
            let mut stream = endpoint.open(&peer, kind::FORWARD_SHARE, class).await.unwrap();
            stream.send(codec::encode(&package.hash())).await.unwrap();
            let _ = stream.send_all(encode_parts(&package, PART_LEN, 180)).await;
            streams.push(stream);
        }
        exchange(&endpoint, host, kind::GET_NODE_STATUS, &[]).await.unwrap();
        // The parts take 1 s, and a stream waits 3 s for its package.
        assert!(start.elapsed() < 2 * SECOND, "{:?}", start.elapsed());
    });
}

async fn certify_within_slot(cluster: &mut Cluster, package: &TestPackage) {
    let client = cluster.create_client();
    let submission = client.submit(&package.signed, SubmitOptions::default());
    timeout(cluster.parameters().slot_duration(), submission).await.unwrap().unwrap();
}

#[test]
fn stalled_uploads_of_a_package_do_not_exclude_its_builder() {
    run(async |cluster| {
        let (package, mut uploads) = (prepare_package(cluster, 3_000_000), Vec::new());
        for endpoint in [(); 6].map(|()| create_endpoint(cluster)) {
            for host in cluster.get_guarantors(0) {
                uploads.push(open_upload(&endpoint, host, &package, false).await);
            }
        }
        certify_within_slot(cluster, &package).await;
    });
}

#[test]
fn stalled_shares_of_a_co_guarantor_do_not_exclude_the_builder() {
    run(async |cluster| {
        let (package, mut shares) = (prepare_package(cluster, 3_000_000), Vec::new());
        let [faulty_host, hosts @ ..] = cluster.get_guarantors(0);
        let peer = FaultyPeer::start(cluster, faulty_host);
        let plan = SharePlan { core: 0, route: ShareRoute::Direct, has_imports: false };
        for host in hosts.repeat(6) {
            let messages = vec![codec::encode(&plan), package.signed.encoded.clone()];
            shares.push(peer.open_stream(host, kind::SHARE_PACKAGE, messages).await.unwrap());
        }
        sleep(SECOND / 2).await;
        submit_to(&cluster.create_client(), hosts[0], &package.signed).await.unwrap();
    });
}

#[test]
fn later_uploads_evict_neither_the_first_nor_that_of_the_builder_key() {
    run(async |cluster| {
        let (package, host) = (prepare_package(cluster, 100_000), cluster.get_guarantors(0)[0]);
        let secret_key = get_builder_key().to_secret_bytes();
        let network_id = cluster.schedule.network().id();
        let config = coreguard_network::EndpointConfig::new(secret_key, network_id, Role::Builder);
        let builder = cluster.network.start_endpoint(5_000, config, cluster.link);
        let mut endpoints = Vec::from_iter([(); 12].map(|()| create_endpoint(cluster)));
        endpoints.insert(2, builder);
        let mut uploads = Vec::new();
        for endpoint in &endpoints {
            uploads.push(open_upload(endpoint, host, &package, false).await);
        }
        let refusals = join_all(uploads.iter_mut().map(receive_refusal)).await;
        let running = (0..uploads.len()).filter(|&index| refusals[index].is_none());
        assert_eq!(Vec::from_iter(running), [0, 2, 8, 9, 10, 11, 12]);
    });
}

#[test]
fn replayed_package_does_not_displace_the_reserved_connection_of_its_builder() {
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        let (package, builder) = (prepare_small(cluster, 0), cluster.create_client());
        let lead = cluster.get_guarantors(0)[0];
        submit_to(&builder, lead, &package.signed).await.unwrap();
        let max_connections = NonValidatorLimits::default().max_connections;
        let endpoints = Vec::from_iter((0..=max_connections).map(|_| create_endpoint(cluster)));
        let (replayers, readers) = endpoints.split_at(max_connections / 2);
        let replay = async |endpoint| drop(open_upload(endpoint, lead, &package, false).await);
        join_all(replayers.iter().map(replay)).await;
        // A connection that the builder still uses would be kept anyway.
        cluster.wait_slots(3).await;
        for reader in readers {
            reader.connect(&get_peer(lead)).await.unwrap();
        }
        assert!(builder.endpoint().get_peer_state(&get_peer(lead).id).is_connected);
    });
}
