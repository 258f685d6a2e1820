//! `0x` hexadecimal text for hashes, keys and signatures.

use serde::{Deserialize, Deserializer, Serializer, de};
use serde_with::{DeserializeAs, SerializeAs};

use crate::codec::{self, Decode, Encode};

/// Why text is not the expected hexadecimal value. It never quotes the text, which may be a secret.
#[derive(Debug, thiserror::Error)]
pub enum HexError {
    /// The text has an odd length or a character that is not a digit.
    #[error("invalid hexadecimal text: {0}")]
    Text(#[from] hex::FromHexError),
    /// The text decodes to the wrong number of bytes.
    #[error("expected {expected} hexadecimal digits, found {actual}")]
    #[allow(missing_docs)]
    Length { expected: usize, actual: usize },
}

/// Formats the encoding of `value` as `0x` hexadecimal text.
pub fn to_hex(value: &impl Encode) -> String {
    format!("0x{}", hex::encode(value.encode()))
}

/// Parses a byte array or a wrapper of one, with or without `0x` and surrounding white space.
pub fn parse_hex<T: Decode + Encode>(text: &str) -> Result<T, HexError> {
    let text = text.trim();
    let digits = text.strip_prefix("0x").or(text.strip_prefix("0X")).unwrap_or(text);
    codec::decode(&hex::decode(digits)?)
        .map_err(|_| HexError::Length { expected: 2 * size_of::<T>(), actual: digits.len() })
}

/// A `serde_with` adapter: `#[serde_as(as = "Hex")]`.
pub struct Hex;

impl<T: Encode> SerializeAs<T> for Hex {
    fn serialize_as<S: Serializer>(value: &T, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&to_hex(value))
    }
}

impl<'de, T: Decode + Encode> DeserializeAs<'de, T> for Hex {
    fn deserialize_as<D: Deserializer<'de>>(deserializer: D) -> Result<T, D::Error> {
        parse_hex(&String::deserialize(deserializer)?).map_err(de::Error::custom)
    }
}
