//! Guarantees: a work report with the signatures of two or three of its core's guarantors.

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use coreguard_coding::{Commitment, hash_many};
use jam_std_common::{GUARANTEE_MIN_SIGNATURES, ed25519::Message, max_bundle_size};
use jam_types::RefineLoad;

use crate::{
    ChainView, CoreIndex, EpochIndex, ErasureRoot, Parameters, Reason, Refusal, ReportGuarantee,
    SegmentTreeRoot, SignedMessage, Slot, ValIndex, WorkPackageHash, WorkReport, WorkReportHash,
    codec::{self, DecodeError, Encode},
    verify_signatures,
};

/// Why a guarantee is invalid.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum GuaranteeError {
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error("the report is anchored to another network")]
    WrongNetwork,
    #[error("a count, size or gas value of the report is out of range or contradicts its digests")]
    Limits,
    #[error("slot {slot} is outside the signing window that starts at slot {anchor_slot}")]
    OutsideWindow { slot: Slot, anchor_slot: Slot },
    #[error("no schedule record covers epoch {0}")]
    UnknownEpoch(EpochIndex),
    #[error("a guarantee needs two or three distinct signers in ascending order")]
    Signers,
    #[error("validator {validator} is not a guarantor of core {core} in slot {slot}")]
    NotAssigned { validator: ValIndex, core: CoreIndex, slot: Slot },
    #[error("a guarantor's signature is invalid")]
    Signature,
}

impl From<GuaranteeError> for Refusal {
    fn from(error: GuaranteeError) -> Self {
        match error {
            GuaranteeError::UnknownEpoch(_) => Reason::UnknownEpoch.into(),
            _ => Reason::BadGuarantee.into(),
        }
    }
}

/// Returns the bytes that a guarantor signs.
pub fn get_guarantee_message(report_hash: WorkReportHash) -> Vec<u8> {
    Message::Guarantee(report_hash).using_encoded(<[u8]>::to_vec)
}

/// Returns whether `report` and the data that it commits to are within the Gray Paper's limits.
pub fn is_within_limits(report: &WorkReport) -> bool {
    // The library derives it from the lengths of all of a package's types.
    static MAX_BUNDLE_LEN: LazyLock<usize> = LazyLock::new(max_bundle_size);
    let spec = &report.package_spec;
    let sum_loads = |get_value: fn(&RefineLoad) -> u32| {
        let values = report.results.iter().map(|digest| get_value(&digest.refine_load));
        values.fold(0, u32::saturating_add)
    };
    // `gas_used` is not bounded here: it is whatever a `Refiner` returned.
    !report.results.is_empty()
        && report.gas() <= jam_types::max_accumulate_gas()
        && report.auth_gas_used <= jam_types::max_is_authorized_gas()
        && sum_loads(|load| load.imports.into()) <= jam_types::max_imports()
        && sum_loads(|load| load.extrinsic_count.into()) <= jam_types::max_extrinsics()
        && sum_loads(|load| load.extrinsic_size) <= jam_types::max_input()
        && sum_loads(|load| load.exports.into()) == u32::from(spec.exports_count)
        && u32::from(spec.exports_count) <= jam_types::max_exports()
        && (1..=*MAX_BUNDLE_LEN).contains(&(spec.len as usize))
        && report.dep_count() <= jam_types::max_dependencies()
        && report.check_size()
}

/// A guarantee whose signers were current and whose signatures are valid. Cloning is cheap.
#[derive(Clone, Debug)]
pub struct VerifiedGuarantee {
    encoded: Arc<EncodedGuarantee>,
    report_hash: WorkReportHash,
}

/// Each assurer hashes, measures and stores the encoding, so it is made only once.
#[derive(Debug)]
struct EncodedGuarantee {
    guarantee: ReportGuarantee,
    bytes: Bytes,
    /// The report is the start of `bytes`.
    report_len: usize,
}

