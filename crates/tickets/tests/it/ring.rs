//! Ring VRF proofs.

use std::{env, fs, path::Path};

use ark_vrf::{
    reexports::{
        ark_ec::{AffineRepr, CurveGroup, pairing::Pairing},
        ark_ff::{AdditiveGroup, Field, Zero},
        ark_serialize::{CanonicalDeserialize, CanonicalSerialize},
    },
    ring::{Prover, RingSuite},
    suites::bandersnatch::{
        AffinePoint, BandersnatchSha512Ell2, BaseField, Input, Output, RingProof, RingProofParams,
        ScalarField, Secret,
    },
};
use coreguard_protocol::{codec, hex::parse_hex, messages::TicketEnvelope};
use coreguard_tickets::{RingProver, RingVerifier};
use jam_std_common::bandersnatch::{Message, Public, ring_vrf::RingContext};
use serde_json::Value;

use crate::fixture::{build_lottery, get_secret, prove_ticket};

#[test]
#[ignore = "needs JAM_VECTORS_DIR"]
fn conformance_vectors_verify() {
    let directory = env::var_os("JAM_VECTORS_DIR").expect("JAM_VECTORS_DIR must be set");
    let text = fs::read_to_string(Path::new(&directory).join("tickets.json")).unwrap();
    let cases: Vec<Value> = serde_json::from_str(&text).unwrap();
    assert!(!cases.is_empty());
    for case in cases {
        let keys = case["ring"].as_array().unwrap().iter();
        let ring: Vec<Public> = keys.map(|key| parse_hex(key.as_str().unwrap()).unwrap()).collect();
        let verifier = RingVerifier::new(&ring);
        let entropy = parse_hex(case["entropy"].as_str().unwrap()).unwrap();
        let is_invalid = |ticket: &&Value| {
            let attempt = ticket["attempt"].as_u64().unwrap() as u8;
            let signature = parse_hex(ticket["signature"].as_str().unwrap()).unwrap();
            verifier.verify(entropy, TicketEnvelope { attempt, signature }).is_none()
        };
        let invalid_count = case["tickets"].as_array().unwrap().iter().filter(is_invalid).count();
        let expected_count = usize::from(case["all_proofs_valid"] == false);
        assert_eq!(invalid_count, expected_count, "{}", case["source"]);
    }
}

#[test]
fn ticket_is_bound_to_entropy_attempt_and_ring() {
    let (previous, lottery) = (build_lottery(6, 1), build_lottery(6, 2));
    let verifier = RingVerifier::new(&lottery.get_ring());
    let ticket = prove_ticket(&lottery, 3, 1);
    let verified = verifier.verify(lottery.entropy(), ticket.clone()).unwrap();
    assert_eq!(verified.body(), ticket.body());

    assert!(verifier.verify(lottery.entropy(), prove_ticket(&previous, 3, 1)).is_none());
    let other_attempt = TicketEnvelope { attempt: 0, ..ticket.clone() };
    assert!(verifier.verify(lottery.entropy(), other_attempt).is_none());
    let other_verifier = RingVerifier::new(&build_lottery(9, 2).get_ring());
    assert!(other_verifier.verify(lottery.entropy(), ticket).is_none());
}

#[test]
fn altered_proof_is_rejected() {
    let lottery = build_lottery(6, 1);
    let verifier = RingVerifier::new(&lottery.get_ring());
    let ticket = prove_ticket(&lottery, 0, 0);
    // Every field of a proof is a multiple of 16 bytes long.
    for offset in (0..ticket.signature.0.len()).step_by(16) {
        for mask in [0x01, 0x20, 0x40, 0x80] {
            let mut altered = ticket.clone();
            altered.signature.0[offset] ^= mask;
            assert!(verifier.verify(lottery.entropy(), altered).is_none(), "{offset} {mask}");
        }
    }
    for byte in [0x00, 0xc0, 0xff] {
        let constant = codec::decode(&[byte; 785]).unwrap();
        assert!(verifier.verify(lottery.entropy(), constant).is_none());
    }
}

/// A flipped bit rarely gives a valid point. A point of another proof does, and reaches the pairing.
#[test]
fn proof_with_a_point_of_another_proof_is_rejected() {
    let lottery = build_lottery(6, 1);
    let verifier = RingVerifier::new(&lottery.get_ring());
    let (ticket, other) = (prove_ticket(&lottery, 0, 0), prove_ticket(&lottery, 1, 0));
    let mut identity = [0; 48];
    identity[0] = 0xc0;
    for offset in [192, 240, 288, 336, 608, 688, 736] {
        for point in [&other.signature.0[offset..offset + 48], &identity] {
            let mut altered = ticket.clone();
            altered.signature.0[offset..offset + 48].copy_from_slice(point);
            assert!(RingProof::deserialize_compressed(&altered.signature.0[32..]).is_ok());
            assert!(verifier.verify(lottery.entropy(), altered).is_none(), "{offset}");
        }
    }
}

/// Returns two copies of `ticket`, with `delta` added to and subtracted from the field at `offset`.
fn shift_field<T>(ticket: &TicketEnvelope, offset: usize, delta: T) -> [TicketEnvelope; 2]
where
    T: AdditiveGroup,
{
    [delta, -delta].map(|delta| {
        let mut shifted = ticket.clone();
        let field = &mut shifted.signature.0[offset..];
        let value = T::deserialize_compressed(&*field).expect("a field starts at offset");
        (value + delta).serialize_compressed(field).expect("the length is unchanged");
        shifted
    })
}

