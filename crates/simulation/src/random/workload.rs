//! Builders and readers. Everything that they get is compared with the precomputed results.

use std::{collections::BTreeMap, sync::Arc};

use coreguard_client::{
    Client, EventKind, PackageBuilder, Source, SubmitError, SubmitEvent, SubmitOptions,
};
use coreguard_protocol::{
    ChainView, CoreIndex, Receipt, RootIdentifier, Schedule, SegmentTreeRoot, SigningKey, Slot,
    VerifiedGuarantee, VerifiedReceipt, WorkPackageHash,
};
use rand::{
    Rng,
    seq::{IndexedRandom, IteratorRandom},
};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep},
};

use super::{Counters, follower::Follower, reads};
use crate::{Cluster, TestPackage, Violation};

/// Below the admission rate of two.
const PACKAGES_PER_CORE_SLOT: f64 = 0.5;
const SUBMIT_TIMEOUT_SLOTS: Slot = 10;
/// A package is imported or read only if it stays retained for this long.
const RETENTION_MARGIN_SLOTS: Slot = 2 * SUBMIT_TIMEOUT_SLOTS;
const SAMPLE_SIZE: usize = 3;

/// A package, its result, and when that arrived.
type Submission = (Arc<TestPackage>, Result<VerifiedReceipt, SubmitError>, Instant);

pub struct Workload {
    pub counters: Counters,
    builder: Client,
    /// Every valid package.
    submitted: Vec<Arc<TestPackage>>,
    certified: Vec<Arc<TestPackage>>,
    /// Those of them whose first receipt came after their slot was sealed.
    late_receipts: Vec<WorkPackageHash>,
    /// The guarantee in the newest receipt.
    newest_receipt: Option<(Arc<TestPackage>, VerifiedGuarantee)>,
    /// The packages without an outcome, each with the slot from which its builder resumes it.
    interrupted: Vec<(Arc<TestPackage>, Slot)>,
    /// The submissions that ended as `Rejected` or `Expired`.
    final_failures: Vec<(Arc<TestPackage>, SubmitError)>,
    /// The certified packages whose keys forgeries repeat.
    targets: Vec<WorkPackageHash>,
    /// The share of packages that export the same segment.
    repeated_root_ratio: f64,
    submissions: JoinSet<Submission>,
}

impl Workload {
    pub fn new(cluster: &mut Cluster) -> Self {
        Self {
            counters: Counters::new(),
            builder: cluster.create_client(),
            submitted: Vec::new(),
            certified: Vec::new(),
            late_receipts: Vec::new(),
            newest_receipt: None,
            interrupted: Vec::new(),
            final_failures: Vec::new(),
            targets: Vec::new(),
            repeated_root_ratio: *[0.0, 0.1, 0.6]
                .choose(&mut cluster.rng)
                .expect("there are choices"),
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
            self.collect_finished(cluster);
            let core = cluster.rng.random_range(0..core_count);
            self.submit_new(cluster, core);
            let slot = cluster.get_slot();
            let due = self.interrupted.iter().position(|&(_, resume_slot)| resume_slot <= slot);
            if let Some(index) = due.filter(|_| cluster.rng.random_ratio(1, 4)) {
                let (package, _) = self.interrupted.remove(index);
                self.resume(cluster, package);
            }
        }
    }

    /// Adds a valid package that reached only faulty guarantors before its builder was interrupted.
    pub fn add_interrupted(&mut self, cluster: &Cluster, package: Arc<TestPackage>) {
        let resume_slot = cluster.parameters().get_signing_window(package.signed.anchor_slot).end;
        self.submitted.push(package.clone());
        self.interrupted.push((package, resume_slot));
    }

    /// Resumes every package without an outcome, and waits for the results. With `includes_expired`
    /// it also tries whether a package that was reported as expired gets a receipt.
    pub async fn resume_all(&mut self, cluster: &Cluster, includes_expired: bool) {
        self.wait_for_submissions(cluster).await;
        let failures = self.final_failures.iter().filter(|_| includes_expired);
        let expired = failures.filter(|(_, error)| matches!(error, SubmitError::Expired(_)));
        let packages = (self.interrupted.drain(..).map(|(package, _)| package))
            .chain(expired.map(|(package, _)| package.clone()));
        let packages = BTreeMap::from_iter(packages.map(|package| (package.hash(), package)));
        packages.into_values().for_each(|package| self.resume(cluster, package));
        self.wait_for_submissions(cluster).await;
    }

    fn resume(&mut self, cluster: &Cluster, package: Arc<TestPackage>) {
        *self.counters.entry("resumed submissions").or_default() += 1;
        self.submit(cluster, package);
    }