impl EncodedGuarantee {
    fn new(guarantee: ReportGuarantee) -> Self {
        /// Holds the guarantee of one work item with a short output.
        const INITIAL_CAPACITY: usize = 640;
        let ReportGuarantee { report, slot, signatures } = &guarantee;
        let mut bytes = Vec::with_capacity(INITIAL_CAPACITY);
        report.encode_to(&mut bytes);
        let report_len = bytes.len();
        (slot, signatures).encode_to(&mut bytes);
        Self { guarantee, bytes: bytes.into(), report_len }
    }
}

impl VerifiedGuarantee {
    /// Verifies `guarantee`.
    pub fn verify(
        chain: &dyn ChainView,
        guarantee: ReportGuarantee,
    ) -> Result<Self, GuaranteeError> {
        Self::verify_all(chain, [guarantee]).pop().expect("there is one result per guarantee")
    }

    /// Verifies each of `guarantees`, with all signatures in one batch.
    pub fn verify_all(
        chain: &dyn ChainView,
        guarantees: impl IntoIterator<Item = ReportGuarantee>,
    ) -> Vec<Result<Self, GuaranteeError>> {
        let mut claims = Vec::new();
        let candidates: Vec<Result<_, GuaranteeError>> = Self::assume_all_verified(guarantees)
            .map(|candidate| {
                let start = claims.len();
                claims.extend(candidate.get_claims(chain)?);
                Ok((candidate, start..claims.len()))
            })
            .collect();
        let validity = verify_signatures(&claims);
        (candidates.into_iter())
            .map(|result| match result? {
                (_, range) if validity[range.clone()].contains(&false) => {
                    Err(GuaranteeError::Signature)
                }
                (candidate, _) => Ok(candidate),
            })
            .collect()
    }

    /// Decodes a guarantee that was verified before it was written to checksummed local storage.
    pub fn decode_trusted(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut guarantees = Self::assume_all_verified([codec::decode(bytes)?]);
        Ok(guarantees.next().expect("there is one result per guarantee"))
    }

    /// The reports share the SIMD lanes of the hash function.
    fn assume_all_verified(
        guarantees: impl IntoIterator<Item = ReportGuarantee>,
    ) -> impl Iterator<Item = Self> {
        let all = Vec::from_iter(guarantees.into_iter().map(EncodedGuarantee::new).map(Arc::new));
        let reports = all.iter().map(|encoded| &encoded.bytes[..encoded.report_len]);
        let hashes = hash_many(&Vec::from_iter(reports));
        (all.into_iter().zip(hashes))
            .map(|(encoded, hash)| Self { encoded, report_hash: hash.into() })
    }

    /// Checks everything except the signatures, and returns those.
    fn get_claims(&self, chain: &dyn ChainView) -> Result<Vec<SignedMessage>, GuaranteeError> {
        let ReportGuarantee { report, slot, signatures } = self.guarantee();
        let (parameters, spec, slot) = (chain.parameters(), &report.package_spec, *slot);
        let (core, anchor_slot) = (self.core(), self.anchor_slot());
        if report.context.anchor.0 != chain.network().id() {
            return Err(GuaranteeError::WrongNetwork);
        }
        if spec.erasure_shards != parameters.validator_count || !is_within_limits(report) {
            return Err(GuaranteeError::Limits);
        }
        // JAM does not sign the slot, so only the window ties it to the report.
        if !parameters.get_signing_window(anchor_slot).contains(&slot) {
            return Err(GuaranteeError::OutsideWindow { slot, anchor_slot });
        }
        if signatures.len() < GUARANTEE_MIN_SIGNATURES
            || !signatures.is_sorted_by(|left, right| left.val_index < right.val_index)
        {
            return Err(GuaranteeError::Signers);
        }
        let epoch_index = parameters.get_epoch_index(slot);
        let epoch =
            chain.get_epoch(epoch_index).ok_or(GuaranteeError::UnknownEpoch(epoch_index))?;
        let group = epoch.get_guarantors(core, slot);
        (signatures.iter())
            .map(|entry| {
                let validator = entry.val_index;
                if !group.is_some_and(|group| group.contains(&validator)) {
                    return Err(GuaranteeError::NotAssigned { validator, core, slot });
                }
                Ok(SignedMessage {
                    signer: epoch.get_validator(validator).ed25519,
                    message: get_guarantee_message(self.report_hash),
                    signature: entry.signature,
                })
            })
            .collect()
    }

