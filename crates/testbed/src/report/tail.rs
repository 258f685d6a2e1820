//! Splits latency along the critical path, which runs through the later signer of the receipt's
//! guarantee.

use std::{
    collections::{BTreeMap, HashMap},
    ops::Range,
};

use coreguard_protocol::ValIndex;
use serde::Serialize;

use crate::{
    checker::MergedRun,
    summary::{PackageOutcome, Timeline},
    usage::Usage,
};

/// Ranges of ranks by latency minus `refine_ms`, in percent.
const BANDS: [(&str, Range<usize>); 2] = [("median", 40..60), ("slowest 2%", 98..100)];

/// Means over one band of one class's packages. The seven durations add up to `latency_ms`.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct PathBreakdown {
    pub class: String,
    /// `median`, which is the middle fifth, or `slowest 2%`.
    pub band: &'static str,
    pub package_count: usize,
    /// The packages in the means. The others have no receipt, or a signer that was killed.
    pub traced_count: usize,
    /// From the due time to the receipt, refine included.
    pub latency_ms: f64,
    /// From the due time until the signer has the verified bundle.
    pub bundle_transfer_ms: f64,
    pub refine_cpu_ms: f64,
    /// The rest of the time until refine has ended: waiting for memory, a thread or the CPU.
    pub refine_wait_ms: f64,
    pub encode_cpu_ms: f64,
    pub encode_wait_ms: f64,
    /// The flush of the signing log, and the signature.
    pub sign_ms: f64,
    /// From the signature until the builder has verified the receipt.
    pub shard_transfer_ms: f64,
    /// The signer's CPU time by thread pool while it refined, that refine included.
    pub cpu_ms_during_refine: BTreeMap<String, f64>,
    /// The shards that it stored while it refined.
    pub shards_during_refine: f64,
}

/// The times after one package's due time at which it reached each milestone at one signer.
pub(super) struct CriticalPath<'a> {
    pub signer: ValIndex,
    pub admitted_ms: f64,
    pub verified_ms: f64,
    pub refined_ms: f64,
    pub encoded_ms: f64,
    pub signed_ms: f64,
    pub receipt_ms: f64,
    pub refine_cpu_ms: f64,
    pub encode_cpu_ms: f64,
    refine_usage: &'a Usage,
}

/// The critical path of each package that has a receipt and the timelines of its signers.
pub(super) struct CriticalPaths<'a> {
    by_package_id: HashMap<u32, CriticalPath<'a>>,
}

impl<'a> CriticalPath<'a> {
    fn new(package: &PackageOutcome, timeline: &'a Timeline, slot_ms: f64) -> Option<Self> {
        let computation = timeline.computation.as_ref()?;
        let refined_ms = (computation.refined_slot - package.due_slot) * slot_ms;
        let admitted_ms = refined_ms - timeline.get_elapsed_ms("refined")?;
        Some(Self {
            signer: timeline.validator,
            admitted_ms,
            verified_ms: admitted_ms + timeline.get_elapsed_ms("verified")?,
            refined_ms,
            encoded_ms: admitted_ms + timeline.get_elapsed_ms("encoded")?,
            signed_ms: admitted_ms + timeline.get_elapsed_ms("signed")?,
            receipt_ms: package.receipt_ms?,
            refine_cpu_ms: computation.refine_cpu_us as f64 / 1e3,
            encode_cpu_ms: computation.encode_cpu_us as f64 / 1e3,
            refine_usage: &computation.refine_usage,
        })
    }
}

fn find_last_signed<'a>(
    paths: impl IntoIterator<Item = CriticalPath<'a>>,
) -> Option<CriticalPath<'a>> {
    paths.into_iter().max_by(|left, right| left.signed_ms.total_cmp(&right.signed_ms))
}

impl<'a> CriticalPaths<'a> {
    pub fn new(run: &'a MergedRun) -> Self {
        let mut timelines = HashMap::<_, Vec<_>>::new();
        for timeline in &run.records.timelines {
            timelines
                .entry((timeline.package_hash, timeline.validator))
                .or_default()
                .push(timeline);
        }
        let slot_ms = run.scenario.cluster.slot_ms.into();
        let trace_signer = |package: &PackageOutcome, signer| {
            let timelines = timelines.get(&(package.receipt_hash?, signer))?.iter();
            let paths =
                timelines.filter_map(|timeline| CriticalPath::new(package, timeline, slot_ms));
            // A resend may make the same validator sign again after the receipt.
            find_last_signed(paths.filter(|path| path.signed_ms <= path.receipt_ms))
        };
        let trace_package = |package: &PackageOutcome| {
            let paths = package.signers.iter().map(|&signer| trace_signer(package, signer));
            Some((package.id, find_last_signed(paths.collect::<Option<Vec<_>>>()?)?))
        };
        Self { by_package_id: run.records.packages.iter().filter_map(trace_package).collect() }
    }

    pub fn find(&self, package: &PackageOutcome) -> Option<&CriticalPath<'a>> {
        self.by_package_id.get(&package.id)
    }

    /// Returns the measured CPU time of the package's refine, or else the planned one.
    pub fn get_refine_cpu_ms(&self, package: &PackageOutcome) -> f64 {
        self.by_package_id.get(&package.id).map_or(package.refine_ms, |path| path.refine_cpu_ms)
    }

    /// Returns the breakdown of each of [`BANDS`] of `packages`.
    pub fn summarize_bands(
        &self,
        class: &str,
        mut packages: Vec<&PackageOutcome>,
    ) -> [PathBreakdown; 2] {
        packages.sort_by(|left, right| left.overhead_ms().total_cmp(&right.overhead_ms()));
        let count = packages.len();
        BANDS.map(|(band, percent)| {
            let ranks = count * percent.start / 100..(count * percent.end).div_ceil(100);
            self.summarize_band(class, band, &packages[ranks])
        })
    }

    fn summarize_band(
        &self,
        class: &str,
        band: &'static str,
        packages: &[&PackageOutcome],
    ) -> PathBreakdown {
        let paths: Vec<_> =
            packages.iter().filter_map(|package| self.by_package_id.get(&package.id)).collect();
        let divisor = paths.len() as f64;
        let get_mean = |select: fn(&CriticalPath) -> f64| {
            paths.iter().copied().map(select).sum::<f64>() / divisor
        };
        let refine_usage: Usage = paths.iter().map(|path| path.refine_usage).sum();
        PathBreakdown {
            class: class.into(),
            band,
            package_count: packages.len(),
            traced_count: paths.len(),
            latency_ms: get_mean(|path| path.receipt_ms),
            bundle_transfer_ms: get_mean(|path| path.verified_ms),
            refine_cpu_ms: get_mean(|path| path.refine_cpu_ms),
            refine_wait_ms: get_mean(|path| {
                path.refined_ms - path.verified_ms - path.refine_cpu_ms
            }),
            encode_cpu_ms: get_mean(|path| path.encode_cpu_ms),
            encode_wait_ms: get_mean(|path| path.encoded_ms - path.refined_ms - path.encode_cpu_ms),
            sign_ms: get_mean(|path| path.signed_ms - path.encoded_ms),
            shard_transfer_ms: get_mean(|path| path.receipt_ms - path.signed_ms),
            cpu_ms_during_refine: refine_usage.get_mean_cpu_ms(divisor),
            shards_during_refine: refine_usage.shard_count as f64 / divisor,
        }
    }
}
