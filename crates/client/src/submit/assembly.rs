//! Assembles a receipt from the assurances that the guarantors stream (CE 252).
//!
//! They are verified in batches while others are still in flight, so only the last batch delays the
//! receipt. No guarantor has verified them, so an invalid one is dropped without blaming its sender.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use coreguard_coding::run_with_threads;
use coreguard_protocol::{
    Assurance, ChainView, PartialReceipt, Schedule, Slot, VerifiedGuarantee, VerifiedReceipt,
    WorkReportHash,
};
use coreguard_runtime::{Pool, run_blocking};
use tokio::sync::Mutex;

/// A longer batch costs little less per signature, and may delay the last one.
const BATCH_LEN: usize = 64;

/// A report and the slot of its guarantee.
type ReportKey = (WorkReportHash, Slot);

/// The assurances of one call, which all its attempts share.
#[derive(Default)]
pub(super) struct ReceiptAssembler {
    reports: parking_lot::Mutex<BTreeMap<ReportKey, Arc<Mutex<Report>>>>,
}

struct Report {
    receipt: PartialReceipt,
    /// In the order of their arrival. A validator can have several, of which some are false.
    unverified: Vec<Assurance>,
}

impl ReceiptAssembler {
    /// Adds `assurances` of `guarantee`, and returns the receipt if they complete it.
    pub async fn add_assurances(
        &self,
        schedule: &Arc<Schedule>,
        guarantee: &VerifiedGuarantee,
        assurances: Vec<Assurance>,
    ) -> Option<VerifiedReceipt> {
        let create_report = || {
            let receipt = PartialReceipt::new(guarantee.clone());
            Arc::new(Mutex::new(Report { receipt, unverified: Vec::new() }))
        };
        let key = (guarantee.report_hash(), guarantee.slot());
        let report = self.reports.lock().entry(key).or_insert_with(create_report).clone();
        let mut report = report.lock_owned().await;
        report.unverified.extend(assurances);
        while let Some(batch) = report.take_batch(schedule.parameters().quorum()) {
            let schedule = schedule.clone();
            // Waking helper threads costs more CPU time than a batch takes.
            let verify = move || {
                run_with_threads(1, || report.receipt.add_assurances(&schedule, &batch));
                report
            };
            report = run_blocking(Pool::Short, verify).await;
        }
        report.receipt.to_receipt(schedule)
    }
}

impl Report {
    /// Returns assurances of distinct validators, if they fill a batch or can complete the quorum.
    fn take_batch(&mut self, quorum: usize) -> Option<Vec<Assurance>> {
        let Self { receipt, unverified } = self;
        unverified.retain(|assurance| !receipt.contains(assurance.validator));
        let deficit = quorum.saturating_sub(receipt.assurance_count());
        let mut validators = BTreeSet::from_iter(unverified.iter().map(|entry| entry.validator));
        (deficit > 0 && validators.len() >= deficit.min(BATCH_LEN)).then(|| {
            let batch = unverified.extract_if(.., |entry| validators.remove(&entry.validator));
            batch.take(deficit).collect()
        })
    }
}