    /// Returns the guarantee as JAM defines it.
    pub fn guarantee(&self) -> &ReportGuarantee {
        &self.encoded.guarantee
    }

    /// Returns the report.
    pub fn report(&self) -> &WorkReport {
        &self.guarantee().report
    }

    /// Returns the guarantee's wire encoding.
    pub fn encode(&self) -> Bytes {
        self.encoded.bytes.clone()
    }

    /// Returns the length of the report's encoding.
    pub(crate) fn get_report_len(&self) -> usize {
        self.encoded.report_len
    }

    /// Returns the hash that the guarantors signed.
    pub fn report_hash(&self) -> WorkReportHash {
        self.report_hash
    }

    /// Returns the package's hash.
    pub fn package_hash(&self) -> WorkPackageHash {
        self.report().package_spec.hash
    }

    /// Returns the root that commits to every shard.
    pub fn erasure_root(&self) -> ErasureRoot {
        self.report().package_spec.erasure_root
    }

    /// Returns the root that commits to the exported segments.
    pub fn segments_root(&self) -> SegmentTreeRoot {
        self.report().package_spec.exports_root
    }

    /// Returns the number of exported segments.
    pub fn export_count(&self) -> u16 {
        self.report().package_spec.exports_count
    }

    /// Returns the number of imported segments.
    pub fn count_imports(&self) -> u16 {
        self.report().results.iter().map(|digest| digest.refine_load.imports).sum()
    }

    /// Returns whether every work item's program succeeded. A failed item exports zeros.
    pub fn is_successful(&self) -> bool {
        self.report().results.iter().all(|digest| digest.result.is_ok())
    }

    /// Returns, for each work item, `Ok` or the name of its error, such as `OutOfGas`.
    pub fn format_results(&self) -> Vec<String> {
        let results = self.report().results.iter().map(|digest| match &digest.result {
            Ok(_) => "Ok".into(),
            Err(error) => format!("{error:?}"),
        });
        results.collect()
    }

    /// Returns the package's core.
    pub fn core(&self) -> CoreIndex {
        self.report().core_index
    }

    /// Returns a slot in which the signers were the core's guarantors.
    pub fn slot(&self) -> Slot {
        self.guarantee().slot
    }

    /// Returns the slot from which the signing window and retention are counted.
    pub fn anchor_slot(&self) -> Slot {
        self.report().context.anchor_slot
    }

    /// Iterates over the signers' validator indices.
    pub fn signers(&self) -> impl Iterator<Item = ValIndex> {
        self.guarantee().signatures.iter().map(|entry| entry.val_index)
    }

    /// Returns whether retention has ended by `slot`.
    pub fn is_expired(&self, parameters: &Parameters, slot: Slot) -> bool {
        slot >= parameters.get_expiry_slot(self.anchor_slot())
    }

    /// Returns what each shard is verified against.
    pub fn get_commitment(&self, parameters: &Parameters) -> Commitment {
        get_commitment(parameters, self.report())
    }
}

/// Returns what `report` states about its shards.
pub fn get_commitment(parameters: &Parameters, report: &WorkReport) -> Commitment {
    let spec = &report.package_spec;
    Commitment {
        code: parameters.code(),
        erasure_root: spec.erasure_root.0,
        bundle_len: spec.len as usize,
        export_count: spec.exports_count.into(),
    }
}
