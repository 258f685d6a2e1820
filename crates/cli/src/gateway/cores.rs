//! Selects the core of each put.

use std::collections::BTreeSet;

use coreguard_protocol::{CoreIndex, Public, Roster};
use coreguard_refine::BuilderAuthorizer;
use parking_lot::Mutex;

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
