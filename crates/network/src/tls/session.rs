//! A TLS session for quinn that frees rustls's state when its handshake ends.
//!
//! quinn's own session keeps that state, 4 KB, for the life of each of a validator's connections.
//! Only the secrets for key updates are needed by then.

use std::{any::Any, sync::Arc};

use quinn_proto::{
    ConnectError, ConnectionId, Side, TransportError, TransportErrorCode,
    crypto::{
        self, ExportKeyingMaterialError, HeaderKey, KeyPair, Keys, PacketKey, ServerConfig as _,
        UnsupportedVersion,
    },
    transport_parameters::TransportParameters,
};
use rustls::{
    pki_types::ServerName,
    quic::{
        self, ClientConnection, Connection, KeyChange, Secrets, ServerConnection, Space, Version,
    },
};

use super::{Handshake, QUIC_VERSION, Tls};
use crate::ack_delay::encode_parameters;

const RETRY_TAG_LEN: usize = 16;

struct Session {
    tls: Arc<Tls>,
    side: Side,
    state: State,
    /// quinn passes on only data of the space that the handshake has reached.
    space: Space,
    next_secrets: Option<Secrets>,
}

enum State {
    Handshaking(Box<Connection>),
    Established { handshake: Option<Handshake>, peer_parameters: Option<Box<[u8]>> },
}

impl Session {
    fn start(tls: Arc<Tls>, side: Side, connection: Connection) -> Box<dyn crypto::Session> {
        let state = State::Handshaking(Box::new(connection));
        Box::new(Self { tls, side, state, space: Space::Initial, next_secrets: None })
    }
}

impl crypto::ClientConfig for Tls {
    fn start_session(
        self: Arc<Self>,
        _version: u32,
        server_name: &str,
        parameters: &TransportParameters,
    ) -> Result<Box<dyn crypto::Session>, ConnectError> {
        let name = ServerName::try_from(server_name.to_owned())
            .map_err(|_| ConnectError::InvalidServerName(server_name.into()))?;
        let parameters = encode_parameters(parameters);
        let connection = ClientConnection::new(self.client.clone(), Version::V1, name, parameters)
            .expect("the configuration has TLS 1.3 and a cipher suite for QUIC");
        Ok(Session::start(self, Side::Client, connection.into()))
    }
}

impl crypto::ServerConfig for Tls {
    fn initial_keys(&self, version: u32, id: &ConnectionId) -> Result<Keys, UnsupportedVersion> {
        self.unauthenticated.initial_keys(version, id)
    }

    fn retry_tag(&self, version: u32, original_id: &ConnectionId, packet: &[u8]) -> [u8; 16] {
        self.unauthenticated.retry_tag(version, original_id, packet)
    }

    fn start_session(
        self: Arc<Self>,
        _version: u32,
        parameters: &TransportParameters,
    ) -> Box<dyn crypto::Session> {
        let parameters = encode_parameters(parameters);
        let connection = ServerConnection::new(self.server.clone(), Version::V1, parameters)
            .expect("the configuration has TLS 1.3 and a cipher suite for QUIC");
        Session::start(self, Side::Server, connection.into())
    }
}

fn convert_keys(quic::Keys { local, remote }: quic::Keys) -> Keys {
    Keys {
        header: KeyPair { local: Box::new(local.header), remote: Box::new(remote.header) },
        packet: KeyPair { local: Box::new(local.packet), remote: Box::new(remote.packet) },
    }
}

impl crypto::Session for Session {
    fn initial_keys(&self, id: &ConnectionId, side: Side) -> Keys {
        let mut keys = self.tls.initial_keys(QUIC_VERSION, id).expect("quinn supports version 1");
        if side.is_client() {
            std::mem::swap(&mut keys.header.local, &mut keys.header.remote);
            std::mem::swap(&mut keys.packet.local, &mut keys.packet.remote);
        }
        keys
    }

    fn is_valid_retry(&self, original_id: &ConnectionId, header: &[u8], payload: &[u8]) -> bool {
        payload.split_last_chunk::<RETRY_TAG_LEN>().is_some_and(|(token, tag)| {
            self.tls.retry_tag(QUIC_VERSION, original_id, &[header, token].concat()) == *tag
        })
    }

    fn is_handshaking(&self) -> bool {
        matches!(&self.state, State::Handshaking(connection) if connection.is_handshaking())
    }

    /// A later message can only be a session ticket, which is not used. The result would make quinn
    /// announce early handshake data, which is not used either.
    fn read_handshake(&mut self, buffer: &[u8]) -> Result<bool, TransportError> {
        let State::Handshaking(connection) = &mut self.state else { return Ok(false) };
        connection.read_hs_in_space(buffer, self.space).map(|()| false).map_err(|error| {
            TransportError {
                code: connection.alert().map_or(TransportErrorCode::PROTOCOL_VIOLATION, |alert| {
                    TransportErrorCode::crypto(alert.into())
                }),
                frame: None,
                reason: error.to_string(),
            }
        })
    }

