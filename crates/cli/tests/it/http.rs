//! A minimal HTTP client for servers that the tests start.

use std::{
    io::{Read, Write},
    net::{SocketAddr, TcpStream},
};

pub struct Response {
    pub status: u16,
    pub header: String,
    pub body: Vec<u8>,
}

impl Response {
    pub fn to_text(&self) -> String {
        String::from_utf8_lossy(&self.body).into()
    }

    #[track_caller]
    pub fn assert_status(&self, expected_status: u16, expected_text: &str) {
        assert_eq!(self.status, expected_status, "{}", self.to_text());
        assert!(self.to_text().contains(expected_text), "{}", self.to_text());
    }
}

/// Sends the header of a request. `target` is its method and path, and `headers` end in CRLF.
pub fn start_request(address: SocketAddr, target: &str, headers: &str) -> TcpStream {
    let mut stream = TcpStream::connect(address).unwrap();
    let header =
        format!("{target} HTTP/1.1\r\nHost: {address}\r\nConnection: close\r\n{headers}\r\n");
    stream.write_all(header.as_bytes()).unwrap();
    stream
}

pub fn read_response(mut stream: TcpStream) -> Response {
    let mut bytes = Vec::new();
    stream.read_to_end(&mut bytes).unwrap();
    let header_len = bytes.windows(4).position(|window| window == b"\r\n\r\n").unwrap() + 4;
    let status = str::from_utf8(&bytes[9..12]).unwrap().parse().unwrap();
    let body = bytes.split_off(header_len);
    Response { status, header: String::from_utf8(bytes).unwrap(), body }
}

pub fn get_path(address: SocketAddr, path: &str) -> Response {
    read_response(start_request(address, &format!("GET {path}"), ""))
}

/// Returns the value of the sample `name`, which includes its labels, or 0 if there is none.
pub fn get_metric(address: SocketAddr, name: &str) -> f64 {
    let text = get_path(address, "/metrics").to_text();
    let value = text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
    value.map_or(0.0, |value| value.parse().unwrap())
}
