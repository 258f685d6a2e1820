//! The generic commitments of the OP Stack, which are also Nitro's certificates.

use coreguard_client::PackageBuilder;
use coreguard_protocol::{
    CoreIndex, Hash, Network, SegmentTreeRoot,
    codec::{self, Decode, Encode},
};

/// The OP Stack's `da-service` type, which is also Nitro's header byte, and coreguard's DA layer byte.
pub const PREFIX: [u8; 2] = [1, 0x4a];
const NETWORK_TAG_LEN: usize = 4;
const CHECKSUM_LEN: usize = 8;

/// Versions 0 and 1.
#[derive(Clone, Copy, Debug)]
pub enum Commitment {
    Content(ContentCommitment),
    Certified(CertifiedCommitment),
}

/// Names an input by its content, so anyone can compute it. Releases up to 0.3.0 returned these.
#[derive(Clone, Copy, Debug, Encode, Decode)]
pub struct ContentCommitment {
    /// The root does not tell the input's trailing zeros from the padding of its last segment.
    pub input_len: u32,
    pub segments_root: SegmentTreeRoot,
    /// The BLAKE3 hash of the input.
    pub input_hash: Hash,
}

/// Names bytes of the exports of a package, by the event of the ledger that has certified it.
#[derive(Clone, Copy, Debug, Encode, Decode)]
pub struct CertifiedCommitment {
    pub core: CoreIndex,
    /// The index among the events of `core`.
    pub event_index: u64,
    pub segments_root: SegmentTreeRoot,
    pub offset: u32,
    pub input_len: u32,
}

#[derive(Debug)]
pub enum ParseError {
    /// No gateway of this network ever resolves it.
    Invalid(String),
    /// A gateway with another release or another network file might.
    Unsupported(String),
}

fn compute_checksum(bytes: &[u8]) -> [u8; CHECKSUM_LEN] {
    blake3::hash(bytes).as_bytes().as_chunks().0[0]
}

impl Commitment {
    pub fn to_bytes(self, network: &Network) -> Vec<u8> {
        let tag = &network.id()[..NETWORK_TAG_LEN];
        match self {
            Self::Content(fields) => [&PREFIX[..], &[0], tag, &fields.encode()].concat(),
            Self::Certified(fields) => {
                let bytes = [&PREFIX[..], &[1], tag, &fields.encode()].concat();
                [&bytes[..], &compute_checksum(&bytes)].concat()
            }
        }
    }

    pub fn from_bytes(bytes: &[u8], network: &Network) -> Result<Self, ParseError> {
        let (commitment, create_error): (_, fn(String) -> ParseError) = match bytes
            .strip_prefix(&PREFIX)
        {
            Some([0, tagged @ ..]) => {
                let fields = decode_fields(tagged, network, 0)?;
                (Self::Content(fields), ParseError::Unsupported)
            }
            Some([1, tagged @ ..]) => {
                // Without it, a damaged index would name an event that may take years to appear.
                let is_intact = (bytes.split_last_chunk())
                    .is_some_and(|(rest, checksum)| compute_checksum(rest) == *checksum);
                if !is_intact {
                    return Err(ParseError::Invalid("the commitment's checksum is wrong".into()));
                }
                (
                    Self::Certified(decode_fields(tagged, network, CHECKSUM_LEN)?),
                    ParseError::Invalid,
                )
            }
            _ => {
                let message = "the commitment must start with 0x014a00 or 0x014a01";
                return Err(ParseError::Unsupported(message.into()));
            }
        };
        commitment.check_ranges(network).map(|()| commitment).map_err(create_error)
    }

    fn check_ranges(&self, network: &Network) -> Result<(), String> {
        let (core, offset) = match self {
            Self::Content(_) => (0, 0),
            Self::Certified(fields) => (fields.core, fields.offset as usize),
        };
        let core_count = network.parameters().core_count();
        if core >= core_count {
            return Err(format!("the commitment's core is {core}, but must be below {core_count}"));
        }
        let (len, max_len) =
            (self.get_input_len(), PackageBuilder::max_file_len().saturating_sub(offset));
        if !(1..=max_len).contains(&len) {
            return Err(format!(
                "the commitment's input length is {len}, but must be from 1 to {max_len}"
            ));
        }
        Ok(())
    }

    pub fn get_input_len(&self) -> usize {
        match self {
            Self::Content(ContentCommitment { input_len, .. })
            | Self::Certified(CertifiedCommitment { input_len, .. }) => *input_len as usize,
        }
    }
}

/// Decodes what lies between the network's tag and the last `suffix_len` bytes.
fn decode_fields<T: Decode + Encode>(
    tagged: &[u8],
    network: &Network,
    suffix_len: usize,
) -> Result<T, ParseError> {
    let fields = tagged.get(NETWORK_TAG_LEN..tagged.len().saturating_sub(suffix_len));
    let fields = fields.and_then(|fields| codec::decode(fields).ok()).ok_or_else(|| {
        let len = PREFIX.len() + 1 + tagged.len();
        ParseError::Unsupported(format!(
            "the commitment has {len} bytes, but must have 75 in version 0, and 65 in version 1"
        ))
    })?;
    // Otherwise a gateway with the wrong network file would call every commitment invalid.
    let tag = &tagged[..NETWORK_TAG_LEN];
    if !network.id().starts_with(tag) {
        return Err(ParseError::Unsupported(format!(
            "the commitment is of network 0x{}..., but this gateway's --network is 0x{}",
            hex::encode(tag),
            hex::encode(network.id())
        )));
    }
    Ok(fields)
}
