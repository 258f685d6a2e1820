//! Addresses that validators announce themselves, which take precedence over the schedule's.

use std::{
    fmt, io,
    net::{SocketAddr, ToSocketAddrs},
    str::FromStr,
};

use jam_codec::Input;
use serde_with::{DeserializeFromStr, SerializeDisplay};

use crate::{
    NetworkId, Public, Signature, SignedMessage, SigningKey,
    codec::{Decode, Encode},
};

const MAX_HOST_LEN: usize = 253;
/// A bound on an encoded [`AddressAnnouncement`].
pub const MAX_ANNOUNCEMENT_LEN: usize = 384;

/// An IP address or a DNS name, with a port.
#[derive(Clone, Debug, PartialEq, Eq, Encode, SerializeDisplay, DeserializeFromStr)]
pub struct HostPort(String);

impl HostPort {
    /// Returns the address, unless the host is a DNS name.
    pub fn to_literal(&self) -> Option<SocketAddr> {
        self.0.parse().ok()
    }

    /// Returns the port.
    pub fn get_port(&self) -> u16 {
        let port = self.0.rsplit_once(':').and_then(|(_, port)| port.parse().ok());
        port.expect("from_str checked the port")
    }

    /// Returns the host's addresses. It blocks for a DNS name.
    pub fn resolve(&self) -> io::Result<Vec<SocketAddr>> {
        Ok(self.0.to_socket_addrs()?.collect())
    }

    /// Returns the lowest of a name's `addresses`, so that a name server's order is irrelevant.
    ///
    /// The IP version of `scheduled` comes first, because the network is known to work on it.
    /// Without `scheduled`, IPv4 does.
    pub fn select_address(
        addresses: Vec<SocketAddr>,
        scheduled: Option<SocketAddr>,
    ) -> io::Result<SocketAddr> {
        let prefers_ipv6 = scheduled.is_some_and(|scheduled| scheduled.is_ipv6());
        let get_rank = |address: &SocketAddr| (address.is_ipv6() != prefers_ipv6, *address);
        addresses.into_iter().min_by_key(get_rank).ok_or(io::ErrorKind::NotFound.into())
    }
}

impl FromStr for HostPort {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let text = text.trim();
        let is_valid = match text.parse::<SocketAddr>() {
            Ok(address) => !address.ip().is_unspecified() && address.port() != 0,
            Err(_) => text.rsplit_once(':').is_some_and(|(host, port)| {
                is_dns_name(host) && port.parse::<u16>().is_ok_and(|port| port != 0)
            }),
        };
        if is_valid && text.len() <= MAX_HOST_LEN + ":65535".len() {
            return Ok(Self(text.into()));
        }
        Err(format!(
            "address {text:?} needs an IP and port that peers can dial, or a DNS name and port, \
             such as 192.0.2.1:9000, [2001:db8::1]:9000 or validator.example.com:9000"
        ))
    }
}

/// The last label must start with a letter, or the resolver would take `10.1` for `10.0.0.1`.
fn is_dns_name(host: &str) -> bool {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
    let mut labels = host.strip_suffix('.').unwrap_or(host).rsplit('.');
    labels.clone().all(|label| !label.is_empty() && label.bytes().all(is_allowed))
        && labels.next().is_some_and(|label| label.starts_with(char::is_alphabetic))
}

impl Decode for HostPort {
    fn decode<I: Input>(input: &mut I) -> Result<Self, jam_codec::Error> {
        String::decode(input)?.parse().map_err(|_| "the address is invalid".into())
    }
}

impl fmt::Display for HostPort {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

/// A validator's statement of where it accepts connections.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct AddressAnnouncement {
    /// The validator's key.
    pub key: Public,
    /// Only a higher value replaces an announcement, so an old one cannot be replayed.
    pub sequence: u64,
    /// `None` returns to the schedule's address.
    pub address: Option<HostPort>,
    /// The signature of `key`.
    pub signature: Signature,
}

impl AddressAnnouncement {
    /// Signs an announcement.
    pub fn sign(
        network_id: &NetworkId,
        key: &SigningKey,
        sequence: u64,
        address: Option<HostPort>,
    ) -> Self {
        let signature = key.sign(&build_message(network_id, sequence, &address));
        Self { key: key.public(), sequence, address, signature }
    }

    /// Returns the claim that makes the announcement valid in the network `network_id`.
    pub fn to_signed_message(&self, network_id: &NetworkId) -> SignedMessage {
        let message = build_message(network_id, self.sequence, &self.address);
        SignedMessage { signer: self.key, message, signature: self.signature }
    }
}

fn build_message(network_id: &NetworkId, sequence: u64, address: &Option<HostPort>) -> Vec<u8> {
    (b"coreguard_address", network_id, sequence, address).encode()
}
