//! The signers' keys, in the form in which a batch adds them.

use std::{collections::HashMap, sync::LazyLock};

use parking_lot::RwLock;

/// Holds two epochs of the largest network. Only validators' signatures come in batches.
const MAX_KEY_COUNT: usize = 2_048;

/// The values are boxed, so that the table's spare capacity costs little memory.
pub struct KeyCache<T>(LazyLock<RwLock<HashMap<[u8; 32], Box<T>>>>);

impl<T: Copy> KeyCache<T> {
    pub const fn new() -> Self {
        Self(LazyLock::new(RwLock::default))
    }

    /// Returns the value of each of `keys`. `decode` gets those that are not cached, and returns
    /// `None` if one is invalid.
    pub fn get_all(
        &self,
        keys: &[[u8; 32]],
        decode: impl FnOnce(&[[u8; 32]]) -> Option<Vec<T>>,
    ) -> Option<Vec<T>> {
        let cache = self.0.read();
        let cached = Vec::from_iter(keys.iter().map(|key| cache.get(key).map(|value| **value)));
        drop(cache);
        let missing = keys.iter().zip(&cached).filter(|(_, value)| value.is_none());
        let missing = Vec::from_iter(missing.map(|(key, _)| *key));
        let decoded = decode(&missing)?;
        for (key, value) in missing.into_iter().zip(&decoded) {
            let mut cache = self.0.write();
            if cache.len() == MAX_KEY_COUNT {
                cache.clear();
            }
            cache.insert(key, Box::new(*value));
        }
        let mut decoded = decoded.into_iter();
        cached.into_iter().map(|value| value.or_else(|| decoded.next())).collect()
    }
}
