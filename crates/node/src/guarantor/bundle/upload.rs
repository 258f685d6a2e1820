//! The lead's side of a submission (CE 133, 146 and 200): builds the bundle and shares it meanwhile.

use std::{ops::RangeInclusive, sync::Arc};

use coreguard_network::{CANCELLED, ReceiveHalf};
use coreguard_protocol::{Mappings, PeerId, ProvenSegment, Reason};
use parking_lot::Mutex;
use tokio::time::timeout;

use super::{
    BundleTransfer,
    buffer::{BundleReader, BundleWriter},
    source::ImportOrigin,
};
use crate::{
    Milestone,
    guarantor::{handle::Job, job::JobState},
    limits::Transfer,
    request::RequestError,
    timing::MESSAGE_TIMEOUT,
};

/// Anyone who has seen a package can submit it, so concurrent uploads of one package are limited.
const MAX_SOURCE_COUNT: usize = 6;

impl BundleTransfer {
    pub(super) async fn receive_upload(
        self: &Arc<Self>,
        job: &Arc<Job>,
        sender: PeerId,
        transfer: &Arc<Transfer>,
        receiver: &mut ReceiveHalf,
        mappings: Option<Mappings>,
        extrinsics: &Mutex<Option<BundleReader>>,
    ) -> Result<(), RequestError> {
        let source_count = job.read(JobState::get_source_count);
        if source_count >= MAX_SOURCE_COUNT {
            return Err(Reason::Overloaded
                .retry_after(self.chain.timing.overload_retry_delay)
                .into());
        }
        // The reader must not keep the bundle allocated.
        let _guard = scopeguard::guard((), |()| *extrinsics.lock() = None);
        let bundle =
            self.build_bundle(job, transfer, receiver, mappings, source_count == 0, extrinsics);
        if !self.race_source(job, sender, Some(transfer), bundle).await? {
            receiver.stop(CANCELLED);
        }
        Ok(())
    }

    /// `builder_mappings` is present if the builder sends the imports too (CE 146). It sets
    /// `extrinsics` to the reader of this upload.
    async fn build_bundle(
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
    let extrinsics_len = job.package.extrinsics_len();
    receive_message(writer, receiver, extrinsics_len..=extrinsics_len, Reason::BadExtrinsic)
        .await?;
    job.record(Milestone::Received);
    job.update_reception(|reception| reception.has_extrinsics = true);
    if has_imports {
        let [segments_len, proofs_len] =
            ProvenSegment::get_max_reply_lens(job.package.import_count());
        for valid_lens in [segments_len..=segments_len, 0..=proofs_len] {
            receive_message(writer, receiver, valid_lens, Reason::BadImportProof).await?;
        }
    }
    Ok(timeout(MESSAGE_TIMEOUT, receiver.receive_end()).await??)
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
