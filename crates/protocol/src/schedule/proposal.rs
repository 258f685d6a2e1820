//! Records that the authority is about to sign.
//!
//! A signed record may reach only validators that the next authority process cannot ask. So a quorum
//! stores each record as a [`Proposal`] first, and that process signs the same one.

use jam_std_common::hash_encoded;

use super::{Schedule, ScheduleError};
use crate::{
    NetworkId, ScheduleRecord, Signature, SignedMessage, SigningKey,
    codec::{Decode, Encode},
};

/// A record with a signature of the authority that does not put it in force.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Proposal {
    /// Orders the proposals for one epoch. The highest supersedes the others.
    pub sequence: u64,
    /// The record that follows the end of the schedule.
    pub record: ScheduleRecord,
    signature: Signature,
}

impl Proposal {
    /// Signs a proposal as the authority of network `network_id`.
    pub fn sign(
        network_id: &NetworkId,
        authority: &SigningKey,
        sequence: u64,
        record: ScheduleRecord,
    ) -> Self {
        let signature = authority.sign(&build_message(network_id, sequence, &record));
        Self { sequence, record, signature }
    }

    /// Checks that the authority of `schedule` has proposed the record, and that it starts where
    /// `schedule` ends.
    pub fn verify(&self, schedule: &Schedule) -> Result<(), ScheduleError> {
        let Self { sequence, ref record, signature } = *self;
        let (first_epoch, end_epoch) = (record.first_epoch, schedule.end_epoch());
        if first_epoch > end_epoch {
            return Err(ScheduleError::Gap { first_epoch, end_epoch });
        }
        if first_epoch < end_epoch {
            return Err(ScheduleError::Overlap(first_epoch));
        }
        let message = build_message(&schedule.network.id(), sequence, record);
        let claim = SignedMessage { signer: schedule.get_signer(first_epoch), message, signature };
        if claim.is_valid() { Ok(()) } else { Err(ScheduleError::Signature(first_epoch)) }
    }
}

fn build_message(network_id: &NetworkId, sequence: u64, record: &ScheduleRecord) -> Vec<u8> {
    (b"coreguard_proposal", network_id, sequence, hash_encoded(record)).encode()
}
