//! The other cores' packages as real validators see them: requests for imports, then shards.

use std::{sync::Arc, time::Duration};

use coreguard_client::PackageBuilder;
use coreguard_coding::SEGMENTS_PER_PAGE;
use coreguard_network::{TrafficClass, get_transfer_time};
use coreguard_node::{ImportPath, Settings};
use coreguard_protocol::{
    ChainView, CoreIndex, Mappings, Package, Reason, ReportGuarantee, Seed, Slot, ValIndex,
    ValSignature, VerifiedBundle, VerifiedGuarantee, WorkReport, get_guarantee_message,
    messages::{SegmentShardsRequest, ShardRequest, kind},
};
use coreguard_recovery::{FetchOptions, Recovery, RecoveryConfig, SegmentSelection, Source};
use coreguard_refine::{BuilderAuthorizer, BuiltinRefiner, compute_report};
use coreguard_request::{CallError, call, methods::GetHeldSegmentShards};
use coreguard_runtime::SystemClock;
use futures::future::join_all;
use jam_std_common::GUARANTEE_MIN_SIGNATURES;
use rand::{Rng, seq::index::sample};
use tokio::time::{sleep, timeout};

use super::{
    StandIn, StandIns,
    plan::{Origin, SamplePackage},
    timing::Arrival,
};
use crate::{
    scenario::ImportPick,
    timebase::{Timestamp, get_time_until},
    workload::GIVE_UP_SLOTS,
};

/// The share of all assurers that a fetch from shards asks. The first wave is 549 of 1,023, and a
/// large fetch ends before all of it is sent.
const ASKED_ASSURER_SHARE: f64 = 0.5;
/// A real package that was due less than this many slots ago may still be scattering.
const MIN_REPLAY_AGE_SLOTS: f64 = 0.75;
/// The share of overloaded packages that finish is measured over this many slots.
const SHARE_WINDOW_SLOTS: f64 = 10.0;
/// Longer than the node's, so that a slow assurer is measured and keeps its load.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

impl StandIns {
    /// Starts one task for each package of the stand-ins.
    pub(super) fn spawn_packages(self: &Arc<Self>) -> anyhow::Result<()> {
        let template = Arc::new(self.compute_template_report()?);
        for &package_id in self.plan.data.keys() {
            let (this, template) = (self.clone(), template.clone());
            self.spawn(async move {
                if let Err(error) = this.run_package(package_id, &template).await {
                    this.report_failure(format!(
                        "package {package_id} of the stand-ins: {error:#}"
                    ));
                }
            });
        }
        Ok(())
    }

    /// Its authorizer is no rollup's, so the checker does not recompute the reports made from it.
    fn compute_template_report(&self) -> anyhow::Result<WorkReport> {
        let (network, package) =
            (self.layout.network(), self.sign_package(PackageBuilder::compute(0), 0, 0)?);
        let encoded = package.encoded().clone();
        let bundle = VerifiedBundle::verify(package, Mappings::new(), encoded)?;
        Ok(compute_report(&BuiltinRefiner, network.parameters().code(), &bundle)?.report)
    }

    fn sign_package(
        &self,
        work: PackageBuilder,
        core: CoreIndex,
        anchor_slot: Slot,
    ) -> anyhow::Result<Package> {
        let key = Seed::from(self.scenario.derive_seed("template")).derive_signing_key();
        Ok(Package::decode(
            &work.build()?.sign(self.layout.network(), core, anchor_slot, &key).encoded,
        )?)
    }

    async fn run_package(
        self: &Arc<Self>,
        package_id: u32,
        template: &WorkReport,
    ) -> anyhow::Result<()> {
        let package = self.plan.get_package(package_id);
        let Origin::StandIns { ref guarantors, start_slot } = package.origin else { return Ok(()) };
        let start_time = self.layout.timebase.get_time(start_slot);
        sleep(get_time_until(start_time)).await;
        let guarantee = &self.sign_guarantee(package, guarantors, start_time, template.clone())?;
        let mut rng = self.scenario.derive_rng(("stand-in", package_id));
        let lead = &self.members[&guarantors[rng.random_range(0..guarantors.len())]];

        let due_limit = self.layout.timebase.get_time(start_slot - MIN_REPLAY_AGE_SLOTS);
        let (mut pushes, is_computed) = (Vec::new(), self.is_computed(package));
        for &recipient in self.real_validators.keys().filter(|_| is_computed) {
            let arrivals = (self.measurements.draw_arrivals(package.class, due_limit, &mut rng))
                .unwrap_or_else(|| vec![self.estimate_arrival(package, &mut rng)]);
            // A recipient stays in one guarantor's third, and a duplicate comes from the next.
            let senders = guarantors.iter().cycle().skip(usize::from(recipient) % guarantors.len());
            for (sender, arrival) in senders.map(|index| &self.members[index]).zip(arrivals) {
                pushes.push(
                    self.push_shard(sender, recipient, package, guarantee, start_time, arrival),
                );
            }
        }
        let imports = self.draw_imports(package, &mut rng);
        let fetch = async {
            match self.scenario.cluster.import_path {
                ImportPath::Any => self.fetch_from_signers(lead, imports).await,
                ImportPath::Shards => self.fetch_from_assurers(lead, imports, &mut rng).await,
            }
        };
        tokio::join!(Box::pin(fetch), join_all(pushes));
        Ok(())
    }

