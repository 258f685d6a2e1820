//! JAMNP-S streams, with messages laid out by hand as a standard peer would send them.

use coreguard_coding::{Shard, verify_bundle_shard, verify_segment_shard};
use coreguard_protocol::{
    Reason, SignedMessage, VerifiedReceipt,
    codec::{self, Encode},
    get_guarantee_message,
    messages::{Status, kind},
};
use coreguard_simulation::{Cluster, HostIndex, TestPackage, get_peer};

use crate::support::*;

/// Follows `package` with CE 201, and verifies the guarantee and certificate that it reports.
async fn watch_to_receipt(cluster: &mut Cluster, host: HostIndex, package: &TestPackage) {
    let client = cluster.create_client();
    let replies =
        exchange(client.endpoint(), host, kind::WATCH_PACKAGE, &[&package.hash().0]).await;
    let mut statuses: Vec<Status> =
        replies.expect("it is admitted").iter().flat_map(|reply| codec::decode(reply)).collect();
    statuses.retain(|status| !matches!(status, Status::Progress(_)));
    let [Status::Guaranteed(guarantee), Status::Available(certificate)] = &statuses[..] else {
        panic!("unexpected statuses: {statuses:?}");
    };
    assert_eq!(guarantee.report, package.report);
    let guarantee = sign_guarantee(cluster, package.report.clone());
    VerifiedReceipt::new(&cluster.schedule, guarantee, certificate.clone()).expect("it verifies");
}

#[test]
fn ce_133_submits_and_ce_201_follows_at_any_guarantor() {
    run(async |cluster| {
        let (client, package) = (cluster.create_client(), prepare_small(cluster, 1));
        let group = cluster.get_guarantors(1);
        let header = [&[1, 0], &package.signed.encoded[..]].concat();
        let messages: [&[u8]; 2] = [&header, &package.signed.extrinsics.concat()];
        let replies = exchange(client.endpoint(), group[0], 133, &messages).await;
        assert_eq!(replies, Ok(vec![]));
        for host in group {
            watch_to_receipt(cluster, host, &package).await;
        }
    });
}

#[test]
fn ce_146_submits_a_bundle_and_refuses_false_parts() {
    run(async |cluster| {
        let exporter = certify_small(cluster, 0).await;
        let work = build_work(cluster, 100).import(exporter.hash(), 2);
        let (client, package) = (cluster.create_client(), cluster.prepare(1, work));
        let lead = cluster.get_guarantors(1)[0];
        let parts = [
            [&[1, 0, 1][..], &exporter.hash().0, &exporter.exports.root()].concat(),
            package.signed.encoded.to_vec(),
            package.signed.extrinsics.concat(),
            exporter.exports.get_segment(2).unwrap().to_vec(),
            exporter.exports.get_proof(2).unwrap().encode(),
        ];
        let submit = async |parts: &[Vec<u8>; 5]| {
            let messages = parts.each_ref().map(Vec::as_slice);
            exchange(client.endpoint(), lead, 146, &messages).await
        };
        use Reason::*;
        for (index, reason) in
            [(0, BadMappings), (2, BadExtrinsic), (3, BadImportProof), (4, BadImportProof)]
        {
            let mut altered = parts.clone();
            *altered[index].last_mut().unwrap() ^= 1;
            expect_refusal(reason, submit(&altered)).await;
        }
        assert_eq!(submit(&parts).await, Ok(vec![]));
        watch_to_receipt(cluster, lead, &package).await;
    });
}

#[test]
fn ce_134_returns_the_report_hash_and_its_signature() {
    run(async |cluster| {
        let [lead, co_guarantor, _] = cluster.get_guarantors(1);
        let (endpoint, package) = (cluster.impersonate(lead), prepare_small(cluster, 1));
        let messages: [&[u8]; 2] = [&[1, 0, 9, 0, 0], package.bundle.encoded()];
        let replies = exchange(&endpoint, co_guarantor, 134, &messages).await;
        let (report_hash, signature) = codec::decode(&replies.unwrap().concat()).unwrap();
        assert_eq!(package.report.hash(), report_hash);
        let signer = cluster.get_host(co_guarantor).get_key().public();
        assert!(
            SignedMessage { signer, message: get_guarantee_message(report_hash), signature }
                .is_valid()
        );
    });
}

