//! One rollup's builder. It knows nothing about faults, and never waits for an earlier package.

use std::{sync::Arc, time::Duration};

use coreguard_client::{Client, ReportCheck, SignedPackage, SubmitOptions, Work};
use coreguard_protocol::{ChainView, CoreIndex, ImportSpec, SigningKey, Slot, VerifiedGuarantee};
use coreguard_runtime::{Pool, run_blocking};
use futures::future::join_all;
use rand::{Rng, seq::IteratorRandom};

use super::{
    Context, GIVE_UP_SLOTS,
    content::{Alteration, Content, ParentImport, clip_input_len},
    imports::ImportRequest,
    plan::PlannedPackage,
    trace::{PackageRecord, Trace},
};
use crate::{
    scenario::Defect,
    timebase::{get_time_until, get_timestamp},
};

/// A package is generated and hashed this long before it is due, plus a time per byte.
const PREPARATION_TIME: Duration = Duration::from_millis(100);
const PREPARATION_TIME_PER_BYTE: Duration = Duration::from_nanos(20);

pub(super) struct Builder {
    pub context: Arc<Context>,
    pub rollup: usize,
    pub client: Client,
    pub key: SigningKey,
}

/// What is sent at the due time.
pub(super) enum Submission {
    Valid(Box<Work>),
    Invalid(SignedPackage),
}

impl Builder {
    /// Connects to each rotation's guarantors in the slot before it starts.
    pub async fn warm_up_connections(self: Arc<Self>) {
        let Context { scenario, layout, .. } = &*self.context;
        let (rollup, first_slot) = (&layout.rollups[self.rollup], layout.timebase.first_slot);
        let lead_slots = scenario.derive_rng(("warm-up", rollup.core)).random_range(0.4..0.9);
        let mut rotation_start = first_slot;
        loop {
            self.context.sleep_until(f64::from(rotation_start - first_slot) - lead_slots).await;
            let cores = [&rollup.core].into_iter().chain(&rollup.fallback_cores);
            // A guarantor that is down shows in the submissions.
            join_all(cores.map(|&core| self.client.warm_up(core))).await;
            rotation_start = self.client.parameters().get_rotation(rotation_start).end;
        }
    }

    /// Builds `planned`, sends it when it is due, and waits until it has a receipt or is given up.
    pub async fn offer_package(self: Arc<Self>, planned: PlannedPackage) -> Arc<Trace> {
        let (trace, submission) = self.prepare_until_due(&planned, None).await;
        let options = self.get_measured_options(&planned, &trace);
        let result = match submission {
            Submission::Valid(work) => {
                let rollup = &self.context.layout.rollups[self.rollup];
                let load = self.context.get_load(&planned);
                let fallback_cores = &rollup.fallback_cores[..load.fallback_cores];
                self.client
                    .submit_work(&work, &self.key, rollup.core, fallback_cores, options)
                    .await
            }
            Submission::Invalid(package) => self.client.submit(&package, options).await,
        };
        trace.finish_submission(result).await;
        trace
    }

    /// Builds `planned`, and returns when it is due. `parent` precedes it in a chain.
    pub async fn prepare_until_due(
        self: &Arc<Self>,
        planned: &PlannedPackage,
        parent: Option<PlannedPackage>,
    ) -> (Arc<Trace>, Submission) {
        let due_time = self.context.layout.timebase.get_time(planned.due_slot);
        let input_len = clip_input_len(planned.program, planned.input_len, 0);
        let preparation_time = PREPARATION_TIME + PREPARATION_TIME_PER_BYTE * input_len as u32;
        tokio::time::sleep(get_time_until(due_time).saturating_sub(preparation_time)).await;
        let (builder, to_prepare) = (self.clone(), planned.clone());
        let (record, submission) =
            run_blocking(Pool::Long, move || builder.prepare_package(&to_prepare, parent)).await;
        let is_late = get_timestamp() > due_time;
        self.context.add_to_counter("builders.prepared_late", is_late.into());
        let trace = Arc::new(Trace::new(self.context.clone(), record));
        self.context.sleep_until(planned.due_slot).await;
        self.context.spawn_background(self.clone().resend_package(planned.clone(), trace.clone()));
        (trace, submission)
    }

