//! Reads an input by a commitment of version 0. A rollup's node can halt on "not found", so that needs proof.

use bytes::Bytes;
use coreguard_client::{ArchiveError, Client, Error, Source, compute_file_root};
use coreguard_protocol::{SEGMENT_LEN, messages::GuaranteeKey};
use coreguard_recovery::Error::{Expired, SegmentIndexOutOfRange};
use coreguard_runtime::{Pool, run_blocking};
use futures::FutureExt;

use crate::commitment::ContentCommitment;

/// Returns an input only if it is certified, since the rollup's other nodes must be able to read it
/// too. Returns `None` only if neither the network nor the archive has an input with `commitment`.
pub async fn fetch_input(
    client: &Client,
    commitment: ContentCommitment,
) -> Result<Option<Bytes>, Error> {
    let result = fetch_retained_input(client, commitment).await;
    if matches!(result, Ok(Some(_))) || !client.has_archive() {
        return result;
    }
    match read_archived_input(client, commitment).boxed().await {
        Ok(None)
        | Err(
            Error::Archive(ArchiveError::Missing(_))
            | Error::Recovery(SegmentIndexOutOfRange { .. }),
        ) => result,
        archived => archived,
    }
}

async fn read_archived_input(
    client: &Client,
    commitment: ContentCommitment,
) -> Result<Option<Bytes>, Error> {
    let key = GuaranteeKey::SegmentsRoot(commitment.segments_root);
    let guarantee = client.find_archived_guarantee(key).await?;
    let segments =
        client.fetch_segments(&guarantee, &list_indices(commitment), Source::Any).await?;
    Ok(select_input(segments, commitment).await)
}

fn list_indices(commitment: ContentCommitment) -> Vec<u16> {
    Vec::from_iter(0..(commitment.input_len as usize).div_ceil(SEGMENT_LEN) as u16)
}

/// Returns the input at the start of `segments`, if it has `commitment`.
async fn select_input(segments: Bytes, commitment: ContentCommitment) -> Option<Bytes> {
    let input = segments.slice(..commitment.input_len as usize);
    let is_committed = move |input: &Bytes| {
        // The hash alone would also match a prefix of the root's input.
        blake3::hash(input) == commitment.input_hash
            && compute_file_root(input) == Some(commitment.segments_root)
    };
    run_blocking(Pool::Short, move || Some(input).filter(is_committed)).await
}

async fn fetch_retained_input(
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
    match client.fetch_segments_by_key(key, &list_indices(commitment)).await {
        Ok(segments) => Ok(select_input(segments, commitment).await),
        Err(Error::NotFound(_) | Error::Recovery(Expired { .. })) => {
            client.confirm_absence(key).await.map(|()| None)
        }
        Err(error @ Error::Recovery(SegmentIndexOutOfRange { index, .. })) => {
            if client.is_beyond_exports(key, index).await? { Ok(None) } else { Err(error) }
        }
        Err(error) => Err(error),
    }
}
