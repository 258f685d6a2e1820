//! The only owner of the validator's secret keys and of its signing log.
//!
//! Each method enforces the rules for its kind of signature, so no caller can skip them.

use std::{sync::Arc, time::Duration};

use coreguard_protocol::{
    Assurance, ChainView, Package, Reason, Refusal, Seed, Signature, SigningKey, Slot,
    WorkReportHash, get_guarantee_message,
    messages::{ReportSignature, TicketBody, TicketEnvelope, TicketId},
};
use coreguard_runtime::{Pool, run_blocking};
use coreguard_store::{SigningError, SigningLog};
use coreguard_tickets::{Lottery, RingProver};
use jam_std_common::bandersnatch::{Secret, vrf};
use tokio::time::sleep;

use crate::{
    chain::Chain,
    custody::{AssurableShard, SyncProgress},
    request::RequestError,
};

const SYNCING_RETRY_DELAY: Duration = Duration::from_secs(1);

pub struct Signer {
    key: SigningKey,
    ticket_key: Secret,
    log: Arc<SigningLog>,
    chain: Arc<Chain>,
    progress: Arc<SyncProgress>,
}

impl Signer {
    pub fn new(
        seed: Seed,
        log: Arc<SigningLog>,
        chain: Arc<Chain>,
        progress: Arc<SyncProgress>,
    ) -> Self {
        let (key, ticket_key) = (seed.derive_signing_key(), seed.derive_keyset().bandersnatch);
        Self { key, ticket_key, log, chain, progress }
    }

    /// Returns the oldest anchor that may be signed without a log entry, or refuses while syncing.
    pub fn get_first_signable_anchor(&self) -> Result<Slot, Refusal> {
        (self.chain.agreement.get_first_signable_anchor())
            .filter(|_| self.progress.is_caught_up())
            .ok_or(Reason::Syncing.retry_after(SYNCING_RETRY_DELAY))
    }

    /// Removes the log's entries as their packages leave the signing window.
    pub async fn prune_log(self: Arc<Self>) {
        let parameters = self.chain.parameters();
        loop {
            sleep(parameters.slot_duration()).await;
            // A wrong time only makes the log refuse more, so the agreement of R peers suffices.
            let Some(time) = self.chain.agreement.get_agreed_time() else { continue };
            let (log, slot) = (self.log.clone(), self.chain.get_earliest_slot(time));
            let end_anchor = slot.saturating_sub(parameters.window_slots() + 1);
            if let Err(error) = run_blocking(Pool::Background, move || log.prune(end_anchor)).await
            {
                tracing::error!(%error, "cannot prune the signing log");
            }
        }
    }

    /// Returns whether the signing log has a report of `package`.
    pub fn has_signed(&self, package: &Package) -> bool {
        self.log.contains(&package.hash().0)
    }

    /// Signs `report_hash` once the signing log has made it the only report of `package`.
    pub async fn sign_report(
        &self,
        package: &Package,
        report_hash: WorkReportHash,
    ) -> Result<ReportSignature, RequestError> {
        let first_signable_anchor = self.get_first_signable_anchor()?;
        let (log, package_hash, anchor_slot) =
            (self.log.clone(), package.hash(), package.anchor_slot());
        let record =
            move || log.record(package_hash.0, report_hash.0, anchor_slot, first_signable_anchor);
        run_blocking(Pool::Short, record).await.map_err(|error| match error {
            SigningError::Conflict { .. } => {
                tracing::error!(%error, "refused to sign a second report for one package");
                Reason::ConflictingReport.into()
            }
            SigningError::Unrecorded => Reason::AnchoredBeforeStart.into(),
            SigningError::Store(error) => RequestError::from(error),
        })?;
        let signature = self.key.sign(&get_guarantee_message(report_hash));
        Ok(ReportSignature { report_hash, signature })
    }

    pub fn sign_assurance(&self, shard: &AssurableShard) -> Result<Assurance, Refusal> {
        let (chain, guarantee) = (&self.chain, shard.guarantee());
        self.get_first_signable_anchor()?;
        let slot = chain.get_current_slot();
        chain.get_epoch_at(slot).ok_or(Reason::UnknownEpoch)?;
        if guarantee.is_expired(chain.parameters(), slot) {
            return Err(Reason::Expired.into());
        }
        let validator = chain.parameters().get_shard_holder(guarantee.core(), shard.index());
        Ok(Assurance::sign(chain.network(), guarantee, validator, &self.key))
    }

    /// Signs that ticket `id` is durable in the pool of `lottery`.
    pub fn sign_ticket_acknowledgement(
        &self,
        lottery: &Lottery,
        id: TicketId,
    ) -> Result<Signature, Refusal> {
        self.get_first_signable_anchor()?;
        Ok(lottery.sign_acknowledgement(id, &self.key))
    }

    /// Returns whether the ring of `lottery` has this validator's Bandersnatch key at `index`.
    pub fn is_ring_member(&self, lottery: &Lottery, index: usize) -> bool {
        lottery.get_ring()[index] == self.ticket_key.public()
    }

    /// Makes the ticket of ring member `index` for `attempt`.
    pub async fn prove_ticket(
        &self,
        lottery: &Lottery,
        prover: Arc<RingProver>,
        index: usize,
        attempt: u8,
    ) -> TicketEnvelope {
        let (key, entropy) = (self.ticket_key.clone(), lottery.entropy());
        run_blocking(Pool::Background, move || prover.prove(index, &key, entropy, attempt)).await
    }

    pub async fn sign_ticket_ownership(
        &self,
        lottery: &Lottery,
        ticket: TicketBody,
    ) -> vrf::Signature {
        let (key, lottery) = (self.ticket_key.clone(), lottery.clone());
        run_blocking(Pool::Background, move || lottery.sign_ownership(ticket, &key)).await
    }
}
