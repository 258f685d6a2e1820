//! Computes a job's report, and hands each kind of shard to the distribution as soon as it exists.

use std::{future::pending, sync::Arc};

use coreguard_coding::{BundleShards, EncodedPackage, SegmentShards};
use coreguard_protocol::VerifiedBundle;
use coreguard_refine::{ComputedReport, Refiner, ReportError, refine_bundle};
use coreguard_runtime::get_thread_cpu_time;
use futures::FutureExt;
use tokio::time::sleep;

use super::{handle::Job, job::JobState, scheduler::Reservation};
use crate::{
    Milestone,
    chain::Chain,
    distribution::{Distributor, EarlyShards, ScatterTask},
    request::RequestError,
};

/// What one job's computation uses.
pub struct Computation<'a> {
    pub chain: &'a Chain,
    pub refiner: &'a Arc<dyn Refiner>,
    pub distributor: &'a Distributor,
    pub reservation: &'a Reservation<'a>,
}

impl Computation<'_> {
    /// Each step of the encoding starts only while the reservation has a CPU.
    pub async fn compute_report(
        &self,
        job: &Arc<Job>,
        bundle: &VerifiedBundle,
        scatter_task: &mut ScatterTask<'_, JobState>,
    ) -> Result<ComputedReport, RequestError> {
        let (code, encoded_bundle) = (self.chain.parameters().code(), bundle.encoded().clone());
        let encode_bundle = async {
            self.reservation.wait_until_running().await;
            let has_spare_cpu = self.reservation.has_spare_cpu();
            let encode = move |_: &_| {
                let shards = BundleShards::encode(code, &encoded_bundle);
                // On refine's CPU, this would delay the shards, which are sent before their hashes.
                if has_spare_cpu {
                    shards.hash_rows();
                }
                shards
            };
            self.reservation.run(encode).await
        };
        let bundle_shards = encode_bundle.shared();
        let refine = self.reservation.run({
            let (refiner, job, bundle) = (self.refiner.clone(), job.clone(), bundle.clone());
            move |control| {
                let start = get_thread_cpu_time();
                let refined = refine_bundle(&*refiner, &bundle, control)?;
                job.record_refine(get_thread_cpu_time() - start + control.get_worker_cpu_time());
                control.checkpoint()?;
                Ok::<_, ReportError>(job.measure_encoding(|| {
                    let exports = refined.hash_exports();
                    (refined, SegmentShards::encode(code, &exports), exports)
                }))
            }
        });
        let send_bundle_shards = async {
            self.reservation.wait_until_running().await;
            // Assurers receive their own cores' bundles at about this time, and for about as long.
            let delay = job.get_age().min(self.chain.timing.max_early_delay);
            let (shards, ()) = tokio::join!(biased; bundle_shards.clone(), sleep(delay));
            let has_spare_cpu = self.reservation.has_spare_cpu();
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
        let commit = move |_: &_| {
            let shards =
                job.measure_encoding(|| EncodedPackage::commit(bundle_shards, segment_shards));
            job.record(Milestone::Encoded);
            refined.build_report(exports, shards)
        };
        Ok(self.reservation.run(commit).await)
    }
}
