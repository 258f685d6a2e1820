//! One upload or share of a package. Any of them may be slow or false, so each has its own buffer.

use std::sync::Arc;

use coreguard_protocol::{BundlePrefix, Mappings, PeerId, Reason, ValIndex, VerifiedBundle};
use futures::TryFutureExt;
use tokio::time::sleep_until;

use super::{feed::FeedWriter, imports::Imports, resolution::ResolvedImports};
use crate::{
    Milestone,
    guarantor::{Guarantor, handle::Job, job::JobState},
    request::RequestError,
};

/// Supplies what the bytes of a source lack to be a verified bundle.
#[derive(Clone)]
pub enum Completion {
    /// The source has the imports, which are verified against these roots.
    Verify(Mappings),
    /// The source ends with the extrinsics.
    Join(Arc<Imports>),
}

impl Completion {
    /// Runs `read_source` while any imports are fetched.
    pub async fn run_beside(
        &self,
        read_source: impl Future<Output = Result<(), RequestError>>,
    ) -> Result<(), RequestError> {
        match self {
            Self::Verify(_) => read_source.await,
            Self::Join(imports) => {
                tokio::try_join!(biased; imports.fetch().err_into(), read_source).map(drop)
            }
        }
    }

    /// Returns the bundle that `writer` has, or starts.
    pub async fn finish(&self, writer: FeedWriter<'_>) -> Result<VerifiedBundle, RequestError> {
        let this = self.clone();
        let complete = move |prefix: BundlePrefix| match this {
            Self::Verify(mappings) => prefix.verify(mappings),
            Self::Join(imports) => Ok(imports.join(prefix)?),
        };
        Ok(writer.finish(complete).await?)
    }
}

impl Guarantor {
    /// Reads one source of the job's bundle, until it or another source has delivered it. Returns
    /// whether this one did.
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
            () = sleep_until(job.release_deadline) => Err(Reason::NotAssigned.into()),
            () = job.wait_until(|state| !state.is_receiving()) => Ok(false),
        }
    }

    /// Resolves the imports, which `importers` fetch, or the source has if there are none. Refuses
    /// `claimed_mappings` that differ from this validator's own.
    pub(super) async fn open_source<'a>(
        self: &Arc<Self>,
        job: &'a Arc<Job>,
        claimed_mappings: Option<&Mappings>,
        importers: &[ValIndex],
    ) -> Result<(Mappings, FeedWriter<'a>, Completion), RequestError> {
        let resolved = ResolvedImports::resolve(self, &job.package).await?;
        let mappings = resolved.mappings.clone();
        if claimed_mappings.is_some_and(|claimed| *claimed != mappings) {
            return Err(Reason::BadMappings.into());
        }
        job.record(Milestone::Resolved);
        let mut prefix = BundlePrefix::new(job.package.clone());
        let completion = match importers {
            [] => Completion::Verify(mappings.clone()),
            _ => Completion::Join(self.get_or_start_imports(
                job,
                resolved,
                importers,
                &mut prefix,
            )?),
        };
        Ok((mappings, FeedWriter::new(job, prefix, get_max_source_len(job, importers)), completion))
    }
}

/// Returns a bound on the bytes of the bundle that do not come from `importers`.
pub fn get_max_source_len(job: &Job, importers: &[ValIndex]) -> usize {
    if importers.is_empty() { job.package.max_bundle_len() } else { job.package.imports_offset() }
}
