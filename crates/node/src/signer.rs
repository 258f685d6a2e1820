//! The only owner of the validator's secret keys and of its signing log. The ledger's replica gets
//! a copy of the keys, and has its own log.
//!
//! Each method enforces the rules for its kind of signature, so no caller can skip them.

use std::{collections::BTreeSet, sync::Arc};

use coreguard_ledger::Permission;
use coreguard_protocol::{
    AddressAnnouncement, Assurance, ChainView, CoreBudget, CoreIndex, HostPort, Package, Reason,
    Refusal, Seed, Signature, SigningKey, Slot, ValIndex, WorkReportHash, get_guarantee_message,
    messages::{ReportSignature, TicketBody, TicketEnvelope, TicketId},
};
use coreguard_runtime::{Pool, run_blocking, run_durable_write, sleep_approximately};
use coreguard_store::{SigningError, SigningLog};
use coreguard_tickets::{Lottery, RingProver};
use jam_std_common::bandersnatch::{Secret, vrf};

use crate::{
    chain::Chain,
    custody::{AssurableShard, Custody, SyncProgress, VerifiedHandover},
    ledger::Ledger,
    request::RequestError,
    timing::SYNCING_RETRY_DELAY,
};

/// The signing log keeps this many reports, or those of a signing window if that can have more.
const MIN_LOGGED_REPORTS: usize = 65_536;

/// The core, report hash and validator index of an assurance that has passed all rules.
pub struct AssurancePermit((CoreIndex, WorkReportHash, ValIndex));

pub struct Signer {
    key: SigningKey,
    ticket_key: Secret,
    log: Arc<SigningLog>,
    chain: Arc<Chain>,
    progress: Arc<SyncProgress>,
    ledger: Arc<Ledger>,
}

impl Signer {
    pub fn new(
        seed: Seed,
        log: Arc<SigningLog>,
        chain: Arc<Chain>,
        custody: &Custody,
        ledger: Arc<Ledger>,
    ) -> Self {
        let (key, ticket_key) = (seed.derive_signing_key(), seed.derive_keyset().bandersnatch);
        Self { key, ticket_key, log, chain, progress: custody.progress.clone(), ledger }
    }

    /// Returns the oldest anchor that may be signed without a log entry, or refuses while syncing.
    pub fn get_first_signable_anchor(&self) -> Result<Slot, Refusal> {
        self.check_synced()?;
        // Operators restart the next validators once this one signs, so it must assure by then.
        let epoch = self.chain.get_epoch_at(self.chain.get_current_slot());
        let is_member =
            epoch.is_some_and(|epoch| epoch.find_validator(&self.chain.own_key).is_some());
        (self.chain.agreement.get_first_signable_anchor())
            .filter(|_| !is_member || self.ledger.is_head_confirmed())
            .ok_or(Reason::Syncing.retry_after(SYNCING_RETRY_DELAY))
    }

    /// Bounds the signing log, and keeps its compaction off the path of a package.
    pub async fn prune_log(self: Arc<Self>) {
        loop {
            let log = self.log.clone();
            let max_report_count = self.get_max_window_report_count().max(MIN_LOGGED_REPORTS);
            let prune = move || log.prune(max_report_count);
            if let Err(error) = run_blocking(Pool::Background, prune).await {
                tracing::error!(%error, "cannot prune the signing log");
            }
            sleep_approximately(self.chain.parameters().slot_duration()).await;
        }
    }

    fn get_max_window_report_count(&self) -> usize {
        let (parameters, slot) = (self.chain.parameters(), self.chain.get_current_slot());
        let first_slot = slot.saturating_sub(parameters.window_slots());
        let rotations = BTreeSet::from_iter(
            (first_slot..=slot).map(|slot| parameters.get_rotation(slot).start),
        );
        let get_limit = |slot| {
            let budget = CoreBudget::find(&*self.chain, slot)?;
            Some(budget.get_group_report_limit(&parameters.get_rotation(slot)))
        };
        rotations.into_iter().filter_map(get_limit).sum()
    }

    /// Signs this validator's address, which no rule restricts.
    pub fn sign_address(&self, sequence: u64, address: Option<HostPort>) -> AddressAnnouncement {
        AddressAnnouncement::sign(&self.chain.network().id(), &self.key, sequence, address)
    }

    /// Returns whether the signing log has a report of `package`.
    pub fn has_signed(&self, package: &Package) -> bool {
        self.log.contains(&package.hash().0)
    }

