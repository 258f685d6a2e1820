//! The receiving side of a share (CE 134 and 244).

use std::sync::Arc;

use coreguard_network::{CANCELLED, ReceiveHalf};
use coreguard_protocol::{
    BundlePrefix, MAX_PACKAGE_LEN, Mappings, Package, Reason, ValIndex, VerifiedBundle,
    messages::{MAX_SMALL_MESSAGE_LEN, ShareHeader, SharePlan, ShareRoute},
};
use tokio::time::timeout;

use super::{
    feed::{FeedWriter, receive_part},
    source::get_max_source_len,
};
use crate::{
    Milestone,
    guarantor::{Guarantor, admission::Origin, handle::Job, job::JobState},
    request::{Request, RequestError},
    timing::MESSAGE_TIMEOUT,
};

impl Guarantor {
    /// Serves CE 134.
    pub async fn handle_bundle_share(
        self: &Arc<Self>,
        request: &mut Request,
    ) -> Result<(), RequestError> {
        let header = self.receive_share_header(request).await?;
        let Request { peer, receiver, .. } = request;
        let bundle_len = timeout(MESSAGE_TIMEOUT, receiver.receive_len(usize::MAX)).await??;
        let start = receiver.read_exact(bundle_len.min(MAX_PACKAGE_LEN));
        let start = timeout(MESSAGE_TIMEOUT, start).await??;
        let package = Package::decode_from_bundle(&start)?;
        let job = self.admit(header.core, package, Origin::CoGuarantor(peer.0)).await?;
        if bundle_len > job.package.max_bundle_len() {
            return Err(Reason::Oversize.into());
        }
        let read_share = async {
            let (_, writer, completion) =
                self.open_source(&job, Some(&header.mappings), &[]).await?;
            writer.append(&start[writer.len()..])?;
            writer.append_from(receiver, bundle_len - start.len()).await?;
            timeout(MESSAGE_TIMEOUT, receiver.receive_end()).await??;
            job.record(Milestone::Received);
            job.set_bundle(completion.finish(writer).await?);
            Ok(())
        };
        let was_read = self.race_source(&job, *peer, read_share).await?;
        self.reply_with_signature(&job, request, was_read).await
    }

    /// Serves CE 244.
    pub async fn handle_package_share(
        self: &Arc<Self>,
        request: &mut Request,
    ) -> Result<(), RequestError> {
        let header = self.receive_share_header(request).await?;
        let plan: SharePlan = request.receive(MAX_SMALL_MESSAGE_LEN).await?;
        let package = Package::decode(&request.receive_bytes(MAX_PACKAGE_LEN).await?)?;
        let Request { peer, receiver, .. } = request;
        let job = self.admit(header.core, package, Origin::CoGuarantor(peer.0)).await?;
        let lead = job.term.find_co_guarantor(&peer.0).ok_or(Reason::Forbidden)?;
        if !plan.importers.is_sorted_by(|left, right| left < right)
            || !plan.importers.iter().all(|importer| job.term.group.contains(importer))
        {
            return Err(Reason::Malformed.into());
        }
        let read_share = async {
            job.set_bundle(self.read_share(&job, lead, &header.mappings, plan, receiver).await?);
            Ok(())
        };
        let was_read = self.race_source(&job, *peer, read_share).await?;
        self.reply_with_signature(&job, request, was_read).await
    }

    async fn receive_share_header(
        &self,
        request: &mut Request,
    ) -> Result<ShareHeader, RequestError> {
        let header: ShareHeader = request.receive(MAX_SMALL_MESSAGE_LEN).await?;
        if header.shard_count != self.chain.parameters().validator_count {
            return Err(Reason::BadMappings.into());
        }
        Ok(header)
    }

    async fn read_share(
        self: &Arc<Self>,
        job: &Arc<Job>,
        lead: ValIndex,
        mappings: &Mappings,
        SharePlan { route, importers }: SharePlan,
        receiver: &mut ReceiveHalf,
    ) -> Result<VerifiedBundle, RequestError> {
        let (_, writer, completion) = self.open_source(job, Some(mappings), &importers).await?;
        let max_len = get_max_source_len(job, &importers);
        if route == ShareRoute::ChainMiddle {
            self.spawn_forwarding(job, lead, writer.subscribe(max_len));
        }
        let receive_parts = async {
            if route == ShareRoute::ChainEnd {
                self.receive_through_chain(job, lead, &writer, receiver).await?;
            } else {
                while let Some(part) = receive_part(receiver).await? {
                    writer.append(&part)?;
                }
            }
            job.record(Milestone::Received);
            Ok(())
        };
        completion.run_beside(receive_parts).await?;
        let bundle = match completion.finish(writer).await {
            // The middle of the chain may have altered the bytes.
            Err(_) if route == ShareRoute::ChainEnd => {
                let writer = FeedWriter::new(job, BundlePrefix::new(job.package.clone()), max_len);
                self.receive_from_lead(job, lead, &writer).await?;
                completion.finish(writer).await?
            }
            result => result?,
        };
        self.retain_imports(job);
        Ok(bundle)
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
        job.term.check_release(self.chain.parameters(), self.chain.now())?;
        request.reply(&signed).await
    }
}
