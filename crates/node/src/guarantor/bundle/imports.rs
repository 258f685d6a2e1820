//! The imports of one job, which all its sources and both co-guarantors (CE 246) use.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use coreguard_protocol::{
    BundlePrefix, ImportBuffer, ProvenSegment, Reason, ValIndex, VerifiedBundle,
};
use coreguard_request::methods::CopyImports;
use futures::{
    FutureExt,
    future::{BoxFuture, Shared, join_all},
};
use tokio::{sync::watch, time::timeout};

use super::{resolution::ResolvedImports, sharing::wait_until_supplied, stripes::StripedFetch};
use crate::{
    ImportPath,
    guarantor::{Guarantor, handle::Job},
    request::{Call, RequestError},
    timing::MESSAGE_TIMEOUT,
};

/// Fewer imports occupy a link for under 20 ms, which does not repay two more fetches.
const MIN_STRIPED_IMPORT_COUNT: usize = 256;
/// The same per required assurer, for fetches from shards. Each asks every one of them.
const MIN_STRIPED_IMPORTS_PER_ASSURER: usize = 3;

/// The imports of one job. Its sources own them, so the fetch ends when the last source does.
pub struct Imports {
    buffer: watch::Sender<ImportBuffer>,
    fetch: Shared<BoxFuture<'static, Result<(), Reason>>>,
}

impl Imports {
    /// Drives the fetch until every segment has arrived.
    pub async fn fetch(&self) -> Result<(), Reason> {
        self.fetch.clone().await
    }

    /// Returns the bundle that starts with `prefix`, once [`Self::fetch`] has succeeded.
    pub fn join(&self, prefix: BundlePrefix) -> Result<VerifiedBundle, Reason> {
        let mut result = Err(Reason::LocalFailure);
        self.buffer.send_modify(|buffer| result = buffer.join(prefix));
        result
    }
}

impl Guarantor {
    /// Returns the guarantors that fetch a stripe of the imports, in ascending order.
    pub(super) fn choose_importers(&self, job: &Job) -> Vec<ValIndex> {
        let min_striped_count = MIN_STRIPED_IMPORT_COUNT.max(match self.settings.import_path {
            ImportPath::Any => 0,
            ImportPath::Shards => {
                MIN_STRIPED_IMPORTS_PER_ASSURER * self.chain.parameters().recovery_threshold()
            }
        });
        let mut importers = match job.package.import_count() {
            0 => Vec::new(),
            count if count < min_striped_count => vec![job.term.own_index],
            _ => job.term.group.to_vec(),
        };
        importers.retain(|&index| index == job.term.own_index || self.is_reachable(job, index));
        importers.sort_unstable();
        importers
    }

    /// Returns the job's imports. If it has none, they take their part of the allocation of `prefix`.
    pub(super) fn get_or_start_imports(
        self: &Arc<Self>,
        job: &Arc<Job>,
        resolved: ResolvedImports,
        importers: &[ValIndex],
        prefix: &mut BundlePrefix,
    ) -> Result<Arc<Imports>, Reason> {
        if let Some(imports) = job.assembly.imports.borrow().upgrade() {
            return Ok(imports);
        }
        let buffer =
            watch::Sender::new(ImportBuffer::split_from(prefix, resolved.mappings.clone())?);
        let fetch = StripedFetch::new(self.clone(), job.clone(), resolved, buffer.clone());
        let imports =
            Arc::new(Imports { buffer, fetch: fetch.run(importers.to_vec()).boxed().shared() });
        job.assembly.imports.send_replace(Arc::downgrade(&imports));
        Ok(imports)
    }

    /// Keeps the job's imports for the co-guarantors that still copy them after its sources have ended.
    pub(super) fn retain_imports(&self, job: &Arc<Job>) {
        let Some(imports) = job.assembly.imports.borrow().upgrade() else { return };
        let (job, max_duration) = (job.clone(), self.chain.timing.slot);
        self.supervisor.spawn("import retention", async move {
            let _imports = imports;
            let waits = job.term.get_co_guarantors().map(|index| wait_until_supplied(&job, index));
            // A later request is refused, and its sender fetches the stripe itself.
            let _ = timeout(max_duration, join_all(waits)).await;
        });
    }

    /// Serves CE 246.
    pub async fn handle_import_copy(
        &self,
        mut call: Call<'_, CopyImports>,
    ) -> Result<(), RequestError> {
        let ((package_hash, ids), peer) = (call.receive().await?, call.request.peer);
        let (job, _) = self.find_shared_job(package_hash, peer).await?;
        let build_reply = async {
            let mut slot = job.assembly.imports.subscribe();
            let is_started = |imports: &Weak<Imports>| !imports.ptr_eq(&Weak::new());
            let mut buffer = slot.wait_for(is_started).await.ok()?.upgrade()?.buffer.subscribe();
            drop(buffer.wait_for(|buffer| ids.iter().all(|id| buffer.contains(id))).await.ok()?);
            let reply_len = ProvenSegment::get_max_reply_lens(ids.len()).iter().sum();
            let memory = self.state.package_memory.acquire(peer, reply_len).await;
            Some((buffer.borrow().encode_reply(&ids)?, memory))
        };
        let (reply, _memory) =
            timeout(MESSAGE_TIMEOUT, build_reply).await?.ok_or(Reason::NotFound)?;
        call.reply(&reply.map(Bytes::from).into()).await
    }
}
