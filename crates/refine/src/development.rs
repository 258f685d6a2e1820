//! A development network that is ready for packages.

use std::net::SocketAddr;

use coreguard_protocol::{Network, NetworkError, Parameters, Public, development};

use crate::{BuilderAuthorizer, Program};

/// Returns a network of [`development`] keys in which `builder` may run `compute` and `publish` on
/// every core for `epoch_count` epochs. Validator `i` listens on the `i`-th of `addresses`.
pub fn build_development_network(
    parameters: Parameters,
    addresses: impl IntoIterator<Item = SocketAddr>,
    builder: Public,
    epoch_count: u32,
) -> Result<Network, NetworkError> {
    let authorizers =
        (0..parameters.core_count()).map(|core| vec![BuilderAuthorizer { core, builder }.hash()]);
    let code_hashes = [Program::Compute, Program::Publish].map(Program::code_hash).into();
    let roster = development::build_roster(addresses, authorizers.collect(), code_hashes);
    development::build_network(parameters, roster, epoch_count)
}
