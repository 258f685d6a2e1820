//! The three kinds of Solidity arguments that the verifier takes.
//!
//! `alloy-sol-types` would change the features of crates that all others depend on
//! (`journal/evm-verifier.md`).

use sha3::{Digest, Keccak256};

pub type Word = [u8; 32];

pub enum Argument<'a> {
    Word(Word),
    Bytes(&'a [u8]),
    Words(&'a [Word]),
}

/// Returns the Keccak-256 hash of `bytes`.
pub fn hash_keccak(bytes: &[u8]) -> Word {
    Keccak256::digest(bytes).into()
}

pub fn encode_integer(value: u64) -> Word {
    let mut word = Word::default();
    word[24..].copy_from_slice(&value.to_be_bytes());
    word
}

/// Returns the low 64 bits of `word`.
pub fn decode_integer(word: &Word) -> u64 {
    u64::from_be_bytes(word.as_chunks().0[3])
}

pub fn encode_arguments(arguments: &[Argument]) -> Vec<u8> {
    let (mut head, mut tail) = (Vec::new(), Vec::new());
    for argument in arguments {
        let (count, contents) = match argument {
            Argument::Word(word) => {
                head.extend(word);
                continue;
            }
            Argument::Bytes(bytes) => (bytes.len(), *bytes),
            Argument::Words(words) => (words.len(), words.as_flattened()),
        };
        head.extend(encode_integer((32 * arguments.len() + tail.len()) as u64));
        tail.extend(encode_integer(count as u64));
        tail.extend(contents);
        tail.resize(tail.len().next_multiple_of(32), 0);
    }
    [head, tail].concat()
}

/// Returns the selector of a function or an error.
pub fn compute_selector(signature: &str) -> [u8; 4] {
    hash_keccak(signature.as_bytes()).as_chunks().0[0]
}

pub fn encode_call(signature: &str, arguments: &[Argument]) -> Vec<u8> {
    [&compute_selector(signature)[..], &encode_arguments(arguments)].concat()
}
