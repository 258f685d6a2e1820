//! Which roots of a cycle the other packages of its slot can have exported first.

use std::collections::BTreeSet;

use coreguard_protocol::messages::GuaranteeKey;

/// The imports of the packages that are not pending, as far as a follower has traced them.
#[derive(Default)]
pub(super) struct Ancestry {
    /// Each entry has a key, and the import keys of one package that it names.
    exporters: Vec<(GuaranteeKey, BTreeSet<GuaranteeKey>)>,
    /// The keys that `exporters` provide without any pending package.
    proven_keys: BTreeSet<GuaranteeKey>,
    /// The keys that may name a further package.
    pub incomplete_keys: BTreeSet<GuaranteeKey>,
}

impl Ancestry {
    pub fn add_exporter(&mut self, key: GuaranteeKey, import_keys: BTreeSet<GuaranteeKey>) {
        let mut is_extended = import_keys.is_subset(&self.proven_keys);
        self.exporters.push((key, import_keys));
        while is_extended {
            let next_keys = self.list_next_keys(&self.proven_keys);
            is_extended = !next_keys.is_empty();
            self.proven_keys.extend(next_keys);
        }
    }

    /// Returns whether the traced packages export all keys of one of `candidates`.
    pub fn has_proven(&self, candidates: &[BTreeSet<GuaranteeKey>]) -> bool {
        candidates.iter().any(|keys| keys.is_subset(&self.proven_keys))
    }

    /// Returns the index of the first of `candidates` whose keys have the shortest chains of imports.
    /// A key that can only descend from another one has a longer chain than that.
    pub fn find_earliest(&self, candidates: &[BTreeSet<GuaranteeKey>]) -> Option<usize> {
        let (direct, indirect): (Vec<_>, Vec<_>) = (self.incomplete_keys.iter().copied())
            .partition(|key| candidates.iter().any(|keys| keys.contains(key)));
        // If no known package can start the cycle, an unknown one has.
        let (mut assumptions, mut exported) = ([indirect, direct].into_iter(), BTreeSet::new());
        loop {
            if let Some(index) = candidates.iter().position(|keys| keys.is_subset(&exported)) {
                return Some(index);
            }
            let next_keys = self.list_next_keys(&exported);
            exported.extend(if next_keys.is_empty() { assumptions.next()? } else { next_keys });
        }
    }

    /// Returns the further keys of the packages that import only from `exported`.
    fn list_next_keys(&self, exported: &BTreeSet<GuaranteeKey>) -> Vec<GuaranteeKey> {
        (self.exporters.iter())
            .filter(|(key, imports)| !exported.contains(key) && imports.is_subset(exported))
            .map(|&(key, _)| key)
            .collect()
    }
}
