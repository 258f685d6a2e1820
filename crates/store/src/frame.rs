//! The checksummed frame shared by record heads, logs, state files and run footers.
//!
//! A frame is `salt (8) ++ body length (4) ++ checksum (8) ++ body`. The salt doubles as the marker
//! that a reader searches for after damage. It is secret, so shard bytes cannot imitate a frame.
//!
//! The checksum covers the body. Its seed is the salt XOR the frame's *position*, which each kind
//! of file defines.

use bytes::{Buf, BufMut, Bytes};
use memchr::memmem;
use twox_hash::XxHash3_64;

pub const HEADER_LEN: usize = 20;
pub const MAX_BODY_LEN: usize = 64 << 20;

pub fn compute_checksum(seed: u64, data: &[u8]) -> u64 {
    XxHash3_64::oneshot_with_seed(seed, data)
}

/// The random value of one data directory.
#[derive(Clone, Copy, Debug)]
pub struct Salt(pub u64);

impl Salt {
    /// Appends a frame whose body `write_body` appends. The frame is valid only at `position`.
    pub fn encode_frame(
        self,
        output: &mut Vec<u8>,
        position: u64,
        write_body: impl FnOnce(&mut Vec<u8>),
    ) {
        let start = output.len();
        output.put_bytes(0, HEADER_LEN);
        write_body(output);
        let (mut header, body) = output[start..].split_at_mut(HEADER_LEN);
        header.put_u64(self.0);
        header.put_u32(body.len() as u32);
        header.put_u64(compute_checksum(self.0 ^ position, body));
    }

    /// Returns the unverified length, header included, of the frame that `data` starts with.
    pub fn peek_frame_len(self, data: &[u8]) -> Option<usize> {
        let mut header = data.get(..HEADER_LEN)?;
        let (marker, body_len) = (header.get_u64(), header.get_u32() as usize);
        (marker == self.0 && body_len <= MAX_BODY_LEN).then_some(HEADER_LEN + body_len)
    }

    /// Returns the body of the frame that `data` starts with, if it is intact.
    pub fn decode_frame(self, data: &Bytes, position: u64) -> Option<Bytes> {
        let frame_len = self.peek_frame_len(data)?;
        let mut rest = data.get(HEADER_LEN - 8..frame_len)?;
        let is_intact = rest.get_u64() == compute_checksum(self.0 ^ position, rest);
        is_intact.then(|| data.slice(HEADER_LEN..frame_len))
    }

    /// Returns the offset of the first marker in `data`.
    pub fn find_marker(self, data: &[u8]) -> Option<usize> {
        memmem::find(data, &self.0.to_be_bytes())
    }
}
