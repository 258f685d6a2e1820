//! Whole bundles and segments, which only a package's signers have, and only for a while.

use coreguard_protocol::{
    Reason, SEGMENT_LEN,
    codec::Encode,
    messages::{
        MAX_READ_REQUEST_LEN, MAX_REQUESTED_SEGMENTS, MAX_SMALL_MESSAGE_LEN, SegmentsRequest,
    },
};

use super::Reads;
use crate::request::{Request, RequestError};

impl Reads {
    /// Serves CE 147.
    pub async fn serve_bundle(&self, request: &mut Request) -> Result<(), RequestError> {
        let erasure_root = request.receive_last(MAX_SMALL_MESSAGE_LEN).await?;
        let bundle = self.custody.cache.get_bundle(erasure_root).ok_or(Reason::NotFound)?;
        let read = self.start_read(request);
        read.quota.admit_cached_reply(bundle.len())?;
        read.reply(vec![bundle]).await
    }

    /// Serves CE 148.
    pub async fn serve_segments(&self, request: &mut Request) -> Result<(), RequestError> {
        let parts: Vec<SegmentsRequest> =
            request.receive_last_sequence(MAX_READ_REQUEST_LEN).await?;
        let segment_count: usize = parts.iter().map(|part| part.segment_indices.len()).sum();
        if segment_count.max(parts.len()) > MAX_REQUESTED_SEGMENTS {
            return Err(Reason::Oversize.into());
        }
        let find_exports = |part: SegmentsRequest| {
            Some((self.custody.cache.get_exports(&part.segments_root)?, part.segment_indices))
        };
        let parts = parts.into_iter().map(find_exports).collect::<Option<Vec<_>>>();
        let parts = parts.ok_or(Reason::NotFound)?;

        let (mut read, len) = (self.start_read(request), segment_count * SEGMENT_LEN);
        read.quota.admit_cached_reply(len)?;
        read.quota.reserve_memory(len).await?;
        let messages = read.run_job(move |_| {
            let (mut segments, mut proofs) = (Vec::with_capacity(len), Vec::new());
            for (exports, indices) in parts {
                for index in indices.into_iter().map(usize::from) {
                    let found = exports.get_segment(index).zip(exports.get_proof(index));
                    let (segment, proof) = found.ok_or(Reason::IndexOutOfRange)?;
                    segments.extend_from_slice(&segment);
                    proof.encode_to(&mut proofs);
                }
            }
            Ok([segments.into(), proofs.into()])
        });
        let messages = messages.await?;
        read.request.reply_all(messages).await
    }
}
