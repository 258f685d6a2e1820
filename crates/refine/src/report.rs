//! The Gray Paper's work-report computation: refine each item, then erasure-code and commit.

use bytes::Bytes;
use coreguard_coding::{Code, EncodedPackage, Exports};
use coreguard_protocol::{Package, Reason, SEGMENT_LEN, VerifiedBundle, WorkReport};
use jam_std_common::{WorkPackageSpec, hash_raw};
use jam_types::{RefineLoad, WorkDigest, WorkItem};

use crate::{
    BuilderAuthorizer, ItemInput, ItemOutput, Pvm, PvmConfig, RefineControl, RefineFailure,
    Refiner, WorkError, is_pvm_item,
};

/// Why no report was computed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum ReportError {
    #[error(transparent)]
    Authorization(#[from] Reason),
    #[error(transparent)]
    Refine(#[from] RefineFailure),
}

/// A bundle whose items have run, before erasure coding.
pub struct RefinedBundle {
    bundle: VerifiedBundle,
    authorizer: BuilderAuthorizer,
    digests: Vec<WorkDigest>,
    exports: Bytes,
}

/// A report, and the data that it commits to.
#[allow(missing_docs)]
pub struct ComputedReport {
    pub report: WorkReport,
    pub exports: Exports,
    pub shards: EncodedPackage,
}

/// Computes the report of `bundle`: [`refine_bundle`], then [`RefinedBundle::encode`].
pub fn compute_report(
    refiner: &dyn Refiner,
    code: Code,
    bundle: &VerifiedBundle,
) -> Result<ComputedReport, ReportError> {
    Ok(refine_bundle(refiner, bundle, &RefineControl::default())?.encode(code))
}

/// Checks the authorization token and runs every work item of `bundle` under `control`.
pub fn refine_bundle(
    refiner: &dyn Refiner,
    bundle: &VerifiedBundle,
    control: &RefineControl,
) -> Result<RefinedBundle, ReportError> {
    let mut pvm = Pvm::new(bundle, control, PvmConfig::default());
    let inputs = ItemInput::split_bundle(bundle.package(), bundle.encoded(), control);
    let outputs = inputs.iter().enumerate().map(|(index, input)| {
        control.checkpoint()?;
        let output = if is_pvm_item(input.item) {
            pvm.refine_item(index)?
        } else {
            refiner.refine(input)?
        };
        // A refiner may have turned the error of a checkpoint into an output.
        control.checkpoint()?;
        Ok(output)
    });
    RefinedBundle::from_outputs(bundle, outputs)
}

/// Returns the item's digest and exports. A failed item exports zeros, as the Gray Paper requires.
fn summarize_item(
    item: &WorkItem,
    output: ItemOutput,
    output_capacity: &mut usize,
) -> (WorkDigest, Vec<u8>) {
    let exports_len = usize::from(item.export_count) * SEGMENT_LEN;
    let result = match output.result {
        Ok(bytes) if bytes.len() > *output_capacity => Err(WorkError::OutputOversize),
        Ok(_) if output.exports.len() != exports_len => Err(WorkError::BadExports),
        result => result,
    };
    *output_capacity -= result.as_ref().map_or(0, Vec::len);
    let exports = if result.is_ok() { output.exports } else { vec![0; exports_len] };
    let digest = WorkDigest {
        service: item.service,
        code_hash: item.code_hash,
        payload_hash: hash_raw(&item.payload).into(),
        accumulate_gas: item.accumulate_gas_limit,
        result: result.map(Into::into),
        refine_load: RefineLoad {
            gas_used: output.gas_used,
            imports: item.import_segments.len() as u16,
            extrinsic_count: item.extrinsics.len() as u16,
            extrinsic_size: item.extrinsic_size(),
            exports: item.export_count,
        },
    };
    (digest, exports)
}

impl RefinedBundle {
    /// Checks the authorization token of `bundle`, and then takes one of `outputs` for each work item.
    pub fn from_outputs(
        bundle: &VerifiedBundle,
        mut outputs: impl Iterator<Item = Result<ItemOutput, RefineFailure>>,
    ) -> Result<Self, ReportError> {
        let package = bundle.package().contents();
        let authorizer = BuilderAuthorizer::parse(package)?;
        authorizer.verify_token(package)?;

        let mut output_capacity = jam_types::max_report_elective_data() as usize;
        let (mut digests, mut exports) = (Vec::new(), Vec::new());
        for (index, item) in package.items.iter().enumerate() {
            let output = (outputs.next())
                .ok_or_else(|| RefineFailure(format!("outputs lacks work item {index}")))??;
            let (digest, item_exports) = summarize_item(item, output, &mut output_capacity);
            digests.push(digest);
            // Moving the first item's exports saves a 12 MB copy in the usual case of one item.
            if exports.is_empty() { exports = item_exports } else { exports.extend(item_exports) }
        }
        Ok(Self { bundle: bundle.clone(), authorizer, digests, exports: exports.into() })
    }

    /// Erasure-codes the bundle and its exports with `code`, and builds the report.
    pub fn encode(self, code: Code) -> ComputedReport {
        let exports = self.hash_exports();
        let shards = EncodedPackage::encode(code, self.bundle.encoded(), &exports);
        self.build_report(exports, shards)
    }

    /// Builds the segments tree over the exports, without copying them.
    pub fn hash_exports(&self) -> Exports {
        Exports::new(self.exports.clone())
            .expect("the exports are whole segments, within the limit")
    }

    /// Builds the report. `exports` must come from [`Self::hash_exports`], and `shards` must encode
    /// them with this bundle.
    pub fn build_report(self, exports: Exports, shards: EncodedPackage) -> ComputedReport {
        let (package, encoded_bundle) = (self.bundle.package(), self.bundle.encoded());
        let report = WorkReport {
            package_spec: WorkPackageSpec {
                hash: package.hash(),
                len: encoded_bundle.len() as u32,
                erasure_root: shards.erasure_root().into(),
                erasure_shards: shards.code().shard_count() as u16,
                exports_root: exports.root().into(),
                exports_count: package.export_count() as u16,
            },
            context: package.contents().context.clone(),
            core_index: self.authorizer.core,
            authorizer_hash: self.authorizer.hash(),
            auth_gas_used: 0,
            auth_output: Default::default(),
            sr_lookup: self.bundle.mappings().clone(),
            results: self.digests.try_into().expect("there is one digest per work item"),
        };
        ComputedReport { report, exports, shards }
    }
}

/// Returns whether `report` has the fields that `package` determines without refine.
pub fn is_report_of(package: &Package, report: &WorkReport) -> bool {
    let (contents, spec) = (package.contents(), &report.package_spec);
    let is_authorized = BuilderAuthorizer::parse(contents).is_ok_and(|authorizer| {
        (authorizer.core, authorizer.hash()) == (report.core_index, report.authorizer_hash)
    });
    is_authorized
        && spec.hash == package.hash()
        && usize::from(spec.exports_count) == package.export_count()
        && report.context == contents.context
}
