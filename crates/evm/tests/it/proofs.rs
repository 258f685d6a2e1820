//! What `verifyProof` accepts, and what it costs.

use std::time::Duration;

use coreguard_evm::{CertifiedReport, Error, Verifier};
use coreguard_ledger::{Certification, CertifiedHeader, Entry, Event, EventKind, Header};
use coreguard_protocol::ValIndex;

use crate::fixture::{Committee, Fixture, assert_revert, create_event, create_network};

/// Spreads the absent voters over all tables of keys, which costs most.
fn list_signers(absent_count: u32) -> impl Iterator<Item = ValIndex> {
    (0..1_023).filter(move |&index| u32::from(index) * absent_count % 1_023 >= absent_count)
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn proof_of_1023_voters_is_short_and_cheap() {
    let fixture = Fixture::deploy(1_023).await;
    let Fixture { verifier, account, committee, .. } = &fixture;
    println!("deployment: {} gas", fixture.deployment_gas);
    // Every event of a tree with 2^22 events has the longest path.
    for event_count in [1, 1 << 22] {
        let (header, event) = fixture.prove_event(create_event(0), event_count - 1, event_count);
        for (absent_count, max_gas) in [(0, 300_000), (52, 300_000), (340, 600_000)] {
            let head = committee.sign_header(header, list_signers(absent_count));
            assert_eq!(head.iterate_bls_signers().count() as u32, 1_023 - absent_count);
            let proof = Certification { head, event: event.clone() }.encode_for_evm().unwrap();
            let input = Verifier::encode_verification(&proof);
            let receipt = verifier.chain.send_transaction(account, Some(verifier.address), &input);
            let (len, gas) = (proof.len(), receipt.await.unwrap().gas_used);
            println!("{event_count} events, {absent_count} absent: {len} bytes, {gas} gas");
            assert!(len <= 1_536 && gas <= max_gas);
        }
    }
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn proof_needs_683_distinct_signers() {
    let fixture = Fixture::deploy(1_023).await;
    let committee = &fixture.committee;
    fixture.verify_signers(committee, 340..1_023).await.unwrap();
    assert_revert(fixture.verify_signers(committee, 341..1_023).await, "TooFewSigners");
    // A second signature of voter 0 has its own bit, another voter's, or one beyond the roster.
    for (index, expected) in
        [(0, "TooFewSigners"), (682, "InvalidSignature"), (1_023, "UnknownSigner")]
    {
        let signers = (0..682).zip(&committee.secrets).chain([(index, &committee.secrets[0])]);
        let sign_header = |header| CertifiedHeader::sign(header, 0, 1_023, signers);
        let proof = fixture.create_proof(create_event(1), sign_header);
        assert_revert(fixture.verifier.verify_proof(&proof).await, expected);
    }
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn every_position_of_both_trees_is_proven() {
    let fixture = Fixture::deploy(21).await;
    for (event_count, index) in
        (1..=9).flat_map(|count| (0..count).map(move |index| (count, index)))
    {
        let event @ Event { entry, height, time_ms, .. } =
            create_event((event_count + index) as u16 % 7);
        let (header, proof) = fixture.prove_event(event, index, event_count);
        let head = fixture.committee.sign_header(header, 3..18);
        let proof = Certification { head, event: proof }.encode_for_evm().unwrap();
        let expected = CertifiedReport { entry, height, index: event.index, time_ms };
        assert_eq!(fixture.verifier.verify_proof(&proof).await.unwrap(), expected);
    }
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn every_altered_byte_and_length_is_rejected() {
    let fixture = Fixture::deploy(9).await;
    let proof = fixture.create_proof(create_event(1), |h| fixture.committee.sign_header(h, 1..9));
    fixture.verifier.verify_proof(&proof).await.unwrap();
    let flip_bit = |index: usize| {
        let mut altered = proof.clone();
        altered[index] ^= 1 << (index % 8);
        altered
    };
    let padded = [&proof[..], &[0; 33]].concat();
    let resized =
        (0..=padded.len()).filter(|&len| len != proof.len()).map(|len| padded[..len].to_vec());
    for altered in (0..proof.len()).map(flip_bit).chain(resized) {
        let result = fixture.verifier.verify_proof(&altered).await;
        assert!(matches!(result, Err(Error::Reverted { .. })), "{result:?} for {altered:?}");
    }
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn signed_event_must_be_a_certification_of_the_voters_term() {
    let fixture = Fixture::deploy(6).await;
    let event = create_event(1);
    let entry = Entry { anchor_slot: event.entry.anchor_slot + 1, ..event.entry };
    for (event, expected) in [
        (Event { kind: EventKind::Undecided, ..event }, "NotCertified"),
        (Event { kind: EventKind::Dropped, ..event }, "NotCertified"),
        (Event { entry, ..event }, "AnchorAfterVoterEpoch"),
    ] {
        let proof =
            fixture.create_proof(event, |header| fixture.committee.sign_header(header, 0..6));
        assert_revert(fixture.verifier.verify_proof(&proof).await, expected);
    }
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn same_voters_prove_nothing_of_another_network() {
    let fixture = Fixture::deploy(6).await;
    let other = create_network(6, Duration::from_secs(1));
    let committee = Committee::new(&other, 0..0, 0..0);
    assert_eq!(committee.voters.keys, fixture.committee.voters.keys);
    let sign_header =
        |header| committee.sign_header(Header { network_id: other.id(), ..header }, 0..6);
    let proof = fixture.create_proof(create_event(1), sign_header);
    assert_revert(fixture.verifier.verify_proof(&proof).await, "InvalidSignature");
    let head = sign_header(fixture.create_header(101, &committee));
    assert_revert(fixture.verifier.submit_head(&fixture.account, &head).await, "WrongNetwork");
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn contract_works_on_prague_and_cannot_be_initialized_before() {
    let fixture = Fixture::create_contract(6, "prague").await;
    fixture.verifier.initialize_voters(&fixture.account, &fixture.committee.voters).await.unwrap();
    fixture.verify_signers(&fixture.committee, 0..5).await.unwrap();

    let Fixture { verifier, account, committee, .. } = &Fixture::create_contract(6, "cancun").await;
    assert_revert(verifier.initialize_voters(account, &committee.voters).await, "PrecompileFailed");
}
