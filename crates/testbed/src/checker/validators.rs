//! Reads the histories of this host's validators.

use std::collections::BTreeMap;

use anyhow::Context;
use coreguard_protocol::ReportGuarantee;
use rayon::prelude::*;

use crate::{
    cluster::Layout,
    faults::NodeId,
    history::{HistoryReader, ValidatorEvent, ValidatorRecord},
    summary::{SignatureDeparture, Timeline, add_counters},
};

/// Everything in the histories but the assurances, which are too many to hold.
#[derive(Default)]
#[allow(missing_docs)]
pub struct ValidatorHistory {
    pub signatures: Vec<SignatureDeparture>,
    pub guarantees: Vec<ReportGuarantee>,
    pub timelines: Vec<Timeline>,
    pub counters: BTreeMap<String, u64>,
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
            Ok(total)
        })
    }

    fn read_node(layout: &Layout, node: NodeId) -> anyhow::Result<Self> {
        let validator = layout.nodes[node].index;
        let (mut history, mut counters) = (Self::default(), Vec::new());
        for ValidatorRecord { time, event } in open_history(layout, node)? {
            let run_slot = layout.timebase.get_run_slot(time);
            match event {
                ValidatorEvent::Started => add_counters(&mut history.counters, counters.drain(..)),
                ValidatorEvent::Counters(values) => counters = values,
                ValidatorEvent::ReportSigned { package_hash, report_hash } => {
                    let signature =
                        SignatureDeparture { validator, run_slot, package_hash, report_hash };
                    history.signatures.push(signature);
                }
                ValidatorEvent::Guaranteed(guarantee) => history.guarantees.push(*guarantee),
                ValidatorEvent::Timeline { package_hash, is_lead, stages } => {
                    history.timelines.push(Timeline { validator, is_lead, package_hash, stages });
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
