//! Assembles a receipt from the assurances that the guarantors and the aggregator stream (CE 252, 255).
//!
//! They are verified in batches while others are still in flight, so only the last batch delays the
//! receipt. No sender has verified them, so an invalid one only puts its sender's others last.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use coreguard_coding::run_with_threads;
use coreguard_protocol::{
    Assurance, ChainView, PartialReceipt, PeerId, Public, Schedule, Slot, VerifiedGuarantee,
    VerifiedReceipt, WorkReportHash,
};
use coreguard_runtime::{Pool, run_blocking};
use parking_lot::Mutex;

/// A longer batch costs little less per signature, and may delay the last one.
const MIN_BATCH_LEN: usize = 64;
/// Bounds the time for which a batch of false assurances delays the valid ones.
const MAX_BATCH_LEN: usize = 256;

/// The assurances of one call, which all its attempts share.
#[derive(Default)]
pub(super) struct ReceiptAssembler {
    /// By report and guarantee slot.
    reports: Mutex<BTreeMap<(WorkReportHash, Slot), Arc<Report>>>,
    /// By sender.
    invalid_counts: Mutex<BTreeMap<Public, usize>>,
}

struct Report {
    /// Locked during a verification.
    receipt: Arc<tokio::sync::Mutex<PartialReceipt>>,
    /// With their senders. A validator can have several, of which some are false.
    unverified: Mutex<Vec<(Public, Assurance)>>,
}

impl ReceiptAssembler {
    /// Adds the `assurances` of `guarantee` from `sender`, and returns the receipt if they complete it.
    pub async fn add_assurances(
        &self,
        schedule: &Arc<Schedule>,
        guarantee: &VerifiedGuarantee,
        sender: PeerId,
        assurances: Vec<Assurance>,
    ) -> Option<VerifiedReceipt> {
        let create_report = || {
            let receipt = Arc::new(PartialReceipt::new(guarantee.clone()).into());
            Arc::new(Report { receipt, unverified: Mutex::default() })
        };
        let key = (guarantee.report_hash(), guarantee.slot());
        let report = self.reports.lock().entry(key).or_insert_with(create_report).clone();
        report.unverified.lock().extend(assurances.into_iter().map(|entry| (sender.0, entry)));
        let quorum = schedule.parameters().quorum();
        loop {
            let mut receipt = report.receipt.clone().lock_owned().await;
            let Some(batch) = self.take_batch(&report, &receipt, sender.0, quorum) else {
                return receipt.to_receipt(schedule);
            };
            let assurances = Vec::from_iter(batch.iter().map(|&(_, assurance)| assurance));
            let owned_schedule = schedule.clone();
            // Waking helper threads costs more CPU time than a batch takes.
            let verify = move || {
                run_with_threads(1, || receipt.add_assurances(&owned_schedule, &assurances));
                receipt
            };
            let receipt = run_blocking(Pool::Short, verify).await;
            for (sender, _) in batch.iter().filter(|(_, entry)| !receipt.contains(entry.validator))
            {
                *self.invalid_counts.lock().entry(*sender).or_default() += 1;
            }
        }
    }

    pub fn count_invalid(&self, sender: PeerId) -> usize {
        self.invalid_counts.lock().get(&sender.0).copied().unwrap_or(0)
    }

    /// Returns assurances of distinct validators, if they fill a batch or can complete the quorum. It
    /// leaves those of a sender of invalid ones to that sender, so that `caller` returns to its stream.
    fn take_batch(
        &self,
        report: &Report,
        receipt: &PartialReceipt,
        caller: Public,
        quorum: usize,
    ) -> Option<Vec<(Public, Assurance)>> {
        let (mut unverified, invalid_counts) =
            (report.unverified.lock(), self.invalid_counts.lock());
        unverified.retain(|(_, entry)| !receipt.contains(entry.validator));
        unverified.sort_by_key(|(sender, _)| invalid_counts.get(sender));
        let deficit = quorum.saturating_sub(receipt.assurance_count());
        let is_eligible = |(sender, _): &(Public, Assurance)| {
            *sender == caller || !invalid_counts.contains_key(sender)
        };
        let mut validators = BTreeSet::from_iter(
            unverified.iter().filter(|entry| is_eligible(entry)).map(|(_, entry)| entry.validator),
        );
        (deficit > 0 && validators.len() >= deficit.min(MIN_BATCH_LEN)).then(|| {
            let batch = unverified.extract_if(.., |entry| {
                is_eligible(entry) && validators.remove(&entry.1.validator)
            });
            batch.take(deficit.min(MAX_BATCH_LEN)).collect()
        })
    }
}
