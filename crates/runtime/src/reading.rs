//! Reading with a limit on memory.

use std::io::{self, Read};

/// The `network.json` of 1,023 validators has about 300 KB.
const MAX_TEXT_LEN: usize = 16 << 20;

/// Reads all of `reader`, or fails as soon as it yields more than `max_len` bytes.
///
/// Up to `expected_len` bytes need no growth of the buffer, which would touch twice their memory.
pub fn read_limited(reader: impl Read, expected_len: usize, max_len: usize) -> io::Result<Vec<u8>> {
    let mut contents = Vec::with_capacity(expected_len.min(max_len));
    if reader.take(max_len as u64 + 1).read_to_end(&mut contents)? > max_len {
        let message = format!("it exceeds the limit of {max_len} bytes");
        return Err(io::Error::new(io::ErrorKind::FileTooLarge, message));
    }
    Ok(contents)
}

/// Reads a key, network or configuration file: at most 16 MiB of UTF-8.
pub fn read_limited_text(reader: impl Read) -> io::Result<String> {
    io::read_to_string(&read_limited(reader, 0, MAX_TEXT_LEN)?[..])
}
