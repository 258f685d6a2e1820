//! Builders and readers. Everything that they get is compared with the precomputed results.

use std::sync::Arc;

use coreguard_client::{
    Client, Error, EventKind, PackageBuilder, Source, SubmitError, SubmitEvent, SubmitOptions,
};
use coreguard_protocol::{
    ChainView, CoreIndex, Reason, Receipt, RootIdentifier, SegmentTreeRoot, Slot, VerifiedReceipt,
};
use futures::future::join_all;
use rand::{
    Rng,
    seq::{IndexedRandom, IteratorRandom},
};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep},
};

use super::Counters;
use crate::{Cluster, TestPackage, Violation};

/// Below the admission rate of two.
const PACKAGES_PER_CORE_SLOT: f64 = 0.5;
const SUBMIT_TIMEOUT_SLOTS: Slot = 10;
/// A package is imported or read only if it stays retained for this long.
const RETENTION_MARGIN_SLOTS: Slot = 2 * SUBMIT_TIMEOUT_SLOTS;
const SAMPLE_SIZE: usize = 3;

type Submission = (Arc<TestPackage>, Result<VerifiedReceipt, SubmitError>);

pub struct Workload {
    pub counters: Counters,
    builder: Client,
    submitted: Vec<Arc<TestPackage>>,
    certified: Vec<Arc<TestPackage>>,
    submissions: JoinSet<Submission>,
}

impl Workload {
    pub fn new(cluster: &mut Cluster) -> Self {
        Self {
            counters: Counters::new(),
            builder: cluster.create_client(),
            submitted: Vec::new(),
            certified: Vec::new(),
            submissions: JoinSet::new(),
        }
    }

    /// Submits packages at random times for `slot_count` slots.
    pub async fn run(&mut self, cluster: &mut Cluster, slot_count: f64) {
        let (slot_duration, core_count) =
            (cluster.parameters().slot_duration(), cluster.parameters().core_count());
        let mean_gap = slot_duration.div_f64(PACKAGES_PER_CORE_SLOT * f64::from(core_count));
        let end = Instant::now() + slot_duration.mul_f64(slot_count);
        while Instant::now() < end {
            sleep(mean_gap.mul_f64(cluster.rng.random_range(0.0..2.0))).await;
            while let Some(submission) = self.submissions.try_join_next() {
                self.check_submission(cluster, submission.expect("a submission does not panic"));
            }
            let core = cluster.rng.random_range(0..core_count);
            self.submit_new(cluster, core);
        }
    }

    /// Sends the newest packages again, which tempts a restarted guarantor to sign them again.
    pub fn resubmit_recent(&mut self, cluster: &Cluster) {
        let start = self.submitted.len().saturating_sub(SAMPLE_SIZE);
        for index in start..self.submitted.len() {
            self.submit(cluster, self.submitted[index].clone());
        }
    }

    /// Waits for all submissions, then requires a receipt from every core.
    pub async fn finish(&mut self, cluster: &mut Cluster) {
        while let Some(submission) = self.submissions.join_next().await {
            self.check_submission(cluster, submission.expect("a submission does not panic"));
        }
        (0..cluster.parameters().core_count()).for_each(|core| self.submit_new(cluster, core));
        for submission in std::mem::take(&mut self.submissions).join_all().await {
            if let Err(error) = &submission.1 {
                cluster.observer.report(Violation::NoProgress(format!("after healing, {error}")));
            }
            self.check_submission(cluster, submission);
        }
    }

    /// Returns the certified packages that stay retained for `margin_slots`.
    pub fn list_retained(&self, cluster: &Cluster, margin_slots: Slot) -> Vec<Arc<TestPackage>> {
        let oldest =
            cluster.parameters().get_oldest_retained_anchor(cluster.get_slot() + margin_slots);
        let is_retained = |package: &&Arc<TestPackage>| package.signed.anchor_slot >= oldest;
        self.certified.iter().filter(is_retained).cloned().collect()
    }

    /// Reads a few packages. They may be unavailable unless `must_succeed`, but never wrong or unknown.
    pub async fn read_sample(&mut self, cluster: &mut Cluster, must_succeed: bool) {
        let retained = self.list_retained(cluster, RETENTION_MARGIN_SLOTS);
        let sample = retained.into_iter().choose_multiple(&mut cluster.rng, SAMPLE_SIZE);
        // A read that cannot succeed waits for its timeout, so it runs beside the next rounds.
        let reads = tokio::spawn(self.start_reads(cluster, sample, must_succeed));
        if must_succeed {
            reads.await.expect("a read does not panic");
        }
    }

