//! The entries of open slots, and the pending ones of closed slots.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeBounds,
};

use aws_lc_rs::cipher::{AES_256, EncryptingKey, EncryptionContext, UnboundCipherKey};
use coreguard_protocol::{
    CoreIndex, Hash,
    codec::{Decode, Encode},
};

use crate::{Entry, Height, StateLimits, tree::hash_value};

/// A pending entry waits 1, 2, 4 and so on blocks between listings, up to two to this power. An entry
/// that only some voters hold makes their statements differ, which costs every voter CPU time.
pub const MAX_RETRY_COUNT: u8 = 4;

/// What the state keeps of a registered entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub enum Registration {
    Pending {
        /// The first height at which a correct leader lists it again.
        due_height: Height,
        /// How often it has been listed again, up to [`MAX_RETRY_COUNT`].
        retry_count: u8,
    },
    Certified,
    Dropped,
}

/// The new registration of each entry that a block changes, or `None` if it leaves the state.
pub type Changes = BTreeMap<Entry, Option<Registration>>;

/// LtHash16 of Lewi, Kim, Maykov and Weis: the lane-wise sum of a long hash of each member. A block
/// updates it in the time of its changes, whatever the size of the set.
///
/// The long hash is the key stream of AES-256-CTR under the member's SHA-256 hash, as Bitcoin's MuHash
/// uses that of ChaCha20. BLAKE3's extended output takes three times as long without AVX-512.
#[derive(Clone, Debug)]
pub struct SetHash(Box<[u16; Self::LANE_COUNT]>);

impl SetHash {
    const LANE_COUNT: usize = 1_024;

    fn update(&mut self, member: &impl Encode, combine: impl Fn(u16, u16) -> u16) {
        let mut bytes = [0; 2 * Self::LANE_COUNT];
        let counter = EncryptionContext::Iv128([0; 16].into());
        (UnboundCipherKey::new(&AES_256, &hash_value(member)).and_then(EncryptingKey::ctr))
            .and_then(|key| key.less_safe_encrypt(&mut bytes, counter))
            .expect("the key and the counter have the lengths of AES-256");
        for (lane, &bytes) in self.0.iter_mut().zip(bytes.as_chunks().0) {
            *lane = combine(*lane, u16::from_le_bytes(bytes));
        }
    }

    pub fn compute_digest(&self) -> Hash {
        hash_value(&*self.0)
    }
}

impl Default for SetHash {
    fn default() -> Self {
        Self(Box::new([0; Self::LANE_COUNT]))
    }
}

#[derive(Clone, Debug, Default)]
pub struct Entries {
    pub registrations: BTreeMap<Entry, Registration>,
    /// The pending entries, in the order in which each core's are listed again.
    queue: BTreeSet<(CoreIndex, Height, Entry)>,
    pub limits: StateLimits,
}

impl Entries {
    /// Returns the hash of the entries after `changes`, given that `hash` is the present one.
    pub fn update_hash(&self, mut hash: SetHash, changes: &Changes) -> SetHash {
        for (entry, new) in changes {
            if let Some(old) = self.registrations.get(entry) {
                hash.update(&(entry, old), u16::wrapping_sub);
            }
            if let Some(new) = new {
                hash.update(&(entry, new), u16::wrapping_add);
            }
        }
        hash
    }

    pub fn apply_changes(&mut self, changes: &Changes) {
        for (&entry, &new) in changes {
            let old = match new {
                Some(new) => self.registrations.insert(entry, new),
                None => self.registrations.remove(&entry),
            };
            if let Some(Registration::Pending { due_height, .. }) = old {
                self.queue.remove(&(entry.core, due_height, entry));
            }
            if let Some(Registration::Pending { due_height, .. }) = new {
                self.queue.insert((entry.core, due_height, entry));
            }
        }
    }

    pub fn iterate_range(&self, range: impl RangeBounds<Entry>) -> impl Iterator<Item = &Entry> {
        self.registrations.range(range).map(|(entry, _)| entry)
    }

    /// Iterates over the pending entries of `core` that are due at `height`, most overdue first.
    pub fn iterate_due(&self, core: CoreIndex, height: Height) -> impl Iterator<Item = &Entry> {
        let range = (core, 0, Entry::default())..(core, height + 1, Entry::default());
        self.queue.range(range).map(|(.., entry)| entry)
    }

    pub fn count_pending(&self) -> usize {
        self.queue.len()
    }
}
