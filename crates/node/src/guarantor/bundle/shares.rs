//! The receiving side of a share (CE 134 and 244).

use std::sync::Arc;

use coreguard_network::ReceiveHalf;
use coreguard_protocol::{
    BundlePrefix, Mappings, ValIndex,
    messages::{SharePlan, ShareRoute},
};
use tokio::time::timeout;

use super::{BundleTransfer, buffer::BundleWriter, source::ImportOrigin};
use crate::{Milestone, guarantor::handle::Job, request::RequestError, timing::MESSAGE_TIMEOUT};

impl BundleTransfer {
    /// Reads the rest of a message of `bundle_len` bytes that begins with `start` (CE 134).
    pub(super) async fn read_bundle(
        self: &Arc<Self>,
        job: &Arc<Job>,
        claimed_mappings: Mappings,
        start: &[u8],
        bundle_len: usize,
        receiver: &mut ReceiveHalf,
    ) -> Result<(), RequestError> {
        let origin = ImportOrigin::Source { claimed_mappings: Some(claimed_mappings) };
        let (writer, completion) = self.open_source(job, origin);
        let receive_message = async {
            writer.insert(0, start)?;
            writer.append_from(receiver, bundle_len - start.len()).await?;
            timeout(MESSAGE_TIMEOUT, receiver.receive_end()).await??;
            job.record(Milestone::Received);
            Ok(())
        };
        let (completion, ()) = tokio::try_join!(biased; completion, receive_message)?;
        job.set_bundle(completion.finish(writer).await?);
        Ok(())
    }

    /// Reads what follows the package in a share from `lead` (CE 244).
    pub(super) async fn read_share(
        self: &Arc<Self>,
        job: &Arc<Job>,
        lead: ValIndex,
        SharePlan { route, has_imports, .. }: SharePlan,
        receiver: &mut ReceiveHalf,
    ) -> Result<(), RequestError> {
        let origin = match has_imports {
            true => ImportOrigin::Source { claimed_mappings: None },
            false => ImportOrigin::Network,
        };
        let (writer, completion) = self.open_source(job, origin);
        let max_len = writer.max_len;
        if route == ShareRoute::ChainMiddle {
            self.spawn_forwarding(job, lead, writer.subscribe(max_len));
        }
        let receive_parts = async {
            if route == ShareRoute::ChainEnd {
                self.receive_through_chain(job, lead, &writer, receiver).await?;
            } else {
                writer.receive_parts(receiver).await?;
            }
            job.record(Milestone::Received);
            Ok(())
        };
        let (completion, ()) = tokio::try_join!(biased; completion, receive_parts)?;
        let bundle = match completion.finish(writer).await {
            // The middle of the chain may have altered the bytes.
            Err(_) if route == ShareRoute::ChainEnd => {
                let writer =
                    BundleWriter::new(job, BundlePrefix::new(job.package.clone()), max_len);
                self.receive_from_lead(job, lead, &writer).await?;
                completion.finish(writer).await?
            }
            result => result?,
        };
        self.retain_imports(job);
        job.set_bundle(bundle);
        Ok(())
    }
}
