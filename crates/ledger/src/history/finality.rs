//! The proof that a report is certified, which verifies without a connection.

use coreguard_protocol::{
    ChainView, EpochIndex, NetworkId, RecordList, Schedule, ScheduleError, Slot,
    codec::{self, Decode, DecodeError, Encode},
    hex::to_hex,
};

use super::{CertifiedHeader, EventProof, InvalidProof, VoterKeys};
use crate::{BlockError, Event, EventKind, Header, KeyAnnouncement};

const MAGIC: &[u8] = b"coreguard-proof";
const FORMAT_VERSION: u8 = 1;

/// All that a verifier needs if it has the voters' keys, as a contract does.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Certification {
    /// A final header.
    pub head: CertifiedHeader,
    /// The path from the certification to that header.
    pub event: EventProof,
}

/// A finality proof that has not been verified.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct FinalityProof {
    /// What is specific to the report.
    pub certification: Certification,
    /// The voters' BLS keys, which `network.json` does not have.
    pub keys: Vec<KeyAnnouncement>,
    /// The schedule records that name the voters, unless `network.json` does.
    pub records: RecordList,
}

/// What a valid [`FinalityProof`] shows.
#[derive(Clone, Copy, Debug)]
pub struct VerifiedFinality {
    /// The head against which the event is proven.
    pub header: Header,
    /// The certification.
    pub event: Event,
    /// Whether the verifier's own records name the voters. Otherwise a retired authority key could
    /// have forged the proof.
    pub are_voters_confirmed: bool,
}

/// Why a finality proof is invalid.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum ProofError {
    #[error("the file is not a coreguard finality proof")]
    Magic,
    #[error("the proof has format version {0}, but this release reads version {FORMAT_VERSION}")]
    Version(u8),
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error("the proof is for network {}, not {}", to_hex(.actual), to_hex(.expected))]
    WrongNetwork { expected: NetworkId, actual: NetworkId },
    #[error("no schedule record names the voters of epoch {0}")]
    UnknownVoters(EpochIndex),
    #[error("the proven event is not a certification")]
    NotCertified,
    #[error(
        "the proven event has anchor slot {anchor_slot}, which is after the voters' epoch {voter_epoch}"
    )]
    RetiredVoters { anchor_slot: Slot, voter_epoch: EpochIndex },
    #[error(transparent)]
    Schedule(#[from] ScheduleError),
    #[error(transparent)]
    Signatures(#[from] BlockError),
    #[error(transparent)]
    Path(#[from] InvalidProof),
}

impl FinalityProof {
    /// Returns the contents of a proof file.
    pub fn to_bytes(&self) -> Vec<u8> {
        [MAGIC, &[FORMAT_VERSION], &self.encode()].concat()
    }

    /// Parses a proof file.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, ProofError> {
        match bytes.strip_prefix(MAGIC) {
            Some([FORMAT_VERSION, contents @ ..]) => Ok(codec::decode(contents)?),
            Some(&[version, ..]) => Err(ProofError::Version(version)),
            _ => Err(ProofError::Magic),
        }
    }

    /// Returns whether the header's signatures are one BLS aggregate.
    pub fn is_compact(&self) -> bool {
        self.certification.head.signatures.individual.is_empty()
    }

    /// Verifies the proof against the voters that `known` or the proof's own records name.
    pub fn verify(&self, known: &Schedule) -> Result<VerifiedFinality, ProofError> {
        let Certification { head, event } = &self.certification;
        let (header, network_id) = (head.header, known.network().id());
        if header.network_id != network_id {
            return Err(ProofError::WrongNetwork {
                expected: network_id,
                actual: header.network_id,
            });
        }
        let epoch = known.merge_excerpt(&self.records)?.get_epoch(header.voter_epoch);
        let roster = epoch.ok_or(ProofError::UnknownVoters(header.voter_epoch))?.roster().clone();
        let keys = VoterKeys::new(roster, None).replace_keys(&network_id, &self.keys)?;
        head.verify(&network_id, keys.voters())?;
        let (_, event) = event.verify(&header, known.parameters().core_count())?;
        if event.kind != EventKind::Certified {
            return Err(ProofError::NotCertified);
        }
        // The voters of a certification are those of the time of the block that has listed its entry.
        let (anchor_slot, voter_epoch) = (event.entry.anchor_slot, header.voter_epoch);
        if known.parameters().get_epoch_index(anchor_slot) > voter_epoch {
            return Err(ProofError::RetiredVoters { anchor_slot, voter_epoch });
        }
        let known_epoch = known.get_latest_epoch(header.voter_epoch);
        let are_voters_confirmed = (0..)
            .zip(&known_epoch.roster().validators)
            .all(|(index, validator)| keys.voters().get_validator(index) == validator.ed25519);
        Ok(VerifiedFinality { header, event, are_voters_confirmed })
    }
}
