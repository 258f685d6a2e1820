//! Mutual TLS 1.3 with self-signed Ed25519 certificates, as JAMNP-S specifies it.

mod session;

use std::sync::Arc;

use ed25519_zebra::VerificationKey;
use jam_std_common::ed25519;
use quinn_proto::{
    Side,
    crypto::{Session, rustls::QuicServerConfig},
};
use rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, SignatureScheme,
    client::{
        Resumption,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{CryptoProvider, ring as provider},
    pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime},
    server::{
        NoServerSessionStorage,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
    sign::{CertifiedKey, SingleCertAndKey},
};

use crate::{EndpointConfig, PeerId, Role};

/// JAMNP-S uses QUIC version 1.
pub(crate) const QUIC_VERSION: u32 = 1;

/// The DER that precedes an Ed25519 seed in PKCS #8 (RFC 8410, section 7).
const PRIVATE_KEY_PREFIX: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
/// The DER that precedes an Ed25519 key in a SubjectPublicKeyInfo (RFC 8410, section 4).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
const BUILDER_SUFFIX: &str = "/builder";
/// Validators offer this protocol before the standard one. It adds batch streams.
const BATCH_SUFFIX: &str = "/batch";
/// They prefer this one, which also has calls.
const CALL_SUFFIX: &str = "/batch/2";
const BATCH_EXPORTER_LABEL: &[u8] = b"EXPORTER-coreguard-batch";

/// An identity and the TLS configurations that present it.
pub(crate) struct Tls {
    pub local_id: PeerId,
    client: Arc<rustls::ClientConfig>,
    server: Arc<rustls::ServerConfig>,
    /// Protects Initial and Retry packets, which depend on no session.
    unauthenticated: QuicServerConfig,
}

impl Tls {
    pub fn new(config: &EndpointConfig) -> Result<Self, Box<dyn std::error::Error>> {
        let secret = ed25519::Secret(config.secret_key.into());
        let local_id = PeerId(secret.0.verification_key().to_bytes().into());
        let key = PrivatePkcs8KeyDer::from([PRIVATE_KEY_PREFIX, &config.secret_key].concat());
        let certificate = rcgen::CertificateParams::new([local_id.to_string()])?
            .self_signed(&rcgen::KeyPair::try_from(&key)?)?;
        let signing_key = provider::sign::any_eddsa_type(&key)?;
        let certified_key = CertifiedKey::new(vec![certificate.into()], signing_key);
        let resolver = Arc::new(SingleCertAndKey::from(certified_key));

        #[allow(deprecated, reason = "ring lacks post-quantum key exchange; the data is public")]
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![provider::cipher_suite::TLS13_AES_128_GCM_SHA256],
            // The default list starts with P-384, which triples the cost of a handshake.
            kx_groups: vec![provider::kx_group::X25519, provider::kx_group::SECP256R1],
            ..provider::default_provider()
        });
        let verifier = Arc::new(PeerVerifier);
        let protocol = format!("jamnp-s/1/{}", hex::encode(&config.network_id[..4]));
        let builder_protocol = format!("{protocol}{BUILDER_SUFFIX}");
        let validator_protocols = Vec::from(
            [CALL_SUFFIX, BATCH_SUFFIX, ""].map(|suffix| Vec::from(format!("{protocol}{suffix}"))),
        );

        let mut client = rustls::ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(verifier.clone())
            .with_client_cert_resolver(resolver.clone());
        client.resumption = Resumption::disabled();
        client.alpn_protocols = match config.role {
            Role::Validator => validator_protocols.clone(),
            Role::Builder => vec![builder_protocol.clone().into()],
        };

        let mut server = rustls::ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(resolver);
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.send_tls13_tickets = 0;
        server.alpn_protocols = [validator_protocols, vec![builder_protocol.into()]].concat();

        let (client, server) = (Arc::new(client), Arc::new(server));
        Ok(Self { local_id, client, unauthenticated: server.clone().try_into()?, server })
    }
}

/// What a completed handshake has established.
#[derive(Clone, Copy)]
pub(crate) struct Handshake {
    /// The authenticated peer.
    pub peer: PeerId,
    /// Whether the connection's initiator identified itself as a builder.
    pub is_builder: bool,
    /// Present if both ends support batch streams.
    pub batch_secrets: Option<BatchSecrets>,
    /// Whether both ends support calls, which release 0.3.0 does not.
    pub has_calls: bool,
}

/// The exported secret of each sending [`Side`].
pub(crate) type BatchSecrets = [[u8; 40]; 2];

impl Handshake {
    /// Returns `None` while `session` is handshaking.
    pub fn from_session(session: &dyn Session) -> Option<Self> {
        session.handshake_data()?.downcast().ok().map(|handshake| *handshake)
    }

