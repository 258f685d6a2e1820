//! A copy of the crate's private TLS settings, with a choice of cryptography provider.

use std::sync::Arc;

use coreguard_network::{PeerId, Role};
use jam_std_common::ed25519;
use rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, SignatureScheme,
    client::{
        Resumption,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{CryptoProvider, aws_lc_rs, ring},
    pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime},
    server::{
        NoServerSessionStorage,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
    sign::{CertifiedKey, SingleCertAndKey},
};

use crate::echo::create_config;

/// The DER that precedes an Ed25519 seed in PKCS #8 (RFC 8410, section 7).
const PRIVATE_KEY_PREFIX: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
/// The DER that precedes an Ed25519 key in a SubjectPublicKeyInfo (RFC 8410, section 4).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

pub struct Tls {
    pub local_id: PeerId,
    pub client: rustls::ClientConfig,
    pub server: rustls::ServerConfig,
}

macro_rules! build_provider {
    ($module:ident) => {
        CryptoProvider {
            cipher_suites: vec![$module::cipher_suite::TLS13_AES_128_GCM_SHA256],
            kx_groups: vec![$module::kx_group::X25519, $module::kx_group::SECP256R1],
            ..$module::default_provider()
        }
    };
}

impl Tls {
    pub fn new(index: u16, use_aws_lc: bool) -> anyhow::Result<Self> {
        #[allow(deprecated, reason = "ring lacks post-quantum key exchange; the data is public")]
        let provider =
            Arc::new(if use_aws_lc { build_provider!(aws_lc_rs) } else { build_provider!(ring) });
        let secret_key = create_config(index, Role::Validator).secret_key;
        let secret = ed25519::Secret(secret_key.into());
        let local_id = PeerId(secret.0.verification_key().to_bytes().into());
        let key = PrivatePkcs8KeyDer::from([PRIVATE_KEY_PREFIX, &secret_key].concat());
        let certificate = rcgen::CertificateParams::new([local_id.to_string()])?
            .self_signed(&rcgen::KeyPair::try_from(&key)?)?;
        let signing_key = provider.key_provider.load_private_key(key.into())?;
        let certified_key = CertifiedKey::new(vec![certificate.into()], signing_key);
        let resolver = Arc::new(SingleCertAndKey::from(certified_key));
        let verifier = Arc::new(PeerVerifier(provider.clone()));

        let mut client = rustls::ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(verifier.clone())
            .with_client_cert_resolver(resolver.clone());
        client.resumption = Resumption::disabled();
        client.alpn_protocols = vec!["jamnp-s/1/09090909".into()];

        let mut server = rustls::ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(resolver);
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.send_tls13_tickets = 0;
        server.alpn_protocols = client.alpn_protocols.clone();
        Ok(Self { local_id, client, server })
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
struct PeerVerifier(Arc<CryptoProvider>);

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
            let algorithms = &self.0.signature_verification_algorithms;
            rustls::crypto::verify_tls13_signature(message, certificate, signature, algorithms)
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