    /// Returns a read from shards, by the newest receipt, that must succeed before its timeout.
    pub fn read_by_receipt(&mut self, cluster: &mut Cluster) -> impl Future<Output = ()> + use<> {
        let retained = self.list_retained(cluster, RETENTION_MARGIN_SLOTS);
        let is_retained = |(package, _): &(Arc<TestPackage>, _)| {
            retained.iter().any(|other| other.hash() == package.hash())
        };
        let receipt = self.newest_receipt.clone().filter(is_retained);
        *self.counters.entry("reads with a silent holder").or_default() +=
            u64::from(receipt.is_some());
        let (reader, observer) = (cluster.create_client(), cluster.observer.clone());
        async move {
            let Some((package, guarantee)) = receipt else { return };
            match reader.fetch_bundle(&guarantee, Source::Shards).await {
                Ok(bundle) if bundle.encoded() == package.bundle.encoded() => {}
                Ok(_) => observer.report(Violation::WrongData(package.hash())),
                Err(error) => {
                    let (package, cause) =
                        (package.hash(), format!("with a silent holder: {error}"));
                    observer.report(Violation::Unreadable { package, cause });
                }
            }
        }
    }

    /// Sends the newest packages again, which tempts a restarted guarantor to sign them again.
    pub fn resubmit_recent(&mut self, cluster: &Cluster) {
        let start = self.submitted.len().saturating_sub(SAMPLE_SIZE);
        for index in start..self.submitted.len() {
            self.submit(cluster, self.submitted[index].clone());
        }
    }

    /// Sends any earlier package again, as a builder does after a crash. Its window may have ended.
    pub fn resubmit_any(&mut self, cluster: &mut Cluster) {
        if let Some(package) = self.submitted.choose(&mut cluster.rng) {
            self.submit(cluster, package.clone());
        }
    }

    /// Returns a certified package for forgeries to repeat. Later packages prefer to import it.
    pub fn choose_target(&mut self, cluster: &mut Cluster) -> Option<Arc<TestPackage>> {
        let target = self.choose_exporter(cluster)?;
        self.targets.push(target.hash());
        Some(target)
    }

    /// Checks the submissions that have ended.
    pub fn collect_finished(&mut self, cluster: &Cluster) {
        while let Some(submission) = self.submissions.try_join_next() {
            self.check_submission(cluster, submission.expect("a submission does not panic"));
        }
    }

    pub async fn wait_for_submissions(&mut self, cluster: &Cluster) {
        while let Some(submission) = self.submissions.join_next().await {
            self.check_submission(cluster, submission.expect("a submission does not panic"));
        }
    }

    /// Requires that no rejected package was ever guaranteed, and no expired one assured by a quorum.
    pub fn check_final_failures(&mut self, cluster: &Cluster, follower: &Follower) {
        for (package, error) in &self.final_failures {
            let (name, is_false) = match error {
                SubmitError::Rejected(_) => ("rejections", cluster.observer.is_guaranteed(package)),
                _ => (
                    "expiries",
                    cluster.observer.count_assurers(package) >= cluster.parameters().quorum()
                        || self.is_certified(package)
                        || follower.has_returned(package),
                ),
            };
            *self.counters.entry(name).or_default() += 1;
            if is_false {
                let (package, cause) = (package.hash(), error.to_string());
                cluster.observer.report(Violation::FalseStatus { package, cause });
            }
        }
    }

    /// Iterates over the packages whose builder was told that they have expired.
    pub fn list_expired(&self) -> impl Iterator<Item = &Arc<TestPackage>> {
        let expired = self
            .final_failures
            .iter()
            .filter(|(_, error)| matches!(error, SubmitError::Expired(_)));
        expired.map(|(package, _)| package)
    }

    /// Submits a package of a builder that no core authorizes.
    pub fn submit_unauthorized(&mut self, cluster: &Cluster) {
        let work = PackageBuilder::compute(1).build().expect("the work is within limits");
        let key = SigningKey::new([1; 32]);
        let signed = work.sign(cluster.schedule.network(), 0, cluster.get_slot(), &key);
        self.submit(cluster, cluster.observer.register(signed));
    }

