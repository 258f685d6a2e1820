//! Converts the client's results to the dataclasses of `values.py`, whose fields are in this order.

use bytes::Bytes;
use coreguard_client::authority::ProgramId;
use coreguard_protocol::{
    ImportSpec, Package, ProvenSegment, Receipt, ReportGuarantee, RootIdentifier, Signature,
    VerifiedBundle, WorkReport, codec::Encode,
};
use coreguard_refine::BuilderAuthorizer;
use jam_types::{RefineContext, RefineLoad, WorkDigest, WorkItem};
use pyo3::{IntoPyObjectExt, call::PyCallArgs, prelude::*, types::PyTuple};

type Constructor = dyn for<'py> FnOnce(Python<'py>) -> PyResult<Bound<'py, PyAny>> + Send + Sync;

/// A Python object that is created later, by a thread that has the GIL.
pub struct Value(Box<Constructor>);

impl Value {
    pub fn new(value: impl for<'py> IntoPyObject<'py> + Send + Sync + 'static) -> Self {
        Self(Box::new(|py| value.into_bound_py_any(py)))
    }

    /// Returns an instance of the class `name` of `values.py`.
    pub fn from_class(
        name: &'static str,
        arguments: impl for<'py> PyCallArgs<'py> + Send + Sync + 'static,
    ) -> Self {
        Self(Box::new(move |py| py.import("coreguard.values")?.getattr(name)?.call1(arguments)))
    }

    /// Returns a tuple.
    pub fn from_items<T: for<'py> IntoPyObject<'py> + Send + Sync + 'static>(
        items: impl IntoIterator<Item = T>,
    ) -> Self {
        let items = Vec::from_iter(items);
        Self(Box::new(|py| Ok(PyTuple::new(py, items)?.into_any())))
    }
}

impl<'py> IntoPyObject<'py> for Value {
    type Target = PyAny;
    type Output = Bound<'py, PyAny>;
    type Error = PyErr;

    fn into_pyobject(self, py: Python<'py>) -> PyResult<Self::Output> {
        self.0(py)
    }
}

pub fn convert_receipt(receipt: &Receipt) -> Value {
    let assurances = receipt.certificate.assurances.iter();
    let assurances = convert_signatures(assurances.map(|each| (each.validator, each.signature)));
    let certificate = Value::from_class("Certificate", (receipt.certificate.epoch, assurances));
    let guarantee = convert_guarantee(&receipt.guarantee);
    Value::from_class("Receipt", (guarantee, certificate, receipt.to_bytes()))
}

pub fn convert_guarantee(guarantee: &ReportGuarantee) -> Value {
    let signatures = guarantee.signatures.iter().map(|each| (each.val_index, each.signature));
    let (report, signatures) = (convert_report(&guarantee.report), convert_signatures(signatures));
    Value::from_class("Guarantee", (report, guarantee.slot, signatures, guarantee.encode()))
}

fn convert_signatures(signatures: impl Iterator<Item = (u16, Signature)>) -> Value {
    Value::from_items(signatures.map(|(index, signature)| (index, <[u8; 64]>::from(signature))))
}

pub fn convert_report(report: &WorkReport) -> Value {
    let spec = &report.package_spec;
    let fields = (
        spec.hash.0,
        spec.len,
        spec.erasure_root.0,
        spec.erasure_shards,
        spec.exports_root.0,
        spec.exports_count,
        convert_context(&report.context),
        report.core_index,
        report.authorizer_hash.0,
        Value::from_items(report.sr_lookup.iter().map(|(hash, root)| (hash.0, root.0))),
        Value::from_items(report.results.iter().map(convert_digest)),
        report.encode(),
    );
    Value::from_class("Report", fields)
}

fn convert_context(context: &RefineContext) -> Value {
    let prerequisites = Value::from_items(context.prerequisites.iter().map(|hash| hash.0));
    Value::from_class("Context", (context.anchor.0, context.anchor_slot, prerequisites))
}

fn convert_digest(digest: &WorkDigest) -> Value {
    let result = match &digest.result {
        Ok(output) => Value::new(output.to_vec()),
        Err(error) => Value::from_class("WorkError", (error.encode()[0],)),
    };
    let RefineLoad { gas_used, imports, extrinsic_count, extrinsic_size, exports } =
        digest.refine_load;
    let (code_hash, gas) = (digest.code_hash.0, digest.accumulate_gas);
    let fields =
        (code_hash, result, gas, gas_used, imports, extrinsic_count, extrinsic_size, exports);
    Value::from_class("Digest", fields)
}

pub fn convert_header(package: &Package, authorizer: BuilderAuthorizer) -> Value {
    let contents = package.contents();
    let fields = (
        authorizer.core,
        convert_context(&contents.context),
        authorizer.hash().0,
        authorizer.builder.to_bytes(),
        Value::from_items(contents.items.iter().map(convert_item)),
    );
    Value::from_class("PackageHeader", fields)
}

fn convert_item(item: &WorkItem) -> Value {
    let fields = (
        item.service,
        item.code_hash.0,
        ProgramId(item.code_hash).to_string(),
        item.refine_gas_limit,
        item.accumulate_gas_limit,
        item.export_count,
        item.payload.to_vec(),
        Value::from_items(item.import_segments.iter().map(convert_import)),
        Value::from_items(item.extrinsics.iter().map(|spec| (spec.hash.0, spec.len))),
    );
    Value::from_class("WorkItem", fields)
}

fn convert_import(import: &ImportSpec) -> Value {
    let (source, is_by_package) = match import.root {
        RootIdentifier::Direct(root) => (root.0, false),
        RootIdentifier::Indirect(hash) => (hash.0, true),
    };
    Value::from_class("Import", (source, import.index, is_by_package))
}

pub fn convert_segment(segment: &ProvenSegment) -> Value {
    let proof = Value::from_items(segment.proof().iter().copied());
    Value::from_class("Segment", (segment.id().1, segment.data().clone(), proof))
}

pub fn convert_bundle(bundle: &VerifiedBundle, header: Value) -> Value {
    let encoded: &Bytes = bundle.encoded();
    let extrinsics = Value::from_items(bundle.extrinsics().map(|data| encoded.slice_ref(data)));
    let imports = Value::from_items(bundle.list_proven_imports().iter().map(convert_segment));
    Value::from_class("Bundle", (header, extrinsics, imports, encoded.clone()))
}
