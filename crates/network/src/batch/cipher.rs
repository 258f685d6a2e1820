//! AES-128-GCM for one direction of a session.

use ring::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};

use super::wire::{HEADER_LEN, Header};

pub(super) const TAG_LEN: usize = 16;
/// A key covers 2^16 batches, which is at most half of the packets that RFC 9001 allows.
const KEY_EPOCH_SHIFT: u32 = 16;

pub(super) struct Cipher {
    secret: [u8; 32],
    /// The latest key and its epoch. Most connections of a large network never need one.
    key: Option<(u32, Box<LessSafeKey>)>,
}

impl Cipher {
    pub fn new(secret: [u8; 32]) -> Self {
        Self { secret, key: None }
    }

    /// Appends a datagram to `buffer`, with the payload that `write_payload` appends.
    pub fn seal_datagram(
        &mut self,
        header: Header,
        buffer: &mut Vec<u8>,
        write_payload: impl FnOnce(&mut Vec<u8>),
    ) {
        let encoded_header = header.encode();
        buffer.extend_from_slice(&encoded_header);
        let start = buffer.len();
        write_payload(buffer);
        let nonce = Nonce::assume_unique_for_key(encoded_header);
        let tag = (self.get_key(header))
            .seal_in_place_separate_tag(nonce, Aad::empty(), &mut buffer[start..])
            .expect("a datagram is within AES-GCM's length limit");
        buffer.extend_from_slice(tag.as_ref());
    }

    /// Decrypts `datagram`, which starts with `header`, and returns its payload if it is authentic.
    pub fn open_datagram<'a>(
        &mut self,
        header: Header,
        datagram: &'a mut [u8],
    ) -> Option<&'a [u8]> {
        let (encoded_header, ciphertext) = datagram.split_first_chunk_mut::<HEADER_LEN>()?;
        let nonce = Nonce::assume_unique_for_key(*encoded_header);
        Some(self.get_key(header).open_in_place(nonce, Aad::empty(), ciphertext).ok()?)
    }

    fn get_key(&mut self, header: Header) -> &LessSafeKey {
        let epoch = header.batch_number >> KEY_EPOCH_SHIFT;
        self.key.take_if(|(key_epoch, _)| *key_epoch != epoch);
        let derive_key = || {
            let material = blake3::keyed_hash(&self.secret, &epoch.to_be_bytes());
            let key = UnboundKey::new(&AES_128_GCM, &material.as_bytes()[..AES_128_GCM.key_len()]);
            (epoch, Box::new(LessSafeKey::new(key.expect("the key has the algorithm's length"))))
        };
        &self.key.get_or_insert_with(derive_key).1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn datagrams_of_two_key_epochs_open_in_any_order() {
        let [mut sealer, mut opener] = [[7; 32]; 2].map(Cipher::new);
        for batch_number in [0xffff, 0x1_0000, 0xfffe, 0x1_0001] {
            let header = Header { session_id: 1, batch_number, index: 0, count: 1 };
            let mut datagram = Vec::new();
            sealer.seal_datagram(header, &mut datagram, |buffer| buffer.extend(b"payload"));
            assert_eq!(sealer.key.as_ref().unwrap().0, batch_number >> 16);
            assert_eq!(opener.open_datagram(header, &mut datagram), Some(&b"payload"[..]));
        }
    }
}
