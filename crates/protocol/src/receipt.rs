//! Receipts: a guarantee and its certificate, with the records that name their signers.

use std::collections::BTreeMap;

use jam_std_common::hash_raw;

use crate::{
    Assurance, Certificate, CertificateError, ChainView, EpochIndex, GuaranteeError, Hash, Network,
    NetworkId, RecordList, ReportGuarantee, Schedule, ScheduleError, ValIndex, VerifiedGuarantee,
    codec::{self, Decode, DecodeError, Encode},
    hex::to_hex,
};

const MAGIC: &[u8] = b"coreguard-receipt";
const FORMAT_VERSION: u8 = 1;

/// A receipt that has not been verified.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Receipt {
    /// The network that issued it.
    pub network_id: NetworkId,
    /// The report and its guarantors' signatures.
    pub guarantee: ReportGuarantee,
    /// A quorum of assurances.
    pub certificate: Certificate,
    /// The schedule records that name the signers, unless `network.json` does.
    pub records: RecordList,
}

/// Why a receipt is invalid.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum ReceiptError {
    #[error("the file is not a coreguard receipt")]
    Magic,
    #[error("the receipt has format version {0}, but this release reads version {FORMAT_VERSION}")]
    Version(u8),
    #[error("the receipt's checksum does not match: the file is truncated or altered")]
    Checksum,
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error("the receipt is for network {}, not {}", to_hex(.actual), to_hex(.expected))]
    WrongNetwork { expected: NetworkId, actual: NetworkId },
    #[error(
        "only the receipt's own record for epoch {0} names its validators, \
         and a retired authority key could have signed that"
    )]
    UnconfirmedValidators(EpochIndex),
    #[error(transparent)]
    Schedule(#[from] ScheduleError),
    #[error(transparent)]
    Guarantee(#[from] GuaranteeError),
    #[error(transparent)]
    Certificate(#[from] CertificateError),
}

impl Receipt {
    /// Returns the contents of a receipt file.
    ///
    /// The checksum exists because no signature covers the guarantee's slot or the certificate's
    /// epoch, so a damaged byte there could otherwise go unnoticed.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = [MAGIC, &[FORMAT_VERSION], &self.encode()].concat();
        bytes.extend(hash_raw(&bytes));
        bytes
    }

    /// Parses a receipt file.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, ReceiptError> {
        match bytes.strip_prefix(MAGIC) {
            Some([FORMAT_VERSION, ..]) => {}
            Some(&[version, ..]) => return Err(ReceiptError::Version(version)),
            _ => return Err(ReceiptError::Magic),
        }
        let (contents, _) = (bytes.split_last_chunk())
            .filter(|(contents, checksum): &(_, &Hash)| hash_raw(contents) == **checksum)
            .ok_or(ReceiptError::Checksum)?;
        Ok(codec::decode(contents.get(MAGIC.len() + 1..).unwrap_or_default())?)
    }

    /// Verifies the receipt offline, against the validators of `network`'s first record.
    ///
    /// A receipt that needs later validators gives [`ReceiptError::UnconfirmedValidators`]. The
    /// client's `verify_receipt` fetches the records that decide it.
    pub fn verify(self, network: &Network) -> Result<VerifiedReceipt, ReceiptError> {
        self.verify_with_schedule(&Schedule::new(network.clone()))
    }

    /// As [`verify`](Self::verify), against the validators of every record in `known`.
    pub fn verify_with_schedule(
        mut self,
        known: &Schedule,
    ) -> Result<VerifiedReceipt, ReceiptError> {
        let verified = self.clone().verify_unconfirmed(known)?;
        let unconfirmed = (self.records.0)
            .extract_if(.., |signed| !known.has_validators_of(&signed.record))
            .map(|signed| signed.record.first_epoch);
        match unconfirmed.min() {
            // A receipt embeds the next epoch's record even if it needs none of its keys.
            Some(epoch) if self.verify_unconfirmed(known).is_err() => {
                Err(ReceiptError::UnconfirmedValidators(epoch))
            }
            _ => Ok(verified),
        }
    }

    /// Verifies the receipt against the validators that its own records name. Each of those must be
    /// in `known`, or follow the last change of authority in `known`.
    ///
    /// An authority key that was retired after the end of `known` can forge a receipt that passes.
    pub fn verify_unconfirmed(self, known: &Schedule) -> Result<VerifiedReceipt, ReceiptError> {
        let network = known.network();
        if self.network_id != network.id() {
            return Err(ReceiptError::WrongNetwork {
                expected: network.id(),
                actual: self.network_id,
            });
        }
        let schedule = known.merge_excerpt(&self.records)?;
        let guarantee = VerifiedGuarantee::verify(&schedule, self.guarantee)?;
        Ok(VerifiedReceipt::new(&schedule, guarantee, self.certificate)?)
    }
}

