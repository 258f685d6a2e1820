//! A running gateway, and commitments that are built from `docs/gateway.md`.

use std::{
    io::Write,
    net::{SocketAddr, TcpStream},
};

use coreguard_client::compute_file_root;

use crate::{
    harness::{Process, Workspace},
    http::{Response, get_path, read_response, start_request},
};

pub const GATEWAY: &str = "gateway --network net/network.json";
pub const WRITER: &str = "--key net/builder.key --core 0,1";
pub const MAX_INPUT_LEN: usize = 12_607_488;

pub struct Gateway {
    pub process: Process,
    pub address: SocketAddr,
}

impl Gateway {
    pub fn start(workspace: &Workspace, options: &str) -> Self {
        let (process, line) =
            workspace.start_service(&format!("{GATEWAY} --listen 127.0.0.1:0 {options}"));
        Self { process, address: line.trim().split_once("http://").unwrap().1.parse().unwrap() }
    }

    pub fn start_put(&self, input_len: usize) -> TcpStream {
        start_request(self.address, "POST /put", &format!("Content-Length: {input_len}\r\n"))
    }

    pub fn send_put(&self, input: &[u8]) -> Response {
        let mut stream = self.start_put(input.len());
        stream.write_all(input).unwrap();
        read_response(stream)
    }

    pub fn put_input(&self, input: &[u8]) -> Vec<u8> {
        let response = self.send_put(input);
        response.assert_status(200, "");
        response.body
    }

    pub fn send_get(&self, commitment: &[u8]) -> Response {
        get_path(self.address, &format!("/get/0x{}", hex::encode(commitment)))
    }

    #[track_caller]
    pub fn assert_input(&self, commitment: &[u8], expected: &[u8]) {
        let response = self.send_get(commitment);
        assert_eq!(response.status, 200, "{}", response.to_text());
        assert!(response.body == expected, "the input of {} bytes differs", expected.len());
    }
}

pub fn flip_bit(commitment: &[u8], index: usize) -> Vec<u8> {
    let mut changed = commitment.to_vec();
    changed[index] ^= 0x40;
    changed
}

/// Returns the commitment of version 0 of `input`, in the network of `other_commitment`.
pub fn create_content_commitment(other_commitment: &[u8], input: &[u8]) -> Vec<u8> {
    let (len, root) = ((input.len() as u32).to_le_bytes(), compute_file_root(input).unwrap().0);
    [&[1, 0x4a, 0], &other_commitment[3..7], &len, &root, blake3::hash(input).as_bytes()].concat()
}

/// The offsets of the fields of version 1.
pub mod field {
    pub const NETWORK: usize = 3;
    pub const CORE: usize = 7;
    pub const EVENT_INDEX: usize = 9;
    pub const ROOT: usize = 17;
    pub const OFFSET: usize = 49;
    pub const LEN: usize = 53;
    pub const CHECKSUM: usize = 57;
}

/// Returns a commitment of version 1 with `value` at `offset`, and with a matching checksum.
pub fn replace_field(commitment: &[u8], offset: usize, value: &[u8]) -> Vec<u8> {
    let mut fields = commitment[..field::CHECKSUM].to_vec();
    fields[offset..][..value.len()].copy_from_slice(value);
    [&fields, &blake3::hash(&fields).as_bytes()[..8]].concat()
}
