//! The lead's side of a submission (CE 133, 146 and 200): builds the bundle and shares it meanwhile.

use std::{ops::RangeInclusive, sync::Arc};

use coreguard_network::{CANCELLED, ReceiveHalf, TrafficClass};
use coreguard_protocol::{
    CoreIndex, MAX_PACKAGE_LEN, Mappings, Package, PeerId, ProvenSegment, Reason, codec,
    messages::{MAX_SMALL_MESSAGE_LEN, kind},
};
use parking_lot::Mutex;
use tokio::time::timeout;

use super::{
    feed::{Feed, FeedWriter},
    sharing::supersede_shares,
    source::get_max_source_len,
};
use crate::{
    Milestone,
    guarantor::{Guarantor, admission::Origin, handle::Job, job::JobState},
    request::{Request, RequestError},
    timing::MESSAGE_TIMEOUT,
};

/// Anyone who has seen a package can submit it, so concurrent uploads of one package are limited.
const MAX_SOURCE_COUNT: usize = 6;

impl Guarantor {
    pub async fn handle_submission(
        self: &Arc<Self>,
        request: &mut Request,
    ) -> Result<(), RequestError> {
        let (core, package, mappings) = receive_header(request).await?;
        let job = self.admit(core, package, Origin::Builder).await?;
        let Request { peer, kind, sender, receiver, .. } = request;
        let extrinsics = Mutex::new(None);
        let upload = self.receive_upload(&job, *peer, receiver, mappings, &extrinsics);
        if *kind != kind::SUBMIT_AND_WATCH {
            upload.await?;
            sender.finish();
            return Ok(());
        }
        sender.set_class(TrafficClass::Critical);
        let (next_lead, received) = tokio::select! {
            biased;
            Err(error) = upload => return Err(error),
            result = self.report_status(&job, sender) => return result,
            Some(forwarding) = self.prepare_forwarding(&job, &extrinsics) => forwarding,
        };
        self.forward_upload(&job, request, next_lead, received).await
    }

    async fn receive_upload(
        self: &Arc<Self>,
        job: &Arc<Job>,
        sender: PeerId,
        receiver: &mut ReceiveHalf,
        mappings: Option<Mappings>,
        extrinsics: &Mutex<Option<Feed>>,
    ) -> Result<(), RequestError> {
        let source_count = job.read(JobState::get_source_count);
        if source_count >= MAX_SOURCE_COUNT {
            return Err(Reason::Overloaded
                .retry_after(self.chain.timing.overload_retry_delay)
                .into());
        }
        // The feed must not keep the bundle allocated.
        let _guard = scopeguard::guard((), |()| *extrinsics.lock() = None);
        let bundle = self.build_bundle(job, receiver, mappings, source_count == 0, extrinsics);
        if !self.race_source(job, sender, bundle).await? {
            receiver.stop(CANCELLED);
        }
        Ok(())
    }

    /// `builder_mappings` is present if the builder sends the imports too (CE 146). It sets
    /// `extrinsics` to the feed of this upload.
    async fn build_bundle(
        self: &Arc<Self>,
        job: &Arc<Job>,
        receiver: &mut ReceiveHalf,
        builder_mappings: Option<Mappings>,
        is_only_source: bool,
        extrinsics: &Mutex<Option<Feed>>,
    ) -> Result<(), RequestError> {
        if is_only_source {
            supersede_shares(job);
        }
        let has_imports = builder_mappings.is_some();
        let importers = if has_imports { Vec::new() } else { self.choose_importers(job) };
        let (mappings, writer, completion) =
            self.open_source(job, builder_mappings.as_ref(), &importers).await?;
        // Otherwise another source is being shared, and a second copy would compete for the links.
        if is_only_source {
            // A lead that imports alone sends the imports in its shares.
            let importers = if importers.len() > 1 { importers } else { Vec::new() };
            let feed = writer.subscribe(get_max_source_len(job, &importers));
            self.share(job, mappings, importers, feed);
        }
        *extrinsics.lock() = Some(writer.subscribe(job.package.imports_offset()));
        completion.run_beside(receive_messages(job, &writer, receiver, has_imports)).await?;
        let bundle = completion.finish(writer).await?;
        self.retain_imports(job);
        if job.set_bundle(bundle.clone()) && !is_only_source {
            self.share(job, bundle.mappings().clone(), Vec::new(), Feed::from_bundle(&bundle));
        }
        Ok(())
    }
}

async fn receive_header(
    request: &mut Request,
) -> Result<(CoreIndex, Package, Option<Mappings>), RequestError> {
    if request.kind == kind::SUBMIT_BUNDLE {
        let (core, mappings) = request.receive(MAX_SMALL_MESSAGE_LEN).await?;
        let package = Package::decode(&request.receive_bytes(MAX_PACKAGE_LEN).await?)?;
        return Ok((core, package, Some(mappings)));
    }
    let message = request.receive_bytes(size_of::<CoreIndex>() + MAX_PACKAGE_LEN).await?;
    let mut encoded_package = &message[..];
    let core = codec::decode_prefix(&mut encoded_package)?;
    Ok((core, Package::decode(encoded_package)?, None))
}

/// Appends the extrinsics and, if `has_imports`, the imported segments and their proofs.
async fn receive_messages(
    job: &Job,
    writer: &FeedWriter<'_>,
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
    writer: &FeedWriter<'_>,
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
