//! The imports of one job, which all its sources and both co-guarantors (CE 246) use.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use coreguard_protocol::{
    BundlePrefix, ImportBuffer, ImportRegion, ProvenSegment, Reason, SegmentId, VerifiedBundle,
};
use coreguard_request::methods::CopyImports;
use futures::{
    FutureExt,
    future::{BoxFuture, Shared, join_all},
};
use tokio::{
    sync::{SetOnce, watch},
    time::timeout,
};

use super::{BundleTransfer, sharing::wait_until_supplied, stripes::StripedFetch};
use crate::{
    guarantor::handle::Job,
    request::{Call, RequestError},
    timing::MESSAGE_TIMEOUT,
};

/// The imports of one job. Its sources own them, so the fetch ends when the last source does.
pub struct Imports {
    /// Set once the imports are resolved.
    buffer: Arc<SetOnce<watch::Sender<ImportBuffer>>>,
    fetch: Shared<BoxFuture<'static, Result<(), Reason>>>,
}

impl Imports {
    /// Drives the resolution and the fetch until every segment has arrived.
    pub async fn fetch(&self) -> Result<(), Reason> {
        self.fetch.clone().await
    }

    /// Returns the bundle that starts with `prefix`, once [`Self::fetch`] has succeeded.
    pub fn join(&self, prefix: BundlePrefix) -> Result<VerifiedBundle, Reason> {
        let mut result = Err(Reason::LocalFailure);
        self.buffer
            .get()
            .ok_or(Reason::LocalFailure)?
            .send_modify(|buffer| result = buffer.join(prefix));
        result
    }
}

impl BundleTransfer {
    /// Returns the job's imports. If it has none, they take their part of the allocation of `prefix`.
    pub(super) fn get_or_start_imports(
        self: &Arc<Self>,
        job: &Arc<Job>,
        prefix: &mut BundlePrefix,
    ) -> Arc<Imports> {
        if let Some(imports) = job.assembly.imports.borrow().upgrade() {
            return imports;
        }
        let (region, buffer) = (ImportRegion::split_from(prefix), Arc::new(SetOnce::new()));
        let fetch = {
            let (transfer, job, shared_buffer) = (self.clone(), job.clone(), buffer.clone());
            async move {
                let (resolved, prefetched) = transfer.resolve_with_offers(&job).await?;
                let mut buffer = ImportBuffer::new(region, resolved.mappings.clone())?;
                prefetched.iter().for_each(|segment| buffer.insert(segment));
                let buffer = watch::Sender::new(buffer);
                // Only this future sets it.
                let _ = shared_buffer.set(buffer.clone());
                StripedFetch::new(&transfer, &job, resolved, buffer).run().await
            }
        };
        let imports = Arc::new(Imports { buffer, fetch: fetch.boxed().shared() });
        job.assembly.imports.send_replace(Arc::downgrade(&imports));
        imports
    }

    /// Keeps the job's imports for the co-guarantors that still copy them after its sources have ended.
    pub(super) fn retain_imports(&self, job: &Arc<Job>) {
        let imports = job.assembly.imports.borrow().upgrade();
        let Some(imports) = imports.filter(|_| self.is_striped(job)) else { return };
        let (job, max_duration) = (job.clone(), self.chain.timing.slot);
        self.supervisor.spawn("import retention", async move {
            let _imports = imports;
            let waits =
                job.assignment.get_co_guarantors().map(|index| wait_until_supplied(&job, index));
            // A later request is refused, and its sender fetches the stripe itself.
            let _ = timeout(max_duration, join_all(waits)).await;
        });
    }

    /// Replies to a co-guarantor's `call` with the segments `ids`, once the job has them.
    pub(super) async fn send_imports(
        &self,
        job: &Job,
        ids: &[SegmentId],
        call: Call<'_, CopyImports>,
    ) -> Result<(), RequestError> {
        let peer = call.request.peer;
        let build_reply = async {
            let mut current = job.assembly.imports.subscribe();
            let is_started = |imports: &Weak<Imports>| !imports.ptr_eq(&Weak::new());
            let buffer = current.wait_for(is_started).await.ok()?.upgrade()?.buffer.clone();
            let mut buffer = { buffer }.wait().await.subscribe();
            drop(buffer.wait_for(|buffer| ids.iter().all(|id| buffer.contains(id))).await.ok()?);
            let reply_len = ProvenSegment::get_max_reply_lens(ids.len()).iter().sum();
            let memory = self.memory.acquire(peer, reply_len).await;
            Some((buffer.borrow().encode_reply(ids)?, memory))
        };
        let (reply, _memory) =
            timeout(MESSAGE_TIMEOUT, build_reply).await?.ok_or(Reason::NotFound)?;
        call.reply(&reply.map(Bytes::from).into()).await
    }
}
