//! A stream yields exactly its bytes under any loss, reordering and genuine parity, and survives
//! false parity. The input is a list of steps: an operation and a `u16`.
#![no_main]
#![allow(dead_code, reason = "the target uses a part of each private module")]

use std::{collections::VecDeque, sync::LazyLock};

use bytes::Bytes;
use coreguard_fuzz::define_target;
use quinn_proto::{Chunk, Dir, ReadError, Side, StreamId};

use self::{
    parity::{ParityEncoder, ParityFrame},
    reassembly::Reassembly,
};

#[path = "../../crates/network/src/parity.rs"]
mod parity;
#[path = "../../crates/network/src/engine/reassembly.rs"]
mod reassembly;
mod mtu {
    pub const ETHERNET_MTU: u16 = 1_452;
}
mod quic {
    pub const STREAM_WINDOW_BYTES: u32 = 16 << 20;
}

const MAX_STEP_COUNT: usize = 256;
const MAX_CHUNK_LEN: usize = 2_048;

static CONTENT: LazyLock<Bytes> = LazyLock::new(|| {
    let mut content = vec![0; MAX_STEP_COUNT * MAX_CHUNK_LEN];
    blake3::Hasher::new().finalize_xof().fill(&mut content);
    content.into()
});

/// Reads until the stream blocks, and returns whether it has ended.
fn read_available(
    reassembly: &mut Reassembly,
    arrived: &mut VecDeque<Chunk>,
    max_len: usize,
    output: &mut Vec<u8>,
) -> bool {
    loop {
        let read_quic = |_| arrived.pop_front().map(Some).ok_or(ReadError::Blocked);
        match reassembly.read_chunk(read_quic, max_len) {
            Ok(Some(bytes)) => {
                assert!((1..=max_len).contains(&bytes.len()));
                output.extend_from_slice(&bytes);
            }
            result => return result.is_ok(),
        }
    }
}

fn check(data: &[u8]) {
    _ = ParityFrame::decode(data);
    let (mut encoder, mut reassembly) = (ParityEncoder::default(), Reassembly::new(true));
    reassembly.is_enabled = true;
    let (mut arrived, mut lost) = (VecDeque::new(), Vec::new());
    let (mut sent_len, mut output, mut is_parity_genuine) = (0, Vec::new(), true);
    let id = StreamId::new(Side::Client, Dir::Bi, 0);
    for &[operation, low, high] in data.as_chunks().0.iter().take(MAX_STEP_COUNT) {
        let value = usize::from(u16::from_le_bytes([low, high]));
        match operation % 8 {
            0..=2 => {
                let bytes = CONTENT.slice(sent_len..=sent_len + value % MAX_CHUNK_LEN);
                encoder.append(&bytes);
                let chunk = Chunk { offset: sent_len as u64, bytes };
                sent_len += chunk.bytes.len();
                if operation % 8 == 2 { lost.push(chunk) } else { arrived.push_back(chunk) }
            }
            3 if !lost.is_empty() => arrived.push_back(lost.swap_remove(value % lost.len())),
            4 | 5 => {
                for mut datagram in encoder.encode_frames(id, false).map(Vec::from) {
                    // These bytes are the end offset and the flags.
                    if operation % 8 == 5 && datagram.len() > 5 {
                        datagram[1 + usize::from(low % 5)] = high;
                        is_parity_genuine = false;
                    }
                    if let Some((_, frame)) = ParityFrame::decode(&datagram) {
                        reassembly.insert_parity(frame);
                    }
                }
            }
            _ => {
                if read_available(&mut reassembly, &mut arrived, value + 1, &mut output) {
                    return assert!(!is_parity_genuine, "the stream has ended early");
                }
            }
        }
    }
    arrived.extend(lost);
    read_available(&mut reassembly, &mut arrived, usize::MAX, &mut output);
    assert!(!is_parity_genuine || output == CONTENT[..sent_len]);
}

fn build_seeds() -> Vec<Vec<u8>> {
    let [send, lose, send_parity, read] = [0, 2, 4, 6].map(|operation| [operation, 0, 5]);
    vec![[send, lose, send, send, send_parity, read].concat()]
}

define_target!(check, build_seeds);
