//! AES-128-GCM for QUIC packets, from the library that is fastest on this CPU.
//!
//! aws-lc has AVX-512 code, which halves the cost of large packets. ring is faster for small
//! packets and on other CPUs. `journal/network-cpu.md` has the measurements.

use std::sync::{LazyLock, OnceLock};

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use rustls::{
    CipherSuiteCommon, Error, SupportedCipherSuite, Tls13CipherSuite,
    crypto::{
        cipher::{self, AeadKey, Iv},
        ring::cipher_suite::TLS13_AES_128_GCM_SHA256,
    },
    quic::{Algorithm, HeaderProtectionKey, PacketKey, Tag},
};

const MIN_AVX512_PAYLOAD_LEN: usize = 4 << 10;

/// Returns `TLS_AES_128_GCM_SHA256`.
pub(crate) fn select_cipher_suite() -> SupportedCipherSuite {
    static HYBRID_SUITE: LazyLock<Tls13CipherSuite> = LazyLock::new(|| {
        let suite = get_ring_suite();
        let common = CipherSuiteCommon { ..suite.common };
        Tls13CipherSuite { common, quic: Some(&HybridAlgorithm), ..*suite }
    });
    SupportedCipherSuite::Tls13(if has_avx512_aes() { &HYBRID_SUITE } else { get_ring_suite() })
}

fn has_avx512_aes() -> bool {
    cfg_select! {
        target_arch = "x86_64" => {
            is_x86_feature_detected!("avx512vl") && is_x86_feature_detected!("vaes")
        }
        _ => false,
    }
}

fn get_ring_suite() -> &'static Tls13CipherSuite {
    TLS13_AES_128_GCM_SHA256.tls13().expect("the suite belongs to TLS 1.3")
}

fn get_ring_algorithm() -> &'static dyn Algorithm {
    get_ring_suite().quic.expect("the suite supports QUIC")
}

struct HybridAlgorithm;

impl Algorithm for HybridAlgorithm {
    fn packet_key(&self, key: AeadKey, iv: Iv) -> Box<dyn PacketKey> {
        Box::new(HybridKey {
            key_bytes: key.as_ref().try_into().expect("the key has aead_key_len bytes"),
            // The nonce of packet 0 equals the IV, which is not `Clone`.
            iv: cipher::Nonce::new(&iv, 0).0.into(),
            ring_key: get_ring_algorithm().packet_key(key, iv),
            aws_lc_key: OnceLock::new(),
        })
    }

    fn header_protection_key(&self, key: AeadKey) -> Box<dyn HeaderProtectionKey> {
        get_ring_algorithm().header_protection_key(key)
    }

    fn aead_key_len(&self) -> usize {
        AES_128_GCM.key_len()
    }
}

struct HybridKey {
    key_bytes: [u8; 16],
    iv: Iv,
    ring_key: Box<dyn PacketKey>,
    /// Expanded on first use, since most keys never protect a large packet.
    aws_lc_key: OnceLock<LessSafeKey>,
}

impl HybridKey {
    fn get_aws_lc_key(&self) -> &LessSafeKey {
        self.aws_lc_key.get_or_init(|| {
            let key = UnboundKey::new(&AES_128_GCM, &self.key_bytes);
            LessSafeKey::new(key.expect("AES-128 takes 16 key_bytes"))
        })
    }

    fn derive_nonce(&self, packet_number: u64) -> Nonce {
        Nonce::assume_unique_for_key(cipher::Nonce::new(&self.iv, packet_number).0)
    }
}

impl PacketKey for HybridKey {
    fn encrypt_in_place(
        &self,
        packet_number: u64,
        header: &[u8],
        payload: &mut [u8],
    ) -> Result<Tag, Error> {
        if payload.len() < MIN_AVX512_PAYLOAD_LEN {
            return self.ring_key.encrypt_in_place(packet_number, header, payload);
        }
        self.get_aws_lc_key()
            .seal_in_place_separate_tag(
                self.derive_nonce(packet_number),
                Aad::from(header),
                payload,
            )
            .map(|tag| tag.as_ref().into())
            .map_err(|_| Error::EncryptError)
    }

    fn decrypt_in_place<'a>(
        &self,
        packet_number: u64,
        header: &[u8],
        payload: &'a mut [u8],
    ) -> Result<&'a [u8], Error> {
        if payload.len() < MIN_AVX512_PAYLOAD_LEN {
            return self.ring_key.decrypt_in_place(packet_number, header, payload);
        }
        let nonce = self.derive_nonce(packet_number);
        let plaintext = self.get_aws_lc_key().open_in_place(nonce, Aad::from(header), payload);
        Ok(plaintext.map_err(|_| Error::DecryptError)?)
    }

    fn tag_len(&self) -> usize {
        AES_128_GCM.tag_len()
    }

    fn confidentiality_limit(&self) -> u64 {
        self.ring_key.confidentiality_limit()
    }

    fn integrity_limit(&self) -> u64 {
        self.ring_key.integrity_limit()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hybrid_key_interoperates_with_ring_and_rejects_altered_packets() {
        let [hybrid, ring] = [&HybridAlgorithm, get_ring_algorithm()].map(|quic| {
            let suite = rustls::quic::Suite { suite: get_ring_suite(), quic };
            suite.keys(b"connection", rustls::Side::Client, rustls::quic::Version::V1).local.packet
        });
        for (sender, receiver) in [(&hybrid, &ring), (&ring, &hybrid)] {
            for len in [1, MIN_AVX512_PAYLOAD_LEN - 1, MIN_AVX512_PAYLOAD_LEN, 15_973] {
                let plaintext: Vec<u8> = (0..=250).cycle().take(len).collect();
                let mut packet = plaintext.clone();
                let tag = sender.encrypt_in_place(7, b"header", &mut packet).unwrap();
                packet.extend_from_slice(tag.as_ref());
                assert!(receiver.decrypt_in_place(8, b"header", &mut packet.clone()).is_err());
                assert!(receiver.decrypt_in_place(7, b"Header", &mut packet.clone()).is_err());
                assert_eq!(receiver.decrypt_in_place(7, b"header", &mut packet), Ok(&*plaintext));
            }
        }
    }
}
