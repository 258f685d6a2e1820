//! Whole bundles and segments, which only a package's signers have, until their cache evicts them.

use coreguard_protocol::{
    Reason, SEGMENT_LEN,
    codec::Encode,
    messages::{MAX_REQUESTED_SEGMENTS, SegmentsRequest},
};
use coreguard_request::methods::{GetBundle, GetSegments};

use super::Reads;
use crate::request::{Call, RequestError};

impl Reads {
    /// Serves CE 147.
    pub async fn serve_bundle(&self, mut call: Call<'_, GetBundle>) -> Result<(), RequestError> {
        let erasure_root = call.receive().await?;
        let bundle = self.custody.cache.get_bundle(erasure_root).ok_or(Reason::NotFound)?;
        let mut read = self.start_read(call);
        read.quota.admit_cached_reply(bundle.len())?;
        read.reserve_memory(bundle.len()).await?;
        read.reply(&bundle).await
    }

    /// Serves CE 148.
    pub async fn serve_segments(
        &self,
        mut call: Call<'_, GetSegments>,
    ) -> Result<(), RequestError> {
        let parts = call.receive().await?;
        let segment_count: usize = parts.iter().map(|part| part.segment_indices.len()).sum();
        if segment_count.max(parts.len()) > MAX_REQUESTED_SEGMENTS {
            return Err(Reason::Oversize.into());
        }
        let find_exports = |part: SegmentsRequest| {
            Some((self.custody.cache.get_exports(&part.segments_root)?, part.segment_indices))
        };
        let parts = parts.into_iter().map(find_exports).collect::<Option<Vec<_>>>();
        let parts = parts.ok_or(Reason::NotFound)?;

        let (mut read, len) = (self.start_read(call), segment_count * SEGMENT_LEN);
        read.quota.admit_cached_reply(len)?;
        read.reserve_memory(len).await?;
        let reply = read.run_job(move |_| {
            let (mut segments, mut proofs) = (Vec::with_capacity(len), Vec::new());
            for (exports, indices) in parts {
                for index in indices.into_iter().map(usize::from) {
                    let found = exports.get_segment(index).zip(exports.get_proof(index));
                    let (segment, proof) = found.ok_or(Reason::IndexOutOfRange)?;
                    segments.extend_from_slice(&segment);
                    proof.encode_to(&mut proofs);
                }
            }
            Ok((segments.into(), proofs.into()))
        });
        let reply = reply.await?;
        read.call.reply(&reply).await
    }
}
