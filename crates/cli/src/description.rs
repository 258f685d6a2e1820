//! How commands describe a package.

use std::collections::BTreeSet;

use coreguard_client::{Description, FileReceipt, authority::ProgramId};
use coreguard_protocol::{
    ImportSpec, Package, Parameters, Public, RootIdentifier, VerifiedGuarantee, VerifiedReceipt,
    hex::to_hex,
};
use coreguard_refine::BuilderAuthorizer;
use serde_json::{Value, json};

use crate::output::{Report, format_time};

/// The columns of [`format_row`].
pub const TABLE_HEADER: &str = concat!(
    "anchor_slot  export_count  ",
    "package_hash                                                        ",
    "segments_root                                                       ",
    "status      core  authorizer_hash                                                     ",
    "import_count  builder                                                             results"
);

/// Returns one line, with the program and the result of each work item at its end.
pub fn format_row(guarantee: &VerifiedGuarantee, builder: Option<Public>, status: &str) -> String {
    let results = (list_programs(guarantee).into_iter().zip(guarantee.format_results()))
        .map(|(program, result)| format!("{program}:{result}"));
    format!(
        "{:<11}  {:<12}  {}  {}  {status:10}  {:<4}  {}  {:<12}  {:66}  {}",
        guarantee.anchor_slot(),
        guarantee.export_count(),
        to_hex(&guarantee.package_hash()),
        to_hex(&guarantee.segments_root()),
        guarantee.core(),
        to_hex(&guarantee.report().authorizer_hash),
        guarantee.count_imports(),
        builder.as_ref().map_or("-".into(), to_hex),
        Vec::from_iter(results).join(","),
    )
}

fn list_programs(guarantee: &VerifiedGuarantee) -> Vec<String> {
    let digests = guarantee.report().results.iter();
    digests.map(|digest| ProgramId(digest.code_hash).to_string()).collect()
}

impl Report {
    /// Describes a guaranteed package. A report has only the hash of its builder's authorizer and
    /// the number of its imports, so `builder` and `imports` need [`Self::with_package`].
    pub fn from_guarantee(parameters: &Parameters, guarantee: &VerifiedGuarantee) -> Self {
        let (report, expiry_slot) =
            (guarantee.report(), parameters.get_expiry_slot(guarantee.anchor_slot()));
        let outputs = report.results.iter().map(|digest| {
            digest.result.as_ref().ok().map(|output| format!("0x{}", hex::encode(&output[..])))
        });
        let imported_packages = report.sr_lookup.iter().map(
            |(hash, root)| json!({ "package_hash": to_hex(hash), "segments_root": to_hex(root) }),
        );
        Self::default()
            .with_hex("package_hash", &guarantee.package_hash())
            .with_hex("report_hash", &guarantee.report_hash())
            .with_hex("erasure_root", &guarantee.erasure_root())
            .with_hex("segments_root", &guarantee.segments_root())
            .with("export_count", guarantee.export_count())
            .with("core", guarantee.core())
            .with("anchor_slot", guarantee.anchor_slot())
            .with("signers", guarantee.signers().collect::<Vec<_>>())
            .with_hex("authorizer_hash", &report.authorizer_hash)
            .with_builder(None)
            .with("programs", list_programs(guarantee))
            .with("is_successful", guarantee.is_successful())
            .with("results", guarantee.format_results())
            .with("outputs", Value::from_iter(outputs))
            .with("import_count", guarantee.count_imports())
            .with("imported_packages", Value::from_iter(imported_packages))
            .with_imports((guarantee.count_imports() == 0).then(Vec::new))
            .with("retention_end_slot", expiry_slot)
            .with("retention_end_time", format_time(parameters.get_slot_start(expiry_slot)))
    }

    /// Describes a certified package.
    pub fn from_receipt(parameters: &Parameters, receipt: &VerifiedReceipt) -> Self {
        Self::from_guarantee(parameters, receipt.guarantee())
            .with("assurance_count", receipt.certificate().assurances.len())
    }

    /// Describes a file of several parts.
    pub fn from_file_receipt(parameters: &Parameters, receipt: &FileReceipt) -> Self {
        let cores = BTreeSet::from_iter(receipt.parts().iter().map(|part| part.core));
        let expiry_slot = receipt.get_expiry_slot(parameters);
        Self::default()
            .with("file_byte_count", receipt.file_len())
            .with("part_count", receipt.parts().len())
            .with("cores", Value::from_iter(cores))
            .with_builder(receipt.builder())
            .with("retention_end_slot", expiry_slot)
            .with("retention_end_time", format_time(parameters.get_slot_start(expiry_slot)))
    }

    /// Adds `package_hashes` to the JSON. The text keeps only the fields so far.
    pub fn with_part_hashes(self, receipt: &FileReceipt) -> Self {
        let hashes = receipt.parts().iter().map(|part| to_hex(&part.package_hash));
        let text = self.to_string();
        self.with("package_hashes", Value::from_iter(hashes)).with_text(text)
    }

    /// Sets `builder` and `imports`.
    pub fn with_description(self, description: Description) -> Self {
        self.with_builder(description.builder).with_imports(description.imports)
    }

    /// Sets `builder` and `imports`, if `package` is known.
    pub fn with_package(self, package: Option<&Package>) -> Self {
        let Some(package) = package else { return self };
        let authorizer = BuilderAuthorizer::parse(package.contents()).ok();
        self.with_builder(authorizer.map(|authorizer| authorizer.builder))
            .with_imports(Some(package.contents().import_specs().cloned().collect()))
    }

    fn with_builder(self, builder: Option<Public>) -> Self {
        self.with("builder", builder.as_ref().map(to_hex))
    }

    /// Sets one entry for each run of consecutive segments.
    fn with_imports(self, specs: Option<Vec<ImportSpec>>) -> Self {
        let Some(specs) = specs else { return self.with("imports", Value::Null) };
        let runs =
            specs.chunk_by(|left, right| left.root == right.root && left.index + 1 == right.index);
        let imports = runs.map(|run| {
            let (name, hash) = match &run[0].root {
                RootIdentifier::Direct(root) => ("segments_root", to_hex(root)),
                RootIdentifier::Indirect(hash) => ("package_hash", to_hex(hash)),
            };
            json!({ name: hash, "first_index": run[0].index, "count": run.len() })
        });
        self.with("imports", Value::from_iter(imports))
    }
}
