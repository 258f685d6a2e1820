//! Builds packages, and takes them and their outcomes back from Python.

use bytes::Bytes;
use coreguard_client::{JournalEntry, PackageBuilder, SignedPackage, SubmitError, Work};
use coreguard_protocol::{
    ChainView, CoreIndex, Hash, Package, ProvenSegment, RootIdentifier, SEGMENT_LEN, SigningKey,
    Slot, UnverifiedSegment, codec,
};
use coreguard_refine::{ItemOutput, Program};
use pyo3::{exceptions::PyValueError, prelude::*};

use crate::{
    errors::{Exception, Result},
    network::Network,
    values::Value,
};

/// A journal has only package hashes, so it resumes only if `data` is split as in the release that
/// wrote it. Python's has always been this, which differs from [`PackageBuilder::publish`].
const EXTRINSIC_LEN: usize = 98_496;

/// The `data`, `program` and `imports` of `build_package`.
#[derive(FromPyObject)]
pub struct WorkArgument(Bytes, Option<ProgramArgument>, Vec<(Hash, i64, bool)>);

#[derive(FromPyObject)]
struct ProgramArgument {
    blob: Bytes,
    export_count: usize,
    payload: Bytes,
    refine_gas: u64,
}

impl WorkArgument {
    /// It blocks while it hashes the data.
    pub fn build_work(self) -> Result<Work> {
        self.build_block(&[])
    }

    /// As [`Self::build_work`], for a block whose first imports are `parent_indices` of its parent.
    pub fn build_block(self, parent_indices: &[i64]) -> Result<Work> {
        let Self(data, program, imports) = self;
        let mut builder = match program {
            Some(ProgramArgument { blob, export_count, payload, refine_gas }) => {
                let builder = PackageBuilder::pvm(blob).extrinsic(data).payload(&payload);
                builder.export_count(export_count).refine_gas_limit(refine_gas)
            }
            None if data.len() > PackageBuilder::max_file_len() => {
                let (len, max_len) = (data.len(), PackageBuilder::max_file_len());
                let message = format!("data has {len} bytes, the maximum is {max_len}");
                return Err(Exception::from_invalid_argument(message));
            }
            None => {
                let builder = PackageBuilder::new(Program::Publish.code_hash());
                let parts = data.chunks(EXTRINSIC_LEN).map(|part| data.slice_ref(part));
                let builder = parts.fold(builder, PackageBuilder::extrinsic);
                builder.export_count(data.len().div_ceil(SEGMENT_LEN))
            }
        };
        for &index in parent_indices {
            builder = builder.import_parent(check_segment_index(index)?);
        }
        for (source, index, is_by_package) in imports {
            let root = match is_by_package {
                true => RootIdentifier::Indirect(source.into()),
                false => RootIdentifier::Direct(source.into()),
            };
            builder = builder.import(root, check_segment_index(index)?);
        }
        builder.build().map_err(Exception::from_invalid_argument)
    }
}

pub fn check_segment_index(index: i64) -> Result<u16> {
    index.try_into().map_err(|_| {
        let max_index = jam_types::max_exports() - 1;
        Exception::from_invalid_argument(format!(
            "segment_index is {index}, expected 0 to {max_index}"
        ))
    })
}

/// Returns the encoding of the signed package, and its extrinsic data if that is transposed.
/// `package_hash` selects the layout of a package that was already issued.
#[pyfunction]
pub fn build_package(
    py: Python<'_>,
    network: &Network,
    secret_key: [u8; 32],
    core: i64,
    work: WorkArgument,
    anchor_slot: Option<Slot>,
    package_hash: Option<Hash>,
) -> Result<(Bytes, Option<Bytes>)> {
    let (core, key) = (network.check_core(core)?, SigningKey::new(secret_key));
    let anchor_slot = anchor_slot.unwrap_or_else(|| network.parameters().get_current_slot());
    py.detach(|| {
        let (work, schedule) = (work.build_work()?, &network.0);
        let issued = package_hash.and_then(|hash| {
            let entry = JournalEntry { core, anchor_slot, package_hash: hash.into() };
            work.restore_package(schedule.network(), entry, &key)
        });
        let SignedPackage { encoded, extrinsics, .. } = issued.unwrap_or_else(|| {
            work.select_layout(schedule, anchor_slot).sign(
                schedule.network(),
                core,
                anchor_slot,
                &key,
            )
        });
        let code_hash =
            Package::decode(&encoded).map(|package| package.contents().items[0].code_hash);
        let is_transposed =
            code_hash.is_ok_and(|hash| hash == Program::PublishTransposed.code_hash());
        Ok((encoded, is_transposed.then(|| extrinsics.concat().into())))
    })
}

/// A `Package` of `values.py`.
#[derive(FromPyObject)]
pub struct PackageArgument {
    core: CoreIndex,
    encoding: Bytes,
    extrinsic_data: Bytes,
}

impl PackageArgument {
    pub fn decode(self) -> Result<(SignedPackage, Package)> {
        let package =
            Package::decode(&self.encoding).map_err(|error| SubmitError::Rejected(error.into()))?;
        Ok((SignedPackage::new(self.core, &package, vec![self.extrinsic_data]), package))
    }
}

/// Returns each extrinsic of `package`.
#[pyfunction]
pub fn split_extrinsics(package: PackageArgument) -> PyResult<Vec<Bytes>> {
    let PackageArgument { encoding, mut extrinsic_data, .. } = package;
    let package = Package::decode(&encoding)
        .map_err(|error| PyValueError::new_err(format!("encoding is no package: {error}")))?;
    let (actual_len, expected_len) = (extrinsic_data.len(), package.extrinsics_len());
    if actual_len != expected_len {
        let message = format!("extrinsic_data has {actual_len} bytes, expected {expected_len}");
        return Err(PyValueError::new_err(message));
    }
    Ok(package.extrinsic_specs().map(|spec| extrinsic_data.split_to(spec.len as usize)).collect())
}

/// A `Refinement` of `values.py`.
#[derive(FromPyObject)]
pub struct RefinementArgument {
    result: ResultArgument,
    gas_used: u64,
    exports: Vec<Bytes>,
}

#[derive(FromPyObject)]
enum ResultArgument {
    Output(Bytes),
    WorkError(u8),
}

impl RefinementArgument {
    pub fn into_output(self) -> Result<ItemOutput> {
        let result = match self.result {
            ResultArgument::Output(output) => Ok(output.into()),
            ResultArgument::WorkError(code) => {
                Err(codec::decode(&[code]).map_err(Exception::from_invalid_argument)?)
            }
        };
        let mut exports = Vec::new();
        for (index, export) in self.exports.iter().enumerate() {
            exports.extend_from_slice(export);
            exports.resize((index + 1) * SEGMENT_LEN, 0);
        }
        Ok(ItemOutput { result, exports, gas_used: self.gas_used })
    }
}

/// Returns the segments root of a package that publishes `data`, unless that is too long for one.
#[pyfunction]
pub fn compute_file_root(py: Python<'_>, data: Bytes) -> Value {
    Value::new(py.detach(|| coreguard_client::compute_file_root(&data)).map(|root| root.0))
}

/// Returns whether `proof` shows that `data` is export `index` of `segments_root`.
#[pyfunction]
pub fn is_segment_proven(segments_root: Hash, index: u16, data: Bytes, proof: Vec<Hash>) -> bool {
    let segment = UnverifiedSegment { id: (segments_root.into(), index), data, proof };
    !ProvenSegment::verify_all(vec![segment]).is_empty()
}
