//! The input of a PVM program: the extrinsics of a package's only work item, without the program.

use std::ops::Range;

use coreguard_coding::hash_many;
use coreguard_protocol::{Package, VerifiedGuarantee};
use coreguard_refine::Program;
use jam_types::ExtrinsicSpec;

/// Returns whether the package may be a PVM program's with an input. A report has no hashes of
/// extrinsics, so only the package can confirm it.
pub fn may_have_program_input(guarantee: &VerifiedGuarantee) -> bool {
    matches!(&guarantee.report().results[..], [digest]
        if Program::from_code_hash(&digest.code_hash).is_none())
}

/// Returns whether `file` is exactly the input of the PVM program of `package`.
pub fn is_program_input(package: &Package, mut file: &[u8]) -> bool {
    get_input_specs(package).is_some_and(|specs| {
        specs.iter().all(|spec| {
            let part = file.split_off(..spec.len as usize);
            part.is_some_and(|part| hash_many(&[part])[0] == spec.hash.0)
        })
    }) && file.is_empty()
}

/// Returns the input's range in the bundle of `package`.
pub(crate) fn locate_program_input(package: &Package) -> Option<Range<usize>> {
    let input_len: usize = get_input_specs(package)?.iter().map(|spec| spec.len as usize).sum();
    Some(package.encoded().len()..package.encoded().len() + input_len)
}

fn get_input_specs(package: &Package) -> Option<&[ExtrinsicSpec]> {
    let [item] = &package.contents().items[..] else { return None };
    let (program, inputs) = item.extrinsics.split_last()?;
    (program.hash.0 == item.code_hash.0 && !inputs.is_empty()).then_some(inputs)
}
