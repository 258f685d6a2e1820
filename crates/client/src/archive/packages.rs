//! Reads the data of archived packages, and verifies it against their guarantees.

mod parents;

use bytes::Bytes;
use coreguard_coding::Exports;
use coreguard_protocol::{Package, VerifiedGuarantee, messages::GuaranteeKey};
use coreguard_recovery::Error::{Expired, SegmentIndexOutOfRange};
use coreguard_runtime::{Pool, run_blocking};

use super::{
    ArchiveError,
    contents::{decode_bundle, decode_exports, decode_segments, locate_bundle, locate_segments},
    objects::MAX_METADATA_LEN,
};
use crate::{Client, Error};

impl Client {
    /// Returns the result of `from_network`, or else that of `from_archive`. The archive is first if
    /// the package may have expired, and its error counts only if the package has.
    pub(crate) async fn read_with_archive<T>(
        &self,
        guarantee: &VerifiedGuarantee,
        from_network: impl Future<Output = Result<T, Error>>,
        from_archive: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        if self.archive.is_none() {
            return from_network.await;
        }
        let (from_network, from_archive) = (Box::pin(from_network), Box::pin(from_archive));
        let (network_error, archive_error) = match self.recovery.may_be_expired(guarantee) {
            true => match from_archive.await {
                Ok(value) => return Ok(value),
                Err(archive_error) => match from_network.await {
                    Ok(value) => return Ok(value),
                    Err(network_error) => (network_error, archive_error),
                },
            },
            false => match from_network.await {
                Err(network_error) if !network_error.is_guarantor_fault() => {
                    match from_archive.await {
                        Ok(value) => return Ok(value),
                        Err(archive_error) => (network_error, archive_error),
                    }
                }
                result => return result,
            },
        };
        let is_expired = matches!(network_error, Error::Recovery(Expired { .. }));
        Err(if is_expired { archive_error } else { network_error })
    }

    fn get_contents_path(&self, guarantee: &VerifiedGuarantee) -> Result<String, ArchiveError> {
        Ok(self.get_archive()?.get_key_path(GuaranteeKey::Report(guarantee.report_hash())))
    }

    /// Returns the archived bundle and exports of `guarantee`, checked against its erasure root.
    pub(crate) async fn read_archived_package(
        &self,
        guarantee: &VerifiedGuarantee,
    ) -> Result<(Bytes, Exports), Error> {
        let (path, range) = (self.get_contents_path(guarantee)?, locate_bundle(guarantee));
        let object = self.get_archive()?.get_range(&path, 0..range.end).await?;
        let (parameters, guarantee) = (self.parameters().clone(), guarantee.clone());
        let decode = move || {
            let describe_damage = || ArchiveError::Damaged(path.clone());
            let exports = decode_exports(&guarantee, &object).ok_or_else(describe_damage)?;
            let stored = object.slice(range.start as usize..);
            if stored.is_empty() {
                return Err(ArchiveError::NoBundle(guarantee.package_hash()));
            }
            let bundle = decode_bundle(&parameters, &guarantee, stored, &exports);
            Ok((bundle.ok_or_else(describe_damage)?, exports))
        };
        Ok(run_blocking(Pool::Long, decode).await?)
    }

    /// Returns the archived exports of `guarantee` at `indices`, concatenated.
    pub(crate) async fn read_archived_segments(
        &self,
        guarantee: &VerifiedGuarantee,
        indices: &[u16],
    ) -> Result<Bytes, Error> {
        let export_count = guarantee.export_count();
        match indices.iter().copied().max() {
            None => return Ok(Bytes::new()),
            Some(index) if index >= export_count => {
                return Err(SegmentIndexOutOfRange { index, export_count }.into());
            }
            Some(_) => {}
        }
        let path = self.get_contents_path(guarantee)?;
        let bytes = self.get_archive()?.get_range(&path, locate_segments(indices)).await?;
        let (guarantee, indices) = (guarantee.clone(), indices.to_vec());
        let decode = move || decode_segments(&guarantee, &indices, &bytes);
        Ok(run_blocking(Pool::Short, decode).await.ok_or(ArchiveError::Damaged(path))?)
    }

    /// Returns the archived work package of `guarantee`, without its data.
    pub(crate) async fn read_archived_header(
        &self,
        guarantee: &VerifiedGuarantee,
    ) -> Result<Package, ArchiveError> {
        let (path, range) = (self.get_contents_path(guarantee)?, locate_bundle(guarantee));
        let range = range.start..range.end.min(range.start + MAX_METADATA_LEN);
        let bytes = self.get_archive()?.get_range(&path, range).await?;
        let package = Package::decode_from_bundle(&bytes).ok();
        (package.filter(|package| package.hash() == guarantee.package_hash()))
            .ok_or(ArchiveError::Damaged(path))
    }
}
