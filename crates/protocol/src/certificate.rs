//! Assurances, and the availability certificate that a quorum of them makes.

use jam_std_common::hash_raw_concat;

use crate::{
    BatchPath, ChainView, EpochIndex, Hash, Network, Signature, SignedMessage, SigningKey,
    ValIndex, VerifiedGuarantee,
    assurance_batch::MAX_LEAF_COUNT,
    codec::{Decode, Encode},
    verify_signatures,
};

/// A validator's statement that its shard of one report is on its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Assurance {
    /// The index whose shard is held.
    pub validator: ValIndex,
    /// Covers the network ID and the root of a batch.
    pub signature: Signature,
    /// Leads from the report hash and the shard index to that root.
    pub path: BatchPath,
}

impl Assurance {
    /// Signs as the holder of index `validator`. The shard must already be durable.
    pub fn sign(
        network: &Network,
        guarantee: &VerifiedGuarantee,
        validator: ValIndex,
        key: &SigningKey,
    ) -> Self {
        Self::sign_all(network, &[(guarantee, validator)], key)[0]
    }

    /// Returns one assurance per guarantee and index, with one signature per `MAX_LEAF_COUNT`.
    pub fn sign_all(
        network: &Network,
        shards: &[(&VerifiedGuarantee, ValIndex)],
        key: &SigningKey,
    ) -> Vec<Self> {
        (shards.chunks(MAX_LEAF_COUNT))
            .flat_map(|batch| {
                let leaves =
                    batch.iter().map(|&(guarantee, index)| hash_leaf(network, guarantee, index));
                let (root, paths) = BatchPath::build_all(leaves.collect());
                let signature = key.sign(&get_message(network, root, &paths[0]));
                (batch.iter().zip(paths)).map(move |(&(_, validator), path)| Self {
                    validator,
                    signature,
                    path,
                })
            })
            .collect()
    }

    /// Returns whether each assurance is signed by its index's holder in `epoch` or the next one.
    pub fn verify_all(
        chain: &dyn ChainView,
        guarantee: &VerifiedGuarantee,
        epoch: EpochIndex,
        assurances: &[Self],
    ) -> Vec<bool> {
        let mut validity = vec![false; assurances.len()];
        let epochs = [epoch, epoch.saturating_add(1)].map(|index| chain.get_epoch(index));
        for epoch in epochs.into_iter().flatten() {
            let (mut positions, mut claims) = (Vec::new(), Vec::new());
            for (position, &Self { validator, signature, ref path }) in
                assurances.iter().enumerate()
            {
                let holder = epoch.roster().validators.get(usize::from(validator));
                let Some(holder) = holder.filter(|_| !validity[position]) else { continue };
                let root = path.compute_root(hash_leaf(chain.network(), guarantee, validator));
                let message = get_message(chain.network(), root, path);
                let claim = SignedMessage { signer: holder.ed25519, message, signature };
                if chain.root_cache().is_some_and(|cache| cache.contains(&claim)) {
                    validity[position] = true;
                } else {
                    positions.push(position);
                    claims.push(claim);
                }
            }
            for ((position, is_valid), claim) in
                positions.into_iter().zip(verify_signatures(&claims)).zip(&claims)
            {
                validity[position] = is_valid;
                if is_valid && let Some(cache) = chain.root_cache() {
                    cache.insert(claim);
                }
            }
        }
        validity
    }
}

fn hash_leaf(network: &Network, guarantee: &VerifiedGuarantee, validator: ValIndex) -> Hash {
    let shard_index = network.parameters().get_shard_index(guarantee.core(), validator);
    hash_raw_concat([b"leaf".as_slice(), &guarantee.report_hash().0, &shard_index.to_le_bytes()])
}

fn get_message(network: &Network, root: Hash, path: &BatchPath) -> Vec<u8> {
    (b"coreguard_assurances", network.id(), root, path.leaf_count()).encode()
}

/// Proof that a quorum of validators holds the shards of one report.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Certificate {
    /// The signers hold their indices in this epoch or the next. It is the guarantee's epoch,
    /// unless the certificate was collected later.
    pub epoch: EpochIndex,
    /// At least a quorum, in ascending order of validator index.
    pub assurances: Vec<Assurance>,
}

/// Why a certificate is invalid.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum CertificateError {
    #[error("the certificate has {actual} assurances, but the quorum is {quorum}")]
    BelowQuorum { quorum: usize, actual: usize },
    #[error("validator {0} is repeated or out of order in the certificate")]
    RepeatedSigner(ValIndex),
    #[error("the certificate's epoch {0} is before the guarantee or after the end of retention")]
    EpochOutOfRange(EpochIndex),
    #[error("no schedule record covers epoch {0}")]
    UnknownEpoch(EpochIndex),
    #[error("the assurance of validator {0} is invalid")]
    Signature(ValIndex),
}

impl Certificate {
    /// Checks that this certifies `guarantee`.
    pub fn verify(
        &self,
        chain: &dyn ChainView,
        guarantee: &VerifiedGuarantee,
    ) -> Result<(), CertificateError> {
        let (parameters, assurances) = (chain.parameters(), &self.assurances);
        let (quorum, actual) = (parameters.quorum(), assurances.len());
        if actual < quorum {
            return Err(CertificateError::BelowQuorum { quorum, actual });
        }
        if let Some(pair) =
            assurances.windows(2).find(|pair| pair[0].validator >= pair[1].validator)
        {
            return Err(CertificateError::RepeatedSigner(pair[1].validator));
        }
        if self.epoch < parameters.get_epoch_index(guarantee.slot())
            || guarantee.is_expired(parameters, parameters.get_epoch_start(self.epoch))
        {
            return Err(CertificateError::EpochOutOfRange(self.epoch));
        }
        chain.get_epoch(self.epoch).ok_or(CertificateError::UnknownEpoch(self.epoch))?;
        let validity = Assurance::verify_all(chain, guarantee, self.epoch, assurances);
        match validity.iter().position(|is_valid| !is_valid) {
            Some(position) => Err(CertificateError::Signature(assurances[position].validator)),
            None => Ok(()),
        }
    }
}
