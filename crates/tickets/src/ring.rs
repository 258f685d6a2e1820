//! Bandersnatch ring VRF proofs.
//!
//! `jam-std-common` supplies the reference string and the prover. Its verifier is not used, because
//! it decodes curve points without subgroup checks: a validator could add a low-order point to its
//! output and obtain several IDs for one attempt.
//!
//! `ark-vrf`'s batch verifier is not used either: it derives a ring proof's weight from that proof
//! alone, so a forger knows each weight before choosing the rest of the batch.

use std::{collections::BTreeMap, sync::Arc};

use ark_vrf::suites::bandersnatch::{self as suite, AffinePoint, RingProofParams};
use coreguard_protocol::{
    Hash,
    memo::Memo,
    messages::{TicketBody, TicketEnvelope},
};
use jam_std_common::{
    bandersnatch::{Message, Public, Secret, ring_vrf::RingContext},
    hash_encoded,
};

use crate::{
    kzg::{self, MembershipDecoder, Opening},
    pedersen::{self, Equation},
};

const MAX_MEMOIZED_RINGS: usize = 16;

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
pub struct RingVerifier(Arc<MembershipDecoder>);

/// What remains to check of a ticket whose points are all in their prime-order subgroups.
struct Claim {
    /// The ticket's index in its batch.
    index: usize,
    equations: [Equation; 2],
    openings: [Opening; 2],
}

impl RingVerifier {
    /// Commits to `ring`, which takes as long as dozens of single verifications.
    pub fn new(ring: &[Public]) -> Self {
        static DECODERS: Memo<Arc<MembershipDecoder>> = Memo::new(MAX_MEMOIZED_RINGS);
        let commit = || MembershipDecoder::new(build_parameters(ring.len()), &decode_ring(ring));
        Self(DECODERS.get_pure(|| hash_encoded(&ring), || commit().into()))
    }

    /// Returns the ticket if a member of the ring made it for `entropy`.
    pub fn verify(&self, entropy: Hash, envelope: TicketEnvelope) -> Option<VerifiedTicket> {
        self.verify_batch(entropy, &[envelope]).pop()?
    }

    /// Returns the result of [`Self::verify`] for each of `envelopes`, at a lower cost per ticket.
    pub fn verify_batch(
        &self,
        entropy: Hash,
        envelopes: &[TicketEnvelope],
    ) -> Vec<Option<VerifiedTicket>> {
        let mut inputs = BTreeMap::new();
        let hash_to_curve =
            |&attempt: &u8| get_seal_message(entropy, attempt).using_encoded(suite::Input::new);
        let decode_claim = |(index, envelope): (usize, &TicketEnvelope)| {
            let input = (*inputs.entry(envelope.attempt).or_insert_with_key(hash_to_curve))?;
            let mut bytes = envelope.signature.0.as_slice();
            let (key_commitment, equations) = pedersen::decode_equations(input.0, &mut bytes)?;
            Some(Claim {
                index,
                equations,
                openings: self.0.decode_openings(key_commitment, bytes)?,
            })
        };
        let claims: Vec<_> = envelopes.iter().enumerate().filter_map(decode_claim).collect();
        let mut tickets = vec![None; envelopes.len()];
        for index in find_valid_indices(&claims) {
            tickets[index] = Some(VerifiedTicket::from_trusted(envelopes[index].clone()));
        }
        tickets
    }
}

/// Bisects `claims`. One invalid claim in `n` adds `2 log2(n)` checks, and any number less than `2 n`.
fn find_valid_indices(claims: &[Claim]) -> Vec<usize> {
    let is_valid = claims.is_empty()
        || pedersen::verify_equations(claims.iter().flat_map(|claim| &claim.equations))
            && kzg::verify_openings(claims.iter().flat_map(|claim| &claim.openings));
    match claims.len() {
        _ if is_valid => claims.iter().map(|claim| claim.index).collect(),
        1 => Vec::new(),
        len => claims.chunks(len.div_ceil(2)).flat_map(find_valid_indices).collect(),
    }
}

/// Makes tickets for one ring. It holds several megabytes, so drop it after use.
pub struct RingProver {
    ring_hash: Hash,
    setup: Arc<(RingProofParams, suite::RingProverKey)>,
}

impl RingProver {
    /// Commits to `ring`.
    pub fn new(ring: &[Public]) -> Self {
        static SETUPS: Memo<Arc<(RingProofParams, suite::RingProverKey)>> =
            Memo::new(MAX_MEMOIZED_RINGS);
        let commit = || {
            let parameters = build_parameters(ring.len());
            let key = parameters.prover_key(&decode_ring(ring));
            Arc::new((parameters, key))
        };
        let ring_hash = hash_encoded(&ring);
        Self { ring_hash, setup: SETUPS.get_pure(|| ring_hash, commit) }
    }

    /// Makes the ticket of the member at `index`, whose key must be `secret`.
    pub fn prove(
        &self,
        index: usize,
        secret: &Secret,
        entropy: Hash,
        attempt: u8,
    ) -> TicketEnvelope {
        static TICKETS: Memo<TicketEnvelope> = Memo::new(1 << 14);
        let inputs = || (self.ring_hash, index as u64, secret.public(), entropy, attempt);
        let prove = || {
            let (parameters, key) = &*self.setup;
            let prover = parameters.prover(key.clone(), index);
            let signature = secret.ring_vrf_sign(&get_seal_message(entropy, attempt), &[], &prover);
            TicketEnvelope { attempt, signature }
        };
        TICKETS.get_randomized(|| hash_encoded(&inputs()), prove)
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
    let decode = |key: &Public| pedersen::decode_point(&mut key.0.as_slice());
    ring.iter().map(|key| decode(key).unwrap_or(RingProofParams::padding_point())).collect()
}