    /// Returns the options of the submission whose latency counts.
    pub fn get_measured_options(
        &self,
        planned: &PlannedPackage,
        trace: &Arc<Trace>,
    ) -> SubmitOptions {
        SubmitOptions {
            timeout: self.get_remaining_time(planned),
            on_event: Some(trace.create_event_handler()),
            report_check: match self.context.get_load(planned).has_report_check {
                true => ReportCheck::default(),
                false => ReportCheck::Skip,
            },
        }
    }

    /// Returns the time until `planned` is given up.
    pub fn get_remaining_time(&self, planned: &PlannedPackage) -> Duration {
        get_time_until(self.context.layout.timebase.get_time(planned.due_slot + GIVE_UP_SLOTS))
    }

    fn prepare_package(
        &self,
        planned: &PlannedPackage,
        parent: Option<PlannedPackage>,
    ) -> (PackageRecord, Submission) {
        let context = &*self.context;
        let mut rng = context.scenario.derive_rng(("content", planned.id));
        let slot = context.get_network_slot(planned.due_slot);
        let alteration =
            planned.defect.and_then(|defect| self.choose_alteration(defect, slot, &mut rng));
        let added_count = usize::from(matches!(alteration, Some(Alteration::AddImport(_))));

        let mut content =
            Content { seed: rng.random(), ..Content::new(planned, &context.calibration) };
        if !context.is_chained(planned) {
            let give_up_slot = slot + GIVE_UP_SLOTS as Slot + 1;
            let request = ImportRequest {
                load: context.get_load(planned),
                rollups: &context.select_exporters(planned),
                segment_count: planned
                    .import_count
                    .min(jam_types::max_imports() as usize - added_count),
                source_count: planned.source_count,
                preferred_anchor: slot.saturating_sub(planned.import_age as Slot),
                oldest_anchor: self.client.parameters().get_oldest_retained_anchor(give_up_slot),
            };
            content.imports = context.catalog.lock().pick_imports(&request, &mut rng);
        }
        content.parent = parent.map(|parent| ParentImport {
            payload: Content::new(&parent, &context.calibration).get_payload(),
            segment_count: planned.import_count.min(parent.export_count) as u16,
        });
        content.input_len = clip_input_len(
            planned.program,
            planned.input_len,
            content.count_imports() + added_count,
        );

        let (work, core) = (content.build_work(), context.layout.rollups[self.rollup].core);
        let defect = planned.defect.filter(|_| alteration.is_some());
        let submission = match alteration {
            None => Submission::Valid(Box::new(work)),
            Some(alteration) => {
                let mut package = work.sign(self.client.network(), core, slot, &self.key);
                alteration.apply(&content, &mut package, &self.key);
                Submission::Invalid(package)
            }
        };
        let guarantors = [slot, slot + 1].map(|slot| context.layout.get_guarantors(core, slot));
        (PackageRecord::new(planned, content, defect, guarantors), submission)
    }

    /// Returns `None` if `defect` needs an exporting package and no suitable one exists yet.
    fn choose_alteration(
        &self,
        defect: Defect,
        slot: Slot,
        rng: &mut impl Rng,
    ) -> Option<Alteration> {
        let parameters = self.context.layout.schedule.parameters();
        let mut choose_source = |is_expired: bool| -> Option<VerifiedGuarantee> {
            let catalog = self.context.catalog.lock();
            let sources = catalog.list_available();
            sources
                .filter(|source| source.is_expired(parameters, slot) == is_expired)
                .choose(rng)
                .cloned()
        };
        let (root, index) = match defect {
            Defect::Oversize => return Some(Alteration::ExceedInputLimit),
            Defect::BadExtrinsic => return Some(Alteration::CorruptExtrinsic),
            Defect::BadIndex => choose_source(false)
                .map(|source| (source.segments_root(), source.export_count()))?,
            Defect::Expired => (choose_source(true)?.segments_root(), 0),
            Defect::UnknownRoot => (rng.random::<[u8; 32]>().into(), 0),
        };
        Some(Alteration::AddImport(ImportSpec { root: root.into(), index }))
    }

    /// Returns the core that `validator` guarantees in `slot`.
    pub fn find_assigned_core(&self, validator: u16, slot: Slot) -> Option<CoreIndex> {
        (0..self.client.parameters().core_count())
            .find(|&core| self.context.layout.get_guarantors(core, slot).contains(&validator))
    }
}
