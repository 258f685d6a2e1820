//! The loopback ports of a devnet.

use std::{
    io,
    iter::repeat_with,
    net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket},
    ops::{Range, RangeInclusive},
    os::{
        linux::net::SocketAddrExt,
        unix::net::{self, UnixDatagram},
    },
};

use anyhow::{Context, Result};

/// Below the ports that Linux assigns to clients, so that a stopped validator keeps its port.
/// Above 10080, the highest port to which browsers and the Fetch API refuse to connect.
const AUTOMATIC_BASE_PORTS: Range<u16> = 10_081..31_000;
const SEARCH_ATTEMPT_COUNT: usize = 100;
/// One lock per port would exceed the default limit on open files at 1,023 validators.
const PORTS_PER_LOCK: u16 = 32;

/// Consecutive ports that no other devnet selects until this is dropped.
///
/// A successful `bind` does not show that a port is unused: its validator may not have started yet,
/// or may have been killed.
pub struct Ports {
    range: RangeInclusive<u16>,
    /// Abstract socket names have the scope of ports, and the kernel releases them on any exit.
    locks: Vec<io::Result<UnixDatagram>>,
}

impl Ports {
    pub fn reserve_free(count: u16) -> Result<Self> {
        let base_ports = repeat_with(|| rand::random_range(AUTOMATIC_BASE_PORTS));
        (base_ports.take(SEARCH_ATTEMPT_COUNT).find_map(|port| Self::try_reserve(port, count)))
            .with_context(|| format!("found no {count} consecutive free ports; set --base-port"))
    }

    /// Succeeds without every lock, since a devnet on adjacent ports may hold one.
    pub fn reserve_fixed(base_port: u16, count: u16) -> Result<Self> {
        let last_port = (base_port.checked_add(count - 1))
            .with_context(|| format!("--base-port {base_port} leaves fewer than {count} ports"))?;
        let locks = (base_port / PORTS_PER_LOCK..=last_port / PORTS_PER_LOCK).map(|index| {
            let name = format!("coreguard-devnet-ports-{index}");
            UnixDatagram::bind_addr(&net::SocketAddr::from_abstract_name(name)?)
        });
        Ok(Self { range: base_port..=last_port, locks: locks.collect() })
    }

    pub fn check_unbound(self) -> Result<Self> {
        for address in self.list_addresses() {
            UdpSocket::bind(address).and_then(|_| TcpListener::bind(address)).with_context(
                || format!("cannot bind port {}; choose another --base-port", address.port()),
            )?;
        }
        Ok(self)
    }

    pub fn list_addresses(&self) -> impl Iterator<Item = SocketAddr> + use<> {
        self.range.clone().map(|port| (Ipv4Addr::LOCALHOST, port).into())
    }

    /// Locks before `check_unbound`, whose own sockets could make another devnet's validator fail.
    fn try_reserve(base_port: u16, count: u16) -> Option<Self> {
        let ports = Self::reserve_fixed(base_port, count).ok();
        ports.filter(|ports| ports.locks.iter().all(Result::is_ok))?.check_unbound().ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reserved_ports_are_not_selected_while_they_are_unbound() {
        let ports = Ports::reserve_free(99).unwrap();
        for base_port in ports.range.start() - 5..=*ports.range.end() {
            assert!(Ports::try_reserve(base_port, 6).is_none(), "base port {base_port}");
        }
    }
}
