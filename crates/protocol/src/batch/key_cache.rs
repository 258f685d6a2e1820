//! The signers' keys, in the form in which a batch adds them.

use std::{
    collections::HashMap,
    sync::{Arc, LazyLock},
};

use parking_lot::RwLock;

/// Holds two epochs of the largest network. Only validators' signatures come in batches.
const MAX_KEY_COUNT: usize = 2_048;

pub struct KeyCache<T>(LazyLock<RwLock<HashMap<[u8; 32], Arc<T>>>>);

impl<T> KeyCache<T> {
    pub const fn new() -> Self {
        Self(LazyLock::new(RwLock::default))
    }

    /// Returns the value of each of `keys`. `decode` gets those that are not cached, and returns
    /// `None` if one is invalid.
    pub fn get_all(
        &self,
        keys: &[[u8; 32]],
        decode: impl FnOnce(&[[u8; 32]]) -> Option<Vec<T>>,
    ) -> Option<Vec<Arc<T>>> {
        let cache = self.0.read();
        let cached = Vec::from_iter(keys.iter().map(|key| cache.get(key).cloned()));
        drop(cache);
        let missing = keys.iter().zip(&cached).filter(|(_, value)| value.is_none());
        let missing = Vec::from_iter(missing.map(|(key, _)| *key));
        let mut decoded = decode(&missing)?.into_iter().zip(missing).map(|(value, key)| {
            let (value, mut cache) = (Arc::new(value), self.0.write());
            if cache.len() == MAX_KEY_COUNT {
                cache.clear();
            }
            cache.insert(key, value.clone());
            value
        });
        cached.into_iter().map(|value| value.or_else(|| decoded.next())).collect()
    }
}