/// No challenge depends on the two responses or the two opening proofs, so each pair has opposite
/// errors, and a batch check with equal weights accepts it.
#[test]
fn opposite_errors_of_two_proofs_do_not_cancel() {
    let lottery = build_lottery(6, 1);
    let verifier = RingVerifier::new(&lottery.get_ring());
    let ticket = prove_ticket(&lottery, 0, 0);
    let generator = RingContext::params().pcs.powers_in_g1[0].into_group();
    let response_pairs = [128, 160].map(|offset| shift_field(&ticket, offset, ScalarField::ONE));
    let opening_pairs = [688, 736].map(|offset| shift_field(&ticket, offset, generator));
    let accepted_counts = [response_pairs, opening_pairs].map(|pairs| {
        pairs.map(|pair| verifier.verify_batch(lottery.entropy(), &pair).iter().flatten().count())
    });
    assert_eq!(accepted_counts, [[0; 2]; 2]);
}

/// The pairing ignores a component of small order, and opposite ones cancel in a plain sum.
#[test]
fn opening_proofs_outside_the_subgroup_are_rejected_in_small_and_large_batches() {
    type G1Affine = <<BandersnatchSha512Ell2 as RingSuite>::Pairing as Pairing>::G1Affine;
    let lottery = build_lottery(6, 1);
    let (verifier, prover) =
        (RingVerifier::new(&lottery.get_ring()), RingProver::new(&lottery.get_ring()));
    let prove = |attempt| prover.prove(0, &get_secret(0), lottery.entropy(), attempt);
    let tickets: Vec<_> = (0..15).map(prove).collect();
    let order_three_point = G1Affine::new_unchecked(0.into(), 2.into());
    assert!(order_three_point.is_on_curve() && order_three_point.mul_bigint([3]).is_zero());
    let shifted = shift_field(&tickets[0], 736, order_three_point.into_group());
    for valid_count in [0, tickets.len()] {
        let results =
            verifier.verify_batch(lottery.entropy(), &[&shifted, &tickets[..valid_count]].concat());
        assert_eq!(results[..2], [None, None]);
        assert!(!results[2..].contains(&None));
    }
}

#[test]
fn batch_rejects_exactly_its_invalid_tickets() {
    let lottery = build_lottery(6, 1);
    let verifier = RingVerifier::new(&lottery.get_ring());
    let tickets =
        [(0, 0), (0, 1), (1, 0)].map(|(member, attempt)| prove_ticket(&lottery, member, attempt));
    // The output, a response, a commitment, and two evaluations.
    let offsets = [0, 128, 200, 400, 656];
    for invalid_mask in 0..1 << offsets.len() {
        let (mut batch, mut expected) = (Vec::new(), Vec::new());
        for (index, offset) in offsets.into_iter().enumerate() {
            let (mut ticket, flipped_bit) = (tickets[index % 3].clone(), invalid_mask >> index & 1);
            ticket.signature.0[offset] ^= flipped_bit;
            expected.push((flipped_bit == 0).then(|| ticket.body()));
            batch.push(ticket);
        }
        let results = verifier.verify_batch(lottery.entropy(), &batch);
        let bodies: Vec<_> = results.into_iter().map(|ticket| Some(ticket?.body())).collect();
        assert_eq!(bodies, expected, "{invalid_mask:05b}");
    }
}

/// The proof's equations hold for a shifted output whenever its challenge is even.
#[test]
fn output_outside_the_subgroup_is_rejected() {
    let secret = Secret::from_seed(&[1; 32]);
    let ring = [jam_std_common::bandersnatch::Secret::from_seed([1; 32]).public()];
    let parameters =
        RingProofParams::from_pcs_params(1, RingContext::params().pcs.clone()).unwrap();
    let points = [secret.public().0];
    let prover = parameters.prover(parameters.prover_key(&points), 0);
    let unchecked_verifier = parameters.verifier(parameters.verifier_key(&points));
    let order_two_point = AffinePoint::new_unchecked(BaseField::ZERO, -BaseField::ONE);

    let forge_ticket = |attempt| {
        let message = Message::TicketSeal([0; 32].into(), attempt);
        let input = message.using_encoded(Input::new).unwrap();
        let output = Output::from_affine((secret.output(input).0 + order_two_point).into_affine());
        let mut bytes = vec![attempt];
        (output, secret.prove(input, output, [], &prover))
            .serialize_compressed(&mut bytes)
            .unwrap();
        let ticket: TicketEnvelope = codec::decode(&bytes).unwrap();
        let result = ticket.signature.ring_vrf_verify(&message, &[], &unchecked_verifier);
        result.is_ok().then_some(ticket)
    };
    let forged = (0..16).find_map(forge_ticket).expect("the unchecked verifier accepts a forgery");
    assert!(RingVerifier::new(&ring).verify([0; 32], forged).is_none());
}

#[test]
fn only_the_maker_proves_ownership() {
    let lottery = build_lottery(6, 1);
    let ticket = prove_ticket(&lottery, 2, 0);
    let ownership = lottery.sign_ownership(ticket.body(), &get_secret(2));
    assert!(lottery.verify_ownership(&ticket, 2, &ownership));
    assert!(!lottery.verify_ownership(&ticket, 4, &ownership));
    let other_ownership = lottery.sign_ownership(ticket.body(), &get_secret(4));
    assert!(!lottery.verify_ownership(&ticket, 4, &other_ownership));
}
