//! Reads the histories of this host's validators.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque};

use anyhow::Context;
use coreguard_protocol::ReportGuarantee;
use rayon::prelude::*;

use super::{
    Restart,
    ledger::{BlockObservation, BlockObservations},
};
use crate::{
    cluster::Layout,
    faults::NodeId,
    history::{HistoryReader, ValidatorEvent, ValidatorRecord},
    summary::{Computation, SignatureDeparture, Timeline, add_counters},
    usage::{SlotUsage, add_slot_usage},
};

/// Everything in the histories but the assurances, which are too many to hold.
#[derive(Default)]
#[allow(missing_docs)]
pub struct ValidatorHistory {
    pub signatures: Vec<SignatureDeparture>,
    pub guarantees: Vec<ReportGuarantee>,
    pub timelines: Vec<Timeline>,
    pub counters: BTreeMap<String, u64>,
    pub slot_usage: SlotUsage,
    pub settings: BTreeSet<String>,
    pub blocks: BlockObservations,
    pub restarts: Vec<Restart>,
}

impl ValidatorHistory {
    /// Reads the history of every local validator.
    pub fn read(layout: &Layout) -> anyhow::Result<Self> {
        let nodes: Vec<NodeId> = layout.list_local_nodes().collect();
        let histories = nodes.into_par_iter().map(|node| Self::read_node(layout, node));
        histories.try_reduce(Self::default, |mut total, other| {
            total.signatures.extend(other.signatures);
            total.guarantees.extend(other.guarantees);
            total.timelines.extend(other.timelines);
            add_counters(&mut total.counters, other.counters);
            add_slot_usage(&mut total.slot_usage, other.slot_usage);
            total.settings.extend(other.settings);
            total.blocks.extend(other.blocks.into_blocks());
            total.restarts.extend(other.restarts);
            Ok(total)
        })
    }

    fn read_node(layout: &Layout, node: NodeId) -> anyhow::Result<Self> {
        let validator = layout.nodes[node].index;
        let (mut history, mut counters) = (Self::default(), Vec::new());
        let (mut refines, mut seen_jobs) = (HashMap::<_, VecDeque<_>>::new(), HashSet::new());
        let mut has_started = false;
        for ValidatorRecord { time, event } in open_history(layout, node)? {
            let run_slot = layout.timebase.get_run_slot(time);
            if let Some(restart) = history.restarts.last_mut() {
                restart.add_event(&event, run_slot);
            }
            match event {
                ValidatorEvent::Started => {
                    if std::mem::replace(&mut has_started, true) {
                        history.restarts.push(Restart { validator, ..Restart::default() });
                    }
                    add_counters(&mut history.counters, counters.drain(..));
                    refines.clear();
                }
                ValidatorEvent::Counters(values) => counters = values,
                ValidatorEvent::ReportSigned { package_hash, report_hash } => {
                    let signature =
                        SignatureDeparture { validator, run_slot, package_hash, report_hash };
                    history.signatures.push(signature);
                }
                ValidatorEvent::BlockFinal { height, hash, round, shape, certified } => history
                    .blocks
                    .extend([BlockObservation { height, hash, round, shape, run_slot, certified }]),
                ValidatorEvent::Guaranteed(guarantee) => history.guarantees.push(*guarantee),
                ValidatorEvent::Configured { changed_settings } => {
                    history.settings.extend(changed_settings)
                }
                ValidatorEvent::SlotEnded { run_slot, usage } => {
                    add_slot_usage(&mut history.slot_usage, [(run_slot, usage)])
                }
                ValidatorEvent::Refined { package_hash, usage } => {
                    refines.entry(package_hash).or_default().push_back((run_slot, usage))
                }
                ValidatorEvent::Timeline {
                    package_hash,
                    admission_time,
                    is_lead,
                    stages,
                    refine_cpu_us,
                    encode_cpu_us,
                } if seen_jobs.insert((package_hash, admission_time)) => {
                    let mut timeline =
                        Timeline { validator, is_lead, package_hash, stages, computation: None };
                    if let Some(refined_ms) = timeline.get_elapsed_ms("refined") {
                        // A PVM program does not pass the `Refiner` that records `Refined`.
                        let refined_time = admission_time + (refined_ms * 1e3) as u64;
                        let (refined_slot, refine_usage) = refines
                            .get_mut(&package_hash)
                            .and_then(VecDeque::pop_front)
                            .unwrap_or_else(|| {
                                (layout.timebase.get_run_slot(refined_time), Default::default())
                            });
                        timeline.computation = Some(Computation {
                            refined_slot,
                            refine_cpu_us,
                            encode_cpu_us,
                            refine_usage,
                        });
                    }
                    history.timelines.push(timeline);
                }
                _ => {}
            }
        }
        add_counters(&mut history.counters, counters);
        Ok(history)
    }
}

pub(crate) fn open_history(
    layout: &Layout,
    node: NodeId,
) -> anyhow::Result<HistoryReader<ValidatorRecord>> {
    let path = layout.get_history_path(node);
    HistoryReader::open(&path).with_context(|| format!("cannot read {}", path.display()))
}
