//! One upload or share of a package. Any of them may be slow or false, so each has its own buffer.

use std::sync::Arc;

use coreguard_protocol::{BundlePrefix, Mappings, PeerId, Reason, Refusal, VerifiedBundle};
use tokio::time::sleep_until;

use super::{
    BundleTransfer, buffer::BundleWriter, imports::Imports, resolution::ResolvedImports,
    source_limits::SourceStream,
};
use crate::{
    guarantor::{handle::Job, job::JobState},
    limits::{EvictablePermit, MemoryPermit, Transfer},
    request::RequestError,
};

/// Where the imports of one source come from.
pub enum ImportOrigin {
    /// The source ends with the extrinsics, and this guarantor fetches the imports.
    Network,
    /// The source is the whole bundle. `claimed_mappings` must equal this guarantor's own.
    Source { claimed_mappings: Option<Mappings> },
}

/// Supplies what the bytes of a source lack to be a verified bundle.
#[derive(Clone)]
pub enum Completion {
    /// The source has the imports, which are verified against these roots.
    Verify(Mappings),
    /// The source ends with the extrinsics.
    Join(Arc<Imports>),
}

impl Completion {
    /// Returns the bundle that `writer` has, or starts.
    pub async fn finish(&self, writer: BundleWriter<'_>) -> Result<VerifiedBundle, RequestError> {
        let this = self.clone();
        let complete = move |prefix: BundlePrefix| match this {
            Self::Verify(mappings) => prefix.verify(mappings),
            Self::Join(imports) => Ok(imports.join(prefix)?),
        };
        Ok(writer.finish(complete).await?)
    }
}

impl BundleTransfer {
    /// Reads one source of the job's bundle, until it or another source has delivered it. Returns
    /// whether this one did.
    pub(super) async fn race_source(
        &self,
        job: &Job,
        stream: SourceStream,
        read_source: impl Future<Output = Result<(), RequestError>>,
    ) -> Result<bool, RequestError> {
        if !job.read(JobState::is_receiving) {
            return Ok(false);
        }
        let _source = job.register_source();
        let _entry = job.assembly.source_limits.register_source(&stream, job.claim.account.1);
        let read_source = async {
            let upload = stream.is_upload.then_some(&stream.transfer);
            let _memory = self.reserve_memory(job, stream.sender, upload).await?;
            read_source.await
        };
        tokio::select! {
            biased;
            result = read_source => {
                result.map(|()| true).inspect_err(|error| job.record_refusal(error.0))
            }
            () = sleep_until(job.release_deadline) => Err(Reason::NotAssigned.into()),
            () = job.wait_until(|state| !state.is_receiving()) => Ok(false),
        }
    }

    /// Reserves memory for one copy of the job's bundle in parts and one in a single piece.
    pub(super) async fn reserve_memory(
        &self,
        job: &Job,
        sender: PeerId,
        upload: Option<&Arc<Transfer>>,
    ) -> Result<(MemoryPermit, Option<EvictablePermit>), Refusal> {
        let len = 2 * job.package.max_bundle_len();
        let budget =
            if job.is_repeated { &self.repeated_upload_memory } else { &self.upload_memory };
        let upload_permit = match upload {
            Some(transfer) => Some(budget.acquire(sender, len, transfer).await),
            None => None,
        };
        let refusal = Reason::Overloaded.retry_after(self.chain.timing.overload_retry_delay);
        Ok((self.memory.acquire_unless_full(sender, len).await.ok_or(refusal)?, upload_permit))
    }

    /// Returns the buffer for one source's bytes, and the work that runs beside their arrival.
    pub(super) fn open_source<'a>(
        self: &'a Arc<Self>,
        job: &'a Arc<Job>,
        origin: ImportOrigin,
    ) -> (BundleWriter<'a>, impl Future<Output = Result<Completion, RequestError>>) {
        let mut prefix = BundlePrefix::new(job.package.clone());
        let (imports, claimed_mappings, max_len) = match origin {
            ImportOrigin::Network => {
                let has_imports = job.package.import_count() > 0;
                let imports = has_imports.then(|| self.get_or_start_imports(job, &mut prefix));
                (imports, None, job.package.imports_offset())
            }
            ImportOrigin::Source { claimed_mappings } => {
                (None, claimed_mappings, job.package.max_bundle_len())
            }
        };
        let completion = async move {
            if let Some(imports) = imports {
                imports.fetch().await?;
                return Ok(Completion::Join(imports));
            }
            let mappings = ResolvedImports::resolve(self, job, Vec::new()).await?.mappings;
            if claimed_mappings.is_some_and(|claimed| claimed != mappings) {
                return Err(Reason::BadMappings.into());
            }
            Ok(Completion::Verify(mappings))
        };
        (BundleWriter::new(job, prefix, max_len), completion)
    }
}
