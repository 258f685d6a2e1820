//! Keeps web pages of other origins from using the port through the operator's browser.

use std::net::IpAddr;

use hyper::{
    HeaderMap,
    header::{CONTENT_TYPE, HOST, ORIGIN},
    http::uri::Authority,
};

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum OriginError {
    #[error("Host must be localhost, an IP address, or a name in rpc.allowed_hosts")]
    Host,
    #[error(
        "Origin must be absent or match Host; behind a proxy, add its name to rpc.allowed_hosts"
    )]
    Origin,
}

/// DNS rebinding needs a name that the page controls, so any IP address is a safe `Host`. Any port
/// is safe too, which lets SSH tunnels work.
pub fn check_host(headers: &HeaderMap, allowed_hosts: &[String]) -> Result<Authority, OriginError> {
    let authority = (headers.get(HOST).and_then(|host| Authority::try_from(host.as_bytes()).ok()))
        .ok_or(OriginError::Host)?;
    let host = authority.host();
    let is_address = host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok();
    if !is_address && !host.eq_ignore_ascii_case("localhost") && !is_listed(host, allowed_hosts) {
        return Err(OriginError::Host);
    }
    Ok(authority)
}

/// For calls, which have effects even if the page cannot read the response. Includes [`check_host`].
pub fn check_origin(headers: &HeaderMap, allowed_hosts: &[String]) -> Result<(), OriginError> {
    let authority = check_host(headers, allowed_hosts)?;
    // Browsers send `Origin` with every POST and every WebSocket handshake.
    let Some(origin) = headers.get(ORIGIN) else { return Ok(()) };
    let origin = (origin.to_str().ok())
        .and_then(|origin| Authority::try_from(origin.split_once("://")?.1).ok())
        .ok_or(OriginError::Origin)?;
    // A proxy changes `Host` or drops its port. A browser sends JSON to another origin only after a
    // CORS preflight, which is never granted, so a JSON request comes from the proxy's own origin.
    // Its name must be listed, because DNS rebinding would pass the proxy too.
    let is_json = headers.get(CONTENT_TYPE).is_some_and(|value| value == "application/json");
    let is_proxied = is_json && is_listed(origin.host(), allowed_hosts);
    if origin == authority || is_proxied { Ok(()) } else { Err(OriginError::Origin) }
}

fn is_listed(host: &str, allowed_hosts: &[String]) -> bool {
    allowed_hosts.iter().any(|name| name.eq_ignore_ascii_case(host))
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

    #[test]
    fn proxied_request_needs_json_and_a_listed_origin() {
        let cases = [
            ("http://validator.test:8080", Some("application/json"), Ok(())),
            ("http://validator.test:8080", Some("text/plain"), Err(OriginError::Origin)),
            ("http://validator.test:8080", None, Err(OriginError::Origin)),
            ("http://other.test:8080", Some("application/json"), Err(OriginError::Origin)),
            ("http://localhost:8080", Some("application/json"), Err(OriginError::Origin)),
        ];
        for host in ["127.0.0.1:9000", "validator.test"] {
            for (origin, content_type, expected) in &cases {
                let pairs = [(HOST, host), (ORIGIN, *origin)].into_iter();
                let pairs = pairs.chain(content_type.map(|value| (CONTENT_TYPE, value)));
                let headers = pairs.map(|(name, value)| (name, value.parse().unwrap())).collect();
                let actual = check_origin(&headers, &["validator.test".into()]);
                assert_eq!(&actual, expected, "Host {host}, Origin {origin}, {content_type:?}");
            }
        }
    }
}
