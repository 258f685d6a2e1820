//! The one decoder for untrusted bytes.
//!
//! `jam-codec` accepts non-canonical integers, which would give one value two hashes. Every
//! function here rejects input that does not re-encode to the same bytes.

use bytes::Bytes;
use jam_codec::{Compact, Input, Output};
pub use jam_codec::{Decode, Encode};

/// Why bytes were rejected.
#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    /// The bytes do not encode the expected type.
    #[error("invalid encoding: {0}")]
    Invalid(String),
    /// The value has a different canonical encoding.
    #[error("the encoding is not canonical")]
    NonCanonical,
    /// Bytes follow the value.
    #[error("{0} unexpected bytes follow the encoded value")]
    TrailingBytes(usize),
}

/// Compares an encoding with given bytes, without allocating it.
struct Comparison<'a> {
    /// The bytes that the encoding has yet to match, or `None` after a difference.
    remainder: Option<&'a [u8]>,
}

impl Output for Comparison<'_> {
    fn write(&mut self, bytes: &[u8]) {
        self.remainder = self.remainder.and_then(|remainder| remainder.strip_prefix(bytes));
    }
}

/// Decodes one value from the start of `input` and advances `input` past it.
pub fn decode_prefix<T: Decode + Encode>(input: &mut &[u8]) -> Result<T, DecodeError> {
    let original = *input;
    let value = T::decode(input).map_err(|error| DecodeError::Invalid(error.to_string()))?;
    let consumed = &original[..original.len() - input.len()];
    let mut comparison = Comparison { remainder: Some(consumed) };
    value.encode_to(&mut comparison);
    if !comparison.remainder.is_some_and(<[u8]>::is_empty) {
        return Err(DecodeError::NonCanonical);
    }
    Ok(value)
}

/// Decodes one value that spans all of `input`.
pub fn decode<T: Decode + Encode>(mut input: &[u8]) -> Result<T, DecodeError> {
    let value = decode_prefix(&mut input)?;
    if !input.is_empty() {
        return Err(DecodeError::TrailingBytes(input.len()));
    }
    Ok(value)
}

/// Decodes a sequence without a length prefix that spans all of `input`.
pub fn decode_sequence<T: Decode + Encode>(mut input: &[u8]) -> Result<Vec<T>, DecodeError> {
    let mut values = Vec::new();
    while !input.is_empty() {
        values.push(decode_prefix(&mut input)?);
    }
    Ok(values)
}

/// Decodes a length-prefixed list, and fails before it allocates if that has over `max_len` items.
pub(crate) fn decode_bounded_list<T: Decode>(
    input: &mut impl Input,
    max_len: usize,
) -> Result<Vec<T>, jam_codec::Error> {
    let len = Compact::<u32>::decode(input)?.0 as usize;
    if len > max_len {
        return Err("a list has more items than its limit".into());
    }
    jam_codec::decode_vec_with_len(input, len)
}

/// Encodes `value` as a message.
pub fn encode(value: &impl Encode) -> Bytes {
    value.encode().into()
}

/// Encodes a sequence without a length prefix.
pub fn encode_sequence<T: Encode>(values: impl IntoIterator<Item = T>) -> Bytes {
    let mut output = Vec::new();
    values.into_iter().for_each(|value| value.encode_to(&mut output));
    output.into()
}