    fn from_connection(connection: &rustls::quic::Connection) -> Option<Self> {
        let protocol = connection.alpn_protocol().unwrap_or_default();
        let export_secret = |sender: Side| {
            let context = [sender as u8];
            connection.export_keying_material([0; 40], BATCH_EXPORTER_LABEL, Some(&context)).ok()
        };
        let has_calls = protocol.ends_with(CALL_SUFFIX.as_bytes());
        Some(Self {
            has_calls,
            peer: parse_certificate(connection.peer_certificates()?.first()?).ok()?,
            is_builder: protocol.ends_with(BUILDER_SUFFIX.as_bytes()),
            batch_secrets: match has_calls || protocol.ends_with(BATCH_SUFFIX.as_bytes()) {
                true => Some([export_secret(Side::Client)?, export_secret(Side::Server)?]),
                false => None,
            },
        })
    }
}

/// Returns the certificate's Ed25519 key, if its only alternative name is derived from that key.
fn parse_certificate(der: &CertificateDer) -> Result<PeerId, CertificateError> {
    let certificate =
        webpki::EndEntityCert::try_from(der).map_err(|_| CertificateError::BadEncoding)?;
    let key_info = certificate.subject_public_key_info();
    let key = key_info.strip_prefix(PUBLIC_KEY_PREFIX).and_then(|key| key.try_into().ok());
    let key: [u8; 32] = key.ok_or(CertificateError::BadEncoding)?;
    let peer = PeerId(key.into());
    let has_derived_name = certificate.valid_dns_names().eq([peer.to_text().as_str()]);
    has_derived_name.then_some(peer).ok_or(CertificateError::NotValidForName)
}

/// Trusts a key because it signed the handshake. Issuers and validity periods are irrelevant.
#[derive(Debug)]
struct PeerVerifier;

/// ring's verification was the largest part of a handshake's curve arithmetic.
fn verify_signature(peer: PeerId, message: &[u8], signed: &DigitallySignedStruct) -> Option<()> {
    let signature: [u8; 64] = signed.signature().try_into().ok()?;
    (signed.scheme == SignatureScheme::ED25519).then_some(())?;
    VerificationKey::try_from(peer.0.to_bytes()).ok()?.verify(&signature.into(), message).ok()
}

/// The signature checks, which both verifier traits declare identically.
macro_rules! define_signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _certificate: &CertificateDer,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            Err(rustls::PeerIncompatible::Tls13RequiredForQuic.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            verify_signature(parse_certificate(certificate)?, message, signature)
                .ok_or(CertificateError::BadSignature)?;
            Ok(HandshakeSignatureValid::assertion())
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }
    };
}

impl ServerCertVerifier for PeerVerifier {
    /// `server_name` is the alternative name of the peer that was dialed.
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        _intermediates: &[CertificateDer],
        server_name: &ServerName,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        if parse_certificate(certificate)?.to_text().as_str() != server_name.to_str() {
            return Err(CertificateError::NotValidForName.into());
        }
        Ok(ServerCertVerified::assertion())
    }

    define_signature_methods!();
}

impl ClientCertVerifier for PeerVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer,
        _intermediates: &[CertificateDer],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        parse_certificate(certificate)?;
        Ok(ClientCertVerified::assertion())
    }

    define_signature_methods!();
}

#[cfg(test)]
mod tests {
    use rcgen::{CertificateParams, KeyPair, PKCS_ECDSA_P256_SHA256};

    use super::*;

    fn parse_with_names(key: &KeyPair, names: &[&str]) -> Result<PeerId, CertificateError> {
        let names: Vec<_> = names.iter().map(ToString::to_string).collect();
        parse_certificate(CertificateParams::new(names).unwrap().self_signed(key).unwrap().der())
    }

    #[test]
    fn certificate_needs_an_ed25519_key_and_exactly_the_derived_name() {
        let der = PrivatePkcs8KeyDer::from([PRIVATE_KEY_PREFIX, &[7; 32]].concat());
        let key = KeyPair::try_from(&der).unwrap();
        let peer = PeerId(<[u8; 32]>::try_from(key.public_key_raw()).unwrap().into());
        let name = peer.to_string();
        assert_eq!(parse_with_names(&key, &[&name]), Ok(peer));

        let other_name = PeerId([1; 32].into()).to_string();
        for names in [&[][..], &[other_name.as_str()], &[&name, &other_name]] {
            assert_eq!(parse_with_names(&key, names), Err(CertificateError::NotValidForName));
        }
        let ecdsa_key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256).unwrap();
        assert_eq!(parse_with_names(&ecdsa_key, &[&name]), Err(CertificateError::BadEncoding));
    }
}
