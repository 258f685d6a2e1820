//! Finds a file by its segments root, which commits to neither a file's length nor a program's input.

use std::ops::ControlFlow;

use coreguard_protocol::{SegmentTreeRoot, VerifiedGuarantee, messages::GuaranteeKey};

use crate::{Client, Error, Source, may_have_program_input, read::get_file_len};

impl Client {
    /// Returns the guarantee to pass to [`Self::fetch_file`], or [`Error::AmbiguousFile`] if the
    /// packages with segments root `root` may have different files.
    pub async fn find_file_guarantee(
        &self,
        root: SegmentTreeRoot,
    ) -> Result<VerifiedGuarantee, Error> {
        let mut selected = self.find_guarantee(GuaranteeKey::SegmentsRoot(root)).await?;
        let options = self.prepare_read([&selected], Source::Any).await?;
        let compare = |other: VerifiedGuarantee| {
            if !may_have_file(&selected) {
                selected = other;
            } else if may_have_file(&other) && !has_same_file(&selected, &other) {
                return ControlFlow::Break([selected.package_hash(), other.package_hash()]);
            }
            ControlFlow::Continue(())
        };
        match self.recovery.visit_exporters(root, options, compare).await? {
            ControlFlow::Break(package_hashes) => Err(Error::AmbiguousFile { package_hashes }),
            ControlFlow::Continue(()) => Ok(selected),
        }
    }
}

fn may_have_file(guarantee: &VerifiedGuarantee) -> bool {
    get_file_len(guarantee).is_some() || may_have_program_input(guarantee)
}

/// Both have the same segments root. Only its package hash commits to a program's input.
fn has_same_file(first: &VerifiedGuarantee, second: &VerifiedGuarantee) -> bool {
    match (get_file_len(first), get_file_len(second)) {
        (None, None) => first.package_hash() == second.package_hash(),
        (first_len, second_len) => first_len == second_len,
    }
}
