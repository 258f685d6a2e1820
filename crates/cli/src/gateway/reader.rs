//! Reads an input by its commitment. A rollup's node can halt on "not found", so that needs proof.

use bytes::Bytes;
use coreguard_client::{Client, Error};
use coreguard_coding::Exports;
use coreguard_protocol::messages::GuaranteeKey;
use coreguard_recovery::Error::{Expired, SegmentIndexOutOfRange};
use coreguard_runtime::{Pool, run_blocking};

use super::commitment::Commitment;

/// Returns `None` only if the network retains no input that has `commitment`.
pub async fn fetch_input(client: &Client, commitment: Commitment) -> Result<Option<Bytes>, Error> {
    let key = GuaranteeKey::SegmentsRoot(commitment.segments_root);
    let fetch_segments =
        async |count| client.fetch_segments_by_key(key, &Vec::from_iter(0..count)).await;
    match fetch_segments(commitment.count_segments()).await {
        Ok(segments) => {
            let input = segments.slice(..commitment.input_len as usize);
            let is_committed = move |input: &Bytes| blake3::hash(input) == commitment.input_hash;
            Ok(run_blocking(Pool::Short, move || Some(input).filter(is_committed)).await)
        }
        Err(Error::NotFound(_) | Error::Recovery(Expired { .. })) => {
            client.confirm_absence(key).await.map(|()| None)
        }
        // Colluding guarantors can understate `export_count`, so the root must confirm it.
        Err(error @ Error::Recovery(SegmentIndexOutOfRange { export_count, .. })) => {
            let segments = fetch_segments(export_count).await?;
            let compute_root = || Exports::new(segments).ok().map(|exports| exports.root());
            let root = run_blocking(Pool::Short, compute_root).await;
            if root == Some(commitment.segments_root.0) { Ok(None) } else { Err(error) }
        }
        Err(error) => Err(error),
    }
}
