//! The streams that carry a bundle or a part of one. Each is tied to its job, and then passed to
//! [`BundleTransfer`](super::BundleTransfer).

use std::sync::Arc;

use coreguard_network::{CANCELLED, TrafficClass};
use coreguard_protocol::{
    CoreIndex, MAX_PACKAGE_LEN, Mappings, Package, PeerId, Reason, Refusal, codec,
    messages::{
        DirectHeader, MAX_SMALL_MESSAGE_LEN, MAX_STATUS_LEN, ShareHeader, SharePlan, ShareRoute,
        kind,
    },
};
use coreguard_request::methods::{CopyImports, ResumeShare};
use parking_lot::Mutex;
use tokio::time::timeout;

use super::{source_limits::SourceStream, upload::UploadRole};
use crate::{
    guarantor::{
        Guarantor,
        admission::Origin,
        handle::Job,
        job::JobState,
        status::{Assembler, report_status},
    },
    request::{Call, Request, RequestError},
    timing::MESSAGE_TIMEOUT,
};

impl Guarantor {
    /// Serves CE 133, 146 and 200.
    pub async fn handle_submission(
        self: &Arc<Self>,
        request: &mut Request,
    ) -> Result<(), RequestError> {
        let (core, package, mappings) = receive_submission_header(request).await?;
        let job = self.admit_upload(core, package, request.peer).await?;
        let Request { peer, kind, sender, receiver, transfer, .. } = request;
        let extrinsics = Mutex::new(None);
        let role = UploadRole::Lead { mappings, extrinsics: &extrinsics };
        let upload = self.bundles.receive_upload(&job, *peer, transfer, receiver, role);
        if *kind != kind::SUBMIT_AND_WATCH {
            upload.await?;
            sender.finish();
            return Ok(());
        }
        sender.set_class(TrafficClass::Critical);
        let (next_lead, received) = tokio::select! {
            biased;
            Err(error) = upload => return Err(error),
            result = report_status(&self.chain, &job, sender, Assembler::Guarantor) => return result,
            Some(forwarding) = self.bundles.prepare_forwarding(&job, &extrinsics) => forwarding,
        };
        self.bundles.forward_upload(&job, request, next_lead, received).await
    }

    /// Serves CE 252.
    pub async fn handle_direct_submission(
        self: &Arc<Self>,
        request: &mut Request,
    ) -> Result<(), RequestError> {
        let DirectHeader { core, parents, aggregator, is_split } =
            request.receive(MAX_STATUS_LEN).await?;
        let package = Package::decode(&request.receive_bytes(MAX_PACKAGE_LEN).await?)?;
        let job = self.admit_upload(core, package, request.peer).await?;
        *job.assembly.offered_parents.lock() = parents;
        *job.aggregator.lock() = aggregator;
        let Request { peer, sender, receiver, transfer, .. } = request;
        sender.set_class(TrafficClass::Critical);
        let cancellation = sender.watch_cancellation();
        let role = if is_split { UploadRole::Split } else { UploadRole::Direct };
        let serve_builder = async {
            self.bundles.receive_upload(&job, *peer, transfer, receiver, role).await?;
            tokio::join!(biased; self.bundles.receive_share_requests(&job, receiver), cancellation);
            Ok(())
        };
        tokio::select! {
            biased;
            result = serve_builder => result,
            result = report_status(&self.chain, &job, sender, Assembler::Builder(self.group.shard_relay)) => result,
        }
    }

    /// Serves CE 134.
    pub async fn handle_bundle_share(
        self: &Arc<Self>,
        request: &mut Request,
    ) -> Result<(), RequestError> {
        let header: ShareHeader = request.receive(MAX_SMALL_MESSAGE_LEN).await?;
        if header.shard_count != self.chain.parameters().validator_count {
            return Err(Reason::BadMappings.into());
        }
        let Request { peer, receiver, transfer, .. } = request;
        let bundle_len = timeout(MESSAGE_TIMEOUT, receiver.receive_len(usize::MAX)).await??;
        let start = receiver.read_exact(bundle_len.min(MAX_PACKAGE_LEN));
        let start = timeout(MESSAGE_TIMEOUT, start).await??;
        let package = Package::decode_from_bundle(&start)?;
        let job = self.admit(header.core, package, Origin::CoGuarantor(peer.0), || {}).await?;
        if bundle_len > job.package.max_bundle_len() {
            return Err(Reason::Oversize.into());
        }
        let share = self.bundles.read_bundle(&job, header.mappings, &start, bundle_len, receiver);
        let stream = SourceStream { sender: *peer, transfer: transfer.clone(), is_upload: false };
        let was_read = self.bundles.race_source(&job, stream, share).await?;
        self.reply_with_signature(&job, request, was_read).await
    }

