//! Which packets of unknown connections get a stateless reset. `journal/stateless-resets.md` has the
//! reasons for not using quinn's `HashedConnectionIdGenerator` and `min_reset_interval`.

use std::{
    collections::BTreeSet,
    net::SocketAddr,
    time::{Duration, Instant},
};

use quinn_proto::{ConnectionId, ConnectionIdGenerator, InvalidCid};

use crate::engine::get_now;

/// An ID determines its reset token, also after a restart, so IDs must be too many to repeat.
const NONCE_LEN: usize = 5;
/// With the nonce, it gives the length of the IDs of release 0.3.0.
const TAG_LEN: usize = 3;
/// quinn's default.
const MIN_RESET_INTERVAL: Duration = Duration::from_millis(20);
/// Resets per [`MIN_RESET_INTERVAL`]. All peers of a restarted validator may need one at once.
const MAX_RECIPIENT_COUNT: usize = 1_024;
/// Set in the first byte of every reply without a connection, other than a reset.
const LONG_HEADER_BIT: u8 = 0x80;

/// Issues random connection IDs with a keyed tag, so that other traffic gets no reset.
#[derive(Clone)]
pub(crate) struct TaggedIdGenerator {
    pub key: [u8; 32],
    /// Until this time, an ID without a tag is valid too.
    pub untagged_deadline: Option<Instant>,
}

impl TaggedIdGenerator {
    fn build_id(&self, nonce: &[u8]) -> ConnectionId {
        let hash = blake3::keyed_hash(&self.key, nonce);
        ConnectionId::new(&[nonce, &hash.as_bytes()[..TAG_LEN]].concat())
    }
}

impl ConnectionIdGenerator for TaggedIdGenerator {
    /// Not seeded: a restarted endpoint must not reissue the IDs of its stale connections.
    fn generate_cid(&mut self) -> ConnectionId {
        self.build_id(&rand::random::<[u8; NONCE_LEN]>())
    }

    fn validate(&self, id: &ConnectionId) -> Result<(), InvalidCid> {
        let is_valid = id.get(..NONCE_LEN).is_some_and(|nonce| self.build_id(nonce) == *id)
            || self.untagged_deadline.is_some_and(|deadline| get_now() < deadline);
        is_valid.then_some(()).ok_or(InvalidCid)
    }

    fn cid_len(&self) -> usize {
        NONCE_LEN + TAG_LEN
    }

    fn cid_lifetime(&self) -> Option<Duration> {
        None
    }
}

/// Allows one reset per address in each [`MIN_RESET_INTERVAL`].
#[derive(Default)]
pub(crate) struct ResetLimiter {
    interval_end: Option<Instant>,
    recipients: BTreeSet<SocketAddr>,
}

impl ResetLimiter {
    /// Returns whether `reply`, which belongs to no connection, may be sent to `recipient`.
    pub fn admit_reply(&mut self, reply: &[u8], recipient: SocketAddr, now: Instant) -> bool {
        if reply.first().is_some_and(|byte| byte & LONG_HEADER_BIT != 0) {
            return true;
        }
        if self.interval_end.is_none_or(|end| end <= now) {
            self.interval_end = Some(now + MIN_RESET_INTERVAL);
            self.recipients.clear();
        }
        self.recipients.len() < MAX_RECIPIENT_COUNT && self.recipients.insert(recipient)
    }
}
