//! Computes a job's report, and hands each kind of shard to the distribution as soon as it exists.

use std::{future::pending, sync::Arc};

use coreguard_coding::{BundleShards, EncodedPackage, SegmentShards};
use coreguard_protocol::VerifiedBundle;
use coreguard_refine::{ComputedReport, RefineControl, ReportError, refine_bundle};
use coreguard_runtime::{Pool, get_thread_cpu_time, run_blocking};
use futures::FutureExt;
use tokio::time::{sleep, timeout};

use super::{Guarantor, handle::Job, job::JobState};
use crate::{
    Milestone,
    distribution::{EarlyShards, ScatterTask},
    limits::CpuClaim,
    request::RequestError,
};

impl Guarantor {
    /// Waits for the job's turn on a CPU. Returns `None` if the co-guarantors have meanwhile made
    /// the package available.
    pub(super) async fn acquire_cpu(&self, job: &Job) -> Option<impl Drop + use<'_>> {
        let claim = CpuClaim {
            anchor_slot: job.package.anchor_slot(),
            package_hash: job.package.hash(),
            admission_instant: job.admission_instant,
        };
        tokio::select! {
            biased;
            () = job.wait_until(|state| state.guarantee().is_some()) => {}
            turn = self.cpu_queue.acquire(claim) => return Some(turn),
        }
        // A third report is of use only if the two signers' scatter fails.
        let _ = timeout(self.chain.timing.standby_delay, job.collector.wait_until_settled()).await;
        tokio::select! {
            biased;
            () = job.collector.wait_until_settled() => None,
            turn = self.cpu_queue.acquire(claim) => Some(turn),
        }
    }

    pub(super) async fn compute_report(
        &self,
        job: &Arc<Job>,
        bundle: &VerifiedBundle,
        scatter_task: &mut ScatterTask<'_, JobState>,
    ) -> Result<ComputedReport, RequestError> {
        let (code, encoded_bundle) = (self.chain.parameters().code(), bundle.encoded().clone());
        let bundle_shards = run_blocking(Pool::Long, move || {
            let shards = BundleShards::encode(code, &encoded_bundle);
            shards.hash_rows();
            shards
        })
        .shared();
        let refine = run_blocking(Pool::Long, {
            let (refiner, job, bundle) = (self.refiner.clone(), job.clone(), bundle.clone());
            move || {
                let start = get_thread_cpu_time();
                let refined = refine_bundle(&*refiner, &bundle, &RefineControl::default())?;
                job.record_refine(get_thread_cpu_time() - start);
                Ok::<_, ReportError>(job.measure_encoding(|| {
                    let exports = refined.hash_exports();
                    (refined, SegmentShards::encode(code, &exports), exports)
                }))
            }
        });
        let send_bundle_shards = async {
            // Assurers receive their own cores' bundles at about this time, and for about as long.
            let delay = job.get_age().min(self.chain.timing.max_early_delay);
            let (shards, ()) = tokio::join!(biased; bundle_shards.clone(), sleep(delay));
            let has_spare_cpu = self.cpu_queue.has_spare_cpu();
            let shards = EarlyShards::DuringRefine { bundle_shards: &shards, has_spare_cpu };
            self.distributor.send_early(scatter_task, shards);
            pending().await
        };
        let (refined, segment_shards, exports) = tokio::select! {
            biased;
            never = send_bundle_shards => never,
            result = refine => result.map_err(RequestError::from_local)?,
        };
        let bundle_shards = bundle_shards.await;
        let shards = EarlyShards::AfterRefine(&bundle_shards, &segment_shards);
        self.distributor.send_early(scatter_task, shards);

        let job = job.clone();
        let commit = move || {
            let shards =
                job.measure_encoding(|| EncodedPackage::commit(bundle_shards, segment_shards));
            job.record(Milestone::Encoded);
            refined.build_report(exports, shards)
        };
        Ok(run_blocking(Pool::Long, commit).await)
    }
}