    /// Of the packages that are marked `overloaded`, stand-ins finish the share that the real groups
    /// recently did. Otherwise real assurers would get more shards than any network can produce.
    fn is_computed(&self, package: &SamplePackage) -> bool {
        let is_overloaded = |SamplePackage { class, planned, .. }: &SamplePackage| {
            self.scenario.rollups[*class].get_load(planned.slot.into()).is_overloaded
        };
        if !is_overloaded(package) {
            return true;
        }
        let end_slot = package.planned.due_slot - GIVE_UP_SLOTS;
        let is_comparable = |other: &&SamplePackage| {
            matches!(other.origin, Origin::Builder)
                && is_overloaded(other)
                && (end_slot - SHARE_WINDOW_SLOTS..end_slot).contains(&other.planned.due_slot)
        };
        let to_key = |SamplePackage { class, planned, .. }: &SamplePackage| {
            (*class, self.layout.timebase.get_time(planned.due_slot), planned.id)
        };
        let keys = Vec::from_iter(self.plan.packages.iter().filter(is_comparable).map(to_key));
        let share = self.measurements.get_scattered_share(&keys);
        self.scenario.derive_rng(("computed", package.planned.id)).random_bool(share)
    }

    fn sign_guarantee(
        &self,
        package: &SamplePackage,
        guarantors: &[ValIndex],
        start_time: Timestamp,
        mut report: WorkReport,
    ) -> anyhow::Result<VerifiedGuarantee> {
        let (timebase, id) = (self.layout.timebase, package.planned.id);
        report.core_index = package.core;
        report.context.anchor_slot = timebase.first_slot + package.planned.due_slot as u32;
        self.plan.data[&id].write_commitments(&mut report);
        // An import by hash compares the report with its package.
        let work = PackageBuilder::compute(id.into())
            .export_count(report.package_spec.exports_count.into());
        let work_package = self.sign_package(work, package.core, report.context.anchor_slot)?;
        report.package_spec.hash = work_package.hash();
        report.authorizer_hash = BuilderAuthorizer::parse(work_package.contents())?.hash();
        self.ledger.write().packages.insert(work_package.hash(), work_package);

        let message = get_guarantee_message(report.hash());
        let signatures: Vec<_> = (guarantors.iter().take(GUARANTEE_MIN_SIGNATURES))
            .map(|&val_index| ValSignature {
                val_index,
                signature: self.members[&val_index].key.sign(&message),
            })
            .collect();
        let signatures = signatures.try_into().expect("a guarantee holds up to three signatures");
        let slot = timebase.get_network_slot(start_time);
        let guarantee = ReportGuarantee { report, slot, signatures };
        Ok(VerifiedGuarantee::verify(&*self.layout.schedule, guarantee)?)
    }

    /// Until a class has been measured, a push follows the upload and a random part of one third.
    fn estimate_arrival(&self, package: &SamplePackage, rng: &mut impl Rng) -> Arrival {
        let commitment = self.plan.data[&package.planned.id].commitment;
        let third_len = commitment.get_shard_len() * commitment.code.shard_count() / 3;
        let link_mbit = (self.scenario.cluster.link_mbit)
            .map_or(Settings::default().link_mbit.get(), |rate| rate as u32);
        let delay =
            get_transfer_time(commitment.bundle_len + rng.random_range(0..=third_len), link_mbit);
        Arrival { early_us: None, end_us: delay.as_micros() as i64 }
    }

