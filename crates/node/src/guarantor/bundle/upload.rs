//! The lead's side of a submission (CE 133, 146 and 200): builds the bundle and shares it meanwhile.

use std::sync::Arc;

use coreguard_network::{CANCELLED, ReceiveHalf, TrafficClass};
use coreguard_protocol::{
    CoreIndex, MAX_PACKAGE_LEN, Mappings, Package, PeerId, Reason, SEGMENT_LEN, codec,
    messages::{MAX_SMALL_MESSAGE_LEN, kind},
};
use tokio::time::timeout;

use super::{
    feed::{Feed, FeedWriter},
    imports::{ArrivedSegments, ResolvedImports},
};
use crate::{
    Milestone,
    guarantor::{Guarantor, admission::Origin, handle::Job, job::JobState},
    request::{MESSAGE_TIMEOUT, Request, RequestError},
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
        let upload = self.receive_upload(&job, *peer, receiver, mappings);
        if *kind != kind::SUBMIT_AND_WATCH {
            upload.await?;
            sender.finish();
            return Ok(());
        }
        sender.set_class(TrafficClass::Critical);
        tokio::select! {
            biased;
            Err(error) = upload => Err(error),
            result = self.report_status(&job, sender) => result,
        }
    }

    /// Reads one source of the job's bundle, until it or another source has delivered it.
    pub(super) async fn race_source(
        &self,
        job: &Job,
        sender: PeerId,
        read_source: impl Future<Output = Result<(), RequestError>>,
    ) -> Result<bool, RequestError> {
        if !job.read(JobState::is_receiving) {
            return Ok(false);
        }
        let _source = job.register_source();
        let read_source = async {
            let _memory = self.reserve_bundle_memory(job, sender).await?;
            read_source.await
        };
        tokio::select! {
            biased;
            result = read_source => {
                result.map(|()| true).inspect_err(|error| job.record_refusal(error.0))
            }
            () = tokio::time::sleep_until(job.release_deadline) => Err(Reason::NotAssigned.into()),
            () = job.wait_until(|state| !state.is_receiving()) => Ok(false),
        }
    }

    async fn receive_upload(
        self: &Arc<Self>,
        job: &Arc<Job>,
        sender: PeerId,
        receiver: &mut ReceiveHalf,
        mappings: Option<Mappings>,
    ) -> Result<(), RequestError> {
        let source_count = job.read(JobState::get_source_count);
        if source_count >= MAX_SOURCE_COUNT {
            return Err(Reason::Overloaded
                .retry_after(self.chain.timing.overload_retry_delay)
                .into());
        }
        if !self
            .race_source(job, sender, self.build_bundle(job, receiver, mappings, source_count == 0))
            .await?
        {
            receiver.stop(CANCELLED);
        }
        Ok(())
    }

    /// `builder_mappings` is present if the builder sends the imports too (CE 146).
    async fn build_bundle(
        self: &Arc<Self>,
        job: &Arc<Job>,
        receiver: &mut ReceiveHalf,
        builder_mappings: Option<Mappings>,
        is_only_source: bool,
    ) -> Result<(), RequestError> {
        let package = &job.package;
        if is_only_source {
            job.update(JobState::clear_shares);
        }
        let imports = ResolvedImports::resolve(self, package).await?;
        job.record(Milestone::Resolved);
        if builder_mappings.as_ref().is_some_and(|mappings| *mappings != imports.mappings) {
            return Err(Reason::BadMappings.into());
        }
        let bundle_len =
            package.encoded().len() + package.extrinsics_len() + imports.get_len(self).await?;
        let mut writer = FeedWriter::new(job, imports.mappings.clone(), bundle_len);
        writer.append(package.encoded().clone());
        // Another source is being shared already; a second copy would compete with it for the links.
        if is_only_source {
            self.share(job, writer.subscribe());
        }

        if builder_mappings.is_some() {
            receive_extrinsics(job, &mut writer, receiver).await?;
            receive_part(
                &mut writer,
                receiver,
                package.import_count() * SEGMENT_LEN,
                Reason::BadImportProof,
            )
            .await?;
            let proofs_len = writer.remaining_len();
            receive_part(&mut writer, receiver, proofs_len, Reason::BadImportProof).await?;
        } else {
            let arrived = ArrivedSegments::default();
            let fetch_imports = async {
                imports.fetch(self, &arrived).await?;
                job.record(Milestone::Imported);
                Ok::<_, RequestError>(())
            };
            let append_parts = async {
                receive_extrinsics(job, &mut writer, receiver).await?;
                imports.append_to(&mut writer, &arrived).await;
                Ok(())
            };
            tokio::try_join!(biased; append_parts, fetch_imports)?;
        }
        timeout(MESSAGE_TIMEOUT, receiver.receive_end()).await??;

        let bundle = writer.finish().await?;
        if job.set_bundle(bundle.clone()) && !is_only_source {
            self.share(job, Feed::from_bundle(&bundle));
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

async fn receive_extrinsics(
    job: &Job,
    writer: &mut FeedWriter<'_>,
    receiver: &mut ReceiveHalf,
) -> Result<(), RequestError> {
    receive_part(writer, receiver, job.package.extrinsics_len(), Reason::BadExtrinsic).await?;
    job.record(Milestone::Received);
    job.update_reception(|reception| reception.has_extrinsics = true);
    Ok(())
}

/// Appends the next message, or refuses with `mismatch` if its length is not `expected_len`.
async fn receive_part(
    writer: &mut FeedWriter<'_>,
    receiver: &mut ReceiveHalf,
    expected_len: usize,
    mismatch: Reason,
) -> Result<(), RequestError> {
    if timeout(MESSAGE_TIMEOUT, receiver.receive_len(usize::MAX)).await?? != expected_len {
        return Err(mismatch.into());
    }
    writer.append_from(receiver, expected_len).await
}