    /// quinn calls it after each read, until it returns nothing.
    fn write_handshake(&mut self, buffer: &mut Vec<u8>) -> Option<Keys> {
        let State::Handshaking(connection) = &mut self.state else { return None };
        match connection.write_hs(buffer) {
            Some(KeyChange::Handshake { keys }) => {
                self.space = Space::Handshake;
                Some(convert_keys(keys))
            }
            Some(KeyChange::OneRtt { keys, next }) => {
                self.next_secrets = Some(next);
                Some(convert_keys(keys))
            }
            None if connection.is_handshaking() => None,
            None => {
                let peer_parameters = connection.quic_transport_parameters().map(Box::from);
                let handshake = Handshake::from_connection(connection);
                self.state = State::Established { handshake, peer_parameters };
                None
            }
        }
    }

    fn transport_parameters(&self) -> Result<Option<TransportParameters>, TransportError> {
        let encoded = match &self.state {
            State::Handshaking(connection) => connection.quic_transport_parameters(),
            State::Established { peer_parameters, .. } => peer_parameters.as_deref(),
        };
        Ok(encoded
            .map(|mut encoded| TransportParameters::read(self.side, &mut encoded))
            .transpose()?)
    }

    fn next_1rtt_keys(&mut self) -> Option<KeyPair<Box<dyn PacketKey>>> {
        let keys = self.next_secrets.as_mut()?.next_packet_keys();
        Some(KeyPair { local: Box::new(keys.local), remote: Box::new(keys.remote) })
    }

    /// Returns the [`Handshake`].
    fn handshake_data(&self) -> Option<Box<dyn Any>> {
        let State::Established { handshake, .. } = self.state else { return None };
        Some(Box::new(handshake?))
    }

    fn peer_identity(&self) -> Option<Box<dyn Any>> {
        None
    }

    fn early_crypto(&self) -> Option<(Box<dyn HeaderKey>, Box<dyn PacketKey>)> {
        None
    }

    fn early_data_accepted(&self) -> Option<bool> {
        Some(false)
    }

    /// The [`Handshake`] has all that is exported.
    fn export_keying_material(
        &self,
        _output: &mut [u8],
        _label: &[u8],
        _context: &[u8],
    ) -> Result<(), ExportKeyingMaterialError> {
        Err(ExportKeyingMaterialError)
    }
}

#[cfg(test)]
mod tests {
    use bytes::BytesMut;
    use rustls::sign::{CertifiedKey, SingleCertAndKey};

    use super::*;
    use crate::{EndpointConfig, Role};

    type Sessions = [Box<dyn crypto::Session>; 2];

    fn create_tls(seed: u8) -> Tls {
        Tls::new(&EndpointConfig::new([seed; 32], [0; 32], Role::Validator)).unwrap()
    }

    /// Returns the identity `seed`, but signing with another key.
    fn create_impostor(seed: u8) -> Tls {
        let get_key = |seed| create_tls(seed).client.client_auth_cert_resolver.resolve(&[], &[]);
        let key =
            CertifiedKey::new(get_key(seed).unwrap().cert.clone(), get_key(9).unwrap().key.clone());
        let (mut tls, resolver) = (create_tls(seed), Arc::new(SingleCertAndKey::from(key)));
        Arc::make_mut(&mut tls.client).client_auth_cert_resolver = resolver.clone();
        Arc::make_mut(&mut tls.server).cert_resolver = resolver;
        tls
    }

    fn run_handshake(client: Tls, server: Tls) -> Result<Sessions, TransportError> {
        let parameters = TransportParameters::read(Side::Client, &mut &[][..]).unwrap();
        let name = server.local_id.to_string();
        let mut sessions = [
            crypto::ClientConfig::start_session(Arc::new(client), 1, &name, &parameters).unwrap(),
            crypto::ServerConfig::start_session(Arc::new(server), 1, &parameters),
        ];
        for sender in [0, 1, 0, 1] {
            let mut flights = vec![Vec::new()];
            while sessions[sender].write_handshake(flights.last_mut().unwrap()).is_some() {
                flights.push(Vec::new());
            }
            for flight in flights.iter().filter(|flight| !flight.is_empty()) {
                sessions[1 - sender].read_handshake(flight)?;
            }
        }
        Ok(sessions)
    }

    #[test]
    fn established_sessions_know_their_peer_and_update_their_keys() {
        let [mut client, mut server] = run_handshake(create_tls(1), create_tls(2)).unwrap();
        let handshakes = [&client, &server].map(|side| Handshake::from_session(&**side).unwrap());
        assert_eq!(handshakes.map(|each| each.peer), [2, 1].map(|seed| create_tls(seed).local_id));
        assert_eq!(handshakes[0].batch_secrets.unwrap(), handshakes[1].batch_secrets.unwrap());
        assert!(client.transport_parameters().unwrap().is_some());
        for _ in 0..3 {
            let mut packet = BytesMut::zeroed(20);
            client.next_1rtt_keys().unwrap().local.encrypt(7, &mut packet, 0);
            server.next_1rtt_keys().unwrap().remote.decrypt(7, &[], &mut packet).unwrap();
        }
    }

    #[test]
    fn signature_of_another_key_fails_the_handshake() {
        let expected = TransportErrorCode::crypto(rustls::AlertDescription::DecryptError.into());
        for (client, server) in
            [(create_impostor(1), create_tls(2)), (create_tls(1), create_impostor(2))]
        {
            assert_eq!(run_handshake(client, server).err().map(|error| error.code), Some(expected));
        }
    }
}
