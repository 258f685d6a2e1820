//! The size of datagrams, and the bounds of path MTU discovery (RFC 8899).
//!
//! Sizes are UDP payload sizes. See `journal/network-cpu.md`.

use std::{
    cell::OnceCell,
    collections::HashMap,
    io,
    net::{IpAddr, SocketAddr},
    ops::RangeInclusive,
    time::Duration,
};

use quinn_proto::{MtuDiscoveryConfig, TransportConfig};

use crate::EndpointConfig;

pub(crate) const MTU_RANGE: RangeInclusive<u16> = 1_200..=16_000;
/// The UDP payload of a 1,500-byte IPv6 packet.
pub(crate) const ETHERNET_MTU: u16 = 1_452;
/// quinn mistakes burst loss for a black hole, and uses the minimum size for this long.
const BLACK_HOLE_COOLDOWN: Duration = Duration::from_secs(1);
const MAX_SUBNET_COUNT: usize = 4_096;

/// The size that discovery last found toward each private subnet.
///
/// Hosts of one subnet share their MTU, so further connections start with that size. Probing all
/// 1,022 paths would send 25 MB after each start.
#[derive(Default)]
pub(crate) struct MtuCache {
    subnet_mtus: HashMap<IpAddr, u16>,
    loopback_route_mtu: OnceCell<Option<u16>>,
}

impl MtuCache {
    /// Notes that a probe or a black hole has changed the size toward `remote`.
    pub fn record_mtu(&mut self, remote: SocketAddr, mtu: u16) {
        if self.subnet_mtus.len() == MAX_SUBNET_COUNT {
            self.subnet_mtus.clear();
        }
        self.subnet_mtus.extend(find_private_subnet(remote).map(|subnet| (subnet, mtu)));
    }

    /// Sets the initial datagram size for `remote`, and how far discovery may raise it.
    pub fn configure_transport(
        &self,
        transport: &mut TransportConfig,
        config: &EndpointConfig,
        remote: SocketAddr,
    ) {
        let (initial_mtu, max_mtu) = self.select_range(config, remote, get_route_mtu).into_inner();
        let mut discovery = MtuDiscoveryConfig::default();
        discovery.upper_bound(max_mtu).black_hole_cooldown(BLACK_HOLE_COOLDOWN);
        if max_mtu > 2 * ETHERNET_MTU {
            // Probes only the middle and the top of the range. An exact search would send 140 KB.
            discovery.minimum_change((max_mtu - MTU_RANGE.start()) / 3);
        }
        transport.initial_mtu(initial_mtu).mtu_discovery_config(Some(discovery));
    }

    fn select_range(
        &self,
        config: &EndpointConfig,
        remote: SocketAddr,
        get_route_mtu: impl Fn(SocketAddr) -> io::Result<u16>,
    ) -> RangeInclusive<u16> {
        let ip = remote.ip().to_canonical();
        let find_route_mtu = || get_route_mtu((ip, remote.port()).into()).ok();
        if ip.is_loopback() {
            let route_mtu = self.loopback_route_mtu.get_or_init(find_route_mtu);
            let mtu = route_mtu.unwrap_or(u16::MAX).clamp(*MTU_RANGE.start(), config.loopback_mtu);
            return mtu..=mtu;
        }
        // The Internet carries no jumbo frames, whatever the first hop does.
        let subnet = find_private_subnet(remote);
        let route_mtu = subnet.and_then(|_| find_route_mtu());
        let max_mtu = route_mtu.unwrap_or(ETHERNET_MTU).min(config.max_mtu).max(config.mtu);
        let cached_mtu = subnet.and_then(|subnet| self.subnet_mtus.get(&subnet).copied());
        cached_mtu.unwrap_or_default().clamp(config.mtu, max_mtu)..=max_mtu
    }
}

/// Returns the /24 or /64 prefix of a private address.
fn find_private_subnet(remote: SocketAddr) -> Option<IpAddr> {
    match remote.ip().to_canonical() {
        // Overlay networks use the shared address space of RFC 6598.
        IpAddr::V4(ip) if ip.is_private() || matches!(ip.octets(), [100, 64..128, ..]) => {
            Some(IpAddr::V4((ip.to_bits() & u32::MAX << 8).into()))
        }
        IpAddr::V6(ip) if ip.is_unique_local() => {
            Some(IpAddr::V6((ip.to_bits() & u128::MAX << 64).into()))
        }
        _ => None,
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
    fn only_private_addresses_follow_the_route_and_their_subnet() {
        let config = EndpointConfig::new([0; 32], [0; 32], Role::Validator);
        let mut cache = MtuCache::default();
        for (remote, mtu) in [
            ("10.0.1.1:1", 16_000),
            ("203.0.113.1:1", 1_452),
            ("10.0.2.1:1", 8_972),
            ("10.0.2.2:1", 1_200),
        ] {
            cache.record_mtu(remote.parse().unwrap(), mtu);
        }
        for (remote, route_mtu, expected) in [
            ("10.0.1.2:1", Some(8_972), 8_972..=8_972),
            ("10.0.2.1:1", Some(8_972), 1_232..=8_972),
            ("10.0.0.1:1", Some(8_972), 1_232..=8_972),
            ("[::ffff:10.0.0.1]:1", Some(59_972), 1_232..=16_000),
            ("[fd00::1]:1", Some(1_352), 1_232..=1_352),
            ("100.64.0.1:1", Some(548), 1_232..=1_232),
            ("10.0.0.1:1", None, 1_232..=1_452),
            ("203.0.113.1:1", Some(8_972), 1_232..=1_452),
            ("127.0.0.1:1", None, 16_000..=16_000),
        ] {
            let get_route_mtu = |_| route_mtu.ok_or(io::ErrorKind::Unsupported.into());
            assert_eq!(
                cache.select_range(&config, remote.parse().unwrap(), get_route_mtu),
                expected
            );
        }
    }

    #[test]
    fn loopback_addresses_keep_to_the_route() {
        let config = EndpointConfig::new([0; 32], [0; 32], Role::Validator);
        let remote = "127.0.0.1:1".parse().unwrap();
        for (route_mtu, expected) in [(65_507, 16_000), (1_392, 1_392), (548, 1_200)] {
            let range = MtuCache::default().select_range(&config, remote, |_| Ok(route_mtu));
            assert_eq!(range, expected..=expected);
        }
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn kernel_reports_the_mtu_of_the_loopback_route() {
        let socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        assert!(get_route_mtu(socket.local_addr().unwrap()).unwrap() >= 16_000);
    }
}
