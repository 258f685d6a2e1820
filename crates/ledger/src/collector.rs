//! Combines the signatures that a leader receives for one message.
//!
//! A leader that finds an invalid BLS signature names its sender to all voters. Later leaders check
//! that voter's votes only if they lack a quorum without them for 1 s. They treat Ed25519
//! precommits alike while a quorum has listed keys, because a contract counts only BLS signatures.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use blstrs::{G1Affine, G1Projective, G2Affine, G2Projective};
use coreguard_protocol::{Signature, SignedMessage, ValIndex, verify_signatures};
use group::{Curve, Group};

use crate::{Signatures, VoterSignature, Voters, bls, keys::Payload, voters::aggregate_votes};

/// How long a quorum that includes suspects waits for other voters. It is half of a round's timeout.
const SUSPECT_DELAY: Duration = Duration::from_secs(1);

/// A voter's index, BLS key and signature.
type BlsVote = (ValIndex, G1Affine, G2Affine);

/// Verifies signatures only in batches, and takes one from each voter.
#[derive(Default)]
pub(crate) struct SignatureCollector {
    senders: BTreeSet<ValIndex>,
    unverified: Vec<(ValIndex, VoterSignature)>,
    /// Those of suspects, which are verified only if the others do not suffice by `deferral_end`.
    deferred: Vec<(ValIndex, VoterSignature)>,
    deferral_end: Option<Duration>,
    /// The voters whose BLS signatures were invalid, until the caller takes them.
    pub invalid_indices: Vec<ValIndex>,
    bls_votes: Vec<BlsVote>,
    individual: BTreeMap<ValIndex, Signature>,
}

impl SignatureCollector {
    pub fn add_signature(&mut self, index: ValIndex, signature: VoterSignature, is_suspect: bool) {
        if self.senders.insert(index) {
            let queue = if is_suspect { &mut self.deferred } else { &mut self.unverified };
            queue.push((index, signature));
        }
    }

    /// Returns when [`Self::combine_quorum`] should be called again without a new signature.
    pub fn get_deadline(&self, now: Duration) -> Option<Duration> {
        self.deferral_end.filter(|&end| end > now)
    }

    /// As [`Self::combine`], but it resorts to the signatures of suspects after a delay.
    pub fn combine_quorum(
        &mut self,
        voters: &Voters,
        payload: &Payload,
        quorum: usize,
        now: Duration,
    ) -> Option<Signatures> {
        self.combine(voters, payload, quorum).or_else(|| {
            let total_count = self.count_verified() + self.unverified.len() + self.deferred.len();
            if total_count < quorum || now < *self.deferral_end.get_or_insert(now + SUSPECT_DELAY) {
                return None;
            }
            self.unverified.append(&mut self.deferred);
            self.combine(voters, payload, quorum)
        })
    }

    /// Returns all valid signatures, if there are at least `min_count`.
    pub fn combine(
        &mut self,
        voters: &Voters,
        payload: &Payload,
        min_count: usize,
    ) -> Option<Signatures> {
        if self.count_verified() + self.unverified.len() < min_count {
            return None;
        }
        self.verify_batch(voters, payload);
        (self.count_verified() >= min_count).then(|| {
            let votes = self.bls_votes.iter().map(|&(index, _, vote)| (index, vote));
            Signatures {
                aggregate: (!self.bls_votes.is_empty())
                    .then(|| aggregate_votes(voters.get_count(), votes)),
                individual: self.individual.clone().into_iter().collect(),
            }
        })
    }

    fn count_verified(&self) -> usize {
        self.bls_votes.len() + self.individual.len()
    }

    fn verify_batch(&mut self, voters: &Voters, payload: &Payload) {
        let (mut bls_votes, mut indices, mut claims) = (Vec::new(), Vec::new(), Vec::new());
        for (index, signature) in self.unverified.drain(..) {
            match signature {
                VoterSignature::Bls(vote) => {
                    let points = voters.get_key(index).zip(bls::decode_vote(&vote));
                    bls_votes.extend(points.map(|(key, vote)| (index, key, vote)));
                }
                VoterSignature::Ed25519(signature) => {
                    let (signer, message) = (voters.get_validator(index), payload.bytes.clone());
                    indices.push(index);
                    claims.push(SignedMessage { signer, message, signature });
                }
            }
        }
        let validity = verify_signatures(&claims);
        let valid = indices.into_iter().zip(claims).zip(validity).filter(|(_, is_valid)| *is_valid);
        self.individual.extend(valid.map(|((index, claim), _)| (index, claim.signature)));
        self.add_valid_votes(payload, &bls_votes, false);
    }

    /// Adds the parts of `votes` whose sum is valid, and returns whether that was all of them. It
    /// bisects, so one invalid vote among 1,023 costs at most 20 more checks.
    fn add_valid_votes(&mut self, payload: &Payload, votes: &[BlsVote], is_invalid: bool) -> bool {
        let sum_keys = || votes.iter().fold(G1Projective::identity(), |sum, vote| sum + vote.1);
        if votes.is_empty()
            || !is_invalid && payload.get_hashed().is_signed(sum_keys(), sum_signatures(votes))
        {
            self.bls_votes.extend(votes);
            return true;
        }
        if votes.len() > 1 {
            let (left, right) = votes.split_at(votes.len() / 2);
            let is_left_valid = self.add_valid_votes(payload, left, false);
            self.add_valid_votes(payload, right, is_left_valid);
        } else {
            self.invalid_indices.push(votes[0].0);
        }
        false
    }
}

fn sum_signatures(votes: &[BlsVote]) -> G2Affine {
    votes.iter().fold(G2Projective::identity(), |sum, vote| sum + vote.2).to_affine()
}
