//! What a builder that looks for a fallback core is told about this guarantor's jobs (CE 250).

use std::time::Duration;

use coreguard_protocol::{
    Public,
    messages::{GuarantorLoad, Stage},
};
use coreguard_refine::BuilderAuthorizer;
use coreguard_request::methods::GetGuarantorLoad;

use super::{Guarantor, job::JobState};
use crate::request::{Call, RequestError};

/// Always includes a finished job of a builder that submits in every slot.
const RECENT_SLOTS: f64 = 1.5;

impl Guarantor {
    pub async fn serve_load(
        &self,
        mut call: Call<'_, GetGuarantorLoad>,
    ) -> Result<(), RequestError> {
        let builder = call.receive().await?;
        call.reply(&self.measure_load(builder)).await
    }

    fn measure_load(&self, asking_builder: Public) -> GuarantorLoad {
        let max_age = self.chain.parameters().slot_duration().mul_f64(RECENT_SLOTS);
        let (mut pending_job_count, mut compute_time) = (0, Duration::ZERO);
        for job in self.state.jobs.lock().values() {
            let is_idle = |state: &JobState| state.is_abandoned() || state.get_result().is_some();
            pending_job_count +=
                u32::from(!job.read(is_idle) && job.get_progress().stage < Stage::Signed);
            let is_foreign = BuilderAuthorizer::parse(job.package.contents())
                .is_ok_and(|authorizer| authorizer.builder != asking_builder);
            if is_foreign && job.get_age() < max_age {
                let cpu_times = job.get_timeline().cpu_times;
                compute_time += cpu_times.refine + cpu_times.encode;
            }
        }
        let recent_compute_ms = compute_time.as_millis() as u32;
        GuarantorLoad { pending_job_count, recent_compute_ms }
    }
}
