//! Selects the core of each package.

use std::{collections::BTreeSet, time::Duration};

use coreguard_client::PackageBuilder;
use coreguard_protocol::{CoreBudget, CoreIndex, Parameters, Public, Roster};
use coreguard_refine::BuilderAuthorizer;
use parking_lot::Mutex;

/// A package, its report and the padding of its last segment have less than this beside the input.
const MAX_OVERHEAD_LEN: usize = 16 << 10;

/// The work package and the report of an input are together shorter than this. A core's budget counts
/// both R times: the report in its charge, and the package in each row of a transposed bundle.
pub const MAX_METADATA_LEN: usize = 1_200;

/// What the authorized cores admit from the builder.
pub struct Limits {
    /// The time between two packages. Sending a ninth less than the cores admit avoids refusals.
    pub interval: Duration,
    /// An input that certainly fits a package on each core. Nitro reports 0 as an error.
    pub max_input_len: usize,
}

pub struct Cores {
    builder: Public,
    /// The running submissions of each core. The least recently chosen core is first.
    loads: Mutex<Vec<(CoreIndex, usize)>>,
}

impl Cores {
    /// `cores` must not be empty.
    pub fn new(builder: Public, cores: impl IntoIterator<Item = CoreIndex>) -> Self {
        Self { builder, loads: Mutex::new(cores.into_iter().map(|core| (core, 0)).collect()) }
    }

    pub fn list_all(&self) -> BTreeSet<CoreIndex> {
        self.loads.lock().iter().map(|&(core, _)| core).collect()
    }

    /// Returns the cores on which `roster` does not authorize the builder.
    pub fn list_unauthorized(&self, roster: &Roster) -> BTreeSet<CoreIndex> {
        let mut cores = self.list_all();
        cores.retain(|&core| {
            let hash = BuilderAuthorizer { core, builder: self.builder }.hash();
            roster.iterate_authorizers(core).all(|other| other != hash)
        });
        cores
    }

    pub fn get_limits(&self, parameters: &Parameters, roster: &Roster) -> Limits {
        let (mut package_count, mut max_input_len) = (0, PackageBuilder::max_file_len());
        let budget = CoreBudget::new(parameters, roster);
        let budget_len = (budget.bytes_per_slot as usize)
            .saturating_sub(budget.get_charged_len(0, MAX_METADATA_LEN));
        for &core in self.list_all().difference(&self.list_unauthorized(roster)) {
            let quota =
                roster.get_quota(core, BuilderAuthorizer { core, builder: self.builder }.hash());
            let quota_count = quota.packages_per_slot.map_or(u32::MAX, u32::from);
            package_count += quota_count.min(roster.get_packages_per_slot());
            let quota_len = quota.bytes_per_slot.map_or(u32::MAX, u32::from) as usize;
            // An input counts twice: in the bundle, and as exports.
            let input_len = quota_len.min(budget_len).saturating_sub(MAX_OVERHEAD_LEN) / 2;
            max_input_len = max_input_len.min(input_len);
        }
        // Without an authorized core, puts fail at once.
        let interval = (parameters.slot_duration() * 9).checked_div(8 * package_count);
        Limits { interval: interval.unwrap_or_default(), max_input_len }
    }

    /// Returns `required_core`, or else the core with the fewest running submissions, and its fallback
    /// cores. It selects one of `unauthorized` only if there is no other.
    pub fn acquire_core(
        &self,
        required_core: Option<CoreIndex>,
        unauthorized: &BTreeSet<CoreIndex>,
    ) -> (CoreIndex, Vec<CoreIndex>) {
        let mut loads = self.loads.lock();
        let index = (0..loads.len()).min_by_key(|&index| {
            let (core, load) = loads[index];
            (Some(core) != required_core, unauthorized.contains(&core), load)
        });
        let (core, load) = loads.remove(index.expect("there is at least one core"));
        let fallback_cores = loads
            .iter()
            .map(|&(core, _)| core)
            .filter(|core| !unauthorized.contains(core))
            .collect();
        loads.push((core, load + 1));
        (core, fallback_cores)
    }

    pub fn release_core(&self, core: CoreIndex) {
        let mut loads = self.loads.lock();
        loads.iter_mut().filter(|(other, _)| *other == core).for_each(|(_, load)| *load -= 1);
    }
}
