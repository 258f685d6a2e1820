//! Access to the numbers of received packets.
//!
//! A packet number is encrypted, and quinn passes it only to the packet key. A wrapper of that key
//! reports the number, and fails the decryption of a packet that quinn must not process yet. quinn
//! only counts such a failure toward the cipher's integrity limit of at least 2^36.

use std::{
    any::Any,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::BytesMut;
use quinn_proto::{
    ConnectError, ConnectionId, Side, TransportError,
    crypto::{
        ClientConfig, CryptoError, ExportKeyingMaterialError, HeaderKey, KeyPair, Keys, PacketKey,
        ServerConfig, Session, UnsupportedVersion,
    },
    transport_parameters::TransportParameters,
};

/// Filters one connection's authenticated 1-RTT packets by their numbers.
#[derive(Clone, Default)]
pub(crate) struct PacketFilter(Arc<FilterState>);

/// The engine's lock orders all accesses, so relaxed loads and stores suffice.
#[derive(Default)]
struct FilterState {
    max_number: AtomicU64,
    /// The successor of the authenticated packet's number, or 0 if there is none.
    next_number: AtomicU64,
}

impl PacketFilter {
    /// Calls `process_datagram`, during which quinn discards a packet above `max_number`. Returns
    /// the number of the datagram's 1-RTT packet, if it has an authentic one.
    pub(super) fn apply_limit(
        &self,
        max_number: u64,
        process_datagram: impl FnOnce(),
    ) -> Option<u64> {
        self.0.max_number.store(max_number, Relaxed);
        self.0.next_number.store(0, Relaxed);
        process_datagram();
        self.0.next_number.load(Relaxed).checked_sub(1)
    }

    /// Records the `number` of an authenticated packet, and fails if it exceeds the limit.
    pub(super) fn check_number(&self, number: u64) -> Result<(), CryptoError> {
        self.0.next_number.store(number.saturating_add(1), Relaxed);
        if number <= self.0.max_number.load(Relaxed) { Ok(()) } else { Err(CryptoError) }
    }

    pub fn wrap_crypto<T>(&self, inner: T) -> Filtered<T> {
        Filtered { inner, filter: self.clone() }
    }

    fn wrap_session(&self, inner: Box<dyn Session>) -> Box<dyn Session> {
        Box::new(FilteredSession { inner, filter: self.clone(), has_handshake_keys: false })
    }

    fn wrap_keys(&self, keys: KeyPair<Box<dyn PacketKey>>) -> KeyPair<Box<dyn PacketKey>> {
        KeyPair { local: keys.local, remote: Box::new(self.wrap_crypto(keys.remote)) }
    }
}

/// A TLS configuration or a packet key that applies `filter`.
pub(crate) struct Filtered<T> {
    inner: T,
    filter: PacketFilter,
}

impl PacketKey for Filtered<Box<dyn PacketKey>> {
    fn decrypt(
        &self,
        number: u64,
        header: &[u8],
        payload: &mut BytesMut,
    ) -> Result<(), CryptoError> {
        self.inner.decrypt(number, header, payload)?;
        self.filter.check_number(number)
    }

    fn encrypt(&self, number: u64, buffer: &mut [u8], header_len: usize) {
        self.inner.encrypt(number, buffer, header_len)
    }

    fn tag_len(&self) -> usize {
        self.inner.tag_len()
    }

    fn confidentiality_limit(&self) -> u64 {
        self.inner.confidentiality_limit()
    }

    fn integrity_limit(&self) -> u64 {
        self.inner.integrity_limit()
    }
}

impl ClientConfig for Filtered<Arc<dyn ClientConfig>> {
    fn start_session(
        self: Arc<Self>,
        version: u32,
        server_name: &str,
        parameters: &TransportParameters,
    ) -> Result<Box<dyn Session>, ConnectError> {
        let session = self.inner.clone().start_session(version, server_name, parameters)?;
        Ok(self.filter.wrap_session(session))
    }
}

impl ServerConfig for Filtered<Arc<dyn ServerConfig>> {
    fn start_session(
        self: Arc<Self>,
        version: u32,
        parameters: &TransportParameters,
    ) -> Box<dyn Session> {
        self.filter.wrap_session(self.inner.clone().start_session(version, parameters))
    }

    fn initial_keys(&self, version: u32, id: &ConnectionId) -> Result<Keys, UnsupportedVersion> {
        self.inner.initial_keys(version, id)
    }

    fn retry_tag(&self, version: u32, original_id: &ConnectionId, packet: &[u8]) -> [u8; 16] {
        self.inner.retry_tag(version, original_id, packet)
    }
}

struct FilteredSession {
    inner: Box<dyn Session>,
    filter: PacketFilter,
    has_handshake_keys: bool,
}

impl Session for FilteredSession {
    fn write_handshake(&mut self, buffer: &mut Vec<u8>) -> Option<Keys> {
        let mut keys = self.inner.write_handshake(buffer)?;
        // A session returns the Handshake keys first and the 1-RTT keys second.
        if std::mem::replace(&mut self.has_handshake_keys, true) {
            keys.packet = self.filter.wrap_keys(keys.packet);
        }
        Some(keys)
    }

    fn next_1rtt_keys(&mut self) -> Option<KeyPair<Box<dyn PacketKey>>> {
        self.inner.next_1rtt_keys().map(|keys| self.filter.wrap_keys(keys))
    }

    fn initial_keys(&self, id: &ConnectionId, side: Side) -> Keys {
        self.inner.initial_keys(id, side)
    }

    fn handshake_data(&self) -> Option<Box<dyn Any>> {
        self.inner.handshake_data()
    }

    fn peer_identity(&self) -> Option<Box<dyn Any>> {
        self.inner.peer_identity()
    }

    fn early_crypto(&self) -> Option<(Box<dyn HeaderKey>, Box<dyn PacketKey>)> {
        self.inner.early_crypto()
    }

    fn early_data_accepted(&self) -> Option<bool> {
        self.inner.early_data_accepted()
    }

    fn is_handshaking(&self) -> bool {
        self.inner.is_handshaking()
    }

    fn read_handshake(&mut self, buffer: &[u8]) -> Result<bool, TransportError> {
        self.inner.read_handshake(buffer)
    }

    fn transport_parameters(&self) -> Result<Option<TransportParameters>, TransportError> {
        self.inner.transport_parameters()
    }

    fn is_valid_retry(&self, original_id: &ConnectionId, header: &[u8], payload: &[u8]) -> bool {
        self.inner.is_valid_retry(original_id, header, payload)
    }

    fn export_keying_material(
        &self,
        output: &mut [u8],
        label: &[u8],
        context: &[u8],
    ) -> Result<(), ExportKeyingMaterialError> {
        self.inner.export_keying_material(output, label, context)
    }
}
