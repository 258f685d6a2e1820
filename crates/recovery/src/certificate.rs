//! Collects a fresh availability certificate from the assurers (CE 206).

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use coreguard_network::TrafficClass;
use coreguard_protocol::{Assurance, Certificate, Epoch, EpochIndex, VerifiedGuarantee};
use coreguard_request::{Decision, Fanout, call, gather::Failure, methods::GetAssurance};
use coreguard_runtime::{Pool, run_blocking};
use futures::FutureExt;

use crate::{Error, FetchOptions, Recovery, Source, peers::Holder, recovery::Fetch};

/// How long the newer keys may lack a quorum before those of an earlier replacement are asked too.
const HANDOVER_DELAY: Duration = Duration::from_secs(1);

impl Recovery {
    /// Returns a verified certificate from the validators that now hold the shards of `guarantee`.
    pub async fn collect_certificate(
        &self,
        guarantee: &VerifiedGuarantee,
        timeout: Duration,
    ) -> Result<Certificate, Error> {
        self.check_retention(guarantee)?;
        let class = TrafficClass::Reads;
        let fetch = &Fetch::start(FetchOptions { source: Source::Shards, class, timeout });
        // A certificate for the previous epoch admits both the outgoing and the incoming keys.
        let first_epoch = self.get_guarantee_epoch(guarantee);
        let latest = &*self.get_holder_epoch(guarantee)?;
        let last_epoch = latest.index().saturating_sub(1).max(first_epoch);
        let mut epochs = self.list_handover_epochs(first_epoch, last_epoch);
        epochs.insert(last_epoch);
        let mut attempts = Vec::new();
        for epoch in epochs.into_iter().rev() {
            let needs_successor = epoch < last_epoch;
            let attempt = self.collect_assurances(guarantee, epoch, latest, needs_successor, fetch);
            attempts.push(attempt.boxed());
        }
        let mut outcome = None;
        let add_result = |result: Result<Certificate, Error>| {
            let decision = Decision::stop_if(result.is_ok());
            if result.is_ok() || outcome.is_none() {
                outcome = Some(result);
            }
            decision
        };
        Fanout::new(attempts, 1).widen_every(HANDOVER_DELAY).run(add_result).boxed().await;
        outcome.unwrap_or(Err(Error::Unreachable))
    }

    /// Returns the epoch of the current holders. A local clock that is past the retention of
    /// `guarantee` would give an invalid certificate, so the validators' time then decides.
    fn get_holder_epoch(&self, guarantee: &VerifiedGuarantee) -> Result<Arc<Epoch>, Error> {
        let (parameters, latest) = (self.parameters(), self.get_latest_epoch()?);
        if !guarantee.is_expired(parameters, parameters.get_epoch_start(latest.index())) {
            return Ok(latest);
        }
        let index = parameters.get_epoch_index(self.get_retention_slot()).min(latest.index());
        self.inner.chain.get_epoch(index).ok_or(Error::UnknownEpoch(index))
    }

    /// Returns the epochs of `first_epoch..end_epoch` after which some index has another key.
    fn list_handover_epochs(
        &self,
        first_epoch: EpochIndex,
        end_epoch: EpochIndex,
    ) -> BTreeSet<EpochIndex> {
        let is_replaced = |validator, epochs| {
            let holders = self.inner.chain.get_holders(validator, epochs);
            holders.iter().any(|holder| holder.ed25519 != holders[0].ed25519)
        };
        (0..self.parameters().validator_count)
            .filter(|&validator| is_replaced(validator, first_epoch..end_epoch + 1))
            .flat_map(|validator| {
                (first_epoch..end_epoch)
                    .filter(move |&epoch| is_replaced(validator, epoch..epoch + 2))
            })
            .collect()
    }

    /// Collects a certificate from the keys of `epoch` and the next one. With `needs_successor`, a
    /// replaced key is asked only if the holder of its index in `latest` lists the report.
    async fn collect_assurances(
        &self,
        guarantee: &VerifiedGuarantee,
        epoch: EpochIndex,
        latest: &Epoch,
        needs_successor: bool,
        fetch: &Fetch,
    ) -> Result<Certificate, Error> {
        let class = TrafficClass::Reads;
        let request_assurance = |holder: Holder| async move {
            let (endpoint, report_hash) = (&self.inner.endpoint, guarantee.report_hash());
            let current = latest.get_validator(holder.validator).to_peer();
            if needs_successor
                && current.id != holder.id
                && self.select_listed(&current, vec![guarantee]).await.is_empty()
            {
                return Err(Failure::UNANSWERED);
            }
            let assurance =
                call::<GetAssurance>(endpoint, &holder.to_peer(), class, &report_hash).await?;
            let (chain, guarantee) = (self.inner.chain.clone(), guarantee.clone());
            let verify = move || Assurance::verify_all(&*chain, &guarantee, epoch, &[assurance])[0];
            let is_valid =
                assurance.validator == holder.validator && run_blocking(Pool::Short, verify).await;
            is_valid.then_some(assurance).ok_or(Failure::Invalid)
        };
        let quorum = self.parameters().quorum();
        // The signature of a later key would count as a bad reply.
        let mut holders = self.rank_assurers(epoch)?;
        holders.retain(|holder| {
            let signers = self.inner.chain.get_holders(holder.validator, epoch..epoch + 2);
            signers.iter().any(|signer| signer.ed25519 == holder.id.0)
        });
        let candidates = self.plan_assurer_requests(holders, quorum, size_of::<Assurance>());
        let assurances = self.collect(candidates, fetch.deadline.clone(), request_assurance).await;
        if assurances.len() < quorum {
            return Err(Error::NoQuorum { actual: assurances.len(), quorum });
        }
        Ok(Certificate { epoch, assurances: assurances.into_values().collect() })
    }
}
