//! Assurances, and the availability certificate that a quorum of them makes.

use crate::{
    ChainView, CoreIndex, EpochIndex, Network, Public, Signature, SignedMessage, SigningKey,
    ValIndex, VerifiedGuarantee, WorkReportHash,
    codec::{Decode, Encode},
    verify_signatures,
};

/// A validator's statement that its shard of one report is on its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Assurance {
    /// The index whose shard is held.
    pub validator: ValIndex,
    /// Covers the network ID, the report hash and the shard index.
    pub signature: Signature,
}

impl Assurance {
    /// Signs as the holder of index `validator`. The shard must already be durable.
    pub fn sign(
        network: &Network,
        guarantee: &VerifiedGuarantee,
        validator: ValIndex,
        key: &SigningKey,
    ) -> Self {
        let message = get_message(network, guarantee.core(), guarantee.report_hash(), validator);
        Self { validator, signature: key.sign(&message) }
    }

    /// As [`Self::sign`] for each core, report hash and index of `shards`.
    pub fn sign_all(
        network: &Network,
        shards: &[(CoreIndex, WorkReportHash, ValIndex)],
        key: &SigningKey,
    ) -> Vec<Self> {
        let sign = |&(core, report_hash, validator)| {
            let message = get_message(network, core, report_hash, validator);
            Self { validator, signature: key.sign(&message) }
        };
        shards.iter().map(sign).collect()
    }

    /// Returns whether `signer` signed this for the report `report_hash` of `core`.
    pub fn is_signed_by(
        &self,
        network: &Network,
        core: CoreIndex,
        report_hash: WorkReportHash,
        signer: Public,
    ) -> bool {
        let message = get_message(network, core, report_hash, self.validator);
        SignedMessage { signer, message, signature: self.signature }.is_valid()
    }

    /// Returns whether each assurance is signed by its index's holder in `epoch` or the next one.
    pub fn verify_all(
        chain: &dyn ChainView,
        guarantee: &VerifiedGuarantee,
        epoch: EpochIndex,
        assurances: &[Self],
    ) -> Vec<bool> {
        let (core, report_hash) = (guarantee.core(), guarantee.report_hash());
        let mut validity = vec![false; assurances.len()];
        let epochs = [epoch, epoch.saturating_add(1)].map(|index| chain.get_epoch(index));
        for epoch in epochs.into_iter().flatten() {
            let (positions, claims): (Vec<usize>, Vec<SignedMessage>) =
                (assurances.iter().enumerate())
                    .filter(|&(position, _)| !validity[position])
                    .filter_map(|(position, &Self { validator, signature })| {
                        let signer = epoch.roster().validators.get(usize::from(validator))?.ed25519;
                        let message = get_message(chain.network(), core, report_hash, validator);
                        Some((position, SignedMessage { signer, message, signature }))
                    })
                    .unzip();
            for (position, is_valid) in positions.into_iter().zip(verify_signatures(&claims)) {
                validity[position] = is_valid;
            }
        }
        validity
    }
}

fn get_message(
    network: &Network,
    core: CoreIndex,
    report_hash: WorkReportHash,
    validator: ValIndex,
) -> Vec<u8> {
    let shard_index = network.parameters().get_shard_index(core, validator);
    (b"coreguard_assurance", network.id(), report_hash, shard_index).encode()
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
        self.check_structure(chain, guarantee)?;
        let validity = Assurance::verify_all(chain, guarantee, self.epoch, &self.assurances);
        match validity.iter().position(|is_valid| !is_valid) {
            Some(position) => Err(CertificateError::Signature(self.assurances[position].validator)),
            None => Ok(()),
        }
    }

    /// Makes all checks of [`Self::verify`] except those of the signatures.
    pub(crate) fn check_structure(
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
        Ok(())
    }
}
