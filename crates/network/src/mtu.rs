//! The size of datagrams, and the bounds of path MTU discovery (RFC 8899).
//!
//! Sizes are UDP payload sizes. See `journal/network-cpu.md`.

use std::{
    io,
    net::{IpAddr, SocketAddr},
    ops::RangeInclusive,
    time::Duration,
};

use quinn_proto::{MtuDiscoveryConfig, TransportConfig};

use crate::EndpointConfig;

pub(crate) const MTU_RANGE: RangeInclusive<u16> = 1_200..=16_000;
/// The UDP payload of a 1,500-byte IPv6 packet.
const ETHERNET_MTU: u16 = 1_452;
/// quinn mistakes burst loss for a black hole, and uses the minimum size for this long.
const BLACK_HOLE_COOLDOWN: Duration = Duration::from_secs(1);

/// Sets the initial datagram size for `remote`, and how far discovery may raise it.
pub(crate) fn configure_mtu(
    transport: &mut TransportConfig,
    config: &EndpointConfig,
    remote: SocketAddr,
) {
    let (initial_mtu, max_mtu) = select_mtu_range(config, remote, get_route_mtu).into_inner();
    let mut discovery = MtuDiscoveryConfig::default();
    discovery.upper_bound(max_mtu).black_hole_cooldown(BLACK_HOLE_COOLDOWN);
    if max_mtu > 2 * ETHERNET_MTU {
        // Probes only the middle and the top of the range. An exact binary search would send
        // 140 KB to each peer.
        discovery.minimum_change((max_mtu - MTU_RANGE.start()) / 3);
    }
    transport.initial_mtu(initial_mtu).mtu_discovery_config(Some(discovery));
}

fn select_mtu_range(
    config: &EndpointConfig,
    remote: SocketAddr,
    get_route_mtu: impl Fn(SocketAddr) -> io::Result<u16>,
) -> RangeInclusive<u16> {
    let ip = remote.ip().to_canonical();
    if ip.is_loopback() {
        return config.loopback_mtu..=config.loopback_mtu;
    }
    // The Internet carries no jumbo frames, whatever the first hop does.
    let route_mtu = is_private(ip).then(|| get_route_mtu((ip, remote.port()).into()).ok());
    let max_mtu = route_mtu.flatten().unwrap_or(ETHERNET_MTU).min(config.max_mtu);
    config.mtu..=max_mtu.max(config.mtu)
}

fn is_private(ip: IpAddr) -> bool {
    match ip {
        // Overlay networks use the shared address space of RFC 6598.
        IpAddr::V4(ip) => ip.is_private() || matches!(ip.octets(), [100, 64..128, ..]),
        IpAddr::V6(ip) => ip.is_unique_local(),
    }
}

/// Returns the largest payload that the kernel's route to `remote` allows. Sends nothing.
#[cfg(target_os = "linux")]
fn get_route_mtu(remote: SocketAddr) -> io::Result<u16> {
    use rustix::net::sockopt::{ip_mtu, ipv6_mtu};
    use socket2::{Domain, Socket, Type};

    let socket = Socket::new(Domain::for_address(remote), Type::DGRAM, None)?;
    socket.connect(&remote.into())?;
    let (packet_len, header_len) =
        if remote.is_ipv4() { (ip_mtu(&socket)?, 28) } else { (ipv6_mtu(&socket)?, 48) };
    Ok(packet_len.saturating_sub(header_len).try_into().unwrap_or(u16::MAX))
}

#[cfg(not(target_os = "linux"))]
fn get_route_mtu(_remote: SocketAddr) -> io::Result<u16> {
    Err(io::ErrorKind::Unsupported.into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Role;

    #[test]
    fn only_private_addresses_follow_the_route() {
        let config = EndpointConfig::new([0; 32], [0; 32], Role::Validator);
        for (remote, route_mtu, expected) in [
            ("10.0.0.1:1", Some(8_972), 1_232..=8_972),
            ("[::ffff:10.0.0.1]:1", Some(59_972), 1_232..=16_000),
            ("[fd00::1]:1", Some(1_352), 1_232..=1_352),
            ("100.64.0.1:1", Some(548), 1_232..=1_232),
            ("10.0.0.1:1", None, 1_232..=1_452),
            ("203.0.113.1:1", Some(8_972), 1_232..=1_452),
            ("127.0.0.1:1", None, 16_000..=16_000),
        ] {
            let get_route_mtu = |_| route_mtu.ok_or(io::ErrorKind::Unsupported.into());
            assert_eq!(select_mtu_range(&config, remote.parse().unwrap(), get_route_mtu), expected);
        }
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn kernel_reports_the_mtu_of_the_loopback_route() {
        let socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        assert!(get_route_mtu(socket.local_addr().unwrap()).unwrap() >= 16_000);
    }
}
