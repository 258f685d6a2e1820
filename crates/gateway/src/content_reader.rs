//! Reads an input by a commitment of version 0. A rollup's node can halt on "not found", so that needs proof.

use bytes::Bytes;
use coreguard_client::{Client, Error, compute_file_root};
use coreguard_protocol::{SEGMENT_LEN, messages::GuaranteeKey};
use coreguard_recovery::Error::{Expired, SegmentIndexOutOfRange};
use coreguard_runtime::{Pool, run_blocking};
use futures::FutureExt;

use crate::commitment::ContentCommitment;

/// Returns an input only if it is certified, since the rollup's other nodes must be able to read it
/// too. Returns `None` only if the network retains no input that has `commitment`.
pub async fn fetch_input(
    client: &Client,
    commitment: ContentCommitment,
) -> Result<Option<Bytes>, Error> {
    let key = GuaranteeKey::SegmentsRoot(commitment.segments_root);
    let (input, certification) = tokio::join!(
        fetch_guaranteed_input(client, key, commitment).boxed(),
        client.find_certified_guarantee(key).boxed()
    );
    input?.map(|input| certification.map(|_| input)).transpose()
}

async fn fetch_guaranteed_input(
    client: &Client,
    key: GuaranteeKey,
    commitment: ContentCommitment,
) -> Result<Option<Bytes>, Error> {
    let indices = Vec::from_iter(0..(commitment.input_len as usize).div_ceil(SEGMENT_LEN) as u16);
    match client.fetch_segments_by_key(key, &indices).await {
        Ok(segments) => {
            let input = segments.slice(..commitment.input_len as usize);
            let is_committed = move |input: &Bytes| {
                // The hash alone would also match a prefix of the root's input.
                blake3::hash(input) == commitment.input_hash
                    && compute_file_root(input) == Some(commitment.segments_root)
            };
            Ok(run_blocking(Pool::Short, move || Some(input).filter(is_committed)).await)
        }
        Err(Error::NotFound(_) | Error::Recovery(Expired { .. })) => {
            client.confirm_absence(key).await.map(|()| None)
        }
        Err(error @ Error::Recovery(SegmentIndexOutOfRange { index, .. })) => {
            if client.is_beyond_exports(key, index).await? { Ok(None) } else { Err(error) }
        }
        Err(error) => Err(error),
    }
}