    /// Serves CE 244.
    pub async fn handle_package_share(
        self: &Arc<Self>,
        request: &mut Request,
    ) -> Result<(), RequestError> {
        let plan: SharePlan = request.receive(MAX_SMALL_MESSAGE_LEN).await?;
        let package = Package::decode(&request.receive_bytes(MAX_PACKAGE_LEN).await?)?;
        if plan.route == ShareRoute::Announcement {
            let origin = Origin::CoGuarantor(request.peer.0);
            let checked = self.admission.check_package(plan.core, package, origin).await?;
            self.admission.charge_announcement(&checked)?;
            request.sender.finish();
            return Ok(());
        }
        let Request { peer, receiver, transfer, .. } = request;
        let job = self.admit(plan.core, package, Origin::CoGuarantor(peer.0), || {}).await?;
        let lead = job.assignment.find_co_guarantor(&peer.0).ok_or(Reason::Forbidden)?;
        let share = self.bundles.read_share(&job, lead, plan, receiver);
        let stream = SourceStream { sender: *peer, transfer: transfer.clone(), is_upload: false };
        let was_read = self.bundles.race_source(&job, stream, share).await?;
        self.reply_with_signature(&job, request, was_read).await
    }

    /// Serves CE 245.
    pub async fn handle_forwarded_share(&self, request: &mut Request) -> Result<(), RequestError> {
        let package_hash = request.receive(MAX_SMALL_MESSAGE_LEN).await?;
        self.bundles.receive_forwarded_parts(package_hash, request).await
    }

    /// Serves CE 202.
    pub async fn handle_share_resumption(
        &self,
        mut call: Call<'_, ResumeShare>,
    ) -> Result<(), RequestError> {
        let ((package_hash, position), request) = (call.receive().await?, call.request);
        let (job, end) = self.jobs.find_shared_job(package_hash, request.peer).await?;
        self.bundles.send_remaining_parts(&job, end, position as usize, &mut request.sender).await
    }

    /// Serves CE 246.
    pub async fn handle_import_copy(
        &self,
        mut call: Call<'_, CopyImports>,
    ) -> Result<(), RequestError> {
        let (package_hash, ids) = call.receive().await?;
        let (job, _) = self.jobs.find_shared_job(package_hash, call.request.peer).await?;
        self.bundles.send_imports(&job, &ids, call).await
    }

    /// Admits `package`, and reserves the connection of `sender` if it is the first to bring it. Anyone
    /// can replay a package that this validator or an earlier group has admitted.
    async fn admit_upload(
        &self,
        core: CoreIndex,
        package: Package,
        sender: PeerId,
    ) -> Result<Arc<Job>, Refusal> {
        let mut is_new = false;
        let job = self.admit(core, package, Origin::Builder, || is_new = true).await?;
        if is_new && !job.is_repeated && !job.is_retry {
            self.bundles.endpoint.reserve_connection(sender);
        }
        Ok(job)
    }

    async fn reply_with_signature(
        &self,
        job: &Job,
        request: &mut Request,
        was_read: bool,
    ) -> Result<(), RequestError> {
        if !was_read {
            request.receiver.stop(CANCELLED);
        }
        let signed = job.wait_for(JobState::get_signature_outcome).await?;
        job.assignment.check_release(self.chain.parameters(), self.chain.now())?;
        request.reply(&signed).await
    }
}

/// The mappings are present if the builder sends the imports too (CE 146).
async fn receive_submission_header(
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