/// A guarantee and the assurances of it that have been verified so far.
#[derive(Debug)]
pub struct PartialReceipt {
    guarantee: VerifiedGuarantee,
    assurances: BTreeMap<ValIndex, Assurance>,
}

impl PartialReceipt {
    /// Returns one without assurances.
    pub fn new(guarantee: VerifiedGuarantee) -> Self {
        Self { guarantee, assurances: BTreeMap::new() }
    }

    /// Returns the number of validators with a verified assurance.
    pub fn assurance_count(&self) -> usize {
        self.assurances.len()
    }

    /// Returns whether `validator` has a verified assurance.
    pub fn contains(&self, validator: ValIndex) -> bool {
        self.assurances.contains_key(&validator)
    }

    /// Verifies `batch`, and keeps its valid assurances.
    pub fn add_assurances(&mut self, schedule: &Schedule, batch: &[Assurance]) {
        let epoch = schedule.parameters().get_epoch_index(self.guarantee.slot());
        let validity = Assurance::verify_all(schedule, &self.guarantee, epoch, batch);
        let valid = batch.iter().zip(validity).filter(|&(_, is_valid)| is_valid);
        self.assurances.extend(valid.map(|(assurance, _)| (assurance.validator, *assurance)));
    }

    /// Returns the receipt, once a quorum has assured.
    pub fn to_receipt(&self, schedule: &Schedule) -> Option<VerifiedReceipt> {
        let epoch = schedule.parameters().get_epoch_index(self.guarantee.slot());
        let certificate =
            Certificate { epoch, assurances: self.assurances.values().copied().collect() };
        certificate.check_structure(schedule, &self.guarantee).ok()?;
        Some(VerifiedReceipt::from_verified(schedule, self.guarantee.clone(), certificate))
    }
}

/// Proof that a package is guaranteed and can be rebuilt until its retention ends.
#[derive(Clone, Debug)]
pub struct VerifiedReceipt {
    guarantee: VerifiedGuarantee,
    certificate: Certificate,
    records: RecordList,
}

impl VerifiedReceipt {
    /// Verifies `certificate` and takes from `schedule` the records that an offline verifier needs.
    pub fn new(
        schedule: &Schedule,
        guarantee: VerifiedGuarantee,
        certificate: Certificate,
    ) -> Result<Self, CertificateError> {
        certificate.verify(schedule, &guarantee)?;
        Ok(Self::from_verified(schedule, guarantee, certificate))
    }

    fn from_verified(
        schedule: &Schedule,
        guarantee: VerifiedGuarantee,
        certificate: Certificate,
    ) -> Self {
        let records = schedule.get_excerpt(&[
            schedule.parameters().get_epoch_index(guarantee.slot()),
            certificate.epoch,
            certificate.epoch.saturating_add(1),
        ]);
        Self { guarantee, certificate, records }
    }

    /// Returns the guarantee.
    pub fn guarantee(&self) -> &VerifiedGuarantee {
        &self.guarantee
    }

    /// Returns the certificate.
    pub fn certificate(&self) -> &Certificate {
        &self.certificate
    }

    /// Returns the form that is stored and sent.
    pub fn to_receipt(&self) -> Receipt {
        Receipt {
            network_id: self.guarantee.report().context.anchor.0,
            guarantee: self.guarantee.guarantee().clone(),
            certificate: self.certificate.clone(),
            records: self.records.clone(),
        }
    }
}