    /// Awaits a `request` to a real validator. A refusal that blames the request ends the run,
    /// because the validator would otherwise be measured without that part of its load.
    pub(super) async fn complete_request<T>(
        &self,
        stream_kind: u8,
        request: impl Future<Output = Result<T, impl Into<CallError>>>,
    ) -> Option<T> {
        use Reason::{LateTicket, LocalFailure, Overloaded, Syncing, Timeout};
        let result = timeout(REQUEST_TIMEOUT, request).await.ok()?.map_err(Into::into);
        if let Err(CallError::Refused(refusal)) = &result {
            self.add_to_counter("requests_refused", 1);
            if !matches!(refusal.reason, LateTicket | LocalFailure | Overloaded | Syncing | Timeout)
            {
                self.report_failure(format!(
                    "a validator refused CE {stream_kind} of a stand-in: {refusal}"
                ));
            }
        }
        result.ok()
    }

    /// Returns the ID of each source of `package` that exists by now, and the segments to import.
    fn draw_imports(
        &self,
        package: &SamplePackage,
        rng: &mut impl Rng,
    ) -> Vec<(u32, SegmentSelection)> {
        let load = self.scenario.rollups[package.class].get_load(package.planned.slot.into());
        let draw_selection = |&source_id: &u32| {
            let guarantee = self.ledger.read().get_guarantee(source_id)?;
            let export_count = usize::from(guarantee.export_count());
            let count = (package.import_count / package.source_ids.len()).min(export_count);
            let mut indices: Vec<u16> = match load.import_pick {
                ImportPick::Contiguous => {
                    (rng.random_range(0..=export_count - count) as u16..).take(count).collect()
                }
                _ => sample(rng, export_count, count).iter().map(|index| index as u16).collect(),
            };
            indices.sort_unstable();
            Some((source_id, SegmentSelection { guarantees: vec![guarantee], indices }))
        };
        package.source_ids.iter().filter_map(draw_selection).collect()
    }

    /// Fetches the `imports` that real validators signed, as a node does.
    async fn fetch_from_signers(&self, lead: &StandIn, imports: Vec<(u32, SegmentSelection)>) {
        let sampled = imports.into_iter().filter(|&(source_id, _)| self.is_sampled(source_id));
        let selections: Vec<_> = sampled.map(|(_, selection)| selection).collect();
        if selections.is_empty() {
            return;
        }
        let (endpoint, schedule) = (lead.endpoint.clone(), self.layout.schedule.clone());
        let recovery = Recovery::new(
            endpoint,
            schedule,
            Arc::new(SystemClock),
            None,
            RecoveryConfig::default(),
        );
        let options = FetchOptions {
            source: Source::Any,
            class: TrafficClass::Critical,
            timeout: REQUEST_TIMEOUT,
        };
        let segments = recovery.fetch_segments(&selections, options).await.unwrap_or_default();
        self.add_to_counter("segments_imported", segments.iter().flatten().count() as u64);
    }

    /// Sends real validators their part of a fetch of `imports` from shards (CE 207).
    async fn fetch_from_assurers(
        &self,
        lead: &StandIn,
        mut imports: Vec<(u32, SegmentSelection)>,
        rng: &mut impl Rng,
    ) {
        for (_, SegmentSelection { guarantees, indices }) in &mut imports {
            let to_page = |index| guarantees[0].export_count() + index / SEGMENTS_PER_PAGE as u16;
            let mut pages: Vec<u16> = indices.iter().copied().map(to_page).collect();
            pages.dedup();
            indices.extend(pages);
        }
        let parameters = self.layout.schedule.parameters();
        let asked = (self.real_validators.iter())
            .filter(|_| !imports.is_empty() && rng.random_bool(ASKED_ASSURER_SHARE));
        let mut requests = Vec::new();
        for (&assurer, peer) in asked {
            let parts = Vec::from_iter(imports.iter().map(|(_, selection)| {
                let guarantee = &selection.guarantees[0];
                let shard = ShardRequest {
                    erasure_root: guarantee.erasure_root(),
                    shard_index: parameters.get_shard_index(guarantee.core(), assurer),
                };
                SegmentShardsRequest { shard, segment_indices: selection.indices.clone() }
            }));
            let (kind, class) = (kind::GET_HELD_SEGMENT_SHARDS, TrafficClass::Critical);
            let request = async move {
                call::<GetHeldSegmentShards>(&lead.endpoint, peer, class, &parts).await
            };
            requests.push(self.complete_request(kind, request));
        }
        let reply_count = join_all(requests).await.iter().flatten().count();
        self.add_to_counter("shard_requests_answered", reply_count as u64);
    }
}
