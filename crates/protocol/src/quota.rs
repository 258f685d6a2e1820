//! A rollup's optional limit on each of its cores, and the signed values of the whole network.
//!
//! A quota is one more entry in its core's `Roster::authorizers`, so records keep their format. The
//! entry starts with a tag and part of the authorizer's hash, and no authorizer hashes to it. A value
//! of the whole network is such an entry of core 0, with its name in place of the hash.

use std::{num::NonZeroU32, ops::RangeInclusive, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{AuthorizerHash, CORE_BUILDER_CAPACITY, CoreIndex, Roster};

const TAG: &[u8; 8] = b"quota/01";
/// The tag and 16 bytes of the authorizer's hash. Two little-endian `u32` follow, 0 for no limit.
pub(crate) const KEY_LEN: usize = 24;

/// The values that `block_ms`, the time between two blocks of the ledger, may have.
pub const BLOCK_MS_RANGE: RangeInclusive<u32> = 100..=60_000;
/// The value of `block_ms` in a roster that has none.
pub const DEFAULT_BLOCK_MS: u32 = 1_000;
const BLOCK_MS_KEY: &[u8; KEY_LEN] = b"quota/01network/block_ms";

/// What guarantors admit from one builder on one core. The core's own rate applies as well.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Quota {
    /// The mean number of packages.
    pub packages_per_slot: Option<NonZeroU32>,
    /// The mean length of bundles and exports. It also limits each package.
    pub bytes_per_slot: Option<NonZeroU32>,
}

impl Quota {
    /// Returns the most bytes that one package may count against the quota.
    pub fn get_max_len(self) -> usize {
        self.bytes_per_slot.map_or(usize::MAX, |len| len.get() as usize)
    }

    /// Returns the entry that applies the quota to `authorizer`, or `None` if it limits nothing.
    pub fn to_entry(self, authorizer: AuthorizerHash) -> Option<AuthorizerHash> {
        let [packages, bytes] = [self.packages_per_slot, self.bytes_per_slot]
            .map(|limit| limit.map_or(0, NonZeroU32::get).to_le_bytes());
        let entry = [&get_key(authorizer)[..], &packages, &bytes].concat();
        let entry: [u8; 32] = entry.try_into().expect("the key and the limits have 32 bytes");
        (self != Self::default()).then_some(entry.into())
    }
}

impl Roster {
    /// Iterates over the authorizers that `core` accepts.
    pub fn iterate_authorizers(&self, core: CoreIndex) -> impl Iterator<Item = AuthorizerHash> {
        self.iterate_entries(core).filter(|entry| !entry.0.starts_with(TAG))
    }

    /// Returns each core that accepts more than [`CORE_BUILDER_CAPACITY`] builders, with their number.
    pub fn list_oversubscribed_cores(&self) -> Vec<(CoreIndex, usize)> {
        ((0..).take(self.authorizers.len()))
            .map(|core| (core, self.iterate_authorizers(core).count()))
            .filter(|&(_, builder_count)| builder_count > CORE_BUILDER_CAPACITY)
            .collect()
    }

    /// Returns the quota of `authorizer` on `core`, which by default limits nothing.
    pub fn get_quota(&self, core: CoreIndex, authorizer: AuthorizerHash) -> Quota {
        let key = get_key(authorizer);
        let Some(entry) = self.iterate_entries(core).find(|entry| entry.0.starts_with(&key)) else {
            return Quota::default();
        };
        let limits = entry.0[KEY_LEN..].as_chunks().0;
        let get_limit = |index: usize| NonZeroU32::new(u32::from_le_bytes(limits[index]));
        Quota { packages_per_slot: get_limit(0), bytes_per_slot: get_limit(1) }
    }

    /// Returns the time between two blocks of the ledger.
    pub fn get_block_interval(&self) -> Duration {
        Duration::from_millis(self.get_block_ms().into())
    }

    /// Returns that time in milliseconds.
    pub fn get_block_ms(&self) -> u32 {
        self.get_value(BLOCK_MS_KEY, BLOCK_MS_RANGE).unwrap_or(DEFAULT_BLOCK_MS)
    }

    /// Sets `block_ms`, which must be in [`BLOCK_MS_RANGE`]. The default needs no entry.
    pub fn set_block_ms(&mut self, block_ms: u32) {
        self.set_value(BLOCK_MS_KEY, Some(block_ms).filter(|&value| value != DEFAULT_BLOCK_MS));
    }

    /// Returns the value of the whole network that is called `key`, clamped to `range`.
    pub(crate) fn get_value(&self, key: &[u8; KEY_LEN], range: RangeInclusive<u32>) -> Option<u32> {
        let entry = self.iterate_entries(0).find(|entry| entry.0.starts_with(key))?;
        let value = u32::from_le_bytes(entry.0[KEY_LEN..].as_chunks().0[0]);
        Some(value.clamp(*range.start(), *range.end()))
    }

    pub(crate) fn set_value(&mut self, key: &[u8; KEY_LEN], value: Option<u32>) {
        let Some(entries) = self.authorizers.first_mut() else { return };
        entries.retain(|entry| !entry.0.starts_with(key));
        entries.extend(value.map(|value| {
            let entry = [&key[..], &u64::from(value).to_le_bytes()].concat();
            let entry: [u8; 32] = entry.try_into().expect("the key and the value have 32 bytes");
            AuthorizerHash::from(entry)
        }));
    }

    fn iterate_entries(&self, core: CoreIndex) -> impl Iterator<Item = AuthorizerHash> {
        self.authorizers.get(usize::from(core)).into_iter().flatten().copied()
    }
}

fn get_key(authorizer: AuthorizerHash) -> Vec<u8> {
    [&TAG[..], &authorizer.0[..KEY_LEN - TAG.len()]].concat()
}
