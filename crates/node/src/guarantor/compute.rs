//! Computes a job's report, and hands each kind of shard to the distribution as soon as it exists.

use std::{future::pending, sync::Arc};

use coreguard_coding::{BundleShards, EncodedPackage, SegmentShards};
use coreguard_protocol::VerifiedBundle;
use coreguard_refine::{ComputedReport, Refiner, ReportError, refine_bundle};
use coreguard_runtime::get_thread_cpu_time;
use futures::FutureExt;
use tokio::{sync::oneshot, time::sleep};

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
        // On a shared CPU, hashing now would delay the end of refine, and so the first shard.
        let should_hash = self.reservation.has_spare_cpu();
        let encode_bundle = move |_: &_| {
            let shards = BundleShards::encode(code, &encoded_bundle);
            if should_hash {
                shards.hash_rows();
            }
            shards
        };
        let bundle_shards = self.reservation.run(encode_bundle).shared();
        let refine = self.reservation.run({
            let (refiner, job, bundle) = (self.refiner.clone(), job.clone(), bundle.clone());
            move |control| {
                let start = get_thread_cpu_time();
                let refined = refine_bundle(&*refiner, &bundle, control)?;
                job.record_refine(get_thread_cpu_time() - start + control.get_worker_cpu_time());
                Ok::<_, ReportError>(refined)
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
        let refined = tokio::select! {
            biased;
            never = send_bundle_shards => never,
            result = refine => result.map_err(RequestError::from_local)?,
        };
        let bundle_shards = bundle_shards.await;

        let (sender, receiver) = oneshot::channel();
        let encode = self.reservation.run({
            let (job, bundle_shards) = (job.clone(), bundle_shards.clone());
            move |control| {
                let (exports, shards) = job.measure_encoding(|| {
                    let exports = refined.hash_exports();
                    let segment_shards = SegmentShards::encode(code, &exports);
                    // The receiver is gone only if the job was cancelled.
                    let _ = sender.send(segment_shards.clone());
                    control.checkpoint()?;
                    Ok::<_, ReportError>((
                        exports,
                        EncodedPackage::commit(bundle_shards, segment_shards),
                    ))
                })?;
                job.record(Milestone::Encoded);
                Ok::<_, ReportError>(refined.build_report(exports, shards))
            }
        });
        let send_shards = async {
            let segment_shards = tokio::select! {
                biased;
                never = self.distributor.send_during_encoding(scatter_task, &bundle_shards) => match never {},
                segment_shards = receiver => segment_shards,
            };
            if let Ok(segment_shards) = segment_shards {
                let shards = EarlyShards::AfterRefine(&bundle_shards, &segment_shards);
                self.distributor.send_early(scatter_task, shards);
            }
        };
        tokio::join!(biased; encode, send_shards).0.map_err(RequestError::from_local)
    }
}
