//! Keeps web pages of other origins from using the port through the operator's browser.

use std::net::IpAddr;

use hyper::{
    HeaderMap,
    header::{HOST, ORIGIN},
    http::uri::Authority,
};

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum OriginError {
    #[error("Host must be localhost, an IP address, or a name in rpc.allowed_hosts")]
    Host,
    #[error("Origin must be absent or match Host")]
    Origin,
}

/// DNS rebinding needs a name that the page controls, so any IP address is a safe `Host`. Any port
/// is safe too, which lets SSH tunnels work.
pub fn check_origin(headers: &HeaderMap, allowed_hosts: &[String]) -> Result<(), OriginError> {
    let authority = (headers.get(HOST).and_then(|host| Authority::try_from(host.as_bytes()).ok()))
        .ok_or(OriginError::Host)?;
    let host = authority.host();
    let is_address = host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok();
    let mut names = allowed_hosts.iter().map(String::as_str).chain(["localhost"]);
    if !is_address && !names.any(|name| name.eq_ignore_ascii_case(host)) {
        return Err(OriginError::Host);
    }
    // Browsers send `Origin` with every POST and every WebSocket handshake.
    let Some(origin) = headers.get(ORIGIN) else { return Ok(()) };
    match origin.to_str().ok().and_then(|origin| origin.split_once("://")) {
        Some((_, origin_authority)) if authority == origin_authority => Ok(()),
        _ => Err(OriginError::Origin),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_own_origins_are_accepted() {
        let cases = [
            ("127.0.0.1:9000", None, Ok(())),
            ("[::1]:9000", Some("http://[::1]:9000"), Ok(())),
            ("LOCALHOST:1", Some("http://localhost:1"), Ok(())),
            ("validator.test", Some("https://validator.test"), Ok(())),
            ("other.test:9000", Some("http://other.test:9000"), Err(OriginError::Host)),
            ("localhost.other.test", None, Err(OriginError::Host)),
            ("", None, Err(OriginError::Host)),
            ("127.0.0.1:9000", Some("http://other.test"), Err(OriginError::Origin)),
            ("127.0.0.1:9000", Some("http://127.0.0.1:9001"), Err(OriginError::Origin)),
            ("127.0.0.1:9000", Some("null"), Err(OriginError::Origin)),
        ];
        for (host, origin, expected) in cases {
            let mut headers = HeaderMap::from_iter([(HOST, host.parse().unwrap())]);
            headers.extend(origin.map(|origin| (ORIGIN, origin.parse().unwrap())));
            let actual = check_origin(&headers, &["validator.test".into()]);
            assert_eq!(actual, expected, "Host {host}, Origin {origin:?}");
        }
    }
}
