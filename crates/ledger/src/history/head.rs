//! A header with its precommits, which a client verifies without any state.

use std::{sync::Arc, time::Duration};

use coreguard_protocol::{
    NetworkId, Roster, ValIndex,
    codec::{Decode, Encode},
};

use crate::{
    Ballot, BlockError, Certificate, Header, KeyAnnouncement, Round, Signatures, Subject,
    VoterSecret, VoterSignature, Voters, bls,
    voters::{KeyTable, aggregate_votes},
};

/// A head that is older than this many block intervals and the margin shows a halt. The margin covers
/// the timeouts of several failed rounds.
const HALT_INTERVAL_COUNT: u32 = 5;
const HALT_MARGIN: Duration = Duration::from_secs(15);

/// A header, and the signatures that make it final. A decoded one is unverified.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct CertifiedHeader {
    /// The header, which determines the rest of the ballot.
    pub header: Header,
    /// The round of the precommits.
    pub round: Round,
    /// The precommits.
    pub signatures: Signatures,
}

fn create_precommit(header: &Header, round: Round) -> Ballot {
    let subject = Subject::Precommit(header.compute_hash());
    Ballot { parent_hash: header.parent_hash, round, subject }
}

impl CertifiedHeader {
    /// Returns `header` with the BLS precommits of `signers`, of which each has an index below
    /// `voter_count`. Tests and benchmarks of a verifier thus need no rounds.
    pub fn sign<'a>(
        header: Header,
        round: Round,
        voter_count: usize,
        signers: impl IntoIterator<Item = (ValIndex, &'a VoterSecret)>,
    ) -> Self {
        let payload = create_precommit(&header, round).to_payload();
        let votes = signers.into_iter().filter_map(|(index, secret)| {
            let VoterSignature::Bls(vote) = secret.sign(&payload, true) else { return None };
            Some((index, bls::decode_vote(&vote)?))
        });
        let aggregate = Some(aggregate_votes(voter_count, votes));
        Self { header, round, signatures: Signatures { aggregate, individual: Vec::new() } }
    }

    pub(crate) fn new(header: Header, precommits: &Certificate) -> Self {
        Self { header, round: precommits.ballot.round, signatures: precommits.signatures.clone() }
    }

    /// Checks that a quorum of `voters` has precommitted the header. The caller takes their roster
    /// from the schedule that it trusts, at the header's `voter_epoch`.
    pub fn verify(&self, network_id: &NetworkId, voters: &Voters) -> Result<(), BlockError> {
        let ballot = create_precommit(&self.header, self.round);
        let certificate = Certificate { ballot, signatures: self.signatures.clone() };
        let is_valid = self.header.network_id == *network_id && certificate.is_valid(voters);
        is_valid.then_some(()).ok_or(BlockError::Certificate)
    }
}

/// A roster with the verified BLS keys of some of its validators. Any such keys are safe to use,
/// because each is signed by its validator and comes with a proof of its secret.
#[derive(Debug)]
pub struct VoterKeys {
    pub(super) table: KeyTable,
    voters: Voters,
}

impl VoterKeys {
    /// Returns `roster` with those of the keys of `known` that belong to its validators.
    pub fn new(roster: Arc<Roster>, known: Option<&Self>) -> Self {
        let find_key = |validator| Some((validator, known?.table.get(&validator)?.clone()));
        let table = roster.validators.iter().filter_map(|entry| find_key(entry.ed25519)).collect();
        Self { voters: Voters::new(roster, &table), table }
    }

    /// Returns the same roster with the keys of `announcements`. It ignores those of other validators,
    /// and verifies at most one for each validator.
    pub fn replace_keys(
        &self,
        network_id: &NetworkId,
        announcements: &[KeyAnnouncement],
    ) -> Result<Self, BlockError> {
        let mut table = KeyTable::new();
        for announcement @ KeyAnnouncement { validator, .. } in announcements {
            if self.voters.find_index(validator).is_some() && !table.contains_key(validator) {
                let known =
                    self.table.get(validator).filter(|key| key.announcement == *announcement);
                let key = known.cloned().or_else(|| announcement.clone().verify(network_id));
                table.insert(*validator, key.ok_or(BlockError::Key)?);
            }
        }
        Ok(Self { voters: Voters::new(self.voters.roster().clone(), &table), table })
    }

    /// Returns the voters, for [`CertifiedHeader::verify`].
    pub fn voters(&self) -> &Voters {
        &self.voters
    }

    /// Iterates over the announcements of the keys.
    pub fn iterate_announcements(&self) -> impl Iterator<Item = &KeyAnnouncement> {
        self.table.values().map(|key| &key.announcement)
    }
}

impl Header {
    /// Returns how long before `now` the block was proposed.
    pub fn get_age(&self, now: Duration) -> Duration {
        now.saturating_sub(Duration::from_millis(self.time_ms))
    }

    /// Returns whether a ledger with this head counts as halted at `now`.
    pub fn is_halted(&self, now: Duration, block_interval: Duration) -> bool {
        self.get_age(now) > Self::get_halt_timeout(block_interval)
    }

    /// Returns the age of a head from which the ledger counts as halted.
    pub fn get_halt_timeout(block_interval: Duration) -> Duration {
        block_interval * HALT_INTERVAL_COUNT + HALT_MARGIN
    }
}
