//! An outside client that rebuilds available packages from shards alone.

use std::sync::Arc;

use bytes::Bytes;
use coreguard_client::Client;
use coreguard_coding::Exports;
use coreguard_network::TrafficClass;
use coreguard_protocol::{Slot, VerifiedGuarantee, WorkReportHash};
use coreguard_recovery::{FetchOptions, Recovery, SegmentSelection, Source};
use coreguard_runtime::{Pool, run_blocking};
use rand::{Rng, seq::IndexedRandom};

use super::{Context, GIVE_UP_SLOTS, plan::PlannedRead};
use crate::{scenario::ReadKind, summary::ReadOutcome, timebase::get_time_until};

/// Connections are made this many slots before the first read.
const WARM_UP_SLOTS: f64 = 1.5;

/// A local package that has a receipt.
#[derive(Clone)]
pub(super) struct AvailablePackage {
    pub id: u32,
    pub rollup: usize,
    pub due_slot: f64,
    pub guarantee: VerifiedGuarantee,
}

/// The part of a package that one read rebuilds.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub enum Selection {
    Bundle,
    Segment(u16),
    Everything,
}

/// What the checker needs to know about one read.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub struct ReadRecord {
    pub outcome: ReadOutcome,
    pub report_hash: WorkReportHash,
    pub selection: Selection,
    /// Of the bytes returned, if there were any.
    pub digests: Option<ReadDigests>,
}

/// The hashes of the bundle bytes and of the segment bytes of a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReadDigests([blake3::Hash; 2]);

impl ReadDigests {
    /// Returns the digests of a correct read of `selection`.
    pub fn derive(selection: Selection, bundle: &Bytes, exports: &Exports) -> Self {
        Self::new(match selection {
            Selection::Bundle => [bundle.clone(), Bytes::new()],
            Selection::Segment(index) => {
                [Bytes::new(), exports.get_segment(index.into()).unwrap_or_default()]
            }
            Selection::Everything => [bundle.clone(), exports.data().clone()],
        })
    }

    fn new(parts: [Bytes; 2]) -> Self {
        Self(parts.map(|part| blake3::hash(&part)))
    }
}

/// Performs this host's reads of one `[[reads]]` table.
pub(super) struct Reader {
    context: Arc<Context>,
    client: Client,
    recovery: Recovery,
}

impl Reader {
    pub fn new(context: Arc<Context>, client: Client) -> Self {
        Self { recovery: context.create_recovery(&client), context, client }
    }

    /// Connects to every validator shortly before `first_due_slot`.
    pub async fn warm_up_connections(self: Arc<Self>, first_due_slot: f64) {
        self.context.sleep_until(first_due_slot - WARM_UP_SLOTS).await;
        // Validators that are down show in the reads.
        let _ = self.client.fetch_network_status().await;
    }

    /// Returns `None` if no package qualifies when the read is due.
    pub async fn perform_read(self: Arc<Self>, planned: PlannedRead) -> Option<ReadRecord> {
        let context = &self.context;
        context.sleep_until(planned.due_slot).await;
        let mut rng = context.scenario.derive_rng(("read", planned.id));
        let Some(AvailablePackage { id, guarantee, .. }) = self.choose_package(&planned, &mut rng)
        else {
            context.add_to_counter("reads.without_package", 1);
            return None;
        };
        let selection = match context.scenario.reads[planned.table].what {
            ReadKind::Bundle => Selection::Bundle,
            ReadKind::Segment => Selection::Segment(rng.random_range(0..guarantee.export_count())),
            ReadKind::Everything => Selection::Everything,
        };
        let give_up_time = context.layout.timebase.get_time(planned.due_slot + GIVE_UP_SLOTS);
        let options = FetchOptions {
            source: Source::Shards,
            class: TrafficClass::Reads,
            timeout: get_time_until(give_up_time),
        };
        let fetched = self.fetch_selection(&guarantee, selection, options).await;
        let latency_ms = context.get_elapsed_ms(planned.due_slot);
        let (result, digests) = match fetched {
            Ok(parts) => {
                (Ok(latency_ms), Some(run_blocking(Pool::Long, || ReadDigests::new(parts)).await))
            }
            Err(error) => (Err(error.to_string()), None),
        };
        let PlannedRead { table, due_slot, .. } = planned;
        let outcome = ReadOutcome { table, due_slot, package_id: id, result };
        Some(ReadRecord { outcome, report_hash: guarantee.report_hash(), selection, digests })
    }

    /// Chooses the planned package or, if that has no receipt, one of the nearest.
    fn choose_package(
        &self,
        planned: &PlannedRead,
        rng: &mut impl Rng,
    ) -> Option<AvailablePackage> {
        let Context { scenario, layout, available_packages, .. } = &*self.context;
        let spec = &scenario.reads[planned.table];
        let classes = scenario.select_classes(&spec.classes);
        let give_up_slot = self.client.get_current_slot() + GIVE_UP_SLOTS as Slot;
        let packages = available_packages.lock();
        let mut candidates: Vec<_> = (packages.iter())
            .filter(|package| {
                classes.contains(&layout.rollups[package.rollup].class)
                    && spec.written.is_none_or(|range| range.contains(package.due_slot))
                    && (spec.what != ReadKind::Segment || package.guarantee.export_count() > 0)
                    && !package.guarantee.is_expired(self.client.parameters(), give_up_slot)
            })
            .collect();
        let get_distance = |package: &AvailablePackage| {
            let slot_distance = (package.due_slot as i64).abs_diff(planned.written_slot as i64);
            (slot_distance, package.rollup != planned.rollup)
        };
        let min_distance = candidates.iter().map(|package| get_distance(package)).min()?;
        candidates.retain(|package| get_distance(package) == min_distance);
        candidates.choose(rng).map(|&package| package.clone())
    }

    /// Returns the bundle bytes and the segment bytes.
    async fn fetch_selection(
        &self,
        guarantee: &VerifiedGuarantee,
        selection: Selection,
        options: FetchOptions,
    ) -> Result<[Bytes; 2], coreguard_recovery::Error> {
        let recovery = &self.recovery;
        Ok(match selection {
            Selection::Bundle => [recovery.fetch_bundle(guarantee, options).await?, Bytes::new()],
            Selection::Segment(index) => {
                let request =
                    SegmentSelection { guarantees: vec![guarantee.clone()], indices: vec![index] };
                let segments = recovery.fetch_segments(&[request], options).await?.concat();
                [Bytes::new(), segments.iter().flat_map(|proven| proven.data().clone()).collect()]
            }
            Selection::Everything => {
                let (bundle, exports) = recovery.fetch_package(guarantee, options).await?;
                [bundle, exports.data().clone()]
            }
        })
    }
}
