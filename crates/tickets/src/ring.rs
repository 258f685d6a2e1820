//! Bandersnatch ring VRF proofs.
//!
//! `jam-std-common` supplies the reference string and the prover. Its verifier is not used, because
//! it decodes curve points without subgroup checks: a validator could add a low-order point to its
//! output and obtain several IDs for one attempt.

use ark_vrf::{
    Suite,
    pedersen::Verifier as _,
    reexports::ark_serialize::CanonicalDeserialize,
    suites::bandersnatch::{
        self as suite, AffinePoint, BandersnatchSha512Ell2, BaseField, RingProofParams,
    },
};
use coreguard_protocol::{
    Hash,
    messages::{TicketBody, TicketEnvelope},
};
use jam_std_common::bandersnatch::{Message, Public, Secret, ring_vrf::RingContext};

use w3f_ring_proof::{ArkTranscript, RingProof, ring_verifier};

use crate::kzg::{Kzg, transcode};

type Curve = ark_vrf::CurveConfig<BandersnatchSha512Ell2>;

/// A ticket whose proof has been checked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedTicket {
    body: TicketBody,
    envelope: TicketEnvelope,
}

impl VerifiedTicket {
    /// Wraps a ticket that this process made, or that it verified before it stored it.
    pub(crate) fn from_trusted(envelope: TicketEnvelope) -> Self {
        Self { body: envelope.body(), envelope }
    }

    /// Returns the ID and the attempt.
    pub fn body(&self) -> TicketBody {
        self.body
    }

    /// Returns the attempt and the proof.
    pub fn envelope(&self) -> &TicketEnvelope {
        &self.envelope
    }
}

/// Checks tickets against one ring.
pub struct RingVerifier(ring_verifier::RingVerifier<BaseField, Kzg, Curve>);

impl RingVerifier {
    /// Commits to `ring`, which takes about as long as 100 verifications.
    pub fn new(ring: &[Public]) -> Self {
        let parameters = build_parameters(ring.len());
        let key = transcode(&parameters.verifier_key(&decode_ring(ring)));
        let transcript = ArkTranscript::new(BandersnatchSha512Ell2::SUITE_ID);
        Self(ring_verifier::RingVerifier::init(key, parameters.piop, transcript))
    }

    /// Returns the ticket if a member of the ring made it for `entropy`.
    pub fn verify(&self, entropy: Hash, envelope: TicketEnvelope) -> Option<VerifiedTicket> {
        let mut bytes = envelope.signature.0.as_slice();
        let output = suite::Output::deserialize_compressed(&mut bytes).ok()?;
        let key_proof = suite::PedersenProof::deserialize_compressed(&mut bytes).ok()?;
        let input = get_seal_message(entropy, envelope.attempt).using_encoded(suite::Input::new)?;
        suite::Public::verify(input, output, [], &key_proof).ok()?;
        let ring_proof = RingProof::<BaseField, Kzg>::deserialize_compressed(bytes).ok()?;
        let is_member = self.0.verify(ring_proof, key_proof.key_commitment());
        is_member.then(|| VerifiedTicket::from_trusted(envelope))
    }
}

/// Makes tickets for one ring. It holds several megabytes, so drop it after use.
pub struct RingProver {
    parameters: RingProofParams,
    key: suite::RingProverKey,
}

impl RingProver {
    /// Commits to `ring`.
    pub fn new(ring: &[Public]) -> Self {
        let parameters = build_parameters(ring.len());
        Self { key: parameters.prover_key(&decode_ring(ring)), parameters }
    }

    /// Makes the ticket of the member at `index`, whose key must be `secret`.
    pub fn prove(
        &self,
        index: usize,
        secret: &Secret,
        entropy: Hash,
        attempt: u8,
    ) -> TicketEnvelope {
        let prover = self.parameters.prover(self.key.clone(), index);
        let signature = secret.ring_vrf_sign(&get_seal_message(entropy, attempt), &[], &prover);
        TicketEnvelope { attempt, signature }
    }
}

/// Returns the VRF input of a ticket.
pub(crate) fn get_seal_message(entropy: Hash, attempt: u8) -> Message {
    Message::TicketSeal(entropy.into(), attempt)
}

/// The proof's domain depends on `ring_len`, whereas `RingContext` is sized once per process.
fn build_parameters(ring_len: usize) -> RingProofParams {
    RingProofParams::from_pcs_params(ring_len, RingContext::params().pcs.clone())
        .expect("the reference string covers the largest validator set")
}

/// The Gray Paper replaces a key that is not a valid point with the padding point.
fn decode_ring(ring: &[Public]) -> Vec<AffinePoint> {
    let decode = |key: &Public| AffinePoint::deserialize_compressed(key.0.as_slice());
    ring.iter().map(|key| decode(key).unwrap_or(RingProofParams::padding_point())).collect()
}
