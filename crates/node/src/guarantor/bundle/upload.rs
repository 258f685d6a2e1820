//! Builds the bundle from a builder's upload (CE 133, 146, 200 and 252). A lead shares it meanwhile.

use std::{ops::RangeInclusive, sync::Arc};

use coreguard_network::{CANCELLED, ReceiveHalf};
use coreguard_protocol::{Mappings, PeerId, ProvenSegment, Reason, ValIndex, codec};
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::time::timeout;

use super::{
    BundleTransfer,
    buffer::{BundleReader, BundleWriter},
    source::ImportOrigin,
    source_limits::SourceStream,
};
use crate::{
    Milestone,
    guarantor::{handle::Job, job::JobState},
    limits::Transfer,
    request::RequestError,
    timing::MESSAGE_TIMEOUT,
};

/// What a guarantor does with an upload, besides building the bundle.
pub enum UploadRole<'a> {
    /// It shares the upload with both co-guarantors.
    Lead {
        /// Present if the builder sends the imports too (CE 146).
        mappings: Option<Mappings>,
        /// Set to the reader of the upload while that lasts.
        extrinsics: &'a Mutex<Option<BundleReader>>,
    },
    /// The builder sends the co-guarantors their own copies, and keeps its stream open.
    Direct,
    /// The builder divides the upload between the guarantors.
    Split,
}

impl BundleTransfer {
    pub(super) async fn receive_upload(
        self: &Arc<Self>,
        job: &Arc<Job>,
        sender: PeerId,
        transfer: &Arc<Transfer>,
        receiver: &mut ReceiveHalf,
        role: UploadRole<'_>,
    ) -> Result<(), RequestError> {
        let source_count = job.read(JobState::get_source_count);
        let bundle = async {
            let (mappings, extrinsics) = match role {
                UploadRole::Lead { mappings, extrinsics } => (mappings, extrinsics),
                UploadRole::Direct => return self.build_own_bundle(job, transfer, receiver).await,
                UploadRole::Split => return self.build_split_bundle(job, transfer, receiver).await,
            };
            // The reader must not keep the bundle allocated.
            let _guard = scopeguard::guard((), |()| *extrinsics.lock() = None);
            self.build_shared_bundle(
                job,
                transfer,
                receiver,
                mappings,
                source_count == 0,
                extrinsics,
            )
            .await
        };
        let stream = SourceStream { sender, transfer: transfer.clone(), is_upload: true };
        if !self.race_source(job, stream, bundle.boxed()).await? {
            receiver.stop(CANCELLED);
        }
        Ok(())
    }

    async fn build_own_bundle(
        self: &Arc<Self>,
        job: &Arc<Job>,
        transfer: &Arc<Transfer>,
        receiver: &mut ReceiveHalf,
    ) -> Result<(), RequestError> {
        let (mut writer, completion) = self.open_source(job, ImportOrigin::Network);
        writer.transfer = Some(transfer.clone());
        let extrinsics = receive_extrinsics(job, &writer, receiver);
        let (completion, ()) = tokio::try_join!(biased; completion, extrinsics)?;
        let bundle = completion.finish(writer).await?;
        self.retain_imports(job);
        job.set_bundle(bundle);
        Ok(())
    }

    /// Requests a share for each co-guarantor that the builder names on `receiver`, until that ends.
    pub(super) async fn receive_share_requests(&self, job: &Job, receiver: &mut ReceiveHalf) {
        let co_guarantors = job.assignment.get_co_guarantors();
        let request_share = |index| job.update(|state| state.request_share(index));
        // Such a share fails at once, and two failures tell the builder that the group has no pair.
        co_guarantors
            .into_iter()
            .filter(|&index| !self.is_reachable(job, index))
            .for_each(request_share);
        for _ in co_guarantors {
            let Ok(message) = receiver.receive(size_of::<ValIndex>()).await else { return };
            codec::decode(&message)
                .into_iter()
                .filter(|index| co_guarantors.contains(index))
                .for_each(request_share);
        }
    }

    async fn build_shared_bundle(
        self: &Arc<Self>,
        job: &Arc<Job>,
        transfer: &Arc<Transfer>,
        receiver: &mut ReceiveHalf,
        builder_mappings: Option<Mappings>,
        is_only_source: bool,
        extrinsics: &Mutex<Option<BundleReader>>,
    ) -> Result<(), RequestError> {
        let has_imports = builder_mappings.is_some();
        let origin = match has_imports {
            true => ImportOrigin::Source { claimed_mappings: builder_mappings },
            false => ImportOrigin::Network,
        };
        let (mut writer, completion) = self.open_source(job, origin);
        writer.transfer = Some(transfer.clone());
        // Otherwise another source is being shared, and a second copy would compete for the links.
        if is_only_source {
            let max_end = match self.is_imported_by_lead_alone(job) {
                true => job.package.max_bundle_len(),
                false => writer.max_len,
            };
            self.share(job, writer.subscribe(max_end));
        }
        *extrinsics.lock() = Some(writer.subscribe(job.package.imports_offset()));
        let messages = receive_messages(job, &writer, receiver, has_imports);
        let (completion, ()) = tokio::try_join!(biased; completion, messages)?;
        let bundle = completion.finish(writer).await?;
        self.retain_imports(job);
        if job.set_bundle(bundle.clone()) && !is_only_source {
            self.share(job, BundleReader::from_bundle(&bundle));
        }
        Ok(())
    }
}

/// Appends the extrinsics and, if `has_imports`, the imported segments and their proofs.
async fn receive_messages(
    job: &Job,
    writer: &BundleWriter<'_>,
    receiver: &mut ReceiveHalf,
    has_imports: bool,
) -> Result<(), RequestError> {
    receive_extrinsics(job, writer, receiver).await?;
    if has_imports {
        let [segments_len, proofs_len] =
            ProvenSegment::get_max_reply_lens(job.package.import_count());
        for valid_lens in [segments_len..=segments_len, 0..=proofs_len] {
            receive_message(writer, receiver, valid_lens, Reason::BadImportProof).await?;
        }
    }
    Ok(timeout(MESSAGE_TIMEOUT, receiver.receive_end()).await??)
}

async fn receive_extrinsics(
    job: &Job,
    writer: &BundleWriter<'_>,
    receiver: &mut ReceiveHalf,
) -> Result<(), RequestError> {
    let extrinsics_len = job.package.extrinsics_len();
    receive_message(writer, receiver, extrinsics_len..=extrinsics_len, Reason::BadExtrinsic)
        .await?;
    job.record(Milestone::Received);
    job.update_reception(|reception| reception.has_extrinsics = true);
    Ok(())
}

/// Appends the next message, or refuses with `mismatch` if its length is outside `valid_lens`.
async fn receive_message(
    writer: &BundleWriter<'_>,
    receiver: &mut ReceiveHalf,
    valid_lens: RangeInclusive<usize>,
    mismatch: Reason,
) -> Result<(), RequestError> {
    let len = timeout(MESSAGE_TIMEOUT, receiver.receive_len(usize::MAX)).await??;
    if !valid_lens.contains(&len) {
        return Err(mismatch.into());
    }
    writer.append_from(receiver, len).await
}
