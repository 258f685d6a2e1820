//! Well-known keys and networks made from them, for development and tests only.

use std::{
    collections::BTreeSet,
    net::SocketAddr,
    num::NonZero,
    sync::{Arc, LazyLock},
    thread::available_parallelism,
};

use jam_std_common::SecretKeyset;

use crate::{
    AuthorizerHash, BLOCK_MS_RANGE, CodeHash, DEFAULT_BLOCK_MS, Network, NetworkError, Parameters,
    Public, Roster, ScheduleRecord, Seed, Validator, parameters::MAX_VALIDATOR_COUNT,
};

const AUTHORITY_KEY_ID: u32 = u32::MAX;

/// Returns JIP-5's trivial seed `id`. Validator `i` of a development network has seed `i`.
pub fn get_seed(id: u32) -> Seed {
    SecretKeyset::trivial_seed(id).into()
}

/// Returns the seed of a development network's authority.
pub fn get_authority_seed() -> Seed {
    get_seed(AUTHORITY_KEY_ID)
}

/// Returns whether anyone can derive `seed` with [`get_seed`].
pub fn is_well_known(seed: &Seed) -> bool {
    let words = seed.as_bytes().as_chunks::<4>().0;
    words.iter().all(|word| *word == words[0])
}

/// Returns whether `key` is that of a validator or of the authority of a development network. A
/// public key does not show whether its seed is one of the other well-known ones.
pub fn is_development_key(key: Public) -> bool {
    static KEYS: LazyLock<BTreeSet<Public>> = LazyLock::new(|| {
        let ids = (0..MAX_VALIDATOR_COUNT.into()).chain([AUTHORITY_KEY_ID]);
        ids.map(|id| get_seed(id).derive_signing_key().public()).collect()
    });
    KEYS.contains(&key)
}

/// Returns `block_ms` for a network of which this machine runs `local_count` validators. A block takes
/// about 10 ms of each validator's CPU time, so a crowded machine makes only one per slot.
pub fn select_block_ms(parameters: &Parameters, local_count: usize) -> u32 {
    const MAX_VALIDATORS_PER_CPU: usize = 16;
    let cpu_count = available_parallelism().map_or(1, NonZero::get);
    match local_count > MAX_VALIDATORS_PER_CPU * cpu_count {
        true => parameters.slot_ms.clamp(*BLOCK_MS_RANGE.start(), *BLOCK_MS_RANGE.end()),
        false => DEFAULT_BLOCK_MS,
    }
}

/// Returns a roster in which validator `i` has seed `i` and listens on the `i`-th of `addresses`.
pub fn build_roster(
    addresses: impl IntoIterator<Item = SocketAddr>,
    authorizers: Vec<Vec<AuthorizerHash>>,
    code_hashes: Vec<CodeHash>,
) -> Roster {
    let validators =
        (0..).zip(addresses).map(|(id, address)| Validator::new(&get_seed(id), address));
    Roster { validators: validators.collect(), authorizers, code_hashes }
}

/// Returns a development network whose first record gives `roster` for `epoch_count` epochs.
pub fn build_network(
    parameters: Parameters,
    roster: Roster,
    epoch_count: u32,
) -> Result<Network, NetworkError> {
    let roster = Arc::new(roster);
    let record =
        ScheduleRecord { first_epoch: 0, epoch_count, seed: [0; 32], next_authority: None, roster };
    let authority = get_authority_seed().derive_signing_key().public();
    Network::new(Parameters { is_development: true, ..parameters }, authority, record)
}
