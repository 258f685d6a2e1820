//! How the contract follows the voters, whatever its feeder sends.

use std::time::Duration;

use blstrs::{G1Affine, G1Projective, G2Projective};
use coreguard_evm::{Error, Verifier};
use coreguard_ledger::{Ballot, CertifiedHeader, Header, Signatures, Subject};
use coreguard_protocol::codec::Encode;
use group::Group;
use sha2::{Digest, Sha256};

use crate::fixture::{
    Committee, Fixture, TRUSTING_PERIOD, VOTER_EPOCH, assert_revert, create_event,
};

#[tokio::test]
#[ignore = "needs anvil"]
async fn largest_replacement_is_followed_and_its_retired_keys_count_no_more() {
    let fixture = Fixture::deploy(1_023).await;
    let retired = &fixture.committee;
    let one = Committee::new(&fixture.network, 0..1, 0..0);
    println!("1 replaced: {} gas", fixture.submit_voters(101, &one, 0..683).await.unwrap());

    // Two more replacements than a record allows leave 511 known signers.
    let too_many = Committee::new(&fixture.network, 0..173, 0..0);
    assert_revert(fixture.submit_voters(102, &too_many, 1..684).await, "TooFewKnownSigners");
    let sixth = Committee::new(&fixture.network, 0..171, 0..0);
    assert_revert(fixture.verify_signers(&sixth, 1..684).await, "InvalidSignature");
    assert_revert(fixture.submit_voters(102, &sixth, 1..683).await, "TooFewSigners");
    println!("170 replaced: {} gas", fixture.submit_voters(102, &sixth, 1..684).await.unwrap());
    fixture.verify_signers(&sixth, 1..684).await.unwrap();
    assert_revert(fixture.verify_signers(retired, 170..853).await, "InvalidSignature");

    let head = sixth.sign_header(fixture.create_header(103, &sixth), 0..683);
    let gas = fixture.verifier.submit_head(&fixture.account, &head).await.unwrap();
    println!("same voters: {gas} gas");
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn retired_roster_cannot_return() {
    let fixture = Fixture::deploy(6).await;
    let retired = &fixture.committee;
    for count in 1..=6 {
        let committee = Committee::new(&fixture.network, 0..count, 0..0);
        fixture.submit_voters(200 + u64::from(count), &committee, 0..6).await.unwrap();
        if count == 1 {
            // A true head from before the replacement, and a later one of an earlier epoch.
            assert_revert(fixture.submit_voters(200, retired, 0..6).await, "StaleHead");
            let header =
                Header { voter_epoch: VOTER_EPOCH - 1, ..fixture.create_header(900, retired) };
            let head = retired.sign_header(header, 0..6);
            let result = fixture.verifier.submit_voters(&fixture.account, &head, &retired.voters);
            assert_revert(result.await, "StaleHead");
        }
    }
    assert_revert(fixture.verify_signers(retired, 0..6).await, "InvalidSignature");
    assert_revert(fixture.submit_voters(900, retired, 0..6).await, "TooFewKnownSigners");
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn voter_without_a_key_is_no_signer() {
    let fixture = Fixture::deploy(6).await;
    let committee = Committee::new(&fixture.network, 0..1, 0..1);
    fixture.submit_voters(101, &committee, 1..6).await.unwrap();
    fixture.verify_signers(&committee, 1..6).await.unwrap();
    // Its key is the identity, so its bit would leave the equation true.
    let proof = fixture.create_proof(create_event(1), |header| {
        let mut head = committee.sign_header(header, 1..5);
        head.signatures.aggregate.as_mut().unwrap().0[0] |= 1;
        head
    });
    assert_revert(fixture.verifier.verify_proof(&proof).await, "UnknownSigner");
}

/// In the middle of an upgrade, only a quorum has keys.
#[tokio::test]
#[ignore = "needs anvil"]
async fn deployment_needs_so_many_keys_that_it_can_follow_the_rest() {
    let mut fixture = Fixture::create_contract(21, "osaka").await;
    let create_contract = async |unlisted_count| {
        let committee = Committee::new(&fixture.network, 0..0, 0..unlisted_count);
        let (chain, header) =
            (fixture.verifier.chain.clone(), fixture.create_header(100, &committee));
        let Fixture { account, network, .. } = &fixture;
        let creation = Verifier::create_contract(
            chain,
            account,
            network,
            &header,
            &committee.voters,
            TRUSTING_PERIOD,
        );
        let (verifier, _) = creation.await?;
        verifier.initialize_voters(account, &committee.voters).await.map(|_| verifier)
    };
    let error = create_contract(5).await.err();
    assert!(
        matches!(error, Some(Error::TooManyUnlistedKeys { count: 5, max_count: 4 })),
        "{error:?}"
    );
    fixture.verifier = create_contract(4).await.unwrap();
    fixture.submit_voters(101, &fixture.committee, 0..15).await.unwrap();
}

/// The feeder's key cancels four known ones, so its own signature passes for those of five voters.
#[tokio::test]
#[ignore = "needs anvil"]
async fn key_without_a_proof_of_its_secret_is_rejected() {
    let fixture = Fixture::deploy(6).await;
    let mut voters = fixture.committee.voters.clone();
    let keys = voters.keys.as_chunks_mut::<96>().0;
    let known = keys[..4].iter().map(|key| G1Affine::from_uncompressed(key).unwrap());
    keys[4] = known.fold(G1Projective::generator(), |sum, key| sum - key).to_uncompressed();
    let next_voters_hash =
        Sha256::digest([&voters.validators_hash[..], &voters.keys].concat()).into();
    let header = Header { height: 101, next_voters_hash, ..fixture.header };
    let subject = Subject::Precommit(header.compute_hash());
    let message =
        (b"coreguard_ledger_ballot", Ballot { parent_hash: header.parent_hash, round: 0, subject });
    let suite = b"BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_";
    let signature = G2Projective::hash_to_curve(&message.encode(), suite, &[]).to_compressed();
    let signatures =
        Signatures { aggregate: Some((vec![0b1_1111], signature)), individual: Vec::new() };
    let head = CertifiedHeader { header, round: 0, signatures };
    for proof in [voters.key_proofs[4], Some([[0; 32]; 3]), Some([[0xff; 32]; 3]), None] {
        voters.key_proofs[4] = proof;
        let result = fixture.verifier.submit_voters(&fixture.account, &head, &voters).await;
        assert_revert(result, "InvalidKeyProof");
    }
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn only_the_keys_that_a_header_names_are_taken() {
    let fixture = Fixture::create_contract(6, "osaka").await;
    let Fixture { verifier, account, committee, .. } = &fixture;
    let other = Committee::new(&fixture.network, 5..6, 0..0);
    assert_revert(fixture.verify_signers(committee, 0..6).await, "NotInitialized");
    assert_revert(verifier.initialize_voters(account, &other.voters).await, "VotersHashMismatch");
    let mut short = committee.voters.clone();
    short.keys.truncate(5 * 96);
    assert_revert(verifier.initialize_voters(account, &short).await, "InvalidTable");
    verifier.initialize_voters(account, &committee.voters).await.unwrap();
    assert_revert(
        verifier.initialize_voters(account, &committee.voters).await,
        "AlreadyInitialized",
    );

    // The voter whose key differs has not signed.
    let head = committee.sign_header(fixture.create_header(101, committee), 0..5);
    assert_revert(
        verifier.submit_voters(account, &head, &other.voters).await,
        "VotersHashMismatch",
    );
    let forged = CertifiedHeader { header: fixture.create_header(101, &other), ..head };
    assert_revert(
        verifier.submit_voters(account, &forged, &other.voters).await,
        "InvalidSignature",
    );
    let head = committee.sign_header(forged.header, 0..5);
    assert_revert(verifier.submit_head(account, &head).await, "VotersHashMismatch");
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn trust_ends_one_period_after_the_time_of_the_last_head() {
    let fixture = Fixture::deploy(6).await;
    let Fixture { verifier, account, committee, .. } = &fixture;
    let create_header = |height, elapsed: Duration| Header {
        time_ms: fixture.header.time_ms + elapsed.as_millis() as u64,
        ..fixture.create_header(height, committee)
    };
    let submit_head =
        async |header| verifier.submit_head(account, &committee.sign_header(header, 0..5)).await;
    let status = verifier.fetch_status().await.unwrap();
    assert!(!status.needs_header(&create_header(101, TRUSTING_PERIOD / 8), Duration::MAX));
    assert!(status.needs_header(&create_header(101, TRUSTING_PERIOD / 6), Duration::MAX));
    // A header from the future is due only once the L1's own time has advanced, also without a block.
    let future = create_header(101, 5 * TRUSTING_PERIOD);
    for (elapsed, is_due) in [(Duration::ZERO, false), (TRUSTING_PERIOD / 6, true)] {
        verifier.chain.send_request("evm_increaseTime", &[elapsed.as_secs().into()]).await.unwrap();
        let l1_time = verifier.chain.fetch_present_time(Duration::MAX).await.unwrap();
        assert_eq!(status.needs_header(&future, l1_time), is_due);
    }

    // Neither a late transaction nor a header from the future extends the trust further.
    fixture.advance_time(TRUSTING_PERIOD / 2 - TRUSTING_PERIOD / 6).await;
    submit_head(create_header(101, TRUSTING_PERIOD / 4)).await.unwrap();
    let trusted_until = verifier.fetch_status().await.unwrap().trusted_until;
    assert_eq!(
        trusted_until.as_secs(),
        fixture.header.time_ms / 1_000 + TRUSTING_PERIOD.as_secs() * 5 / 4
    );
    submit_head(create_header(102, TRUSTING_PERIOD * 9)).await.unwrap();
    fixture.advance_time(TRUSTING_PERIOD * 9 / 10).await;
    fixture.verify_signers(committee, 0..5).await.unwrap();
    fixture.advance_time(TRUSTING_PERIOD / 5).await;
    assert_revert(fixture.verify_signers(committee, 0..5).await, "TrustExpired");
    assert_revert(submit_head(create_header(103, TRUSTING_PERIOD * 9)).await, "TrustExpired");
    assert_revert(fixture.submit_voters(103, committee, 0..5).await, "TrustExpired");
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn transaction_that_no_block_includes_is_sent_again_with_higher_fees() {
    let fixture = Fixture::deploy(6).await;
    let chain = &fixture.verifier.chain;
    chain.send_request("evm_setAutomine", &[false.into()]).await.unwrap();
    let mine_replacement = async {
        let mut hashes = std::collections::BTreeSet::new();
        while hashes.len() < 2 {
            let pool = chain.send_request("txpool_content", &[]).await.unwrap();
            let accounts = pool["pending"].as_object().unwrap().values();
            let transactions = accounts.flat_map(|nonces| nonces.as_object().unwrap().values());
            hashes.extend(transactions.map(|transaction| transaction["hash"].to_string()));
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
        chain.send_request("evm_mine", &[]).await.unwrap();
    };
    let submission = async { fixture.submit_voters(101, &fixture.committee, 0..5).await.unwrap() };
    tokio::join!(submission, mine_replacement);
    assert_eq!(fixture.verifier.fetch_status().await.unwrap().position.height, 101);
}