    pub async fn read_all(&mut self, cluster: &mut Cluster) {
        let retained = self.list_retained(cluster, 2);
        self.start_reads(cluster, retained, true).await;
    }

    fn start_reads(
        &mut self,
        cluster: &mut Cluster,
        packages: Vec<Arc<TestPackage>>,
        must_succeed: bool,
    ) -> impl Future<Output = ()> + use<> {
        let name = if must_succeed { "reads within P2's bound" } else { "reads past P2's bound" };
        *self.counters.entry(name).or_default() += packages.len() as u64;
        let (reader, observer) = (cluster.create_client(), cluster.observer.clone());
        let source = if cluster.rng.random_bool(0.7) { Source::Shards } else { Source::Any };
        async move {
            let reads = packages.iter().map(|package| package.read_back(&reader, source));
            for (package, result) in packages.iter().zip(join_all(reads).await) {
                match result {
                    Ok(true) => {}
                    Ok(false) => observer.report(Violation::WrongData(package.hash())),
                    Err(error) if must_succeed || matches!(error, Error::NotFound(_)) => {
                        let (package, cause) = (package.hash(), error.to_string());
                        observer.report(Violation::Unreadable { package, cause });
                    }
                    Err(_) => {}
                }
            }
            reader.close().await;
        }
    }

    fn submit_new(&mut self, cluster: &mut Cluster, core: CoreIndex) {
        let mut exporters = self.list_retained(cluster, RETENTION_MARGIN_SLOTS);
        exporters.retain(|exporter| exporter.exports.count() > 0);
        let rng = &mut cluster.rng;
        // One package in a hundred is large enough to be relayed.
        let lens = if rng.random_ratio(1, 100) { 2 << 20..3 << 20 } else { 8..4 << 10 };
        let mut extrinsic = vec![0; rng.random_range(lens)];
        rng.fill(&mut extrinsic[..]);
        let mut builder = PackageBuilder::compute(1)
            .extrinsic(extrinsic.into())
            .export_count(rng.random_range(0..=2));
        for _ in 0..rng.random_range(0..=2) {
            let Some(exporter) = exporters.choose(rng) else { break };
            let root: RootIdentifier = match rng.random() {
                true => exporter.hash().into(),
                false => SegmentTreeRoot::from(exporter.exports.root()).into(),
            };
            builder = builder.import(root, rng.random_range(0..exporter.exports.count() as u16));
        }
        let package = cluster.prepare(core, builder);
        self.submitted.push(package.clone());
        self.submit(cluster, package);
    }

    fn submit(&mut self, cluster: &Cluster, package: Arc<TestPackage>) {
        let (observer, package_hash, report_hash) =
            (cluster.observer.clone(), package.hash(), package.report.hash());
        let check_event = move |event: SubmitEvent| {
            if let EventKind::Guaranteed(guarantee) = event.kind
                && guarantee.report_hash() != report_hash
            {
                let cause = "the guarantee has a wrong report".into();
                observer.report(Violation::FalseStatus { package: package_hash, cause });
            }
        };
        let options = SubmitOptions {
            timeout: cluster.parameters().slot_duration() * SUBMIT_TIMEOUT_SLOTS,
            on_event: Some(Arc::new(check_event)),
        };
        let builder = self.builder.clone();
        self.submissions.spawn(async move {
            let result = builder.submit(&package.signed, options).await;
            (package, result)
        });
    }

    fn check_submission(&mut self, cluster: &Cluster, (package, result): Submission) {
        *self.counters.entry("submissions").or_default() += 1;
        let cause = match result {
            Ok(receipt) => {
                *self.counters.entry("receipts").or_default() += 1;
                if self.certified.iter().all(|other| other.hash() != package.hash()) {
                    self.certified.push(package.clone());
                }
                let verified = Receipt::from_bytes(&receipt.to_receipt().to_bytes())
                    .and_then(|receipt| receipt.verify(cluster.schedule.network()));
                match verified {
                    Ok(receipt) if *receipt.guarantee().report() == package.report => return,
                    Ok(_) => "the receipt has a wrong report".into(),
                    Err(error) => error.to_string(),
                }
            }
            // Every package is valid, so only time can make a refusal permanent.
            Err(SubmitError::Rejected(refusal))
                if refusal.reason.is_permanent() && refusal.reason != Reason::StaleAnchor =>
            {
                refusal.to_string()
            }
            Err(_) => return,
        };
        cluster.observer.report(Violation::FalseStatus { package: package.hash(), cause });
    }
}