#[test]
fn ce_135_makes_the_assurer_pull_its_shard_with_ce_137() {
    run(async |cluster| {
        let (package, assurer) = (prepare_small(cluster, 1), list_non_guarantors(cluster, 1)[0]);
        let guarantee = sign_guarantee(cluster, package.report.clone());
        let endpoint = cluster.impersonate(cluster.get_guarantors(1)[0]);

        assert_eq!(exchange(&endpoint, assurer, 135, &[&guarantee.encode()]).await, Ok(vec![]));

        let mut stream = loop {
            let incoming = endpoint.accept().await.unwrap();
            assert_eq!(cluster.get_slot(), package.signed.anchor_slot, "the pull is late");
            if (incoming.kind, incoming.peer) == (137, get_peer(assurer).id) {
                break incoming.stream;
            }
        };
        // Core × R + validator, modulo V.
        let shard_index = (4 + assurer) % 9;
        let expected_request =
            [&guarantee.erasure_root().0[..], &shard_index.to_le_bytes()].concat();
        assert_eq!(stream.receive(34).await.unwrap(), expected_request);
        let shard = package.shards.get_shard(shard_index).unwrap();
        stream
            .send_all([shard.bundle_shard, shard.segment_shards, shard.justification])
            .await
            .unwrap();
        stream.finish();
        wait_for_shards(cluster, assurer, &[package], 1).await;
        let reply =
            exchange(&endpoint, assurer, kind::GET_ASSURANCE, &[&guarantee.report_hash().0]).await;
        check_assurance(cluster, &guarantee, assurer, &reply.unwrap());
    });
}

#[test]
fn ce_136_returns_the_report() {
    run(async |cluster| {
        let (client, package) = (cluster.create_client(), certify_small(cluster, 0).await);
        cluster.wait_slots(1).await;
        let endpoint = client.endpoint();
        let replies = exchange(endpoint, 0, 136, &[&package.report.hash().0]).await;
        assert_eq!(replies, Ok(vec![codec::encode(&package.report)]));
        expect_refusal(Reason::NotFound, exchange(endpoint, 0, 136, &[&[0; 32]])).await;
    });
}

#[test]
fn ce_137_to_140_return_shards_that_verify() {
    run(async |cluster| {
        let package = prepare_small(cluster, 0);
        let receipt = certify(cluster, &package).await;
        cluster.wait_slots(1).await;
        let commitment = receipt.guarantee().get_commitment(cluster.parameters());
        let [holder, requester, ..] = list_non_guarantors(cluster, 0)[..] else { panic!() };
        let endpoint = cluster.impersonate(requester);
        let request = async |kind, shard_index: u16, suffix: &[u8]| {
            let message =
                [&commitment.erasure_root[..], &shard_index.to_le_bytes(), suffix].concat();
            exchange(&endpoint, holder, kind, &[&message]).await
        };
        let Shard { bundle_shard, segment_shards, justification } =
            package.shards.get_shard(holder).unwrap();
        let expected = vec![bundle_shard.clone(), segment_shards.clone(), justification];
        assert_eq!(request(137, holder, &[]).await, Ok(expected));
        let replies = request(138, holder, &[]).await.unwrap();
        verify_bundle_shard(&commitment, holder, &replies[0], &replies[1]).unwrap();

        // Segment 3 is the proof page.
        let (indices, parts) = ([2, 3, 0, 1, 0], Vec::from_iter(segment_shards.chunks(1_026)));
        let expected = [parts[3], parts[1]].concat();
        assert_eq!(request(139, holder, &indices).await.unwrap(), [&expected]);
        let replies = request(140, holder, &indices).await.unwrap();
        assert_eq!((replies.len(), &replies[0][..]), (3, &expected[..]));
        verify_segment_shard(&commitment, holder, 3, parts[3], &replies[1]).unwrap();
        verify_segment_shard(&commitment, holder, 1, parts[1], &replies[2]).unwrap();

        expect_refusal(Reason::IndexOutOfRange, request(139, holder, &[1, 4, 0])).await;
        expect_refusal(Reason::NotFound, request(138, requester, &[])).await;
    });
}

#[test]
fn ce_147_and_148_return_whole_data_from_a_signer() {
    run(async |cluster| {
        let (client, package) = (cluster.create_client(), prepare_small(cluster, 0));
        let guarantee = certify(cluster, &package).await.guarantee().clone();
        let signer = guarantee.signers().next().unwrap();
        let endpoint = client.endpoint();
        let replies = exchange(endpoint, signer, 147, &[&guarantee.erasure_root().0]).await;
        assert_eq!(replies, Ok(vec![package.bundle.encoded().clone()]));

        let request = [&package.exports.root()[..], &[2, 2, 0, 0, 0]].concat();
        let segments = [2, 0].map(|index| package.exports.get_segment(index).unwrap());
        let proofs = [2, 0].map(|index| package.exports.get_proof(index).unwrap().encode());
        let replies = exchange(endpoint, signer, 148, &[&request]).await.unwrap();
        assert_eq!(replies, [segments.concat(), proofs.concat()]);
        let non_signer = list_non_guarantors(cluster, 0)[0];
        expect_refusal(Reason::NotFound, exchange(endpoint, non_signer, 148, &[&request])).await;
    });
}
