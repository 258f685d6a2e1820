//! The account that pays for transactions.

use std::{fmt, str::FromStr};

use alloy_rlp::{Encodable, encode_list};
use k256::ecdsa::SigningKey;

use crate::{Error, abi::hash_keccak};

/// The type byte of EIP-1559.
const TRANSACTION_TYPE: u8 = 2;

/// The address of an account or a contract.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Address(pub [u8; 20]);

impl FromStr for Address {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        decode_array(text).map(Self).ok_or(Error::Address)
    }
}

impl fmt::Display for Address {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "0x{}", hex::encode(self.0))
    }
}

fn decode_array<const LEN: usize>(text: &str) -> Option<[u8; LEN]> {
    hex::decode(text.trim_start_matches('\u{feff}').trim().trim_start_matches("0x"))
        .ok()?
        .try_into()
        .ok()
}

/// A secp256k1 key. It is parsed from 64 hexadecimal digits.
pub struct Account(SigningKey);

impl FromStr for Account {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let key = decode_array::<32>(text).and_then(|bytes| SigningKey::from_slice(&bytes).ok());
        key.map(Self).ok_or(Error::AccountKey)
    }
}

/// A transaction without value or access list. Without `to`, it creates a contract.
pub(crate) struct Transaction<'a> {
    pub chain_id: u64,
    pub nonce: u64,
    pub priority_fee: u64,
    pub max_fee: u64,
    pub gas_limit: u64,
    pub to: Option<Address>,
    pub input: &'a [u8],
}

impl Account {
    /// Returns the account's address.
    pub fn compute_address(&self) -> Address {
        let hash = hash_keccak(&self.0.verifying_key().to_encoded_point(false).as_bytes()[1..]);
        Address(*hash.last_chunk().expect("a hash has 32 bytes"))
    }

    /// Returns the argument of `eth_sendRawTransaction`.
    pub(crate) fn sign_transaction(&self, transaction: &Transaction) -> Vec<u8> {
        let Transaction { chain_id, nonce, priority_fee, max_fee, gas_limit, to, input } =
            transaction;
        let to = to.as_ref().map_or(&[][..], |address| &address.0);
        let (value, access_list) = (0u8, Vec::<u64>::new());
        let fields: [&dyn Encodable; _] =
            [chain_id, nonce, priority_fee, max_fee, gas_limit, &to, &value, input, &access_list];
        let (signature, recovery_id) =
            (self.0.sign_prehash_recoverable(&hash_keccak(&encode_envelope(&fields))))
                .expect("a hash of 32 bytes can be signed");
        // RLP integers have no leading zeros.
        let scalars = [signature.r().to_bytes(), signature.s().to_bytes()];
        let [r, s] = (scalars.each_ref())
            .map(|bytes| &bytes[bytes.iter().take_while(|&&byte| byte == 0).count()..]);
        encode_envelope(&[&fields[..], &[&recovery_id.is_y_odd(), &r, &s]].concat())
    }
}

fn encode_envelope(fields: &[&dyn Encodable]) -> Vec<u8> {
    let mut bytes = vec![TRANSACTION_TYPE];
    encode_list::<_, dyn Encodable>(fields, &mut bytes);
    bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn key_may_have_a_byte_order_mark_and_crlf() {
        let [plain, saved] = ["01".repeat(32), format!("\u{feff}0x{}\r\n", "01".repeat(32))]
            .map(|text| text.parse::<Account>().unwrap().compute_address());
        assert_eq!(plain, saved);
    }
}
