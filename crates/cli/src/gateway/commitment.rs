//! The generic commitment that names an input by its content.

use anyhow::{Context, Result, ensure};
use coreguard_client::PackageBuilder;
use coreguard_protocol::{
    Hash, Network, SEGMENT_LEN, SegmentTreeRoot,
    codec::{self, Decode, Encode},
};

/// The OP Stack's `da-service` commitment type, coreguard's DA layer byte, and the format version.
const PREFIX: [u8; 3] = [1, 0x4a, 0];
const NETWORK_TAG_LEN: usize = 4;

/// Equal inputs have equal commitments, whichever gateway, core or package published them.
#[derive(Clone, Copy, Encode, Decode)]
pub struct Commitment {
    /// The root does not tell the input's trailing zeros from the padding of its last segment.
    pub input_len: u32,
    /// The key by which validators find the input.
    pub segments_root: SegmentTreeRoot,
    /// The BLAKE3 hash of the input, which anyone can check without JAM's Merkle tree.
    pub input_hash: Hash,
}

impl Commitment {
    pub fn to_bytes(self, network: &Network) -> Vec<u8> {
        [&PREFIX, &network.id()[..NETWORK_TAG_LEN], &self.encode()].concat()
    }

    /// Parses hexadecimal `text`, whose `0x` is optional.
    pub fn parse(text: &str, network: &Network) -> Result<Self> {
        let bytes = hex::decode(text.strip_prefix("0x").unwrap_or(text))
            .context("the commitment is not hexadecimal")?;
        let tagged = bytes
            .strip_prefix(&PREFIX)
            .with_context(|| format!("the commitment must start with 0x{}", hex::encode(PREFIX)))?;
        let (network_tag, fields) = tagged.split_at(NETWORK_TAG_LEN.min(tagged.len()));
        let commitment: Self = codec::decode(fields).ok().with_context(|| {
            let expected_len = PREFIX.len() + NETWORK_TAG_LEN + size_of::<(u32, Hash, Hash)>();
            format!("the commitment has {} bytes, but must have {expected_len}", bytes.len())
        })?;
        // Otherwise a gateway with the wrong network file would answer "not found".
        ensure!(
            network.id().starts_with(network_tag),
            "the commitment is of network 0x{}..., but this gateway's --network is 0x{}",
            hex::encode(network_tag),
            hex::encode(network.id())
        );
        let (input_len, max_len) = (commitment.input_len as usize, PackageBuilder::max_file_len());
        ensure!(
            (1..=max_len).contains(&input_len),
            "the commitment's input length is {input_len}, but must be from 1 to {max_len}"
        );
        Ok(commitment)
    }

    pub fn count_segments(&self) -> u16 {
        (self.input_len as usize).div_ceil(SEGMENT_LEN) as u16
    }
}
