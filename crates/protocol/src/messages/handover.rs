//! The statement with which a validator releases an earlier holder of its index.

use std::ops::Range;

use super::ListPosition;
use crate::{
    Network, Public, Signature, SigningKey, Slot, ValIndex,
    codec::{Decode, Encode},
    crypto::SignedMessage,
};

/// Says that its signer durably stores the shard of index `validator` for each of `positions`,
/// unless that report has expired, is never certified, or is undecided and exceeds its group's quota.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[allow(missing_docs)]
pub struct HandoverStatement {
    pub validator: ValIndex,
    /// At most [`MAX_REQUESTED_POSITIONS`](super::MAX_REQUESTED_POSITIONS).
    pub positions: Vec<ListPosition>,
}

/// The answer of an index's current holder to a [`HandoverStatement`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub enum HandoverReply {
    /// The statement is true.
    Signed(Signature),
    /// It lacks one of the shards.
    ShardMissing,
}

/// Identifies a [`Tenure`](crate::Tenure) of one index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[allow(missing_docs)]
pub struct TenureId {
    pub key: Public,
    pub end_slot: Slot,
}

/// What the current holder of an index says about the earlier ones.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct FormerHolders {
    /// Its operator has declared that the holders whose tenures ended by this slot never return.
    pub lost_end: Slot,
    /// Always empty. Release 0.3.0 expects this field.
    pub unverified_slots: Range<Slot>,
    /// The tenures of which it stores every shard.
    pub released: Vec<TenureId>,
}

impl HandoverStatement {
    /// Signs the statement. The shards must already be durable.
    pub fn sign(&self, network: &Network, key: &SigningKey) -> Signature {
        key.sign(&self.get_message(network))
    }

    /// Returns whether `signature` is that of `signer`.
    pub fn is_signed_by(&self, network: &Network, signer: Public, signature: Signature) -> bool {
        SignedMessage { signer, message: self.get_message(network), signature }.is_valid()
    }

    fn get_message(&self, network: &Network) -> Vec<u8> {
        (b"coreguard_handover", network.id(), self).encode()
    }
}
