//! Collects a fresh availability certificate from the assurers (CE 206).

use std::time::Duration;

use coreguard_network::TrafficClass;
use coreguard_protocol::{Assurance, Certificate, VerifiedGuarantee};
use coreguard_request::{call, gather::Failure, methods::GetAssurance};
use coreguard_runtime::{Pool, run_blocking};

use crate::{Error, FetchOptions, Recovery, Source, peers::Holder, recovery::Fetch};

impl Recovery {
    /// Returns a verified certificate from the validators that now hold the shards of `guarantee`.
    pub async fn collect_certificate(
        &self,
        guarantee: &VerifiedGuarantee,
        timeout: Duration,
    ) -> Result<Certificate, Error> {
        self.check_retention(guarantee)?;
        let class = TrafficClass::Reads;
        let fetch = Fetch::start(FetchOptions { source: Source::Shards, class, timeout });
        // A certificate for the previous epoch admits both the outgoing and the incoming keys.
        let previous_epoch = self.get_latest_epoch()?.index().saturating_sub(1);
        let epoch = previous_epoch.max(self.get_guarantee_epoch(guarantee));
        let request_assurance = |holder: Holder| async move {
            let (endpoint, report_hash) = (&self.inner.endpoint, guarantee.report_hash());
            let assurance =
                call::<GetAssurance>(endpoint, &holder.to_peer(), class, &report_hash).await?;
            let (chain, guarantee) = (self.inner.chain.clone(), guarantee.clone());
            let verify = move || Assurance::verify_all(&*chain, &guarantee, epoch, &[assurance])[0];
            let is_valid =
                assurance.validator == holder.validator && run_blocking(Pool::Short, verify).await;
            is_valid.then_some(assurance).ok_or(Failure::Invalid)
        };
        let quorum = self.parameters().quorum();
        let candidates =
            self.plan_assurer_requests(self.rank_assurers(epoch)?, quorum, size_of::<Assurance>());
        let assurances = self.collect(candidates, fetch.deadline, request_assurance).await;
        if assurances.len() < quorum {
            return Err(Error::NoQuorum { actual: assurances.len(), quorum });
        }
        Ok(Certificate { epoch, assurances: assurances.into_values().collect() })
    }
}
