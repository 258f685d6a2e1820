//! Validator sets for a few senders and many peers.

use coreguard_network::Endpoint;

use crate::echo::get_details;

/// Lets `senders` push shards to `peers` in batch streams, without a mesh among the `peers`.
pub fn declare_validators(senders: &[Endpoint], peers: &[Endpoint]) {
    for peer in peers {
        peer.set_validators(senders.iter().map(get_details).collect());
    }
    for sender in senders {
        sender.set_validators(senders.iter().chain(peers).map(get_details).collect());
    }
}