    /// Returns the reports in the signing log that are anchored from `first_anchor_slot` on.
    pub fn list_signed(&self, first_anchor_slot: Slot) -> Vec<WorkReportHash> {
        self.log.list_reports(first_anchor_slot).into_iter().map(Into::into).collect()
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
        run_durable_write(record).await.map_err(|error| match error {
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

    /// Refuses until R peers agree with the clock and the newest guarantees are fetched.
    fn check_synced(&self) -> Result<(), Refusal> {
        let synced =
            self.chain.agreement.get_agreed_time().filter(|_| self.progress.is_caught_up());
        synced.map(drop).ok_or(Reason::Syncing.retry_after(SYNCING_RETRY_DELAY))
    }

    /// As [`Self::permit_assurances`] and [`Self::sign_assurances`] for one shard.
    pub async fn sign_assurance(&self, shard: AssurableShard) -> Result<Assurance, RequestError> {
        let permits = self.permit_assurances(vec![Ok(shard)]).await;
        let result = self.sign_assurances(permits).pop().expect("each shard has a result");
        result.map(|(_, assurance)| assurance)
    }

    /// Permits only what the ledger's rule Assure does, so that no receipt's package expires.
    pub async fn permit_assurances(
        &self,
        shards: Vec<Result<AssurableShard, RequestError>>,
    ) -> Vec<Result<AssurancePermit, RequestError>> {
        let readiness = self.check_synced().and_then(|()| {
            let epoch = self.chain.get_epoch_at(self.chain.get_current_slot());
            epoch.map(drop).ok_or(Reason::UnknownEpoch.into())
        });
        let mut permits = Vec::with_capacity(shards.len());
        for shard in shards {
            permits.push(match (shard, readiness) {
                (Ok(shard), Ok(())) => self.permit_assurance(&shard).await.map_err(Into::into),
                (Ok(_), Err(refusal)) => Err(refusal.into()),
                (Err(error), _) => Err(error),
            });
        }
        permits
    }

    async fn permit_assurance(&self, shard: &AssurableShard) -> Result<AssurancePermit, Refusal> {
        let (chain, guarantee) = (&self.chain, shard.guarantee());
        if guarantee.anchor_slot() < chain.get_retained_start() {
            return Err(Reason::Expired.into());
        }
        let is_permitted = match self.ledger.request_assurance(guarantee.into()) {
            Permission::Granted => true,
            Permission::Refused => false,
            Permission::Unknown => return Err(Reason::Syncing.retry_after(SYNCING_RETRY_DELAY)),
            Permission::IfCertified => {
                let (ledger, core, position) =
                    (self.ledger.clone(), guarantee.core(), guarantee.into());
                let confirm = move || ledger.create_confirmer().confirm_shard(core, position);
                run_blocking(Pool::Short, confirm).await.map_err(|error| error.0)?
            }
        };
        if !is_permitted {
            return Err(Reason::StaleAnchor.into());
        }
        let validator = chain.parameters().get_shard_holder(guarantee.core(), shard.index());
        Ok(AssurancePermit((guarantee.core(), guarantee.report_hash(), validator)))
    }

    /// Signs all `permits` in one batch, and passes their errors on.
    pub fn sign_assurances(
        &self,
        permits: Vec<Result<AssurancePermit, RequestError>>,
    ) -> Vec<Result<(WorkReportHash, Assurance), RequestError>> {
        let shards = Vec::from_iter(permits.iter().flatten().map(|permit| permit.0));
        let mut assurances =
            Assurance::sign_all(self.chain.network(), &shards, &self.key).into_iter();
        let mut to_result = |AssurancePermit((_, report_hash, _))| {
            (report_hash, assurances.next().expect("each permit has an assurance"))
        };
        permits.into_iter().map(|permit| permit.map(&mut to_result)).collect()
    }

    /// Signs that the shards of an earlier holder of this validator's index are durable here.
    pub fn sign_handover(&self, handover: &VerifiedHandover) -> Result<Signature, Refusal> {
        self.check_synced()?;
        let (chain, statement) = (&self.chain, handover.statement());
        let epoch =
            chain.get_latest_epoch(chain.parameters().get_epoch_index(chain.get_current_slot()));
        if epoch.find_validator(&chain.own_key) != Some(statement.validator) {
            return Err(Reason::NotAssigned.into());
        }
        Ok(statement.sign(chain.network(), &self.key))
    }

    /// Signs that ticket `id` is durable in the pool of `lottery`.
    pub fn sign_ticket_acknowledgement(
        &self,
        lottery: &Lottery,
        id: TicketId,
    ) -> Result<Signature, Refusal> {
        self.check_synced()?;
        Ok(lottery.sign_acknowledgement(id, &self.key))
    }

    /// Returns whether the ring of `lottery` has this validator's Bandersnatch key at `index`.
    pub fn is_ring_member(&self, lottery: &Lottery, index: usize) -> bool {
        lottery.get_ring()[index] == self.ticket_key.public()
    }

    /// Returns the body of this validator's ticket for `attempt`, without the cost of a proof.
    pub async fn derive_ticket_body(&self, lottery: &Lottery, attempt: u8) -> TicketBody {
        let (key, lottery) = (self.ticket_key.clone(), lottery.clone());
        run_blocking(Pool::Background, move || lottery.derive_ticket_body(attempt, &key)).await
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
