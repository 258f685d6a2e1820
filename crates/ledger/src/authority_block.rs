//! Blocks that the authority's signature makes final. They resume a ledger whose voters have lost
//! their quorum for good, by adding records or by moving the time to an epoch with other voters.
//!
//! Such a block never proves a state. It is applied to a state that a quorum has signed, so it can
//! certify, drop and close only what the voters' statements do.
//!
//! A validator accepts these blocks only on a head that voters have signed and that is old enough
//! to show a halt, and only if a third of that head's voters have no later head, apart from those
//! blocks. It passes them on with that head's snapshot until the new voters sign a block.

use std::{sync::Arc, time::Duration};

use coreguard_protocol::{
    Hash, Public, RecordList, SignedMessage, SigningKey,
    codec::{Decode, Encode},
};

use crate::{
    Ballot, Block, BlockError, Body, Certificate, CertifiedBlock, Header, Position, Signatures,
    Snapshot, State, Subject, Transition,
};

/// The most authority blocks in a row. One recovery needs up to two.
const MAX_AUTHORITY_BLOCKS: usize = 16;

/// The last head that voters have signed, and the authority blocks after it. It takes the place of a
/// snapshot until voters sign again.
#[derive(Clone, Debug, Encode, Decode)]
#[allow(missing_docs)]
pub struct AuthorityUpdate {
    pub snapshot: Snapshot,
    pub blocks: Vec<Arc<CertifiedBlock>>,
}

/// What a voter tells the authority.
#[derive(Clone, Debug, Encode, Decode)]
pub struct VoterLock {
    /// Its head's position.
    pub position: Position,
    /// The next block that it has precommitted, with that block's prevotes. It may be final elsewhere.
    pub lock: Option<Arc<CertifiedBlock>>,
}

fn build_message(block_hash: &Hash) -> Vec<u8> {
    (b"coreguard_ledger_authority_block", block_hash).encode()
}

impl CertifiedBlock {
    /// Makes `block` final as the authority that has `key`.
    pub fn sign_as_authority(block: Block, key: &SigningKey) -> Self {
        let (parent_hash, hash) = (block.header.parent_hash, block.header.compute_hash());
        let ballot = Ballot { parent_hash, round: 0, subject: Subject::Precommit(hash) };
        let individual = vec![(0, key.sign(&build_message(&hash)))];
        let signatures = Signatures { aggregate: None, individual };
        Self { block, certificate: Certificate { ballot, signatures } }
    }

    /// Returns whether the certificate has the form of the authority's. No quorum is one signer.
    pub fn is_authority_block(&self) -> bool {
        let Signatures { aggregate, individual } = &self.certificate.signatures;
        aggregate.is_none() && individual.len() == 1
    }

    /// Returns whether this is an authority block that `signer` has signed.
    pub fn is_signed_by_authority(&self, signer: Public) -> bool {
        self.is_authority_block() && {
            let message = build_message(&self.block.header.compute_hash());
            let signature = self.certificate.signatures.individual[0].1;
            SignedMessage { signer, message, signature }.is_valid()
        }
    }
}

impl State {
    /// Returns the next block, with only `time` and `records`. A halt does not count as running time.
    pub fn create_authority_block(
        &self,
        time: Duration,
        records: RecordList,
    ) -> Result<Block, BlockError> {
        let (time_ms, body) = (time.as_millis() as u64, Body { records, ..Body::default() });
        Ok(self.draft_block(time_ms, *self.get_running_range(time_ms).start(), body)?.finish()?.0)
    }

    /// Makes `block` the head, if the authority has signed it and it is valid.
    pub fn commit_authority_block(
        &mut self,
        block: &CertifiedBlock,
    ) -> Result<Transition, BlockError> {
        if !block.is_signed_by_authority(self.get_authority()) {
            return Err(BlockError::Certificate);
        }
        let transition = self.apply_block(&block.block)?;
        self.commit(&transition);
        Ok(transition)
    }

    /// Returns the time from which the head is old enough for an authority block.
    pub fn get_halt_time(&self) -> Duration {
        Duration::from_millis(self.header().time_ms)
            + Header::get_halt_timeout(self.get_block_interval())
    }
}

impl AuthorityUpdate {
    /// Returns the last header.
    pub fn get_header(&self) -> &Header {
        self.blocks.last().map_or(&self.snapshot.header, |last| &last.block.header)
    }

    /// Applies the blocks to `state`, which must be that of the snapshot, and returns their effects. The
    /// last block's time must show a halt, so that no authority block competes with a running ledger.
    /// A block that changes the authority may be earlier, because only the next key can sign another.
    pub fn apply_blocks(&self, state: &mut State) -> Result<Vec<Transition>, BlockError> {
        let mut last_records =
            self.blocks.last().into_iter().flat_map(|last| &last.block.body.records.0);
        let may_end = Duration::from_millis(self.get_header().time_ms) >= state.get_halt_time()
            || last_records.any(|signed| signed.record.next_authority.is_some());
        if self.blocks.len() > MAX_AUTHORITY_BLOCKS || !may_end {
            return Err(BlockError::Time);
        }
        self.blocks.iter().map(|block| state.commit_authority_block(block)).collect()
    }
}
