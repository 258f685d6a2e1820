//! Makes a real node send well-formed false messages.

use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use coreguard_network::MessageContext;
use coreguard_protocol::{
    Reason, codec,
    messages::{
        GuaranteeLookup, ListPosition, ListResponse, NetworkTime, NodeStatus, ShardParts, Status,
        kind,
    },
};
use rand::{Rng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::{Observer, Rewrite};

/// Returns a rewrite that falsifies three quarters of a host's messages.
///
/// What any host sent at the same position of another stream is well-formed and has valid
/// signatures, so replaying it covers every stream kind without knowledge of its layout.
pub fn build_rewrite(observer: Arc<Observer>, mut rng: ChaCha8Rng) -> Rewrite {
    Box::new(move |context, message| {
        let replacement = match rng.random_range(0..4) {
            0 => None,
            1 => observer.samples.lock().choose_message(context.into(), &mut rng),
            _ => falsify_reply(context, &message, &mut rng)
                .or_else(|| Some(flip_bit(message.clone(), rng.random::<u32>() as usize))),
        };
        Some(replacement.unwrap_or(message))
    })
}

/// Flips the lowest bit of the byte at `offset`, modulo the length of `message`.
pub fn flip_bit(message: Bytes, offset: usize) -> Bytes {
    let mut message = BytesMut::from(message);
    if let Some(index) = offset.checked_rem(message.len()) {
        message[index] ^= 1;
    }
    message.freeze()
}

/// Returns a false version of a reply that no signature or proof covers.
fn falsify_reply(context: &MessageContext, message: &[u8], rng: &mut impl Rng) -> Option<Bytes> {
    if context.is_initiator {
        return None;
    }
    Some(match context.kind {
        kind::SUBMIT_AND_WATCH | kind::SUBMIT_DIRECT | kind::WATCH_PACKAGE => {
            let reason: Reason =
                codec::decode(&[rng.random_range(1..=Reason::Timeout as u8)]).ok()?;
            codec::encode(&Status::Refused(reason.into()))
        }
        kind::FIND_GUARANTEES => codec::encode(&GuaranteeLookup::Unknown),
        kind::LIST_GUARANTEES => {
            let ListResponse { mut entries, .. } = codec::decode(message).ok()?;
            let report_hash = rng.random::<[u8; 32]>().into();
            let invented = entries.choose(rng).map(|&entry| ListPosition { report_hash, ..entry });
            entries.extend(invented);
            entries.retain(|_| rng.random());
            entries.sort();
            codec::encode(&ListResponse { is_synced: true, entries })
        }
        kind::GET_NODE_STATUS => {
            let NodeStatus { time_ms, .. } = codec::decode(message).ok()?;
            codec::encode(&NodeStatus {
                time_ms: time_ms + rng.random_range(0..=1) * 86_400_000,
                schedule_end_epoch: rng.random(),
                first_signable_anchor: Some(0),
                first_synced_anchor: 0,
            })
        }
        kind::GET_NETWORK_TIME => {
            let time_ms = codec::decode::<NetworkTime>(message).ok()?.time_ms;
            let floor_ms = *[0, time_ms, time_ms + 86_400_000].choose(rng)?;
            codec::encode(&NetworkTime { time_ms: time_ms.max(floor_ms), floor_ms })
        }
        kind::SURVEY_KEY => {
            let mut holdings: Vec<ListPosition> = codec::decode(message).ok()?;
            holdings.retain(|_| rng.random());
            codec::encode(&holdings)
        }
        kind::CHECK_SHARDS => {
            let answers: Vec<bool> = codec::decode(message).ok()?;
            codec::encode(&vec![rng.random::<bool>(); answers.len()])
        }
        kind::COPY_SHARDS | kind::REPAIR_SHARDS => codec::encode(&None::<ShardParts>),
        _ => return None,
    })
}