    /// Resumes all submissions, then requires a receipt from every core.
    pub async fn finish(&mut self, cluster: &mut Cluster) {
        self.resume_all(cluster, true).await;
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

    /// Returns every package that has a receipt, including the expired ones.
    pub fn list_certified(&self) -> &[Arc<TestPackage>] {
        &self.certified
    }

    /// Returns the retained packages that were certified before their slot was sealed.
    pub fn list_timely(&self, cluster: &Cluster) -> Vec<Arc<TestPackage>> {
        let mut packages = self.list_retained(cluster, 0);
        packages.retain(|package| {
            !self.late_receipts.contains(&package.hash()) || cluster.observer.is_timely(package)
        });
        packages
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

    /// Audits the packages that import one of `targets` by its hash.
    pub async fn audit_importers(&mut self, cluster: &mut Cluster) {
        let mut importers = self.list_retained(cluster, RETENTION_MARGIN_SLOTS);
        importers.retain(|package| {
            self.targets.iter().any(|hash| package.bundle.mappings().get(hash).is_some())
        });
        let importers = importers.into_iter().choose_multiple(&mut cluster.rng, SAMPLE_SIZE);
        *self.counters.entry("audits").or_default() += importers.len() as u64;
        reads::audit_packages(cluster, &importers).await;
    }

    fn start_reads(
        &mut self,
        cluster: &mut Cluster,
        packages: Vec<Arc<TestPackage>>,
        must_succeed: bool,
    ) -> impl Future<Output = ()> + use<> {
        let name = if must_succeed { "reads within P2's bound" } else { "reads past P2's bound" };
        *self.counters.entry(name).or_default() += packages.len() as u64;
        reads::read_packages(cluster, packages, must_succeed)
    }

    fn is_certified(&self, package: &TestPackage) -> bool {
        self.certified.iter().any(|other| other.hash() == package.hash())
    }

    fn choose_exporter(&self, cluster: &mut Cluster) -> Option<Arc<TestPackage>> {
        let mut exporters = self.list_retained(cluster, RETENTION_MARGIN_SLOTS);
        exporters.retain(|exporter| exporter.exports.count() > 0);
        let get_weight = |exporter: &Arc<TestPackage>| {
            if self.targets.contains(&exporter.hash()) { 10 } else { 1 }
        };
        exporters.choose_weighted(&mut cluster.rng, get_weight).ok().cloned()
    }

    fn submit_new(&mut self, cluster: &mut Cluster, core: CoreIndex) {
        let builder = self.draw_work(cluster);
        let package = cluster.prepare(core, builder);
        self.submitted.push(package.clone());
        self.submit(cluster, package);
    }

    fn draw_work(&self, cluster: &mut Cluster) -> PackageBuilder {
        let rng = &mut cluster.rng;
        if rng.random_bool(self.repeated_root_ratio) {
            let unique_gas_limit = (1 << 30) + self.submitted.len() as u64;
            return PackageBuilder::publish("state".into()).refine_gas_limit(unique_gas_limit);
        }
        // One package in a hundred is large enough to be relayed.
        // The first range has relayed bundles, and the first two have early shards.
        let lens = match rng.random_range(0..100) {
            0 => 2 << 20..3 << 20,
            1..25 => 64 << 10..96 << 10,
            _ => 8..4 << 10,
        };
        let mut extrinsic = vec![0; rng.random_range(lens)];
        rng.fill(&mut extrinsic[..]);
        let mut builder = PackageBuilder::compute(1)
            .extrinsic(extrinsic.into())
            .export_count(rng.random_range(0..=2));
        for _ in 0..rng.random_range(0..=2) {
            let Some(exporter) = self.choose_exporter(cluster) else { break };
            let root: RootIdentifier = match cluster.rng.random() {
                true => exporter.hash().into(),
                false => SegmentTreeRoot::from(exporter.exports.root()).into(),
            };
            let index = cluster.rng.random_range(0..exporter.exports.count() as u16);
            builder = builder.import(root, index);
        }
        builder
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
            ..Default::default()
        };
        let builder = self.builder.clone();
        self.submissions.spawn(async move {
            let result = builder.submit(&package.signed, options).await;
            (package, result, Instant::now())
        });
    }

    fn check_submission(&mut self, cluster: &Cluster, (package, result, end_time): Submission) {
        *self.counters.entry("submissions").or_default() += 1;
        let is_valid = self.submitted.iter().any(|other| other.hash() == package.hash());
        let cause = match result {
            Ok(_) if !is_valid => "an unauthorized package got a receipt".into(),
            Ok(receipt) => {
                *self.counters.entry("receipts").or_default() += 1;
                if !self.is_certified(&package) {
                    self.certified.push(package.clone());
                    let settled_slot =
                        cluster.parameters().get_settled_slot(package.signed.anchor_slot);
                    let age_slots =
                        end_time.elapsed().div_duration_f64(cluster.parameters().slot_duration());
                    let receipt_slot = cluster.get_slot().saturating_sub(age_slots as Slot);
                    self.late_receipts
                        .extend((receipt_slot >= settled_slot).then(|| package.hash()));
                    self.newest_receipt = Some((package.clone(), receipt.guarantee().clone()));
                }
                let verified =
                    Receipt::from_bytes(&receipt.to_receipt().to_bytes()).and_then(|receipt| {
                        receipt
                            .verify_unconfirmed(&Schedule::new(cluster.schedule.network().clone()))
                    });
                match verified {
                    Ok(receipt) if *receipt.guarantee().report() == package.report => return,
                    Ok(_) => "the receipt has a wrong report".into(),
                    Err(error) => error.to_string(),
                }
            }
            Err(error @ SubmitError::ReportMismatch(_)) => error.to_string(),
            Err(error @ SubmitError::Rejected(_)) if is_valid => error.to_string(),
            Err(error @ (SubmitError::Rejected(_) | SubmitError::Expired(_))) => {
                return self.final_failures.push((package, error));
            }
            Err(_) if self.is_certified(&package) => return,
            Err(_) => return self.interrupted.push((package, 0)),
        };
        cluster.observer.report(Violation::FalseStatus { package: package.hash(), cause });
    }
}
