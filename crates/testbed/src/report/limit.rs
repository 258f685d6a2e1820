//! The least latency that a scenario's links and refine times allow a package.
//!
//! It counts four trips: the input to the receipt's two signers, their signatures to each other,
//! the shards to the assurers, and the assurances straight to the builder. Both copies of the input
//! share the builder's link, and a quorum's shards share the signers' links. Imports, coding, disks,
//! loss and queues cost nothing.

use coreguard_protocol::ValIndex;

use crate::{checker::MergedRun, cluster::draw_regions, summary::PackageOutcome};

/// The earliest times after a package's due time at which each phase can end.
#[derive(Clone, Copy, Debug)]
pub(super) struct Limit {
    pub admitted_ms: f64,
    pub verified_ms: f64,
    pub refined_ms: f64,
    pub receipt_ms: f64,
}

pub(super) struct Topology<'a> {
    run: &'a MergedRun,
    validator_regions: Vec<u8>,
    builder_regions: Vec<u8>,
    quorum: usize,
}

impl<'a> Topology<'a> {
    pub fn new(run: &'a MergedRun) -> Self {
        let scenario = &run.scenario;
        Self {
            run,
            validator_regions: draw_regions(
                scenario,
                "validators",
                scenario.cluster.validators.into(),
            ),
            builder_regions: draw_regions(scenario, "builders", scenario.list_rollups().len()),
            quorum: scenario.get_parameters(0).quorum(),
        }
    }

    fn get_delay_ms(&self, from: u8, to: u8) -> f64 {
        let row = self.run.scenario.cluster.rtt_ms.get(usize::from(from));
        row.map_or(0.0, |row| row[usize::from(to)] / 2.0)
    }

    fn get_transfer_ms(&self, len: usize) -> f64 {
        self.run.scenario.cluster.link_mbit.map_or(0.0, |mbit| len as f64 * 8.0 / (mbit * 1e3))
    }

    /// Returns `None` if `package` has no receipt, or no quorum was reachable when it was due.
    pub fn compute_limit(&self, package: &PackageOutcome) -> Option<Limit> {
        let builder = self.builder_regions[package.rollup];
        let get_region = |&index: &ValIndex| self.validator_regions[usize::from(index)];
        let signers = package.signers.first_chunk::<2>()?.each_ref().map(get_region);
        let admitted_ms = signers.map(|signer| self.get_delay_ms(builder, signer));
        let upload_ms = self.get_transfer_ms(2 * package.input_len);
        let signed_ms = admitted_ms.map(|time_ms| time_ms + upload_ms + package.refine_ms);
        let exchange_ms = self.get_delay_ms(signers[0], signers[1]);
        let scatter_ms = self.get_transfer_ms(self.quorum * package.custody?.shard_len / 2);
        let get_arrival_ms = |assurer: u8| {
            let [first_ms, second_ms] = [0, 1].map(|index| {
                signed_ms[index].max(signed_ms[1 - index] + exchange_ms)
                    + self.get_delay_ms(signers[index], assurer)
            });
            first_ms.min(second_ms) + scatter_ms + self.get_delay_ms(assurer, builder)
        };
        let unreachable = self.run.list_faulted(package.due_slot, |kind| !kind.is_reachable());
        let mut arrivals_ms = Vec::from_iter(
            (0..self.run.scenario.cluster.validators)
                .filter(|index| unreachable.binary_search(index).is_err())
                .map(|index| get_arrival_ms(get_region(&index))),
        );
        arrivals_ms.sort_by(f64::total_cmp);
        let admitted_ms = admitted_ms[0].max(admitted_ms[1]);
        Some(Limit {
            admitted_ms,
            verified_ms: admitted_ms + upload_ms,
            refined_ms: admitted_ms + upload_ms + package.refine_ms,
            receipt_ms: *arrivals_ms.get(self.quorum - 1)?,
        })
    }
}
