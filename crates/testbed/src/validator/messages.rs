//! The faults that alter or withhold outgoing messages: `mute`, `corrupt_replies` and `wrong_mapping`.

use std::sync::Arc;

use bytes::Bytes;
use coreguard_network::{Interceptor, MessageContext};
use coreguard_protocol::{
    SEGMENT_LEN, SigningKey, codec,
    messages::{GroupUpdate, GuaranteeLookup, ShareHeader, kind},
};
use parking_lot::Mutex;
use rand::{Rng, rngs::SmallRng};

use super::{
    fault_state::FaultState,
    meter::Meter,
    recorder::Recorder,
    sabotage::{Forger, sign_other_report},
};
use crate::scenario::FaultKind;

/// Applies faults to each outgoing message, and records the signatures in it.
pub(super) struct FaultyInterceptor {
    pub faults: Arc<FaultState>,
    pub recorder: Arc<Recorder>,
    pub meter: Arc<Meter>,
    pub forger: Option<Forger>,
    pub key: SigningKey,
    pub segment_shard_len: usize,
    pub rng: Mutex<SmallRng>,
}

/// Returns whether the message is part of a reply with shards, segments or a bundle.
fn is_served_data(context: &MessageContext) -> bool {
    !context.is_initiator && is_data_request(context.kind)
}

/// Returns whether `stream_kind` requests shards, segments or a bundle.
pub(crate) fn is_data_request(stream_kind: u8) -> bool {
    use kind::*;
    matches!(
        stream_kind,
        GET_SHARD
            | GET_BUNDLE_SHARD
            | GET_SEGMENT_SHARDS
            | GET_JUSTIFIED_SEGMENT_SHARDS
            | GET_HELD_SEGMENT_SHARDS
            | GET_BUNDLE
            | GET_SEGMENTS
            | COPY_IMPORTS
            | COPY_SHARDS
            | REPAIR_SHARDS
    )
}

impl FaultyInterceptor {
    /// Alters each shard, segment or proof in `message` with `probability`.
    fn corrupt(&self, context: &MessageContext, message: Bytes, probability: f64) -> Bytes {
        use kind::*;
        let item_len = match (context.kind, context.message_index) {
            (GET_SEGMENT_SHARDS | GET_JUSTIFIED_SEGMENT_SHARDS | GET_HELD_SEGMENT_SHARDS, 0)
            | (GET_SHARD, 1) => self.segment_shard_len,
            (GET_SEGMENTS | COPY_IMPORTS, 0) => SEGMENT_LEN,
            _ => usize::MAX,
        };
        // Sparing the flags of CE 207 keeps the reply well-formed, and so harder to reject.
        let min_altered_byte = if context.kind == GET_HELD_SEGMENT_SHARDS { 2 } else { 0 };
        let (mut message, mut rng) = (Vec::from(message), self.rng.lock());
        for item in message.chunks_mut(item_len).filter(|_| rng.random_bool(probability)) {
            if let Some(byte) = item.iter_mut().rfind(|byte| **byte >= min_altered_byte) {
                *byte = !*byte;
            }
        }
        message.into()
    }

    /// Returns `message` as a validator would send it that maps packages to other segments roots.
    fn falsify_mappings(&self, context: &MessageContext, message: &[u8]) -> Option<Bytes> {
        let draw_hash = || self.rng.lock().random::<[u8; 32]>();
        match (context.kind, context.is_initiator, context.message_index) {
            (kind::SHARE_BUNDLE, true, 0) => {
                let mut header: ShareHeader = codec::decode(message).ok()?;
                let mut package_hashes: Vec<_> = header.mappings.keys().copied().collect();
                if package_hashes.is_empty() {
                    package_hashes.push(draw_hash().into());
                }
                header.mappings =
                    package_hashes.into_iter().map(|hash| (hash, draw_hash().into())).collect();
                Some(codec::encode(&header))
            }
            // Other shares have no mappings. Their recipient learns them from lookups, and sees the
            // sender's only in the hash of the report that it signs.
            (kind::FIND_GUARANTEES, false, _) => {
                let GuaranteeLookup::Found(mut guarantees) = codec::decode(message).ok()? else {
                    return None;
                };
                for guarantee in &mut guarantees {
                    guarantee.report.package_spec.exports_root = draw_hash().into();
                }
                Some(codec::encode(&GuaranteeLookup::Found(guarantees)))
            }
            (kind::SHARE_BUNDLE | kind::SHARE_PACKAGE, false, _) => {
                Some(codec::encode(&sign_other_report(&self.key, codec::decode(message).ok()?)))
            }
            (kind::UPDATE_GROUP, true, 1..) => {
                let GroupUpdate::Signed(signed) = codec::decode(message).ok()? else { return None };
                Some(codec::encode(&GroupUpdate::Signed(sign_other_report(&self.key, signed))))
            }
            _ => None,
        }
    }
}

impl Interceptor for FaultyInterceptor {
    fn intercept(&self, context: &MessageContext, mut message: Bytes) -> Option<Bytes> {
        if context.is_initiator && context.message_index == 0 {
            self.meter.count_stream(context.kind);
        }
        if is_served_data(context) {
            if self.faults.is_active(FaultKind::Mute) {
                return None;
            }
            if let Some(probability) = self.faults.get_value(FaultKind::CorruptReplies) {
                message = self.corrupt(context, message, probability);
            }
        }
        if let Some(forged) =
            self.forger.as_ref().and_then(|forger| forger.forge(context, &message))
        {
            message = forged;
        }
        self.recorder.record_message(context, &message);
        // The history keeps what the node itself signed, so the invariants still apply to it.
        if self.faults.is_active(FaultKind::WrongMapping) {
            message = self.falsify_mappings(context, &message).unwrap_or(message);
        }
        Some(message)
    }

    /// Only bulk data is written in parts, and holding it back would delay a shared bundle.
    fn should_intercept_parts(&self, context: &MessageContext) -> bool {
        is_served_data(context)
            && [FaultKind::Mute, FaultKind::CorruptReplies]
                .iter()
                .any(|&kind| self.faults.is_active(kind))
    }
}
