//! Requests to randomly chosen peers.

use std::time::Duration;

use bytes::Bytes;
use coreguard_network::TrafficClass;
use coreguard_protocol::{
    PeerDetails,
    codec::{self, Decode, Encode},
};
use coreguard_recovery::exchange;
use rand::{Rng, seq::SliceRandom};
use tokio::time::timeout;

use super::Synchronizer;
use crate::request::RequestError;

pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

impl Synchronizer {
    /// Iterates in random order over the other validators that are connected now.
    ///
    /// They are those of the current epoch, or of the newest record if the schedule is behind.
    pub(super) fn sample_peers<R: Rng>(
        &self,
        rng: &mut R,
    ) -> impl Iterator<Item = PeerDetails> + use<R> {
        let roster = match self.context.chain.get_epoch_at(self.context.get_current_slot()) {
            Some(epoch) => epoch.roster().clone(),
            None => self.schedule.get_last_record().roster,
        };
        let mut indices: Vec<usize> = (0..roster.validators.len()).collect();
        indices.shuffle(rng);
        let endpoint = self.context.endpoint.clone();
        indices.into_iter().map(move |index| roster.validators[index].to_peer()).filter(
            move |peer| {
                let state = endpoint.get_peer_state(&peer.id);
                peer.id != endpoint.local_id() && state.is_connected && !state.is_unreachable
            },
        )
    }

    /// Two thirds, this validator included, have a holder of every certified package even if one
    /// third lost their disks.
    pub(super) fn is_connected_to_two_thirds(&self) -> bool {
        let connected_count = self.context.endpoint.get_stats().connected_validators + 1;
        connected_count >= self.context.parameters().quorum() - 1
    }

    /// Sends `message`, if any, and decodes the one reply.
    pub(super) async fn query<T: Decode + Encode>(
        &self,
        peer: &PeerDetails,
        stream_kind: u8,
        message: Option<Bytes>,
        max_reply_len: usize,
    ) -> Result<T, RequestError> {
        let endpoint = &self.context.endpoint;
        let reply =
            exchange(endpoint, peer, stream_kind, TrafficClass::Background, message, max_reply_len);
        Ok(codec::decode(&timeout(REQUEST_TIMEOUT, reply).await??)?)
    }
}
