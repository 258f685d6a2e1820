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
        let bundle = self.context.cache.get_bundle(erasure_root).ok_or(Reason::NotFound)?;
        request.reply_all([bundle]).await
    }

    /// Serves CE 148.
    pub async fn serve_segments(&self, request: &mut Request) -> Result<(), RequestError> {
        let requested: Vec<SegmentsRequest> =
            request.receive_last_sequence(MAX_READ_REQUEST_LEN).await?;
        let segment_count: usize = requested.iter().map(|part| part.segment_indices.len()).sum();
        if segment_count > MAX_REQUESTED_SEGMENTS {
            return Err(Reason::Oversize.into());
        }
        let messages = self.read(move |context| {
            let (mut segments, mut proofs) =
                (Vec::with_capacity(segment_count * SEGMENT_LEN), Vec::new());
            for SegmentsRequest { segments_root, segment_indices } in requested {
                let exports = context.cache.get_exports(&segments_root).ok_or(Reason::NotFound)?;
                for index in segment_indices.into_iter().map(usize::from) {
                    segments.extend_from_slice(
                        &exports.get_segment(index).ok_or(Reason::IndexOutOfRange)?,
                    );
                    exports.get_proof(index).ok_or(Reason::IndexOutOfRange)?.encode_to(&mut proofs);
                }
            }
            Ok([segments.into(), proofs.into()])
        });
        request.reply_all(messages.await?).await
    }
}
