//! The crate's error type.

/// Invalid parameters, or data that does not match its commitment.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants and their fields")]
pub enum Error {
    #[error(
        "no code has recovery threshold {recovery_threshold} and shard count {shard_count}: \
         expected 2 <= threshold < count <= 1023 and a threshold that divides 2052"
    )]
    InvalidCode { shard_count: usize, recovery_threshold: usize },
    #[error("{field} has {actual} bytes, expected {expected}")]
    LengthMismatch { field: &'static str, actual: usize, expected: usize },
    #[error("{field} has {actual} bytes, expected a multiple of {unit}")]
    LengthNotMultiple { field: &'static str, actual: usize, unit: usize },
    #[error("export count {actual} exceeds the limit of {limit}")]
    TooManyExports { actual: usize, limit: usize },
    #[error("shard index {index} is not below the shard count {shard_count}")]
    ShardIndexOutOfRange { index: u16, shard_count: usize },
    #[error("segment index {index} is not below the segment count {segment_count}")]
    SegmentIndexOutOfRange { index: u16, segment_count: usize },
    #[error("shard index {index} occurs twice")]
    DuplicateShard { index: u16 },
    #[error("{actual} shards are fewer than the recovery threshold {recovery_threshold}")]
    TooFewShards { actual: usize, recovery_threshold: usize },
    #[error("the justification's entries do not match the Merkle path of shard {index}")]
    MalformedJustification { index: u16 },
    #[error("shard {index} and its justification do not hash to the erasure root")]
    RootMismatch { index: u16 },
    #[error("a proof page cannot have a path of {path_len} hashes and {leaf_count} leaves")]
    MalformedProofPage { path_len: usize, leaf_count: usize },
    #[error("the bundle and exports do not re-encode to the erasure root")]
    InvalidEncoding,
}

pub(crate) fn check_len(field: &'static str, data: &[u8], expected: usize) -> Result<(), Error> {
    if data.len() != expected {
        return Err(Error::LengthMismatch { field, actual: data.len(), expected });
    }
    Ok(())
}

/// Returns the number of `unit`-byte items in `data`, which must have no remainder.
pub(crate) fn count_items(field: &'static str, data: &[u8], unit: usize) -> Result<usize, Error> {
    if !data.len().is_multiple_of(unit) {
        return Err(Error::LengthNotMultiple { field, actual: data.len(), unit });
    }
    Ok(data.len() / unit)
}
